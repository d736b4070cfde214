package hugepages

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReservingTheHeapTouchesNoneOfIt(t *testing.T) {
	const bytes = 256 << 20
	peak := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Maxrss << 10
	}
	before := peak()
	reserve(2 * bytes)
	runtime.GC() // so the next lies on pages that Go counts as used
	if reserve(bytes) == 0 {
		t.Fatal("nothing was reserved")
	}
	if grown := peak() - before; grown > bytes/2 {
		t.Errorf("reserving %d MiB has taken %d MiB", bytes>>20, grown>>20)
	}
}
