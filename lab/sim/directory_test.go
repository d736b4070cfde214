package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestANodeWithNoReplicaHearsWhoReads(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 1, 1)
	s.move(0, 1, 3, 4)
	all := plan.Nodes{1, 3, 4}
	for _, layout := range []plan.Layout{
		{Protocol: plan.Owner, Leader: 3, Replicas: all, Voters: all, Readers: plan.Nodes{3}},
		{Protocol: plan.Rowaa, Leader: 3, Replicas: all, Voters: all, Readers: all},
	} {
		s.aim(keyName(0), layout)
		s.sleep(2 * time.Second)
		s.put(2, 0, time.Second)
		known := s.byID[2].process.host.Directory(keys.Point(keyName(0)))
		if len(known) != 1 || !slices.Equal(known[0].Readers, layout.Readers) {
			t.Errorf("under %v, node 2 believes %+v", layout.Protocol, known)
		}
	}
}

func TestAReplicaThatHasLostItsLeaderIsToldOfItsOwnGroupOnly(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	for key := 1; key < 4; key++ {
		s.cutAt(key)
	}
	s.sleep(time.Second)
	answers := 0
	s.network.censor(func(to *machine, m wire.Message) bool {
		if located, ok := m.(*wire.Located); ok && to == s.byID[3] {
			answers++
			if len(located.Groups) > 1 {
				t.Errorf("it was told of %d groups", len(located.Groups))
			}
		}
		_, ofGroup := m.(wire.ToGroup)
		return ofGroup && to == s.byID[3]
	})
	s.crash(s.byID[1])
	s.sleep(5 * time.Second)
	if answers < 40 {
		t.Errorf("it had only %d answers, so it cannot have been searching", answers)
	}
}
