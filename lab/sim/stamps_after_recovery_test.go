package sim

import (
	"testing"
	"time"
)

// A recovered group stamps ahead of the clock. Its leader splits it, writes to the right half, and restarts before the
// store has that half's state, or the clock has caught up.
func TestARestartAfterARecoveryAndASplitUsesNoStampAgain(t *testing.T) {
	t.Parallel()
	s := newScript(t, 3)
	s.quorum(1, 2, 3)
	s.loss = newLoss(s.clients)
	for _, m := range s.machines[1:] {
		s.crash(m)
		m.disk.lost = true
	}
	survivor, terminal := s.byID[1], &session{nemesis: newNemesis(s.operator, s.clients), timeout: 1000}
	terminal.start(0, func() { _ = terminal.recover(s.givingUp()) })
	until := func(done func() bool) {
		for end := s.now + time.Minute; !done(); s.sleep(time.Millisecond) {
			if s.now > end || s.failure != nil {
				t.Fatal("it has got no further:", s.failure)
			}
		}
	}
	until(func() bool { _, goal := s.leaderOf(keyName(0)); return len(goal.Voters) == 1 })
	s.sleep(50 * time.Millisecond)
	survivor.process.input(func() { survivor.process.host.Split(keyName(2), func(error) {}) })
	until(func() bool { return s.leaders()[keyName(2)] != nil })
	s.sleep(50 * time.Millisecond)
	for range 20 {
		s.startPuts(1, 3)
	}
	s.sleep(50 * time.Millisecond)
	s.crash(survivor)
	s.boot(survivor, false)
	until(func() bool { return survivor.process != nil && survivor.process.host.Serving() })
	for range 20 {
		s.startPuts(1, 0)
	}
	s.put(1, 0, 2*bound)
}
