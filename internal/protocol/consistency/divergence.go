package consistency

import (
	"fmt"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/checksum"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// askEachFor is how long a diverged replica asks one other for a snapshot, before it tries the next. Were
// two to send one at once, each transfer could displace the other.
const askEachFor = 2 * time.Second

// NewlyDiverged reports true once for each replica that has diverged. The host must ask when it opens a replica
// and after each entry, and then stop serving from the replica and sending snapshots of it.
func (c *Checker) NewlyDiverged(r Replica) bool {
	state := r.State()
	if !state.Diverged || c.notesOn(r).divergedAt != 0 {
		return false
	}
	c.notesOn(r).divergedAt = c.node.Clock.Now()
	c.acquit(state.ID)
	details := []any{"start", keys.Bare(state.Span.Start), "entry", state.Applied.Index}
	c.Effects.Report(event.Event{Kind: event.Diverged, Group: state.ID, Details: details})
	return true
}

// Repair is called at each tick of a diverged replica. It first has the evidence written out. After that it asks
// the other replicas in turn for a snapshot, and reports true. A leader would send one unasked, but there may
// be no leader without this replica's vote.
func (c *Checker) Repair(r Replica) (asking bool) {
	n := c.notesOn(r)
	if !n.evidenceKept {
		c.keepEvidence(r)
		return false
	}
	if others := r.Newest().Replicas.Without(c.node.Self); len(others) > 0 {
		asked := others[int(c.node.Clock.Since(n.divergedAt)/askEachFor)%len(others)]
		c.node.Out.Send(asked, wire.Client, &wire.DelegateSnapshot{Group: r.State().ID, To: c.node.Self})
	}
	return true
}

// AwaitsEvidence reports whether a replica has diverged, and must not be replaced yet as its contents are still
// to be written out.
func (c *Checker) AwaitsEvidence(r Replica) bool {
	return r.State().Diverged && !c.notesOn(r).evidenceKept
}

// reportMismatch runs on every replica of a group in which checksums have differed. Each writes out its
// contents at this same entry, so that the files can be compared.
func (c *Checker) reportMismatch(r Replica, compare *group.Compare) {
	state, members, n, result := r.State(), c.node.Peers.Membership(), c.notesOn(r), compare.Judge()
	var sums []string
	for _, sum := range compare.Sums {
		sums = append(sums, fmt.Sprintf("%s=%016x", members.Names(plan.Nodes{sum.Node}), sum.Value))
	}
	e := event.Event{Kind: event.Disputed, Group: state.ID}
	e.Details = []any{"start", keys.Bare(state.Span.Start), "checksums", sums}
	disputed := len(result.Disputed) > 0
	if !disputed {
		e.Kind, e.Details = event.Outvoted, append(e.Details, "nodes", members.Names(result.Outvoted))
	}
	c.Effects.Report(e)
	// A dispute is found again at every check until it is settled, and one file of it is enough.
	if !disputed || !n.disputed {
		c.keepEvidence(r)
	}
	n.disputed = disputed
}

// keepEvidence writes out a replica's contents, unless the node is busy with another's. A failure does not
// hold up the rebuilding, because the group is a replica short meanwhile.
func (c *Checker) keepEvidence(r Replica) {
	if c.dumping {
		return
	}
	c.dumping = true
	state, n, view := r.State(), c.notesOn(r), c.node.Store.View()
	id, diverged, contents := state.ID, state.Diverged, checksum.Of(state, view, max(n.from, state.GCThreshold, 1))
	name := fmt.Sprintf("group-%d-entry-%d.jsonl", id, state.Applied.Index)
	var path string
	var failure error
	c.Effects.Go(func() error {
		defer view.Close()
		path, failure = c.node.Evidence(name, contents.Dump)
		return nil
	}, func() {
		c.dumping, n.evidenceKept = false, n.evidenceKept || diverged
		if failure != nil {
			c.Effects.Report(event.Event{Kind: event.EvidenceLost, Group: id, Details: []any{"err", failure}})
		} else {
			c.Effects.Report(event.Event{Kind: event.EvidenceSaved, Group: id, Details: []any{"file", path}})
		}
	})
}
