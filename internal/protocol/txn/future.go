package txn

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// No client tries a "future revision" again, so that error must never be given for a revision that the store has handed
// out. A node whose clock is behind cannot tell that from silence: those that are ahead may be down or cut off. But a
// revision is handed out only once it is closed, and a majority of that group's voters has by then heard a reading near
// it. So a node says that a revision is in the future only after it has heard from every group.

const (
	// heardWithin is how soon a clock reading reaches every node, unless something has failed.
	heardWithin = 400 * time.Millisecond
	// closedWithin is more than a closed revision can be ahead of what those voters have heard.
	closedWithin = 4 * clock.MaxLead
)

// A rollCall is the rounds in which a node asks every group. All its doubtful requests share one at a time.
type rollCall struct {
	*node
	running         bool
	begun, answered int // the numbers of the last round to begin, and of the last that every group answered
}

// oncePast continues without an error when the clock has reached a revision, and with kv.ErrFuture if the store had
// certainly not handed that out when this was called.
func (q *rollCall) oncePast(rev kv.Revision, deadline clock.Instant, done func(error)) {
	askAt, before, alone := q.Clock.Now().Add(heardWithin), math.MaxInt, q.Clock.Epsilon() == 0
	var check func()
	check = func() {
		if q.Clock.Now() >= askAt {
			before = min(before, q.begun)
		}
		far := rev > q.Clock.Reading()+clock.Revisions(closedWithin)
		switch {
		case rev <= q.Clock.Reading():
			done(nil)
		case far && (alone || q.answered > before):
			done(kv.ErrFuture)
		case q.Clock.Now() > deadline || !q.Peers.Connected():
			done(kv.ErrUnavailable)
		default:
			if far && q.Clock.Now() >= askAt && !q.running {
				q.call()
			}
			q.after(0, check)
		}
	}
	check()
}

// call pings every group. Each reply is from a replica that is in touch with its leader, and brings its clock reading.
func (q *rollCall) call() {
	all := keys.NewSet(keys.System, keys.Users)
	q.running, q.begun = true, q.begun+1
	q.Router.Start(&route.Job{
		Keys: all, Origin: q.Self, Deadline: q.Clock.Now().Add(q.Knobs.Timeout),
		Body: func(span keys.Span) wire.Body { return &wire.Ping{Keys: all.Within(span)} },
		Done: func(err error) {
			if q.running = false; err == nil {
				q.answered = q.begun
			}
		},
	})
}
