package monitor

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/gauge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
)

// A View is what a node knows of the cluster. Only its Monitor changes it, or anything that it points to.
type View struct {
	Self       plan.NodeID
	Home       int // the number of this node's site, or -1 if the membership does not list the node yet
	Clock      *clock.Clock
	Membership *membership.View
	Places     *place.Map
	World      *model.World // its sites are numbered as in Places
	// Version rises with each event after which every group's layout must be evaluated again.
	Version uint64
	// Pressing is the last Version that came of more than a change of the policies.
	Pressing uint64
	// DistancesOnly says that queues, link capacities and CPU load are to be ignored when choosing plans.
	DistancesOnly bool

	peers      Peers
	meter      gauge.Meter
	gauge      *gauge.Gauge
	links      capacity.Learner
	jammedAt   map[plan.Site]clock.Instant // when each site was last seen jammed
	limitedAt  map[plan.Site]clock.Instant // when each last had a known limit
	jammed     model.Sites                 // those that have been within jamMemory
	conditions conditions
}

// Busy returns the share of the time that this node's loop is working.
func (v *View) Busy() float64 { return v.meter.Busy() }

// Behind reports whether this node's inputs have lately waited long for its loop.
func (v *View) Behind() bool { return v.meter.Wait() >= observe.Millis(admission.LongWait) }

// Queueing reports whether this node is Behind, and its loop has been busy for a second or so.
func (v *View) Queueing() bool {
	const busy = 0.8
	return v.meter.Busy() > busy && v.Behind()
}

// WaitBeyond returns by how many milliseconds the queue of this node's loop stands out against the cluster's, and
// against that of another node unless that is zero.
func (v *View) WaitBeyond(node plan.NodeID) float64 { return v.gauge.WaitBeyond(v.meter.Wait(), node) }

// FarBehind reports whether another node's queue, of so many milliseconds, is long and stands out against this node's.
func (v *View) FarBehind(wait float64) bool {
	return wait > 2*observe.Millis(admission.LongWait)+3*v.meter.Wait()
}

// UsualWait returns how long inputs wait for loops in most sites.
func (v *View) UsualWait() time.Duration {
	return time.Duration(v.gauge.UsualWait() * float64(time.Millisecond))
}

// Outpaced reports whether most other nodes work clearly faster than this one.
func (v *View) Outpaced() bool { return v.gauge.Outpaced(v.Self, v.meter.Speed()) }

// Short reports whether another node is short of processor time, or most are.
func (v *View) Short(node plan.NodeID) bool {
	return v.gauge.WaitAt(node) >= observe.Millis(admission.LongWait)
}

// Threads returns how many threads this node is running its replicas on.
func (v *View) Threads() int { return max(v.meter.Threads(), 1) }

// Refusing reports whether this node has lately refused work.
func (v *View) Refusing() bool { return v.meter.IsRefusing() }

// Overloaded reports whether the cluster at large has more work than it can do.
func (v *View) Overloaded() bool { return v.gauge.Overloaded }

// Waves reports whether the mix of the latest traffic may be due to queues, and not to the clients.
func (v *View) Waves() bool { return v.gauge.Waves }

// Lasting returns a copy of the world without the queues that have lasted for less than some time.
func (v *View) Lasting(atLeast time.Duration) *model.World { return v.gauge.Lasting(atLeast) }

// Backlogged returns the sites that cannot keep up, for some reason other than a link whose capacity is known.
func (v *View) Backlogged() model.Sites {
	thin, _ := v.World.Thin()
	return v.gauge.Backlogged &^ thin
}

// SiteOf returns the site of a node. One that is not yet known counts as local.
func (v *View) SiteOf(node plan.NodeID) plan.Site {
	if site := v.Places.Site(node); site >= 0 {
		return v.Places.Sites[site]
	}
	return v.Membership.SiteOf(v.Self)
}

// RemoteRTT returns the round trip to a node if it is in another site, and otherwise zero.
func (v *View) RemoteRTT(node plan.NodeID) time.Duration {
	if node == v.Self {
		return 0
	}
	if site := v.Places.Site(node); site < 0 || site == v.Home {
		return 0
	}
	return v.peers.RTT(node)
}

// Distance returns the round trip between the sites of two nodes, over empty links.
func (v *View) Distance(a, b plan.NodeID) time.Duration {
	from, to := v.Places.Site(a), v.Places.Site(b)
	if from < 0 || to < 0 {
		return 0
	}
	return time.Duration(v.World.RTT[from][to] * float64(time.Millisecond))
}

// Link returns what is known of the link of this node's site.
func (v *View) Link() model.Link {
	if v.Home < 0 {
		return model.Link{}
	}
	return v.World.Links[v.Home]
}

// LinkFull reports whether there is a queue on the way from this node to another, or easily could be.
func (v *View) LinkFull(to plan.NodeID) bool {
	there := v.Places.Site(to)
	if v.Home < 0 || there < 0 || there == v.Home {
		return false
	}
	out, in := v.pipesTo(to)
	return out.Known() || in.Known() || v.gauge.Full.Has(v.Home) ||
		(v.gauge.Full | v.gauge.Backlogged | v.jammed).Has(there)
}

// ThinUplink reports whether a node's site may be able to send only so much to other sites. A link that is thin
// one way is likely to be so the other way too, and relaying for nothing costs little.
func (v *View) ThinUplink(node plan.NodeID) bool {
	site := v.Places.Site(node)
	return site >= 0 && v.World.Links[site] != model.Link{}
}

// WasFull reports whether a site's link has a known limit, or lately had. A limit that no queue confirms is soon
// forgotten, although the next surge would find it again.
func (v *View) WasFull(site int) bool {
	const memory = 2 * time.Minute
	at, ok := v.limitedAt[v.World.Names[site]]
	return ok && v.Clock.Since(at) < memory
}

// Capacity returns the most bytes a second that can reach a node, or zero if no limit is known.
func (v *View) Capacity(to plan.NodeID) float64 {
	out, in := v.pipesTo(to)
	return tighter(out.Capacity, in.Capacity)
}

// Pace returns the most bytes a second that may be sent to a node in the background, or zero for no limit.
func (v *View) Pace(to plan.NodeID) float64 {
	out, in := v.pipesTo(to)
	return tighter(out.Pace, in.Pace)
}

// Oversubscribed reports whether the plans in force ask more of a site's incoming link than it can carry.
func (v *View) Oversubscribed(site int) bool {
	return v.links.Planned(v.Places.Sites[site], v.Places.Nodes()) > model.Admitted*v.World.Links[site].In.Capacity
}

// pipesTo returns the pipes that traffic to a node goes through: out of this site, and into that one.
func (v *View) pipesTo(to plan.NodeID) (out, in model.Pipe) {
	if there := v.Places.Site(to); v.Home != there && v.Home >= 0 && there >= 0 {
		return v.World.Links[v.Home].Out, v.World.Links[there].In
	}
	return out, in
}

// tighter returns the lower of two limits, of which zero is none.
func tighter(a, b float64) float64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
