package host

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/clock"
	"github.com/shapeshift-kv/shapeshift/internal/group"
	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/kv"
	"github.com/shapeshift-kv/shapeshift/internal/plan"
	"github.com/shapeshift-kv/shapeshift/internal/replica"
	"github.com/shapeshift-kv/shapeshift/internal/roster"
	"github.com/shapeshift-kv/shapeshift/internal/route"
	"github.com/shapeshift-kv/shapeshift/internal/wire"
)

const (
	inspectTimeout = 5 * time.Second
	orderTimeout   = 30 * time.Second // a merge may have to move copies first
	// A merge is called off if some copy has not got the freeze within this time.
	freezeTimeout = 400 * time.Millisecond
	// A group whose merge has been declined serves for this long before it is frozen again.
	thawedFor = time.Second
)

// ErrBadCut is returned for a key at which no group may start or end.
var ErrBadCut = errors.New("a group can be split or merged only at a key of 1 to 256 bytes")

// Inspect asks the leader of the group that holds key about it. Keys here include their namespace.
func (h *Host) Inspect(key string, done func(wire.GroupStatus, error)) {
	h.inspect(&wire.Inspect{Key: key}, done)
}

func (h *Host) inspect(body *wire.Inspect, done func(wire.GroupStatus, error)) {
	h.order(body, inspectTimeout, func(reply *wire.Reply, err error) {
		if err != nil || reply.Status == nil {
			done(wire.GroupStatus{}, kv.ErrUnavailable)
			return
		}
		h.learn([]plan.Descriptor{reply.Status.Descriptor})
		done(*reply.Status, nil)
	})
}

// Split calls done once a group starts at key.
func (h *Host) Split(key string, done func(error)) {
	if key <= keys.Users.Start || !keys.Users.Contains(key) || len(key) > replica.MaxSplitKey {
		done(ErrBadCut)
		return
	}
	h.order(&wire.Cut{Key: key}, orderTimeout, func(_ *wire.Reply, err error) { done(err) })
}

// Merge calls done once the group that holds key has been merged into its left neighbour.
func (h *Host) Merge(key string, done func(error)) {
	h.Inspect(key, func(status wire.GroupStatus, err error) {
		start := status.Descriptor.Span.Start
		switch {
		case err != nil:
			done(err)
		case start <= keys.Users.Start:
			done(errors.New("the first group has no left neighbour: name a key of the second"))
		default:
			h.order(&wire.Join{Key: start}, orderTimeout, func(_ *wire.Reply, err error) { done(err) })
		}
	})
}

// Directory returns what this node believes of the groups in span.
func (h *Host) Directory(span keys.Span) []plan.Descriptor {
	return h.router.Directory.Within(span, 1<<30)
}

// order gets a body to the leader of the group that holds its key, until that says it is done.
func (h *Host) order(body wire.Body, timeout time.Duration, done func(*wire.Reply, error)) {
	if !h.pulse.begun() {
		done(nil, kv.ErrUnavailable)
		return
	}
	var reply *wire.Reply
	h.router.Start(&route.Job{
		Keys: body.Footprint().All, Origin: h.node.Self, Deadline: h.node.Clock.Now().Add(timeout),
		Body: func(keys.Span) wire.Body { return body },
		Each: func(_ keys.Span, r *wire.Reply) { reply = r },
		Done: func(err error) {
			if err != nil {
				err = kv.ErrUnknown
			}
			done(reply, err)
		},
	})
}

// Obey implements serve.Env.
func (c *localCopy) Obey(body wire.Body) wire.Reply {
	state := c.state()
	done := wire.Reply{Outcome: group.Outcome{Status: group.Done}}
	switch order := body.(type) {
	case *wire.Inspect:
		status := c.status()
		if order.Explain {
			status.Explanation = c.host.controller.Explain(state.ID)
		}
		return wire.Reply{Status: status}
	case *wire.Cut:
		if state.Span.Start == order.Key && !state.Frozen() {
			return done
		}
		c.replica.Split(order.Key)
	case *wire.Join:
		if state.Span.Start != order.Key {
			return done
		}
		c.joinLeft()
	case *wire.Absorb:
		if c.replica.Absorb(order) {
			return wire.Reply{Outcome: group.Outcome{Status: group.Refused}}
		}
		if state.Right != order.Right.Group {
			return done
		}
	}
	return wire.Reply{Disposition: wire.Later}
}

func (c *localCopy) status() *wire.GroupStatus {
	state := c.state()
	return &wire.GroupStatus{
		Descriptor: state.Descriptor(), Plan: *state.Plan, Leader: c.host.node.Self,
		Switching: c.replica.Switching() || slices.ContainsFunc(state.Plan.Copies, c.host.departing), Locks: len(state.Locks()),
		Usage: c.usage(), Waits: c.host.controller.Waits(state.ID),
	}
}

func (c *localCopy) usage() wire.Usage {
	u := c.size.usage
	return wire.Usage{LiveBytes: u.LiveBytes, LiveKeys: u.LiveKeys, TotalBytes: u.TotalBytes + c.size.written}
}

// departing reports whether a node's copies have yet to be moved or rebuilt elsewhere.
func (h *Host) departing(id plan.NodeID) bool {
	member, _ := h.node.Peers.Roster().Member(id)
	return member.Standing == roster.Removed
}

// keyBefore returns a key of the group that ends at start.
func keyBefore(start string) string {
	last := len(start) - 1
	if start[last] == 0 {
		return start[:last]
	}
	// No group starts at so long a key, so none starts between this one and start.
	return start[:last] + string([]byte{start[last] - 1}) + strings.Repeat("\xff", replica.MaxSplitKey)
}

// merge is a leader's notes on merging its group into the left neighbour.
type merge struct {
	wantedAt clock.Instant // when that was last asked for
	thawedAt clock.Instant
	epoch    plan.Epoch // in which the group is frozen; the rest is about that freeze
	since    clock.Instant
	offering bool
	declined bool
}

// joinLeft takes a step towards a merge: first onto the nodes of the left neighbour, then the freeze.
func (c *localCopy) joinLeft() {
	h, before := c.host, keyBefore(c.state().Span.Start)
	c.merge.wantedAt = h.node.Clock.Now()
	left, known := h.router.Directory.Lookup(before)
	goal := c.replica.Goal()
	switch {
	case !known || h.midMove(left.Copies, goal.Copies):
		h.router.Locate(before)
	case !slices.Equal(goal.Copies, left.Copies):
		c.replica.SetGoal(h.moveOnto(goal, left.Copies))
	case c.merge.thawedAt == 0 || h.node.Clock.Since(c.merge.thawedAt) > thawedFor:
		c.replica.Freeze()
	}
}

// midMove reports whether a neighbour has a second copy in some site where this group has not.
// Following it there would give this group the same two for good.
func (h *Host) midMove(theirs, ours plan.Nodes) bool {
	roster := h.node.Peers.Roster()
	count := func(nodes plan.Nodes, site plan.Site) int {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(id plan.NodeID) bool { return roster.SiteOf(id) != site }))
	}
	return slices.ContainsFunc(theirs, func(id plan.NodeID) bool {
		site := roster.SiteOf(id)
		return count(theirs, site) > max(count(ours, site), 1)
	})
}

// moveOnto returns a layout with the same roles in each site, on other nodes.
func (h *Host) moveOnto(goal plan.Layout, copies plan.Nodes) plan.Layout {
	roster := h.node.Peers.Roster()
	free := slices.DeleteFunc(slices.Clone(copies), goal.Copies.Has)
	twins := make(map[plan.NodeID]plan.NodeID)
	for _, id := range goal.Copies {
		sameSite := func(other plan.NodeID) bool { return roster.SiteOf(other) == roster.SiteOf(id) }
		if copies.Has(id) {
			twins[id] = id
		} else if i := slices.IndexFunc(free, sameSite); i >= 0 {
			twins[id] = free[i]
			free = slices.Delete(free, i, i+1)
		} else if i := slices.IndexFunc(copies, sameSite); i >= 0 {
			twins[id] = copies[i] // this group was already on its way there
		}
	}
	move := func(nodes plan.Nodes) (moved plan.Nodes) {
		for _, id := range nodes {
			moved = moved.With(twins[id]) // zero if it has no twin, which makes the layout invalid
		}
		return moved
	}
	return plan.Layout{
		Protocol: goal.Protocol, Leader: twins[goal.Leader], Copies: copies,
		Voters: move(goal.Voters), Readers: move(goal.Readers),
	}
}

// driveMerge sees a frozen group merged or thawed, and reports whether it is still waiting for that.
// Only the left neighbour's log can say which, since only it knows whether it has taken the keys.
// A freeze that a failure holds up is declined meanwhile, so that the thaw can follow it at once.
func (c *localCopy) driveMerge() bool {
	h, state, m := c.host, c.state(), &c.merge
	epoch := c.replica.FreezesIn()
	if epoch == 0 || !c.replica.Leads() {
		return false
	}
	if m.epoch != epoch {
		*m = merge{wantedAt: m.wantedAt, epoch: epoch, since: h.node.Clock.Now()}
	}
	if m.declined {
		if c.replica.Thaw(epoch) {
			m.thawedAt = h.node.Clock.Now()
			c.desk.LeaderChanged() // the writes that it holds can follow the thaw into the log
		}
		return true
	}
	offer := &wire.Absorb{Key: keyBefore(state.Span.Start), Right: state.Descriptor()}
	offer.Right.Epoch = epoch
	lacks := func(id plan.NodeID) bool { return !state.Frozen() || !c.replica.Holds(id, state.FrozenAt.Index) }
	hopeless := func(id plan.NodeID) bool { return lacks(id) && (h.node.Peers.Suspect(id) || h.node.Peers.Slow(id)) }
	if !slices.ContainsFunc(state.Plan.Copies, lacks) {
		offer.FrozenAt = state.FrozenAt
	} else if h.node.Clock.Since(m.since) < freezeTimeout && !slices.ContainsFunc(state.Plan.Copies, hopeless) {
		return true
	}
	if !m.offering {
		m.offering = true
		h.order(offer, inspectTimeout, func(reply *wire.Reply, err error) {
			if m.epoch == epoch {
				m.offering, m.declined = false, err == nil && reply.Outcome.Status == group.Refused
			}
		})
	}
	return true
}
