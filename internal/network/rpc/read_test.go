package rpc

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// The test's goroutine stands for the loop, and each of its yields for the end of a time slice.
func TestTheLoopsShareDoesNotFallWithTheNumberOfFloods(t *testing.T) {
	const floods, slices = 200, 1000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s := NewServer(Config{})
	var reads atomic.Int64
	var over atomic.Bool
	var readers sync.WaitGroup
	for range floods {
		readers.Go(func() {
			for !over.Load() {
				s.standInLine()
				reads.Add(1)
			}
		})
	}
	for range slices {
		runtime.Gosched()
	}
	all := reads.Load()
	over.Store(true)
	readers.Wait()
	if all == 0 || all > 10*slices {
		t.Errorf("the floods were read %d times beside %d slices of the loop", all, slices)
	}
}
