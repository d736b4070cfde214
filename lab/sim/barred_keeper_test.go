package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// barNode1 sets a policy that leaves out node 1's site, and has both halves of a split at key 2 aim for nodes 2 and 3.
// It returns the obstacle that node 1 is still in one.
func (s *script) barNode1() (left func() error) {
	s.tell(func(next *membership.View) {
		next.Policies = next.Policies.With(policy.Policy{Sites: []plan.Site{next.SiteOf(2), next.SiteOf(3)}})
	})
	rest := plan.Nodes{2, 3}
	for _, key := range []int{0, 2} {
		s.aim(keyName(key), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: rest, Voters: rest})
	}
	return func() error {
		for _, key := range []int{0, 2} {
			for _, r := range s.byID[3].process.host.Replicas() {
				if state := r.State(); state.Span.Contains(keyName(key)) && state.Plan.Replicas.Has(1) {
					return fmt.Errorf("node 1 is in the group of key %d", key)
				}
			}
		}
		for _, r := range s.byID[1].process.host.Replicas() {
			if r.State().ID != plan.SystemGroup {
				return errors.New("node 1 still has a replica")
			}
		}
		return nil
	}
}

// Node 1 has missed a split, so it tells the right half that it has no replica.
func TestTheLastCopyBehindASplitStaysInABarredSite(t *testing.T) {
	t.Parallel()
	for _, until := range []string{"it is fetched", "it expires"} {
		t.Run("until "+until, func(t *testing.T) {
			t.Parallel()
			s, first, mend := withKeeperBehindASplit(t)
			s.boot(s.byID[1], false)
			s.sleep(2 * time.Second)
			left := s.barNode1()
			s.sleep(time.Second)
			s.network.censor(func(to *machine, m wire.Message) bool {
				if to.disk.id == 1 && is[*wire.Chunk](m) {
					t.Error("node 1 is sent a snapshot")
				}
				return false
			})
			s.sleep(5 * time.Second)
			s.put(3, 0, bound)
			s.put(3, 2, bound)
			s.expectVersion(s.startReadAt(3, 2, first))
			if b := s.leaders()[keyName(2)].Blocker(); !b.Equal(plan.Blocker{Kind: plan.History, Nodes: plan.Nodes{1}}) {
				t.Errorf("the right half waits for %+v", b)
			}
			if until == "it expires" {
				s.tell(func(next *membership.View) { next.GCPins = nil })
				s.expect(retention+3*bound, left)
				return
			}
			mend()
			s.expect(5*bound, left)
			s.expectVersion(s.startReadAt(3, 2, first))
		})
	}
}

// The right half cannot tell a node that has missed its split from one that has nothing.
func TestAnEmptyNodeInABarredSiteIsSentNoSnapshotWhileItStaysForHistory(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	s.move(0, 2)
	s.put(1, 0, bound)
	first := s.overwrite(2)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{2}, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	send := s.withholdSnapshots(1)
	s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: plan.Nodes{1, 2, 3}, Voters: plan.Nodes{2, 3}})
	s.sleep(2 * time.Second)
	left := s.barNode1()
	s.sleep(time.Second)
	send()
	s.sleep(3 * time.Second)
	for _, r := range s.byID[1].process.host.Replicas() {
		if r.State().ID != plan.SystemGroup {
			t.Errorf("node 1 has been sent %v", r.State().Span)
		}
	}
	mend()
	s.expect(5*bound, left)
	s.expectVersion(s.startReadAt(3, 2, first))
}

// Node 1 has the only copy of some history, and a snapshot leaves that below a gap. It is given nothing to fill the gap
// with, so the others must fetch from below it.
func TestHistoryBelowAGapIsFetchedFromABarredSite(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	s.move(0, 1)
	s.put(1, 0, bound)
	first := s.overwrite(2)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1}, 2, 3)
	s.quorum(3, 1, 2)
	s.sleep(time.Second)
	s.put(3, 0, bound)
	s.sleep(time.Second)
	heal := s.sever(1)
	s.outrunLog(3, 0)
	s.outrunLog(3, 0)
	s.sleep(5 * time.Second)
	s.tuning.knobs.AssumeThin = 1 << 1
	heal()
	s.sleep(3 * time.Second)
	s.tuning.knobs.AssumeThin = 0
	if s.gcThresholdOf(1) <= s.gcThresholdOf(3) || s.fetched(1, first)() != nil || s.fetched(3, first)() == nil {
		t.Fatal("node 1 does not have the only copy below a gap")
	}
	left := s.barNode1()
	s.sleep(time.Second)
	s.network.censor(func(to *machine, m wire.Message) bool {
		if page, ok := m.(*wire.HistoryPage); ok && to.disk.id == 1 && page.Query.Group != plan.SystemGroup && len(page.Data) > 0 {
			t.Error("node 1 is sent history")
		}
		return false
	})
	mend()
	s.expect(5*bound, left)
	s.expectVersion(s.startReadAt(3, 2, first))
}
