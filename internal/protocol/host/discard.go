package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file decides when a node may give up a replica. One that it gives up too soon can be a lost vote.

// discardIfObsolete gives up a replica if news, which does not name this node, shows that it has been
// removed. A group keeps its first key for life, so news of that key is news of the group.
func (h *Host) discardIfObsolete(rep *localReplica, news plan.Descriptor) {
	state, newest := rep.state(), rep.replica.Newest()
	switch {
	case rep.gone || !news.Span.Contains(state.Span.Start):
	case news.Epoch < max(state.Plan.Epoch, newest.Epoch): // it may have been added again since
	case news.Group != state.ID && (h.replicas.leftOf(rep) != nil || h.installer.awaits(rep)): // it was merged, but not yet here
	case rep.owesSplit(news.Span):
	default:
		h.discard(rep, news.Epoch)
	}
}

// owesSplit reports whether the replica must stay, whatever has become of the keys in span, because a
// split in its tail may make it one of the majority that holds other keys. Group IDs are never used
// twice, so word of the right half proves that split stable.
func (rep *localReplica) owesSplit(span keys.Span) bool {
	h := rep.host
	if rep.sealed {
		return false // it learns of no more entries, and the recovery has seen to those keys
	}
	for position, split := range rep.replica.Splits() {
		if span.Contains(split.Key) {
			continue
		}
		switch d, known := h.router.Directory.Lookup(split.Key); {
		case !known || d.Group == rep.state().ID || d.Epoch <= rep.state().Plan.Epoch:
			h.router.Locate(split.Key)
			return true
		case d.Group == split.Right && d.Replicas.Has(h.node.Self):
			rep.replica.StepDown() // if the group has been merged away, nobody is left to depose it
			rep.replica.Learn(position)
			rep.drain()
			return true
		}
	}
	return false
}

// discard gives up a replica for good, as of an epoch in which this node no longer has one. The store
// forgets it only once the log has that epoch, or a crash would let an old snapshot bring it back.
func (h *Host) discard(rep *localReplica, epoch plan.Epoch) {
	state := rep.state()
	h.removeReplica(rep)
	rep.handler.Close()
	h.node.Logs.Close(state.ID, epoch)
	h.discarding = append(h.discarding, state.Span)
	h.node.Logs.AfterSync(func() {
		h.discarding = h.discarding[1:]
		h.save(mvcc.Change{Clear: []keys.Span{state.Span}, Forget: []plan.GroupID{state.ID}})
	})
}

// removeReplica takes a replica out of service. Its handler is still to be closed.
func (h *Host) removeReplica(rep *localReplica) {
	h.controller.Remove(rep.state().ID)
	h.replicas.remove(rep)
}
