package labtest

import (
	"runtime"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// coresPerLoad is the room for one test of MayFailUnderLoad: a node that is flooded, its clients, and about 4 GB.
const coresPerLoad = 8

var loads = make(chan struct{}, runtime.GOMAXPROCS(0)/coresPerLoad)

// Fails is knownbug.Fails for a test of real processes that mostly waits. It runs in parallel with others, and
// is left out of -short and of the race detector.
func Fails(t *testing.T, journal, symptom string) bool {
	t.Helper()
	prepareMarked(t)
	return knownbug.Fails(t, journal, symptom)
}

// MayFailUnderLoad is knownbug.MayFail for a test that keeps cores busy or takes gigabytes. Only a few run at once, and with
// the lowest priority, so that they make no other test late. On a small machine none does, unless it is unmarked.
func MayFailUnderLoad(t *testing.T, journal, symptom string) bool {
	t.Helper()
	if knownbug.Unmarked() {
		Binary(t)
		Yield()
		return false
	}
	if cap(loads) == 0 {
		t.Skipf("takes %d cores", coresPerLoad)
	}
	prepareMarked(t)
	loads <- struct{}{}
	defer func() { <-loads }()
	return knownbug.MayFail(t, journal, symptom)
}

// UnderLoad gives a test that must pass its place among those of MayFailUnderLoad, until it ends.
func UnderLoad(t *testing.T) {
	t.Helper()
	if knownbug.Unmarked() {
		return
	}
	if cap(loads) == 0 {
		t.Skipf("takes %d cores", coresPerLoad)
	}
	prepareMarked(t)
	loads <- struct{}{}
	t.Cleanup(func() { <-loads })
}

// Alone is like UnderLoad, for a test that needs as many cores, and runs beside no other of its package.
func Alone(t *testing.T) {
	t.Helper()
	switch {
	case knownbug.Unmarked():
	case cap(loads) == 0:
		t.Skipf("takes %d cores", coresPerLoad)
	case testing.Short():
		t.Skip("floods a node for several seconds")
	}
}

func prepareMarked(t *testing.T) {
	t.Helper()
	if knownbug.Unmarked() {
		return
	}
	if testing.Short() || Race() {
		t.Skip("takes up to two minutes, and counts memory or time")
	}
	t.Parallel()
	Binary(t) // for the test's own process too
}
