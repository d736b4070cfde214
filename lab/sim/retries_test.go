package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// own makes the first of some nodes the owner of a key's group, and the first three its voters.
func (s *script) own(key int, nodes ...plan.NodeID) {
	s.t.Helper()
	s.aim(keyName(key), plan.Layout{
		Protocol: plan.Owner, Leader: nodes[0], Readers: nodes[:1],
		Replicas: plan.NewNodes(nodes...), Voters: plan.NewNodes(nodes[:3]...),
	})
	s.sleep(time.Millisecond)
	s.expect(10*time.Second, s.inPlace)
}

// read sends a get, and does not wait.
func (s *script) read(through plan.NodeID, key int) {
	o := s.clients.workload.blank()
	o.then = []step{s.clients.workload.get(key)}
	s.clients.send(s.byID[through].process, o, func() {})
}

// For a second, clients of node 4 offer three times what a way can carry. Their site's replica is on node 3,
// and node 1 owns the group.
func TestNoRequestOrReplyCrossesASlowWayTwice(t *testing.T) {
	t.Parallel()
	const size, count, rate = 20 << 10, 75, 500 << 10
	for name, c := range map[string]struct {
		slow  [][2]int // links, by the nodes' indices
		reads bool
	}{
		"requests queue":             {slow: [][2]int{{2, 0}, {3, 0}, {3, 1}}},
		"replies queue":              {slow: [][2]int{{0, 2}, {0, 3}, {1, 3}}, reads: true},
		"the leader's entries queue": {slow: [][2]int{{0, 1}, {0, 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 1, 1, 2)
			s.own(0, 1, 2, 3)
			s.write(1, 0, size)
			s.sleep(time.Second)
			for _, l := range c.slow {
				s.network.links[l[0]][l[1]].rate = rate
			}
			crossed := 0
			s.network.censor(func(to *machine, message wire.Message) bool {
				if m, ok := message.(*wire.Request); ok && to.index < 2 {
					crossed += m.Size()
				} else if m, ok := message.(*wire.Reply); ok && to.index == 2 {
					crossed += m.Size()
				}
				return false
			})
			for range count {
				if c.reads {
					s.read(4, 0)
				} else {
					s.write(4, 0, size)
				}
				s.sleep(time.Second / count)
			}
			s.expect(20*time.Second, s.clients.idle)
			s.sleep(10 * time.Second)
			var slowest time.Duration
			for _, o := range s.clients.history {
				if slowest = max(slowest, o.endedAt-o.sentAt); o.err != nil {
					t.Errorf("an operation failed: %v", o.err)
				}
			}
			times := float64(crossed) / (size * count)
			t.Logf("each value crossed %.2f times, and the slowest took %v", times, slowest)
			if times > 1.05 {
				t.Fail()
			}
		})
	}
}

// The way is busy with other replies, but a marker comes straight back, so the loss is mended on time.
func TestALostRequestIsSentAgainOnTime(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.own(0, 1, 2, 3)
	lost := false
	s.network.censor(func(to *machine, message wire.Message) bool {
		m, ok := message.(*wire.Request)
		if lost || !ok || to.index != 0 {
			return false
		}
		_, lost = m.Body.(*wire.Propose)
		return lost
	})
	s.write(3, 1, 0)
	put := s.clients.history[len(s.clients.history)-1]
	for range 100 {
		s.read(3, 0)
		s.sleep(20 * time.Millisecond)
	}
	if took := put.endedAt - put.sentAt; !lost || put.err != nil || took < 0 || took > 750*time.Millisecond {
		t.Errorf("the put took %v, and gave %v", took, put.err)
	}
}

// For 20 s, a site asks for three times the replies that its link can carry. Its own replica gets no entries.
func TestASiteThatAsksForTooMuchStillGetsWhatItsLinkCanCarry(t *testing.T) {
	t.Parallel()
	const size, rate, seconds = 10 << 10, 500 << 10, 20
	s := newScript(t, 1, 1, 1, 1)
	s.own(0, 1, 2, 3, 4)
	s.tuning.knobs.AssumeThin = 1 << 4
	entries := &linkFault{holds: true}
	entries.lanes[wire.Log], entries.lanes[wire.Bulk], entries.lanes[wire.Large] = true, true, true
	s.network.disturb(entries, func(_, to int) bool { return to == 3 })
	s.write(1, 0, size)
	s.sleep(2 * time.Second)
	s.network.links[0][3].rate = rate
	for range seconds * 3 * rate / size {
		s.read(4, 0)
		s.sleep(time.Second * size / (3 * rate))
	}
	if queued := s.network.queued(s.byID[1], s.byID[4], wire.Client); queued > rate/2 {
		t.Errorf("%d KB of replies are queued", queued>>10)
	}
	s.expect(20*time.Second, s.clients.idle)
	served := 0
	for _, o := range s.clients.history {
		if o.err == nil {
			served++
		}
	}
	if t.Logf("%d reads were served", served); served < seconds*rate/size {
		t.Fail()
	}
}

// Each of these takes longer to cross than a request is waited for, and nothing comes back meanwhile.
func TestALargeWriteCrossesAThinLinkOnce(t *testing.T) {
	t.Parallel()
	const size, count = 500 << 10, 6
	s := newScript(t, 1, 1, 1)
	s.own(0, 1, 2, 3)
	s.tuning.knobs.AssumeThin = 1 << 3
	s.network.capacity.limit(2, 0, 300<<10)
	s.network.links[0][1].rate, s.network.links[0][2].rate = 3<<20, 3<<20
	crossed := 0
	s.network.censor(func(to *machine, message wire.Message) bool {
		if m, ok := message.(*wire.Request); ok && to.index < 2 && m.Size() > size {
			crossed++
		}
		return false
	})
	for range count {
		s.write(3, 0, size)
		s.expect(20*time.Second, s.clients.idle)
		s.sleep(4 * time.Second)
	}
	if crossed != count {
		t.Errorf("%d writes crossed %d times", count, crossed)
	}
}
