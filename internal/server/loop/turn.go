package loop

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
)

// This file is who runs the iterations. Most are so short that waking a thread for one, and more to write what it has sent,
// would cost as much as it does. So while they are short, the thread that reads the peers' packets takes the turn after
// each of its rounds, and runs the errands afterwards. Otherwise the loop's own goroutine takes every turn. See journal/pollers.md.

// shortIteration is the mean length up to which iterations count as short.
const shortIteration = 300 * time.Microsecond

func (l *Loop) run() {
	ticker := time.NewTicker(host.TickInterval)
	for l.Err() == nil {
		l.wanted.Store(true)
		for l.wanted.Load() && l.takeTurn() {
		}
		select {
		case <-l.wake:
		case <-ticker.C:
		}
	}
	ticker.Stop()
	l.turn.Lock() // for good
	l.timer.Stop()
	l.host.StopReads()
	close(l.stopped)
}

// nudge has the loop's own goroutine see to an iteration.
func (l *Loop) nudge() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Wake has the loop take its inputs, such as the transactions that have been submitted.
func (l *Loop) Wake() {
	if l.short.Load() {
		l.afterRound.Reset(0)
	} else {
		l.nudge()
	}
}

// lend is Wake for the poller's thread.
func (l *Loop) lend() {
	if !l.short.Load() {
		l.nudge()
	} else if l.wanted.Store(true); l.takeTurn() && l.wanted.Load() {
		l.Wake()
	}
}

// takeTurn runs an iteration, unless the loop has halted or another goroutine has the turn. Whoever has had a turn must
// then look at wanted, since those who found it taken have left their inputs.
func (l *Loop) takeTurn() bool {
	if !l.turn.TryLock() {
		return false
	}
	if l.Err() != nil {
		l.turn.Unlock()
		return false
	}
	if l.short.Load() {
		l.config.Errands.Gather()
	}
	l.wanted.Store(false)
	if more := l.iterate(); more {
		l.wanted.Store(true)
	}
	errands := l.config.Errands.Take(make([]func(), 0, 4))
	l.turn.Unlock()
	for _, errand := range errands {
		errand()
	}
	return true
}
