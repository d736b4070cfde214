package place

import (
	"cmp"
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// This file chooses the sites of a group whose policy limits its copies.
//
// The sites that use the group most come first. The rest are its home's neighbours on a short ring through all the sites. Each
// site is then the neighbour of as many homes as any other, so a load from every site fills them evenly with no word between
// leaders. Distance alone would give a central site twice the share of a remote one. See journal/copies.md.

const (
	// A site is a user of a group if it has this share of the busiest site's use.
	userShare = 0.25
	// A user takes the place of a site that has less than this share of its use. A home has that lead over every other site.
	clearLead = 0.5
	// A site gives groups to another once its disks are fuller by this factor.
	fuller = 1.15
	// Two ways round the ring are as long if they differ by so little. Jitter must not make two nodes choose differently.
	sameShare, sameMillis = 0.07, 12
)

// Copies returns in how many sites a policy keeps a group, or zero if that is all that it permits.
func (m *Map) Copies(p policy.Policy) int {
	if p.Copies == 0 {
		return 0
	}
	copies := max(int(p.Copies), p.Need(m.nodes).Sites) // the need rises as a small cluster grows
	if copies >= m.Permitted(p).Len() {
		return 0
	}
	return copies
}

// Kept returns the sites that are to keep a group with some goal.
func (m *Map) Kept(goal plan.Layout) model.Sites {
	return cmp.Or(m.Named(goal.Sites...), m.SitesOf(goal.Replicas))
}

// SiteFor returns one of some sites, by a group's number.
func (m *Map) SiteFor(group plan.GroupID, among model.Sites) int {
	return slices.Collect(among.All())[mix64(uint64(group))>>32%uint64(among.Len())]
}

// holding returns the sites whose replicas may take roles, and those that are only being filled. A site that the group is
// leaving serves until another has caught up, so that no switch waits for a snapshot.
func (m *Map) holding(g *Group) (serving, filling model.Sites) {
	permitted := m.Permitted(g.Policy)
	if g.Sites == 0 {
		return permitted, 0
	}
	serving = g.Sites
	var old []plan.NodeID
	for _, node := range g.Plan.Replicas {
		if m.SitesOf(plan.Nodes{node})&permitted&^g.Sites != 0 && (g.Condition(node) < Down || g.Plan.Voters.Has(node)) {
			old = append(old, node)
		}
	}
	if len(old) == 0 {
		return serving, 0
	}
	slices.SortStableFunc(old, g.byMerit)
	for site := range (g.Sites &^ m.establishedSites(g)).All() {
		if i := slices.IndexFunc(old, func(node plan.NodeID) bool { return !serving.Has(m.Site(node)) }); i >= 0 {
			serving = serving&^model.Only(site) | model.Only(m.Site(old[i]))
			filling |= model.Only(site)
		}
	}
	return serving, filling
}

// establishedSites returns the sites with a replica that votes, or has caught up.
func (m *Map) establishedSites(g *Group) model.Sites {
	return m.SitesOf(slices.DeleteFunc(slices.Clone(g.Plan.Replicas), func(node plan.NodeID) bool {
		return !g.Plan.Voters.Has(node) && g.Condition(node) != Ready
	}))
}

// Ring returns the sites in the order of a short round trip through them all. Each is put where it adds least.
func Ring(rtt [][]float64) (ring []int) {
	for site := range rtt {
		best, least := 0, math.Inf(1)
		for i, before := range ring {
			after := ring[(i+1)%len(ring)]
			added := rtt[before][site] + rtt[site][after] - rtt[before][after]
			if added < (1-sameShare)*least-sameMillis {
				best, least = i+1, added
			}
		}
		ring = slices.Insert(ring, best, site)
	}
	return ring
}

// A SiteDisk is that of a site's mean node.
type SiteDisk struct {
	Disk
	Bytes float64 // of its replicas
}

// fullness returns the share of the disk that the replicas would take, with some more bytes.
func (d SiteDisk) fullness(more float64) float64 {
	const plenty = 1 << 40
	free := max(d.Free, 1)
	if !d.Known {
		free = plenty
	}
	return (d.Bytes + more) / (d.Bytes + free)
}

func (d SiteDisk) hasRoom(bytes float64) bool {
	return d.After(bytes).Roomy(Load{Bytes: d.Bytes + bytes})
}

// A Survey is what a node knows of all the sites. Its slices are by the number of the site.
type Survey struct {
	RTT   [][]float64
	Ring  []int
	Disks []SiteDisk
	Up    model.Sites // those with a node that answers
	Thin  model.Sites // those that can receive only so much; that comes and goes, so no copy leaves them for it
}

// A Siting is the choice of one group's sites.
type Siting struct {
	*Survey
	Permitted model.Sites
	Pinned    model.Sites // the site that must lead it, if any
	Held      model.Sites // those that have a replica of it, or are getting one
	Use       []float64   // how much each site has used it; nil while that is too little to go by
	Home      int         // the site to keep it around, for as long as Use shows none
	Bytes     float64
	Loading   bool // a bulk load is filling it, which fills any link
}

// A SiteMove takes a group's copy from one site to another. The zero value is no move.
type SiteMove struct {
	From, To model.Sites
	Reason   string // in a word
}

// Apply returns the sites after the move.
func (m SiteMove) Apply(sites model.Sites) model.Sites { return sites&^m.From | m.To }

// Centre returns the site that the group is kept around, and whether its pin or its use says so.
func (s *Siting) Centre() (site int, evident bool) {
	for site := range s.Pinned.All() {
		return site, true
	}
	if s.Use == nil {
		return s.Home, false
	}
	busiest := slices.Index(s.Use, slices.Max(s.Use))
	for site, use := range s.Use {
		if site != busiest && use >= clearLead*s.Use[busiest] {
			return busiest, false
		}
	}
	return busiest, true
}

// use returns how much a site has used the group, or zero unless it is a user.
func (s *Siting) use(site int) float64 {
	if s.Use == nil || s.Use[site] < userShare*slices.Max(s.Use) {
		return 0
	}
	return s.Use[site]
}

// ranked returns the permitted sites, best first.
func (s *Siting) ranked() []int {
	home, _ := s.Centre()
	ring := slices.DeleteFunc(slices.Clone(s.Ring), func(site int) bool { return !s.Permitted.Has(site) })
	centre := slices.Index(ring, s.nearest(home, s.Permitted))
	ranked := make([]int, len(ring))
	for i := range ranked { // outwards from the centre, on each side in turn
		step := (i + 1) / 2 * (i%2*2 - 1)
		ranked[i] = ring[(centre+step+len(ring))%len(ring)]
	}
	slices.SortStableFunc(ranked, func(a, b int) int {
		return cmp.Or(trueFirst(s.Pinned.Has(a), s.Pinned.Has(b)), cmp.Compare(s.use(b), s.use(a)), trueFirst(a == home, b == home))
	})
	return ranked
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// nearest returns the nearest to a site of some others, which may include it. It is -1 if there are none.
func (s *Siting) nearest(to int, among model.Sites) int {
	if among.Has(to) {
		return to
	}
	nearest := -1
	for site := range among.All() {
		if nearest < 0 || s.RTT[to][site] < s.RTT[to][nearest] {
			nearest = site
		}
	}
	return nearest
}

// firstOf returns the first of some sites that is in a set, as a set. That is empty if there is none.
func firstOf(sites []int, among model.Sites) model.Sites {
	if i := slices.IndexFunc(sites, among.Has); i >= 0 {
		return model.Only(sites[i])
	}
	return 0
}

// withRoom returns the sites that answer, and have room for the group.
func (s *Siting) withRoom() (sites model.Sites) {
	for site := range s.Up.All() {
		if s.Disks[site].hasRoom(s.Bytes) {
			sites |= model.Only(site)
		}
	}
	return sites
}

// Fit returns so many permitted sites, as near as can be to those that the group keeps now. It copies nothing that it need not.
func (s *Siting) Fit(kept model.Sites, copies int) (sites model.Sites) {
	ranked, roomy := s.ranked(), s.withRoom()
	kept &= s.Permitted
	if kept.Len() <= copies {
		sites = kept
	}
	for _, among := range []model.Sites{kept & s.Up, kept, s.Held & s.Up, roomy, s.Up, s.Permitted} {
		for sites.Len() < copies && firstOf(ranked, among&^sites) != 0 {
			sites |= firstOf(ranked, among&^sites)
		}
	}
	return sites
}

// Replace returns the move that takes a copy from one of some sites to the best of the others that has room, and is not much fuller
// than another.
func (s *Siting) Replace(kept, failed model.Sites, reason string) SiteMove {
	ranked, free := s.ranked(), s.withRoom()&^kept
	for site := range free.All() { // a whole site's copies may be looking for a place
		for other := range free.All() {
			if s.use(site) == 0 && !s.Pinned.Has(site) && s.Disks[site].fullness(0) > fuller*s.Disks[other].fullness(fewBytes) {
				free &^= model.Only(site)
			}
		}
	}
	from, to := firstOf(ranked, failed), cmp.Or(firstOf(ranked, s.Held&s.Up&^kept), firstOf(ranked, free))
	if from == 0 || to == 0 {
		return SiteMove{}
	}
	return SiteMove{from, to, reason}
}

// ForUse returns the move that would best bring the group to its pinned leader, its users, or its home's neighbours.
// A group that is cheap to move pays no heed to how even the disks are.
func (s *Siting) ForUse(kept model.Sites, cheap bool) SiteMove {
	ranked := s.ranked()
	to := slices.IndexFunc(ranked, (s.withRoom() &^ kept).Has)
	from := len(ranked) - 1
	for from >= 0 && !kept.Has(ranked[from]) {
		from--
	}
	if to < 0 || to >= kept.Len() || from < to { // it does not go to a site that is only standing in for a better
		return SiteMove{}
	}
	from, to = ranked[from], ranked[to]
	move := SiteMove{From: model.Only(from), To: model.Only(to)}
	switch _, evident := s.Centre(); {
	case s.Pinned.Has(to):
		move.Reason = "pinned"
	case s.use(to) > 0 && s.Use[from] < clearLead*s.Use[to]:
		move.Reason = "traffic"
	case s.Thin.Has(to) && s.use(to) == 0 && !s.Loading:
		return SiteMove{}
	case evident && s.use(from) == 0 && (cheap || s.Disks[to].fullness(s.Bytes) <= s.Disks[from].fullness(0)):
		move.Reason = "home"
	default:
		return SiteMove{}
	}
	return move
}

// ForDisks returns the move that would best even out the sites' disks. It takes the group from its users, or from the site that
// its home's writes wait for, only if their disks are nearly full. Many leaders act on the same figures, so the gap must be wide
// enough for several such moves to each node.
func (s *Siting) ForDisks(kept model.Sites) SiteMove {
	home, evident := s.Centre()
	needed := func(site int) bool {
		return s.use(site) > 0 || site == home || evident && site == s.nearest(home, kept&^model.Only(home))
	}
	byFullness := s.ranked()
	slices.SortStableFunc(byFullness, func(a, b int) int { return cmp.Compare(s.Disks[a].fullness(0), s.Disks[b].fullness(0)) })
	i := slices.IndexFunc(byFullness, (s.withRoom() &^ kept &^ s.Thin).Has)
	if i < 0 {
		return SiteMove{}
	}
	to := s.Disks[byFullness[i]]
	for _, site := range slices.Backward(byFullness[i+1:]) {
		from := s.Disks[site]
		wide := from.fullness(0) > max(fuller*to.fullness(0), to.fullness(3*s.Bytes+fewBytes))
		if (kept &^ s.Pinned).Has(site) && (from.cramped(Load{Bytes: from.Bytes}) || wide && !needed(site)) {
			return SiteMove{model.Only(site), model.Only(byFullness[i]), "disks"}
		}
	}
	return SiteMove{}
}
