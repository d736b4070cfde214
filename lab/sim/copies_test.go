package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestALoadIntoAPlacedGroupIsWrittenThreeTimesAndStaysThere(t *testing.T) {
	l := newLoader(t, inOrder, 2, 2, 2, 2, 2)
	l.govern(policy.Policy{Prefix: "row/", Copies: 3})
	placed, first := errors.New("the group has not been placed"), l.byID[1].process
	first.input(func() { first.host.Scatter(inOrder(0), 1, "A", func(err error) { placed = err }) })
	l.expect(20*time.Second, func() error { return placed })
	l.sleep(time.Second)

	var copied int64
	l.drop(where(func(offer *wire.Offer) bool {
		copied += offer.Bytes
		return false
	}))
	groups := len(l.leaders())
	l.load(220, 64, func() {})
	rows := l.rowsOn(1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	whole := slices.DeleteFunc(slices.Clone(rows), func(n int) bool { return n == 0 })
	if !slices.Equal(whole, []int{l.loaded, l.loaded, l.loaded}) || rows[0]+rows[1] == 0 || copied > 1<<20 || len(l.leaders()) != groups {
		t.Errorf("the nodes have %v rows; %d bytes were copied again; %d groups became %d", rows, copied, groups, len(l.leaders()))
	}
}

// The load fills one node of each site after another, so the first soon has far more than the rest.
func TestPlacedGroupsAreLedFromHomeAndALoadThroughThemMovesNothing(t *testing.T) {
	const megabytes = 224
	l := newLoader(t, inOrder, 3, 1, 1, 1, 1)
	l.govern(policy.Policy{Prefix: "row/", Copies: 3})
	first, rows := l.byID[1].process, int(megabytes*1e6/loadedRowBytes)
	for group, home := range []plan.Site{"A", "A", "A", "A", "A", "A", "B"} { // two in a row go to each node
		placed := errors.New("a group has not been placed")
		first.input(func() {
			first.host.Scatter(inOrder(group*rows), uint32(group/2), home, func(err error) { placed = err })
		})
		l.expect(20*time.Second, func() error { return placed })
	}
	for _, r := range l.leaders() {
		if r.State().Span.Contains(inOrder(6*rows)) && r.Leader() != 4 {
			t.Errorf("a group that was placed around B is %s", describeReplica(r))
		}
	}
	var copied int64
	l.drop(where(func(offer *wire.Offer) bool {
		copied += offer.Bytes
		return false
	}))
	if l.load(3*megabytes, 32, func() {}); copied > 1<<20 {
		t.Errorf("%d bytes were copied again, and the nodes have %v rows", copied, l.rowsOn(1, 2, 3))
	}
}

func TestASiteThatStaysDownIsReplacedARangeAtATime(t *testing.T) {
	t.Parallel()
	started := newScript(t, 1, 1, 1, 1, 1)
	started.scenario.repairAfter = 30 * time.Second
	s := fillRanges(started)
	s.tell(func(next *membership.View) {
		next.Policies = next.Policies.With(policy.Policy{Copies: 3, Pin: plan.Owner, PinLeader: "A"})
	})
	var lost plan.NodeID
	inThreeSites := func() error {
		for _, r := range s.leaders() {
			if p := r.State().Plan; r.State().ID != plan.SystemGroup && (len(p.Replicas) != 3 || len(p.Voters) != 3 || p.Replicas.Has(lost)) {
				return fmt.Errorf("a group is %s", describeReplica(r))
			}
		}
		return nil
	}
	s.serveUntil(time.Minute, inThreeSites)
	s.sleep(20 * time.Second)
	groups := s.countGroups()

	lost, s.largestOffer = s.dataReplicas(1)[0].State().Plan.Replicas[1], 0
	s.crash(s.byID[lost])
	if s.sleep(25 * time.Second); s.largestOffer > 0 {
		t.Fatal("a group was copied before the site had been down for long")
	}
	s.serveUntil(2*time.Minute, func() error {
		if s.countGroups() > groups {
			return errors.New("the pieces have not been merged")
		}
		return inThreeSites()
	})
	if s.mostGroups < 3*groups {
		t.Errorf("%d groups were copied as only %d pieces", groups, s.mostGroups)
	}
}
