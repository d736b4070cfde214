package ttl

import (
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A duty is one node's share of the leases. The nodes form teams, and each team divides all the positions among its
// members. So every lease has a reaper in each team. Duties that overlap, as they may while the membership changes or
// a node is wrongly suspected, only repeat work.
type duty struct {
	team, teams     int
	member, members int // of that team
}

// teamsOf returns the teams. Each site is one. With too few sites to survive the loss of one, the nodes are dealt into five.
func teamsOf(view *membership.View) (teams [][]plan.NodeID) {
	sites := view.Sites()
	present := slices.DeleteFunc(slices.Clone(view.Members), func(m membership.Member) bool { return m.Standing == membership.Removed })
	for i, m := range present {
		team := i % 5
		if len(sites) >= 3 {
			team = slices.Index(sites, m.Site)
		}
		for len(teams) <= team {
			teams = append(teams, nil)
		}
		teams[team] = append(teams[team], m.ID)
	}
	return teams
}

// teamsDown returns the teams that have no working member. It asks about few nodes, since asking costs heartbeats.
func teamsDown(view *membership.View, self plan.NodeID, failing func(plan.NodeID) bool) (down []int) {
	for i, team := range teamsOf(view) {
		if slices.Contains(team, self) {
			continue
		}
		first := int(self) % max(len(team), 1) // so that the nodes do not all ask about one
		if !slices.ContainsFunc(slices.Concat(team[first:], team[:first]), func(id plan.NodeID) bool { return !failing(id) }) {
			down = append(down, i)
		}
	}
	return down
}

// dutiesOf returns a node's own duty, and those of the members after it in its team, up to the next that is working.
func dutiesOf(view *membership.View, self plan.NodeID, failing func(plan.NodeID) bool) (duties []duty) {
	teams := teamsOf(view)
	for i, team := range teams {
		for member := slices.Index(team, self); member >= 0; {
			duties = append(duties, duty{i, len(teams), member, len(team)})
			member = (member + 1) % len(team)
			if team[member] == self || !failing(team[member]) {
				break
			}
		}
	}
	return duties
}

// leadsTeam reports whether a node has the jobs that one of each team does for all leases.
func leadsTeam(duties []duty) bool {
	return slices.ContainsFunc(duties, func(d duty) bool { return d.member == 0 })
}

// of returns the duty's part of a table.
func (d duty) of(table string) keys.Span {
	span, width := keys.Prefix(table), math.MaxUint64/position(d.members)
	span.Start = (width * position(d.member)).in(table)
	if d.member+1 < d.members {
		span.End = (width * position(d.member+1)).in(table)
	}
	return span
}

// rank returns how many of a lease's reapers have their turn before this one. Each team is first for an equal share.
func (d duty) rank(id int64) int { return (int(positionOf(id)>>16&0xffff) + d.team) % d.teams }

// rankAmong is rank, but does not count some other teams.
func (d duty) rankAmong(id int64, without []int) int {
	rank := d.rank(id)
	for _, team := range without {
		if (duty{team: team, teams: d.teams}).rank(id) < d.rank(id) && team < d.teams {
			rank--
		}
	}
	return rank
}
