package control

import (
	"cmp"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file keeps a group in touch with its partners, the groups that share its requests. decide/cohort.go
// says what for.

const (
	// leastShared is the share of its traffic that must span groups before a group minds its partners.
	leastShared = 0.01
	// A group consults one partner at each look, or this often while it is settled or gets no answer.
	consultEvery = time.Second
)

// A partnership is a group's dealings with its partners. The zero value is that of a group with none.
type partnership struct {
	decide.Cohort
	shares   bool // enough of its traffic spans groups
	asked    clock.Instant
	awaiting bool
}

// Partner returns what a group that this node leads tells its partners, or nil.
func (c *Controller) Partner(group plan.GroupID) *decide.Partner {
	h := c.held[group]
	if h == nil || h.Leader() != c.Self {
		return nil
	}
	choice := c.places.Choice(h.Plan().Goal)
	if choice.Leader < 0 {
		return nil
	}
	return &decide.Partner{Group: group, Plan: choice, Preferred: cmp.Or(c.steering(h).partners.Preferred, choice)}
}

// consult asks after one of the group's partners, if it has any that matter and it is time to.
func (c *Controller) consult(h *Held, at *situation) {
	s, now := h.steered, c.Clock.Now()
	p, key, total := &s.partners, s.traffic.TakePartner(), observe.Sum(s.traffic.Recent(at.world))
	shares := total.SharedReads+total.Arrived.Shared > leastShared*total.Arrived.Sum()
	if !shares || s.traffic.Changed() { // or what its partners have said was of other traffic
		*p = partnership{}
	}
	if p.shares = shares; !shares {
		return
	}
	settled := p.Settled(at.choice)
	s.busy = s.busy || !settled
	early := (settled || p.awaiting) && now.Sub(p.asked) < consultEvery
	if key == "" || s.span.Contains(key) || early {
		return
	}
	p.asked, p.awaiting = now, true
	c.Env.Consult(key, func(status wire.GroupStatus) {
		if p.asked == now && status.Partner != nil {
			p.awaiting = false
			p.Meet(*status.Partner)
		}
	})
}

// price takes in a step, and returns the model by which the group's ledger is to judge it.
func (p *partnership) price(at *situation, recent []observe.Counts, counts model.Flows, elapsed time.Duration) *model.Model {
	if !p.shares {
		return at.model
	}
	p.Prefer(at.model, counts, elapsed)
	return p.Price(at.model, observe.SharedReads(recent))
}
