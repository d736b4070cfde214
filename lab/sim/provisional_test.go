package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// founding returns a cluster that is to have one node in each of so many sites. Only its founder has started.
func founding(t *testing.T, sites int) *script {
	scene := &scenario{keys: 4, segmentBytes: 16 << 10, logBytes: 1 << 10, controlled: true}
	for from := range sites {
		scene.sites, scene.rtt = append(scene.sites, 1), append(scene.rtt, make([]time.Duration, sites))
		for to := range sites {
			scene.rtt[from][to] = 40 * time.Millisecond
		}
		scene.rtt[from][from] = time.Millisecond
	}
	c := newCluster(newWorld(1, nil), scene)
	closeAfter(t, c)
	for _, m := range c.machines[0].disk.members.Members {
		scene.expected = append(scene.expected, m.Site)
	}
	c.boot(c.machines[0], true)
	return &script{&operator{c}, t, newClients(c)}
}

// withholdSnapshots keeps new replicas from being filled, on the nodes given or else on all.
func (s *script) withholdSnapshots(nodes ...plan.NodeID) (mend func()) {
	return s.drop(snapshotOffers, nodes...)
}

// acknowledged reports whether one write was.
func (s *script) acknowledged(through plan.NodeID) bool {
	o := s.startPuts(through, 0)
	s.expect(time.Minute, s.clients.idle)
	return o.err == nil
}

func TestANewClusterServesOnceItsSitesVote(t *testing.T) {
	t.Parallel()
	s := founding(t, 3)
	mend := s.withholdSnapshots()
	s.boot(s.byID[2], false)
	s.boot(s.byID[3], false)
	s.sleep(time.Minute)
	read := s.startGets(1, 0)
	if s.acknowledged(1) || read.err == nil {
		t.Fatal("the founder serves alone")
	}
	mend()
	s.put(1, 0, 10*time.Second)
	s.crash(s.byID[1])
	s.get(2, 0, bound)
}

func TestANewClusterDoesNotWaitForEverForAMinorityOfItsSites(t *testing.T) {
	t.Parallel()
	s := founding(t, 3)
	s.boot(s.byID[2], false)
	s.sleep(20 * time.Second)
	s.put(1, 0, bound)
}

func TestANewClusterThatIsToSurviveTwoSitesWritesToThree(t *testing.T) {
	t.Parallel()
	s := founding(t, 5)
	mend := s.withholdSnapshots(4, 5)
	for _, m := range s.machines[1:] {
		s.boot(m, false)
	}
	s.sleep(time.Second)
	s.govern(policy.Policy{Survive: policy.SurviveTwoSites})
	s.sleep(time.Minute)
	if s.acknowledged(1) {
		t.Fatal("a write was acknowledged by two voters of three")
	}
	mend()
	s.put(1, 0, 10*time.Second)
}

func TestARecoveredGroupAcknowledgesNoWriteOnOneDisk(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"the other survivor is filled", "it is lost too"} {
		t.Run(outcome, func(t *testing.T) {
			s := governed(t, policy.Policy{Pin: plan.Quorum}, 1, 1, 1, 1, 1)
			s.put(4, 0, bound)
			mend := s.drop(snapshotsOf(func(id plan.GroupID) bool { return id != plan.SystemGroup }))
			spans := s.recoverFrom(s.byID[1], s.byID[2], s.byID[3])
			from := spans[len(spans)-1].From
			if s.acknowledged(from) {
				t.Fatal("a write was acknowledged on one disk, while another site survives")
			}
			s.get(from, 0, bound)
			if mend(); outcome == "it is lost too" {
				s.recoverFrom(s.byID[4+5-from])
			}
			s.put(from, 0, 10*time.Second)
		})
	}
}

// No group gives a site a second voter while it is to survive the loss of one. But here only one site is left.
func TestTheOnlySiteThatIsLeftAcknowledgesNoWriteOnOneDisk(t *testing.T) {
	t.Parallel()
	s := governed(t, policy.Policy{Survive: policy.SurviveSite}, 1, 1, 3)
	s.put(3, 0, bound)
	spans := s.recoverFrom(s.byID[1], s.byID[2])
	from := spans[len(spans)-1].From
	s.put(from, 0, 10*time.Second)
	if voters := s.plan().Voters; len(voters) < 2 {
		t.Fatalf("a write was acknowledged by the voters %v, while three nodes survive", voters)
	}
	s.expectVoters(0, 3, 4, 5)
	s.crash(s.byID[from])
	s.get(plan.Nodes{3, 4, 5}.Without(from)[0], 0, bound)
}

// The goal gives each of the two sites that are left two voters, which the rule forbids. The group splits while it waits.
func TestARecoveredGroupDoesNotWaitForAGoalThatItMayNotReach(t *testing.T) {
	t.Parallel()
	s := governed(t, policy.Policy{Survive: policy.SurviveSite}, 1, 1, 1, 2, 2)
	s.put(4, 0, bound)
	mend := s.drop(snapshotsOf(func(id plan.GroupID) bool { return id != plan.SystemGroup }))
	spans := s.recoverFrom(s.byID[1], s.byID[2], s.byID[3])
	from := spans[len(spans)-1].From
	p := s.byID[from].process
	p.split(keyName(2), func(error) {})
	s.sleep(time.Second)
	o := s.startPuts(from, 3)
	if s.expect(time.Minute, s.clients.idle); o.err == nil || s.leaders()[keyName(2)] == nil {
		t.Fatalf("after the split, which left the groups %v, a write gave %v", len(s.leaders()), o.err)
	}
	mend()
	s.put(from, 0, 10*time.Second)
	s.put(from, 3, 10*time.Second)
}

func TestARecoveredGroupAcknowledgesNoWriteThatItsSitesCannotKeep(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]plan.Nodes{"no site is left": {5, 6, 7}, "one site is left": {6, 7}} {
		t.Run(name, func(t *testing.T) {
			s := governed(t, policy.Policy{}, 1, 1, 1, 1, 1, 1, 1)
			sites := func(ids ...plan.NodeID) (named []plan.Site) {
				for _, id := range ids {
					named = append(named, s.members.SiteOf(id))
				}
				return named
			}
			s.govern(policy.Policy{Sites: sites(5, 6, 7)})
			s.expectVoters(0, 5, 6, 7)
			s.expect(time.Minute, s.settled)
			s.put(1, 0, bound)
			s.loss = newLoss(s.clients)
			for _, id := range lost {
				s.crash(s.byID[id])
				s.byID[id].disk.lost = true
			}
			options := s.givingUp()
			options.AllowEmpty = true
			newNemesis(s.operator, s.clients).recoverAsOperators(options, 1)
			s.sleep(10 * time.Second)
			if s.acknowledged(1) {
				t.Fatalf("a write was acknowledged under the plan %+v", s.plan())
			}
			if spans := s.loss.final.Spans; !spans[len(spans)-1].Confined {
				t.Errorf("the report does not say so: %+v", spans)
			}
			s.members = s.members.Fence(lost)
			s.govern(policy.Policy{Sites: sites(1, 2, 3)})
			s.put(1, 0, 10*time.Second)
			s.expectVoters(0, 1, 2, 3)
		})
	}
}

// loseSitesOfEveryKey destroys the three sites of seven to which all keys are confined.
func loseSitesOfEveryKey(t *testing.T) (s *script, recoverNow func()) {
	s = governed(t, policy.Policy{Sites: []plan.Site{"E", "F", "G"}}, 1, 1, 1, 1, 1, 1, 1)
	s.expectVoters(0, 5, 6, 7)
	s.expect(time.Minute, s.settled)
	s.loss = newLoss(s.clients)
	for _, id := range []plan.NodeID{5, 6, 7} {
		s.crash(s.byID[id])
		s.byID[id].disk.lost = true
	}
	return s, func() {
		options := s.givingUp()
		options.AllowEmpty = true
		newNemesis(s.operator, s.clients).recoverAsOperators(options, 1)
		s.sleep(10 * time.Second)
	}
}

// The inner policy is as new as the disaster, so its keys have no group of their own yet.
func TestARecoveredPrefixDoesNotWaitForTheLostSitesOfItsNeighbour(t *testing.T) {
	t.Parallel()
	s, recoverNow := loseSitesOfEveryKey(t)
	s.govern(policy.Policy{Prefix: keys.Bare(keyName(1)), Sites: []plan.Site{"A", "B", "C"}})
	recoverNow()
	s.put(1, 1, bound)
	s.expectVoters(1, 1, 2, 3)
	if s.acknowledged(1) {
		t.Error("a key whose sites are lost has taken a write")
	}
}

// The rebuilt group has split since, and its first part takes writes.
func TestASecondRecoveryStillNamesTheKeysThatTakeNoWrite(t *testing.T) {
	t.Parallel()
	s, recoverNow := loseSitesOfEveryKey(t)
	s.govern(policy.Policy{Prefix: keys.Bare(keyName(1)), Sites: []plan.Site{"E", "F", "G"}})
	s.govern(policy.Policy{Sites: []plan.Site{"A", "B", "C"}})
	recoverNow()
	s.put(1, 0, bound)
	recoverNow()
	if spans := s.loss.final.Spans; !spans[len(spans)-1].Confined {
		t.Errorf("the report does not say that a prefix is held: %+v", spans)
	}
}
