package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// etcd's Go client renews a lease of 2 s up to 1.17 s after the last answer, and may give it up 2 s after that answer.
// A third of the time between is left for the connection, and for the check under Auth.
const (
	renewsAfter   = 1170 * time.Millisecond
	renewalWithin = (2*time.Second - renewsAfter) * 2 / 3
)

func TestNoFloodOfBatchesDelaysARenewalUntilItsClientGivesUp(t *testing.T) {
	t.Parallel()
	all := plan.Nodes{1, 2, 3}
	renewThroughAFlood(t, plan.Layout{Protocol: plan.Rowaa, Leader: 1, Replicas: all, Voters: all, Readers: all})
}

func TestNoFloodOfBatchesDelaysARenewalAtANodeThatIsNoReader(t *testing.T) {
	t.Parallel()
	all := plan.Nodes{1, 2, 3}
	renewThroughAFlood(t, plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: all, Voters: all})
}

// renewThroughAFlood sends batches to the leases' own group, at nodes that can write about 1,100 a second, as real ones with
// one core do. The renewals all take the event loop, as they do without a permit.
func renewThroughAFlood(t *testing.T, layout plan.Layout) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	const workers = 3000
	s := newScript(t, 1, 1, 1)
	s.scenario.fullSize = true // the witness is not told of these writes
	s.aim(keyName(0), layout)
	s.publish(func(next *membership.View) { next.Leases = true })
	s.sleep(3 * time.Second)
	ts := &tenants{cluster: s.cluster, reaping: make(map[*process]bool), tasks: tasks{all: make(map[*task]bool)}}
	defer func() {
		ts.stopped = true
		ts.tasks.stop()
	}()
	ts.startReapers()
	var renewals Tally
	for id := range int64(30) {
		n := taskNode{&ts.tasks, s.machines[id%3].process, &ts.stopped}
		ts.tasks.start(func() { s.keepAlive(n, id+1, &renewals) })
		s.sleep(40 * time.Millisecond)
	}
	s.sleep(2 * time.Second)
	renewals, s.scenario.cpuCost = Tally{}, 4
	written := s.floodWithBatches(workers)
	s.sleep(4 * time.Second)
	t.Logf("%d batches were written, and the slowest of %d renewals took %v", *written, renewals.Operations, renewals.Longest)
	if renewals.Longest > renewalWithin || renewals.Operations < 60 {
		t.Error("a renewal was so slow that its client might give up the lease")
	}
	if *written < 1000 {
		t.Error("there was no flood")
	}
}

// keepAlive grants a lease of 2 s, and renews it as late as etcd's client does, until the run is over.
func (s *script) keepAlive(n taskNode, id int64, renewals *Tally) {
	_, _, err := ttl.Grant(n, ttl.Lease{ID: id, TTL: 2})
	for err == nil {
		var r ttl.Renewal
		began := s.now
		r, err = n.renew(id)
		if *n.stopped {
			return
		}
		if err == nil && r.TTL == 0 {
			s.t.Errorf("lease %d has ended", id)
		}
		renewals.add(Tally{Operations: 1, Total: s.now - began, Longest: s.now - began})
		n.Sleep(renewsAfter)
	}
	s.t.Errorf("lease %d: %v", id, err)
}

// floodWithBatches starts workers that each send one batch of 64 puts after another, and counts those that are written.
func (s *script) floodWithBatches(workers int) (written *int) {
	written = new(int)
	var send func(p *process)
	send = func(p *process) {
		batch, first := new(kv.Txn), 64*s.IntN(2)
		for row := range 64 {
			batch.Then = append(batch.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), "/", first+row))})
		}
		p.enqueue(batch, 0, func() {}, func(_ kv.Result, err error) {
			pause := s.between(time.Second, 2*time.Second)
			if err == nil {
				*written, pause = *written+1, 0
			}
			s.after(pause, func() { send(p) })
		})
	}
	for i := range workers {
		send(s.machines[i%len(s.machines)].process)
	}
	return written
}
