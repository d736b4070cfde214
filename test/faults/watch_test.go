package faults

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// The watcher's one node cannot read the rules, so it can judge neither a watch nor a login.
func TestAWatchOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	restart := func(g guardedLab) error { return errors.Join(g.Kill(cluster.All), g.Start("c")) }
	startRest := func(g guardedLab) error { return errors.Join(g.Start("a"), g.Start("b")) }
	for name, outage := range map[string]struct {
		auth       bool
		begin, end func(guardedLab) error
	}{
		"its node restarts first":           {false, restart, startRest},
		"its node restarts first with Auth": {true, restart, startRest},
		"its site is cut off with Auth":     {true, func(g guardedLab) error { return g.Cut("c") }, func(g guardedLab) error { g.Heal(); return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGuardedLab(t, 1)
			config := clientv3.Config{Endpoints: []string{g.Nodes()[2].Client}, Logger: zap.NewNop()}
			if outage.auth {
				g.does(g.root.AuthEnable(t.Context()))
				config.Username, config.Password = "ann", "hers"
			}
			client, err := clientv3.New(config)
			must(t, err)
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 2*timeout)
			defer cancel()
			running := client.Watch(ctx, "k", clientv3.WithCreatedNotify())
			created := <-running
			must(t, created.Err())

			must(t, outage.begin(g))
			labtest.Eventually(t, timeout, "the node cannot read the rules", func() bool {
				_, err := client.AuthStatus(ctx)
				return errors.Is(err, rpctypes.ErrNoLeader)
			})
			staysOpen := func(d time.Duration) {
				select {
				case r := <-running:
					t.Fatalf("the outage ended the watch: %v", r.Err())
				case <-time.After(d):
				}
			}
			staysOpen(3 * time.Second) // the node goes by its copy of the rules for that long
			opened := make(chan clientv3.WatchChan, 1)
			go func() { opened <- client.Watch(ctx, "k", clientv3.WithRev(created.Header.Revision+1)) }()
			staysOpen(2 * time.Second)

			must(t, outage.end(g))
			labtest.Eventually(t, timeout, "a put succeeds", func() bool {
				_, err := g.root.Put(ctx, "k", "afterwards")
				return err == nil
			})
			for _, watch := range []clientv3.WatchChan{running, <-opened} {
				if r := <-watch; len(r.Events) == 0 {
					t.Errorf("a watch did not get the put: %v", r.Err())
				}
			}
		})
	}
}
