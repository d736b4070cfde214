package registry

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

func TestNoPinTakesAnothersPlace(t *testing.T) {
	n, g := found(t, policy.Policy{})
	for _, kind := range []uint64{membership.ForNextBackup, 0} {
		var err error
		var accepted uint64
		for ; accepted < 1000; accepted++ {
			pin := membership.Hold{ID: kind | (accepted + 1), Revision: kv.Revision(accepted + 1), Until: 5000}
			if err = g.SetBackupHold(t.Context(), pin, 2000); err != nil {
				break
			}
			if kept := n.Membership().LowerToHolds(2000, 2000); kept != 1 {
				t.Fatalf("after %d more pins, history is kept only from revision %d", accepted, kept)
			}
		}
		if wantRefusal(t, err, "wait for"); accepted < 16 {
			t.Errorf("only %d pins were accepted", accepted)
		}
	}
	if err := g.SetBackupHold(t.Context(), membership.Hold{ID: membership.ForNextBackup | 1, Revision: 1999, Until: 6000}, 2000); err != nil {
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
		err := g.SetBackupHold(t.Context(), membership.Hold{ID: membership.ForNextBackup | 1, Revision: step.revision, Until: step.until}, now)
		if kept := n.Membership().LowerToHolds(now, now); err != nil || kept != step.kept {
			t.Errorf("after %+v history is kept from %d (%v)", step, kept, err)
		}
	}
}

const testRetention = time.Minute

var anybody = membership.Holder{Root: true}

func request(name string, revision kv.Revision) membership.HoldRequest {
	return membership.HoldRequest{Holder: anybody, Name: name, Prefix: "p/", Revision: revision, TTL: time.Hour}
}

// An interrupted node does something just before its first write.
type interrupted struct {
	Node
	first *func()
}

func (n interrupted) Txn(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	if do := *n.first; do != nil && len(t.Then) > 0 && t.Then[0].Kind != kv.OpRange {
		*n.first = nil
		do()
	}
	return n.Node.Txn(ctx, t)
}

func (g Registry) interruptedBy(do func()) Registry { return Registry{interrupted{g.Node, &do}} }

// finalized returns a registry that takes holds, and two revisions that have passed.
func finalized(t *testing.T) (g Registry, old, recent kv.Revision) {
	_, g = found(t, policy.Policy{})
	var revisions []kv.Revision
	for range 4 {
		if _, err := g.commit(t.Context(), nil, []kv.Op{put(versionKey, new(version.At(version.Latest)))}); err != nil {
			t.Fatal(err)
		}
		r, _ := g.Refresh(t.Context())
		revisions = append(revisions, r.Revision)
	}
	return g, revisions[1], revisions[3]
}

func TestACompactAndAHoldThatRaceAreOrdered(t *testing.T) {
	var compactedAt kv.Revision
	compact := func(g Registry, at kv.Revision) {
		if _, err := g.Compact(t.Context(), at, func(r kv.Revision) (kv.Revision, error) { compactedAt = r; return r, nil }); err != nil {
			t.Fatal(err)
		}
	}
	g, old, recent := finalized(t)
	_, _, err := g.interruptedBy(func() { compact(g, recent) }).SetHold(t.Context(), request("late", old), testRetention)
	if !errors.Is(err, kv.ErrCompacted) || compactedAt != recent {
		t.Errorf("a hold at %d behind a Compact at %d got %v", old, compactedAt, err)
	}

	g, old, recent = finalized(t)
	compact(g.interruptedBy(func() { _, _, err = g.SetHold(t.Context(), request("early", old), testRetention) }), recent)
	if err != nil || compactedAt != old-1 {
		t.Errorf("a Compact behind a hold at %d went up to %d (%v)", old, compactedAt, err)
	}
}

func TestARenewalThatRacesABreachMendsNothing(t *testing.T) {
	g, old, recent := finalized(t)
	h, _, err := g.SetHold(t.Context(), request("feed", old), testRetention)
	if err != nil {
		t.Fatal(err)
	}
	if broke, err := g.BreakHold(t.Context(), membership.Shortfall{Hold: h, Below: old, Why: membership.Collected}); broke || err != nil {
		t.Errorf("history that it does not need has broken it (%v)", err)
	}
	breach := func() {
		_, _ = g.BreakHold(t.Context(), membership.Shortfall{Hold: h, Below: recent, Why: membership.Collected})
	}
	if _, _, err = g.interruptedBy(breach).SetHold(t.Context(), request("feed", 0), testRetention); err == nil || !strings.Contains(err.Error(), "broken") {
		t.Errorf("the renewal got %v", err)
	}
}

func TestClientsHoldsAreBounded(t *testing.T) {
	g, _, _ := finalized(t)
	take := func(who membership.Holder) (taken int) {
		for ; taken < 1000; taken++ {
			q := request(fmt.Sprint(who.User, taken), 0)
			q.Holder = who
			if _, _, err := g.SetHold(t.Context(), q, testRetention); err != nil {
				break
			}
		}
		return taken
	}
	ofUser, ofRoot := take(membership.Holder{User: "ann"}), take(anybody)
	if ofUser != membership.MaxHoldsOfUser || ofUser+ofRoot != membership.MaxHolds {
		t.Errorf("a user took %d holds, and root %d more", ofUser, ofRoot)
	}
	if _, _, err := g.SetHold(t.Context(), request("0", 0), testRetention); err != nil {
		t.Errorf("one of them cannot be renewed: %v", err)
	}
}

func TestHoldsWaitForFinalize(t *testing.T) {
	r := &membership.View{Version: version.At(version.Oldest)}
	if _, err := r.Grant(request("feed", 0), membership.Horizon{Now: 9, Retention: testRetention}); err == nil || !strings.Contains(err.Error(), "finalize") {
		t.Errorf("got %v", err)
	}
}
