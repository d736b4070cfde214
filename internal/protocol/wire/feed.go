package wire

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// The messages of feeds of changes. Package feed explains them.
type (
	// A FeedHeader places a message in the session between a subscriber and a source.
	FeedHeader struct {
		// Each side names the session, and never uses that name again. A source that knows no such session sends zero.
		Subscriber, Source uint64
		Seq                uint64 // numbers the messages in one direction; zero if this one only acknowledges
		Ack                uint64 // the last Seq that the sender has taken in
	}
	// FeedOrders goes from a subscriber to a source.
	FeedOrders struct {
		FeedHeader
		Orders []FeedOrder
	}
	// FeedUpdates goes from a source to a subscriber.
	FeedUpdates struct {
		FeedHeader
		Updates []FeedUpdate
	}

	// A FeedOrder opens a leg if it has Keys, and otherwise changes one.
	FeedOrder struct {
		Leg      uint64
		Keys     keys.Set
		Whole    keys.Span   // the keys of all the feed's legs; earlier releases ignore it
		After    kv.Revision // the leg has the changes above this
		Previous bool        // with the versions that they replaced
		Named    bool        // a client has named After+1 as its start, so a Compact above that ends the leg
		Party    uint32      // whose turns the leg takes; earlier releases ignore it

		More  bool        // one more update may have events; opening a leg allows the first
		Want  kv.Revision // report all progress until the leg is resolved to this
		Close bool
	}
	// A FeedUpdate has a leg's progress, or else the keys that it no longer covers, or else its end.
	FeedUpdate struct {
		Leg      uint64
		Events   []kv.Event  // the next in order; those above Resolved are the first part of one revision
		Resolved kv.Revision // every event up to here has been sent

		Declined keys.Set          // these keys need another replica, from the last Resolved on
		Groups   []plan.Descriptor // where they may be

		Failure   kv.Failure  // kv.Damaged ends only the subscription, so the leg may go on at another replica
		Compacted kv.Revision // with that failure, the first revision from which the leg could start
	}
)

// FeedStart is the body of a request that only nodes of cluster version 14 send, for a revision at which to start a feed.
// The reply is empty, which has them start from their own clocks.
type FeedStart struct{ Keys keys.Set }

// Footprint implements Body.
func (b *FeedStart) Footprint() kv.Footprint { return kv.Footprint{All: b.Keys} }

// Code implements codec.Value.
func (b *FeedStart) Code(c *codec.Coder) { codec.Struct(c, 1, &b.Keys) }

// Size returns about how many bytes an order takes.
func (o FeedOrder) Size() int {
	size := 32
	for _, span := range o.Keys {
		size += len(span.Start) + len(span.End)
	}
	return size
}

// Size returns about how many bytes an update takes.
func (u FeedUpdate) Size() int {
	return FeedOrder{Keys: u.Declined}.Size() + 128*len(u.Groups) + kv.EventsSize(u.Events)
}

// Code implements codec.Value.
func (h *FeedHeader) Code(c *codec.Coder) {
	codec.Uint(c, 1, &h.Subscriber)
	codec.Uint(c, 2, &h.Source)
	codec.Uint(c, 3, &h.Seq)
	codec.Uint(c, 4, &h.Ack)
}

// Code implements codec.Value.
func (m *FeedOrders) Code(c *codec.Coder) {
	codec.Struct(c, 1, &m.FeedHeader)
	codec.Values(c, 2, &m.Orders)
}

// Code implements codec.Value.
func (m *FeedUpdates) Code(c *codec.Coder) {
	codec.Struct(c, 1, &m.FeedHeader)
	codec.Values(c, 2, &m.Updates)
}

// Code implements codec.Value.
func (o *FeedOrder) Code(c *codec.Coder) {
	codec.Uint(c, 1, &o.Leg)
	codec.Struct(c, 2, &o.Keys)
	codec.Int(c, 3, &o.After)
	codec.Bool(c, 4, &o.Previous)
	codec.Bool(c, 5, &o.Named)
	codec.Bool(c, 6, &o.More)
	codec.Int(c, 7, &o.Want)
	codec.Bool(c, 8, &o.Close)
	codec.Struct(c, 9, &o.Whole)
	codec.Uint(c, 10, &o.Party)
}

// Code implements codec.Value.
func (u *FeedUpdate) Code(c *codec.Coder) {
	codec.Uint(c, 1, &u.Leg)
	codec.Values(c, 2, &u.Events)
	codec.Int(c, 3, &u.Resolved)
	codec.Struct(c, 4, &u.Declined)
	codec.Values(c, 5, &u.Groups)
	codec.Uint(c, 6, &u.Failure)
	codec.Int(c, 7, &u.Compacted)
}
