package registry

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/server/census"
)

const cluster = 42

// fakeNode is a system group that gives each transaction the lowest revision that the store's rules
// allow, and fails the test if two different views ever have one revision.
type fakeNode struct {
	t *testing.T

	mu       sync.Mutex
	memory   kvtest.Memory
	written  map[string]kv.Revision
	members  *membership.View
	seen     map[kv.Revision][]byte
	running  map[string]plan.NodeID // by address
	lossRate float64                // of answers
	now      kv.Revision            // the cluster time

	// failTakenIDs fails an attempt that has drawn an ID in use, so that the applicant asks afresh.
	// Otherwise its next attempt would draw one of several slots.
	failTakenIDs bool
}

func noGroups(context.Context, keys.Span) ([]census.Group, error) { return nil, nil }

func found(t *testing.T, defaults policy.Policy) (*fakeNode, Registry) {
	n := &fakeNode{
		t: t, members: Founding(member("founder"), defaults),
		written: map[string]kv.Revision{}, seen: map[kv.Revision][]byte{}, running: map[string]plan.NodeID{},
	}
	return n, Registry{n}
}

func member(name string) membership.Member {
	return membership.Member{Name: name, Site: "genoa", Peer: name + ":1", Versions: version.From(0)}
}

func (n *fakeNode) Txn(_ context.Context, t *kv.Txn) (kv.Result, error) {
	runtime.Gosched()
	n.mu.Lock()
	defer n.mu.Unlock()
	rev := max(n.now, 1000)
	after := func(span keys.Span) {
		if span.IsPoint() {
			rev = max(rev, n.written[span.Start]+1)
			return
		}
		for _, written := range n.written {
			rev = max(rev, written+1)
		}
	}
	for _, c := range t.If {
		isNewID := c.Span.IsPoint() && strings.HasPrefix(c.Span.Start, memberPrefix) && c.Number == 0
		if n.failTakenIDs && isNewID && n.written[c.Span.Start] != 0 {
			return kv.Result{}, kv.ErrUnavailable
		}
		after(c.Span)
	}
	for _, op := range append(t.Else, t.Then...) {
		after(op.Span)
	}
	result, _, err := kvtest.Run(&n.memory, t, []keys.Span{keys.System}, rev)
	for _, op := range t.Then {
		if result.Succeeded && op.Kind != kv.OpRange {
			n.written[op.Span.Start] = rev
		}
	}
	result.Revision = rev
	if rand.Float64() < n.lossRate {
		return kv.Result{}, kv.ErrUnknown
	}
	return result, err
}

func (n *fakeNode) Membership() *membership.View {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.members
}

func (n *fakeNode) SetMembership(r *membership.View) {
	n.mu.Lock()
	defer n.mu.Unlock()
	encoded := codec.Marshal(r)
	if before, seen := n.seen[r.Revision]; seen && !bytes.Equal(before, encoded) {
		n.t.Errorf("two views have revision %d", r.Revision)
	}
	n.seen[r.Revision] = encoded
	if r.Revision > n.members.Revision {
		n.members = r
	}
}

func (n *fakeNode) Self() plan.NodeID { return 0 }

// A fellow is another member, with the same view of the records.
type fellow struct {
	*fakeNode
	id plan.NodeID
}

func (f fellow) Self() plan.NodeID { return f.id }

// call is a network in which each address behaves as its name says.
func (n *fakeNode) call(ctx context.Context, address string, request []byte) ([]byte, error) {
	switch address {
	case "dead":
		return nil, errors.New("connection refused")
	case "cut":
		<-ctx.Done()
		return nil, ctx.Err()
	case "empty":
		return Reception{}.Answer(ctx, request)
	case "applying":
		return Reception{Applicant: "a"}.Answer(ctx, request)
	case "starting":
		return Reception{Cluster: cluster}.Answer(ctx, request)
	case "foreign":
		return Reception{cluster + 1, n, n.call, noGroups, nil, nil, "", nil}.Answer(ctx, request)
	}
	return Reception{cluster, fellow{n, n.running[address]}, n.call, noGroups, nil, nil, "", nil}.Answer(ctx, request)
}

func (n *fakeNode) join(m membership.Member, former plan.NodeID, addresses ...string) (Admission, error) {
	applicant := Applicant{Member: m, Former: former, Call: n.call, Logger: slog.New(slog.DiscardHandler)}
	return applicant.Join(n.t.Context(), append(addresses, "member"))
}

func (n *fakeNode) mustJoin(m membership.Member, former plan.NodeID) plan.NodeID {
	n.t.Helper()
	admission, err := n.join(m, former)
	if err != nil {
		n.t.Fatal(err)
	}
	return admission.ID
}

func (n *fakeNode) standing(id plan.NodeID) membership.Standing {
	m, _ := n.Membership().Member(id)
	return m.Standing
}

func wantRefusal(t *testing.T, err error, text string) {
	t.Helper()
	if !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), text) {
		t.Fatalf("got %v, want a refusal with %q", err, text)
	}
}

// expectNoLeak waits for the number of goroutines to fall to what it was.
func expectNoLeak(t *testing.T, before int) {
	for deadline := time.Now().Add(3 * callTimeout); runtime.NumGoroutine() > before; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d goroutines were left behind", runtime.NumGoroutine()-before)
		}
	}
}

// This runs on the real clock: under -race, Go 1.26's synctest crashes when many timers fall due at once.
func TestHundredsJoinAtOnce(t *testing.T) {
	const joiners = 300
	n, _ := found(t, policy.Policy{})
	n.lossRate = 0.2
	defer expectNoLeak(t, runtime.NumGoroutine())
	var joins sync.WaitGroup
	for i := range joiners {
		joins.Go(func() {
			name := fmt.Sprint("n", i)
			admission, err := n.join(member(name), 0, "cut", "dead", "empty", "starting", "another member")
			if err != nil {
				t.Error(err)
				return
			}
			if m, _ := admission.Membership.Member(admission.ID); m.Name != name || admission.Cluster != cluster {
				t.Errorf("%s was admitted as %+v", name, m)
			}
		})
	}
	joins.Wait()
	if r := n.Membership(); len(r.Members) != joiners+1 || len(Present(r)) != joiners+1 {
		t.Fatalf("%d IDs were given, to %d members", len(r.Members), len(Present(r)))
	}
	n.checkSlots()
}

func TestFoundingIsRecordedOnce(t *testing.T) {
	n, g := found(t, policy.Policy{Protocols: []plan.Protocol{plan.Owner}})
	first := n.Membership()
	n.mustJoin(member("b"), 0)
	if _, err := g.EditPolicy(t.Context(), "", func(p *policy.Policy) { p.Protocols = nil }); err != nil {
		t.Fatal(err)
	}
	n.members = first // a crash before any later view was saved
	r, err := g.Refresh(t.Context())
	if err != nil || len(r.Members) != 2 || len(r.Policies) != 0 {
		t.Fatalf("got %+v, %v", r, err)
	}
}

func TestSameName(t *testing.T) {
	n, g := found(t, policy.Policy{})
	first := n.mustJoin(member("b"), 0)
	n.running["b:1"] = first
	elsewhere := member("b")
	elsewhere.Peer = "elsewhere:1"
	_, err := n.join(elsewhere, 0)
	wantRefusal(t, err, "is running at b:1")

	// The holder has made way for an applicant at its own address.
	delete(n.running, "b:1")
	second := n.mustJoin(member("b"), 0)
	if second == first || n.standing(first) != membership.Removed {
		t.Fatalf("%d did not replace %d", second, first)
	}
	if err := g.SetStanding(t.Context(), second, membership.Draining, false); err != nil {
		t.Fatal(err)
	}
	// Whatever answers at the holder's address is not the holder.
	third := n.mustJoin(elsewhere, first)
	if n.standing(second) != membership.Removed || n.standing(third) != membership.Draining {
		t.Fatalf("got %+v", n.Membership().Members)
	}
}

func TestASilentHolderIsReplaced(t *testing.T) {
	for _, address := range []string{"dead", "cut"} {
		n, _ := found(t, policy.Policy{})
		holder := member("b")
		holder.Peer = address
		first := n.mustJoin(holder, 0)
		if second := n.mustJoin(member("b"), 0); second == first || n.standing(first) != membership.Removed {
			t.Errorf("%d did not replace %d, which is %s", second, first, address)
		}
	}
}

func TestGCPinsAreRenewedEndedAndForgotten(t *testing.T) {
	n, g := found(t, policy.Policy{})
	for _, step := range []struct {
		pin              membership.Hold
		now, gcThreshold kv.Revision
		recorded         int
	}{
		{membership.Hold{ID: 1, Revision: 5, Until: 110}, 100, 5, 1},
		{membership.Hold{ID: 2, Revision: 7, Until: 130}, 105, 5, 2},
		{membership.Hold{ID: 1, Revision: 5, Until: 120}, 115, 5, 2},
		{membership.Hold{ID: 3, Revision: 9, Until: 140}, 125, 7, 2},
		{membership.Hold{ID: 2, Until: 126}, 126, 9, 1},
	} {
		err := g.SetBackupHold(t.Context(), step.pin, step.now)
		if r := n.Membership(); err != nil || r.LowerToHolds(50, step.now) != step.gcThreshold || len(r.Holds) != step.recorded {
			t.Fatalf("after %+v: %+v, %v", step, r.Holds, err)
		}
	}
	if n.Membership().LowerToHolds(50, 140) != 50 {
		t.Error("a hold outlasted its time")
	}
}

func TestRemovedNodeReturnsOnlyWithAnEmptyDisk(t *testing.T) {
	n, g := found(t, policy.Policy{})
	id := n.mustJoin(member("b"), 0)
	if err := g.SetStanding(t.Context(), id, membership.Removed, false); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, g.SetStanding(t.Context(), id, membership.Active, true), "no longer a member")
	if _, err := n.join(member("b"), id); !errors.Is(err, ErrRemoved) {
		t.Fatalf("got %v", err)
	}
	if again := n.mustJoin(member("b"), 0); again == id || n.standing(again) != membership.Active {
		t.Fatalf("got %+v", n.Membership().Members)
	}
}

func TestPoliciesStayWithinReach(t *testing.T) {
	n, g := found(t, policy.Policy{})
	survive := func(s policy.Survive) error {
		_, err := g.EditPolicy(t.Context(), "a/", func(p *policy.Policy) { p.Survive = s })
		return err
	}
	wantRefusal(t, survive(policy.SurviveNode), "needs 3 nodes")
	wantRefusal(t, g.SetStanding(t.Context(), n.Membership().Members[0].ID, membership.Draining, true), "last")
	n.mustJoin(member("b"), 0)
	c := n.mustJoin(member("c"), 0)
	if err := survive(policy.SurviveNode); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, g.SetStanding(t.Context(), c, membership.Draining, false), "without c")
	if err := errors.Join(g.SetStanding(t.Context(), c, membership.Removed, true), survive(0)); err != nil {
		t.Fatal(err)
	}
	if left := n.Membership().Policies; len(left) != 0 {
		t.Fatalf("left %+v", left)
	}
}

func TestMove(t *testing.T) {
	n, g := found(t, policy.Policy{})
	m := member("b")
	m.ID = n.mustJoin(m, 0)
	if err := g.SetStanding(t.Context(), m.ID, membership.Draining, false); err != nil || Moved(n.Membership(), m) {
		t.Fatal("a change of standing counts as a move", err)
	}
	m.Peer = "new:1"
	if !Moved(n.Membership(), m) || g.Move(t.Context(), m) != nil {
		t.Fatal("not moved")
	}
	if r, err := g.Refresh(t.Context()); err != nil || Moved(r, m) || n.standing(m.ID) != membership.Draining {
		t.Fatalf("got %+v, %v", r, err)
	}
}

func TestInquire(t *testing.T) {
	n, _ := found(t, policy.Policy{})
	inquire := func(addresses ...string) Inquiry { return Caller(n.call).Inquire(t.Context(), cluster, addresses) }
	if got := inquire("cut", "foreign", "member"); got.Membership == nil {
		t.Errorf("got %+v", got)
	}
	if got := inquire("empty", "foreign", "starting"); got != (Inquiry{Foreign: "foreign", Silent: "starting"}) {
		t.Errorf("got %+v", got)
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add(codec.Marshal(&question{Cluster: cluster, Token: 1, Member: member("b"), Former: 3}))
	f.Fuzz(func(t *testing.T, request []byte) {
		n, _ := found(t, policy.Policy{})
		if response, err := n.call(t.Context(), "member", request); err == nil {
			if err := codec.Unmarshal(response, new(answer)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// An overtaken node has something else happen just after its first transaction.
type overtaken struct {
	*fakeNode
	by func()
}

func (o overtaken) Txn(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	defer o.by()
	return o.fakeNode.Txn(ctx, t)
}

func TestARejoinThatOvertakesItselfIsNotTakenForARemoval(t *testing.T) {
	n, _ := found(t, policy.Policy{})
	q := question{Token: 7, Member: member("a"), Former: n.mustJoin(member("a"), 0)}
	var first plan.NodeID
	twin := sync.OnceFunc(func() { first, _ = Reception{cluster, n, n.call, noGroups, nil, nil, "", nil}.admit(t.Context(), q) })
	second, err := Reception{cluster, overtaken{n, twin}, n.call, noGroups, nil, nil, "", nil}.admit(t.Context(), q)
	if err != nil || second != first {
		t.Errorf("got ID %d and %v, after ID %d", second, err, first)
	}
}

// A recovery gives up the new ID while the answer that grants it is held up. The ID has never been used.
func TestAnApplicantWhoseNewIDIsAlreadyFencedAsksForAnother(t *testing.T) {
	n, _ := found(t, policy.Policy{})
	var fenced plan.NodeID
	call := func(ctx context.Context, address string, request []byte) ([]byte, error) {
		response, err := n.call(ctx, address, request)
		if m, admitted := Named(n.Membership(), "a"); admitted && fenced == 0 {
			fenced, n.members = m.ID, n.Membership().Fence(plan.Nodes{m.ID})
			return nil, context.DeadlineExceeded
		}
		return response, err
	}
	applicant := Applicant{Member: member("a"), Call: call, Logger: slog.New(slog.DiscardHandler)}
	admission, err := applicant.Join(t.Context(), []string{"member"})
	if err != nil || admission.ID == fenced || n.standing(admission.ID) != membership.Active {
		t.Errorf("got ID %d and %v, after ID %d was fenced", admission.ID, err, fenced)
	}
}

// This is TestAnApplicantWhoseNewIDIsAlreadyFencedAsksForAnother, but the applicant has an old or damaged disk.
func TestAnApplicantWithAnOldDiskWhoseNewIDIsAlreadyFencedAsksForAnother(t *testing.T) {
	for _, fence := range []bool{false, true} {
		n, _ := found(t, policy.Policy{})
		former := n.mustJoin(member("a"), 0)
		var first plan.NodeID
		call := func(ctx context.Context, address string, request []byte) ([]byte, error) {
			response, err := n.call(ctx, address, request)
			if m, _ := Named(n.Membership(), "a"); m.ID != former && first == 0 {
				if first = m.ID; fence {
					n.members = n.Membership().Fence(plan.Nodes{first})
				}
				return nil, context.DeadlineExceeded
			}
			return response, err
		}
		applicant := Applicant{Member: member("a"), Former: former, Call: call, Logger: slog.New(slog.DiscardHandler)}
		switch admission, err := applicant.Join(t.Context(), []string{"member"}); {
		case err == nil && n.standing(admission.ID) == membership.Active:
		case fence:
			t.Errorf("got ID %d after its new ID was fenced: %v", admission.ID, err)
		default:
			t.Fatalf("got ID %d with no recovery: %v", admission.ID, err)
		}
	}
}
