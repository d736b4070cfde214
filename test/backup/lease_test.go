package backup_test

import (
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func TestLeasesSurviveARestore(t *testing.T) {
	t.Parallel()
	source, target, ctx, path := start(t, "a"), start(t, "a"), t.Context(), filepath.Join(t.TempDir(), "backup")
	var grants errgroup.Group
	grants.SetLimit(100)
	for range admin.LeasePage {
		grants.Go(func() error {
			_, err := source.kv.Grant(ctx, 5000)
			return err
		})
	}
	must(t, grants.Wait())
	ids := make(map[string]clientv3.LeaseID)
	for key, seconds := range map[string]int64{"brief": 6, "lasting": 1000} {
		lease, err := source.kv.Grant(ctx, seconds)
		must(t, err)
		source.does(source.kv.KeepAlive(ctx, lease.ID))
		source.does(source.kv.Put(ctx, key, "v", clientv3.WithLease(lease.ID)))
		ids[key] = lease.ID
	}
	source.succeeds("backup", path)
	target.succeeds("restore", path)

	if got := target.contents(0); len(got) != 2 {
		t.Errorf("the restored keys are %v", got)
	}
	labtest.Eventually(t, timeout, "the brief lease expires", func() bool { return len(target.contents(0)) == 1 })
	lasting, err := target.kv.TimeToLive(ctx, ids["lasting"], clientv3.WithAttachedKeys())
	if must(t, err); lasting.GrantedTTL != 1000 || lasting.TTL < 800 || len(lasting.Keys) != 1 {
		t.Errorf("the lasting lease is %+v", lasting)
	}
	all, err := target.kv.Leases(ctx)
	if must(t, err); len(all.Leases) != admin.LeasePage+1 {
		t.Errorf("there are %d leases", len(all.Leases))
	}
}
