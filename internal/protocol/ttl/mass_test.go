package ttl

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// The store is a thirtieth as fast as the one that was measured, and has a hundredth of its leases.
func TestLeasesThatLapseTogetherAllEndInTime(t *testing.T) {
	if knownbug.Fails(t, "bug-mass-expiry.md", "keys, want 0") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const leases, write = 500, 4 * time.Millisecond
		s := newStore(t)
		var grants []kv.Op
		for i := range position(leases) {
			grants = append(grants, Lease{(i + 1).id(), MinTTL}.create())
		}
		s.must(doAll(s, grants))
		busy := make(chan struct{}, 1)
		s.refuse = func(t *kv.Txn) error {
			if len(t.Footprint().Writes) > 0 {
				busy <- struct{}{}
				time.Sleep(write * time.Duration(len(t.Then)))
				<-busy
			}
			return nil
		}
		time.AfterFunc(duration(MinTTL)+time.Second+2*write, func() {
			if left := len(s.read(keys.Prefix(leaseTable))); left > 0 {
				t.Errorf("the table of leases has %d keys, want 0", left)
			}
		})
		s.reap(duration(MinTTL) + 2*time.Second)
	})
}
