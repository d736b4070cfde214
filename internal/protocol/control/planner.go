package control

import (
	"cmp"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A group is evaluated in every round while it is changing or has busyRate operations a second,
	// and otherwise once in quietInterval.
	busyRate      = 50
	quietInterval = time.Second
	// A node evaluates one group in evaluationSpacing at most, on average, so that thousands cannot swamp its loop.
	evaluationSpacing = time.Millisecond
	// A group that its run chooses for needs evaluating only for what is its own, such as a hot key or its size. A node
	// does that for one group in restSpacing, but for each at least once in longestRest.
	restSpacing, longestRest = 40 * time.Millisecond, 15 * time.Second
	// A node's groups share maxSamples, or those of thousands would be most of its memory.
	maxSamples, minSamples = 256 << 10, 128

	// warmUp is how long a new leader takes to hear from every replica, and from the group's last leader.
	warmUp = 3 * round
)

// A planner decides for one group, while this node leads it. Each stage of its pipeline keeps its own state.
type planner struct {
	node    *shared
	replica *member
	since   clock.Instant // when this node began to lead

	span      keys.Span // the keys that traffic describes
	traffic   observe.Traffic
	justSplit bool // the group has been split, and no plan has been chosen for it since

	correction model.Mix // how much longer operations take than the model predicts
	splitter   splitter
	merger     merger
	links      linkLimiter
	partners   partnership
	chooser    chooser
	tuner      decide.Tuner
	enrolment  enrolment
	lastSwitch switchTracker
	savings    savingsTally
	placer     *rebalance.Placer

	evaluated clock.Instant // when the group was last evaluated
	priced    clock.Instant // and when its own ledger was last shown its traffic
	version   uint64        // of the View, at that time
	epoch     plan.Epoch    // of the plan, at that time
	busy      bool          // it wants to be evaluated again in the next round
	lagging   bool          // some of its replicas are down, behind or fed in the background

	// Controller.Latencies keeps its last answer here.
	summary    wire.Latencies
	summarized clock.Instant
}

func newPlanner(node *shared, replica *member, placer *rebalance.Placer) *planner {
	now := node.view.Clock.Now()
	p := &planner{node: node, replica: replica, placer: placer, since: now, span: replica.Span()}
	p.splitter = splitter{node: node, replica: replica, traffic: &p.traffic, merger: &p.merger}
	p.merger = merger{node: node, replica: replica, since: now, active: now}
	p.links = newLinkLimiter(node.view, replica, &placer.Reserver)
	p.chooser = chooser{node: node, reserver: &placer.Reserver}
	p.lastSwitch = switchTracker{node: node, replica: replica}
	return p
}

// minInterval returns the least time between two evaluations of one group.
func (p *planner) minInterval() time.Duration {
	return time.Duration(p.node.planners) * evaluationSpacing
}

// idle reports whether the group has no traffic, and nothing under way.
func (p *planner) idle() bool { return !p.busy && len(p.placer.Moves()) == 0 && p.traffic.Idle() }

// due reports whether it is time to evaluate the group.
func (p *planner) due() bool {
	view := p.node.view
	switch since := view.Clock.Since(p.evaluated); {
	case p.pending() != nil && !p.node.switches.full() && (p.evaluated < p.pending().at || since >= warmUp):
		return true
	case since < p.minInterval():
		return false
	case p.version < view.Pressing: // what a failure calls for does not wait for a slot
		return true
	case p.version != view.Version:
		return p.node.switches.windowOpen()
	case p.node.switches.full():
		return false
	case p.busy || p.epoch != p.replica.Epoch() || len(p.placer.Moves()) > 0:
		return true
	case p.resting():
		return since >= p.rest() || p.traffic.Fresh() >= min(max(2*p.node.planners, searchAfter), observe.MaxSamples/2) ||
			since >= quietInterval && p.splitter.tooLarge()
	default:
		return p.traffic.Fresh() >= searchAfter || since >= quietInterval
	}
}

// resting reports whether the group can leave its plan to its run. Thin links and a saturated node are relieved
// group by group, and a replica that catches up is given its roles back by an evaluation.
func (p *planner) resting() bool {
	in, out := p.node.view.World.Thin()
	return p.enrolment.pooled() && in|out|p.node.view.Backlogged() == 0 && !p.lagging && !p.placer.Spilling()
}

// rest returns the time between the evaluations of a group that is resting.
func (p *planner) rest() time.Duration {
	return min(max(time.Duration(p.node.planners)*restSpacing, quietInterval), longestRest)
}

// A decision is the choice that a group is to follow. A choice is a plan in terms of sites; place turns it into a
// layout, which names nodes, and makes that the goal.
type decision struct {
	model.Choice
	cause  string // in a word, for metrics; empty if nothing has been decided, and the choice is the present one
	reason string // for people: it completes "the group switched because"
}

func (d decision) made() bool { return d.cause != "" }

// evaluate takes the group from its latest traffic to a goal. It reports whether that traffic had writes.
func (p *planner) evaluate() (wrote bool) {
	w := p.observe()
	p.placer.Update()
	s := p.situation()
	if s == nil {
		p.splitter.separate(p.span)
		return false
	}
	p.trackSwitch(s, w)
	p.tallySavings(s, w)
	if !p.enrolment.pooled() && p.partners.consult(s, &p.traffic, &p.node.out) {
		p.busy = true
	}
	p.resize(s)
	s = p.resite(s)
	d := p.choose(s, w)
	p.place(s, d, p.retime(s, d.Choice, w))
	p.busy = p.busy || s.switching || p.placer.Waiting() || p.placer.Filling()
	return w.arrived.Writes+w.arrived.Shared > 0
}

// resize splits the group if it should be, or else looks into merging it. The system group is left as it is.
func (p *planner) resize(s *situation) {
	if s.group.ID == plan.SystemGroup {
		return
	}
	if p.splitter.consider(s); !s.splitting {
		p.askLeft(s)
	}
}

// resite moves the group's copies between sites if it should, and returns its situation afterwards.
func (p *planner) resite(s *situation) *situation {
	if s.splitting || !p.placer.Resite(&s.group, cmp.Or(p.node.settings.RepairAfter, rebalance.DefaultRepairAfter)) {
		return s
	}
	return p.situationOf(s.group)
}

// A window is the group's traffic since it was last evaluated.
type window struct {
	sites   []observe.Counts // by the number of the site
	arrived model.Mix        // in all the sites together
	elapsed time.Duration
}

// observe starts an evaluation, and returns the traffic that has been reported since the last.
func (p *planner) observe() (w window) {
	view := p.node.view
	p.evaluated, p.version, p.epoch = view.Clock.Now(), view.Version, p.replica.Epoch()
	if !p.traffic.Idle() {
		w.sites, w.elapsed = p.traffic.Step(p.evaluated, view.World)
		w.arrived = observe.Sum(w.sites).Arrived
		p.traffic.Keep(max(maxSamples/p.node.planners, minSamples))
		p.merger.active = p.evaluated
		for site, counts := range w.sites {
			p.placer.Used(site, counts.Arrived.Sum(), counts.Bytes.Sum())
		}
	}
	p.busy = w.arrived.Sum() > busyRate*w.elapsed.Seconds() && !p.resting() || p.replica.Switching()
	return w
}

// trackSwitch measures the group's last switch, and keeps the room that it was granted until its leader has moved.
func (p *planner) trackSwitch(s *situation, w window) {
	if p.lastSwitch.unsettled() {
		p.busy = true
		if !s.ledFromHome() {
			p.placer.Renew()
		}
	}
	p.lastSwitch.follow(s, w, p.traffic.TakeLongest())
}

// choose returns the choice that the group is to follow. The first of these rules that wants a change decides:
//
//  1. Relieve a link that is nearly full (linkLimiter).
//  2. Obey the policy, and replace a leader that has failed (conform).
//  3. Relieve this node, if it is saturated (Placer.Spill).
//  4. Lower the latency, once another plan has earned enough credit in the group's run (obey) or in the group (chooser).
//  5. Spread the leaders of quiet groups (scatter).
func (p *planner) choose(s *situation, w window) decision {
	d := p.links.choose(s)
	if !d.made() {
		d = conform(s)
	}
	background := p.links.background(s)
	p.lagging = len(background) > 0 || s.unspared.Available != s.unspared.Sites
	p.node.out.command(Command{Kind: SetBackground, Group: s.group.ID, Nodes: background})
	if d.made() {
		return d
	}
	if w.arrived.Sum() > 0 && !s.switching && !p.lastSwitch.unsettled() {
		p.correction = corrected(p.correction, s.predict(s.choice), w)
	}
	if !s.ledFromHome() { // the next leader is to decide
		return d
	}
	if s.splitting { // its parts will want different plans, so it may only gain readers meanwhile
		if counts, elapsed := p.latest(w); counts != nil {
			d = p.price(s, counts, elapsed)
		}
		return d
	}
	p.followLate(s)
	if v := p.pending(); v != nil {
		return p.obey(s, v)
	}
	if counts, elapsed := p.evidence(s, w); counts != nil {
		if d = p.spill(s); d.made() {
			return d
		}
		if d = p.price(s, counts, elapsed); d.made() {
			return d
		}
	}
	return p.scatter(s)
}

// spill decides on another leader if this node is saturated. A group whose run is about to switch waits for that, since
// it would leave the run's evidence behind, and keep a plan that no longer suits it.
func (p *planner) spill(s *situation) decision {
	if p.enrolment.pooled() && p.enrolment.run.deciding() {
		return decision{Choice: s.choice}
	}
	if to, ok := p.placer.Spill(s.model, s.choice, p.node.planners > fewGroups); ok {
		return decision{to, "saturated", "its leader's node was saturated"}
	}
	return decision{Choice: s.choice}
}

// price enters some operations in the group's own ledger. In a run, that is only to find what the others do not share.
func (p *planner) price(s *situation, counts model.Flows, elapsed time.Duration) decision {
	if !p.enrolment.pooled() {
		return p.chooser.choose(s, p.partners.price(s, counts, elapsed), counts, elapsed)
	}
	if p.enrolment.run.deciding() || p.resting() && p.evaluated.Sub(p.priced) < p.rest() {
		return decision{Choice: s.choice}
	}
	p.priced = p.evaluated
	return p.chooser.choose(s, p.partnership().Price(s.model, observe.SharedReads(s.recent)), counts, elapsed)
}

// place finds nodes for a decision, and makes them the group's goal.
func (p *planner) place(s *situation, d decision, timing model.Timing) {
	if !s.switching {
		p.placer.Gather(&s.group)
	}
	goal := timed(s.view, p.placer.Arrange(&s.group, d.Choice, s.spared), d.Choice, timing)
	if goal.Equal(s.group.Plan.Goal) {
		return
	}
	p.busy = true
	kind := SetGoal
	if d.Choice = s.view.Places.Choice(goal); d.Choice != s.choice && d.Leader >= 0 {
		kind = Switch
		won := p.chooser.takeCandidate()
		if len(p.partnership().Partners) > 0 {
			won = decide.Candidate{} // its latencies include the charges for differing from them
		}
		p.lastSwitch.begin(s, d, won)
		p.enrolment.leave()
	}
	p.setGoal(s, kind, goal)
}

func (p *planner) setGoal(s *situation, kind CommandKind, goal plan.Layout) {
	invariant.Check(p.replica.Leader() == s.view.Self, "only a group's leader sets its goal")
	for _, node := range goal.Replicas {
		if !s.group.Plan.Goal.Replicas.Has(node) {
			p.placer.Fill(node)
			p.reportMove(node, "replica", p.placer.Why(&s.group, node))
		}
	}
	p.node.out.command(Command{Kind: kind, Group: s.group.ID, Goal: goal})
}

func (p *planner) reportMove(to plan.NodeID, what, why string) {
	p.node.out.report(event.Event{
		Kind: event.MoveChosen, Group: p.replica.Group(), Peer: to, Reason: why, Details: []any{"moving", what},
	})
}

// relieve does what a node with too much load has asked of the group.
func (p *planner) relieve(from plan.NodeID, request *advice.Shed) {
	s := p.situation()
	if s == nil || p.merger.rejoining() {
		return
	}
	switch relief := p.placer.Relieve(&s.group, s.model.Demand.Rates, from, request); {
	case relief.Split && request.ForBytes:
		p.busy = p.splitter.halveBytes(s, "uneven") || p.busy
	case relief.Split && request.Deal:
		p.busy = p.splitter.deal(s) || p.busy
	case relief.Split:
		p.busy = p.splitter.halve(s) || p.busy
	case relief.Leader != 0:
		shifted := *s.group.Plan
		shifted.Goal.Leader, s.group.Plan = relief.Leader, &shifted
		p.reportMove(relief.Leader, "leader", relief.Reason)
		p.setGoal(s, SetGoal, timed(s.view, p.placer.Arrange(&s.group, s.choice, s.spared), s.choice, s.timing))
	}
}
