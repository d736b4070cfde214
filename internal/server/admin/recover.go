package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// A RecoverRequest brings back the groups whose majority is gone for good, or only shows how it would.
type RecoverRequest struct {
	Lost       []string `json:"lost,omitempty"`         // nodes or sites; by default every member that does not answer
	NoneLost   bool     `json:"none_lost,omitempty"`    // an empty Lost means that every member must answer
	TheyAreOff bool     `json:"they_are_off,omitempty"` // needed, with Lost, if the plan says MustBeOff
	AllowEmpty bool     `json:"allow_empty,omitempty"`
	Apply      bool     `json:"apply,omitempty"`
	// NoDiskWasRestored asks for a Waiver instead, at once. It goes with no other field, so an older node only shows a plan.
	NoDiskWasRestored bool `json:"no_disk_was_restored,omitempty"`
}

// Confirming returns the request that carries out a plan. It gives up no node that the operator has not seen in that.
func (r RecoverRequest) Confirming(shown Recovery) RecoverRequest {
	r.Lost, r.NoneLost, r.Apply = shown.Lost, len(shown.Lost) == 0, true
	return r
}

// A Recovery is what `shapeshift recover` has done, or would do.
type Recovery struct {
	Cluster   string         `json:"cluster"`             // the ID of the store that the survivors are in
	NewStore  bool           `json:"new_store,omitempty"` // they leave the store that they were in
	OldPorts  []uint16       `json:"old_ports,omitempty"` // on which no node takes clients any more
	NeedPorts []PortlessNode `json:"need_ports,omitempty"`

	Applied      bool                `json:"applied"`
	Lost         []string            `json:"lost"`
	MustBeOff    bool                `json:"must_be_off,omitempty"` // the lost nodes could serve by themselves
	Survivors    []string            `json:"survivors"`
	Spans        []RecoveredSpan     `json:"spans"`
	Transactions []CaughtTransaction `json:"transactions"`
	InDoubt      []KeyRange          `json:"in_doubt"` // unavailable until `shapeshift doubt accept`

	Waiver *Waiver `json:"waiver,omitempty"` // set instead of the rest, if that was asked for
}

// A ListedWrite is the keys that one request writes.
type ListedWrite struct {
	Revision kv.Revision `json:"revision"`
	Keys     []KeyRange  `json:"keys"`
}

// A RecoveredSpan is some keys whose group cannot carry on by itself.
type RecoveredSpan struct {
	Group   plan.GroupID `json:"group"`
	System  bool         `json:"system,omitempty"`
	Start   Key          `json:"start"`
	End     Key          `json:"end"`
	From    string       `json:"from"`              // the node with the best replica; empty if no survivor has one
	Role    string       `json:"role,omitempty"`    // of that replica: voter or learner
	Damaged bool         `json:"damaged,omitempty"` // it had failed a check of checksums
	// If MayLose, writes to these keys with a revision above KeptUpTo may be lost.
	MayLose   bool        `json:"may_lose"`
	KeptUpTo  kv.Revision `json:"kept_up_to"`
	LeftDown  bool        `json:"left_down,omitempty"` // it has no replica, and may not come back empty
	ResumedAt kv.Revision `json:"resumed_at"`          // no write with a higher revision is lost
	Earlier   bool        `json:"earlier,omitempty"`   // another run has rebuilt it, within the last week
	// Unconfirmed is the writes that survivors had logged, and did not know to be committed. They are withheld, or in the
	// system group applied.
	Unconfirmed []ListedWrite `json:"unconfirmed,omitempty"`
	// Dropped is those that are neither: the system group's last grant and those of its lesser logs, and all if an older release rebuilt it.
	Dropped []ListedWrite `json:"dropped,omitempty"`
	Omitted int           `json:"omitted,omitempty"` // how many of these, or of an earlier run's transactions, are not listed
	// Confined is set if its policy's sites have too few survivors. It takes no write until it has more, or other sites.
	Confined bool `json:"confined,omitempty"`
	// CompactedBelow is set if the replica lacked retained history, which can no longer be read.
	CompactedBelow kv.Revision `json:"compacted_below,omitempty"`
}

// A CaughtTransaction is one across groups that the loss has caught halfway.
type CaughtTransaction struct {
	ID              string        `json:"id"`
	Fate            recovery.Fate `json:"fate"` // committed, partial or in-doubt
	Revision        kv.Revision   `json:"revision"`
	Keys            []KeyRange    `json:"keys"`
	WithoutEffectOn []KeyRange    `json:"without_effect_on"`
	Earlier         bool          `json:"earlier,omitempty"` // another run has settled it
}

// A KeyRange is the keys from Start up to End, or just Start if it has no End.
type KeyRange struct {
	Start Key  `json:"start"`
	End   *Key `json:"end,omitempty"`
}

func (s *server) recover(ctx context.Context, request RecoverRequest, admit func(rules []byte) error) (Recovery, error) {
	options := recovery.Options{
		Named: request.Lost, TheyAreOff: request.TheyAreOff, AllowEmpty: request.AllowEmpty, Apply: request.Apply,
		OnlyNamed: request.NoneLost, Admit: admit, NoDiskWasRestored: request.NoDiskWasRestored,
	}
	result, err := s.Recover(ctx, options)
	if errors.As(err, new(recovery.Refusal)) {
		err = registry.Refusal(err.Error())
	}
	if err != nil {
		return Recovery{}, err
	}
	if request.NoDiskWasRestored {
		return waived(result), nil
	}
	names := func(ids plan.Nodes) []string {
		found := []string{}
		for _, id := range ids {
			m := memberOf(result.Membership, id)
			if holder, held := registry.Named(result.Membership, m.Name); held && holder.ID != id && !request.Apply {
				m.Name = recovery.FullName(m) // the plan's names are given back in --lost
			}
			found = append(found, m.Name)
		}
		slices.Sort(found)
		return found
	}
	r := Recovery{
		Cluster: fmt.Sprintf("%016x", result.Origin.Cluster), NewStore: result.NewStore, OldPorts: result.Origin.OldPorts,
		Applied: request.Apply, Lost: names(result.Lost), MustBeOff: result.MustBeOff, Survivors: names(result.Survivors),
		Spans: []RecoveredSpan{}, Transactions: []CaughtTransaction{}, InDoubt: keyRanges(result.InDoubt),
	}
	for _, id := range result.NeedPorts {
		m := memberOf(result.Membership, id)
		r.NeedPorts = append(r.NeedPorts, PortlessNode{m.Name, m.Admin})
	}
	for _, span := range result.Spans {
		r.Spans = append(r.Spans, recoveredSpan(span, memberOf(result.Membership, span.From).Name))
	}
	for _, t := range result.Transactions {
		r.Transactions = append(r.Transactions, CaughtTransaction{
			ID: fmt.Sprintf("%d.%d.%d", t.ID.Node, t.ID.Boot, t.ID.Seq), Fate: t.Fate, Revision: t.Revision,
			Keys: keyRanges(t.Keys), WithoutEffectOn: keyRanges(t.Without), Earlier: t.Earlier,
		})
	}
	return r, nil
}

func recoveredSpan(span recovery.Span, from string) RecoveredSpan {
	described := RecoveredSpan{
		Group: span.Group, System: span.Keys == keys.System, Start: Bound(span.Keys.Start), End: Bound(span.Keys.End),
		MayLose: !span.Complete, KeptUpTo: span.Revision, LeftDown: span.Left, Damaged: span.Damaged,
		ResumedAt: span.Resumed, Earlier: span.Earlier, Omitted: span.Omitted, CompactedBelow: span.CompactedBelow,
		Confined: span.Confined, Unconfirmed: listedWrites(span.Unconfirmed), Dropped: listedWrites(span.Dropped),
	}
	switch {
	case span.Voter:
		described.From, described.Role = from, "voter"
	case span.From != 0:
		described.From, described.Role = from, "learner"
	}
	return described
}

func listedWrites(changes []group.Change) (all []ListedWrite) {
	for _, w := range changes {
		all = append(all, ListedWrite{w.Revision, keyRanges(w.Keys)})
	}
	return all
}

func keyRanges(set keys.Set) []KeyRange {
	ranges := make([]KeyRange, len(set))
	for i, span := range set {
		if ranges[i].Start = Bound(span.Start); !span.IsPoint() {
			ranges[i].End = new(Bound(span.End))
		}
	}
	return ranges
}

// Idle reports whether there is nothing to fence and nothing to rebuild.
func (r Recovery) Idle() bool {
	return len(r.Lost) == 0 && !r.NewStore && !slices.ContainsFunc(r.Spans, func(s RecoveredSpan) bool { return !s.LeftDown && !s.Earlier })
}

// LeftDown counts the spans that stay down, for want of any replica.
func (r Recovery) LeftDown() int {
	return len(slices.DeleteFunc(slices.Clone(r.Spans), func(s RecoveredSpan) bool { return !s.LeftDown }))
}

// PrintRecovery prints a plan or its outcome for people.
func PrintRecovery(w io.Writer, r Recovery) error {
	if r.Waiver != nil {
		return printWaiver(w, r.Waiver)
	}
	printNewStore(w, r)
	if !r.NewStore && len(r.Lost)+len(r.Spans) == 0 {
		_, err := fmt.Fprintln(w, "Every node answers and every group has a majority, so there is nothing to recover.")
		return err
	}
	removed, rebuilt := "Would be removed for good:", "These groups would be rebuilt:"
	if r.Applied {
		removed, rebuilt = "Removed for good:", "These groups were rebuilt:"
	}
	if len(r.Lost) > 0 {
		fmt.Fprintln(w, removed, strings.Join(r.Lost, ", "))
	}
	fmt.Fprintln(w, "Survivors:", strings.Join(r.Survivors, ", "))
	earlier := slices.DeleteFunc(slices.Clone(r.Spans), func(s RecoveredSpan) bool { return !s.Earlier })
	now := slices.DeleteFunc(slices.Clone(r.Spans), func(s RecoveredSpan) bool { return s.Earlier })
	if len(now) == 0 {
		fmt.Fprintln(w, "\nEvery group keeps its majority. None has to be rebuilt.")
	}
	if len(now) == 0 && len(r.Lost) > 0 && !r.Applied {
		fmt.Fprintln(w, "But a survivor that has restarted will no longer be checked against those disks. If its own is an old copy,\n"+
			"acknowledged writes may be lost. If such a disk is only unmounted, restart its node with it instead.")
	}
	if r.MustBeOff && !r.NewStore && !r.Applied {
		fmt.Fprintln(w, "\nThose nodes must be off, or have lost their disks for good. If a survivor runs on a copy of its disk,\n"+
			"they could serve as a second cluster with the original.")
	}
	return errors.Join(
		printSpans(w, rebuilt, now), printSpans(w, "These groups were rebuilt earlier:", earlier),
		printUnconfirmed(w, r), printCaught(w, r.Transactions), printInDoubt(w, r),
	)
}

func printSpans(w io.Writer, title string, spans []RecoveredSpan) error {
	if len(spans) == 0 {
		return nil
	}
	fmt.Fprintf(w, "\n%s\n", title)
	t := newTable(w, "GROUP", "START", "END", "FROM", "WHAT MAY BE LOST")
	for _, span := range spans {
		start, from, loss := span.Start, "", span.loss()
		if span.CompactedBelow != 0 {
			loss += fmt.Sprintf("; its history below revision %d is compacted", span.CompactedBelow)
		}
		if span.System {
			start = "(system)"
		}
		if span.From != "" {
			from = fmt.Sprintf("%s (%s)", span.From, span.Role)
		}
		if span.Earlier {
			loss += fmt.Sprintf(", up to revision %d", span.ResumedAt)
		}
		if span.Omitted > 0 {
			loss += fmt.Sprintf("; %d unconfirmed writes or transactions are not listed below", span.Omitted)
		}
		t.row(span.Group, start, span.End, from, loss)
	}
	err := t.Flush()
	var confined []KeyRange
	for _, span := range spans {
		if span.Confined {
			confined = append(confined, KeyRange{span.Start, &span.End})
		}
	}
	if len(confined) > 0 {
		fmt.Fprintf(w, "\nToo few nodes survive in the sites to which a policy confines keys of %s.\n"+
			"Those take NO WRITES until you add nodes there, or relax it with `shapeshift policy set`.\n", someKeys(confined))
	}
	return err
}

func (s RecoveredSpan) loss() string {
	switch {
	case s.Damaged:
		return "ANYTHING: this replica had failed a check of checksums, or was in a dispute over one"
	case !s.MayLose:
		return "nothing"
	case s.System:
		return "recent changes of members, policies and users"
	case s.LeftDown:
		return "EVERYTHING: no survivor has it, so it stays down without --allow-empty"
	case s.From == "":
		return "EVERYTHING: no survivor has it, so it comes back empty"
	case s.KeptUpTo <= 1:
		return "any write (the replica has seen none)"
	}
	at := clock.Time(s.KeptUpTo).Format("2006-01-02 15:04:05.000 MST")
	return fmt.Sprintf("writes after revision %d (about %s)", s.KeptUpTo, at)
}

// mostRows bounds a table of single writes. The JSON has them all.
const mostRows = 20

func printUnconfirmed(w io.Writer, r Recovery) error {
	var withheld, applied, dropped []ListedWrite
	for _, span := range r.Spans {
		if span.System {
			applied, dropped = append(applied, ofSystem(span.Unconfirmed)...), append(dropped, ofSystem(span.Dropped)...)
		} else {
			withheld, dropped = append(withheld, span.Unconfirmed...), append(dropped, span.Dropped...)
		}
	}
	const either = "that a survivor has logged, and that may have been either acknowledged or refused"
	are := "would be"
	if r.Applied || r.Idle() {
		are = "were"
	}
	return errors.Join(
		printWrites(w, "Writes "+either, "They "+are+" withheld, and their keys put in doubt.", withheld),
		printWrites(w, "Changes to the cluster's own records "+either, "They "+are+" applied, since those cannot be in doubt.", applied),
		printWrites(w, "Other writes "+either, "They "+are+" DROPPED.", dropped),
	)
}

// ofSystem marks some of the system group's writes, since its keys are spelled as a user's would be.
func ofSystem(writes []ListedWrite) (marked []ListedWrite) {
	for _, write := range writes {
		if write.Keys = slices.Clone(write.Keys); len(write.Keys) > 0 {
			write.Keys[0].Start = "(system) " + write.Keys[0].Start
		}
		marked = append(marked, write)
	}
	return marked
}

func printWrites(w io.Writer, title, fate string, writes []ListedWrite) error {
	if len(writes) == 0 {
		return nil
	}
	fmt.Fprintf(w, "\n%s: %d.\n%s\n", title, len(writes), fate)
	t := newTable(w, "REVISION", "KEYS")
	for _, write := range writes[:min(len(writes), mostRows)] {
		t.row(write.Revision, someKeys(write.Keys))
	}
	if len(writes) > mostRows {
		t.row("...", fmt.Sprintf("and %d more, which --json lists", len(writes)-mostRows))
	}
	return t.Flush()
}

func printInDoubt(w io.Writer, r Recovery) error {
	if len(r.InDoubt) == 0 {
		return nil
	}
	verb := "would stay"
	if r.Applied || r.Idle() {
		verb = "stay"
	}
	_, err := fmt.Fprintf(w, "\nKeys IN DOUBT: %s\nEach may lack a write, so they %s unavailable until you accept them.\n"+
		"Save what survives with `shapeshift doubt export`, and then see `shapeshift doubt accept --help`.\n", someKeys(r.InDoubt), verb)
	return err
}

func printCaught(w io.Writer, all []CaughtTransaction) error {
	broken := slices.DeleteFunc(slices.Clone(all), func(t CaughtTransaction) bool { return t.Fate == recovery.Committed })
	if len(all) == 0 {
		return nil
	}
	fmt.Fprintf(w, "\nTransactions across groups that were caught halfway: %d, of which %d commit in full.\n",
		len(all), len(all)-len(broken))
	if len(broken) == 0 {
		return nil
	}
	t := newTable(w, "TRANSACTION", "FATE", "REVISION", "KEYS", "WITHOUT EFFECT ON")
	for _, caught := range broken {
		t.row(caught.ID, caught.Fate, caught.Revision, someKeys(caught.Keys), someKeys(caught.WithoutEffectOn))
	}
	return t.Flush()
}

// someKeys spells the first few ranges. The JSON has them all.
func someKeys(ranges []KeyRange) string {
	const most = 4
	var texts []string
	for _, r := range ranges[:min(len(ranges), most)] {
		if r.End == nil {
			texts = append(texts, string(r.Start))
		} else {
			texts = append(texts, fmt.Sprintf("%s..%s", r.Start, *r.End))
		}
	}
	if len(ranges) > most {
		texts = append(texts, fmt.Sprintf("and %d more", len(ranges)-most))
	}
	return strings.Join(texts, " ")
}
