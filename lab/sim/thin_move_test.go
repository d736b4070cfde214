package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// thinThirdSite returns a cluster that is led by node 1, and which of nodes 3 and 4 has the third site's replica.
func thinThirdSite(t *testing.T, in, out float64) (s *script, holder, spare plan.NodeID) {
	s = newScript(t, 1, 1, 2)
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	s.control()
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
	s.scenario.fullSize = true // the witness is not told of these writes
	s.network.capacity.limit(2, in, out)
	if s.plan().Replicas.Has(3) {
		return s, 3, 4
	}
	return s, 4, 3
}

func (s *script) submitPut(through plan.NodeID, size int) {
	p := s.byID[through].process
	put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), s.IntN(200))), Value: make([]byte, size)}
	p.request(&kv.Txn{Then: []kv.Op{put}}, func(kv.Result, error) {})
}

// A voter behind a link of 1 MB/s is replaced by another node of its site, while 1.5 MB/s are offered.
func TestAVoterThatIsBeingReplacedIsNotLeftFarBehind(t *testing.T) {
	t.Parallel()
	s, old, fresh := thinThirdSite(t, 1e6, 0)
	var flood func()
	flood = func() {
		s.submitPut(1, 15000)
		s.after(10*time.Millisecond, flood)
	}
	flood()
	s.sleep(8 * time.Second)
	all := plan.Nodes{1, 2, fresh}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: all, Voters: all})
	for end := s.now + 20*time.Second; s.now < end; s.sleep(100 * time.Millisecond) {
		for _, id := range []plan.NodeID{old, fresh} {
			if lag, _ := s.leaders()[keys.Users.Start].Leadership().Lag(id); s.plan().Voters.Has(id) && lag > bound {
				t.Fatalf("the voter on node %d is %v behind; node %d is to be replaced", id, lag, old)
			}
		}
	}
	if !s.plan().Voters.Has(fresh) {
		t.Errorf("the move has not ended: %+v", *s.plan())
	}
}

// New keys take four fifths of the third site's link. Its voter is drained when it has 0.8 MB, which even the other fifth
// would carry in 16 s.
func TestADrainBehindAThinLinkEndsWhileInsertsTakeMostOfIt(t *testing.T) {
	t.Parallel()
	const link, limit = 250e3, time.Minute
	s, old, fresh := thinThirdSite(t, link, 0)
	failed, _ := s.steadyWrites(1, 4000, 0.8*link, s.now+2*limit)
	s.sleep(4 * time.Second)
	s.tell(func(next *membership.View) { next.Members[old-1].Standing = membership.Draining })
	for end := s.now + limit; s.plan().Replicas.Has(old); s.sleep(time.Second) {
		if s.now >= end {
			lag, _ := s.leaders()[keys.Users.Start].Leadership().Lag(fresh)
			t.Fatalf("the drain has not ended after %v, and node %d is %v behind", limit, fresh, lag)
		}
	}
	if *failed > 0 {
		t.Errorf("%d writes failed", *failed)
	}
}

// A replica has seconds of writes to forward over a thin uplink, and then falls far behind. No more are sent to it, so
// any that it turns back were waiting there.
func TestAReplicaThatFallsFarBehindTurnsBackItsUnsentForwards(t *testing.T) {
	t.Parallel()
	s, holder, spare := thinThirdSite(t, 0, 100e3)
	for range 250 { // so that the limit is known
		s.submitPut(spare, 4000)
		s.sleep(30 * time.Millisecond)
	}
	s.sleep(4 * time.Second)
	for range 100 {
		s.submitPut(spare, 4000)
	}
	s.sleep(100 * time.Millisecond)
	turnedBack := 0
	s.network.censor(func(to *machine, m wire.Message) bool {
		if reply, ok := m.(*wire.Reply); ok && reply.Disposition == wire.Elsewhere {
			turnedBack++
		}
		return to.disk.id == holder && is[*wire.Raft](m)
	})
	s.sleep(2 * time.Second)
	t.Logf("%d were turned back", turnedBack)
	if turnedBack < 10 {
		t.Fail()
	}
}
