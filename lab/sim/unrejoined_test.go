package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Node 2 restarts twice. In between it rejoins the users' group, but not the system group.
func TestASecondWarmRestartServesThoughAnotherGroupWasNotRejoined(t *testing.T) {
	t.Parallel()
	for name, reboot := range map[string]bool{"a voter rebooted": true, "the voters changed twice": false} {
		t.Run(name, func(t *testing.T) {
			voters := plan.Nodes{1, 2, 3}
			s := changingVoters(t, voters, voters, plan.Nodes{1})
			s.sleep(time.Second)
			s.kill(s.byID[2])
			if !reboot {
				for _, next := range []plan.Nodes{{1, 2, 4}, voters} {
					s.aim(keyName(0), ledByOne(next, plan.Nodes{1}))
					s.sleep(time.Second)
				}
			}
			mend := s.network.censor(func(to *machine, m wire.Message) bool {
				r, ok := m.(*wire.LogReport)
				return ok && to.disk.id == 2 && r.Group == plan.SystemGroup
			})
			s.bootAll(2)
			s.sleep(3 * time.Second)
			if reboot {
				s.crash(s.byID[1])
				s.bootAll(1)
			}
			s.sleep(10 * time.Second)
			s.put(1, 0, bound)
			for _, id := range voters {
				if !s.usersReplica(id).RollbackCheck().Passed() {
					t.Fatalf("node %d has not rejoined the users' group", id)
				}
			}
			s.crash(s.byID[3])
			s.kill(s.byID[2])
			mend()
			s.sleep(2 * time.Second)
			s.bootAll(2)
			for range 15 {
				s.sleep(time.Second)
				s.excuse(3)
			}
			s.put(1, 1, bound)
			s.checkAnswers()
		})
	}
}
