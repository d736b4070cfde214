// Package bench plays a workload against any store that speaks etcd's gRPC API, checks every answer,
// and measures the latencies as workloads/README.md scores them.
//
// The loop is open: one pacer releases each operation when it is due, whatever became of the earlier
// ones, and its latency counts from that moment. A slow store or a slow generator therefore shows as
// higher latency, never as less traffic.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/bench/client"
	"github.com/shapeshift-kv/shapeshift/lab/bench/oracle"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/report"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// Fault is something to do to the cluster at a time counted from the start of the first phase.
type Fault struct {
	At     time.Duration
	Label  string
	Inject func(context.Context) error
}

// Config describes a benchmark. Only Workload and Nodes are required.
type Config struct {
	Workload     *workload.Workload
	Nodes        []cluster.Node
	Label        string // names the store in reports
	Seed         uint64
	Faults       []Fault
	AuditAll     bool // at the end read every table in full, not only those of money
	AuditWritten bool // at the end read back the rows that this process wrote

	// These divide the work among several load processes.
	Sites         []string  // whose clients this one plays; all if empty
	Shard, Shards int       // which equal part of those clients, from 1; all if 0
	Tables        []string  // the only ones to load; all if empty
	SkipLoad      bool      // the rows are there already
	StartAt       time.Time // of the first phase; at once if zero

	// OnProgress is called every ProgressInterval (2 s if zero), from one goroutine at a time.
	OnProgress       func(Progress)
	ProgressInterval time.Duration
}

// Bench is a set of clients, and what they know of each row.
type Bench struct {
	cfg      Config
	share    workload.Share
	alone    bool // no other process writes, so the oracle knows every write
	oracle   *oracle.Oracle
	clients  []*client.Site // by site; nil outside the share
	forced   atomic.Int32   // the phase played out of turn, or -1
	loadTime time.Duration
}

// New connects to the nodes. Call Load, then Play as often as wanted, then Close.
// When ctx ends, every request in flight is abandoned.
func New(ctx context.Context, cfg Config) (*Bench, error) {
	cfg.ProgressInterval = cmp.Or(cfg.ProgressInterval, 2*time.Second)
	share, err := cfg.share()
	if err != nil {
		return nil, err
	}
	w := cfg.Workload
	b := &Bench{cfg: cfg, share: share, clients: make([]*client.Site, len(w.Sites))}
	b.alone = !cfg.SkipLoad && len(cfg.Tables) == 0 && share.Shards == 1 && len(share.Sites) == len(w.Sites)
	b.oracle = oracle.New(w.Tables, b.alone)
	b.forced.Store(-1)
	for _, site := range share.Sites {
		if b.clients[site], err = dialSite(ctx, w.Sites[site], cfg.Nodes); err != nil {
			b.Close()
			return nil, err
		}
	}
	return b, nil
}

func (cfg Config) share() (workload.Share, error) {
	share := workload.Share{Shard: max(cfg.Shard, 1) - 1, Shards: max(cfg.Shards, 1)}
	if share.Shard >= share.Shards {
		return share, fmt.Errorf("there is no shard %d of %d", cfg.Shard, cfg.Shards)
	}
	sites := cfg.Workload.Sites
	for _, name := range cfg.Sites {
		if !slices.Contains(sites, name) {
			return share, fmt.Errorf("the workload has no site %q; choose from %v", name, sites)
		}
	}
	for site, name := range sites {
		if len(cfg.Sites) == 0 || slices.Contains(cfg.Sites, name) {
			share.Sites = append(share.Sites, site)
		}
	}
	return share, nil
}

func dialSite(ctx context.Context, site string, nodes []cluster.Node) (*client.Site, error) {
	var addresses []string
	for _, n := range nodes {
		if n.Site == site {
			addresses = append(addresses, n.Client)
		}
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("the cluster has no node in %s; give it the sites of the workload's topology", site)
	}
	clients := client.Dial(ctx, addresses)
	for deadline := time.Now().Add(report.FailedLatency); !clients.Reachable(); time.Sleep(time.Millisecond) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			clients.Close()
			silence := fmt.Errorf("no node of %s answers at %v; is the cluster up?", site, addresses)
			return nil, cmp.Or(ctx.Err(), silence)
		}
	}
	return clients, nil
}

// Close drops the connections.
func (b *Bench) Close() {
	for _, site := range b.clients {
		if site != nil {
			site.Close()
		}
	}
}

// Force plays the named phase's traffic from now on, in place of the timetable's, which keeps running.
// An empty name goes back to the timetable. It may be called at any time, from any goroutine.
func (b *Bench) Force(phase string) error {
	index := -1
	if phase != "" {
		index = b.cfg.Workload.PhaseNamed(phase)
		if index < 0 {
			return fmt.Errorf("the workload has no phase %q", phase)
		}
	}
	b.forced.Store(int32(index))
	return nil
}
