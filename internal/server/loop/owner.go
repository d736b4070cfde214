package loop

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
)

// This file is who runs the iterations. Most are so short that waking a thread for one, and more to write what it has sent,
// would cost as much as it does. So while they are short, the poller that reads the peers' packets becomes the owner after
// its round, and runs the errands afterwards. With no poller, whoever brings a packet, a sync or a finished job does. While they
// are long, the loop's own goroutine runs every iteration. See journal/wake-ups.md and journal/pollers.md.

// shortIteration is the mean length up to which iterations count as short.
const shortIteration = 300 * time.Microsecond

func (l *Loop) makeTimers(poller *socket.Poller) {
	if poller == nil {
		l.timer = poller.NewTimer(l.nudge)
	} else {
		l.timer, l.afterRound = poller.NewTimer(l.lend), poller.NewTimer(l.lend)
	}
}

func (l *Loop) run() {
	ticker := time.NewTicker(host.TickInterval)
	for l.Err() == nil {
		l.wanted.Store(true)
		for l.wanted.Load() && l.tryIterate() {
		}
		select {
		case <-l.wake:
		case <-ticker.C:
		}
	}
	ticker.Stop()
	l.owner.Lock() // for good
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
	if l.afterRound != nil && l.short.Load() {
		l.afterRound.Reset(0)
	} else {
		l.nudge()
	}
}

// arrived is Wake for a goroutine that can spare the time of an iteration.
func (l *Loop) arrived() {
	if l.afterRound != nil {
		l.Wake()
	} else {
		l.lend()
	}
}

// lend runs an iteration here, if they are short.
func (l *Loop) lend() {
	if !l.short.Load() {
		l.nudge()
	} else if l.wanted.Store(true); l.tryIterate() && l.wanted.Load() {
		l.Wake()
	}
}

// tryIterate runs an iteration, unless the loop has halted or another goroutine is the owner. Whoever has been the owner must
// then look at wanted, since those who found it taken have left their inputs.
func (l *Loop) tryIterate() bool {
	if !l.owner.TryLock() {
		return false
	}
	if l.Err() != nil {
		l.owner.Unlock()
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
	l.owner.Unlock()
	for _, errand := range errands {
		errand()
	}
	return true
}
