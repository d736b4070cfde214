package limits

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/url"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

var (
	oddSeed  = flag.Uint64("odd-seed", 1, "the seed of TestOddRequests")
	oddFor   = flag.Duration("odd-for", 5*time.Second, "how long it runs")
	oddSites = flag.Int("odd-sites", 3, "how many sites it has, from 1 to 3")
)

type odd struct {
	*rand.Rand
	rev *atomic.Int64
}

func pick[T any](r odd, of ...T) T { return of[r.IntN(len(of))] }

func (r odd) key() []byte {
	b := pick(r, byte(0), 0, 1, 'a', 'a', 'm', 'z', 0xfe, 0xff, 0xff)
	n := pick(r, 1, 1, 1, 1, 1, 1, 2, 2, 3, 254, 255, 256, 257, 258, 8191, 8192)
	if r.IntN(200) == 0 {
		n = pick(r, 0, 8193, 8194, 20000)
	}
	k := bytes.Repeat([]byte{b}, n)
	if n > 1 && r.IntN(3) == 0 {
		k[n-1] = pick(r, byte(0), 1, 0xff, 'b')
	}
	return k
}

func (r odd) end(k []byte) []byte {
	switch r.IntN(8) {
	case 0, 1, 2:
		return nil
	case 3:
		return []byte{0}
	case 4:
		return append(bytes.Clone(k), pick(r, byte(0), 1, 0xff))
	case 5:
		return k
	}
	return r.key()
}

func (r odd) number() int64 {
	now := r.rev.Load()
	return pick(r, 0, 0, 1, 2, 3, -1, math.MinInt64, math.MaxInt64, math.MaxInt64-1, 1<<53, 1<<31, 1<<32, now, now-1, now+1, now-r.Int64N(1e7))
}

func (r odd) rarely() int64 {
	if r.IntN(6) == 0 {
		return r.number()
	}
	return 0
}

func (r odd) revision() int64 {
	if r.IntN(60) == 0 {
		return r.number()
	}
	now := r.rev.Load()
	return pick(r, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, now, now-1, now+1, now+1e5, now-r.Int64N(1e7))
}

func (r odd) flag() bool { return r.IntN(4) == 0 }

func (r odd) read() *pb.RangeRequest {
	k := r.key()
	return &pb.RangeRequest{
		Key: k, RangeEnd: r.end(k), Limit: r.number(), Revision: r.revision(),
		SortOrder: pick[pb.RangeRequest_SortOrder](r, 0, 0, 0, 1, 2), SortTarget: pick[pb.RangeRequest_SortTarget](r, 0, 0, 0, 0, 1, 2, 3, 4),
		KeysOnly: r.flag(), CountOnly: r.flag(), MinModRevision: r.rarely(), MaxModRevision: r.rarely(),
		MinCreateRevision: r.rarely(), MaxCreateRevision: r.rarely(),
	}
}

func (r odd) put() *pb.PutRequest {
	p := &pb.PutRequest{Key: r.key(), PrevKv: r.flag(), IgnoreValue: r.IntN(10) == 0, IgnoreLease: r.IntN(10) == 0}
	if !p.IgnoreValue {
		p.Value = make([]byte, pick(r, 0, 0, 1, 10, 10, 10, 300, 5000, 5000, 70000))
		if r.IntN(150) == 0 {
			p.Value = make([]byte, 1400<<10)
		}
	}
	if r.IntN(40) == 0 {
		p.Lease = r.number()
	}
	return p
}

func (r odd) remove() *pb.DeleteRangeRequest {
	k := r.key()
	d := &pb.DeleteRangeRequest{Key: k, PrevKv: r.flag()}
	if r.IntN(3) == 0 {
		d.RangeEnd = r.end(k)
	}
	return d
}

func (r odd) txn(depth int) *pb.TxnRequest {
	t := new(pb.TxnRequest)
	for range pick(r, 0, 0, 1, 1, 2, 5) {
		k := r.key()
		c := &pb.Compare{Key: k, RangeEnd: r.end(k), Target: pick[pb.Compare_CompareTarget](r, 0, 1, 2, 2, 3, 4, 5, -1), Result: pick[pb.Compare_CompareResult](r, 0, 0, 1, 2, 3, 4, -1)}
		switch r.IntN(6) {
		case 0:
			c.TargetUnion = &pb.Compare_Version{Version: r.number()}
		case 1:
			c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: r.number()}
		case 2:
			c.TargetUnion = &pb.Compare_ModRevision{ModRevision: r.number()}
		case 3:
			c.TargetUnion = &pb.Compare_Value{Value: make([]byte, r.IntN(11))}
		case 4:
			c.TargetUnion = &pb.Compare_Lease{Lease: r.number()}
		}
		t.Compare = append(t.Compare, c)
	}
	for _, branch := range []*[]*pb.RequestOp{&t.Success, &t.Failure} {
		for range pick(r, 0, 1, 1, 2, 3) {
			op := new(pb.RequestOp)
			switch n := r.IntN(400); {
			case n == 0:
			case n < 130:
				op.Request = &pb.RequestOp_RequestRange{RequestRange: r.read()}
			case n < 250:
				op.Request = &pb.RequestOp_RequestPut{RequestPut: r.put()}
			case n < 330 || depth > 3:
				op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r.remove()}
			default:
				op = nest(r.txn(depth + 1))
			}
			*branch = append(*branch, op)
		}
	}
	if depth == 0 && r.IntN(30) == 0 {
		for range pick(r, 100, 120, 127, 128, 3000) {
			t = &pb.TxnRequest{Success: []*pb.RequestOp{nest(t)}}
		}
	}
	return t
}

// Requests at the edges of what can be said, with operators' orders at the edges too, crash no node.
func TestOddRequests(t *testing.T) {
	if testing.Short() || labtest.Race() {
		t.Skip("keeps several cores busy")
	}
	lab := labtest.Start(t, cluster.Options{
		Topology: topology.Uniform(4*time.Millisecond, []string{"genoa", "newark", "rotterdam"}[:*oddSites]...), NodeFlags: []string{"--cache-mib=64", "--no-merging"}, MaxProcs: 3,
	})
	s := &store{tb: t, nodes: lab.Nodes()}
	var rev atomic.Int64
	var mu sync.Mutex
	seen := map[string]int{}
	note := func(what string, err error, began time.Time) {
		text := status.Convert(err).Message()
		if len(text) > 90 {
			text = text[:90]
		}
		slow := ""
		if time.Since(began) > 3*time.Second {
			slow = " SLOW"
		}
		mu.Lock()
		seen[what+": "+text+slow]++
		mu.Unlock()
	}
	deadline := time.Now().Add(*oddFor)
	var all sync.WaitGroup
	for w := range 12 {
		r, c := odd{rand.New(rand.NewPCG(*oddSeed, uint64(w))), &rev}, pb.NewKVClient(s.dial(w%len(s.nodes)))
		all.Go(func() {
			for time.Now().Before(deadline) && len(lab.Crashes()) == 0 {
				ctx, cancel := context.WithTimeout(t.Context(), pick(r, 20*time.Second, 20*time.Second, 20*time.Second, 20*time.Second, time.Duration(r.IntN(8000))*time.Microsecond))
				var err error
				var what string
				began := time.Now()
				switch n := r.IntN(100); {
				case n < 20:
					what = "range"
					_, err = c.Range(ctx, r.read())
				case n < 25:
					what = "stream"
					q := r.read()
					q.SortTarget, q.SortOrder, q.MinModRevision, q.MaxModRevision, q.MinCreateRevision, q.MaxCreateRevision = 0, 0, 0, 0, 0, 0
					var stream pb.KV_RangeStreamClient
					for stream, err = c.RangeStream(ctx, q); err == nil; {
						_, err = stream.Recv()
					}
					if err == io.EOF {
						err = nil
					}
				case n < 50:
					what = "put"
					var response *pb.PutResponse
					if response, err = c.Put(ctx, r.put()); err == nil {
						rev.Store(response.Header.Revision)
					}
				case n < 55:
					what = "delete"
					_, err = c.DeleteRange(ctx, r.remove())
				case n < 56:
					what = "compact"
					_, err = c.Compact(ctx, &pb.CompactionRequest{Revision: pick(r, r.number(), r.revision())})
				default:
					what = "txn"
					_, err = c.Txn(ctx, r.txn(0))
				}
				if ctx.Err() == nil || time.Since(began) > time.Second {
					note(what, err, began)
				}
				cancel()
			}
		})
	}
	for w := range 2 {
		r := odd{rand.New(rand.NewPCG(*oddSeed, uint64(100+w))), &rev}
		all.Go(func() {
			for ; time.Now().Before(deadline) && len(lab.Crashes()) == 0; time.Sleep(50 * time.Millisecond) {
				a, k := admin.Client{Addr: pick(r, s.nodes...).Admin}, admin.Quote(string(r.key()))
				var err error
				began := time.Now()
				what := pick(r, "split", "split", "split", "merge", "merge", "merge", "pin", "unpin", "unpin", "explain", "gc-pin", "check", "advance", "policy", "remove-policy", "groups", "overview")
				ctx := t.Context()
				switch what {
				case "split", "merge":
					err = a.Post(ctx, "/api/"+what, admin.KeyRequest{Key: k})
				case "pin":
					err = a.Post(ctx, "/api/pin", admin.PinRequest{Prefix: k, Protocol: pick(r, "owner", "rowaa", "quorum")})
				case "unpin":
					err = a.Post(ctx, "/api/unpin", admin.PrefixRequest{Prefix: k})
				case "remove-policy":
					err = a.Post(ctx, "/api/policies/remove", admin.PrefixRequest{Prefix: k})
				case "policy":
					err = a.Post(ctx, "/api/policies/set", admin.PolicyRequest{Prefix: k, Survive: new(pick(r, "node", "site", "two-sites", "")), Protocols: new(pick(r, []string{}, []string{"owner", "owner"}, []string{"rowaa"}))})
				case "explain":
					err = a.Get(ctx, "/api/explain?key="+url.QueryEscape(string(k)), new(any))
				case "groups":
					err = a.Get(ctx, "/api/groups?system=true", new(any))
				case "overview":
					err = a.Get(ctx, fmt.Sprint("/api/overview?after=", r.number()), new(any))
				case "gc-pin":
					err = a.Post(ctx, "/api/gc-pin", map[string]any{"id": r.IntN(4), "revision": r.number(), "seconds": uint16(r.number())})
				case "check":
					err = a.Post(ctx, "/api/check", admin.CheckRequest{Prefix: k, Since: kv.Revision(r.number())})
				case "advance":
					err = a.Post(ctx, "/api/advance", admin.AdvanceRequest{Revision: kv.Revision(r.number())})
				}
				note(what, err, began)
			}
		})
	}
	all.Wait()
	var lines []string
	for text, n := range seen {
		lines = append(lines, fmt.Sprintf("%-120s %d", text, n))
	}
	sort.Strings(lines)
	for _, line := range lines {
		t.Log(line)
	}
	s.must(lab.Kill("*"))
	s.must(lab.Start("*"))
	s.must(lab.WaitReady(t.Context(), "*"))
	report, err := admin.Client{Addr: s.nodes[0].Admin}.Check(t.Context(), admin.CheckRequest{}, func(admin.CheckReport) {})
	if err != nil || report.Failed() > 0 {
		t.Error(report.Failed(), err)
	}
	t.Log(len(report.Groups), "groups")
}
