package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
)

// feeds is the node's two ends of the feeds of changes. They meet only by messages, even within one node.
type feeds struct {
	source     *feed.Source
	subscriber *feed.Subscriber
}

func (h *Host) newFeeds() feeds {
	n := h.node
	source := feed.NewSource(feed.SourceConfig{
		Node: &n.View, Out: n.Out, Store: h.node.Store, Directory: &h.router.Directory,
		ReplicaFrom: func(key string) feed.Replica {
			if from := h.replicas.From(key); len(from) > 0 {
				return flatReplica{from[0].replica}
			}
			return nil
		},
	})
	return feeds{source, feed.NewSubscriber(&n.View, n.Out, h.router)}
}

// Feeds returns the node's subscriber, for use between Advance and Flush, and by the consumers of its batches.
func (h *Host) Feeds() *feed.Subscriber { return h.feeds.subscriber }

func (f feeds) tick() {
	f.source.Tick()
	f.subscriber.Tick()
}

// flushFeeds ends the feeds' iteration, and reports whether they need another at once.
func (h *Host) flushFeeds() bool {
	if !h.node.Heartbeater.Active() {
		return false
	}
	before := h.node.Out.Local()
	h.feeds.source.Flush()
	h.node.Perform(&h.feeds.source.Effects)
	if h.mayDeliver() {
		h.feeds.subscriber.Flush()
		for _, delivery := range h.feeds.subscriber.TakeDeliveries() {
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
	if at := h.feeds.source.Due(); sooner(at) {
		due = at
	}
	if at := h.feeds.subscriber.Due(); sooner(at) && h.mayDeliver() {
		due = at
	}
	return due
}
