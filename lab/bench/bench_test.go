package bench

import (
	"bytes"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/shapeshift-kv/shapeshift/lab/bench/oracle"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/report"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

const (
	get      = "{rate: 200, op: get, table: item, home: any, skew: 1.2}"
	put      = "{rate: 100, op: put, table: item, home: any, skew: 1.2}"
	scan     = "{rate: 50, op: scan, table: item, home: other, keys: 7}"
	multiget = "{rate: 50, op: multiget, table: item, home: any, keys: 3, skew: 1.2}"
	batchPut = "{rate: 50, op: batch, table: item, home: any, keys: 3}"
	update   = "{rate: 50, op: update, table: item, home: own, skew: 0.5}"
	transfer = "{rate: 50, op: transfer, table: coin, home: any, keys: 3}"
)

var everything = []string{get, put, scan, multiget, batchPut, update, transfer}

func parse(t testing.TB, phases string) *workload.Workload {
	t.Helper()
	text := "name: test\ntopology: x\ntables: {item: {rows: 300, bytes: 101}, coin: {rows: 300, bytes: 8}}\n"
	w, err := workload.ParseWith([]byte(text+"phases: "+phases), workload.Scale{},
		func(string) (*topology.Topology, error) {
			return topology.Uniform(time.Millisecond, "east", "west"), nil
		})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// config plays the streams for a second, with every address a node of both sites.
func config(t testing.TB, streams []string, addresses ...string) Config {
	cfg := Config{Workload: parse(t, "[{name: only, seconds: 1, streams: ["+strings.Join(streams, ",")+"]}]")}
	for _, address := range addresses {
		for _, site := range cfg.Workload.Sites {
			cfg.Nodes = append(cfg.Nodes, cluster.Node{Site: site, Client: address})
		}
	}
	return cfg
}

// playAfter loads the rows, calls change, and plays.
func playAfter(t *testing.T, cfg Config, change func(*Bench)) *report.Run {
	t.Helper()
	b, err := New(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	if err := b.Load(); err != nil {
		t.Fatal(err)
	}
	change(b)
	run, err := b.Play(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func requireClean(t *testing.T, run *report.Run) *report.Summary {
	t.Helper()
	s := run.Summarize()
	if err := run.Err(); err != nil || s.Failures > 0 || s.Count == 0 {
		t.Fatalf("%v; %d of %d failed; %+v", err, s.Failures, s.Count, run.Checks)
	}
	return s
}

func startEtcd(t *testing.T) string {
	cfg := embed.NewConfig()
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	cfg.Dir, cfg.LogLevel, cfg.UnsafeNoFsync = t.TempDir(), "fatal", true
	cfg.ListenClientUrls, cfg.ListenPeerUrls = anyPort, anyPort
	etcd, err := embed.StartEtcd(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	return etcd.Clients[0].Addr().String()
}

func TestRealEtcdGivesNoWrongAnswer(t *testing.T) {
	cfg := config(t, everything, startEtcd(t))
	cfg.AuditAll = true
	cfg.Nodes[0].Admin = cfg.Nodes[0].Client // it has /metrics, and none of our pages
	for range 2 {                            // the second run meets the first one's rows
		run := playAfter(t, cfg, func(*Bench) {})
		s := requireClean(t, run)
		if len(s.Ops) != 7 || len(s.Sites) != 2 || len(run.Checks.Audited) != 2 || run.Checks.Partial {
			t.Errorf("operations %v, sites %v, checks %+v", s.Ops, s.Sites, run.Checks)
		}
		if len(run.Cluster.Census) != 0 {
			t.Errorf("etcd has no groups, but we saw %v", run.Cluster.Census)
		}
	}
}

func TestSeveralProcessesMerge(t *testing.T) {
	cfg := config(t, everything, startEtcd(t))
	var parts []*Bench
	for _, site := range cfg.Workload.Sites {
		for shard := 1; shard <= 2; shard++ {
			cfg.Sites, cfg.Shard, cfg.Shards = []string{site}, shard, 2
			b, err := New(t.Context(), cfg)
			if err != nil {
				t.Fatal(err)
			}
			defer b.Close()
			if err := b.Load(); err != nil {
				t.Fatal(err)
			}
			parts = append(parts, b)
		}
	}
	runs, start := make([]*report.Run, len(parts)), time.Now().Add(time.Second)
	var playing errgroup.Group
	for i, b := range parts {
		b.cfg.StartAt = start
		playing.Go(func() (err error) {
			runs[i], err = b.Play(t.Context())
			return err
		})
	}
	if err := playing.Wait(); err != nil {
		t.Fatal(err)
	}
	run, err := report.Merge(runs)
	if err != nil {
		t.Fatal(err)
	}
	s := requireClean(t, run)
	if s.Count < 450 || s.Count > 650 || s.Coverage != 1 || !slices.Equal(run.Checks.Audited, []string{"coin"}) {
		t.Errorf("%d operations of about 550, coverage %g, checks %+v", s.Count, s.Coverage, run.Checks)
	}
	if _, err := report.Merge([]*report.Run{runs[0], runs[0]}); err == nil {
		t.Error("a part was merged with itself")
	}
}

func TestProcessesThatMeetStartTogetherAfterTheLast(t *testing.T) {
	cfg := config(t, everything, startEtcd(t))
	var (
		parts   []*Bench
		meeting errgroup.Group
		last    time.Time
	)
	for _, site := range cfg.Workload.Sites {
		for shard := 1; shard <= 2; shard++ {
			cfg.Sites, cfg.Shard, cfg.Shards = []string{site}, shard, 2
			b, err := New(t.Context(), cfg)
			if err != nil {
				t.Fatal(err)
			}
			defer b.Close()
			time.Sleep(50 * time.Millisecond)
			parts, last = append(parts, b), time.Now().Truncate(time.Millisecond)
			meeting.Go(func() error { return b.Meet(t.Context()) })
		}
	}
	if err := meeting.Wait(); err != nil {
		t.Fatal(err)
	}
	for _, b := range parts {
		if start := b.cfg.StartAt; !start.Equal(parts[0].cfg.StartAt) || start.Before(last.Add(meetingLead)) {
			t.Errorf("one starts at %v and another at %v; the last came at %v", start, parts[0].cfg.StartAt, last)
		}
	}
	if err := parts[0].Meet(t.Context()); err == nil {
		t.Error("a share met twice with one seed")
	}
}

func TestAProcessKeepsTryingToMeetWhileTheStoreRefuses(t *testing.T) {
	store := newFakeStore()
	address, _ := store.serve(t)
	var writes int
	store.beforeWrite = func(*pb.TxnRequest) error {
		if writes++; writes == 1 {
			return rpctypes.ErrGRPCNoSpace
		}
		return nil
	}
	b, err := New(t.Context(), config(t, everything, address))
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	if err := b.Meet(t.Context()); err != nil {
		t.Error(err)
	}
}

type history = []*mvccpb.KeyValue

func previous(h history) *mvccpb.KeyValue { return h[max(len(h)-2, 0)] }

// reading makes a store answer with the newest version's key and revision, and another value.
func reading(value func(*fakeStore, history) []byte) func(*fakeStore) {
	return func(f *fakeStore) {
		f.read = func(h history) *mvccpb.KeyValue {
			last := h[len(h)-1]
			return &mvccpb.KeyValue{Key: last.Key, ModRevision: last.ModRevision, Value: value(f, h)}
		}
	}
}

var lies = []struct {
	name    string
	streams []string
	want    oracle.Kind
	lie     func(*fakeStore)
}{
	{"a stale get", []string{get, put}, oracle.Stale, func(f *fakeStore) { f.read = previous }},
	{"a stale scan", []string{scan, batchPut}, oracle.Stale, func(f *fakeStore) { f.read = previous }},
	{"a stale multiget", []string{multiget, put}, oracle.Stale, func(f *fakeStore) { f.read = previous }},
	{"an old value under the newest revision", []string{get, put}, oracle.Stale,
		reading(func(_ *fakeStore, h history) []byte { return previous(h).Value })},
	{"an old value under a made-up revision", []string{get, put}, oracle.Stale, func(f *fakeStore) {
		f.read = func(h history) *mvccpb.KeyValue {
			return &mvccpb.KeyValue{Key: h[0].Key, Value: h[0].Value, ModRevision: f.revision + 1}
		}
	}},
	{"a read that goes back on an unacknowledged write", []string{get, put}, oracle.Stale, func(f *fakeStore) {
		f.afterWrite = func(*pb.TxnResponse) error { return rpctypes.ErrGRPCTimeout }
		turn := 0
		f.read = func(h history) *mvccpb.KeyValue { turn++; return h[turn%2*(len(h)-1)] }
	}},
	{"a dropped write that nobody reads", []string{put}, oracle.Stale, func(f *fakeStore) {
		f.beforeWrite = func(r *pb.TxnRequest) error { r.Success = nil; return nil }
	}},
	{"a flipped bit", []string{get}, oracle.NeverWritten, reading(func(_ *fakeStore, h history) []byte {
		value := bytes.Clone(h[0].Value)
		value[len(value)-1] ^= 1
		return value
	})},
	{"another key's value", []string{get}, oracle.NeverWritten,
		reading(func(f *fakeStore, _ history) []byte { return f.history["item/east/000000001"][0].Value })},
	{"a write applied though its comparison failed", []string{update}, oracle.NeverWritten, func(f *fakeStore) {
		f.afterWrite = func(r *pb.TxnResponse) error { r.Succeeded = false; return nil }
	}},
	{"a row missing from a scan", []string{scan}, oracle.Missing, func(f *fakeStore) {
		f.ranged = func(kvs history) history { return slices.Delete(kvs, 2, 3) }
	}},
	{"an extra row in a scan", []string{scan}, oracle.NeverWritten, func(f *fakeStore) {
		f.ranged = func(kvs history) history { return append(kvs, kvs[0]) }
	}},
	{"a write ordered before an earlier one", []string{put}, oracle.BadRevision, func(f *fakeStore) {
		f.afterWrite = func(r *pb.TxnResponse) error { r.Header.Revision = 1; return nil }
	}},
	{"money made by a value that nobody can tell is old", []string{transfer}, oracle.TotalChanged,
		func(f *fakeStore) { // half a transaction is applied, and the client is told nothing
			f.beforeWrite = func(r *pb.TxnRequest) error { r.Success = r.Success[1:]; return nil }
			f.afterWrite = func(*pb.TxnResponse) error { return rpctypes.ErrGRPCTimeout }
		}},
}

func TestEveryKindOfLieIsCaught(t *testing.T) {
	for _, test := range lies {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			store := newFakeStore()
			address, _ := store.serve(t)
			cfg := config(t, test.streams, address)
			cfg.AuditAll = len(test.streams) == 1 // otherwise the traffic itself must catch it
			run := playAfter(t, cfg, func(*Bench) { store.with(test.lie) })
			if run.Checks.Wrong[string(test.want)] == 0 || run.Err() == nil {
				t.Errorf("want a wrong answer of the kind %q, got %+v", test.want, run.Checks)
			}
		})
	}
}

func TestReadingBackWhatWasWrittenFindsADroppedWrite(t *testing.T) {
	store := newFakeStore()
	address, _ := store.serve(t)
	cfg := config(t, []string{put}, address)
	cfg.AuditWritten = true
	run := playAfter(t, cfg, func(*Bench) {
		store.with(func(f *fakeStore) { f.beforeWrite = func(r *pb.TxnRequest) error { r.Success = nil; return nil } })
	})
	if run.Checks.Wrong[string(oracle.Stale)] == 0 {
		t.Errorf("got %+v", run.Checks)
	}
}

func TestReadingBackGoesOnPastARowThatCannotBeReadAndStillFails(t *testing.T) {
	var reads atomic.Int64
	refuseOne := func(ctx context.Context, r any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if read, ok := r.(*pb.RangeRequest); ok && bytes.HasPrefix(read.Key, []byte("item/")) {
			reads.Add(1)
			if bytes.HasPrefix(read.Key, []byte("item/east/000000000")) {
				return nil, rpctypes.ErrGRPCFutureRev
			}
		}
		return next(ctx, r)
	}
	address, _ := newFakeStore().serve(t, grpc.UnaryInterceptor(refuseOne))
	cfg := config(t, []string{put}, address)
	cfg.AuditWritten, cfg.Sites = true, []string{"east"}
	run := playAfter(t, cfg, func(*Bench) {})
	var written int64
	if err := run.Err(); err == nil || !strings.Contains(err.Error(), "written rows of item: 1 of them") {
		t.Fatalf("the run ended with %v", err)
	}
	if _, err := fmt.Sscan(run.Checks.Skipped[0], &written); err != nil || written < 150 || reads.Load() < written {
		t.Errorf("%d reads, and %q", reads.Load(), run.Checks.Skipped)
	}
}

func TestOnlyWritesThatWereNotAppliedAreRetried(t *testing.T) {
	store := newFakeStore()
	address, _ := store.serve(t)
	refusals := []error{rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCNoLeader, nil, nil}
	var turn, unknown int
	store.beforeWrite = func(*pb.TxnRequest) error { turn++; return refusals[turn%len(refusals)] }
	run := playAfter(t, config(t, []string{get, put, transfer}, address), func(*Bench) {
		store.with(func(f *fakeStore) {
			f.afterWrite = func(r *pb.TxnResponse) error {
				if r.Header.Revision%5 != 0 {
					return nil
				}
				unknown++
				return rpctypes.ErrGRPCTimeout
			}
		})
	})
	store.with(func(*fakeStore) {
		s := run.Summarize()
		if run.Err() != nil || s.Failures != int64(unknown) || unknown == 0 || run.Generator.Retries == 0 {
			t.Errorf("%d failed, %d were unknown, %d retries, %+v",
				s.Failures, unknown, run.Generator.Retries, run.Checks)
		}
		if s.Max != 10_000 {
			t.Errorf("a failure counted as %g ms", s.Max)
		}
	})
}

func TestReadsSurviveADeadNodeAndASilentOne(t *testing.T) {
	store := newFakeStore()
	var frozen atomic.Bool
	freeze := func(ctx context.Context) {
		if frozen.Load() {
			<-ctx.Done()
		}
	}
	healthy, _ := store.serve(t)
	doomed, server := store.serve(t)
	probes := func(_ any, stream grpc.ServerStream) error { freeze(stream.Context()); return nil }
	requests := func(ctx context.Context, r any, _ *grpc.UnaryServerInfo, h grpc.UnaryHandler) (any, error) {
		freeze(ctx)
		return h(ctx, r)
	}
	silent, _ := store.serve(t, grpc.UnknownServiceHandler(probes), grpc.UnaryInterceptor(requests))
	cfg := config(t, []string{get, scan, multiget}, healthy, doomed, silent)
	cfg.Faults = []Fault{{At: 200 * time.Millisecond, Label: "two down", Inject: func(context.Context) error {
		frozen.Store(true)
		server.Stop()
		return nil
	}}}
	s := requireClean(t, playAfter(t, cfg, func(*Bench) {}))
	if len(s.Faults) != 1 || len(s.Faults[0].Sites) != 2 {
		t.Errorf("the fault's effect: %+v", s.Faults)
	}
}

// A closed loop would send a handful of operations during the stall, and report a short mean.
func TestAStallCountsAgainstEveryOperationDueInIt(t *testing.T) {
	store := newFakeStore()
	address, _ := store.serve(t)
	cfg := config(t, []string{get}, address)
	cfg.Faults = []Fault{{At: 999 * time.Millisecond, Inject: func(context.Context) error {
		store.mu.Unlock()
		return nil
	}}}
	s := requireClean(t, playAfter(t, cfg, func(*Bench) { store.mu.Lock() }))
	if s.Count < 150 || s.Mean < 400 {
		t.Errorf("%d operations of about 200 waited %g ms, not 500 or more", s.Count, s.Mean)
	}
}

func TestAGeneratorThatFallsBehindStillSendsEverything(t *testing.T) {
	address, _ := newFakeStore().serve(t)
	b, err := New(t.Context(), config(t, []string{get}, address))
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	p, _ := b.newPlay(t.Context())
	p.start = p.start.Add(-time.Minute)
	p.pace(b.cfg.Workload.NewArrivals(b.share, 1), nil)
	run := p.describe()
	for site := range p.crews {
		p.crews[site].finish()
		p.recorders[site].addTo(run)
	}
	if s := run.Summarize(); s.Count < 150 || s.Failures != s.Count || s.Lateness.P50 < 50_000 {
		t.Errorf("of about 200 operations, all a minute late: %+v, lateness %+v", s.Stats, s.Lateness)
	}
}

func TestForcedPhase(t *testing.T) {
	address, _ := newFakeStore().serve(t)
	cfg := config(t, nil, address)
	phase := "{name: %s, seconds: 0.3, streams: [%s]}"
	cfg.Workload = parse(t, fmt.Sprintf("["+phase+","+phase+"]", "reads", get, "writes", put))
	s := requireClean(t, playAfter(t, cfg, func(b *Bench) {
		if b.Force("no such phase") == nil || b.Force("writes") != nil {
			t.Error("Force must accept exactly the workload's phases")
		}
	}))
	if len(s.Ops) != 1 || s.Ops[0].Name != "put" {
		t.Errorf("played %+v", s.Ops)
	}
}

func TestParseFault(t *testing.T) {
	w := config(t, nil).Workload
	for text, valid := range map[string]bool{
		"0.5s:kill:east-1": true, "0s:cut:east,west": true, "900ms:heal": true,
		"2s:heal": false, "kill:east": false, "0s:melt:east": false, "0s:kill:north-1": false, "0s:kill": false,
	} {
		if _, err := ParseFault(text, w); (err == nil) != valid {
			t.Errorf("%s: %v", text, err)
		}
	}
}
