// Package reserve keeps groups from moving more load to a site than it can carry.
//
// Leaders decide alone, from reports that are a second or two old, and tend to reach the same answer at
// the same moment. So before a change that adds load to a site, a leader asks the node that holds the
// group's replica there. That node's Book grants the Amount if it fits beside what is measured and what
// has been granted too recently to be measured. The leader follows its request on a Ticket.
//
// Nothing is ever released: a grant counts for a fixed time, after which either the measurements show
// the load or it never came. So a lost message, or a node that restarts, costs only time.
package reserve

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const (
	// A grant counts in full for holdTime, in which the leader may act on it. It then fades to nothing
	// over fadeTime, about as the moving averages of the measurements take it in.
	holdTime, fadeTime = 1500 * time.Millisecond, 1500 * time.Millisecond

	// maxGrants bounds a Book. Past it, requests are refused and notices are dropped.
	maxGrants = 1 << 14
)

// An Amount is some load, or of room for it.
type Amount struct {
	CPU     float64 // a share of one node's loop
	In, Out float64 // bytes a second, between the whole site and all others
}

// Code implements codec.Value. Unlimited room arrives as a very large number.
func (c *Amount) Code(coder *codec.Coder) {
	const largest = 1e18
	for i, amount := range []*float64{&c.CPU, &c.In, &c.Out} {
		finite := min(*amount, largest)
		codec.Float(coder, codec.Number(i+1), &finite)
		if coder.Decoding() {
			*amount = finite
		}
	}
}

// Plus returns c and some multiple of other.
func (c Amount) Plus(times float64, other Amount) Amount {
	return Amount{c.CPU + times*other.CPU, c.In + times*other.In, c.Out + times*other.Out}
}

// Times returns a multiple of c.
func (c Amount) Times(times float64) Amount { return Amount{}.Plus(times, c) }

// Fits reports whether there is room for the amount. A resource that it does not add to may be overdrawn.
func (c Amount) Fits(room Amount) bool {
	return c.CPU <= max(room.CPU, 0) && c.In <= max(room.In, 0) && c.Out <= max(room.Out, 0)
}

// A Request is one group's amount.
type Request struct {
	Group  plan.GroupID
	Amount Amount
	Taken  bool    // the load is on its way, so it is to be counted and needs no answer
	Spare  float64 // the CPU that must still be free afterwards, for a change that is worth little
}

// Code implements codec.Value.
func (r *Request) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Group)
	codec.Struct(c, 2, &r.Amount)
	codec.Bool(c, 3, &r.Taken)
	codec.Float(c, 4, &r.Spare)
}

// A Reply answers a Request.
type Reply struct {
	Group   plan.GroupID
	Granted bool
	Amount  Amount // what was granted, or else the room that there is
}

// Code implements codec.Value.
func (r *Reply) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Group)
	codec.Bool(c, 2, &r.Granted)
	codec.Struct(c, 3, &r.Amount)
}

// A Book holds the grants that a node's measurements do not yet show: its own, and those that the
// other nodes of its site have made of the links that they share. The zero value is empty.
type Book struct{ grants []grant }

type grant struct {
	group  plan.GroupID
	amount Amount
	at     clock.Instant
}

// Room returns what is left of the measured room once the grants are counted.
func (b *Book) Room(now clock.Instant, measured Amount) Amount {
	b.grants = slices.DeleteFunc(b.grants, func(g grant) bool { return now.Sub(g.at) >= holdTime+fadeTime })
	for _, g := range b.grants {
		faded := max(now.Sub(g.at)-holdTime, 0).Seconds() / fadeTime.Seconds()
		measured = measured.Plus(faded-1, g.amount)
	}
	return measured
}

// Decide answers some requests, in order. A group has one grant at most, so asking again replaces it,
// and a refusal ends it. Of several requests for one group only the last is heeded, and the others get
// zero replies.
func (b *Book) Decide(now clock.Instant, requests []Request, measured Amount) []Reply {
	last := make(map[plan.GroupID]int, len(requests))
	for i, r := range requests {
		last[r.Group] = i
	}
	b.grants = slices.DeleteFunc(b.grants, func(g grant) bool {
		_, replaced := last[g.group]
		return replaced
	})
	room, replies := b.Room(now, measured), make([]Reply, len(requests))
	for i, r := range requests {
		usable := room.Plus(-1, Amount{CPU: r.Spare})
		switch {
		case last[r.Group] != i:
		case len(b.grants) == maxGrants:
			replies[i] = Reply{Group: r.Group}
		case r.Taken || r.Amount.Fits(usable):
			b.grants, room = append(b.grants, grant{r.Group, r.Amount, now}), room.Plus(-1, r.Amount)
			replies[i] = Reply{Group: r.Group, Granted: true, Amount: r.Amount}
		default:
			replies[i] = Reply{Group: r.Group, Amount: usable}
		}
	}
	invariant.Check(len(b.grants) <= maxGrants, "a book is bounded")
	return replies
}
