package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
)

// A restless operator interrupts a recovery that has paused ten times, which is more than any of its steps needs.
type restless struct {
	*session
	pauses int
}

func (r *restless) Sleep(d time.Duration) error {
	if r.pauses++; r.pauses > 10 {
		return errors.New("interrupted")
	}
	return r.session.Sleep(d)
}

// Node 5 has missed a split. The right half has kept a majority, but only with node 5, which can take no snapshot of it
// until the left half has been rebuilt. So the recovery must not wait for the right half first.
func TestARecoveryDoesNotWaitForAGroupThatWaitsForIt(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.move(0, 1, 2, 3, 4, 5)
	s.crash(s.byID[5])
	s.cutAt(2)
	all := plan.Nodes{1, 2, 3, 4, 5}
	for key, voters := range []plan.Nodes{0: {1, 2, 3}, 2: all} {
		s.aim(keyName(key), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: all, Voters: voters})
		s.sleep(3 * time.Second)
	}
	s.put(1, 0, bound)
	s.put(1, 3, bound)
	s.sleep(time.Second)
	s.loss = newLoss(s.clients)
	for _, m := range s.machines[:2] {
		s.crash(m)
		m.disk.lost = true
	}
	s.boot(s.byID[5], false)

	operator := &session{nemesis: newNemesis(s.operator, s.clients), applying: true, timeout: 1 << 20}
	outcome := errors.New("the recovery has not ended")
	operator.start(0, func() {
		for outcome != nil && !operator.stopped {
			_, outcome = recovery.Run(&restless{session: operator}, s.byID[3].disk.members, s.givingUp())
		}
	})
	s.expect(3*time.Minute, func() error { return outcome })
	for _, key := range []int{0, 3} {
		if s.put(5, key, 10*time.Second); len(s.loss.keys[key].lost) > 0 {
			t.Errorf("%v is lost", s.loss.keys[key].lost)
		}
	}
}
