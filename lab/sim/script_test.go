package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// What a seed does changes with every change to the protocol, so the bugs that seeds have found are
// pinned here by scripts. journal/bugs.md tells of each.

// A script drives a cluster step by step. Nodes are numbered from 1, site by site, and node 1 founds it.
type script struct {
	*operator
	t       testing.TB
	clients *clients
}

func newScript(t *testing.T, sites ...int) *script {
	return startScript(t, newWorld(1, nil), sites, func(_, _ int) time.Duration { return 40 * time.Millisecond })
}

// A starter is newScript, or the like.
type starter func(t *testing.T, sites ...int) *script

// withAndWithoutLag plays a story twice. The second time its reads get no help from the clocks.
func withAndWithoutLag(t *testing.T, story func(*testing.T, starter)) {
	story(t, newScript)
	story(t, func(t *testing.T, sites ...int) *script {
		s := newScript(t, sites...)
		s.scenario.readLag = readLag
		return s
	})
}

// startScript is newScript in a given world, with a given round trip between each two sites.
func startScript(t testing.TB, w *world, sites []int, rtt func(from, to int) time.Duration) *script {
	scene := &scenario{sites: sites, keys: 4, segmentBytes: 16 << 10, logBytes: 1 << 10}
	for from := range sites {
		scene.rtt = append(scene.rtt, make([]time.Duration, len(sites)))
		for to := range sites {
			scene.rtt[from][to] = rtt(from, to)
			if from == to {
				scene.rtt[from][to] = time.Millisecond
			}
		}
	}
	c := newCluster(w, scene)
	closeAfter(t, c)
	s := &script{&operator{c}, t, newClients(c)}
	for _, m := range c.machines {
		c.boot(m, m.index == 0)
	}
	s.expect(5*time.Second, s.settled)
	s.systemOn(s.usualSystemVoters()...)
	return s
}

// closeAfter closes a cluster when its test ends, and lets go of it. Package testing keeps a parallel test's cleanups
// until its parent ends, which would keep every script's cluster in the heap.
func closeAfter(t testing.TB, c *cluster) {
	t.Cleanup(func() {
		c.close()
		c = nil
	})
}

// usualSystemVoters returns as many nodes of each site as the controller would give the system group.
func (s *script) usualSystemVoters() (voters plan.Nodes) {
	sites, perSite := s.scenario.sites, 1
	if len(sites) == 1 && sites[0] >= 5 {
		perSite = 5
	} else if slices.Min(sites) >= 3 {
		perSite = 3
	}
	for site := range sites {
		nodes := s.members.In(s.scenario.siteName(site))
		voters = append(voters, nodes[:min(perSite, len(nodes))]...)
	}
	return voters
}

// systemOn moves the system group to some voters, of which the first leads.
func (s *script) systemOn(nodes ...plan.NodeID) {
	s.t.Helper()
	voters := plan.NewNodes(nodes...)
	s.aim(keys.System.Start, plan.Layout{Protocol: plan.Quorum, Leader: nodes[0], Replicas: voters, Voters: voters})
	s.sleep(time.Millisecond)
	s.expect(15*time.Second, s.settled)
}

// dataReplicas returns a node's replicas of users' keys.
func (s *script) dataReplicas(id plan.NodeID) []*replica.Replica {
	return slices.DeleteFunc(s.byID[id].process.hosted(), func(r *replica.Replica) bool { return r.State().ID == plan.SystemGroup })
}

// putOnceServing is put through a node that may be refusing clients for now. The limit includes the wait for that to end.
func (s *script) putOnceServing(through plan.NodeID, key int, limit time.Duration) {
	s.t.Helper()
	end := s.now + limit
	s.expect(limit, func() error { return s.serve([]*machine{s.byID[through]}) })
	s.put(through, key, end-s.now)
}

func (s *script) expect(limit time.Duration, obstacle func() error) {
	s.t.Helper()
	if !s.await(limit, obstacle) {
		s.t.Fatal(s.failure)
	}
}

// move takes the group of a key to a layout in which every replica votes and reads, and the first leads.
func (s *script) move(key int, nodes ...plan.NodeID) {
	s.t.Helper()
	all := plan.NewNodes(nodes...)
	s.aim(keyName(key), plan.Layout{Protocol: plan.Rowaa, Leader: nodes[0], Replicas: all, Voters: all, Readers: all})
	s.sleep(time.Millisecond)
	s.expect(5*time.Second, s.inPlace)
}

func (s *script) order(start func(done func(error))) {
	s.t.Helper()
	outcome := errors.New("the order has not been carried out")
	s.byID[1].process.input(func() { start(func(err error) { outcome = err }) })
	s.expect(5*time.Second, func() error { return outcome })
}

func (s *script) cutAt(key int) {
	s.t.Helper()
	s.mustSplit(keyName(key))
}

func (s *script) put(through plan.NodeID, key int, limit time.Duration) {
	s.t.Helper()
	o := s.clients.workload.blank()
	o.then = []step{s.clients.workload.put(o, key)}
	s.clients.send(s.byID[through].process, o, func() {})
	s.expect(limit, s.clients.idle)
	if o.err != nil {
		s.t.Fatal(o)
	}
}

func TestASiteIsLostWhileItHasTwoOfFourReplicas(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 1, 1)
	s.move(0, 3, 1, 4)
	voters := plan.Nodes{1, 3, 4}
	s.aim(keyName(0), plan.Layout{
		Protocol: plan.Rowaa, Leader: 3, Replicas: voters.With(2), Voters: voters, Readers: voters,
	})
	s.sleep(2 * time.Second)
	s.crash(s.byID[1])
	s.crash(s.byID[2])
	s.put(4, 0, bound)
}

func TestAVoterThatSkippedASplitStillVotes(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.skipSplitAndLoseLeader(s.sever(3))
	s.put(2, 3, bound)
}

// After a restart, node 3 cannot tell whether it never had the right half or has forgotten it.
func TestARestartedVoterThatSkippedASplitWaitsOnlyForTheVoterThatIsDown(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.crash(s.byID[3])
	s.skipSplitAndLoseLeader(func() { s.boot(s.byID[3], false) })
	s.sleep(10 * time.Second)
	if s.leaders()[keyName(2)] != nil {
		t.Error("the right half has a leader, by the vote of a node whose disk may be old")
	}
	s.boot(s.byID[1], false)
	s.sleep(bound)
	s.put(2, 3, bound)
}

// skipSplitAndLoseLeader splits while node 3 is away, has it catch up with the left half alone, and crashes node 1.
func (s *script) skipSplitAndLoseLeader(comeBack func()) {
	s.cutAt(2)
	for range 10 { // more log than is kept for node 3
		s.put(1, 0, bound)
	}
	rightHalf := func(to *machine, m wire.Message) bool { // so that it is never offered
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() > plan.FirstGroup && to.disk.id == 3
	}
	mend := s.network.censor(rightHalf)
	comeBack()
	s.expect(5*time.Second, func() error {
		replicas := s.dataReplicas(3)
		if len(replicas) != 1 || replicas[0].State().Span.End != keyName(2) {
			return errors.New("node 3 does not have the left half alone")
		}
		return nil
	})
	s.crash(s.byID[1])
	mend()
}

func TestAReplicaThatMissedItsRemovalGoes(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 1, 1)
	voters := plan.Nodes{1, 3, 4}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: voters.With(2), Voters: voters})
	s.sleep(time.Second)
	s.expect(5*time.Second, s.settled)
	mend := s.drop(allBut(heartbeats), 2)
	s.move(0, 1, 3, 4)
	s.sleep(time.Second)
	mend()
	s.expect(10*time.Second, s.settled)
}

func TestAnEvictedLeaderReadsAgainInItsIdleGroups(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.cutAt(2)
	s.expect(5*time.Second, s.inPlace)
	s.move(3, 2, 1, 3)
	cut := &linkFault{lanes: allLanes, loss: 1}
	mend := s.network.disturb(cut, func(from, to int) bool { return from == 0 || to == 0 })
	s.after(1200*time.Millisecond, mend)
	s.put(2, 3, bound)
	s.sleep(time.Second)
	s.expect(10*time.Second, s.settled)
}

func TestNeighboursOnDifferentNodesMerge(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 2)
	s.move(0, 1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.inPlace)
	s.move(3, 4, 1, 2)
	s.mustMerge(keyName(3))
	s.expect(5*time.Second, s.settled)
	if span := s.leaders()[keys.Users.Start].State().Span; span != keys.Users {
		t.Errorf("the first group has only %v", span)
	}
}

func TestADrainingVoterStaysUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 2)
	s.move(0, 1, 2, 3)
	s.scenario.controlled = true
	for _, m := range s.machines {
		s.crash(m)
	}
	for _, id := range []plan.NodeID{1, 2, 3} {
		s.boot(s.byID[id], false)
	}
	s.sleep(5 * time.Second)
	next := s.nextMembership()
	next.Members[2].Standing = membership.Draining
	s.byID[1].process.learn(next)
	s.sleep(5 * time.Second)
	if _, goal := s.leaderOf(keyName(0)); !goal.Voters.Has(3) {
		t.Errorf("the goal is %v, which would not survive the loss of a site", goal)
	}
}

func TestACoordinatorThatWasCutOffClearsItsLocks(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	late := &linkFault{lanes: allLanes, holds: true}
	mend := s.network.disturb(late, func(from, to int) bool { return from == 2 || to == 2 })
	s.sleep(900 * time.Millisecond)
	// Its prepares arrive once it has given up, but before anybody else has cause to evict it.
	o := s.clients.workload.blank()
	o.then = []step{s.clients.workload.put(o, 0), s.clients.workload.put(o, 3)}
	s.clients.send(s.byID[3].process, o, mend)
	s.expect(bound, s.clients.idle)
	s.sleep(100 * time.Millisecond)
	s.put(2, 0, bound/2)
}

func TestASiteIsNotGivenTwoOfFourVotes(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 1, 1)
	s.move(0, 3, 1, 4)
	s.scenario.sturdy = true // from their next boot, the nodes heed the default policy
	for _, m := range s.machines {
		s.crash(m)
		s.boot(m, false)
	}
	s.expect(10*time.Second, s.settled)
	all := plan.Nodes{1, 2, 3, 4}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Rowaa, Leader: 3, Replicas: all, Voters: all, Readers: all})
	s.sleep(2 * time.Second)
	s.crash(s.byID[1])
	s.crash(s.byID[2])
	s.put(4, 0, bound)
}
