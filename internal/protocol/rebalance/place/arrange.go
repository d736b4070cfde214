package place

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// minReplicas is how many replicas a group has, if there are that many nodes.
const minReplicas = 3

// maxHeirs is how many nodes share the large replicas of one that is lost. Two would each gain half as much again, all at
// once. The whole row would make every node a peer of every other.
const maxHeirs = 8

// Every node's membership lease depends on the system group, so it has more voters than the others: systemVotesPerSite in
// each site if all have that many nodes, and likewise systemVotesAlone in a cluster of one site.
const systemVotesPerSite, systemVotesAlone = 3, 5

// Condition is what a leader knows of a node, as the holder of a replica of its group.
type Condition uint8

// The conditions, best first.
const (
	Ready  Condition = iota // it answers, and its replica keeps up
	Behind                  // its replica lags, or it has none yet
	Down                    // it does not answer
	Lost                    // it has been down so long that its replicas are to be rebuilt
)

// A Group is what placement needs to know of one.
type Group struct {
	ID        plan.GroupID
	Policy    policy.Policy
	Sites     model.Sites // those that are to keep it, if the policy limits its copies; otherwise none
	Plan      *plan.Plan
	Bytes     float64
	Leader    plan.NodeID // the node that leads it now
	Moves     Moves
	Turn      *uint32 // set while it is being dealt, so that a site which is new to it gets it on the right node at once
	Stalled   bool    // it has been waiting for its goal's voters for some time
	Condition func(plan.NodeID) Condition
	Crowded   plan.Nodes // those to which its leader has so many moves under way that it begins none which can wait
	Lean      plan.Nodes // those that must be sent much history if they are to vote
	Empty     plan.Nodes // those of its replicas that must be sent a snapshot
	// Burdens, if set, reports whether a node could not safely be given many such groups at once.
	Burdens func(plan.NodeID) bool
	// Roomless, if set, reports whether a node has lately had no room for a replica.
	Roomless func(plan.NodeID) bool
}

// Bounds returns what the group has to choose from. Backlogged sites answer, but cannot keep up.
// A site can stay backlogged for long after its replica has caught up, so a pin of the leader goes by the replica alone.
func (m *Map) Bounds(g *Group, backlogged model.Sites) model.Bounds {
	b := model.Bounds{Voters: 3}
	b.Sites, _ = m.holding(g)
	for _, protocol := range plan.Protocols {
		if g.Policy.Allows(protocol) {
			b.Protocols = append(b.Protocols, protocol)
		}
	}
	pinned := slices.Index(m.Sites, g.Policy.PinLeader)
	if pinned >= 0 {
		backlogged &^= model.Only(pinned)
	}
	for _, node := range g.Plan.Replicas {
		site, condition := m.SitesOf(plan.Nodes{node})&b.Sites, g.Condition(node)
		if node != g.Leader && (condition >= Down || site&backlogged != 0) {
			continue
		}
		b.Live |= site
		if _, reads := g.Plan.Reader(node); reads || condition == Ready {
			b.Available |= site
		}
	}
	// A leader votes, so a site with only lean replicas would first have to be sent their history.
	whole := m.SitesOf(slices.DeleteFunc(slices.Clone(g.Plan.Replicas), g.Lean.Has))
	b.Leaders = cmp.Or(b.Available&whole, b.Available)
	if pinned >= 0 && b.Available.Has(pinned) {
		b.Leaders = model.Only(pinned)
	}
	invariant.Check(b.Available&^b.Live == 0, "a site that can take a role is live")
	switch g.Policy.Survive {
	case policy.SurviveTwoSites:
		b.Voters = 5
	case policy.SurviveNode:
		if m.shortestRow(b.Sites) > 1 {
			b.Voters = 1
		}
	}
	return b
}

func (m *Map) shortestRow(sites model.Sites) int {
	shortest := len(m.positions)
	for site := range sites.All() {
		shortest = min(shortest, len(m.rows[site]))
	}
	return shortest
}

// Choice returns a layout in terms of sites. If its leader has no site, the Leader is -1.
func (m *Map) Choice(l plan.Layout) model.Choice {
	c := model.Choice{Protocol: l.Protocol, Leader: m.Site(l.Leader), Pledged: l.Timing.Pledged}
	if l.Protocol == plan.Subset {
		c.Readers = m.SitesOf(l.Readers)
	}
	return c
}

// An arrangement is one group's layout in the making.
type arrangement struct {
	*Map
	group   *Group
	choice  model.Choice
	need    plan.Need
	sites   model.Sites     // those whose replicas may take roles
	serving [][]plan.NodeID // for each site, the replicas that may take roles, best first
	layout  plan.Layout
}

// Arrange returns the layout that carries out a choice, whose leader must be in one of the group's Bounds.Sites.
//
// A replica moves in two stages. The newcomer first joins as a learner, and takes over the roles of
// the old replica only once it has caught up. So no site is without its reader meanwhile, and no
// switch waits for a snapshot. Given its own result as the goal, Arrange returns that again.
//
// While nodes are down, the layout may have fewer voters than the policy needs. That is safe, since
// plan.Next will not take a group there. If that holds up a move to other sites, see mend.
func (m *Map) Arrange(g *Group, c model.Choice, world *model.World, backlogged model.Sites) plan.Layout {
	a := arrangement{Map: m, group: g, choice: c, need: g.Policy.Need(m.nodes)}
	var filling model.Sites
	a.sites, filling = m.holding(g)
	a.layout.Protocol, a.layout.Sites = c.Protocol, m.Names(g.Sites)
	a.serving = make([][]plan.NodeID, len(m.Sites))
	wanted := a.wanted()
	for site := range a.sites.All() {
		a.fillSite(site, wanted[site])
	}
	for site := range filling.All() {
		a.fillSite(site, 1)
	}
	a.layout.Replicas = plan.NewNodes(a.layout.Replicas...)
	a.layout.Leader = a.leader()
	switch {
	case a.system(): // a voter of it is only ever replaced
		a.layout.Voters = a.allVoters()
	case a.fewVote() && (a.sites.Len() > 2 || a.local()):
		a.layout.Voters = a.nearestVoters(world, backlogged)
	default:
		a.layout.Voters = a.withoutIdleVote(a.withoutLean(a.allVoters()), backlogged)
	}
	a.layout.Readers = a.readers(backlogged)
	if a.outOfReach() {
		a.mend()
	}
	invariant.Check(a.layout.Valid(), "only replicas have roles, and the leader votes and, unless under quorum, reads")
	return a.layout
}

func (a *arrangement) system() bool { return a.group.ID == plan.SystemGroup }

func (a *arrangement) fewVote() bool {
	return a.choice.Protocol == plan.Owner || a.choice.Protocol == plan.Subset
}

// local reports whether the leader's backups may be in its own site.
func (a *arrangement) local() bool {
	return a.fewVote() && a.group.Policy.Survive == policy.SurviveNode
}

// votesPerSite is how many replicas vote in each site, when all sites do. Two sites get equal votes,
// so that neither alone can acknowledge a write, unless the policy asks only for a number of voters.
func (a *arrangement) votesPerSite() int {
	switch sites := a.sites.Len(); {
	case a.system() && sites == 1 && a.shortestRow(a.sites) >= systemVotesAlone:
		return systemVotesAlone
	case a.system() && a.shortestRow(a.sites) >= systemVotesPerSite:
		return systemVotesPerSite
	case sites == 1:
		return minReplicas
	case sites == 2 && a.need.Sites == 1:
		return a.need.Voters - 1
	case sites == 2:
		return min(2, a.shortestRow(a.sites))
	}
	return 1
}

// wanted returns how many replicas each site should hold.
func (a *arrangement) wanted() []int {
	wanted, total := make([]int, len(a.Sites)), 0
	for site := range a.sites.All() {
		wanted[site] = a.votesPerSite()
		if a.local() && site == a.choice.Leader {
			wanted[site] = minReplicas
		}
		wanted[site] = min(wanted[site], len(a.rows[site]))
		total += wanted[site]
	}
	if anchorSite := a.AnchorSite(a.sites); total < minReplicas {
		wanted[anchorSite] = min(wanted[anchorSite]+minReplicas-total, len(a.rows[anchorSite]))
	}
	return wanted
}

// fillSite chooses a site's replicas, and which of them serve.
func (a *arrangement) fillSite(site, wanted int) {
	var staying, leaving []plan.NodeID
	for _, node := range a.held(site) {
		if !a.Active(node) || a.group.Condition(node) == Lost || a.group.Moves.leaves(node) {
			leaving = append(leaving, node)
		} else {
			staying = append(staying, node)
		}
	}
	if len(staying) > wanted { // a lost node may count as only down again, as it returns or to a new leader
		leaving = append(leaving, slices.DeleteFunc(slices.Clone(staying[wanted:]), func(node plan.NodeID) bool { return !a.mayReturn(node) })...)
		staying = staying[:wanted]
	}
	if next := a.successor(site, slices.Concat(staying, leaving)); next != 0 {
		if wanted == 1 && len(staying) == 1 && a.unfilled(staying[0]) {
			staying = nil // a neighbour was chosen before the successor had joined
		}
		if len(staying) < wanted {
			staying = append(staying, next)
		}
	}
	for len(staying) < wanted {
		node := a.pickNode(site, slices.Concat(staying, leaving), a.replaces(site))
		if i := slices.IndexFunc(leaving, a.canWait); i >= 0 && a.group.Crowded.Has(node) {
			staying = append(staying, leaving[i])
			leaving = slices.Delete(leaving, i, i+1)
		} else if node != 0 {
			staying = append(staying, node)
		} else if i := slices.IndexFunc(leaving, a.member); i >= 0 { // it has nowhere to go
			staying = append(staying, leaving[i])
			leaving = slices.Delete(leaving, i, i+1)
		} else {
			break
		}
	}

	serving := slices.Clone(staying)
	for i, node := range serving {
		if len(leaving) == 0 || a.established(node) || a.system() && a.group.Plan.Voters.Has(node) {
			continue
		}
		if old := leaving[0]; a.group.Condition(old) < Down || a.group.Plan.Voters.Has(old) {
			serving[i], leaving = old, leaving[1:]
		}
	}
	slices.SortStableFunc(serving, a.group.byMerit)
	a.serving[site] = serving
	a.layout.Replicas = slices.Concat(a.layout.Replicas, staying, serving)
	unready := func(node plan.NodeID) bool { return !a.established(node) }
	if i := slices.IndexFunc(leaving, a.mayReturn); i >= 0 && slices.ContainsFunc(staying, unready) {
		a.layout.Replicas = append(a.layout.Replicas, leaving[i])
	}
}

// mayReturn reports whether a replica that is down could still catch up from the log. It then stays, with no role, until the one that
// replaces it has caught up. If its node is back by then, byMerit prefers it, and the repair is given up.
func (a *arrangement) mayReturn(node plan.NodeID) bool {
	g := a.group
	return a.Active(node) && g.Condition(node) >= Down && !g.empty(node) && !g.Moves.leaves(node) && (g.Roomless == nil || !g.Roomless(node))
}

// empty reports whether a node has no replica, or none that the log can bring up to date.
func (g *Group) empty(node plan.NodeID) bool { return g.Empty.Has(node) || !g.Plan.Replicas.Has(node) }

// successor returns the node that has taken the name of a removed one on which the group still has a replica, or zero. It
// came with an empty disk, so it can take all of that one's replicas, which would otherwise have to move twice.
func (a *arrangement) successor(site int, taken []plan.NodeID) plan.NodeID {
	for _, node := range a.group.Plan.Replicas {
		next := a.successors[node]
		if next != 0 && a.Site(next) == site && !slices.Contains(taken, next) && a.group.Condition(next) < Down &&
			(a.group.Roomless == nil || !a.group.Roomless(next)) {
			return next
		}
	}
	return 0
}

// unfilled reports whether a replica has no role and has yet to catch up, and no move has asked for it.
func (a *arrangement) unfilled(node plan.NodeID) bool {
	moved := slices.ContainsFunc(a.group.Moves, func(m Move) bool { return m.To == node })
	return a.group.Condition(node) == Behind && !a.group.Plan.Votes(node) && !moved
}

// canWait reports whether a replica may stay on a draining node for now. One that is down is replaced at once.
func (a *arrangement) canWait(node plan.NodeID) bool {
	return a.member(node) && !a.Active(node) && a.group.Condition(node) < Down
}

// established reports whether a replica can take on roles without delay.
func (a *arrangement) established(node plan.NodeID) bool {
	condition := a.group.Condition(node)
	return condition == Ready || condition == Behind && a.group.Plan.Voters.Has(node)
}

// held returns the site's nodes that have or are getting a replica, best first.
func (a *arrangement) held(site int) []plan.NodeID {
	nodes := slices.Clone(a.group.Plan.Goal.Replicas)
	for _, move := range a.group.Moves {
		nodes = nodes.With(move.To)
	}
	nodes = slices.DeleteFunc(nodes, func(node plan.NodeID) bool { return a.Site(node) != site })
	slices.SortStableFunc(nodes, a.group.byMerit)
	return nodes
}

// byMerit puts first the replicas that answer, among them those that need no snapshot, and then those that already have roles.
func (g *Group) byMerit(x, y plan.NodeID) int {
	goal := &g.Plan.Goal
	demerit := func(node plan.NodeID) int {
		switch condition := g.Condition(node); {
		case condition >= Down && !goal.Voters.Has(node):
			return 7
		case condition >= Down:
			return 6
		case condition == Behind && g.empty(node) && !g.Plan.Votes(node):
			return 5
		case node == goal.Leader:
			return 0
		case goal.Readers.Has(node):
			return 1
		case goal.Voters.Has(node):
			return 2
		default:
			return 3 + int(condition)
		}
	}
	return cmp.Compare(demerit(x), demerit(y))
}

// pickNode returns the node nearest to the group's place in a site's row that may take a replica, or zero.
// The group's number picks the side, so that a lost node's replicas go to both its neighbours.
// If a replacement would be a burden there, it picks among the nearest maxHeirs instead.
func (a *arrangement) pickNode(site int, taken []plan.NodeID, replacement bool) plan.NodeID {
	row, number := a.rows[site], mix64(uint64(a.group.ID))
	place := a.opposite(a.anchor(a.group.Plan.Goal.Replicas), site, a.group.ID)
	if turn := a.group.Turn; turn != nil && a.group.Sites != 0 {
		place = a.rankAt(*turn, site, a.group.Sites) % len(row)
	}
	side := 1 - 2*int(number>>40&1)
	var nearest []plan.NodeID
	for distance := 0; distance <= len(row)/2 && len(nearest) < maxHeirs; distance++ {
		for _, rank := range []int{place + side*distance, place - side*distance} {
			node := row[(rank+len(row))%len(row)]
			if slices.Contains(taken, node) || slices.Contains(nearest, node) || a.group.Condition(node) >= Down {
				continue
			}
			if len(nearest) == 0 && !(replacement && a.group.Burdens != nil && a.group.Burdens(node)) {
				return node
			}
			nearest = append(nearest, node)
		}
	}
	if len(nearest) == 0 {
		return 0
	}
	return nearest[(number>>8)%uint64(len(nearest))]
}

// replaces reports whether the group has a replica in a site that is to go, along with all the others of its node.
func (a *arrangement) replaces(site int) bool {
	return slices.ContainsFunc(a.group.Plan.Replicas, func(node plan.NodeID) bool {
		return a.Site(node) == site && (!a.Active(node) || a.group.Condition(node) == Lost)
	})
}

func (a *arrangement) leader() plan.NodeID {
	serving := a.serving[a.choice.Leader]
	for _, node := range []plan.NodeID{a.group.Plan.Goal.Leader, a.group.Leader} {
		if slices.Contains(serving, node) && a.group.Condition(node) < Down {
			return node
		}
	}
	if len(serving) > 0 && a.group.Condition(serving[0]) < Down {
		return serving[0]
	}
	a.layout.Replicas = a.layout.Replicas.With(a.group.Leader) // nobody there can take over yet
	return a.group.Leader
}

// voting returns up to n of a site's replicas, the leader first if it is there.
func (a *arrangement) voting(site, n int) []plan.NodeID {
	nodes := plan.Nodes(a.serving[site]).Without(a.layout.Leader)
	if a.Site(a.layout.Leader) == site {
		nodes = slices.Insert(nodes, 0, a.layout.Leader)
	}
	return nodes[:min(n, len(nodes))]
}

func (a *arrangement) allVoters() plan.Nodes {
	voters := []plan.NodeID{a.layout.Leader}
	for site := range a.sites.All() {
		for _, node := range a.voting(site, a.votesPerSite()) {
			if !a.holdsUp(node) || a.sites.Len() <= 2 {
				voters = append(voters, node)
			}
		}
	}
	return plan.NewNodes(voters...)
}

// withoutLean leaves out the voters that are better off as learners, while those that are up still meet the need.
func (a *arrangement) withoutLean(voters plan.Nodes) plan.Nodes {
	down := func(node plan.NodeID) bool { return a.group.Condition(node) >= Down }
	// The goal's voters go last, since one of them may be getting its history already.
	unwanted := slices.DeleteFunc(slices.Clone(a.group.Lean), a.group.Plan.Goal.Voters.Has)
	for _, node := range slices.Concat(unwanted, a.group.Lean) {
		up := slices.DeleteFunc(slices.Clone(voters.Without(node)), down)
		if node != a.layout.Leader && !down(node) && a.votesPerSite() == 1 && len(up) >= max(a.need.Voters, minReplicas) {
			voters = voters.Without(node)
		}
	}
	return voters
}

// withoutIdleVote leaves a backlogged site out of an even number of voters. The others survive as many failures without it,
// and with it they would have to wait for it after the last of those, or else keep to its pace.
func (a *arrangement) withoutIdleVote(voters plan.Nodes, backlogged model.Sites) plan.Nodes {
	down := func(node plan.NodeID) bool { return a.group.Condition(node) >= Down }
	i := slices.IndexFunc(voters, func(node plan.NodeID) bool { return node != a.layout.Leader && backlogged.Has(a.Site(node)) })
	rest := len(voters) - 1
	if i < 0 || rest%2 == 0 || rest < max(a.need.Voters, minReplicas) || a.votesPerSite() > 1 || slices.ContainsFunc(voters, down) {
		return voters
	}
	return voters.Without(voters[i])
}

// holdsUp reports whether making a replica a voter would keep the other changes of voters waiting.
// One that is behind gets a little time, and is then left out until it is ready.
func (a *arrangement) holdsUp(node plan.NodeID) bool {
	p, condition := a.group.Plan, a.group.Condition(node)
	if p.Voters.Has(node) || condition == Ready {
		return false
	}
	leftOut := p.Goal.Protocol == a.choice.Protocol && p.Goal.Replicas.Has(node) && !p.Goal.Voters.Has(node)
	return condition >= Down || a.group.Stalled || leftOut
}

// nearestVoters returns the leader and its nearest healthy backups, which are in different sites
// unless the policy allows otherwise.
func (a *arrangement) nearestVoters(world *model.World, backlogged model.Sites) plan.Nodes {
	const unfit, down = 1e6, 1e7 // further than any round trip
	goal, leader := &a.group.Plan.Goal, a.layout.Leader
	home := a.Site(leader)
	distance := func(node plan.NodeID) float64 {
		site := a.Site(node)
		rtt := world.RTT[home][site]
		if goal.Voters.Has(node) && a.Site(goal.Leader) == home {
			rtt = 0.95*rtt - 1 // of two that are about as near, the one that votes already
		}
		switch {
		case a.group.Condition(node) >= Down:
			return down + rtt
		case !a.established(node) || a.group.Lean.Has(node) || site != home && backlogged.Has(site):
			return unfit + rtt
		}
		return rtt
	}
	var backups []plan.NodeID
	for site := range a.sites.All() {
		if site != home {
			backups = append(backups, a.voting(site, a.votesPerSite())...)
		} else if a.local() {
			backups = append(backups, a.voting(site, minReplicas)[1:]...)
		}
	}
	slices.SortStableFunc(backups, func(x, y plan.NodeID) int { return cmp.Compare(distance(x), distance(y)) })
	return plan.NewNodes(append(backups[:min(len(backups), a.need.Voters-1)], leader)...)
}

// readers keeps a site that is down, since the leader drops and takes back such a reader by itself.
// It leaves out a backlogged one, which would come and go each time that it caught up.
func (a *arrangement) readers(backlogged model.Sites) plan.Nodes {
	readers := []plan.NodeID{a.layout.Leader}
	switch a.choice.Protocol {
	case plan.Quorum:
		return nil
	case plan.Rowaa:
		for site := range (a.sites &^ backlogged).All() {
			readers = append(readers, a.voting(site, a.votesPerSite())...)
		}
	case plan.Subset:
		for site := range (a.sites & a.choice.Readers).All() {
			readers = append(readers, a.voting(site, 1)...)
		}
	}
	return plan.NewNodes(readers...)
}
