package transport

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A dial into a cut hangs, and TCP would not retry it for a second or more after the cut heals.
// So while one patient attempt waits, for the sake of very slow paths, brief ones are started
// beside it. Each that is open when the cut heals may cost both ends a handshake. So a brief one
// ends once its answer is hedgeEvery overdue, and none starts while another is in its handshake.
const (
	patientDial = 10 * time.Second
	briefDial   = 1500 * time.Millisecond
	hedgeEvery  = 200 * time.Millisecond // on one lane
	turnEvery   = hedgeEvery / 4         // on all of a node's lanes together
	firstHedge  = time.Second            // when there has been no sign of trouble
)

// hedges rations a node's brief attempts. An attempt that is only late looks the same as one that is lost, and if
// hundreds of lanes each made more, they would keep each other late. So lanes take turns, until a brief attempt overtakes
// a patient one. That shows that attempts were lost and now get through, so every lane makes one more.
type hedges struct {
	turns     <-chan time.Time              // a channel serves its receivers in order
	overtaken atomic.Pointer[chan struct{}] // closed and replaced each time
}

func newHedges() *hedges {
	h := &hedges{turns: time.Tick(turnEvery)}
	h.overtaken.Store(new(make(chan struct{})))
	return h
}

func (h *hedges) noteOvertaking() { close(*h.overtaken.Swap(new(make(chan struct{})))) }

// pace calls hedge each time that one lane wants a brief attempt and may make it, until ctx ends.
func (h *hedges) pace(ctx context.Context, troubled bool, wanted func() bool, hedge func(inTurn bool)) {
	pause := firstHedge
	if troubled {
		pause = hedgeEvery
	}
	for overtaken := *h.overtaken.Load(); sleep(ctx, pause); pause = hedgeEvery {
		if !wanted() {
			continue
		}
		inTurn := false
		select {
		case <-h.turns:
			inTurn = true
		case <-overtaken:
		case <-ctx.Done():
			return
		}
		if overtaken = *h.overtaken.Load(); wanted() {
			hedge(inTurn)
		}
	}
}

// race makes one patient attempt, and brief ones beside it. The first to succeed wins.
func (l *link) race(ctx context.Context, troubled bool) (*conn, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	hedges := l.transport.hedges
	won := make(chan *conn)
	lost := make(chan error, 1)
	var greeting atomic.Int64 // the attempts that have been answered, and have not failed
	attempt := func(timeout, answerWithin time.Duration, inTurn bool) {
		dialling, giveUp := context.WithCancelCause(ctx)
		defer giveUp(nil)
		unanswered := time.AfterFunc(answerWithin, func() { giveUp(context.DeadlineExceeded) })
		defer unanswered.Stop()
		answered := false
		c, err := l.dial(dialling, timeout, false, func() {
			unanswered.Stop()
			if answered = true; greeting.Add(1) == 1 && inTurn {
				hedges.noteOvertaking()
			}
		})
		if err != nil {
			if answered {
				greeting.Add(-1)
			}
			if timeout == patientDial {
				lost <- err
			}
			return
		}
		select {
		case won <- c:
		case <-ctx.Done():
			c.abort()
		}
	}
	attempts.Go(func() { attempt(patientDial, patientDial, false) })
	attempts.Go(func() {
		wanted := func() bool { return greeting.Load() == 0 && (l.queue.bytes.Load() > 0 || l.standsBy()) }
		hedges.pace(ctx, troubled, wanted, func(inTurn bool) {
			attempts.Go(func() { attempt(briefDial, l.peer.roundTrip()+hedgeEvery, inTurn) })
		})
	})

	for expiry := time.Tick(hedgeEvery); ; {
		select {
		case c := <-won:
			return c, nil
		case err := <-lost:
			return nil, err
		case <-expiry:
			l.queue.expire(now() - staleUnconnected)
		}
	}
}

// roundTrip returns the least that has lately been measured, or briefDial if none has.
func (p *peer) roundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.base.min(), briefDial)
}
