package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// readAfterFreeze freezes a reader's machine while a write goes on without it. The first thing that reaches it
// afterwards is a read. meanwhile is called as the freeze begins.
func readAfterFreeze(t *testing.T, lasts time.Duration, meanwhile func(*machine)) {
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.put(1, 0, bound)
	s.sleep(time.Second)
	mend, thawsAt := s.sever(3), s.now+lasts
	s.byID[3].process.freeze(lasts)
	meanwhile(s.byID[3])
	s.put(1, 0, lasts)
	newest := s.clients.history[1].then[0].value
	s.sleep(thawsAt - s.now)
	s.after(100*time.Millisecond, mend)
	read := s.start(3, func(*operation) []step { return []step{s.clients.workload.get(0)} })
	if s.expect(bound, s.clients.idle); read.err != nil {
		t.Fatal(read)
	}
	if !bytes.Equal(read.result.Ops[0].Records[0].Value, newest) {
		t.Errorf("frozen for %v, the reader missed an acknowledged write", lasts)
	}
}

func TestAReaderThatIsFrozenWithItsMonotonicClockServesNothingStale(t *testing.T) {
	for _, lasts := range []time.Duration{time.Second, 4 * time.Second, time.Minute} {
		readAfterFreeze(t, lasts, func(*machine) {})
	}
}

// Nothing that the node can see tells this from no freeze at all.
func TestAReaderThatIsFrozenWithBothItsClocksServesNothingStale(t *testing.T) {
	if knownbug.Fails(t, "bug-frozen-reader.md", "the reader missed an acknowledged write") {
		return
	}
	const lasts = 4 * time.Second
	readAfterFreeze(t, lasts, func(m *machine) { m.wallError -= lasts })
}

// Each step forward ends the reader's leases. Its site's requests must then find another way.
func TestAWallClockThatKeepsSteppingCostsAReaderOnlyTime(t *testing.T) {
	s := newScript(t, 1, 1, 1)
	s.ownedBy(1, 2, 3)
	stepping := true
	var leap func()
	leap = func() {
		if stepping {
			s.byID[1].wallError += time.Second
			s.after(20*time.Millisecond, leap)
		}
	}
	leap()
	for range 20 {
		s.put(2, 0, bound/4)
		s.get(1, 0, bound/4)
		s.get(3, 0, bound/4)
	}
	stepping = false
	s.sleep(time.Second)
	s.get(1, 0, 10*time.Millisecond)
	s.checkAnswers()
}
