// Leasebench times leases and locks on any store that speaks etcd's API, from each site:
//
//	go run ./lab/leasebench -cluster /tmp/lab/cluster.json
//
// With -hold it keeps so many leases alive instead, each with a key, and then times their expiry. Run that beside
// `shapeshift bench` to see what leases cost the other clients.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

const prefix = "leasebench/"

var (
	clusterFile = flag.String("cluster", "", "the cluster.json of the store")
	rounds      = flag.Int("rounds", 7, "how often each call is timed in each site")
	hold        = flag.Int("hold", 0, "leases to keep alive, spread over the nodes")
	ttl         = flag.Duration("ttl", time.Minute, "of those; each is renewed three times in it, as etcd's client does")
	duration    = flag.Duration("for", time.Minute, "how long to keep them, once all are granted")
)

func main() {
	flag.Parse()
	file, err := cluster.LoadFile(*clusterFile)
	if err == nil && *hold > 0 {
		err = holdLeases(context.Background(), file.Nodes)
	} else if err == nil {
		err = timeCalls(context.Background(), file)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "leasebench:", err)
		os.Exit(1)
	}
}

func only[T any](_ T, err error) error { return err }

type call struct {
	name string
	run  func() error
}

// calls returns the life of two leases, in order.
func calls(ctx context.Context, c *clientv3.Client, key string) []call {
	var lease *clientv3.LeaseGrantResponse
	var held *lockpb.LockResponse
	var put *clientv3.PutResponse
	locks, elections := lockpb.NewLockClient(c.ActiveConnection()), electionpb.NewElectionClient(c.ActiveConnection())
	attach := func() (err error) { put, err = c.Put(ctx, key, "v", clientv3.WithLease(lease.ID)); return err }
	return []call{
		{"put", func() error { return only(c.Put(ctx, key, "v")) }},
		{"get by JSON", func() error {
			response, err := http.Post("http://"+c.Endpoints()[0]+"/v3/kv/range", "application/json", strings.NewReader(`{"key":"aw=="}`))
			if err != nil {
				return err
			}
			return errors.Join(only(io.ReadAll(response.Body)), response.Body.Close())
		}},
		{"grant", func() (err error) { lease, err = c.Grant(ctx, 60); return err }},
		{"put with lease", attach},
		{"keep-alive", func() error { return only(c.KeepAliveOnce(ctx, lease.ID)) }},
		{"time to live, keys", func() error { return only(c.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys())) }},
		{"list", func() error { return only(c.Leases(ctx)) }},
		{"lock", func() (err error) {
			held, err = locks.Lock(ctx, &lockpb.LockRequest{Name: []byte(key + "/lock"), Lease: int64(lease.ID)})
			return err
		}},
		{"unlock", func() error { return only(locks.Unlock(ctx, &lockpb.UnlockRequest{Key: held.Key})) }},
		{"campaign", func() error {
			return only(elections.Campaign(ctx, &electionpb.CampaignRequest{Name: []byte(key + "/election"), Lease: int64(lease.ID)}))
		}},
		{"revoke", func() error { return only(c.Revoke(ctx, lease.ID)) }},
		{"grant 2 s, to deletion seen", func() (err error) {
			if lease, err = c.Grant(ctx, 2); err == nil {
				err = attach()
			}
			if err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			deletion := <-c.Watch(ctx, key, clientv3.WithRev(put.Header.Revision+1))
			return deletion.Err()
		}},
	}
}

// timeCalls prints each call's median in each site, in milliseconds. The sites run at once.
func timeCalls(ctx context.Context, file cluster.File) error {
	sites := file.Sites()
	took, lists := make([]map[string][]time.Duration, len(sites)), make([][]call, len(sites))
	var running errgroup.Group
	for i, site := range sites {
		c, err := clientv3.NewFromURL(file.InSite(site)[0].Client)
		if err != nil {
			return err
		}
		defer c.Close()
		took[i], lists[i] = make(map[string][]time.Duration), calls(ctx, c, prefix+site)
		running.Go(func() error {
			for _, call := range slices.Repeat(lists[i], *rounds) {
				began := time.Now()
				if err := call.run(); err != nil {
					return fmt.Errorf("%s in %s: %w", call.name, site, err)
				}
				took[i][call.name] = append(took[i][call.name], time.Since(began))
			}
			return nil
		})
	}
	if err := running.Wait(); err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "median ms\t", strings.Join(sites, "\t"))
	for _, call := range lists[0] {
		fmt.Fprint(table, "\n", call.name)
		for i := range sites {
			fmt.Fprintf(table, "\t%d", quantile(took[i][call.name], 0.5).Milliseconds())
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}

func quantile(all []time.Duration, q float64) time.Duration {
	if slices.Sort(all); len(all) == 0 {
		return 0
	}
	return all[int(q*float64(len(all)-1))].Round(time.Millisecond)
}

// A holder keeps one node's share of the leases alive, on one stream.
type holder struct {
	*clientv3.Client
	mu   sync.Mutex
	ids  []int64 // zero until granted
	sent map[int64]time.Time
	took []time.Duration
}

func holdLeases(ctx context.Context, nodes []cluster.Node) error {
	renewing, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var holders []*holder
	for _, node := range nodes {
		c, err := clientv3.NewFromURL(node.Client)
		if err != nil {
			return err
		}
		defer c.Close()
		h := &holder{Client: c, ids: make([]int64, *hold/len(nodes)+1), sent: make(map[int64]time.Time)}
		holders = append(holders, h)
		go func() { stop(h.keepAlive(renewing)) }()
	}
	began := time.Now()
	var granting errgroup.Group
	granting.SetLimit(500)
	for i := range *hold {
		granting.Go(func() error { return holders[i%len(nodes)].grant(renewing, nodes[i%len(nodes)].Site, i/len(nodes)) })
	}
	if err := granting.Wait(); err != nil {
		return errors.Join(err, context.Cause(renewing))
	}
	fmt.Printf("granted %d leases, each with a key, in %.1f s\n", *hold, time.Since(began).Seconds())
	select {
	case <-renewing.Done():
		return context.Cause(renewing)
	case <-time.After(*duration):
		stop(nil)
	}
	var took []time.Duration
	for _, h := range holders {
		h.mu.Lock()
		took = append(took, h.took...)
		h.mu.Unlock()
	}
	fmt.Printf("%d renewals: median %v, p99 %v, most %v\n", len(took), quantile(took, 0.5), quantile(took, 0.99), quantile(took, 1))
	for began = time.Now(); ; time.Sleep(time.Second) {
		left, err := holders[0].Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil && left.Count == 0 {
			fmt.Printf("the last key went %.0f s after its TTL\n", (time.Since(began) - *ttl).Seconds())
			return nil
		}
	}
}

func (h *holder) grant(ctx context.Context, site string, place int) error {
	lease, err := h.Grant(ctx, int64(ttl.Seconds()))
	if err != nil {
		return err
	}
	h.mu.Lock()
	h.ids[place] = int64(lease.ID)
	h.mu.Unlock()
	return only(h.Put(ctx, fmt.Sprintf("%s%s/%x", prefix, site, lease.ID), "v", clientv3.WithLease(lease.ID)))
}

// keepAlive goes round the leases at an even pace, until one is lost or the stream ends.
func (h *holder) keepAlive(ctx context.Context) error {
	stream, err := pb.NewLeaseClient(h.ActiveConnection()).LeaseKeepAlive(ctx)
	if err != nil {
		return err
	}
	go func() { // whatever fails a Send also fails Recv
		began, gap := time.Now(), *ttl/3/time.Duration(len(h.ids))
		for n := 0; ctx.Err() == nil; n++ {
			time.Sleep(time.Until(began.Add(time.Duration(n) * gap)))
			h.mu.Lock()
			id := h.ids[n%len(h.ids)]
			h.sent[id] = time.Now()
			h.mu.Unlock()
			if id != 0 {
				_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id})
			}
		}
	}()
	for {
		renewed, err := stream.Recv()
		if err != nil {
			return err
		}
		if renewed.TTL <= 0 {
			return fmt.Errorf("lease %x has ended", renewed.ID)
		}
		h.mu.Lock()
		h.took = append(h.took, time.Since(h.sent[renewed.ID]))
		h.mu.Unlock()
	}
}
