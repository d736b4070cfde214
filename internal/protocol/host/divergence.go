package host

import (
	"fmt"
	"io"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/checksum"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is what a node does about a replica that differs from the majority of its group. It gives the
// replica no requests and sends no snapshots of it, writes out its contents, and then lets a snapshot from
// another replica replace them. Package replica has the part that concerns Raft.

// askEachFor is how long a diverged replica asks one other for a snapshot, before it tries the next. Were
// two to send one at once, each transfer could displace the other.
const askEachFor = 2 * time.Second

// An EvidenceKeeper saves what write produces, durably and under a name, and returns where. It is called
// off the loop, for one file at a time.
type EvidenceKeeper func(name string, write func(io.Writer) error) (path string, err error)

// divergence is a node's notes on a diverged replica.
type divergence struct {
	since        clock.Instant // zero unless it is diverged
	evidenceKept bool          // or that has failed; until then its contents must not be replaced
}

// mindDivergence must follow whatever could have diverged the replica: its opening, and each entry.
func (rep *localReplica) mindDivergence() {
	h, state := rep.host, rep.state()
	if !state.Diverged || rep.divergence.since != 0 {
		return
	}
	rep.divergence.since = h.node.Clock.Now()
	h.heartbeater.counts.Divergences++
	h.node.Logger.Error("this node's replica differs from the majority, so it has stopped serving and voting "+
		"until it is rebuilt from the others; check this machine's memory and disk",
		"group", state.ID, "start", keys.Bare(state.Span.Start), "entry", state.Applied.Index)
	h.sender.Abandon(state.ID, state.Applied.Index+1)
	rep.handler.Close()
	h.replicas.wake(rep, 0)
}

// tendDivergence works towards the rebuilding of the replica. A leader sends it a snapshot unasked. But
// there may be no leader without this replica's vote, so it also asks the others in turn.
func (rep *localReplica) tendDivergence() {
	h, state := rep.host, rep.state()
	if !rep.divergence.evidenceKept {
		rep.keepEvidence()
		return
	}
	h.router.Locate(state.Span.Start) // it takes no entries, so it would not hear of its own removal
	if others := rep.replica.Newest().Replicas.Without(h.node.Self); len(others) > 0 {
		asked := others[int(h.node.Clock.Since(rep.divergence.since)/askEachFor)%len(others)]
		h.node.Out.Send(asked, wire.Client, &wire.DelegateSnapshot{Group: state.ID, To: h.node.Self})
	}
}

// mayRebuildFrom reports whether a snapshot may replace a diverged replica's state. An older one may come
// from another replica that is yet to learn that it was outvoted too, and the log may not reach back to it.
func (rep *localReplica) mayRebuildFrom(snapshot *group.State) bool {
	return rep.divergence.evidenceKept && snapshot.Applied.Index >= rep.state().Applied.Index
}

// reportMismatch is for every replica of a group in which checksums have differed. Each writes out its
// contents at this same entry, so that the files can be compared.
func (rep *localReplica) reportMismatch(compare *group.Compare) {
	h, state, result := rep.host, rep.state(), compare.Judge()
	members := h.node.Peers.Membership()
	if len(result.Disputed) == 0 {
		h.node.Logger.Warn("some replicas differ from the majority, and will be rebuilt", "group", state.ID,
			"start", keys.Bare(state.Span.Start), "nodes", members.Names(result.Outvoted),
			"checksums", rep.spell(compare.Sums))
	} else {
		h.node.Logger.Error("replicas differ, and no majority says which is right, so all go on serving; "+
			"see `shapeshift check --help`",
			"group", state.ID, "start", keys.Bare(state.Span.Start), "checksums", rep.spell(compare.Sums))
	}
	// A dispute is found again at every check until it is settled, and one file of it is enough.
	if !rep.consistency.disputed || len(result.Disputed) == 0 {
		rep.keepEvidence()
	}
	rep.consistency.disputed = len(result.Disputed) > 0
}

func (rep *localReplica) spell(sums []group.Sum) (spelt []string) {
	for _, sum := range sums {
		name := rep.host.node.Peers.Membership().Names(plan.Nodes{sum.Node})
		spelt = append(spelt, fmt.Sprintf("%s=%016x", name, sum.Value))
	}
	return spelt
}

// keepEvidence writes out the replica's contents, unless the node is busy with another's. A failure does not
// hold up the rebuilding, because the group is a replica short meanwhile.
func (rep *localReplica) keepEvidence() {
	h, state := rep.host, rep.state()
	if h.keepingEvidence {
		return
	}
	h.keepingEvidence = true
	id, diverged, view := state.ID, state.Diverged, h.store.View()
	name, contents := fmt.Sprintf("group-%d-entry-%d.jsonl", id, state.Applied.Index), checksum.Of(state, view)
	var path string
	var err error
	h.background(func() {
		defer view.Close()
		path, err = h.evidence(name, contents.Dump)
	}, func() {
		h.keepingEvidence = false
		rep.divergence.evidenceKept = rep.divergence.evidenceKept || diverged
		if err != nil {
			h.node.Logger.Warn("cannot write out a replica's contents as evidence", "group", id, "err", err)
		} else {
			h.node.Logger.Info("wrote out a replica's contents as evidence", "group", id, "file", path)
		}
	})
}
