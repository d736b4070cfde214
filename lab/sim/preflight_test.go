package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// These are transactions that could not finish, and would hold locks meanwhile: see journal/preflight.md.

func (s *script) startGets(through plan.NodeID, keys ...int) *operation {
	return s.start(through, func(*operation) (gets []step) {
		for _, key := range keys {
			gets = append(gets, s.clients.workload.get(key))
		}
		return gets
	})
}

// apart puts key a on the first three nodes, and the other keys on the last three.
func (s *script) apart(nodes ...plan.NodeID) {
	s.move(0, nodes[:3]...)
	s.cutAt(1)
	s.move(1, nodes[3:]...)
	s.put(nodes[0], 0, bound)
}

func TestNoTransactionLocksAHealthyKeyForAGroupThatIsDown(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sites       []int
		nodes       []plan.NodeID // the last two fail
		coordinator plan.NodeID
	}{
		"two sites are down":     {[]int{1, 1, 1, 1, 1}, []plan.NodeID{1, 2, 3, 1, 4, 5}, 1},
		"two strangers are down": {[]int{6, 6, 6}, []plan.NodeID{1, 7, 13, 4, 10, 16}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, c.sites...)
			s.apart(c.nodes...)
			s.sleep(15 * time.Second) // for nodes that no longer share a group to stop their heartbeats
			s.crash(s.byID[c.nodes[4]])
			s.crash(s.byID[c.nodes[5]])
			s.sleep(1500 * time.Millisecond)
			both := s.startPuts(c.coordinator, 0, 1)
			s.sleep(time.Second)
			get, put := s.startGets(c.nodes[1], 0), s.startPuts(c.nodes[1], 0)
			s.expect(10*time.Second, s.clients.idle)
			if !errors.Is(both.err, kv.ErrUnavailable) || get.err != nil || put.err != nil {
				t.Fatalf("\n%v\n%v\n%v", both, get, put)
			}

			// One that is still waiting when the group comes back goes ahead.
			both = s.startPuts(c.coordinator, 0, 1)
			s.boot(s.byID[c.nodes[4]], false)
			s.boot(s.byID[c.nodes[5]], false)
			if s.expect(10*time.Second, s.clients.idle); both.err != nil {
				t.Error(both)
			}
		})
	}
}

func TestNobodyIsPingedWhileEveryNodeIsUp(t *testing.T) {
	t.Parallel()
	s := newScript(t, 6, 6, 6)
	s.apart(1, 7, 13, 4, 10, 16)
	s.startPuts(2, 0, 1) // node 2 learns where the groups are
	s.sleep(15 * time.Second)
	pings := s.swallow(is[*wire.Ping])
	for range 20 {
		s.startPuts(2, 0, 1)
		s.sleep(time.Second)
	}
	if *pings > 0 {
		t.Errorf("%d pings were sent", *pings)
	}
}

func TestAKeyLockedForAGroupThatIsDownSaysSo(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.apart(1, 2, 3, 1, 4, 5)
	before := s.clients.history[0].result.Revision
	s.crash(s.byID[4])
	s.crash(s.byID[5])
	s.startPuts(1, 0, 1) // nobody can know yet
	s.sleep(10 * time.Second)
	held := []*operation{s.startGets(2, 0), s.startPuts(2, 0), s.startPuts(1, 0)}
	past := s.clients.workload.blank()
	past.then, past.at = []step{s.clients.workload.get(0)}, before
	s.clients.send(s.byID[2].process, past, func() {})
	s.expect(bound, s.clients.idle)
	for _, o := range held {
		if !errors.Is(o.err, kv.ErrLocked) {
			t.Error(o)
		}
	}
	if past.err != nil {
		t.Error(past)
	}
	s.boot(s.byID[4], false)
	s.boot(s.byID[5], false)
	s.expect(10*time.Second, s.settled)
	s.put(2, 0, bound)
	if f := checkHistory(s.clients.history, s.witness.versions, true); f != nil {
		t.Error(f)
	}
}

// widen splits off so many groups between keys a and b, and leaves the sites 150 ms apart.
func (s *script) widen(groups int) {
	delay := func(d time.Duration) {
		for _, links := range s.network.links {
			for i := range links {
				links[i].delay = d
			}
		}
	}
	delay(time.Millisecond)
	const batch = 50
	for p, made := s.byID[1].process, 0; made < groups; made += batch {
		left := batch
		for i := range batch {
			p.split(fmt.Sprint(keyName(0), 10000+made+i), func(error) { left-- })
		}
		s.expect(40*time.Second, func() error {
			if left > 0 {
				return fmt.Errorf("%d splits are left", left)
			}
			return nil
		})
	}
	delay(75 * time.Millisecond)
	s.sleep(3 * time.Second)
}

func (s *script) startDeleteAll(through plan.NodeID) *operation {
	return s.start(through, func(*operation) []step {
		return []step{{kind: kv.OpDelete, from: 0, to: 4, ranged: true, previous: true}}
	})
}

func TestADeleteOverThousandsOfGroupsSucceedsAndStallsNobody(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	for key := range 4 {
		s.put(1, key, bound)
	}
	s.scenario.unscanned = true
	s.widen(4000)
	s.scenario.unscanned = false
	asked := 0
	s.tally(&asked, lockInquiries)
	wide := s.startDeleteAll(2)
	var others []*operation
	for range 10 {
		s.sleep(100 * time.Millisecond)
		others = append(others, s.startPuts(3, 0), s.startGets(1, 3), s.startGets(3, 0, 3))
	}
	if s.expect(10*time.Second, s.clients.idle); wide.err != nil || asked > 0 {
		t.Errorf("%v; others asked for its votes %d times", wide, asked)
	}
	for _, o := range others {
		if o.err != nil || o.endedAt-o.sentAt > time.Second {
			t.Error(o)
		}
	}
	s.sleep(time.Second)
	if f := checkHistory(s.clients.history, s.witness.versions, true); f != nil {
		t.Error(f)
	}
}

func TestWideRequestsTakeTurnsAndNarrowOnesDoNot(t *testing.T) {
	t.Parallel()
	const groups = 300
	for name, flood := range map[string]struct {
		op    kv.Op
		count int
	}{
		"deletes": {kv.Op{Kind: kv.OpDelete}, 20},
		"pages":   {kv.Op{Kind: kv.OpRange, Query: &kv.Query{Limit: 1}}, 100},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 1, 1, 1, 1)
			s.move(0, 1, 2, 3)
			s.widen(groups)
			flood.op.Span = keys.Span{Start: fmt.Sprint(keyName(0), 10000), End: fmt.Sprint(keyName(0), 10000+groups)}
			s.do(4, kv.Op{Kind: kv.OpRange, Span: keys.Users}) // node 4 has no replica, and learns the groups
			asked, served, refused, p := 0, 0, 0, s.byID[4].process
			s.network.censor(func(_ *machine, m wire.Message) bool {
				if request, ok := m.(*wire.Request); ok && request.Origin == 4 {
					asked++
				}
				return false
			})
			p.input(func() {
				for range flood.count {
					p.host.Submit(nil, &kv.Txn{Then: []kv.Op{flood.op}}, func(_ kv.Result, err error) {
						if err == nil {
							served++
						} else if errors.Is(err, kv.ErrOverloaded) {
							refused++
						}
					})
				}
			})
			s.sleep(100 * time.Millisecond) // less than a round trip
			if most := knobs.Default().Headroom; asked < groups || asked > most {
				t.Errorf("%d requests were sent at once, and the bound is %d", asked, most)
			}
			s.put(4, 0, time.Second)
			s.sleep(knobs.DefaultTimeout)
			if served < 10 || served+refused != flood.count {
				t.Errorf("of %d, %d were served and %d refused", flood.count, served, refused)
			}
			s.do(4, flood.op)
		})
	}
}

func TestATransactionThatIsTooWideTakesNoLock(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.widen(50)
	s.tuning.knobs.MaxWidth = 50
	prepares := s.swallow(proposes[*group.Prepare])
	wide := s.startDeleteAll(2)
	if s.expect(bound, s.clients.idle); !errors.Is(wide.err, kv.ErrTooWide) || *prepares > 0 {
		t.Errorf("%v, after %d prepares", wide, *prepares)
	}
}

func TestReadsAtARevisionShareOneWindow(t *testing.T) {
	t.Parallel()
	const groups, reads = 100, 128
	s := newScript(t, 1, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.put(1, 0, bound)
	s.widen(groups)
	all := kv.Op{Kind: kv.OpRange, Span: keys.Users}
	s.do(4, all) // node 4 has no replica, so all that it asks crosses the network
	all.Query = &kv.Query{Revision: s.clients.workload.modified[0]}
	asked, p := s.swallow(is[*wire.Read]), s.byID[4].process
	p.request(&kv.Txn{Then: slices.Repeat([]kv.Op{all}, reads)}, func(kv.Result, error) {})
	s.sleep(500 * time.Millisecond)
	if window := knobs.Default().Window; *asked == 0 || *asked > window {
		t.Errorf("%d requests were sent at once, and the window is %d", *asked, window)
	}
}
