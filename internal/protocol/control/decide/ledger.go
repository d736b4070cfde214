// Package decide says when a group should change its plan.
//
// Every other plan has an account in the group's Ledger. It earns credit for the latency that it would have
// saved, less a margin, and the account is closed when the credit falls to zero. A plan wins when its credit is
//
//   - worth it: the credit pays for switching there and back;
//   - real: it is more than a few chance operations could have earned;
//   - lasting: the share of the latency saved clears a bar that falls as the account grows older, so that
//     a great gain is taken in half a second, and a slight one after fifteen. The bar is lower
//     the less the traffic resembles that for which the present plan was chosen, and is gone once the
//     operations that the two plans treat differently are plainly not those of that time (novelty.go);
//   - new: it is larger or longer than the recent swings, which are changes of traffic that soon reversed. Each
//     further switch that a swing undoes raises that bar, and lengthens the time for which the swings are remembered.
package decide

import (
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const (
	margin     = 0.01 // of the latency: differences below it are within the model's error
	minSaving  = 0.05 // milliseconds an operation, likewise
	deviations = 4    // of chance, which a credit must exceed

	firstBar  = 0.55 // the share of the latency that a new account must show as saved
	halving   = 2.7  // seconds in which that bar halves
	lowestBar = 0.2  // of the bar, for a mix that is nothing like that at the last switch
	// An account younger than this many seconds may be one burst, or one late report.
	minAge, minAgeIfAlike = 0.35, 1.5
	leastPayment          = 0.25 // of the cost of a switch, that its account must have earned

	// A change is a swing if it reverses before following it could have saved so many seconds of
	// the group's total latency, and before longestSwing seconds have passed.
	greatestSwing, longestSwing = 2, 20

	swingMargin = 1.5 // how much larger or longer than a swing an account must be
	swingMemory = 4   // swing lengths for which it is remembered
	unlikeSwing = 0.6 // traffic that differs by this share from both its ends is something new

	// Each switch that a swing undoes multiplies that memory by regretFactor, up to maxRegrets times. One such regret fades in
	// regretMemory seconds.
	regretFactor, maxRegrets, regretMemory = 4, 3, 600
)

// An account is one plan's record since its credit was last zero. Latencies are in milliseconds, summed
// over operations.
type account struct {
	choice   model.Choice
	credit   float64
	variance float64 // of the credit, if operations arrive at random
	latency  float64 // under the present plan
	count    float64 // of operations
	age      float64 // seconds
	peak     swing   // when the credit was highest
	highest  float64 // the credit then
	cleared  bool    // whether it has ever cleared the bar
}

// A swing is a period in which some plan was ahead.
type swing struct {
	size   float64 // the latency saved for each operation, times the seconds: it does not depend on the rate
	length float64 // seconds
	share  float64 // of the latency, that was saved
}

// A Ledger is the accounts of one group. The zero value is empty.
type Ledger struct {
	current   model.Choice
	accounts  []account
	chosenFor model.Flows // the traffic at the last switch

	// The last switch is judged by how the present plan fares against the one that it replaced.
	previous  model.Choice
	excursion account

	Hysteresis Hysteresis
}

// Hysteresis is the memory of recent swings, which outlives a switch.
type Hysteresis struct {
	Size, Length float64        // of the greatest swing
	Left         float64        // seconds until it is forgotten
	Between      [2]model.Flows // the traffic on each side of the last switch that was regretted
	Regrets      float64        // how many switches have lately been; it outlasts the rest
}

// A Step is the traffic since the ledger was last shown any.
type Step struct {
	Model   *model.Model
	Current model.Choice
	Counts  model.Flows
	Grains  model.Flows // how much each operation counts for; nil if each is a whole one
	Elapsed time.Duration
	Cost    func(to model.Choice) float64 // the latency that a switch would cause
	// Crowd says that many groups are like this one. They are not hurried, so that those which differ have time to
	// stand out, and the load of their leaders has time to show.
	Crowd bool
	// Barred reports whether a plan is out of the question for now. It earns no credit meanwhile, so
	// the next best can win. It may be nil.
	Barred func(model.Choice) bool
}

// A Candidate is a plan with credit, and how far it has come towards replacing the present one.
type Candidate struct {
	Choice        model.Choice
	Saving        float64 // the share of the latency that it would have saved, beyond the margin
	Age           time.Duration
	Count         float64 // the operations since its account was opened
	Before, After float64 // their mean latency, under the present plan and under this one
	Obstacle      string  // why it has not won; empty if it has
}

// Record enters a step, and returns the plan with the most credit, if any has some.
// If that has no obstacle it has won. The caller then calls Switch, unless it has a reason of its own to wait.
func (l *Ledger) Record(step Step) (Candidate, bool) {
	if step.Current != l.current {
		*l = l.Restart()
		l.current = step.Current
	}
	l.Hysteresis.Left -= step.Elapsed.Seconds()
	l.Hysteresis.Regrets = max(l.Hysteresis.Regrets-step.Elapsed.Seconds()/regretMemory, 0)
	if l.Hysteresis.Left <= 0 {
		l.Hysteresis = Hysteresis{Regrets: l.Hysteresis.Regrets}
	}
	sites := len(step.Counts)
	present, other := make(model.Flows, sites), make(model.Flows, sites)
	step.Model.Predict(step.Current, present)
	if l.excursion.credit > 0 && l.previous.Leader < sites {
		step.Model.Predict(l.previous, other)
		l.excursion.add(step, other, present)
	}

	var accounts []account
	for _, choice := range step.Model.Choices() {
		if step.Barred != nil && step.Barred(choice) {
			continue
		}
		step.Model.Predict(choice, other)
		a := l.accountOf(choice)
		a.add(step, present, other)
		if a.credit > 0 {
			accounts = append(accounts, a)
			if a.cleared && a.credit < a.highest/2 {
				l.Hysteresis.renew()
			}
		} else if a.cleared {
			l.Hysteresis.remember(a.peak)
		}
	}
	l.accounts = accounts
	if len(accounts) == 0 {
		if l.chosenFor == nil { // the plan that it was born with suits its traffic
			l.chosenFor = step.Model.Demand.Rates
		}
		return Candidate{}, false
	}
	alike := max(1-1.5*step.Model.Demand.Rates.Distance(l.chosenFor), 0)
	best := l.nearWriters(l.best(step.Model, alike), step.Model)
	best = l.staying(best, step.Model)
	step.Model.Predict(best.choice, other)
	n := novelty{familiar: 1}
	if !step.Crowd {
		n = noveltyOf(l.chosenFor, step.Model.Demand.Rates, present, other)
	}
	return l.judge(best, step, alike, n), true
}

// best returns the account to judge. alike is 1 if the traffic is as it was at the last switch,
// and 0 if it is nothing like that.
func (l *Ledger) best(m *model.Model, alike float64) *account {
	accounts := l.accounts
	best := &accounts[0]
	for i := range accounts {
		if accounts[i].credit > best.credit*1.001 { // ties go to the simpler protocol
			best = &accounts[i]
		}
	}
	// Credit that was earned across a change favours a compromise with traffic that has gone.
	if most, least := best.credit, m.Mean(best.choice); alike < 0.5 {
		for i := range accounts {
			if accounts[i].credit < 0.6*most {
				continue
			}
			if mean := m.Mean(accounts[i].choice); mean < least*(1-2*margin) {
				best, least = &accounts[i], mean
			}
		}
		return best
	}
	// A return goes to the plan that was left, which may have had far longer to prove itself.
	for i := range accounts {
		if accounts[i].choice == l.previous && accounts[i].credit > 0.85*best.credit {
			return &accounts[i]
		}
	}
	return best
}

// nearWriters returns the account that makes an owner of the site with most of the writes, if best is
// another owner and no better, and otherwise best. A writer's nearest backup ties with its own site,
// since a write makes one round trip between the two either way, and noise in the measured latencies
// would decide. The writer's site is the better: its requests need no forwarding, and its reads are local.
func (l *Ledger) nearWriters(best *account, m *model.Model) *account {
	if best.choice.Protocol != plan.Owner {
		return best
	}
	total := m.Demand.Rates.Total()
	home := slices.IndexFunc(m.Demand.Rates, func(site model.Mix) bool { return 2*site.Writes > total.Writes+total.Shared })
	return l.ifAsGood(model.Choice{Protocol: plan.Owner, Leader: home}, best, m)
}

// ifAsGood returns the account of a choice if it has one and is within the model's error of best, and otherwise best.
func (l *Ledger) ifAsGood(choice model.Choice, best *account, m *model.Model) *account {
	i := slices.IndexFunc(l.accounts, func(a account) bool { return a.choice == choice })
	if i >= 0 && m.Mean(choice) < m.Mean(best.choice)*(1+3*margin) {
		return &l.accounts[i]
	}
	return best
}

// staying returns the account with best's subset of readers under the present leader, if that is about as
// good, and otherwise best. Moving a leader holds writes, which shows in the tail if not in the mean.
func (l *Ledger) staying(best *account, m *model.Model) *account {
	stay := best.choice
	stay.Leader = l.current.Leader
	if !stay.Readers.Has(stay.Leader) {
		return best
	}
	return l.ifAsGood(stay, best, m)
}

// Restart returns a ledger with no credits, for when the plan or the keys have changed for some
// other reason than its own.
func (l *Ledger) Restart() Ledger { return Ledger{chosenFor: l.chosenFor, Hysteresis: l.Hysteresis} }

func (l *Ledger) accountOf(choice model.Choice) account {
	for _, a := range l.accounts {
		if a.choice == choice {
			return a
		}
	}
	return account{choice: choice}
}

// add credits an account with the difference between the latencies under two plans.
func (a *account) add(step Step, from, to model.Flows) {
	latency, count := step.Counts.Dot(from), step.Counts.Total().Sum()
	for site, counts := range step.Counts {
		saved := from[site].Plus(-1, to[site])
		a.credit += counts.Dot(saved)
		if step.Grains != nil {
			counts = counts.Times(step.Grains[site])
		}
		a.variance += counts.Dot(saved.Times(saved))
	}
	a.credit -= margin*latency + minSaving*count
	a.latency += latency
	a.count += count
	a.age += step.Elapsed.Seconds()
	if a.credit > a.highest {
		a.highest = a.credit
		a.peak = swing{size: a.credit / a.count * a.age, length: a.age, share: a.credit / a.latency}
	}
}

// chance returns the most credit that an account could owe to chance.
func (a *account) chance() float64 { return deviations * math.Sqrt(a.variance) }

// bar returns the share of the latency that an account of its age must have saved, if the traffic has not changed.
func (a *account) bar() float64 { return firstBar * math.Exp2(-a.age/halving) }

func (l *Ledger) judge(a *account, step Step, alike float64, n novelty) Candidate {
	candidate := Candidate{Choice: a.choice, Saving: a.credit / a.latency}
	candidate.Count, candidate.Before = a.count, a.latency/a.count
	candidate.After = (a.latency*(1-margin)-a.credit)/a.count - minSaving
	candidate.Age = time.Duration(a.age * float64(time.Second))
	bar := a.bar() * min(max(alike, lowestBar), n.familiar)
	age := max(minAge, minAgeIfAlike*alike*alike)
	if n.surge && a.choice.Leader == step.Current.Leader {
		age = 0
	} else if n.surge {
		age = minAge
	}
	// It pays for the way back too if the traffic may return. If that has plainly moved on, waiting only adds to the price.
	payments := min(max(1, 2*alike), max(leastPayment, 2*n.familiar))
	switch {
	case a.credit < a.highest:
		candidate.Obstacle = "its advantage is shrinking"
	case a.credit < a.chance():
		candidate.Obstacle = "too few operations have been seen to rule out chance"
	case a.age < age || candidate.Saving < bar:
		candidate.Obstacle = "so small a gain must last longer"
	case a.credit < payments*step.Cost(a.choice):
		candidate.Obstacle = "it has not yet paid for moving the leader"
	case l.Hysteresis.covers(a, step.Model.Demand.Rates):
		candidate.Obstacle = "recent swings as large as this one did not last"
		a.cleared = true
	}
	return candidate
}

// Switch records that the group is following the candidate that has just won a step.
func (l *Ledger) Switch(step Step, to model.Choice) {
	winner, rates := l.accountOf(to), step.Model.Demand.Rates
	invariant.Check(winner.credit > 0, "a group switches only to a plan that has credit")
	if regretted := l.excursion.credit < l.excursion.highest; regretted {
		l.Hysteresis.regret(l.excursion.peak)
		l.Hysteresis.Between = [2]model.Flows{l.chosenFor, rates}
	}
	*l = Ledger{current: winner.choice, previous: l.current, excursion: winner, chosenFor: rates, Hysteresis: l.Hysteresis}
}

// great reports whether a swing was worth following, however soon it ends.
func (s swing) great() bool { return s.share*s.length > greatestSwing }

// covers reports whether an account, under some traffic, may be just another swing.
func (h *Hysteresis) covers(a *account, rates model.Flows) bool {
	if min(rates.Distance(h.Between[0]), rates.Distance(h.Between[1])) > unlikeSwing {
		return false
	}
	margin := swingMargin * max(h.Regrets, 1)
	return !a.peak.great() && a.peak.size < margin*h.Size && a.age < min(margin*h.Length, swingMargin*longestSwing)
}

// passing reports whether a period was too short and slight to be worth following.
func (s swing) passing() bool { return s.length <= longestSwing && !s.great() }

// regret remembers a swing that the group has followed.
func (h *Hysteresis) regret(s swing) {
	if s.passing() {
		h.Regrets = min(h.Regrets+1, maxRegrets)
	}
	h.remember(s)
}

func (h *Hysteresis) remember(s swing) {
	if !s.passing() {
		return
	}
	h.Size, h.Length = max(h.Size, s.size), max(h.Length, s.length)
	h.renew()
}

func (h *Hysteresis) renew() {
	h.Left = swingMemory * max(h.Length, 2) * math.Pow(regretFactor, h.Regrets)
}
