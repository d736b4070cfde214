package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
)

// Feeds returns the node's subscriber, for use between Advance and Flush, and by the consumers of its batches.
func (h *Host) Feeds() *feed.Subscriber { return h.subscriber }

// flushFeeds ends the feeds' iteration, and reports whether they need another at once.
func (h *Host) flushFeeds() bool {
	if !h.node.Heartbeater.Active() {
		return false
	}
	before := h.node.Out.Local()
	h.shard.FlushFeed()
	h.drainShard()
	if h.mayDeliver() {
		h.subscriber.Flush()
		for _, delivery := range h.subscriber.TakeDeliveries() {
			delivery.Make()
		}
	}
	return h.node.Out.Local() > before
}

// mayDeliver reports whether the node may show clients anything: a recovery cannot have given it up.
func (h *Host) mayDeliver() bool { return h.node.Peers.Leased() && h.node.Peers.Lease.Certain() }

// feedsDue returns the earlier of an instant and that by which the feeds want an iteration. Zero stands for never.
func (h *Host) feedsDue(due clock.Instant) clock.Instant {
	sooner := func(at clock.Instant) bool { return at != 0 && (due == 0 || at < due) && h.node.Heartbeater.Active() }
	if at := h.shard.FeedDue(); sooner(at) {
		due = at
	}
	if at := h.subscriber.Due(); sooner(at) && h.mayDeliver() {
		due = at
	}
	return due
}
