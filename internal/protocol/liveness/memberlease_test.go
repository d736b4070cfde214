package liveness_test

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A leaseholder is node 9 of nine.
type leaseholder struct {
	*liveness.Peers
	clock clock.Clock
	wall  time.Time
}

func newLeaseholder() *leaseholder {
	h, members := &leaseholder{wall: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}, new(membership.View)
	h.clock.Advance(clock.Instant(time.Hour), h.wall)
	for id := range plan.NodeID(9) {
		members.Members = append(members.Members, membership.Member{ID: id + 1, Site: "a"})
	}
	h.Peers = liveness.New(9, wire.Boot{Nonce: 7}, &h.clock, nil)
	h.SetMembership(members)
	return h
}

func (h *leaseholder) pass(monotonic, wall time.Duration) {
	h.wall = h.wall.Add(wall)
	h.clock.Advance(h.clock.Now().Add(monotonic), h.wall)
	h.Advance(monotonic)
}

func (h *leaseholder) wait(d time.Duration) { h.pass(d, d) }

// report returns what a voter would answer to a query that is sent now.
func (h *leaseholder) report(s wire.System) *wire.MemberReport {
	return &wire.MemberReport{Query: wire.MemberQuery{Nonce: 7, Sent: h.clock.Now(), Wall: h.clock.Wall()}, System: s, Current: true}
}

func (h *leaseholder) hear(report *wire.MemberReport, from ...plan.NodeID) {
	for _, id := range from {
		h.Lease.Hear(id, report)
	}
}

var (
	threeVoters = wire.System{Epoch: 1, Voters: plan.Nodes{1, 2, 3}}
	jointVoters = wire.System{Epoch: 2, Voters: plan.Nodes{3, 4, 5}, Outgoing: plan.Nodes{1, 2, 3}}
)

func TestWhatGrantsAMembershipLease(t *testing.T) {
	const term = liveness.MemberLeaseTerm
	for name, test := range map[string]struct {
		story func(*leaseholder)
		holds bool
	}{
		"a majority":      {func(h *leaseholder) { h.hear(h.report(threeVoters), 1, 3) }, true},
		"one voter twice": {func(h *leaseholder) { h.hear(h.report(threeVoters), 1, 1, 4) }, false},
		"both majorities": {func(h *leaseholder) { h.hear(h.report(jointVoters), 2, 3, 4) }, true},
		"the incoming":    {func(h *leaseholder) { h.hear(h.report(jointVoters), 3, 4, 5) }, false},
		"a majority of an older plan": {func(h *leaseholder) {
			h.hear(h.report(jointVoters), 4)
			h.hear(h.report(threeVoters), 1, 2)
		}, false},
		"voters that are not current": {func(h *leaseholder) {
			report := h.report(threeVoters)
			report.Current = false
			h.hear(report, 1, 2, 3)
		}, false},
		"answers to another boot": {func(h *leaseholder) {
			report := h.report(threeVoters)
			report.Query.Nonce++
			h.hear(report, 1, 2, 3)
		}, false},
		"a majority that has fenced the node": {func(h *leaseholder) {
			h.hear(h.report(threeVoters), 1, 2)
			h.hear(h.report(wire.System{Epoch: 1, Voters: threeVoters.Voters, Fenced: plan.Nodes{9}}), 3)
			h.wait(time.Second)
			h.hear(h.report(threeVoters), 1, 2)
		}, false},
		"just within the term": {func(h *leaseholder) {
			h.hear(h.report(threeVoters), 1, 2)
			h.wait(term - time.Millisecond)
		}, true},
		"a term after the older of two queries": {func(h *leaseholder) {
			late := h.report(threeVoters)
			h.wait(term / 2)
			h.hear(late, 1)
			h.hear(h.report(threeVoters), 2)
			h.wait(term / 2)
		}, false},
	} {
		h := newLeaseholder()
		if test.story(h); h.Leased() != test.holds || h.Lease.Certain() != test.holds {
			t.Errorf("%s: leased=%v certain=%v", name, h.Leased(), h.Lease.Certain())
		}
	}
}

func TestTheWallClockAloneEndsAMembershipLease(t *testing.T) {
	h := newLeaseholder()
	envtest.GrantLease(h.Peers, &h.clock)
	h.pass(time.Millisecond, time.Minute)
	if _, asked := h.Lease.Poll(); h.Lease.Certain() || !h.Leased() || len(asked) == 0 {
		t.Errorf("just after a freeze: certain=%v leased=%v, and it asks %v", h.Lease.Certain(), h.Leased(), asked)
	}
	if h.wait(time.Second); h.Leased() {
		t.Error("the lease has outlasted its renewal's time")
	}
}
