package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/closing"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readpool"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
)

// A busyNode forks every step, grants any ceiling, and takes nothing from its shard but promises.
type busyNode struct {
	Host
	publisher *closing.Publisher
}

func (n *busyNode) Promise(id plan.GroupID, p closing.Promise) { n.publisher.Promise(id, p) }

func (*busyNode) Ceiling(plan.Session, plan.Nodes, ...uint32) kv.Revision { return clock.MaxReading }

func (*busyNode) Spread() bool { return true }

func (*busyNode) Fork(tasks, _ int, run func(task int)) {
	for task := range tasks {
		run(task)
	}
}

// idleReplica returns a replica that asks for nothing, so that a test can write its output.
func idleReplica(t *testing.T, sh *Shard, id plan.GroupID) *localReplica {
	state := group.New(id, keys.Users, plan.Quorum, 1)
	log, err := sh.logs.Open(id, state.Applied)
	if err != nil {
		t.Fatal(err)
	}
	rep := &localReplica{shard: sh, rand: rand.New(rand.NewPCG(1, 1))}
	rep.replica, err = replica.Open(replica.Config{Node: &sh.view.Node, Around: rep, Rand: rep.rand, State: state, Log: log})
	if err != nil {
		t.Fatal(err)
	}
	rep.handler = serve.NewHandler(&serve.Node{Node: &sh.view.Node, Admission: sh.admission}, rep.replica)
	rep.replica.Output().Reset()
	return rep
}

// Within one step a leader closes far ahead, then less far, and is deposed. It may have served a read under each promise,
// so the bound that its successor is told must cover them all.
func TestAForkedStepStopsAtEachNewPromise(t *testing.T) {
	const furthest = 100 * time.Millisecond
	view, node := envtest.NewNode().Node, new(busyNode)
	c := view.Clock.(*clock.Clock)
	view.Leases, node.publisher = readlease.New(view.Self, c, nil), closing.NewPublisher(c, node, 1)
	sh := &Shard{
		view: View{Node: view, Threads: node}, host: node, logs: new(raftlog.Writer), admission: admission.New(c, view.Knobs),
		out: outbox.New(outbox.Config{Self: view.Self, Clock: c}), replicas: new(replicaSet), reads: new(readpool.Pool[*localReplica]),
	}
	terms := &closing.Terms{Session: 1, Quorums: []plan.Nodes{{1}}}
	promises := []closing.Promise{{Running: true, Ahead: furthest, Terms: terms}, {Running: true, Ahead: furthest / 10, Terms: terms}, {}}
	made := make(map[*localReplica]int)
	sh.step([]*localReplica{idleReplica(t, sh, 7), idleReplica(t, sh, 8)}, 2, func(rep *localReplica) {
		for made[rep] < len(promises) {
			out := rep.replica.Output()
			out.Promise, out.Promised = promises[made[rep]], true
			if made[rep]++; !rep.settle() {
				return
			}
		}
	}, Task{})
	if bound, closed := node.publisher.Bound(), c.Reading()+clock.Revisions(furthest); bound < closed {
		t.Errorf("the node's bound is %d, but a leader has closed %d", bound, closed)
	}
}

// A newCommand is one that somebody has added, with no thought of forked steps.
type newCommand struct{ group.Command }

func TestOnlyListedCommandsAreAppliedInAForkedStep(t *testing.T) {
	view := envtest.NewNode().Node
	sh := &Shard{view: View{Node: view}, logs: new(raftlog.Writer), forked: true}
	if !idleReplica(t, sh, 7).mayApply(&replica.Entry{Entry: group.Entry{Command: new(group.Write)}}) {
		t.Error("a write is left to the loop")
	}
	if idleReplica(t, sh, 8).mayApply(&replica.Entry{Entry: group.Entry{Command: newCommand{}}}) {
		t.Error("a command that is on no list is applied beside other replicas")
	}
}

func TestAForkedStepCannotChangeTheNode(t *testing.T) {
	view, node := envtest.NewNode().Node, new(busyNode)
	node.publisher = closing.NewPublisher(view.Clock.(*clock.Clock), node, 1)
	sh := &Shard{view: View{Node: view, Threads: node}, host: node, logs: new(raftlog.Writer)}
	replicas, changed := []*localReplica{idleReplica(t, sh, 7), idleReplica(t, sh, 8)}, false
	defer func() {
		if recover() == nil || changed {
			t.Error("a replica has changed the node from another thread")
		}
	}()
	sh.step(replicas, 2, func(rep *localReplica) {
		sh.host.Promise(rep.state().ID, closing.Promise{})
		changed = true
	}, Task{})
}
