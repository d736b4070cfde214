package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// quickGet reads a key through a node, and reports whether that needed no loop.
func (s *script) quickGet(through plan.NodeID, key int) (o *operation, quick bool) {
	const counter = "get off the loop: ok"
	o, before := s.clients.workload.blank(), s.counts[counter]
	o.then = []step{s.clients.workload.get(key)}
	s.clients.send(s.byID[through].process, o, func() {})
	s.sleep(5 * time.Millisecond)
	return o, s.counts[counter] > before
}

// Node 4 has no replica, and its neighbour, node 3, has. Nothing is written, so only ticks and closings renew the permits.
func TestAnIdleGroupsGetsNeedNoLoopAndAreCounted(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 2)
	s.move(0, 1, 2, 3)
	s.put(1, 0, bound)
	for _, id := range []plan.NodeID{1, 2, 3, 4} {
		s.quickGet(id, 0)
		s.quickGet(id, 0)
		for range 60 {
			s.sleep(70 * time.Millisecond)
			if o, quick := s.quickGet(id, 0); !quick || len(o.result.Ops[0].Records) != 1 {
				t.Fatalf("%v took the ordinary path, or found nothing", o)
			}
		}
	}
	s.order(func(done func(error)) {
		s.byID[1].process.host.Inspect(keyName(0), func(status wire.GroupStatus, err error) {
			if idle := status.Latencies.IdleFor; idle > 2*time.Second {
				t.Errorf("the controller takes the group to have been idle for %v", idle)
			}
			done(err)
		})
	})
}

// Node 3 lacks a write, and still hears the closings that count on it. Its gets must stay below that write's revision.
func TestAPermitStopsAtAClosingWhoseEntryItLacks(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.put(1, 0, bound)
	for range 5 { // since a permit that is renewed meanwhile would stop anyway
		for range 30 {
			s.quickGet(3, 0)
		}
		if _, quick := s.quickGet(3, 0); !quick {
			t.Fatal("the reader has no permit")
		}
		hear := s.drop(allBut(heartbeats, ofType[*wire.Closings]), 3)
		s.startPuts(1, 0)
		for range 30 {
			s.quickGet(3, 0)
		}
		hear()
		s.expect(bound, s.clients.idle)
		s.sleep(time.Second)
	}
	s.checkAnswers()
}

// Node 3 is asked to stop reading, and then hears nothing of the group. Its reads get no help from the clocks.
func TestAReleaseEndsAPermit(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.scenario.readLag = readLag
	s.move(0, 1, 2, 3)
	s.put(1, 0, bound)
	s.sleep(5 * time.Second)
	s.quickGet(3, 0)
	s.quickGet(3, 0)
	if _, quick := s.quickGet(3, 0); !quick {
		t.Fatal("the reader has no permit")
	}
	hear := s.drop(allBut(heartbeats, ofType[*wire.Release]), 3)
	(&nemesis{operator: s.operator}).setBackground(func(m *machine) bool { return m.disk.id == 3 })
	s.put(1, 0, 200*time.Millisecond)
	newest := s.clients.history[len(s.clients.history)-1].then[0].value
	o, _ := s.quickGet(3, 0)
	hear()
	s.expect(bound, s.clients.idle)
	if o.err != nil || !bytes.Equal(o.result.Ops[0].Records[0].Value, newest) {
		t.Errorf("%v missed an acknowledged write", o)
	}
}

// A loop is descheduled after it has read the clocks, and a get takes a later reading. Then the loop takes up its
// iteration, or something moves its cluster time on by a hair. It must not gain the time that has passed.
func TestAGetDuringAnIterationDoesNotPutTheClockAhead(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]int{"before Advance": 1, "before the inputs": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := watchClocks(t, 1, 1, 1)
			w.put(1, 0, bound)
			w.sleep(time.Second)
			w.scenario.stalls, w.scenario.getPause = true, time.Microsecond // so gets go on while the loop is paused
			p := w.byID[1].process
			p.pause = pause{midIteration: 30 * time.Millisecond, beforeStep: before}
			hair := clock.FromTime(epoch.Add(w.now + time.Millisecond))
			p.input(func() { p.host.Assume(hair) })
			w.sleep(25 * time.Millisecond)
			w.quickGet(1, 0)
			w.sleep(time.Millisecond)
			sent := epoch.Add(w.now)
			after, _ := w.quickGet(1, 0)
			w.quickGet(3, 0)
			w.expect(bound, w.clients.idle)
			if ahead := clock.Time(after.result.Revision).Sub(sent); ahead > w.epsilon {
				t.Errorf("%v is %v ahead of the time", after, ahead)
			}
			w.checkAnswers()
		})
	}
}
