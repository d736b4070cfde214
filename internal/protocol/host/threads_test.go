package host_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Fork implements host.Env, with a goroutine for each task.
func (n *node) Fork(_, tasks int, run func(task int)) {
	var all sync.WaitGroup
	for task := range tasks {
		all.Go(func() { run(task) })
	}
	all.Wait()
}

// threaded returns three nodes that use several threads, and all vote and read in one group.
func threaded(t *testing.T) *cluster {
	c := &cluster{t: t, threads: 4}
	c.start([]string{"a", "b", "c"}, defaultConfig())
	all := plan.Nodes{1, 2, 3}
	c.layOut(plan.Layout{Protocol: plan.Rowaa, Leader: 1, Replicas: all, Voters: all, Readers: all})
	return c
}

// Each node writes to two groups at once and reads both back, while those split.
func TestReplicasRunOnSeveralThreads(t *testing.T) {
	t.Parallel()
	const rounds, rows = 6, 20
	c, open := threaded(t), 0
	for round := 1; round <= rounds; round++ {
		for _, n := range c.nodes {
			n.do(func() {
				open++
				n.host.Split(keys.User(fmt.Sprintf("%02d", 6*round+int(n.id))), func(err error) { c.must(err); open-- })
				for row := range rows {
					a, b := fmt.Sprintf("%02d/%d", row, n.id), fmt.Sprintf("%02d/%d", rows+row, n.id)
					read := &kv.Txn{Then: []kv.Op{{Span: keys.Point(keys.User(a))}, {Span: keys.Point(keys.User(b))}}}
					open++
					n.host.Submit(nil, putOf(round, a, b), func(_ kv.Result, err error) {
						c.must(err)
						n.host.Submit(nil, read, func(result kv.Result, err error) {
							c.must(err)
							open--
							for i := range 2 {
								if r := result.Ops[i].Records; len(r) != 1 || r[0].Version != int64(round) || len(r[0].Value) != round {
									t.Errorf("after write %d of %s and %s, a read finds %v", round, a, b, r)
								}
							}
						})
					})
				}
			})
		}
		if !c.until(time.Minute, func() bool { return open == 0 }) {
			t.Fatalf("%d requests have no answer", open)
		}
	}
}

func TestAMessageInAnInboxDoesNotOutliveItsSendersBoot(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		n := threaded(t).nodes[2]
		replica := n.host.Replicas()[0]
		term, boot := replica.Term()+10, wire.Boot{Nonce: 2, Start: 1 << 30}
		n.do(func() {
			message := &wire.Raft{Group: replica.State().ID, Type: uint8(raftpb.MsgApp), Term: term}
			n.host.Receive(2, &wire.Packet{Boot: boot, Messages: []wire.Message{message}})
			if restarts {
				boot.Nonce++
			}
			n.host.Receive(2, &wire.Packet{Boot: boot})
		})
		if taken := replica.Term() >= term; taken == restarts {
			t.Errorf("the sender restarts: %v; the replica takes its message: %v", restarts, taken)
		}
	}
}
