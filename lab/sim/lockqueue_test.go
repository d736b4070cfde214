package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Nodes here have no limit on their CPU or links, so eight crowded keys are all that there is to refuse a write for.
func TestALongQueueForLocksIsNoSignOfOverload(t *testing.T) {
	t.Parallel()
	s := startScript(t, newWorld(1, nil), []int{1, 1, 1, 1, 1}, func(from, to int) time.Duration {
		return fiveRegions[from][to] * time.Millisecond
	})
	const keys = 8
	s.scenario.keys = keys
	s.clients = newClients(s.cluster)
	s.move(0, 1, 2, 3, 4, 5)
	s.cutAt(keys / 2)
	s.expect(5*time.Second, s.settled)
	end := s.now + 15*time.Second
	var write func()
	write = func() {
		if s.now > end {
			return
		}
		o := s.clients.workload.blank()
		left, right := s.clients.workload.put(o, s.IntN(keys/2)), s.clients.workload.put(o, keys/2+s.IntN(keys/2))
		o.then = []step{left, left, right, right} // a transaction that writes a key twice cannot share its lock
		s.clients.send(pick(s.world, s.machines...).process, o, func() { s.after(100*time.Millisecond, write) })
	}
	for range 200 {
		s.after(s.between(0, time.Second), write)
	}
	s.sleep(end - s.now)
	s.expect(20*time.Second, s.clients.idle)

	contended, overloaded := 0, 0
	for _, o := range s.clients.history {
		if errors.Is(o.err, kv.ErrContended) {
			contended++
		} else if errors.Is(o.err, kv.ErrOverloaded) {
			overloaded++
		}
	}
	t.Logf("of %d writes, %d were refused as contended and %d for overload", len(s.clients.history), contended, overloaded)
	if contended == 0 || overloaded > 0 {
		t.Error("every refusal should be for contention, and there should be some")
	}
}

// One group's log is full. Its excess is refused, and the same client's requests for another group are not.
func TestOneGroupsBacklogRefusesNothingInAnother(t *testing.T) {
	t.Parallel()
	for _, busy := range []bool{false, true} {
		s := newScript(t, 1, 1, 1)
		s.quorum(1, 2, 3)
		s.cutAt(2)
		s.expect(5*time.Second, s.settled)
		if busy {
			s.byID[1].busyTill = s.now + time.Minute
		}
		s.sleep(2 * time.Second)
		s.tuning.knobs.MaxTailEntries = 20
		for range 200 {
			s.startPuts(2, 0)
		}
		other := s.startPuts(2, 3)
		s.expect(20*time.Second, s.clients.idle)
		refused := 0
		for _, o := range s.clients.history {
			if o.err == kv.ErrOverloaded && o != other {
				refused++
			} else if o.err != nil {
				t.Fatalf("busy %v: %v", busy, o)
			}
		}
		if refused == 0 {
			t.Errorf("busy %v: nothing was refused", busy)
		}
		s.put(2, 3, time.Second)
	}
}
