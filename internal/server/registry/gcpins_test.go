package registry

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

func TestNoPinTakesAnothersPlace(t *testing.T) {
	n, g := found(t, policy.Policy{})
	for _, kind := range []uint64{membership.ForNextBackup, 0} {
		var err error
		var accepted uint64
		for ; accepted < 1000; accepted++ {
			pin := membership.GCPin{ID: kind | (accepted + 1), Revision: kv.Revision(accepted + 1), Until: 5000}
			if err = g.SetGCPin(t.Context(), pin, 2000); err != nil {
				break
			}
			if kept := n.Membership().LowerToPins(2000, 2000); kept != 1 {
				t.Fatalf("after %d more pins, history is kept only from revision %d", accepted, kept)
			}
		}
		if wantRefusal(t, err, "wait for"); accepted < 16 {
			t.Errorf("only %d pins were accepted", accepted)
		}
	}
	if err := g.SetGCPin(t.Context(), membership.GCPin{ID: membership.ForNextBackup | 1, Revision: 1999, Until: 6000}, 2000); err != nil {
		t.Errorf("a destination cannot move its own pin: %v", err)
	}
}

func TestADestinationsPinNeverGoesBack(t *testing.T) {
	n, g := found(t, policy.Policy{})
	const now = 100
	for _, step := range []struct{ revision, until, kept kv.Revision }{
		{20, 500, 20},
		{10, 500, 20},
		{10, now, 20}, // a slower backup that keeps no history
		{30, 500, 30},
		{40, now, now},
	} {
		err := g.SetGCPin(t.Context(), membership.GCPin{ID: membership.ForNextBackup | 1, Revision: step.revision, Until: step.until}, now)
		if kept := n.Membership().LowerToPins(now, now); err != nil || kept != step.kept {
			t.Errorf("after %+v history is kept from %d (%v)", step, kept, err)
		}
	}
}
