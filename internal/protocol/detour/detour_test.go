package detour

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The ways that several nodes find together are tested in lab/sim. These are one node's limits.

const sites, perSite = 5, 20

// A rig is node 1 of five sites. It watches the first half of each.
type rig struct {
	*Map
	members *membership.View
	sent    int
}

func (r *rig) Send(plan.NodeID, wire.Lane, *wire.Packet) { r.sent++ }
func (r *rig) Queued(plan.NodeID, wire.Lane) int         { return 0 }
func (r *rig) Membership() *membership.View              { return r.members }
func (r *rig) Watched(plan.NodeID) bool                  { return true }
func (r *rig) Overdue() time.Duration                    { return 175 * time.Millisecond }

func siteOf(id plan.NodeID) int { return int(id-1) / perSite }

func newRig() *rig {
	r := &rig{members: new(membership.View)}
	for id := plan.NodeID(1); id <= sites*perSite; id++ {
		r.members.Members = append(r.members.Members, membership.Member{ID: id, Site: plan.Site(fmt.Sprint(siteOf(id)))})
	}
	r.Map = New(1, new(clock.Clock), r, r)
	r.run(time.Second, func(plan.NodeID) bool { return true })
	return r
}

// run exchanges heartbeats for a time, and returns how many packets were sent besides them.
func (r *rig) run(lasts time.Duration, heard func(plan.NodeID) bool) int {
	const interval = 100 * time.Millisecond
	before := r.sent
	for range lasts / interval {
		r.clock.Advance(r.clock.Now().Add(interval), time.Time{})
		r.Beat()
		for id := plan.NodeID(2); id <= sites*perSite; id++ {
			if int(id-1)%perSite >= perSite/2 {
				continue
			}
			r.RouteHeartbeat(id, new(wire.Heartbeat), wire.Packet{})
			if heard(id) {
				r.Hear(id, new(wire.Heartbeat), nil)
			}
		}
	}
	return r.sent - before
}

func TestSearchesAreBounded(t *testing.T) {
	r := newRig()
	if r.sent > 0 {
		t.Errorf("%d packets were sent with nothing wrong", r.sent)
	}
	if sent := r.run(time.Second, func(id plan.NodeID) bool { return id%2 == 0 }); sent > 10*searchesPerBeat*sites {
		t.Errorf("%d packets were sent in a second, when half the peers were late", sent)
	}
	allButOne := func(id plan.NodeID) bool { return id != 25 }
	r.run(10*time.Second, allButOne)
	if sent := r.run(10*time.Second, allButOne); sent == 0 || sent > 10*sites {
		t.Errorf("%d packets were sent in ten seconds, for a node long dead", sent)
	}
}

func TestAStrangerIsReachedLikeTheRestOfItsSite(t *testing.T) {
	const peer, stranger, relay = 21, 40, 41
	r := newRig()
	r.run(time.Second, func(id plan.NodeID) bool { return siteOf(id) != siteOf(peer) })
	r.Hear(peer, &wire.Heartbeat{Missed: true}, &wire.Detour{From: peer, Via: relay, To: 1})
	if via := r.Via(stranger); via != relay {
		t.Errorf("it is reached through node %d", via)
	}
}

func TestNothingIsPassedOnToASiteThatIsDown(t *testing.T) {
	r := newRig()
	r.run(time.Second, func(id plan.NodeID) bool { return siteOf(id) != 1 })
	for to, want := range map[plan.NodeID]int{21: 0, 40: 0, 41: 1, 60: 1} {
		r.sent = 0
		r.Forward(&wire.Packet{Detour: &wire.Detour{From: 81, Via: 1, To: to}})
		if r.sent != want {
			t.Errorf("%d packets were passed on to node %d", r.sent, to)
		}
	}
}

func TestARemovedNodeCannotComeInThroughARelay(t *testing.T) {
	r := newRig()
	r.members.Members[20].Standing = membership.Removed
	if from := r.Receive(41, &wire.Packet{Detour: &wire.Detour{From: 21, Via: 41, To: 1}}); from != 0 {
		t.Errorf("a packet of node %d was let in", from)
	}
}
