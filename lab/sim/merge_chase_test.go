package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Every node has two replicas. A group moves onto its left neighbour's nodes in order to merge, which leaves those with
// three and its own with one. However long the merge then takes, the neighbour must not be moved to even that out: the
// group would have to follow, and so on for ever.
func TestAMergeCatchesUpWithANeighbourThatKeepsMoving(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 2, 2)
	s.move(0, 3, 1, 5)
	others := plan.Nodes{2, 4, 6}
	s.aim(keys.System.Start, plan.Layout{Protocol: plan.Quorum, Leader: 4, Replicas: others, Voters: others})
	s.cutAt(1)
	s.cutAt(2)
	s.expect(5*time.Second, s.inPlace)
	s.move(1, 6, 2, 4)
	s.control()
	_, before := s.leaderOf(keyName(0))

	s.after(6*time.Second, s.drop(mergeOffers))
	p, outcome := s.byID[1].process, errors.New("the merge has not ended")
	p.merge(keyName(1), func(err error) { outcome = err })
	s.expect(12*time.Second, func() error {
		m, goal := s.leaderOf(keyName(0))
		if m != nil && s.leaders()[keyName(1)] != nil && !slices.Equal(goal.Replicas, before.Replicas) {
			t.Fatalf("the neighbour is being moved from %v to %v", before.Replicas, goal.Replicas)
		}
		return outcome
	})
}
