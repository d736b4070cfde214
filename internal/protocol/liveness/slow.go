package liveness

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
)

const (
	// A disk or a loop is slow once it has overrun by this much in all, which one hiccup does not.
	slowAfter = 400 * time.Millisecond

	// A loop overruns while its inputs wait for slowWait, plus loopMargin times as long as is usual in the cluster.
	// A write that needs it then loses about as much as by going to another site.
	slowWait   = 15 * time.Millisecond
	loopMargin = 3
	// Each report of that counts for so much, however long it covers. A pause is then one hiccup.
	loopStep = slowAfter / 8
)

// A slowness is the verdict on one part of this node.
type slowness struct {
	overrun    time.Duration // at most slowAfter
	slow       bool
	quarantine quarantine
}

func (s *slowness) overran(step time.Duration) { s.overrun = min(s.overrun+step, slowAfter) }
func (s *slowness) keptUp(step time.Duration)  { s.overrun = max(s.overrun-step/2, 0) }

// review reports whether the verdict has changed. A part stays slow until it has kept up for a whole quarantine.
func (s *slowness) review(now clock.Instant) bool {
	was := s.slow
	switch {
	case !s.slow && s.overrun == slowAfter:
		s.slow = true
		s.quarantine.begin(now, shortQuarantine)
	case s.slow && s.overrun > slowAfter/2:
		s.quarantine.restart(now)
	case s.slow && now >= s.quarantine.until:
		s.slow = false
	}
	return s.slow != was
}

// A Loop judges whether this node's machine is slow: its inputs queue while most nodes' do not, and it is starved of CPU
// (starved.go) or works more slowly than they do. A node that merely has more work than the others is not slow, since its roles
// would take the queue with them. See journal/slow-machine.md.
type Loop struct {
	slowness
	waited, usual time.Duration // at the last report

	denied  time.Duration // for which inputs wait for a processor, before they reach the loop
	starved bool
}

// A Queue is what a loop's inputs have met in the last tenth of a second.
type Queue struct {
	Waited, Usual time.Duration // the loop's queueing delay, and that of most nodes
	Outpaced      bool          // most nodes work faster
	Refusing      bool          // it is refusing work and the cluster at large is not, which keeps its queue short
}

// Waited takes in a report.
func (l *Loop) Waited(q Queue) {
	l.waited, l.usual = q.Waited+l.denied, q.Usual
	switch {
	case !l.standsOut(slowWait) && !(l.slow && (q.Refusing || l.denied > 0)):
		l.keptUp(loopStep)
	case l.starved && !l.slow && l.overrun >= (starvedReports-1)*loopStep:
		l.overran(slowAfter)
	case q.Outpaced || l.slow || l.overrun+loopStep < slowAfter: // speeds take longer to show, so only the verdict waits for them
		l.overran(loopStep)
	}
}

// standsOut reports whether the loop's inputs wait for some time, and far longer than most nodes' do.
func (l *Loop) standsOut(least time.Duration) bool { return l.waited > least+loopMargin*l.usual }

// judge returns an event if the loop has become slow, or ceased to be.
func (l *Loop) judge(now clock.Instant) []event.Event {
	switch {
	case !l.review(now):
		return nil
	case !l.slow:
		return []event.Event{{Kind: event.CPUNoLongerSlow}}
	}
	details := []any{"delay", l.waited.Round(time.Millisecond), "elsewhere", l.usual.Round(time.Millisecond)}
	return []event.Event{{Kind: event.CPUSlow, Details: details}}
}

// IsSlow implements View.
func (p *Peers) IsSlow() bool { return p.OwnDisk.slow || p.OwnLoop.slow }

// slowPart returns the reason for a node that says that its disk or its loop is slow, and otherwise none.
func slowPart(disk, cpu bool) Reason {
	switch {
	case disk:
		return SlowDisk
	case cpu:
		return SlowCPU
	}
	return ""
}
