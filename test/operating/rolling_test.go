package operating_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// Every client has all three endpoints, and retries nothing itself. Most connect afresh for each put, as etcdctl does,
// so they meet a node at every stage of its stop and its start.
func TestARollingRestartFailsNoWriteOfAClientWithEveryEndpoint(t *testing.T) {
	t.Parallel()
	lab, nodes := threeSites(t)
	config := clientv3.Config{Logger: zap.NewNop()}
	for _, n := range nodes {
		config.Endpoints = append(config.Endpoints, n.Client)
	}
	restarting, stop := context.WithCancel(t.Context())
	var puts, failed atomic.Int64
	connectAndPut := func(key string, times int) {
		c, err := clientv3.New(config)
		if err != nil {
			t.Error(err)
			return
		}
		defer c.Close()
		for ; times > 0 && restarting.Err() == nil; times-- {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err := c.Put(ctx, key, "value")
			cancel()
			if puts.Add(1); err != nil && failed.Add(1) <= 5 {
				t.Errorf("put: %v", err)
			}
			time.Sleep(2 * time.Millisecond)
		}
	}
	var clients sync.WaitGroup
	for i, times := range []int{1, 1, 1, 20, 1 << 30} {
		clients.Go(func() {
			for restarting.Err() == nil {
				connectAndPut(fmt.Sprint("key", i), times)
			}
		})
	}
	defer func() {
		stop()
		clients.Wait()
		t.Logf("%d of %d puts failed", failed.Load(), puts.Load())
	}()
	for _, n := range nodes {
		must(t, lab.Stop(n.Name))
		must(t, lab.Start(n.Name))
		must(t, lab.WaitReady(t.Context(), n.Name))
	}
}
