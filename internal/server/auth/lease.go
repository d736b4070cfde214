package auth

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A node may use its copy of the rules for a term after it began the poll that showed them to be current. A change
// waits that long from the last poll of a node that it cannot reach, and a node stops serving that long after the system
// group does. See journal/auth.md for the trade.
const (
	// enabledTerm, with Auth on, outlasts voters that are slow, and a failover that holds up a change of the rules. Yet a
	// change that has to wait it out returns within 3.2 s. See journal/revocations.md.
	enabledTerm = 2800 * time.Millisecond
	// openTerm, with Auth off, always has 30 s left: as long as data groups serve without the system group.
	openTerm = 36 * time.Second
	// A lease is renewed this often. A node that can send but not hear asks once more, so a change may wait that much longer.
	enabledRenewal, openRenewal = 200 * time.Millisecond, 6 * time.Second

	retryPause = 100 * time.Millisecond
	// readTimeout bounds a read of the records, and a request's wait for one.
	readTimeout = 7 * time.Second
	// cutOffCheck is how often a request that waits looks whether the node has been cut off.
	cutOffCheck = 200 * time.Millisecond
)

// outlast returns how long a term can last by another node's clock, since two oscillators may differ by 5%.
func outlast(term time.Duration) time.Duration { return term + term/18 }

func (x *index) term() time.Duration {
	if x.Enabled {
		return enabledTerm
	}
	return openTerm
}

func (x *index) renewal() time.Duration {
	if x.Enabled {
		return enabledRenewal
	}
	return openRenewal
}

// A rulesLease is a copy of the rules, and how long it may be used. It is never modified, and never saved.
type rulesLease struct {
	*index
	until clock.Instant
	// By Go's clock, it lasts until surely however that is slewed, and ends at wallUntil at the latest.
	surely, wallUntil time.Time
	// enablingSeen is when this node first read the present value of Rules.enabling.
	enablingSeen moment
}

func newLease(x *index, asked time.Time, steady clock.Instant) *rulesLease {
	term := x.term()
	return &rulesLease{index: x, until: steady.Add(term), surely: asked.Add(term / 8 * 7), wallUntil: asked.Add(term).Round(0)}
}

// valid asks the wall clock too, since a frozen machine's monotonic clock may have stood still. Every request calls it, so it
// reads the node's, which takes system calls, only near the end.
func (l *rulesLease) valid(node Node) bool {
	now := time.Now()
	return now.Before(l.wallUntil) && (now.Before(l.surely) || node.Now() < l.until)
}

// A round is one renewal of the lease, shared by all who asked for one before it began.
type round struct {
	done  chan struct{}
	index *index
	err   error
}

func newRound() *round { return &round{done: make(chan struct{})} }

// Refresh returns once the node has rules that were current at some moment of the call.
func (g *Guard) Refresh(ctx context.Context) error {
	_, err := g.refresh(ctx)
	return err
}

// refresh returns rules that were current at some moment of the call.
func (g *Guard) refresh(ctx context.Context) (*index, error) {
	r := g.next.Load()
	g.want()
	for range readTimeout / cutOffCheck {
		select {
		case <-r.done:
			return r.index, r.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(cutOffCheck):
		}
		if g.node == nil || g.node.CutOff() { // the read itself goes on, but a client must be refused promptly
			break
		}
	}
	return nil, kv.ErrUnavailable
}

// want has the next round begin without its pause.
func (g *Guard) want() {
	select {
	case g.wanted <- struct{}{}:
	default:
	}
}

// keepLeased runs the rounds, one at a time, so that the node's copy never goes back.
func (g *Guard) keepLeased(ctx context.Context) {
	var word wire.RulesWord
	for wanted := true; ctx.Err() == nil; {
		r, pause := g.next.Swap(newRound()), retryPause
		began := time.Now()
		r.index, r.err = g.renew(ctx, word, wanted)
		switch {
		case r.err == nil:
			pause = r.index.renewal() - time.Since(began)
			word, _ = g.word(r.index, g.tokens.present.Load().revision)
		case !errors.Is(r.err, kv.ErrOverloaded):
			g.logger.Debug("cannot read the users and roles", "err", r.err)
			r.err = kv.ErrUnavailable // whatever became of the read, the requests that waited for it were not applied
		}
		close(r.done)
		select {
		case <-g.wanted:
			wanted = true
		case <-time.After(pause):
			wanted = false
		case <-ctx.Done():
		}
	}
	g.endRounds()
}

// endRounds makes every refresh fail at once.
func (g *Guard) endRounds() {
	last := g.next.Load()
	last.err = kv.ErrUnavailable
	close(last.done)
}

// renew takes a new lease. It tells the voters the node's word, and expects a change of the rules if somebody has wanted it.
func (g *Guard) renew(ctx context.Context, word wire.RulesWord, wanted bool) (*index, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	old := g.lease.Load()
	known := old.index
	if known == lostRules {
		known = noRules
	}
	for {
		asked, steady := time.Now(), g.node.Now()
		x, answer, err := g.consult(ctx, known, word, wanted || old.until == 0 || !g.finalized())
		if err != nil {
			return nil, err
		}
		if kept := g.newest(); x.lacks(kept) {
			if err := g.writeBack(ctx, kept, x); err != nil {
				return nil, err
			}
			continue
		}
		next := newLease(x, asked, steady)
		next.enablingSeen = old.enablingSeen
		if x.enabling != old.enabling || next.enablingSeen.at == 0 {
			next.enablingSeen, err = g.momentAfter(ctx, x)
		}
		if err != nil {
			return nil, err
		}
		g.tokens.noteLease(asked, answer.Present)
		g.lease.Store(next)
		if old.until == 0 && g.writes.restarted {
			g.writes.inherit(answer.Present, x)
		}
		g.writes.noteChange(old.index, x)
		g.writes.warrant(answer.Asked, x)
		return x, g.readLists(ctx)
	}
}

// finalized reports whether every node takes its lease by a poll, and gives its word when it confirms.
func (g *Guard) finalized() bool { return g.node.Membership().Active(version.RowChecksums) }

// consult returns rules that were current at some moment of the call, and no older than any that the voters have reported.
// It reads the records only if the voters know of a change, or if eager is set, and then it reads while it waits for them.
func (g *Guard) consult(ctx context.Context, known *index, word wire.RulesWord, eager bool) (*index, liveness.RulesAnswer, error) {
	x, readAt := known, clock.MaxReading
	var reading sync.WaitGroup
	var readErr error
	if eager {
		reading.Go(func() { x, readAt, readErr = g.fetch(ctx, known) })
	}
	answer, err := g.node.AskVoters(ctx, liveness.RulesQuestion{Word: word, Timeout: readTimeout})
	reading.Wait()
	if err := cmp.Or(readErr, err); err != nil {
		return nil, answer, err
	}
	inDoubt := answer.Pending || answer.Rules != x.revision
	if answer.Rules > x.revision || inDoubt && !eager {
		x, readAt, err = g.fetch(ctx, x)
	}
	answer.Asked = min(answer.Asked, readAt) // a change by an earlier release counts on that
	return x, answer, err
}
