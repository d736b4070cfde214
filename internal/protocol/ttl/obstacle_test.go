package ttl

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestALockedRowDelaysNoOtherLeasesEnd(t *testing.T) {
	if knownbug.Fails(t, "bug-expiry-stalls.md", `have outlived their leases`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s, locked := newStore(t), time.Now().Add(3*time.Second)
		s.grant(Lease{1, 60})
		s.refuse = func(t *kv.Txn) error { // as in the store, a request waits until the lock is 8 s old
			if age := time.Since(locked); age > 0 && age < 30*time.Second && t.Footprint().All.Touches(rowOf(1, headerRow)) {
				time.Sleep(max(8*time.Second-age, time.Second))
				return kv.ErrLocked
			}
			return nil
		}
		var reaping sync.WaitGroup
		defer reaping.Wait()
		reaping.Go(func() { s.reap(50 * time.Second) })
		time.Sleep(4 * time.Second)
		for id := range int64(10) {
			s.grant(Lease{id + 2, 2}, fmt.Sprint(id))
		}
		time.Sleep(5 * time.Second)
		result, err := s.Do(&kv.Txn{Then: []kv.Op{get(keys.Clients)}})
		if s.must(err); len(result.Ops[0].Records) > 0 {
			t.Errorf("%d keys have outlived their leases by 3 s", len(result.Ops[0].Records))
		}
	})
}
