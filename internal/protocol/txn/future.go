package txn

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// No client tries a "future revision" again, so that error must never be given for a revision that the
// store has handed out. Silence cannot show that: the only nodes that know of it may be down or cut off.
// It takes a linearizable read of every group, whose replies bring the newest revision that each has applied.

// gossipWithin is how soon word of a write reaches every node, unless something has failed. Waiting for
// that is much cheaper than asking.
const gossipWithin = 400 * time.Millisecond

// An inquiry is the rounds in which a node asks every group. All its doubtful requests share one at a time.
type inquiry struct {
	*node
	running         bool
	begun, answered int // the numbers of the last round to begin, and of the last that every group answered
	// A client may have been given the revision of a transaction that still holds locks, or that changed no key.
	// In the round that was last answered, none of those could have had a higher revision than this.
	unwritten kv.Revision
}

// onceKnown continues without an error if the store may have reached a revision, and with kv.ErrFuture if
// it certainly had not when this was called.
func (q *inquiry) onceKnown(rev kv.Revision, deadline clock.Instant, done func(error)) {
	askAt, before := q.Clock.Now(), q.begun
	if len(q.Peers.Membership().Members) > 1 {
		askAt = askAt.Add(gossipWithin)
	}
	var check func()
	check = func() {
		switch now := q.Clock.Now(); {
		case rev <= max(q.Clock.Newest(), q.unwritten):
			done(nil)
		case q.answered > before:
			done(kv.ErrFuture)
		case now > deadline || !q.Peers.Connected():
			done(kv.ErrUnavailable)
		default:
			if now >= askAt && !q.running {
				q.inquire()
			}
			q.after(0, check)
		}
	}
	check()
}

func (q *inquiry) inquire() {
	all, locked := keys.NewSet(keys.System, keys.Users), false
	var closed kv.Revision
	q.running, q.begun = true, q.begun+1
	q.Router.Start(&route.Job{
		Keys: all, Origin: q.Self, Deadline: q.Clock.Now().Add(q.Knobs.Timeout),
		Body: func(span keys.Span) wire.Body { return &wire.Confirm{Keys: all.Within(span)} },
		Each: func(_ keys.Span, reply *wire.Reply) {
			locked, closed = locked || len(reply.Locks) > 0 || reply.Closed == 0, max(closed, reply.Closed)
		},
		Done: func(err error) {
			if q.running = false; err != nil {
				return
			}
			q.answered, q.unwritten = q.begun, closed
			if locked { // the replies have brought this clock up to those that stamped the prepare records
				q.unwritten = max(closed, q.Clock.Reading()+2*clock.Revisions(clock.MaxLead))
			}
		},
	})
}
