package registry

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

func (n *fakeNode) checkSlots() {
	n.t.Helper()
	holders := make(map[clock.Slot]string)
	for _, m := range Present(n.Membership()) {
		if m.Slot == 0 || holders[m.Slot] != "" {
			n.t.Fatalf("%s has slot %d, and so has %q", m.Name, m.Slot, holders[m.Slot])
		}
		holders[m.Slot] = m.Name
	}
}

func (n *fakeNode) failIDsInUse(fail bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.failTakenIDs = fail
}

func (n *fakeNode) joinsWithSlot(name string, want clock.Slot) plan.NodeID {
	n.t.Helper()
	n.failIDsInUse(true)
	defer n.failIDsInUse(false)
	id := n.mustJoin(member(name), 0)
	if m, _ := n.Membership().Member(id); m.Slot != want {
		n.t.Fatalf("%s has slot %d, want %d", name, m.Slot, want)
	}
	return id
}

func TestASlotRestsBeforeItIsGivenAgain(t *testing.T) {
	n, _ := found(t, policy.Policy{})
	n.joinsWithSlot("b", 2)
	n.joinsWithSlot("b", 3) // back with an empty disk
	n.joinsWithSlot("c", 4)
	n.now = clock.Revisions(slotRest) + 2000
	n.joinsWithSlot("d", 2)
	n.joinsWithSlot("e", 5)
}

func TestSlotsSurviveARecoveryThatLosesTheRecords(t *testing.T) {
	n, _ := found(t, policy.Policy{})
	lost := n.joinsWithSlot("b", 2)
	n.joinsWithSlot("c", 3)
	survivor, _ := found(t, policy.Policy{})
	survivor.members, survivor.now = n.Membership().Fence(plan.Nodes{lost}), 5000
	survivor.joinsWithSlot("d", 4)
	survivor.now += clock.Revisions(slotRest) + 1000
	survivor.joinsWithSlot("e", 5)
	survivor.checkSlots()
}

// A lost node's clock may have been anywhere, so no rest is long enough.
func TestAFencedNodesSlotIsNeverGivenAgain(t *testing.T) {
	n, g := found(t, policy.Policy{})
	lost, removed := n.joinsWithSlot("b", 2), n.joinsWithSlot("c", 3)
	if err := g.SetStanding(t.Context(), removed, membership.Removed, false); err != nil {
		t.Fatal(err)
	}
	n.members = n.Membership().Fence(plan.Nodes{lost})
	n.joinsWithSlot("d", 4)
	n.now += 1000 * clock.Revisions(slotRest)
	n.joinsWithSlot("b", 3)
	n.joinsWithSlot("e", 5)
}

func TestAFullClusterRefuses(t *testing.T) {
	n, g := found(t, policy.Policy{})
	last := n.joinsWithSlot("b", 2)
	var writes []kv.Op
	for slot := clock.Slot(3); slot <= clock.Slots; slot++ {
		writes = append(writes, putMember(membership.Member{ID: 1<<20 + plan.NodeID(slot), Site: "genoa", Slot: slot}))
	}
	if _, err := g.commit(t.Context(), nil, writes); err != nil {
		t.Fatal(err)
	}
	_, err := n.join(member("c"), 0)
	wantRefusal(t, err, "room for 1360 nodes; remove one")
	if err := g.SetStanding(t.Context(), last, membership.Removed, false); err != nil {
		t.Fatal(err)
	}
	_, err = n.join(member("c"), 0)
	wantRefusal(t, err, "counting the 1 removed")
	n.now = clock.Revisions(slotRest) + 2000
	n.joinsWithSlot("c", 2)
}

// The worst case for conflicts: all the applicants read the records at once, and none hears of the others.
func TestApplicantsInLockstepNeedFewRounds(t *testing.T) {
	const applicants = 500
	n, g := found(t, policy.Policy{})
	n.joinsWithSlot("b", 2)
	waiting, rounds, id := make([]*slotPicker, applicants), 0, plan.NodeID(1<<20)
	for i := range waiting {
		waiting[i] = new(slotPicker)
		if err := waiting[i].read(t.Context(), g); err != nil {
			t.Fatal(err)
		}
	}
	for ; len(waiting) > 0; rounds++ {
		waiting = slices.DeleteFunc(waiting, func(slots *slotPicker) bool {
			id++
			done, err := g.enrol(t.Context(), membership.Member{ID: id, Name: fmt.Sprint(id), Versions: version.From(version.Oldest)}, slots, nil, nil)
			return done && err == nil
		})
	}
	if _, err := g.Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	n.checkSlots()
	if t.Logf("%d rounds", rounds); rounds > 35 {
		t.Errorf("%d applicants took %d rounds", applicants, rounds)
	}
}

// A node that has heard of no later member, and may run as any.
type laggingNode struct {
	*fakeNode
	self  plan.NodeID
	known *membership.View
}

func (n laggingNode) Self() plan.NodeID            { return n.self }
func (n laggingNode) Membership() *membership.View { return n.known }

func TestALoanCountsTheSlotsThatItsNodeHasNotHeardOf(t *testing.T) {
	n, _ := found(t, policy.Policy{})
	n.now = 5000
	b := laggingNode{fakeNode: n, self: n.joinsWithSlot("b", 2)}
	b.known, n.now = n.Membership(), 7000
	n.joinsWithSlot("c", 3)
	n.joinsWithSlot("d", 4)
	n.now = 9000
	loan, err := Registry{b}.Loan(t.Context())
	if err != nil || loan.AsOf != 9000 || loan.Highest != 4 || loan.Given/1000 != 5 {
		t.Errorf("the loan is %+v (%v)", loan, err)
	}
}
