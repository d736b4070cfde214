package memory

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

// A Txn of 60 gets is not heavy, but 8,000 of them are most of a second of the loop's work.
func TestThousandsOfRequestsOfManyOperationsWaitForEachOtherAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const weight, n = 60 * 520, 1000
		g := NewGate(Rules{})
		var admitted atomic.Int64
		send := func(n int) int64 {
			conn, before := &Connection{heavy: semaphore.NewWeighted(connectionWeight)}, admitted.Load()
			for range n {
				go func() {
					if _, err := g.awaitTurn(t.Context(), conn, weight); err == nil {
						admitted.Add(1)
					}
				}()
			}
			synctest.Wait()
			return admitted.Load() - before
		}
		for range 5 {
			if got := send(n); got != connectionWeight/weight {
				t.Errorf("%d of one connection's were let in at once", got)
			}
		}
		if send(1) != 1 {
			t.Error("another connection's had to wait")
		}
		if time.Sleep(4 * weighsFor); admitted.Load() != 5*n+1 {
			t.Errorf("in the end %d were let in", admitted.Load())
		}
	})
}
