package limits

import (
	"context"
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

var (
	keysFlag   = flag.Int("keys", 1_000_000, "how many keys BenchmarkHostileClients loads")
	memoryFlag = flag.String("memory-mib", "0", "the nodes' memory limit")
	sitesFlag  = flag.Int("sites", 1, "how many sites it runs, from 1 to 3")
)

// An attack is what a hostile client does. It returns how many of its requests failed.
type attack struct {
	name string
	run  func(ctx context.Context) (failed int64)
}

// BenchmarkHostileClients reports the longest that a quiet client waits, and the nodes' peak memory, while
// another sends the costliest requests. With several sites the large values are served from another site.
//
//	go test ./test/limits -run XXX -bench . -benchtime 1x -sites 3
func BenchmarkHostileClients(b *testing.B) {
	s := start(b, 40*time.Millisecond, []string{"genoa", "newark", "rotterdam"}[:*sitesFlag], "--memory-mib", *memoryFlag)
	s.split([]byte("c"))
	s.split([]byte("z"))
	s.fill("big", 40, 1<<20)
	s.fill("many", *keysFlag, 16)
	s.fill("dead", *keysFlag/2, 16)
	s.each(*keysFlag/2, 128, func(i int) *pb.RequestOp { return remove(key("dead", i)) })
	if *sitesFlag > 1 {
		s.post("/api/pin", admin.PinRequest{Prefix: "b", Protocol: "owner", Leader: "newark"})
	}
	for _, a := range s.attacks() {
		b.Run(a.name, func(b *testing.B) {
			time.Sleep(2 * time.Second) // for the node's throttles to open again
			b.ResetTimer()
			ctx, stop := context.WithCancel(b.Context())
			longest := s.probe(ctx)
			failed := a.run(ctx)
			stop()
			b.ReportMetric(float64(failed), "failed")
			b.ReportMetric(float64(longest().Milliseconds()), "longest-wait-ms")
			b.ReportMetric(s.peakMiB(), "peak-MiB")
		})
	}
}

func (s *store) attacks() []attack {
	txns := func(n int, r *pb.TxnRequest) func(context.Context) int64 { return s.flood(1, n, sendTxn(r)) }
	ranges := func(n int, r *pb.RangeRequest) func(context.Context) int64 { return s.flood(1, n, sendRange(r)) }
	megabyte := &pb.TxnRequest{Success: []*pb.RequestOp{put([]byte("mark"), make([]byte, 1<<20))}}
	paging := func(atRevision bool) func(context.Context) int64 {
		return func(ctx context.Context) int64 {
			var revision int64
			if response, err := s.Put(ctx, &pb.PutRequest{Key: []byte("mark")}); atRevision && err == nil {
				revision = response.Header.Revision
			}
			s.page("many", *keysFlag, 1000, revision, s)
			return 0
		}
	}
	readBack := &pb.TxnRequest{Success: []*pb.RequestOp{put([]byte("bx"), nil)}}
	for i := range 15 {
		read := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key("big", i)}}
		readBack.Success = append(readBack.Success, &pb.RequestOp{Request: read})
	}
	comparisons := &pb.TxnRequest{Success: []*pb.RequestOp{put([]byte("mark"), nil)}}
	for range 31 {
		inner := &pb.TxnRequest{Compare: compareAll("many", 64, nil).Compare}
		comparisons.Success = append(comparisons.Success, nest(inner))
	}
	count := all("many")
	count.CountOnly = true
	return []attack{
		{"none", func(context.Context) int64 { time.Sleep(2 * time.Second); return 0 }},
		{"paging-at-a-revision", paging(true)},
		{"paging-at-the-latest", paging(false)},
		{"100-counts", ranges(100, count)},
		{"100-reads-of-40MB", ranges(100, all("big"))},
		{"2000-reads-of-1MB", ranges(2000, &pb.RangeRequest{Key: key("big", 0)})},
		{"100-unread-of-40MB", func(ctx context.Context) int64 {
			s.ignore(ctx, 0, all("big"), 100)
			time.Sleep(5 * time.Second)
			return 0
		}},
		{"128-comparisons", txns(1, compareAll("many", 128, []byte("mark")))},
		{"128-comparisons-of-tombstones", txns(1, compareAll("dead", 128, []byte("mark")))},
		{"100-times-128-comparisons", txns(100, compareAll("many", 128, []byte("mark")))},
		{"100-times-128-of-tombstones", txns(100, compareAll("dead", 128, []byte("mark")))},
		{"300-times-1984-comparisons", txns(300, comparisons)},
		{"300-times-1984-deletes", txns(300, widest(func(i int) *pb.RequestOp { return remove(key("none", i)) }))},
		{"300-times-1984-puts", txns(300, widest(func(i int) *pb.RequestOp { return put(key("wide", i), nil) }))},
		{"1000-puts-of-1MB", txns(1000, megabyte)},
		{"the-same-on-20-connections", s.flood(20, 1000, sendTxn(megabyte))},
		{"100-reads-of-40MB-on-100-connections", s.flood(100, 100, sendRange(all("big")))},
		{"comparisons-for-5s", s.flood(1, 100, persist(sendTxn(compareAll("many", 128, []byte("mark")))))},
		{"reads-of-1MB-for-5s", s.flood(1, 3000, persist(sendRange(&pb.RangeRequest{Key: key("big", 0)})))},
		{"300-puts-with-15-reads-of-1MB", txns(300, readBack)},
	}
}

// widest returns a transaction of nearly as many operations as are allowed.
func widest(op func(int) *pb.RequestOp) *pb.TxnRequest {
	outer := new(pb.TxnRequest)
	for i := range 31 {
		inner := new(pb.TxnRequest)
		for j := range 64 {
			inner.Success = append(inner.Success, op(64*i+j))
		}
		outer.Success = append(outer.Success, nest(inner))
	}
	return outer
}

// A sender sends one request.
type sender func(context.Context, pb.KVClient) error

func sendTxn(r *pb.TxnRequest) sender {
	return func(ctx context.Context, c pb.KVClient) error { _, err := c.Txn(ctx, r); return err }
}

func sendRange(r *pb.RangeRequest) sender {
	return func(ctx context.Context, c pb.KVClient) error { _, err := c.Range(ctx, r); return err }
}

// persist sends again and again for a while, however often it is refused.
func persist(send sender) sender {
	return func(ctx context.Context, c pb.KVClient) (err error) {
		for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(5 * time.Millisecond) {
			err = send(ctx, c)
		}
		return err
	}
}

// flood returns an attack that sends n requests at once, over so many connections.
func (s *store) flood(connections, n int, send sender) func(context.Context) int64 {
	return func(ctx context.Context) int64 {
		clients := make([]pb.KVClient, connections)
		for i := range clients {
			clients[i] = pb.NewKVClient(s.dial(0))
		}
		var failed atomic.Int64
		var senders sync.WaitGroup
		for i := range n {
			senders.Go(func() {
				if send(ctx, clients[i%connections]) != nil {
					failed.Add(1)
				}
			})
		}
		senders.Wait()
		return failed.Load()
	}
}

// probe puts, gets and scans keys in each of the three groups until ctx ends. The function that it returns
// then gives the longest that any of those took.
func (s *store) probe(ctx context.Context) func() time.Duration {
	client, prefixes := pb.NewKVClient(s.dial(0)), []string{"by", "probe", "z"}
	longest := make([]time.Duration, len(prefixes))
	var probes sync.WaitGroup
	for i, prefix := range prefixes {
		timed := func(send func() error) {
			began := time.Now()
			for send() != nil { // a refusal counts for as long as it lasts
				time.Sleep(10 * time.Millisecond)
			}
			longest[i] = max(longest[i], time.Since(began))
		}
		probes.Go(func() {
			for patient := context.WithoutCancel(ctx); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				timed(func() error { _, err := client.Put(patient, &pb.PutRequest{Key: key(prefix, 0)}); return err })
				timed(func() error { _, err := client.Range(patient, &pb.RangeRequest{Key: key(prefix, 0)}); return err })
				timed(func() error { _, err := client.Range(patient, all(prefix)); return err })
			}
		})
	}
	return func() time.Duration {
		probes.Wait()
		return slices.Max(longest)
	}
}
