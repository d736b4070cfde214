package backup_test

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestAMomentAmidTheEndOfALargeLeaseDoesNotReviveIt(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-restore-amid-a-leases-end.md", `the lease is alive`) {
		return
	}
	const count = 300 // of keys that are too long for one transaction to delete them all
	s, dir, ctx := start(t, "a"), t.TempDir(), t.Context()
	lease := s.grantAs(7, 1000)
	for i := range count {
		s.does(s.kv.Put(ctx, fmt.Sprintf("%08000d", i), "", lease))
	}
	full := s.saveTo(dir, false, quiet)
	s.does(s.kv.Revoke(ctx, 7))
	first := <-s.kv.Watch(ctx, fmt.Sprintf("%08000d", 0)[:7000], clientv3.WithPrefix(), clientv3.WithRev(full.Revision+1))
	must(t, first.Err())
	s.saveTo(dir, true, quiet)
	s.succeeds("restore", "--from", dir, "--as-of", fmt.Sprint(first.Events[0].Kv.ModRevision))
	if left := len(s.contents(0)); left < count && s.timeToLive(7).TTL > 0 {
		t.Errorf("the lease is alive, with %d of its %d keys", left, count)
	}
}
