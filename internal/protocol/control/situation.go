package control

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
)

const (
	// lookahead is how far ahead traffic that is changing steadily is priced: to when a plan chosen
	// now would have been in force for a moment.
	lookahead = 2 * time.Second
	// A group reacts to a queue once that has lasted for a time between these, which it takes from its own number.
	// So a few groups leave a crowded site first, and if that is enough the others stay.
	minQueueAge, maxQueueAge = 2 * time.Second, 16 * time.Second
)

// A situation is a group and its model at one moment. It lasts for one evaluation, and every stage reads it.
type situation struct {
	view   *monitor.View
	group  place.Group
	span   keys.Span
	ledFor time.Duration    // by this node
	fled   plan.Site        // see switchTracker.fled
	crowd  bool             // it is in a run that is large enough to be priced as one
	recent []observe.Counts // each site's traffic, a second

	choice model.Choice // the goal's
	timing model.Timing // likewise
	model  *model.Model // to choose by: with the lasting queues, and the traffic that is expected

	spared   model.Sites  // see linkLimiter; the model's bounds leave them out
	sparable model.Sites  // those whose links are thin, unless the policy pins the leader there
	unspared model.Bounds // the model's, if no site were spared

	switching bool // the group has commands to carry out, counting those of this evaluation
	splitting bool // a split is among them
	queueing  bool // entries are waiting to be sent to every other voter
}

// situation returns nil if this node's membership is too old to judge the group by.
func (p *planner) situation() *situation { return p.situationOf(p.placer.Group(p.policy())) }

// policy returns that of the group's first key. Until it has been split from keys with another, it gives up no site for that.
func (p *planner) policy() policy.Policy {
	view := p.node.view
	rule := view.Membership.Policies.ForGroup(p.span.Start, view.Places.Sizes())
	if rule.Copies > 0 && len(p.splitter.policyBounds(p.span)) > 0 {
		rule.Copies = max(rule.Copies, uint32(view.Places.Kept(p.replica.Plan().Goal).Len()))
	}
	return rule
}

func (p *planner) situationOf(group place.Group) *situation {
	view, goal := p.node.view, group.Plan.Goal
	unknown := func(node plan.NodeID) bool { return !view.Places.Knows(node) }
	if slices.ContainsFunc(goal.Replicas, unknown) || view.Home < 0 {
		return nil
	}
	s := &situation{
		view: view, group: group, span: p.span,
		ledFor: view.Clock.Since(p.since), recent: p.traffic.Recent(view.World),
		choice: view.Places.Choice(goal), timing: timingOf(view, goal),
		switching: p.replica.Switching(), fled: p.lastSwitch.fled(),
		crowd: p.enrolment.run != nil && len(p.enrolment.run.members) >= minRun,
	}
	s.queueing = p.owesAll(s.group.Plan.Voters)
	for _, node := range s.group.Plan.Replicas {
		if p.replica.BetterLean(node) {
			s.group.Lean = append(s.group.Lean, node)
		}
		if !p.replica.HasData(node) {
			s.group.Empty = s.group.Empty.With(node)
		}
	}
	bounds := view.Places.Bounds(&s.group, view.Backlogged())
	if bounds.Sites == 0 {
		return nil
	}
	if bounds.Available == 0 { // the policy has sent it to sites where it has no replica yet
		bounds.Live, bounds.Available, bounds.Leaders = bounds.Sites, bounds.Sites, bounds.Sites
	}
	demand := model.Demand{
		Rates:      p.traffic.Ahead(lookahead, observe.Arrivals(s.recent), 1),
		Sizes:      observe.Sizes(s.recent),
		Contention: p.splitter.contention,
		Home:       view.Home,
	}
	if v := p.pending(); v != nil { // its own rates are too few to have shown the change yet
		demand.Rates = v.rates.Times(p.enrolment.share)
	}
	if !view.DistancesOnly {
		demand.Extra, demand.Load = p.correction, p.placer.LeadingShare()
	}
	queueAge := minQueueAge + time.Duration(s.group.ID%61)*(maxQueueAge-minQueueAge)/60
	s.model, s.unspared = model.New(view.Lasting(queueAge), bounds, demand), bounds
	p.links.apply(s)
	return s
}

// owesAll reports whether there are other voters, and each has entries that are yet to be sent to it.
func (p *planner) owesAll(voters plan.Nodes) bool {
	return len(voters) > 1 && !slices.ContainsFunc(voters, func(node plan.NodeID) bool {
		return node != p.node.view.Self && p.replica.Owed(node) == 0
	})
}

// ledFromHome reports whether the goal's leader is in this node's site.
func (s *situation) ledFromHome() bool { return s.choice.Leader == s.view.Home }

// predict returns the latencies under a choice as things stand: with passing queues, and without the sites whose
// replicas are behind. Choosing must reckon with those sites, which would be waited for again.
func (s *situation) predict(c model.Choice) model.Flows {
	bounds, latencies := s.model.Bounds, make(model.Flows, len(s.view.World.Names))
	bounds.Live = bounds.Available
	if m := model.New(s.view.World, bounds, s.model.Demand); c == s.choice {
		m.PredictTimed(c, s.timing, latencies)
	} else {
		m.Predict(c, latencies)
	}
	return latencies
}

// sparing returns the group's model as it would be if it spared just these sites.
func (s *situation) sparing(sites model.Sites) *model.Model {
	bounds := s.unspared
	bounds.Live, bounds.Available, bounds.Leaders = bounds.Live&^sites, bounds.Available&^sites, bounds.Leaders&^sites
	if bounds.Available == 0 {
		bounds = s.unspared
	}
	return model.New(s.model.World, bounds, s.model.Demand)
}

func (s *situation) spare(sites model.Sites) {
	if sites != s.spared {
		s.spared, s.model = sites, s.sparing(sites)
	}
}

// keepingUp returns the sites that have a replica which is not behind.
func (s *situation) keepingUp() model.Sites {
	behind := func(node plan.NodeID) bool { return s.group.Condition(node) != place.Ready }
	return s.view.Places.SitesOf(slices.DeleteFunc(slices.Clone(s.group.Plan.Replicas), behind))
}

// corrected moves the model's correction towards the error that it has just made. The correction is
// the same for every plan, so it improves the predictions without favouring the plan in force.
func corrected(correction model.Mix, predicted model.Flows, w window) model.Mix {
	const memory, fewest = 3, 30 // seconds, and operations, that it is averaged over
	type sums struct{ count, predicted, measured float64 }
	var reads, writes sums
	for site, counts := range w.sites {
		done := counts.Finished
		reads.count += done.Reads
		reads.predicted += done.Reads * predicted[site].Reads
		reads.measured += counts.Latency.Reads
		writes.count += done.Writes + done.Shared
		writes.predicted += (done.Writes + done.Shared) * predicted[site].Writes
		writes.measured += counts.Latency.Writes + counts.Latency.Shared
	}
	follow := func(extra float64, s sums) float64 {
		if s.count == 0 {
			return extra
		}
		extra += (s.measured - s.predicted) / s.count * min(w.elapsed.Seconds()/memory, s.count/fewest, 1)
		limit := 5 + 0.25*s.predicted/s.count // a larger error is a stall, and will not outlast it
		return min(max(extra, -limit), limit)
	}
	write := follow(correction.Writes, writes)
	return model.Mix{Reads: follow(correction.Reads, reads), Writes: write, Shared: write}
}
