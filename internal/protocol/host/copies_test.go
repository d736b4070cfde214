package host_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
)

// These tests are of puts that keep a value. Each disk has 1 GiB, and so a reserve of 256 MiB.
const valueBytes, reserve = 100 << 10, 256 << 20

// startThree returns a cluster whose users' group has three voters and is led by the first.
func startThree(t testing.TB) *cluster {
	c, config := &cluster{t: t}, defaultConfig()
	config.Control.Manual, config.AnyLayout = true, true
	c.start([]string{"a", "b", "c"}, config)
	c.until(time.Minute, func() bool { return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.host.Serving() }) })
	n, all := c.nodes[0], plan.Nodes{1, 2, 3}
	goal := plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: all, Voters: all}
	for s := n.inspect(keys.User("k")); !s.Plan.Goal.Equal(goal) || s.Switching || len(s.Live) < 3; s = n.inspect(keys.User("k")) {
		n.do(func() { n.host.SetGoal(keys.User("k"), func(plan.Layout) plan.Layout { return goal }) })
	}
	return c
}

func putOf(bytes int, names ...string) *kv.Txn {
	txn := new(kv.Txn)
	for _, name := range names {
		txn.Then = append(txn.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User(name)), Value: make([]byte, bytes)})
	}
	return txn
}

func keepOf(name string) *kv.Txn {
	return &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User(name)), IgnoreValue: true}}}
}

func (n *node) mustSubmit(txn *kv.Txn) {
	_, err := n.submit(txn, 0)
	n.must(err)
}

func (n *node) setFree(bytes int64) {
	n.do(func() { n.host.SetSpace(host.Space{Total: 1 << 30, Free: bytes}) })
}

func TestACopyCountsAsTheValueThatItWillFind(t *testing.T) {
	for name, grow := range map[string]*kv.Txn{
		"in the log": putOf(valueBytes, "k"), "in a lock": putOf(valueBytes, "k", "z"),
	} {
		t.Run(name, func(t *testing.T) {
			c := startThree(t)
			n := c.nodes[0]
			n.await(func(done func()) { n.host.Split(keys.User("m"), func(err error) { n.must(err); done() }) })
			n.mustSubmit(putOf(1, "k", "z"))
			_ = c.Sleep(time.Second)
			var results []kv.Result
			submit := func(txn *kv.Txn) {
				n.host.SubmitLate(nil, txn, 0, func(r kv.Result, err error) { n.must(err); results = append(results, r) })
			}
			var grown kv.Result
			n.do(func() { n.host.SubmitLate(nil, grow, 0, func(r kv.Result, _ error) { grown = r }) })
			const keeps = 40
			for range keeps {
				n.do(func() { submit(keepOf("k")) })
				_ = c.Sleep(2 * time.Millisecond)
			}
			c.until(5*time.Second, func() bool { return len(results) == keeps && grown.Revision != 0 })
			_ = c.Sleep(time.Second)
			later := slices.DeleteFunc(results, func(r kv.Result) bool { return r.Revision < grown.Revision })
			if len(later) == 0 || n.copied < len(later)*valueBytes {
				t.Errorf("%d puts kept a value of %d bytes, and were counted as %d", len(later), valueBytes, n.copied)
			}
			n.mustSubmit(putOf(5, "k"))
			_ = c.Sleep(time.Second)
			n.copied = 0
			if n.mustSubmit(keepOf("k")); n.copied != 5 {
				t.Errorf("a put that kept a value of five bytes was counted as %d", n.copied)
			}
		})
	}
}

func TestALeaderCopiesNoMoreThanAFollowerHasRoomFor(t *testing.T) {
	c := startThree(t)
	n := c.nodes[0]
	n.mustSubmit(putOf(valueBytes, "k"))
	c.nodes[2].do(func() { c.nodes[2].host.SetSpace(host.Space{Total: 16 << 20, Free: 5 << 20}) })
	_ = c.Sleep(time.Second)
	var err error
	for i := 0; i < 100 && err == nil; i++ {
		_, err = n.submit(keepOf("k"), 0)
	}
	if !errors.Is(err, kv.ErrNoSpace) || n.copied < 1<<20 || n.copied > 5<<19 {
		t.Errorf("with room for 2 MiB, it copied %d bytes and answered %v", n.copied, err)
	}
}

func TestAReplicaThatWasAwayCopiesNoMoreThanItHasRoomFor(t *testing.T) {
	c := startThree(t)
	n, away := c.nodes[0], c.nodes[2]
	n.mustSubmit(putOf(valueBytes, "k"))
	_ = c.Sleep(time.Second)
	away.cutOff = true
	for range 60 {
		n.mustSubmit(keepOf("k"))
	}
	away.setFree(reserve/2 + 1<<20)
	away.cutOff = false
	if _ = c.Sleep(5 * time.Second); away.copied > 1<<20 {
		t.Errorf("with room for 1 MiB, it copied %d bytes", away.copied)
	}
	away.setFree(1 << 30)
	if !c.until(time.Minute, func() bool { return away.host.Serving() && len(n.inspect(keys.User("k")).Live) == 3 }) {
		t.Error("it did not catch up once it had room")
	}
}

func TestARestartDoesNotMakeTheCopiesAgain(t *testing.T) {
	c := startThree(t)
	n := c.nodes[0]
	n.mustSubmit(putOf(valueBytes, "k"))
	for range 60 {
		n.mustSubmit(keepOf("k"))
	}
	n.must(n.store.Flush()) // as when a memtable is full
	n.crash()
	n.copied = 0
	if n.boot(false); n.copied > 1<<20 {
		t.Errorf("it copied %d bytes again", n.copied)
	}
}

// An entry that no majority has room for would be in the way of the deletes that could make some.
func TestALeaderThatIsCutOffCopiesNoMoreThanTheOthersHaveRoomFor(t *testing.T) {
	for away := 250 * time.Millisecond; away < 2*time.Second; away += 250 * time.Millisecond {
		t.Run(away.String(), func(t *testing.T) {
			c := startThree(t)
			n := c.nodes[0]
			n.mustSubmit(putOf(1<<20, "k"))
			for _, other := range c.nodes[1:] {
				other.do(func() { other.host.SetSpace(host.Space{Total: 64 << 20, Free: 20 << 20}) })
			}
			cut := func(off bool) {
				for _, n := range c.nodes {
					n.cutOff = off
				}
			}
			_ = c.Sleep(time.Second)
			cut(true)
			_ = c.Sleep(away)
			n.do(func() {
				for range 30 {
					n.host.SubmitLate(nil, keepOf("k"), 0, func(kv.Result, error) {})
				}
			})
			_ = c.Sleep(time.Second)
			cut(false)
			_ = c.Sleep(15 * time.Second)
			n.mustSubmit(&kv.Txn{Then: []kv.Op{{Kind: kv.OpDelete, Span: keys.Point(keys.User("k"))}}})
		})
	}
}

// Each node's share of the room is then less than one request.
func TestALargeClusterTakesLargeRequestsOnEmptyDisks(t *testing.T) {
	const members, large = 1000, 1400 << 10
	keepAll := new(kv.Txn)
	names := []string{"k1", "k2", "k3", "k4"}
	for _, name := range names {
		keepAll.Then = append(keepAll.Then, keepOf(name).Then...)
	}
	for name, test := range map[string]struct {
		disk int64
		txn  *kv.Txn
	}{"a put on 1 GiB": {1 << 30, putOf(large, "k")}, "copies on 1 TiB": {1 << 40, keepAll}} {
		t.Run(name, func(t *testing.T) {
			c := startThree(t)
			n := c.nodes[0]
			for _, name := range names {
				n.mustSubmit(putOf(large, name))
			}
			view := &membership.View{Revision: n.members.Revision + 1, Members: slices.Clone(n.members.Members)}
			for id := plan.NodeID(4); id <= members; id++ { // they are down, and hold nothing
				view.Members = append(view.Members, membership.Member{ID: id, Name: fmt.Sprint("n", id), Site: "d", Slot: clock.Slot(id)})
				c.nodes = append(c.nodes, &node{cluster: c, id: id})
			}
			for _, n := range c.running() {
				n.do(func() {
					n.host.SetMembership(view)
					n.host.SetSpace(host.Space{Total: test.disk, Free: test.disk})
				})
			}
			_ = c.Sleep(time.Second)
			for range 2 {
				n.mustSubmit(test.txn)
			}
		})
	}
}
