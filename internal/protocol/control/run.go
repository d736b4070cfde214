package control

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/cut"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance"
)

const (
	// leastSaving is the share of the latency that a plan must save, beyond the model's error, for a run to switch.
	leastSaving = 0.02
	// verdictLasts is how long a group may take to begin a switch that its run has chosen.
	verdictLasts = 10 * time.Second
	// verdictStands is how long a group that was idle when its run chose may still follow the others.
	verdictStands = 30 * time.Second
	// barredFor is how long a run passes over a plan for which one of its groups has been refused room.
	barredFor = 2 * time.Second
	// fallbackShare is the least share of a verdict's gain for which a group takes another plan in its place.
	fallbackShare = 0.25
)

// A run is groups that this node leads, which follow one choice under one policy, are neighbours among such groups,
// and have like traffic. It is priced as one group would be, on the sum of their traffic. So the cost of pricing, and
// the time that it takes to tell a change from chance, depend on how many kinds of traffic there are, and not on how
// finely the keys are split.
type run struct {
	node  *shared
	id    uint64
	key   runKey
	start string

	members   []*planner    // in key order
	pooled    int           // how many of them were not apart, when they were last compared
	newcomers int           // how many have been admitted since it last took a member's ledger
	tried     clock.Instant // when it was last compared with the run before it

	pricing
}

// pricing is what a run has learned from its traffic.
type pricing struct {
	traffic   observe.Traffic // without samples
	partners  partnership
	ledger    decide.Ledger
	candidate decide.Candidate // the best other plan, at the last step
	verdict   *verdict         // the last
	barred    map[model.Choice]clock.Instant
}

// A verdict is a switch that has won in a run's ledger. Each group makes it when it has a slot and has been granted room.
type verdict struct {
	decide.Candidate
	choices []model.Choice // the candidate's, and then those for a group that is refused room for it, the best first
	groups  int            // that were priced
	portion int            // how many it is for
	rates   model.Flows    // of them all
	ledger  decide.Ledger  // as it is after the switch
	at      clock.Instant
	whole   bool // it is for all of the run's groups
	void    bool // the traffic no longer favours it
}

// evaluate enters the run's latest traffic in its ledger, and gives its groups the verdict if a plan has won.
func (r *run) evaluate() {
	view, now := r.node.view, r.node.view.Clock.Now()
	if r.traffic.Idle() {
		return
	}
	sites, elapsed := r.traffic.Step(now, view.World)
	if r.pooled < minRun || observe.Sum(sites).Arrived.Sum() == 0 {
		return
	}
	s, single := r.situation()
	if s == nil {
		return
	}
	if v := r.verdict; v != nil && !v.void && s.model.Mean(v.Choice) > s.model.Mean(s.choice) {
		v.void = true
	}
	r.partners.consult(s, &r.traffic, &r.node.out)
	counts := r.traffic.Ahead(lookahead, observe.Arrivals(sites), elapsed.Seconds())
	step := r.node.step(s, r.partners.price(s, counts, elapsed), counts, elapsed)
	step.Barred = func(to model.Choice) bool { return now < r.barred[to] || !single.Fits(to) }
	var ahead bool
	if r.candidate, ahead = r.ledger.Record(step); !ahead || r.candidate.Obstacle != "" {
		return
	}
	if r.candidate.Saving < leastSaving {
		r.candidate.Obstacle = "so small a gain is not worth switching so many groups"
		return
	}
	r.pronounce(s, step)
}

// pronounce gives the run's groups the verdict for its candidate. The load of many leaders could cost more than a slight
// gain is worth, so for such a gain they go in portions, and each waits until the load of the last has shown.
func (r *run) pronounce(s *situation, step decide.Step) {
	v := &verdict{Candidate: r.candidate, groups: r.pooled, rates: s.model.Demand.Rates, ledger: r.ledger, at: s.view.Clock.Now()}
	if v.portion = len(r.members); v.Choice.Leader != s.choice.Leader && v.Saving < rebalance.GreatSaving {
		v.portion = int(math.Ceil(v.Saving / rebalance.GreatSaving * float64(len(r.members))))
		if last := r.verdict; last != nil && last.Choice == v.Choice && v.at.Sub(last.at) < verdictLasts {
			if v.at.Sub(last.at) < demandLag {
				r.candidate.Obstacle = "other groups are going there first"
				return
			}
			v.portion = min(max(v.portion, last.portion), len(r.members))
		}
	}
	v.ledger.Switch(step, v.Choice)
	if v.choices = []model.Choice{v.Choice}; v.Saving >= rebalance.GreatSaving {
		v.choices = append(v.choices, fallbacks(s.model, s.choice, v.Choice)...)
	}
	if r.verdict, v.whole = v, v.portion == len(r.members); v.whole {
		r.ledger = r.ledger.Memory() // the groups that are left behind must earn their next verdict afresh
	}
	total := max(operations(r.members), 1)
	for _, p := range r.members[:v.portion] {
		if e := &p.enrolment; !e.apart && v.at.Sub(e.joined) >= warmUp {
			e.offer(v, e.profile.Total().Sum()/total)
		}
	}
}

// offer gives the group a verdict, of whose traffic it has some share.
func (e *enrolment) offer(v *verdict, share float64) {
	e.verdict, e.offered, e.refusals, e.share = v, e.run.node.view.Clock.Now(), 0, share
}

// standing returns the run's last verdict if groups may still follow it, or nil. The run lasts for as long.
func (r *run) standing() *verdict {
	if v := r.verdict; v != nil && v.whole && !v.void && r.node.view.Clock.Since(v.at) < verdictStands {
		return v
	}
	return nil
}

// followLate gives the group its run's verdict, if it missed that only because it had yet to get a request. Many groups
// earn a verdict in less time than lies between the requests of one, which would take a minute to earn it alone.
func (p *planner) followLate(s *situation) {
	e := &p.enrolment
	if e.run == nil {
		return
	}
	v := e.run.standing()
	if v == nil || e.offered >= v.at || v.at.Sub(e.joined) >= warmUp || s.view.Clock.Since(e.joined) < warmUp {
		return
	}
	age := s.view.Clock.Since(v.at) + warmUp
	wasHere := s.ledFor >= age && (p.lastSwitch.record == nil || p.lastSwitch.age() >= age)
	if wasHere && !cut.Unlike(e.profile, v.rates) && s.model.Mean(v.Choice) < (1-v.Saving/2)*s.model.Mean(s.choice) {
		e.offer(v, 1/float64(v.groups))
	}
}

// fallbacks returns the best choice under each other leader than a winner's, if that has enough of its gain, the best first.
// When every node is busy, a group can then at least drop the readers that are keeping them so.
func fallbacks(m *model.Model, from, winner model.Choice) (choices []model.Choice) {
	all, limit := m.Choices(), m.Mean(from)-fallbackShare*max(m.Mean(from)-m.Mean(winner), 0)
	for leader := range (m.Bounds.Leaders &^ model.Only(winner.Leader)).All() {
		led := slices.DeleteFunc(slices.Clone(all), func(c model.Choice) bool { return c.Leader != leader })
		if best, mean, ok := m.Best(led); ok && mean < limit {
			choices = append(choices, best)
		}
	}
	slices.SortStableFunc(choices, func(a, b model.Choice) int { return cmp.Compare(m.Mean(a), m.Mean(b)) })
	return choices
}

// deciding reports whether a plan is so far ahead that a verdict is near. A group that went by its own ledger now
// would only choose worse.
func (r *run) deciding() bool {
	return r.candidate.Saving >= rebalance.GreatSaving && r.candidate.Count >= 2*profileCount
}

// situation returns that of one of the run's groups, but with the traffic of all, and that group's own model. It
// prefers a group with no replica behind, since that would rule out plans which the others could take.
func (r *run) situation() (s *situation, single *model.Model) {
	const tries = 4
	for range tries {
		p := r.members[r.node.rand.IntN(len(r.members))]
		if !p.replica.Steerable() {
			continue
		}
		own := p.situation()
		if own == nil || own.choice != r.key.choice {
			continue
		}
		if s == nil || own.model.Bounds.Available.Len() > s.model.Bounds.Available.Len() {
			s = own
		}
		if s.model.Bounds.Available == s.model.Bounds.Live {
			break
		}
	}
	if s == nil {
		return nil, nil
	}
	single, demand := s.model, s.model.Demand
	s.recent = r.traffic.Recent(s.view.World)
	demand.Rates, demand.Sizes = r.traffic.Ahead(lookahead, observe.Arrivals(s.recent), 1), observe.Sizes(s.recent)
	demand.Present, demand.Contention = nil, model.Contention{} // links and keys are each group's own concern
	s.model = model.New(single.World, single.Bounds, demand)
	return s, single
}

// pending returns the verdict that the group has yet to follow, or nil.
func (p *planner) pending() *verdict {
	if v := p.enrolment.verdict; v != nil && !v.void && p.node.view.Clock.Since(p.enrolment.offered) < verdictLasts {
		return v
	}
	return nil
}

// obey decides on a verdict's choice, unless something that concerns this group alone is in the way.
func (p *planner) obey(s *situation, v *verdict) decision {
	c, e, r := &p.chooser, &p.enrolment, p.enrolment.run
	for c.reserver.Refused(s.model, s.choice, v.choices[e.refusals]) {
		if r.barred == nil {
			r.barred = make(map[model.Choice]clock.Instant)
		}
		r.barred[v.choices[e.refusals]] = s.view.Clock.Now().Add(barredFor)
		if e.refusals++; e.refusals == len(v.choices) {
			e.verdict = nil
			return decision{Choice: s.choice}
		}
	}
	to := v.choices[e.refusals]
	c.candidate = v.Candidate
	if c.candidate.Choice = to; !s.model.Allows(to) {
		c.candidate.Obstacle = "a replica that it needs is behind, or a link has no room"
		return decision{Choice: s.choice}
	}
	c.candidate.Age += s.view.Clock.Since(v.at)
	if c.candidate.Obstacle = c.obstacle(s, &c.candidate); c.candidate.Obstacle != "" {
		return decision{Choice: s.choice}
	}
	c.ledger, p.partners.Partners, e.verdict = v.ledger, r.partners.Partners, nil
	c.reserver.Take(c.reserver.ForSwitch(s.model, s.choice, to))
	subject := "it"
	if to != v.Choice {
		subject, c.candidate = "there is no room for "+s.view.World.Describe(v.Choice)+", which", decide.Candidate{}
	}
	return decision{to, "latency", fmt.Sprintf("%s would have saved %.0f%% of the latency of %d like groups in the last %.1f s",
		subject, 100*v.Saving, v.groups, v.Age.Seconds())}
}
