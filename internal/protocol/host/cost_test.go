package host_test

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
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
	{"get", 1, 200, oneGet, 38},
	{"put", 1, 200, onePut, 34},
	{"lone put", 200, 10, onePut, 185}, // with no other in its append
	{"four puts", 8, 50, func(key func() string) *kv.Txn { return putOf(100, key(), key(), key(), key()) }, 310},
	{"night", 20, 200, night(), 84},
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
			return putOf(100, key(), key(), key(), key())
		}
		return onePut(key)
	}
}

func onePut(key func() string) *kv.Txn { return putOf(100, key()) }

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

// start returns a function that plays so many requests, and waits for their answers.
func (traffic traffic) start(t testing.TB) (play func(requests int)) {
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
	return play
}

// It is not parallel, since it counts the allocations of the whole process.
func TestRequestsKeepToTheirBudgetsOfAllocations(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector allocates, and empties pools")
	}
	for _, traffic := range traffics {
		t.Run(traffic.name, func(t *testing.T) {
			const requests = 2000
			play := traffic.start(t)
			each := testing.AllocsPerRun(1, func() { play(requests) }) / requests
			if t.Logf("%.1f allocations", each); each > traffic.budget {
				t.Errorf("the budget is %v", traffic.budget)
			}
		})
	}
}

// BenchmarkRequest measures all that five hosts do for a request.
func BenchmarkRequest(b *testing.B) {
	for _, traffic := range traffics {
		b.Run(traffic.name, func(b *testing.B) {
			play := traffic.start(b)
			b.ReportAllocs()
			b.ResetTimer()
			play(b.N)
			b.StopTimer()
		})
	}
}
