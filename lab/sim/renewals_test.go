package sim

import (
	"errors"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

func TestANearlyFullDiskRefusesGrantsButNoRenewal(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.scenario.fullSize = true // the witness is not told of these writes
	s.quorum(1, 2, 3)
	running, stopped := tasks{all: make(map[*task]bool)}, false
	defer running.stop()
	n := taskNode{&running, s.byID[2].process, &stopped}
	grantAndRenew := func(id int64) (grant, renewal error) {
		waiting := errors.New("they have not ended")
		running.start(func() {
			_, _, grant = ttl.Grant(n, ttl.Lease{ID: id, TTL: 5})
			_, _, renewal = ttl.Renew(n, []*ttl.Lease{{ID: 1}})
			waiting = nil
		})
		s.expect(bound, func() error { return waiting })
		return grant, renewal
	}
	if err := errors.Join(grantAndRenew(1)); err != nil {
		t.Fatal(err)
	}
	s.setFree(3, nearlyFull)
	if grant, renewal := grantAndRenew(2); !errors.Is(grant, kv.ErrNoSpace) || renewal != nil {
		t.Errorf("a grant gave %v, and a renewal %v", grant, renewal)
	}
}
