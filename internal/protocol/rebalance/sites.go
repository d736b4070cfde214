package rebalance

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
)

// This file decides when a group whose policy limits its copies changes sites. Package place says which sites are best.
//
// The choice is logged in the group's goal, so any leader carries on with it, and so do both halves of a split.

const (
	// DefaultRepairAfter is how long a site may be down before its copies are made again in another. It outlasts a reboot of
	// the whole site, since all its data would have to cross between regions.
	DefaultRepairAfter = 10 * time.Minute

	// A node begins to copy at most repairRate bytes a second to other sites. A move that can wait counts optionalCost times.
	repairRate, optionalCost = 32 << 20, 4
	// leastMoveCost is the bytes that even an empty group's move counts for.
	leastMoveCost = 256 << 10

	// A site's use of a group is the bytes that its clients read and write, and usePerOp for each round trip.
	usePerOp = 32 << 10
	// Use is believed once it comes to leastUse, and to a quarter of the group's size. Past mostUse, and four times that size,
	// the oldest is forgotten.
	leastUse, mostUse = 1 << 20, 64 << 20

	// A move that can wait must have been wanted for leastPatience, and a second more for each patienceBytes.
	leastPatience, patienceBytes = 10 * time.Second, 4 << 20
	// A group that a bulk load is filling goes to its home at once while it is this small. Each second makes that dearer.
	youngGroup = 512 << 20

	// The sites' disks are evened out once none has changed by diskChange for disksSettle. A load fills some sooner than others.
	diskChange, disksSettle = 0.03, time.Minute
)

// crossings is a node's side of moves between sites: what it knows of the sites, and how much it may copy.
type crossings struct {
	survey   place.Survey
	surveyed uint64        // the View's version at the last survey; zero once that is out of date
	marks    []float64     // each site's bytes when they last changed
	changed  clock.Instant // when any did
	inFlight int64         // the bytes of the groups that the node leads, and that are being copied to another site
	paidAt   clock.Instant // when the moves so far will have been paid for, at repairRate
}

// survey returns what the node knows of the sites, as of its last load report.
func (b *Balancer) survey() *place.Survey {
	c, view := &b.crossings, b.view
	if c.surveyed == view.Version {
		return &c.survey
	}
	sites := len(view.Places.Sites)
	if len(c.marks) != sites {
		c.survey.Disks, c.marks = make([]place.SiteDisk, sites), make([]float64, sites)
	}
	c.surveyed, c.survey.RTT, c.survey.Ring, c.survey.Up = view.Version, view.World.RTT, place.Ring(view.World.RTT), 0
	c.survey.Thin, _ = view.World.Thin()
	for site := range sites {
		if site == view.Home || slices.ContainsFunc(view.Places.Row(site), view.Alive) {
			c.survey.Up |= model.Only(site)
		}
		if disk, heard := b.meanDisk(site); heard {
			c.survey.Disks[site] = disk
		}
		if bytes := c.survey.Disks[site].Bytes; max(bytes-c.marks[site], c.marks[site]-bytes) > diskChange*bytes+smallGroup {
			c.marks[site], c.changed = bytes, view.Clock.Now()
		}
	}
	c.inFlight = 0
	for _, r := range b.load.replicas {
		if r.placed && !r.Dormant() && Crossing(view.Places, r.Plan()) {
			c.inFlight += r.Usage().TotalBytes
		}
	}
	return &c.survey
}

// meanDisk returns that of the nodes of a site which this one hears from, and which know how much they hold.
func (b *Balancer) meanDisk(site int) (mean place.SiteDisk, heard bool) {
	nodes := 0.0
	mean.Known = true
	for _, node := range b.view.Places.Row(site) {
		peer, ok := b.peers[node]
		if node == b.view.Self {
			peer, ok = peerLoad{Load: b.load.total, disk: b.load.disk}, !b.load.sizing()
		}
		if ok && peer.disk != noRoom {
			nodes++
			mean.Known, mean.Free, mean.Bytes = mean.Known && peer.disk.Known, mean.Free+peer.disk.Free, mean.Bytes+peer.Bytes
		}
	}
	mean.Free, mean.Bytes = mean.Free/max(nodes, 1), mean.Bytes/max(nodes, 1)
	return mean, nodes > 0
}

// Crossing reports whether a group is on its way from one site to another.
func Crossing(places *place.Map, p *plan.Plan) bool {
	return len(p.Goal.Sites) > 0 && places.SitesOf(p.Replicas)|places.SitesOf(p.Goal.Replicas) != places.Kept(p.Goal)
}

// mayCross reports whether the node may begin a move between sites, and if so charges it for that.
func (b *Balancer) mayCross(bytes, cost int64) bool {
	const burst = place.MoveBudget / repairRate * time.Second
	c, now := &b.crossings, b.view.Clock.Now()
	if c.paidAt > now.Add(burst) || c.inFlight >= place.MoveBudget {
		return false
	}
	seconds := float64(cost*max(bytes, leastMoveCost)) / repairRate
	c.paidAt, c.inFlight = max(c.paidAt, now).Add(time.Duration(seconds*float64(time.Second))), c.inFlight+bytes
	return true
}

// siting is one group's side of moves between sites.
type siting struct {
	use      []float64      // by the number of the site
	wish     place.SiteMove // a move that can wait
	wishedAt clock.Instant
	waited   model.Sites // the site whose use has outlasted the wait, and must now show again
	reason   string      // for the last move, in a word
}

// Used counts a site's operations on the group, and their bytes.
func (p *Placer) Used(site int, ops, bytes float64) {
	s := &p.siting
	if sites := len(p.view.Places.Sites); len(s.use) != sites {
		s.use = make([]float64, sites)
	}
	if s.use[site] += ops*usePerOp + bytes; s.use[site] <= mostUse {
		return
	}
	if keep := max(4*float64(p.replica.Usage().TotalBytes), mostUse) / s.use[site]; keep < 1 {
		for i := range s.use {
			s.use[i] *= keep
		}
	}
}

// ForgetUse is for a group that has been split. Its use may have been of the other half.
func (p *Placer) ForgetUse() { p.siting = siting{reason: p.siting.reason} }

// Crossing reports whether the group is on its way from one site to another.
func (p *Placer) Crossing() bool { return Crossing(p.view.Places, p.replica.Plan()) }

// fitSites gives a group as many sites as its policy asks for.
func (p *Placer) fitSites(g *place.Group) {
	places := p.view.Places
	copies := places.Copies(g.Policy)
	if copies == 0 {
		return
	}
	g.Sites = places.Kept(g.Plan.Goal)
	if g.Sites.Len() != copies || g.Sites&^places.Permitted(g.Policy) != 0 {
		g.Sites = p.newSiting(g).Fit(g.Sites, copies)
	}
}

func (p *Placer) newSiting(g *place.Group) *place.Siting {
	places, bytes := p.view.Places, p.replica.Usage().TotalBytes
	s := &place.Siting{
		Survey: p.balancer.survey(), Permitted: places.Permitted(g.Policy), Held: places.SitesOf(g.Plan.Replicas),
		Home: p.view.Home, Bytes: float64(bytes), Loading: p.replica.LoadRate() > 0,
	}
	s.Pinned = places.Named(g.Policy.PinLeader) & s.Permitted
	if use := p.siting.use; len(use) == len(places.Sites) && slices.Max(use) >= max(leastUse, s.Bytes/4) {
		s.Use = use
	}
	// Only an owner has earned its place. Other idle groups are all led from wherever their ancestors were.
	if g.Plan.Goal.Protocol != plan.Owner && (bytes > smallGroup || !p.replica.Measured()) && !s.Loading {
		s.Home = places.SiteFor(g.ID, s.Permitted)
	}
	return s
}

// Resite changes the sites of a group that is to keep only some, if it should and the node may. It reports whether it did.
func (p *Placer) Resite(g *place.Group, repairAfter time.Duration) bool {
	if g.Sites == 0 {
		return false
	}
	s, before := p.newSiting(g), g.Sites
	bytes := int64(s.Bytes)
	young := s.Loading && bytes <= youngGroup
	small := bytes <= smallGroup && p.replica.Measured()
	switch move := p.repair(g, s, repairAfter); {
	case move.To&s.Held != 0 && p.view.Places.SitesOf(g.Plan.Voters)&move.To != 0: // it turns back, which copies nothing
		p.cross(g, move)
	case move.To != 0:
		if g.Plan.Provisional || p.balancer.mayCross(bytes, 1) {
			p.cross(g, move)
		}
	case young || small:
		p.goHome(g, s, young)
	case p.replica.Measured() && !p.Crossing() && len(p.moves) == 0:
		p.drift(g, s)
	}
	return g.Sites != before
}

// Settle gives a small group the sites around a home, if it is to keep only some. It reports whether they are new to it.
func (p *Placer) Settle(g *place.Group, home plan.Site) bool {
	site := slices.Index(p.view.Places.Sites, home)
	if g.Sites == 0 || site < 0 || p.replica.Usage().TotalBytes > smallGroup {
		return false
	}
	s, before := p.newSiting(g), g.Sites
	s.Home, s.Use, s.Held = site, nil, 0
	g.Sites, p.siting.reason = s.Fit(0, before.Len()), "home"
	return g.Sites != before
}

func (p *Placer) cross(g *place.Group, move place.SiteMove) {
	g.Sites, p.siting = move.Apply(g.Sites), siting{use: p.siting.use, reason: move.Reason}
}

// repair returns the move that replaces a site which has been down for too long. One that has no vote yet is given up much sooner.
func (p *Placer) repair(g *place.Group, s *place.Siting, repairAfter time.Duration) place.SiteMove {
	places := p.view.Places
	var up, overdue model.Sites
	for _, node := range slices.Concat(g.Plan.Replicas, g.Plan.Goal.Replicas) {
		site := places.SitesOf(plan.Nodes{node})
		if g.Condition(node) < place.Down {
			up |= site
		} else if p.view.DownFor(node) >= repairAfter || g.Plan.Provisional {
			overdue |= site
		} else if p.Crossing() && places.SitesOf(g.Plan.Voters)&site == 0 && p.view.DownFor(node) >= min(repairAfter, leastPatience) {
			overdue |= site
		}
	}
	overdue |= g.Sites &^ places.SitesOf(g.Plan.Goal.Replicas) &^ s.Up // no node there could be found
	return s.Replace(g.Sites, g.Sites&overdue&^up, "repair")
}

// goHome makes all the moves at once that a cheap group needs.
func (p *Placer) goHome(g *place.Group, s *place.Siting, young bool) {
	move := s.ForUse(g.Sites, true)
	_, evident := s.Centre()
	hurried := evident && (young || s.Pinned != 0)
	if !p.due(move, hurried) || !young && !p.balancer.mayCross(int64(s.Bytes), 1) {
		return
	}
	for range g.Sites.Len() {
		if move.To != 0 {
			p.cross(g, move)
			move = s.ForUse(g.Sites, true)
		}
	}
}

// drift makes one move of a large group, once that has been wanted for long enough.
func (p *Placer) drift(g *place.Group, s *place.Siting) {
	move, own := s.ForUse(g.Sites, false), &p.siting
	pinned := move.To&s.Pinned != 0
	if s.Use != nil && move.To != own.waited {
		own.waited = 0
	}
	// A surge can outweigh all other use for long after it has ended. So once the wait is over, the count starts again.
	if move.To != 0 && !pinned && s.Use != nil && own.waited == 0 {
		if p.due(move, false) {
			own.waited, own.use = move.To, nil
		}
		return
	}
	if move.To == 0 && p.view.Clock.Since(p.balancer.crossings.changed) >= disksSettle {
		move = s.ForDisks(g.Sites)
	}
	cost := int64(optionalCost)
	if pinned {
		cost = 1
	}
	if p.due(move, pinned || move.To == own.waited) && !p.view.Overloaded() && p.balancer.mayCross(int64(s.Bytes), cost) {
		p.cross(g, move)
	}
}

// due notes the move that the group wants now, if any, and reports whether it has wanted one to that site for long enough.
func (p *Placer) due(move place.SiteMove, hurried bool) bool {
	s := &p.siting
	if move.To != s.wish.To {
		s.wishedAt = p.view.Clock.Now()
	}
	s.wish = move
	patience := leastPatience + time.Duration(p.replica.Usage().TotalBytes/patienceBytes)*time.Second
	return move.To != 0 && (hurried || p.view.Clock.Since(s.wishedAt) >= patience)
}

// Wish returns the move between sites that the group is waiting to make, if any.
func (p *Placer) Wish() place.SiteMove { return p.siting.wish }

// whyThere says in a word why a group has come to a site.
func (p *Placer) whyThere() string { return cmp.Or(p.siting.reason, "missing") }
