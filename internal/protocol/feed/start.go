package feed

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A feed "from now" must have every write that begins afterwards, whatever the clocks say. So it must start after a
// revision that all its groups have closed. One way is to start after Present, and wait until the feed is resolved beyond
// that. But a replica that is not a reader hears of closings a tenth of a second late, and clients create their watches
// one at a time. So keys within one group start from what their replica has, if it knows of no later write to them.
// Nor may this node have told a client of any later write: the feed could begin with that, or its start be taken for older.

// startTimeout bounds the wait for a replica to say that.
const startTimeout = 500 * time.Millisecond

// FindStart passes done a revision after which a feed of a span can start as of now. It is at most Present. Unless it is
// closed, the feed may lack a later write for as long as it is not resolved beyond it.
func (s *Subscriber) FindStart(span keys.Span, done func(after kv.Revision, closed bool)) {
	after, closed, set := s.Present(), false, keys.Set{span}
	revealed := min(s.revealed(), after) // answers above Present are still being held
	if s.router.Scattered(set) {
		done(after, false)
		return
	}
	s.router.Start(&route.Job{
		Keys: set, Origin: s.node.Self, Deadline: s.node.Clock.Now().Add(startTimeout), Whole: true, OnLoop: true,
		Body: func(keys.Span) wire.Body { return &wire.FeedStart{Keys: set} },
		Each: func(_ keys.Span, reply *wire.Reply) {
			applied := reply.Outcome.Revision
			if closed = applied != 0 && applied >= revealed; closed {
				after = min(after, applied)
			}
		},
		Done: func(error) { done(after, closed) },
	})
}

// Start answers a wire.FeedStart.
func (s *Source) Start(set keys.Set) (reply wire.Reply) {
	r, part := s.firstPart(set.Bounds())
	if r == nil || part != set.Bounds() {
		return reply
	}
	state, now := r.State(), s.Node.Clock.Reading()
	applied := appliedTo(r, now)
	v := s.survey(&subscription{keys: set, resolved: min(applied, now-clock.Revisions(startTimeout))})
	writes := func(e *replica.Entry) bool { return set.Overlaps(e.Footprint.Writes) }
	quiet := len(state.LocksAgainst(kv.Footprint{All: set})) == 0 && !slices.ContainsFunc(r.Unapplied(), writes) && !state.Frozen()
	if quiet && v.failure == 0 && len(v.declined) == 0 && s.Node.Clock.Age(applied) < askToCloseAfter {
		reply.Outcome.Revision = applied
	}
	return reply
}
