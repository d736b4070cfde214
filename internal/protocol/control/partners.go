package control

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// minShared is the share of its traffic that must span groups before a group takes its partners into account.
	minShared = 0.01
	// A group consults one partner at each evaluation, or once in consultInterval while it is content with its plan
	// or gets no answer.
	consultInterval = time.Second
)

// A partnership keeps a group in touch with its partners, the groups that share its requests. decide.Cohort says
// what for. The zero value is that of a group with none.
type partnership struct {
	decide.Cohort
	shares   bool // enough of its traffic spans groups
	asked    clock.Instant
	awaiting bool
}

// partnership returns the one that the group goes by, which is its run's if that chooses for it.
func (p *planner) partnership() *partnership {
	if p.enrolment.pooled() {
		return &p.enrolment.run.partners
	}
	return &p.partners
}

// consult queries one of the group's partners, if it has any that matter and it is time to. It reports whether the
// group has yet to settle on a plan with them.
func (p *partnership) consult(s *situation, traffic *observe.Traffic, out *Output) (unsettled bool) {
	now, key, total := s.view.Clock.Now(), traffic.TakePartner(), observe.Sum(s.recent)
	shares := total.SharedReads+total.Arrived.Shared > minShared*total.Arrived.Sum()
	if !shares || traffic.Changed() { // or what its partners have said was of other traffic
		*p = partnership{}
	}
	if p.shares = shares; !shares {
		return false
	}
	settled := p.Settled(s.choice)
	early := (settled || p.awaiting) && now.Sub(p.asked) < consultInterval
	if key != "" && !s.span.Contains(key) && !early {
		p.asked, p.awaiting = now, true
		out.query(Query{Kind: Partner, Group: s.group.ID, Key: key, asked: now})
	}
	return !settled
}

// hear takes in a partner's answer, unless another has been asked since.
func (p *partnership) hear(q Query, status wire.GroupStatus) {
	var partner decide.Partner
	if p.asked == q.asked && len(status.Partner) > 0 && codec.Unmarshal(status.Partner, &partner) == nil {
		p.awaiting = false
		p.Meet(partner)
	}
}

// price takes in some operations, and returns the model by which the group's ledger is to judge them.
func (p *partnership) price(s *situation, counts model.Flows, elapsed time.Duration) *model.Model {
	if !p.shares {
		return s.model
	}
	p.Prefer(s.model, counts, elapsed)
	return p.Price(s.model, observe.SharedReads(s.recent))
}
