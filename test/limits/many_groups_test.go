package limits

import (
	"context"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// 2 TB is over 10,000 groups. With three nodes in each site, a node has a replica of a third of them.
// On idle cores it passes. The bug shows when they are shared.
func TestEveryKeyIsServedInTimeWhenANodeWithThousandsOfGroupsFails(t *testing.T) {
	if labtest.MayFailUnderLoad(t, "bug-election-storm.md", `not every key was served again`) {
		return
	}
	const groups, probes = 4000, 40
	lab := labtest.Start(t, cluster.Options{NodesPerSite: 1, MaxProcs: 2, NodeFlags: []string{"--cache-mib=64"}})
	ctx := t.Context()
	if err := lab.WaitSettled(ctx); err != nil {
		t.Fatal(err)
	}
	api := admin.Client{Addr: lab.Nodes()[0].Admin}
	for step := 1 << 14; step > 0; step /= 2 { // each round halves every group
		var splits errgroup.Group
		splits.SetLimit(128)
		for i := step; i < groups; i += 2 * step {
			splits.Go(func() error { return api.Post(ctx, "/api/split", admin.KeyRequest{Key: admin.Key(key("k", i))}) })
		}
		if err := splits.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(30 * time.Second) // for the leaders to be scattered
	var all []admin.Group
	if err := api.Get(ctx, "/api/groups", &all); err != nil {
		t.Fatal(err)
	}
	led, victim := map[string]int{}, ""
	for _, g := range all {
		if led[g.LeaderNode]++; led[g.LeaderNode] > led[victim] {
			victim = g.LeaderNode
		}
	}
	t.Logf("%d groups, led by %v", len(all), led)

	var survivors []cluster.Node
	for _, n := range lab.Nodes() {
		if n.Name != victim {
			survivors = append(survivors, n)
		}
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{survivors[0].Client}, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	writeAll := func() (longest time.Duration, failed int) {
		var mu sync.Mutex
		var writing sync.WaitGroup
		began := time.Now()
		for i := range probes {
			writing.Go(func() {
				for time.Since(began) < time.Minute {
					one, cancel := context.WithTimeout(ctx, 10*time.Second)
					_, err := client.Put(one, string(key("k", i*groups/probes)), "x")
					cancel()
					mu.Lock()
					if longest = max(longest, time.Since(began)); err != nil {
						failed++
					}
					if mu.Unlock(); err == nil {
						return
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		writing.Wait()
		return longest, failed
	}
	usual, _ := writeAll()
	time.Sleep(3 * time.Second)

	if err := lab.Kill(victim); err != nil {
		t.Fatal(err)
	}
	took, failed := writeAll()
	t.Logf("%d writes took %v before, and %v after %s was killed; %d failed", probes, usual, took, victim, failed)
	if took > 2*time.Second+usual || failed > 0 {
		t.Error("not every key was served again within 2 s")
	}
}
