package loop

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
)

// The race detector checks that turns do not overlap. An input that nobody saw to would wait for the next tick.
func TestInputsAndErrandsAreSeenToWhoeverHasTheTurn(t *testing.T) {
	t.Run("with no poller", testInputsAndErrands)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer func() { socket.Peers, socket.Clients = nil, nil }()
	socket.StartPollers()
	t.Run("with pollers", testInputsAndErrands)
}

func testInputsAndErrands(t *testing.T) {
	l, _ := serving(t)
	const lenders, rounds = 4, 400
	taken, slow := 0, 0
	for range rounds {
		began := time.Now()
		var errands sync.WaitGroup
		errands.Add(lenders)
		for range lenders {
			go func() {
				l.short.Store(true)
				l.tasks <- func(*host.Host) {
					taken++
					l.tasks <- func(*host.Host) { l.config.Errands.Go(errands.Done) }
					l.arrived() // which finds that the host has an owner
				}
				l.arrived()
			}()
		}
		if errands.Wait(); time.Since(began) > host.TickInterval*4/5 {
			slow++
		}
	}
	if taken != lenders*rounds || slow > rounds/2 {
		t.Errorf("%d inputs were taken, and %d of %d rounds waited for a tick", taken, slow, rounds)
	}
}

func TestNobodyTakesATurnAfterTheStop(t *testing.T) {
	l, _ := serving(t)
	l.Stop()
	l.short.Store(true)
	l.tasks <- func(*host.Host) { t.Error("the host was used") }
	l.lend()
}
