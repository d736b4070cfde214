package host_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
)

// These tests are of puts that keep a value. Each disk has 1 GiB, and so a reserve of 256 MiB.
const valueBytes, reserve = 100 << 10, 256 << 20

// startThree returns a cluster whose users' group has three voters and is led by the first.
func startThree(t *testing.T) *cluster {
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
