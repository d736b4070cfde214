package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Of three voters, node 3 is fed in the background behind a link of 1 MB/s, and gets nothing for 15 s, in which the
// group is written to at 0.3 MB/s. Then the leader crashes. The link could have carried those writes three times over.
func TestAFailureDoesNotWaitForAVoterInTheBackground(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	for _, m := range s.machines {
		s.crash(m)
		s.boot(m, false)
	}
	s.expect(10*time.Second, s.settled)
	s.quorum(1, 2, 3)
	s.network.capacity.limit(2, 1e6, 0)
	starved := &linkFault{holds: true, clogs: true}
	starved.lanes[wire.Bulk] = true
	s.network.disturb(starved, func(_, to int) bool { return to == 2 })
	p, leader := s.byID[1].process, s.leaders()[keys.Users.Start]
	p.input(func() {
		leader.Steering().SetBackground(plan.Nodes{3})
		p.host.Drain()
	})
	for i := range 300 {
		s.write(1, i%4, 15<<10)
		s.sleep(50 * time.Millisecond)
	}
	s.expect(bound, s.clients.idle)
	s.crash(s.byID[1])
	began := s.now
	s.put(2, 0, time.Minute)
	if took := s.now - began; took > bound {
		t.Errorf("the first write after the crash took %v", took)
	}
}

// Node 3 is behind a link of 0.5 MB/s. For 10 s, 100 clients write up to 2 MB/s, and then the leader crashes.
func TestAFloodLeavesNoVoterInReserveFarBehind(t *testing.T) {
	t.Parallel()
	const link, size, lasts = 500e3, 4000, 10 * time.Second
	s := newScript(t, 1, 1, 1)
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	s.control()
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
	s.scenario.fullSize = true // the witness is not told of these writes
	s.network.capacity.limit(2, link, 0)
	write := func(through plan.NodeID, size int, done func(error)) {
		p := s.byID[through].process
		put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), s.IntN(1e9))), Value: make([]byte, size)}
		p.input(func() { p.host.Submit(nil, &kv.Txn{Then: []kv.Op{put}}, func(_ kv.Result, err error) { done(err) }) })
	}
	writeSmall := func(through plan.NodeID) time.Duration {
		began, outcome := s.now, errors.New("a small write has not been answered")
		write(through, 10, func(err error) { outcome = err })
		s.expect(time.Minute, func() error { return outcome })
		return s.now - began
	}

	end, inFlight, written := s.now+lasts, 0, 0
	var flood func()
	flood = func() {
		if inFlight < 100 {
			inFlight++
			write(1, size, func(err error) {
				if inFlight--; err == nil {
					written += size
				}
			})
		}
		if s.now < end {
			s.after(2*time.Millisecond, flood)
		}
	}
	flood()
	named := false
	for s.now < end {
		if took := writeSmall(1); took > bound/2 {
			t.Errorf("a small write took %v during the flood", took)
		}
		for _, r := range s.leaders() {
			named = named || r.Blocker().Equal(plan.Blocker{Kind: plan.Backlog, Nodes: plan.Nodes{3}})
		}
		s.sleep(200 * time.Millisecond)
	}
	if rate := float64(written) / lasts.Seconds(); rate < link/2 {
		t.Errorf("the flood ran at only %.0f bytes a second", rate)
	}
	s.crash(s.byID[1])
	if took := writeSmall(2); took > bound {
		t.Errorf("the first write after the crash took %v", took)
	}
	if !named {
		t.Error("no group said that it was waiting for node 3")
	}
}

// No link is thin, but the connection that takes entries to node 3 carries nothing, while its heartbeats get through.
// Slowing the writes would not bring it any nearer.
func TestWritesAreNotPacedForAVoterThatGetsNothing(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	s.control()
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
	s.scenario.fullSize = true // the witness is not told of these writes
	failed, longest, end := 0, time.Duration(0), s.now+8*time.Second
	var write func()
	write = func() {
		p, began := s.byID[1].process, s.now
		put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), s.IntN(50))), Value: make([]byte, 4000)}
		p.input(func() {
			p.host.Submit(nil, &kv.Txn{Then: []kv.Op{put}}, func(_ kv.Result, err error) {
				if longest = max(longest, s.now-began); err != nil {
					failed++
				}
			})
		})
		if s.now < end {
			s.after(4*time.Millisecond, write)
		}
	}
	write()
	s.sleep(time.Second)
	stuck := &linkFault{lanes: [wire.Lanes]bool{wire.Log: true}, holds: true, clogs: true}
	s.network.disturb(stuck, func(from, to int) bool { return from == 0 && to == 2 })
	s.sleep(11 * time.Second)
	if t.Logf("%d writes failed, and the longest took %v", failed, longest); failed > 0 || longest > bound/2 {
		t.Fail()
	}
}

// Node 3 is cut off for 15 s, behind a link of 1 MB/s that has room for all the writes. Its return must cost them nothing.
// If they do outrun its link, they are paced in the end.
func TestWritesThatFitALinkAreNotPacedWhenItsVoterReturns(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		groups     int // the first has half of the writes, and its share of the rest
		load       float64
		away, then time.Duration
	}{
		"one group":        {1, 0.7e6, 15 * time.Second, 10 * time.Second},
		"one busy of many": {20, 0.4e6, 15 * time.Second, 10 * time.Second},
		"a flood":          {1, 1.5e6, 2 * time.Second, 14 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const link, size = 1e6, 4000
			s := newScript(t, 1, 1, 1)
			s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
			s.control()
			s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
			s.scenario.fullSize = true // the witness is not told of these writes
			p, start := s.byID[1].process, func(group int) string { return fmt.Sprintf("%s%02d", keyName(0), group) }
			for group := 1; group < c.groups; group++ {
				s.order(func(done func(error)) { p.host.Split(start(group), done) })
			}
			s.network.capacity.limit(2, link, 0)
			failed, longest, end := 0, time.Duration(0), s.now+c.away+c.then
			var write func()
			write = func() {
				key, began := fmt.Sprint(start(s.IntN(2)*s.IntN(c.groups)), s.IntN(1e9)), s.now
				put := kv.Op{Kind: kv.OpPut, Span: keys.Point(key), Value: make([]byte, size)}
				p.input(func() {
					p.host.Submit(nil, &kv.Txn{Then: []kv.Op{put}}, func(_ kv.Result, err error) {
						if longest = max(longest, s.now-began); err != nil {
							failed++
						}
					})
				})
				if s.now < end {
					s.after(time.Duration(size/c.load*float64(time.Second)), write)
				}
			}
			write()
			s.after(c.away, s.sever(3))
			s.sleep(c.away + c.then + 4*time.Second)
			t.Logf("%d writes failed, and the longest took %v", failed, longest)
			if held := failed > 0 || longest > bound/2; held != (c.load > link) {
				t.Fail()
			}
		})
	}
}
