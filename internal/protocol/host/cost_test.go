package host_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A traffic is requests of one kind, from each of five sites in turn. Every group has three voters and two learners.
type traffic struct {
	name    string
	groups  int
	atOnce  int // how many requests the cluster is given in each iteration
	request func(key func() string) *kv.Txn
	// budget is the most allocations for each request, by all five hosts and by the test's network and disks.
	budget float64
}

var traffics = []traffic{
	{"get", 1, 200, oneGet, 37},
	{"put", 1, 200, onePut, 33},
	{"lone put", 200, 10, onePut, 175}, // with no other in its append
	{"four puts", 8, 50, fourPuts, 235},
	{"four puts in two groups", 2, 50, fourPuts, 155},
	{"night", 20, 200, night(), 76},
}

// night returns the requests of the main workload's night, in about their proportions, but with small values.
func night() func(key func() string) *kv.Txn {
	turn := 0
	return func(key func() string) *kv.Txn {
		switch turn = (turn + 1) % 24; {
		case turn%4 == 0:
			return oneGet(key)
		case turn == 5:
			return putOf(100, key(), key())
		case turn%12 == 1:
			return fourPuts(key)
		}
		return onePut(key)
	}
}

func onePut(key func() string) *kv.Txn { return putOf(100, key()) }

func fourPuts(key func() string) *kv.Txn { return putOf(100, key(), key(), key(), key()) }

func oneGet(key func() string) *kv.Txn {
	return &kv.Txn{Then: []kv.Op{{Span: keys.Point(keys.User(key()))}}}
}

// layOut waits for a new cluster to serve, and sends its group of users' keys to a layout.
func (c *cluster) layOut(goal plan.Layout) {
	c.until(time.Minute, func() bool { return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.host.Serving() }) })
	first, key := c.nodes[0], keys.User("k")
	for s := first.inspect(key); !s.Plan.Goal.Equal(goal) || s.Switching || len(s.Live) < len(goal.Replicas); s = first.inspect(key) {
		first.do(func() { first.host.SetGoal(key, func(plan.Layout) plan.Layout { return goal }) })
	}
}

// start returns a cluster, and a function that plays so many requests there and waits for their answers.
func (traffic traffic) start(t testing.TB) (_ *cluster, play func(requests int)) {
	const rows = 4000
	c, name := &cluster{t: t, measured: true}, func(row int) string { return fmt.Sprintf("ship/genoa/%010d", row) }
	c.start([]string{"a", "b", "c", "d", "e"}, defaultConfig())
	c.layOut(plan.Layout{Protocol: plan.Owner, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4, 5}, Voters: plan.Nodes{1, 2, 3}, Readers: plan.Nodes{1}})
	first := c.nodes[0]
	for i := 1; i < traffic.groups; i++ {
		first.await(func(done func()) {
			first.host.Split(keys.User(name(i*rows/traffic.groups)), func(err error) { c.must(err); done() })
		})
	}
	order, used := rand.New(rand.NewPCG(1, 1)).Perm(rows), 0
	requests := make([]*kv.Txn, rows)
	for i := range requests {
		requests[i] = putOf(100, name(i))
	}
	sent, answered := 0, 0
	done := func(_ kv.Result, err error) { c.must(err); answered++ }
	var inputs []func()
	for _, n := range c.nodes {
		inputs = append(inputs, func() {
			for range traffic.atOnce / len(c.nodes) {
				n.host.SubmitLate(nil, requests[sent%rows], 0, done)
				sent++
			}
		})
	}
	play = func(requests int) {
		for end := sent + requests; sent < end; c.iterate() {
			for i, n := range c.nodes {
				n.inbox = append(n.inbox, inputs[i])
			}
		}
		if !c.until(time.Minute, func() bool { return answered == sent }) {
			t.Fatalf("%d of %d requests were answered", answered, sent)
		}
	}
	play(rows)
	for i := range requests {
		requests[i] = traffic.request(func() string { used++; return name(order[used%rows]) })
	}
	play(rows / 4)
	return c, play
}

func skipIfRacing(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector allocates, and empties pools")
	}
}

// It is not parallel, since it counts the allocations of the whole process.
func TestRequestsKeepToTheirBudgetsOfAllocations(t *testing.T) {
	skipIfRacing(t)
	for _, traffic := range traffics {
		t.Run(traffic.name, func(t *testing.T) {
			const requests = 2000
			_, play := traffic.start(t)
			each := testing.AllocsPerRun(1, func() { play(requests) }) / requests
			if t.Logf("%.1f allocations", each); each > traffic.budget {
				t.Errorf("the budget is %v", traffic.budget)
			}
		})
	}
}

// A value crosses the network once on its way to the leader, unless it starts there, and once to each follower. Each replica
// logs it once. Only the leader makes new memory for it, for its entry: a follower's entry is a slice of its packet.
// The test is not parallel, since it profiles the whole process.
func TestAValueIsCopiedNoMoreOftenThanItMustBe(t *testing.T) {
	skipIfRacing(t)
	const requests, valueBytes = 500, 7700
	for _, test := range []struct {
		name string
		keys int
	}{{"put", 1}, {"four puts", 4}} {
		t.Run(test.name, func(t *testing.T) {
			value := make([]byte, valueBytes)
			c, play := traffic{groups: 4, atOnce: 25, request: func(key func() string) *kv.Txn {
				txn := new(kv.Txn)
				for range test.keys {
					txn.Then = append(txn.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User(key())), Value: value})
				}
				return txn
			}}.start(t)
			before := c.totals()
			allocated := largeAllocations(valueBytes, func() { play(requests) })
			after := c.totals()
			for _, copies := range []struct {
				how    string
				bytes  int
				budget float64
			}{
				{"sent", after.bytesSent - before.bytesSent, 5.2},
				{"logged", after.bytesLogged - before.bytesLogged, 5.3},
				{"allocated", allocated, 1.4},
			} {
				each := float64(copies.bytes) / float64(requests*test.keys*valueBytes)
				if t.Logf("%s %.2f times", copies.how, each); each > copies.budget || each < 1 {
					t.Errorf("the budget is %v", copies.budget)
				}
			}
		})
	}
}

// largeAllocations returns the bytes that a function allocates in pieces of at least some size. It leaves out those of the
// store, and of the test's network.
func largeAllocations(size int, run func()) int {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	soFar := func() (bytes int) {
		runtime.GC() // which brings the profile up to date
		n, _ := runtime.MemProfile(nil, true)
		records := make([]runtime.MemProfileRecord, 2*n+1000)
		n, _ = runtime.MemProfile(records, true)
		for _, r := range records[:n] {
			if r.AllocObjects > 0 && r.AllocBytes/r.AllocObjects >= int64(size) && byProtocol(r.Stack()) {
				bytes += int(r.AllocBytes)
			}
		}
		return bytes
	}
	before := soFar()
	run()
	return soFar() - before
}

// byProtocol reports whether the innermost of a stack's callers that is the store, a test or the protocol is the protocol.
// Codecs are passed over, since they work for whoever calls them.
func byProtocol(stack []uintptr) bool {
	for frames, more := runtime.CallersFrames(stack), true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		switch name := frame.Function; {
		case strings.Contains(name, "/storage/"), strings.Contains(name, "_test."):
			return false
		case strings.Contains(name, "/protocol/") && !strings.Contains(name, "Code"):
			return true
		}
	}
	return false
}

// BenchmarkRequest measures all that five hosts do for a request.
func BenchmarkRequest(b *testing.B) {
	for _, traffic := range traffics {
		b.Run(traffic.name, func(b *testing.B) {
			c, play := traffic.start(b)
			before := c.totals()
			b.ReportAllocs()
			b.ResetTimer()
			play(b.N)
			b.StopTimer()
			after := c.totals()
			b.ReportMetric(float64(after.entries-before.entries)/float64(b.N), "entries/op")
			b.ReportMetric(float64(after.messages-before.messages)/float64(b.N), "messages/op")
		})
	}
}

// totals is what a cluster has done so far. An entry counts once, however many replicas have it.
type totals struct{ entries, messages, bytesSent, bytesLogged int }

func (c *cluster) totals() (sum totals) {
	for _, r := range c.nodes[0].host.Replicas() {
		sum.entries += int(r.State().Applied.Index)
	}
	for _, n := range c.nodes {
		sum.messages += n.messagesSent
		sum.bytesSent += n.bytesSent
		sum.bytesLogged += n.bytesLogged
	}
	return sum
}
