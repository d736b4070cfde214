package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// A recoveryReport is what `shapeshift recover` says that it may have lost.
type recoveryReport struct {
	Spans   []rebuiltSpan
	InDoubt []listedKeys `json:"in_doubt"`
	// acceptedBy is above the revision at which the keys in doubt were accepted, if there were any.
	acceptedBy   int64
	Transactions []struct {
		ID, Fate        string
		Revision        int64
		WithoutEffectOn []listedKeys `json:"without_effect_on"`
	}
}

type rebuiltSpan struct {
	System     bool
	Start, End string
	MayLose    bool  `json:"may_lose"`
	KeptUpTo   int64 `json:"kept_up_to"`
	ResumedAt  int64 `json:"resumed_at"`

	Unconfirmed, Dropped []listedWrite
	Omitted              int
}

// name is the same in each report that repeats the span.
func (s rebuiltSpan) name() string { return fmt.Sprintf("%q %q %d", s.Start, s.End, s.ResumedAt) }

// unconfirmed returns the clients' keys in the span that each unconfirmed write names, from its revision on.
func (s rebuiltSpan) unconfirmed() (tails []history.Tail) {
	own := Group{Start: s.Start, End: s.End}.keys()
	for _, write := range s.Unconfirmed {
		for _, keys := range write.Keys {
			part := history.Span{Start: max(keys.span().Start, own.Start), End: min(keys.span().End, own.End)}
			if part.Start < part.End && !strings.HasPrefix(keys.Start, `\leases/`) {
				tails = append(tails, history.Tail{Span: part, Above: write.Revision - 1})
			}
		}
	}
	return tails
}

type listedWrite struct {
	Revision int64
	Keys     []listedKeys
}

type listedKeys struct {
	Start string
	End   *string // nil for a single key
}

// span undoes the one escape that a bound can have, since the keys of a run are printable.
func (k listedKeys) span() history.Span {
	unquote := strings.NewReplacer(`\x00`, "\x00").Replace
	if k.End == nil {
		return only(unquote(k.Start))
	}
	return Group{Start: unquote(k.Start), End: unquote(*k.End)}.keys()
}

// tails leaves out what the report repeats of earlier faults' recoveries, which excuses nothing now. It adds the rest to seen.
func (r *recoveryReport) tails(seen map[string]bool) (tails []history.Tail) {
	fresh := func(name string) bool {
		defer func() { seen[name] = true }()
		return !seen[name]
	}
	for _, s := range r.Spans {
		if s.MayLose && !s.System && fresh(s.name()) {
			tails = append(tails, history.Tail{Span: Group{Start: s.Start, End: s.End}.keys(), Above: s.KeptUpTo})
		}
	}
	for _, t := range r.Transactions {
		if !fresh(t.ID) {
			continue
		}
		for _, keys := range t.WithoutEffectOn {
			tails = append(tails, history.Tail{Span: keys.span(), Above: t.Revision - 1})
		}
	}
	return tails
}

// refused returns where docs/recovery.md has reads of the past refused after this recovery. It must be called before
// tails. The report does not say which transactions' keys share a group, so one window goes round them all.
func (r *recoveryReport) refused(seen map[string]bool) (windows []history.Window) {
	var resumed int64
	for _, s := range r.Spans {
		if resumed = max(resumed, s.ResumedAt); s.MayLose && !s.System {
			tail := history.Tail{Span: Group{Start: s.Start, End: s.End}.keys(), Above: s.KeptUpTo}
			windows = append(windows, history.Window{Tail: tail, Below: s.ResumedAt})
		}
	}
	var aborted recoveryReport
	for _, t := range r.Transactions {
		if t.Fate == "rolled-back" || t.Fate == "in-doubt" {
			aborted.Transactions = append(aborted.Transactions, t)
		}
	}
	undone := append(aborted.tails(maps.Clone(seen)), r.withheld(seen)...)
	if len(undone) == 0 {
		return windows
	}
	all := undone[0]
	for _, t := range undone {
		all.Start, all.End, all.Above = min(all.Start, t.Start), max(all.End, t.End), min(all.Above, t.Above)
	}
	return append(windows, history.Window{Tail: all, Below: max(resumed, r.acceptedBy)})
}

// withheld returns where this recovery has withheld writes that it found at the ends of logs.
func (r *recoveryReport) withheld(seen map[string]bool) (tails []history.Tail) {
	for _, s := range r.Spans {
		if s.System || seen[s.name()] {
			continue
		}
		tails = append(tails, s.unconfirmed()...)
		if s.Omitted > 0 {
			tails = append(tails, history.Tail{Span: Group{Start: s.Start, End: s.End}.keys(), Above: s.KeptUpTo})
		}
	}
	return tails
}

// checkWithheld returns an error if this recovery knows of a client's write that it has neither applied nor put in doubt.
func (r *recoveryReport) checkWithheld(seen map[string]bool) error {
	for _, s := range r.Spans {
		if s.System || seen[s.name()] {
			continue
		}
		if len(s.Dropped) > 0 {
			return fmt.Errorf("recover has dropped writes that a survivor had: %+v", s.Dropped)
		}
		for _, write := range s.unconfirmed() {
			holds := func(k listedKeys) bool { return k.span().Start <= write.Start && write.End <= k.span().End }
			if !slices.ContainsFunc(r.InDoubt, holds) {
				return fmt.Errorf("recover has left out a write, and serves its keys: %+v", write)
			}
		}
	}
	return nil
}

// acceptDoubt accepts every key that is in doubt, and records which those were and when that ended. Every other
// time, it first has the withheld writes made.
func (in *injector) acceptDoubt(ctx context.Context, via Admin, report *recoveryReport, loss *history.Loss) error {
	for _, keys := range report.InDoubt {
		loss.InDoubt = append(loss.InDoubt, keys.span())
	}
	var unapplied error
	if in.applies {
		loss.Applied, unapplied = in.applyWithheld(ctx, via, report)
	}
	in.applies = !in.applies
	all := map[string]string{"start": "", "end": ""}
	err := errors.Join(unapplied, in.insist(ctx, via, newOrder("doubt/accept", map[string]any{"keys": []any{all}})))
	if loss.Accepted = in.recorder.Now(); err != nil {
		return err
	}
	var status struct{ Revision int64 }
	err = retry(ctx, func() error { return via.Get(context.WithoutCancel(ctx), "status", &status) })
	report.acceptedBy = status.Revision
	return err
}

// recoverGroup loses two of a group's three voters for good.
func (in *injector) recoverGroup(ctx context.Context, f history.Fault) error {
	return in.withOwnedGroup(ctx, func(g ownedGroup) error {
		f.Nodes = []string{g.voters[0].Name, g.voters[1].Name}
		return in.recoverFrom(ctx, f, g)
	})
}

// recoverCluster loses a majority of the sites for good, and with them the system group.
func (in *injector) recoverCluster(ctx context.Context, f history.Fault) error {
	return in.withOwnedGroup(ctx, func(g ownedGroup) error {
		f.Sites = []string{g.voters[0].Site, g.voters[1].Site}
		for _, site := range in.shuffledSites() {
			if 2*len(f.Sites) <= len(in.lab.Sites()) && !slices.Contains(f.Sites, site) {
				f.Sites = append(f.Sites, site)
			}
		}
		in.ofOldStore = make(map[string]bool)
		for _, node := range in.saved {
			in.ofOldStore[node] = true
		}
		return in.recoverFrom(ctx, f, g)
	})
}

// recoverFrom kills a fault's targets when they alone have a write, and recovers without them. They
// then return with their disks after all, and must stop. Lastly they are emptied, and join again.
func (in *injector) recoverFrom(ctx context.Context, f history.Fault, g ownedGroup) error {
	lost := slices.Concat(f.Sites, f.Nodes)
	f.Severe, f.Loss = true, new(history.Loss)
	o := outage{Fault: f}
	o.apply = inTurn(
		func() error { return in.writeBehindACut(g, func() error { return nil }) },
		onEach(lost, in.lab.Kill),
		func() error {
			f.Loss.Since = in.recorder.Now()
			in.lab.Sever()
			in.lab.Heal()
			sleep(ctx, calm)
			var report recoveryReport
			order := newOrder("recover", map[string]any{"lost": lost, "they_are_off": true, "apply": true})
			order.answer = &report
			err := in.insist(ctx, in.adminOutside(in.lostSites(o)), order)
			if err == nil {
				err = report.checkWithheld(in.reported)
			}
			if err == nil && len(report.InDoubt) > 0 {
				err = in.acceptDoubt(ctx, in.adminOutside(in.lostSites(o)), &report, f.Loss)
			}
			if in.reported == nil {
				in.reported = make(map[string]bool)
			}
			f.Loss.Refused = report.refused(in.reported)
			f.Loss.Tails = report.tails(in.reported)
			sleep(ctx, calm) // so that the survivors take writes that the lost nodes could undo
			return err
		},
	)
	o.undo = inTurn(allAtOnce(lost, in.lab.StartFenced), onEach(lost, in.lab.Wipe), onEach(lost, in.lab.Start))
	if err := in.inflict(ctx, o); err != nil {
		return err
	}
	return in.awaitReplicas(ctx)
}
