package plan

import (
	"maps"
	"slices"
)

// This file is the one rule for changes of a group's voters and replicas. Next takes no step that
// breaks it, so a goal may come from anywhere and be ever so wrong: the group then waits.
//
//   - No step leaves fewer voters, or fewer voting sites, than the policy needs. A group that has too
//     few already, as in a new cluster, may only hold what it has or improve on it.
//   - No replica votes before it holds the data and all retained history, and none is dropped before its replacement
//     holds the data.
//   - No node is removed, or has its name taken over, unless every group works without it.

// A Need is the least that a policy asks of a group's voters. The zero value asks for nothing.
type Need struct {
	Voters int
	// Sites is how many sites they must be in. No majority of them may be in a minority of so many
	// sites, or those sites alone could acknowledge a write. From three, no site is given a second voter.
	Sites int
	// Shared lifts that last rule, for voters that keep a majority when any minority of their sites is lost.
	Shared bool
}

// Max returns a need that is met only when both are.
func (n Need) Max(other Need) Need {
	return Need{Voters: max(n.Voters, other.Voters), Sites: max(n.Sites, other.Sites), Shared: n.Shared && other.Shared}
}

// Permits reports whether a group may go from one plan to the next.
//
// The end of a joint configuration is always permitted. It was judged when it began, and Raft has no
// other way out of it.
func (n Need) Permits(from, to *Plan, condition func(NodeID) Condition) bool {
	if !slices.Equal(from.Voters, to.Voters) {
		if !readyToVote(from, to.Voters, condition) || !n.KeptBy(from.Voters, to.Voters, condition) {
			return false
		}
	}
	for _, id := range from.Replicas {
		if to.Replicas.Has(id) {
			continue
		}
		worse, _ := n.compare(from.Replicas, to.Replicas, condition)
		if from.Provisional && condition(id).neverFilled() {
			worse = false
		}
		if worse || to.Votes(id) || !replaced(id, to, condition) {
			return false
		}
	}
	return true
}

// neverFilled reports whether a learner of a provisional plan has no data, and will be sent none. Such a one stands in for
// nothing, and while it is in the plan its node keeps any replica from before the recovery, which may be in the way of others.
func (c Condition) neverFilled() bool { return c.Barred && !c.Holds() }

// KeptBy reports whether keys may pass from one set of voters to another, by a change of voters or a merge.
func (n Need) KeptBy(from, to Nodes, condition func(NodeID) Condition) bool {
	// A site with two of four voters is no majority, but its loss leaves none either.
	if n.Sites >= 3 && n.lopsided(to, condition) && !n.lopsided(from, condition) {
		return false
	}
	worse, better := n.compare(from, to, condition)
	if worse || sitesInMajority(to, condition) < min(n.Sites/2+1, sitesInMajority(from, condition)) {
		return false
	}
	// A group that would be no less short afterwards may move voters within their sites, and no more.
	return better || n.MetBy(to, condition) || maps.Equal(bySite(from, condition), bySite(to, condition))
}

// MetBy reports whether there are enough voters, in enough sites, counting those that may come back.
func (n Need) MetBy(voters Nodes, condition func(NodeID) Condition) bool {
	met := count(voters, condition, Condition.member)
	return met.Voters >= n.Voters && met.Sites >= n.Sites
}

// Durable reports whether whatever a plan commits is on as many disks, in as many sites, as the need asks.
// That takes fewer voters than MetBy does: two of three sites will do, as they would if the third were down.
func (n Need) Durable(p *Plan, condition func(NodeID) Condition) bool {
	return len(p.Outgoing) == 0 && !unknown(p.Voters, condition) &&
		count(p.Voters, condition, Condition.member).Voters >= min(n.Voters, 2) &&
		sitesInMajority(p.Voters, condition) >= n.Sites/2+1
}

// compare reports whether one set of nodes is further from the need than another in any way, and whether
// it is nearer in any. It counts twice. Nodes that are down count the first time, so that a group gives up
// no voter just because it is away. The second time they do not, so that they stand in for no other.
func (n Need) compare(from, to Nodes, condition func(NodeID) Condition) (worse, better bool) {
	for _, counts := range []func(Condition) bool{Condition.member, Condition.Holds} {
		before, after := count(from, condition, counts), count(to, condition, counts)
		voters := min(after.Voters, n.Voters) - min(before.Voters, n.Voters)
		sites := min(after.Sites, n.Sites) - min(before.Sites, n.Sites)
		worse, better = worse || voters < 0 || sites < 0, better || voters > 0 || sites > 0
	}
	return worse || unknown(from, condition) || unknown(to, condition), better
}

// unknown reports whether the leader's membership is too old to say where all of some nodes are.
func unknown(nodes Nodes, condition func(NodeID) Condition) bool {
	return slices.ContainsFunc(nodes, func(id NodeID) bool { return condition(id).Site == "" })
}

func bySite(nodes Nodes, condition func(NodeID) Condition) map[Site]int {
	counts := make(map[Site]int)
	for _, id := range nodes {
		counts[condition(id).Site]++
	}
	return counts
}

// count returns the greatest need that is met by those of the nodes that count.
func count(nodes Nodes, condition func(NodeID) Condition, counts func(Condition) bool) (met Need) {
	sites := make([]Site, 0, 8)
	for _, id := range nodes {
		if c := condition(id); counts(c) {
			met.Voters++
			if !slices.Contains(sites, c.Site) {
				sites = append(sites, c.Site)
			}
		}
	}
	met.Sites = len(sites)
	return met
}

// lopsided reports whether some site has more of the voters than the need allows.
func (n Need) lopsided(voters Nodes, condition func(NodeID) Condition) bool {
	members := count(voters, condition, Condition.member)
	if !n.Shared || members.Sites == members.Voters {
		return members.Sites < members.Voters
	}
	return sitesIn(MajorityOf(voters).Blocking(), condition) <= (members.Sites-1)/2
}

// sitesInMajority returns the fewest sites that hold a majority of the voters between them.
func sitesInMajority(voters Nodes, condition func(NodeID) Condition) int {
	return sitesIn(MajorityOf(voters), condition)
}

// sitesIn is the same for any quorum.
func sitesIn(q QuorumRule, condition func(NodeID) Condition) int {
	votes, sites := slices.Sorted(maps.Values(bySite(q.members, condition))), 0
	for sum := 0; sum < q.Size(); sites++ {
		sum += votes[len(votes)-1-sites]
	}
	return sites
}

// readyToVote reports whether some voters could commit at once, and every new one holds the data and its history.
func readyToVote(p *Plan, voters Nodes, condition func(NodeID) Condition) bool {
	ready := func(id NodeID) bool { return p.Replicas.Has(id) && condition(id).CaughtUp }
	unfit := func(id NodeID) bool { return (!ready(id) || condition(id).Gap) && !p.Voters.Has(id) }
	return !slices.ContainsFunc(voters, unfit) && MajorityOf(voters).Met(ready)
}

// replaced reports whether p, which has dropped a replica, has as many that are caught up as its goal
// wants in that replica's site. If the goal has left the site, all sites are counted.
//
// There is one exception. A learner that is down or has not caught up may make room for a site's third
// replica. A site with three could take with it the half of the replicas that can end a reader's lease.
func replaced(dropped NodeID, p *Plan, condition func(NodeID) Condition) bool {
	gone := condition(dropped)
	replaces := func(c Condition) bool { return c.Site == gone.Site }
	due := func(id NodeID) bool { return replaces(condition(id)) && !p.Replicas.Has(id) }
	switch {
	case unknown(p.Goal.Replicas, condition):
		return false
	case !gone.Holds() && count(p.Replicas, condition, replaces).Voters > 0 && slices.ContainsFunc(p.Goal.Replicas, due):
		return true
	case count(p.Goal.Replicas, condition, replaces).Voters == 0:
		replaces = func(Condition) bool { return true }
	}
	ready := func(c Condition) bool { return replaces(c) && c.CaughtUp }
	return count(p.Replicas, condition, ready).Voters >= count(p.Goal.Replicas, condition, replaces).Voters
}
