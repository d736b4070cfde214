package serve

import (
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A lock usually lasts until its coordinator has heard every vote and sent back the outcome. But the
// votes alone decide, so a leader whose keys are wanted asks the other groups for theirs itself. It
// then unlocks as soon as they are in, and if its own is the last, takes no lock at all.

// A pursuit is what a leader has heard of the other groups' votes on a transaction.
type pursuit struct {
	own    keys.Set
	others group.Outcome // zero until they are all in, or one shows the transaction's fate
	since  clock.Instant
}

// pursue starts to collect the votes on a transaction's other keys, unless that has been done.
func (d *Desk) pursue(id group.RequestID, own, everywhere keys.Set) {
	if d.pursuits[id] != nil || len(d.pursuits) >= d.node.Knobs.MaxPursuits {
		return
	}
	others := everywhere.Without(own)
	if len(others) == 0 {
		return
	}
	if d.pursuits == nil {
		d.pursuits = make(map[group.RequestID]*pursuit)
	}
	p := &pursuit{own: own, since: d.node.Clock.Now()}
	d.pursuits[id] = p
	d.env.Await(id, others, func(outcome group.Outcome) {
		if d.pursuits[id] == p {
			p.others = outcome
			d.settle(id)
			d.wakeSoon(own) // its prepare need not queue any more
		}
	})
}

// settle unlocks a transaction's keys if its outcome is known here.
func (d *Desk) settle(id group.RequestID) {
	r, p := d.replica, d.pursuits[id]
	if p == nil || p.others.Status == 0 {
		return
	}
	if mayPropose := r.Leads() && !r.Stopped() && r.State().Holds(p.own); !mayPropose || d.resolving(id) {
		return
	}
	resolve := &group.Resolve{Request: id, Keys: p.own}
	own, known := r.State().Canvass(id, p.own)
	switch {
	case !known || (own.Status != 0 && own.Status != group.Prepared):
		return
	case p.others.Status == group.Refused || p.others.Status == group.Refuted:
	case own.Status == 0:
		return
	default:
		outcome := own.With(p.others)
		resolve.Revision, resolve.Verdicts = outcome.Revision, outcome.Verdicts
	}
	r.Propose(resolve, kv.Footprint{All: p.own})
	d.wake(p.own)
}

// lastVote returns a prepare that carries the other votes if they are all in, and otherwise the one given.
func (d *Desk) lastVote(prepare *group.Prepare, own keys.Set) *group.Prepare {
	p := d.pursuits[prepare.ID()]
	if p == nil || p.others.Status != group.Prepared || !slices.Equal(p.own, own) {
		return prepare
	}
	last := *prepare
	last.Others = &p.others
	return &last
}

func (d *Desk) forgetPursuits() {
	maps.DeleteFunc(d.pursuits, func(_ group.RequestID, p *pursuit) bool {
		return d.node.Clock.Since(p.since) > d.node.Knobs.CallLifetime
	})
}

// awaitVote keeps another leader's call until there is a vote to tell of.
func (d *Desk) awaitVote(c *Call, body *wire.Await) {
	switch vote, known := d.replica.State().Canvass(body.Request, body.Keys); {
	case !known:
		d.finish(c, wire.Reply{Failure: kv.Compacted})
	case vote.Status != 0:
		d.finish(c, wire.Reply{Outcome: vote})
	case d.replica.Leads():
		d.writes.enter(c)
		d.refuseIfLost(c, body)
	default:
		d.forwardToLeader(c)
	}
}

// refuseIfLost votes against a transaction whose locks are wanted elsewhere, if its prepare does not come.
// A coordinator that is alive would send it again, but only after a wait that all those others would share.
func (d *Desk) refuseIfLost(c *Call, body *wire.Await) {
	now, lostAfter := d.node.Clock.Now(), d.node.Knobs.LostAfter
	for range d.replica.InFlight(body.Request) {
		return
	}
	inHand := slices.ContainsFunc(d.writes.byID[body.Request], func(other *Call) bool { return requestOf(other) != nil })
	switch {
	case inHand || d.replica.Stopped():
		c.missedAt = 0
	case c.missedAt == 0 || now.Sub(c.missedAt) > 2*lostAfter: // it has not been watched meanwhile
		c.missedAt, c.retryAt = now, now.Add(lostAfter)
	case now.Sub(c.missedAt) < lostAfter:
		c.retryAt = c.missedAt.Add(lostAfter)
	default:
		d.replica.Propose(&group.Refuse{Request: body.Request, Keys: body.Keys}, c.Footprint)
	}
}
