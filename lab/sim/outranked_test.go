package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// lostBoot has node 3 restart and write some keys. It returns a copy of the disk, whose boots begin at a lower count of syncs.
func lostBoot(t *testing.T, keys ...int) (*script, disk) {
	s := newScript(t, 1, 1, 1)
	s.twoLeaders()
	old := s.byID[3].disk.clone()
	s.sleep(10 * time.Second)
	s.crash(s.byID[3])
	s.bootAll(3)
	for _, key := range keys {
		s.putOnceServing(3, key, 2*bound)
	}
	return s, old
}

func TestANodeWritesThoughALostBootHadAHigherNumber(t *testing.T) {
	t.Parallel()
	for name, keys := range map[string][]int{"in one group": {0}, "across groups": {0, 3}} {
		t.Run(name, func(t *testing.T) {
			s, old := lostBoot(t, 0, 3)
			for range 2 {
				s.bootFromCopy(s.byID[3], old)
				s.sleep(2 * bound)
				writes := []*operation{s.startPuts(3, keys...), s.startPuts(3, keys...), s.startPuts(3, 1)}
				s.expect(bound, s.clients.idle)
				for _, o := range writes {
					if o.err != nil {
						t.Error(o)
					}
				}
			}
			s.get(1, 0, bound)
			s.checkAnswers()
		})
	}
}

// Only the left group knows of the lost boot. It says so while node 3 waits for the lost answer of a write in the right one.
func TestAHigherNumberAppliesNoWriteTwice(t *testing.T) {
	t.Parallel()
	s, old := lostBoot(t, 0)
	others := plan.Nodes{1, 2}
	s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: others, Voters: others})
	s.sleep(2 * bound)
	s.bootFromCopy(s.byID[3], old)
	s.sleep(5 * bound)
	mend := s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 3 && is[*wire.Reply](m) })
	writes := []*operation{s.startPuts(3, 2)}
	s.sleep(200 * time.Millisecond)
	mend()
	writes = append(writes, s.startPuts(3, 0))
	s.sleep(100 * time.Millisecond)
	writes = append(writes, s.startPuts(3, 3))
	s.expect(2*bound, s.clients.idle)
	for _, o := range writes {
		if o.err != nil {
			t.Error(o)
		}
	}
	s.get(1, 2, bound)
	s.checkAnswers()
}
