package loop

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
)

// This file is who runs the iterations. Most are so short that waking a thread for one, and more to write what it has sent,
// would cost as much as it does. So while they are short, whoever brings a packet, a sync or a finished job takes the turn
// itself, and runs the errands afterwards. Otherwise the loop's own goroutine takes every turn. See journal/wake-ups.md.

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
		case <-l.timer.C:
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

// lend is nudge for a goroutine that can spare the time of an iteration.
func (l *Loop) lend() {
	if !l.short.Load() {
		l.nudge()
	} else if l.wanted.Store(true); l.takeTurn() && l.wanted.Load() {
		l.nudge()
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
