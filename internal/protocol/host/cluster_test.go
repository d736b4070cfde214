package host_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

// step is the time between iterations. A packet, a sync and a background task each take one.
const step = 5 * time.Millisecond

// A cluster runs a few hosts in lockstep, in memory and on virtual time. Unlike the simulation it leaves nothing to
// chance, so that a script can say exactly what happens.
type cluster struct {
	t       testing.TB
	now     time.Duration
	members *membership.View
	nodes   []*node // in order of ID, from 1
	config  host.Config
	threads int // of each host, if several
	// measured gives the stores the caches and memtables of a real node, and keeps no record of entries.
	measured bool
	cached   bool   // gives them those, and no more
	packet   []byte // the last one sent
	// duringForce, if set, runs while a node's store is being flushed for the last step of a recovery.
	duringForce func(*node)
}

// A node is one machine. It is the Env of the host that runs on it.
type node struct {
	*cluster
	slog.Handler
	id      plan.NodeID
	disk    *vfs.MemFS
	members *membership.View
	origin  membership.Origin
	cutOff  bool

	host  *host.Host // nil while it is down
	store *mvcc.Store
	log   *wal.Log
	inbox []func()

	tasks, delayed []func()
	delayedUntil   time.Duration

	witnessing             sync.Mutex
	applied, logged        []string
	copied                 int // the sum of the Copies of the entries that it has applied
	bytesSent, bytesLogged int
	messagesSent           int
	failure                error
}

func (c *cluster) start(sites []string, config host.Config) {
	c.members, c.config = &membership.View{Revision: 1, Version: version.At(version.Latest)}, config
	for i, site := range sites {
		id := plan.NodeID(i + 1)
		c.members.Members = append(c.members.Members, membership.Member{
			ID: id, Name: fmt.Sprint("n", id), Site: plan.Site(site), Slot: clock.Slot(id),
		})
		c.nodes = append(c.nodes, &node{cluster: c, id: id, disk: vfs.NewCrashableMem(), members: c.members})
	}
	for _, n := range c.nodes {
		n.boot(n.id == 1)
		c.t.Cleanup(n.crash)
	}
}

func defaultConfig() host.Config {
	return host.Config{
		Control: control.Settings{Manual: true}, AnyLayout: true, Knobs: new(knobs.Default()),
		Evidence: func(name string, write func(io.Writer) error) (string, error) { return name, write(io.Discard) },
	}
}

func (c *cluster) must(err error) {
	if err != nil {
		c.t.Helper()
		c.t.Fatal(err)
	}
}

func (c *cluster) clocks() (clock.Instant, time.Time) {
	return clock.Instant(time.Hour + c.now), time.Unix(1e9, 0).Add(c.now)
}

func (c *cluster) running() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.host == nil })
}

// iterate gives each host one iteration, with the inputs that the last has made.
func (c *cluster) iterate() {
	c.now += step
	nodes := c.running()
	inputs := make([][]func(), len(nodes))
	for i, n := range nodes {
		inputs[i], n.tasks, n.inbox = append(n.tasks, n.inbox...), nil, nil
		if c.now >= n.delayedUntil {
			inputs[i], n.delayed = append(inputs[i], n.delayed...), nil
		}
	}
	for i, n := range nodes {
		n.host.Advance(c.clocks())
		for _, feed := range inputs[i] {
			feed()
		}
		n.host.Flush()
	}
}

// until iterates until done is true, and reports whether that took less than limit.
func (c *cluster) until(limit time.Duration, done func() bool) bool {
	for end := c.now + limit; !done(); c.iterate() {
		if c.now >= end {
			return false
		}
	}
	return true
}

// Sleep lets time pass. It implements recovery.Cluster, as do Announce and Call.
func (c *cluster) Sleep(d time.Duration) error {
	c.until(d, func() bool { return false })
	return nil
}

func (c *cluster) Announce(*recovery.Result) {}

func (c *cluster) Call(calls []*recovery.Call) {
	for _, call := range calls {
		call.Err = recovery.ErrSilent
		if n := c.nodes[call.To.ID-1]; n.host != nil && call.Request.Leave != nil {
			n.origin, call.Err = n.origin.Follow(*call.Request.Leave), nil
		} else if n.host != nil {
			n.await(func(done func()) {
				n.host.Assist(&call.Request, func(report *recovery.Report, err error) {
					if call.Report, call.Err = report, err; report != nil {
						report.Origin = n.origin
					}
					done()
				})
				if len(call.Request.Force) > 0 && c.duringForce != nil {
					n.delayTasks(100 * time.Millisecond)
					c.duringForce(n)
				}
			})
		}
	}
}

// await feeds the host an input, and iterates until that is done.
func (n *node) await(input func(done func())) {
	finished := false
	n.inbox = append(n.inbox, func() { input(func() { finished = true }) })
	if !n.until(time.Minute, func() bool { return finished }) {
		n.t.Fatalf("node %d has not answered", n.id)
	}
}

func (n *node) do(input func()) {
	n.await(func(done func()) {
		input()
		done()
	})
}

// delayTasks holds back the tasks that the host has started so far in this iteration.
func (n *node) delayTasks(d time.Duration) {
	n.delayed, n.delayedUntil, n.tasks = n.tasks, n.now+d, nil
}

func (n *node) boot(founds bool) {
	var err error
	n.store, err = mvcc.Open("store", mvcc.Options{FS: n.disk, Small: !n.measured && !n.cached, Logger: slog.New(slog.DiscardHandler)})
	n.must(err)
	if founds {
		n.must(host.Found(n.store, n.id))
	}
	config := n.config
	config.Self, config.Membership, config.Store, config.Env = n.id, n.members, n.store, n
	config.Rand, config.Logger = rand.New(rand.NewPCG(uint64(n.id), uint64(n.now))), slog.New(n)
	config.Recovery, config.Witness = new(host.Recovery), n.witness
	if n.measured {
		config.Witness = nil
	}
	n.log, err = wal.Open(n.disk, "log", config.Recovery.Replay)
	n.must(err)
	now, wall := n.clocks()
	n.host, err = host.New(config, now, wall)
	n.must(err)
	n.host.SetThreads(max(n.threads, 1))
}

// crash stops the node, and drops whatever it had not synced.
func (n *node) crash() {
	if n.host != nil {
		n.disk, n.host, n.inbox, n.tasks = n.disk.CrashClone(vfs.CrashCloneCfg{}), nil, nil, nil
		_, _ = n.store.Close(), n.log.Close()
	}
}

func (n *node) witness(state *group.State, e *replica.Entry) {
	n.witnessing.Lock()
	defer n.witnessing.Unlock()
	n.copied += e.Copies
	if text := describeEntry(e.Command); text != "" && state.ID != plan.SystemGroup {
		n.applied = append(n.applied, describeSpan(state.Span)+" "+text)
	}
	for range e.Carried {
		n.applied = append(n.applied, describeSpan(state.Span)+" carried resolve")
	}
}

// These implement host.Env.

func (n *node) Queued(plan.NodeID, wire.Lane) int { return 0 }
func (n *node) Pace(plan.NodeID, float64)         {}
func (n *node) Adopt(members *membership.View)    { n.members = members }
func (n *node) Fail(err error)                    { n.failure = err }

func (n *node) Send(to plan.NodeID, _ wire.Lane, packet *wire.Packet) {
	n.witnessing.Lock()
	defer n.witnessing.Unlock()
	if n.failure != nil {
		n.t.Errorf("node %d has sent a packet after failing", n.id)
	}
	if peer := n.nodes[to-1]; peer.host != nil && !n.cutOff && !peer.cutOff {
		received := new(wire.Packet)
		n.packet = codec.Append(n.packet[:0], packet)
		n.bytesSent, n.messagesSent = n.bytesSent+len(n.packet), n.messagesSent+len(packet.Messages)
		n.must(codec.Unmarshal(slices.Clone(n.packet), received))
		peer.inbox = append(peer.inbox, func() { peer.host.Receive(n.id, received) })
	}
}

func (n *node) Persist(batch wal.Batch) {
	n.bytesLogged += len(batch.Data)
	if n.measured { // a file in memory is copied whole at each sync
		batch.Data = nil
	}
	n.Go(func() { n.must(n.log.Write(batch)) }, n.host.Persisted)
}

func (n *node) Go(work, done func()) { n.tasks = append(n.tasks, work, done) }

// These implement as much of slog.Handler as a host uses.

func (n *node) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }

func (n *node) Handle(_ context.Context, record slog.Record) error {
	n.logged = append(n.logged, record.Message)
	return nil
}
