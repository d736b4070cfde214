package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/shapeshift-kv/shapeshift/lab/chaos"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// seconds is the most that "within seconds" may mean.
const seconds = 5 * time.Second

// backup returns the site and node of a voter that the owned shelf's writes wait for.
func (s *story) backup() (site, node string) {
	var g chaos.Group
	must(s.T, s.await("no replica is moving", timeout, func() (err error) {
		if g, err = s.group(owned); err == nil && len(g.Replicas) != len(s.lab.Sites()) {
			err = fmt.Errorf("the group is %+v", g)
		}
		return err
	}))
	site = g.Voters[slices.IndexFunc(g.Voters, func(site string) bool { return site != owner })]
	node = g.Nodes[slices.Index(g.Replicas, site)]
	s.Logf("%s is a backup of %+v", node, g)
	return site, node
}

func (s *story) votesWithout(site string) func() error {
	return func() error {
		g, err := s.group(owned)
		if err == nil && (slices.Contains(g.Voters, site) || len(g.Voters) != 3) {
			err = fmt.Errorf("the group is %+v", g)
		}
		return err
	}
}

func TestADeadNodeLosesItsVotesAndThenItsReplicas(t *testing.T) {
	t.Parallel()
	s := newStory(t, cluster.Options{NodesPerSite: 2})
	s.tell(func() error {
		site, node := s.backup()
		return s.during(history.Fault{Name: "kill", Nodes: []string{node}},
			on(s.lab.Kill, node),
			s.until("a learner votes", seconds, s.votesWithout(site)),
			s.until("its replicas are rebuilt in its site", timeout, s.whole),
			on(s.lab.Start, node))
	})
}

func TestNodesAreAddedDrainedAndRemoved(t *testing.T) {
	t.Parallel()
	exits := make(chan cluster.Crash, 8)
	s := newStory(t, cluster.Options{OnCrash: func(exit cluster.Crash) { exits <- exit }})
	old := s.lab.Nodes()[slices.IndexFunc(s.lab.Nodes(), func(n cluster.Node) bool { return n.Site == owner })]
	s.tell(func() error {
		added, err := s.lab.AddNode(s.Context(), owner)
		if err == nil {
			err = chaos.Drain(s.Context(), old)
		}
		if err != nil {
			return err
		}
		return s.during(history.Fault{Name: "remove", Nodes: []string{old.Name}},
			func() error {
				return admin(added).Post(s.Context(), "nodes/remove", map[string]string{"name": old.Name})
			},
			s.until("it exits", timeout, func() error {
				if len(exits) != 1 {
					return fmt.Errorf("%d nodes have", len(exits))
				}
				return nil
			}),
			s.until("every group is whole", timeout, s.whole),
			on(s.lab.Wipe, old.Name), on(s.lab.Start, old.Name)) // for its clients' final reads
	})
	if exit := <-exits; exit.Node != old.Name || !strings.HasSuffix(exit.Status, " 0") || len(exits) > 0 {
		t.Error(exit)
	}
}

func TestASiteIsLostForGood(t *testing.T) {
	t.Parallel()
	s := newStory(t, cluster.Options{})
	site, node := s.backup()
	s.tell(func() error {
		return s.during(history.Fault{Name: "lose", Sites: []string{site}},
			on(s.lab.Wipe, site),
			on(s.remove, node),
			s.until("four sites are whole", timeout, s.whole),
			func() error { // and they survive the loss of one more
				f := history.Fault{Name: "kill", Sites: []string{owner}}
				return s.during(f, on(s.lab.Kill, owner), hold, on(s.lab.Start, owner))
			},
			on(s.lab.Start, site),
			s.until("a new fifth site is filled", timeout, s.whole))
	})
}

func TestTwoSitesAreLostAtOnceUnderThatPolicy(t *testing.T) {
	t.Parallel()
	s := newStory(t, cluster.Options{Survive: "two-sites"})
	lost := []string{owner, "genoa"} // the two that an owner's writes reach first
	s.tell(func() error {
		return s.during(history.Fault{Name: "lose", Sites: lost},
			on(s.lab.Wipe, lost...),
			hold,
			on(s.lab.Start, lost...),
			s.until("both are filled again", timeout, s.whole))
	})
}

func TestARollingRestartFailsNothingAndDelaysLittle(t *testing.T) {
	t.Parallel()
	s := newStory(t, cluster.Options{NodesPerSite: 2})
	h := s.tell(func() error {
		for _, n := range s.lab.Nodes() {
			f := history.Fault{Name: "restart", Nodes: []string{n.Name}}
			if err := s.during(f, on(s.lab.Stop, n.Name), on(s.lab.Start, n.Name)); err != nil {
				return err
			}
		}
		return nil
	})
	latencies := map[string][]time.Duration{}
	elsewhere := slices.DeleteFunc(slices.Clone(h.Ops), func(op history.Op) bool {
		return slices.ContainsFunc(h.Faults, func(f history.Fault) bool {
			return f.Nodes[0] == op.Node && op.Return >= f.Start && op.Call <= f.Recovered.Add(history.Bound)
		})
	})
	for _, op := range elsewhere {
		latencies[op.Kind+op.Site] = append(latencies[op.Kind+op.Site], op.Latency())
	}
	for _, all := range latencies {
		slices.Sort(all)
	}
	var longest time.Duration
	for _, op := range elsewhere {
		all := latencies[op.Kind+op.Site]
		delay := op.Latency() - all[len(all)/2]
		longest = max(longest, delay)
		if op.Outcome != history.OK || delay > time.Second {
			t.Errorf("delayed by %v: %.200v", delay, &op)
		}
	}
	t.Logf("the longest delay of %d requests was %v", len(elsewhere), longest)
}

// Nobody else touches these keys, so the locks must go without being run into.
func TestADeadNodesTransactionsAreFinishedByOthers(t *testing.T) {
	t.Parallel()
	const writers = 64
	s := newStory(t, cluster.Options{})
	nodes := s.lab.Nodes()
	victim := nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Site == "singapore" })]
	pair := func(i int) (string, string) { return fmt.Sprint(keys.Shelf(0), i), fmt.Sprint(keys.Shelf(2), i) }

	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	client := dial(t, victim)
	for i := range writers {
		writing.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				a, b := pair(i)
				value := fmt.Sprint(round)
				_, _ = client.Txn(ctx).Then(clientv3.OpPut(a, value), clientv3.OpPut(b, value)).Commit()
			}
		})
	}
	locked := func() error {
		if s.unlocked() == nil {
			return errors.New("there is no lock")
		}
		return nil
	}
	must(t, s.await("locks are held", timeout, locked))
	must(t, s.lab.Kill(victim.Name))
	stop()
	writing.Wait()
	must(t, s.await("no lock is left", seconds, s.unlocked))

	client = dial(t, s.running()[0])
	for i := range writers {
		a, b := pair(i)
		got, err := client.Txn(t.Context()).Then(clientv3.OpGet(a), clientv3.OpGet(b)).Commit()
		must(t, err)
		left, right := got.Responses[0].GetResponseRange().Kvs, got.Responses[1].GetResponseRange().Kvs
		if len(left) != len(right) || (len(left) > 0 && left[0].ModRevision != right[0].ModRevision) {
			t.Errorf("half of a transaction: %v and %v", left, right)
		}
	}
}

func dial(t *testing.T, node cluster.Node) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{node.Client}, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}
