// Package decide says when a group should change its plan.
//
// Every other plan earns credit for the waiting that it would have saved, less a margin, and never
// goes below zero. The time since its credit was last zero is its lead. A plan wins when its lead is
//
//   - worth it: the credit pays for switching there and back;
//   - real: it is more than a few chance operations could have earned;
//   - lasting: the share of the wait saved clears a bar that falls as the lead grows older, so that
//     a great gain is taken in half a second, and a slight one after fifteen. The bar is lower
//     the less the traffic resembles that for which the present plan was chosen;
//   - new: it is larger or longer than the recent swings, which came to nothing.
package decide

import (
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const (
	margin      = 0.01 // of the wait: differences below it are within the model's error
	leastSaving = 0.05 // milliseconds an operation, likewise
	deviations  = 4    // of chance, which a credit must exceed

	firstBar  = 0.55 // the share of the wait that a new lead must save
	halving   = 2.7  // seconds in which that bar halves
	lowestBar = 0.2  // of the bar, for traffic that is nothing like that at the last switch
	// A lead younger than this many seconds may be one burst, or one late report.
	youngest, youngestIfAlike = 0.35, 1.5

	// A change is a swing if it reverses before following it could have saved so many seconds of
	// all the group's waiting, and before longestSwing seconds have passed.
	greatestSwing, longestSwing = 2, 20

	swingMargin = 1.5 // how much larger or longer than a swing a lead must be
	swingMemory = 4   // swing lengths for which it is remembered
	unlikeSwing = 0.6 // traffic that differs by this share from both its ends is something new
)

// A lead is one plan's account since its credit was last zero. Waits are in milliseconds, summed
// over operations.
type lead struct {
	choice   model.Choice
	credit   float64
	variance float64 // of the credit, if operations arrive at random
	waited   float64 // under the present plan
	count    float64 // of operations
	age      float64 // seconds
	peak     swing   // when the credit was highest
	highest  float64 // the credit then
	dipped   bool    // whether it has ever lost half of that
	cleared  bool    // whether it has ever cleared the bar
}

// A swing is a spell in which some plan was ahead.
type swing struct {
	size   float64 // the wait saved for each operation, times the seconds: it does not depend on the rate
	length float64 // seconds
	share  float64 // of the wait, that was saved
}

// A Ledger is the accounts of one group. The zero value is empty.
type Ledger struct {
	current   model.Choice
	leads     []lead
	chosenFor model.Flows // the traffic at the last switch

	// The last switch is judged by how the present plan fares against the one that it replaced.
	previous  model.Choice
	excursion lead

	Doubt Doubt
}

// Doubt is the memory of recent swings, which outlives a switch.
type Doubt struct {
	Size, Length float64        // of the greatest swing
	Left         float64        // seconds until it is forgotten
	Between      [2]model.Flows // the traffic on each side of the last switch that was regretted
}

// A Step is the traffic since the ledger was last shown any.
type Step struct {
	Model   *model.Model
	Current model.Choice
	Counts  model.Flows
	Grains  model.Flows // how much each operation counts for; nil if each is a whole one
	Elapsed time.Duration
	Cost    func(to model.Choice) float64 // the waiting that a switch would cause
	Trends  *Trends                       // of the node's groups; may be nil
	// Barred reports whether a plan is out of the question for now. It earns no credit meanwhile, so
	// the next best can win. It may be nil.
	Barred func(model.Choice) bool
	// Hindrance says why a switch cannot be made just now, if it cannot. It may be nil.
	Hindrance func(to model.Choice) string
}

// A Standing is how far a plan has come towards replacing the present one.
type Standing struct {
	Choice        model.Choice
	Saving        float64 // the share of the wait that it would have saved, beyond the margin
	Age           time.Duration
	Count         float64 // the operations during its lead
	Before, After float64 // their mean wait, under the present plan and under this one
	Obstacle      string  // why it has not won; empty if it has
}

// Record enters a step, and returns the standing of the plan with the most credit, if any has some.
// If that has no obstacle, the caller should switch to it.
func (l *Ledger) Record(step Step) (Standing, bool) {
	if step.Current != l.current {
		*l = l.Restart()
		l.current = step.Current
	}
	l.Doubt.Left -= step.Elapsed.Seconds()
	if l.Doubt.Left <= 0 {
		l.Doubt = Doubt{}
	}
	sites := len(step.Counts)
	present, other := make(model.Flows, sites), make(model.Flows, sites)
	step.Model.Predict(step.Current, present)
	if l.excursion.credit > 0 && l.previous.Leader < sites {
		step.Model.Predict(l.previous, other)
		l.excursion.add(step, other, present)
	}

	var leads []lead
	for _, choice := range step.Model.Choices() {
		if step.Barred != nil && step.Barred(choice) {
			continue
		}
		step.Model.Predict(choice, other)
		account := l.leadOf(choice)
		account.add(step, present, other)
		if account.credit > 0 {
			leads = append(leads, account)
			if account.cleared && account.credit < account.highest/2 {
				l.Doubt.renew()
			}
		} else if account.cleared {
			l.Doubt.remember(account.peak)
		}
	}
	l.leads = leads
	if len(leads) == 0 {
		if l.chosenFor == nil { // the plan that it was born with suits its traffic
			l.chosenFor = step.Model.Demand.Rates
		}
		return Standing{}, false
	}
	alike := max(1-1.5*step.Model.Demand.Rates.Distance(l.chosenFor), 0)
	best := l.nearWriters(l.foremost(step.Model, alike), step.Model)
	return l.judge(l.staying(best, step.Model), step, alike), true
}

// foremost returns the lead to judge. alike is 1 if the traffic is as it was at the last switch,
// and 0 if it is nothing like that.
func (l *Ledger) foremost(m *model.Model, alike float64) *lead {
	leads := l.leads
	best := &leads[0]
	for i := range leads {
		if leads[i].credit > best.credit*1.001 { // ties go to the simpler protocol
			best = &leads[i]
		}
	}
	// Credit that was earned across a change favours a compromise with traffic that has gone.
	if most, least := best.credit, m.Mean(best.choice); alike < 0.5 {
		for i := range leads {
			if leads[i].credit < 0.6*most {
				continue
			}
			if mean := m.Mean(leads[i].choice); mean < least*(1-2*margin) {
				best, least = &leads[i], mean
			}
		}
		return best
	}
	// A return goes to the plan that was left, which may have had far longer to prove itself.
	for i := range leads {
		if leads[i].choice == l.previous && leads[i].credit > 0.85*best.credit {
			return &leads[i]
		}
	}
	return best
}

// nearWriters returns the lead that makes an owner of the site with most of the writes, if best is
// another owner and no better, and otherwise best. A writer's nearest backup ties with its own site,
// since a write makes one round trip between the two either way, and noise in the measured latencies
// would decide. The writer's site is the better: its requests need no forwarding, and its reads are local.
func (l *Ledger) nearWriters(best *lead, m *model.Model) *lead {
	if best.choice.Protocol != plan.Owner {
		return best
	}
	total := m.Demand.Rates.Total()
	home := slices.IndexFunc(m.Demand.Rates, func(site model.Mix) bool { return 2*site.Writes > total.Writes+total.Shared })
	return l.ifAsGood(model.Choice{Protocol: plan.Owner, Leader: home}, best, m)
}

// ifAsGood returns the lead of a choice if it has one and is within the model's error of best, and otherwise best.
func (l *Ledger) ifAsGood(choice model.Choice, best *lead, m *model.Model) *lead {
	i := slices.IndexFunc(l.leads, func(a lead) bool { return a.choice == choice })
	if i >= 0 && m.Mean(choice) < m.Mean(best.choice)*(1+3*margin) {
		return &l.leads[i]
	}
	return best
}

// staying returns the lead with best's subset of readers under the present leader, if that is about as
// good, and otherwise best. Moving a leader holds writes, which shows in the tail if not in the mean.
func (l *Ledger) staying(best *lead, m *model.Model) *lead {
	stay := model.Choice{Protocol: best.choice.Protocol, Leader: l.current.Leader, Readers: best.choice.Readers}
	if !stay.Readers.Has(stay.Leader) {
		return best
	}
	return l.ifAsGood(stay, best, m)
}

// Restart returns a ledger with no credits, for when the plan or the keys have changed for some
// other reason than its own.
func (l *Ledger) Restart() Ledger { return Ledger{chosenFor: l.chosenFor, Doubt: l.Doubt} }

func (l *Ledger) leadOf(choice model.Choice) lead {
	for _, account := range l.leads {
		if account.choice == choice {
			return account
		}
	}
	return lead{choice: choice}
}

// add credits a lead with the difference between the waits under two plans.
func (a *lead) add(step Step, from, to model.Flows) {
	waited, count := step.Counts.Dot(from), step.Counts.Total().Sum()
	for site, counts := range step.Counts {
		saved := from[site].Plus(-1, to[site])
		a.credit += counts.Dot(saved)
		if step.Grains != nil {
			counts = counts.Times(step.Grains[site])
		}
		a.variance += counts.Dot(saved.Times(saved))
	}
	a.credit -= margin*waited + leastSaving*count
	a.waited += waited
	a.count += count
	a.age += step.Elapsed.Seconds()
	a.dipped = a.dipped || a.cleared && a.credit < a.highest/2
	if a.credit > a.highest {
		a.highest = a.credit
		a.peak = swing{size: a.credit / a.count * a.age, length: a.age, share: a.credit / a.waited}
	}
}

func (l *Ledger) judge(a *lead, step Step, alike float64) Standing {
	a, needed := l.trending(a, step.Trends)
	standing := Standing{Choice: a.choice, Saving: a.credit / a.waited}
	standing.Count, standing.Before = a.count, a.waited/a.count
	standing.After = (a.waited*(1-margin)-a.credit)/a.count - leastSaving
	standing.Age = time.Duration(a.age * float64(time.Second))
	bar := firstBar * math.Exp2(-a.age/halving) * max(alike, lowestBar)
	switch {
	case a.credit < a.highest:
		standing.Obstacle = "its lead is shrinking"
	case a.credit < needed*math.Sqrt(a.variance):
		standing.Obstacle = "too few operations have been seen to rule out chance"
	case a.age < max(youngest, youngestIfAlike*alike*alike) || standing.Saving < bar:
		standing.Obstacle = "so small a gain must last longer"
	case a.credit < max(1, 2*alike)*step.Cost(a.choice): // and back, if the traffic may return
		standing.Obstacle = "it has not yet paid for moving the leader"
	case l.Doubt.covers(a, step.Model.Demand.Rates):
		standing.Obstacle = "recent swings as large as this one did not last"
		a.cleared = true
	case step.Hindrance != nil && step.Hindrance(a.choice) != "":
		standing.Obstacle = step.Hindrance(a.choice)
	default:
		if step.Trends != nil {
			step.Trends.note(l.current, a.choice)
		}
		l.switchTo(*a, step.Model.Demand.Rates)
	}
	return standing
}

func (l *Ledger) switchTo(winner lead, rates model.Flows) {
	if regretted := l.excursion.credit < l.excursion.highest; regretted {
		l.Doubt.remember(l.excursion.peak)
		l.Doubt.Between = [2]model.Flows{l.chosenFor, rates}
	}
	*l = Ledger{current: winner.choice, previous: l.current, excursion: winner, chosenFor: rates, Doubt: l.Doubt}
}

// great reports whether a spell was worth following, however soon it ends.
func (s swing) great() bool { return s.share*s.length > greatestSwing }

// covers reports whether a lead, under some traffic, may be just another swing.
func (d *Doubt) covers(a *lead, rates model.Flows) bool {
	if min(rates.Distance(d.Between[0]), rates.Distance(d.Between[1])) > unlikeSwing {
		return false
	}
	return !a.peak.great() && a.peak.size < swingMargin*d.Size && (a.dipped || a.age < swingMargin*d.Length)
}

func (d *Doubt) remember(s swing) {
	if s.length > longestSwing || s.great() {
		return
	}
	d.Size, d.Length = max(d.Size, s.size), max(d.Length, s.length)
	d.renew()
}

func (d *Doubt) renew() { d.Left = swingMemory * max(d.Length, 2) }
