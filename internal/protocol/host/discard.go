package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file decides when a node may give up a copy. One that it gives up too soon can be a lost vote.

// discardIfObsolete gives up a copy if news, which does not name this node, shows that it has been
// removed. A group keeps its first key for life, so news of that key is news of the group.
func (h *Host) discardIfObsolete(c *localCopy, news plan.Descriptor) {
	state, newest := c.state(), c.replica.Newest()
	switch {
	case c.gone || !news.Span.Contains(state.Span.Start):
	case news.Epoch < max(state.Plan.Epoch, newest.Epoch): // it may have been added again since
	case news.Group != state.ID && (h.copies.leftOf(c) != nil || h.installer.awaits(c)): // it was merged, but not yet here
	case c.owesSplit(news.Span):
	default:
		h.discard(c, news.Epoch)
	}
}

// owesSplit reports whether the copy must stay, whatever has become of the keys in span, because a
// split in its tail may make it one of the majority that holds other keys. Group IDs are never used
// twice, so word of the right half proves that split stable.
func (c *localCopy) owesSplit(span keys.Span) bool {
	h := c.host
	if c.sealed {
		return false // it learns of no more entries, and the recovery has seen to those keys
	}
	for position, split := range c.replica.Splits() {
		if span.Contains(split.Key) {
			continue
		}
		switch d, known := h.router.Directory.Lookup(split.Key); {
		case !known || d.Group == c.state().ID || d.Epoch <= c.state().Plan.Epoch:
			h.router.Locate(split.Key)
			return true
		case d.Group == split.Right && d.Copies.Has(h.node.Self):
			c.replica.StepDown() // if the group has been merged away, nobody is left to depose it
			c.replica.Learn(position)
			return true
		}
	}
	return false
}

// discard gives up a copy for good, as of an epoch in which this node no longer has one. The store
// forgets it only once the log has that epoch, or a crash would let an old snapshot bring it back.
func (h *Host) discard(c *localCopy, epoch plan.Epoch) {
	state := c.state()
	h.unshelve(c)
	c.desk.Close()
	h.node.Logs.Close(state.ID, epoch)
	h.discarding = append(h.discarding, state.Span)
	h.node.Logs.AfterSync(func() {
		h.discarding = h.discarding[1:]
		h.save(mvcc.Change{Clear: []keys.Span{state.Span}, Forget: []plan.GroupID{state.ID}})
	})
}

// unshelve takes a copy out of service. Its desk is still to be closed.
func (h *Host) unshelve(c *localCopy) {
	h.controller.Remove(c.state().ID)
	h.copies.remove(c)
	c.replica.Close()
}
