package place_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
)

// A farm is five sites of idle groups. Its nodes take turns to shed, and each move or split is made at once.
type farm struct {
	*place.Map
	groups []*stock
	on     map[plan.NodeID][]*stock
	moved  float64
}

type stock struct {
	id    plan.GroupID
	goal  plan.Layout
	bytes float64
}

// newFarm gives each node 16 GB on average, in groups of 1 to 4 GiB that are at random places in the rows.
func newFarm(perSite, copies int, random *rand.Rand) *farm {
	members := new(membership.View)
	for i := range 5 * perSite {
		members.Members = append(members.Members, membership.Member{ID: plan.NodeID(i + 1), Name: fmt.Sprint(i), Site: world.Names[i%5]})
	}
	f, ring := &farm{Map: place.NewMap(members), on: make(map[plan.NodeID][]*stock)}, place.Ring(world.RTT)
	for home := range ring {
		for left := 16e9 * float64(perSite) / float64(copies); left > 0; {
			g, rank := &stock{bytes: min((1+3*random.Float64())*(1<<30), left)}, random.IntN(perSite)
			for i := range copies {
				g.goal.Replicas = g.goal.Replicas.With(f.Row(ring[(home+i)%5])[rank])
			}
			if copies < 5 {
				g.goal.Sites = f.Names(f.SitesOf(g.goal.Replicas))
			}
			f.add(g)
			left -= g.bytes
		}
	}
	return f
}

func (f *farm) add(g *stock) {
	g.id, f.groups = plan.GroupID(len(f.groups)), append(f.groups, g)
	for _, node := range g.goal.Replicas {
		f.on[node] = append(f.on[node], g)
	}
}

func (f *farm) load(node plan.NodeID) (l place.Load) {
	for _, g := range f.on[node] {
		l = l.Plus(1, place.Load{Replicas: 1, Bytes: g.bytes})
	}
	return l
}

// shed reports whether a node has changed anything.
func (f *farm) shed(node plan.NodeID) (changed bool) {
	var neighbours []place.Neighbour
	for _, other := range f.Neighbours(node) {
		neighbours = append(neighbours, place.Neighbour{Node: other, Load: f.load(other)})
	}
	candidates := func() (all []place.Candidate) {
		for _, g := range f.on[node] {
			all = append(all, place.Candidate{
				Group: g.id, Replicas: g.goal.Replicas, Load: place.Load{Replicas: 1, Bytes: g.bytes}, Loose: place.Loose(g.goal, g.bytes),
			})
		}
		return all
	}
	for _, o := range f.Shed(place.Donor{Node: node, Load: f.load(node), Budget: place.MoveBudget, Candidates: candidates}, neighbours) {
		g := f.groups[o.Group]
		if o.To == 0 {
			if f.Site(node) == 0 || len(g.goal.Sites) > 0 {
				g.bytes /= 2
				f.add(new(*g))
				changed = true
			}
			continue
		}
		group := &place.Group{ID: g.id, Plan: &plan.Plan{Goal: g.goal}, Bytes: g.bytes}
		group.Condition = func(plan.NodeID) place.Condition { return place.Ready }
		for _, m := range f.Start(group, place.Move{From: node, To: o.To}, true) {
			g.goal.Replicas = g.goal.Replicas.Without(m.From).With(m.To)
			f.on[m.From] = slices.DeleteFunc(f.on[m.From], func(other *stock) bool { return other == g })
			f.on[m.To], f.moved, changed = append(f.on[m.To], g), f.moved+g.bytes, true
		}
	}
	return changed
}

// settle has the nodes shed until none does, and returns how many rounds that took. The anchor site goes first.
func (f *farm) settle(limit int) (rounds int) {
	for changed := true; changed && rounds < limit; rounds++ {
		changed = false
		for site := range f.Sites {
			for _, node := range f.Row(site) {
				changed = f.shed(node) || changed
			}
			if changed && site == 0 && len(f.groups[0].goal.Sites) == 0 {
				break
			}
		}
	}
	return rounds
}

// mostPeers returns the most nodes that one shares groups with.
func (f *farm) mostPeers() (most int) {
	for _, groups := range f.on {
		var peers []plan.NodeID
		for _, g := range groups {
			peers = append(peers, g.goal.Replicas...)
		}
		most = max(most, len(plan.NewNodes(peers...))-1)
	}
	return most
}

func TestNodesWithLargeGroupsEndWithinATenthOfEven(t *testing.T) {
	for _, copies := range []int{3, 5} {
		for _, perSite := range []int{3, 8, 20, 76} {
			const limit = 200
			least, most, moved, rounds, peers, groups := 1.0, 1.0, 0.0, 0, 0, 0
			for seed := range uint64(5) {
				f := newFarm(perSite, copies, rand.New(rand.NewPCG(seed, 0)))
				rounds = max(rounds, f.settle(limit))
				for node := range plan.NodeID(f.Nodes()) {
					share := f.load(node+1).Bytes / 16e9
					least, most = min(least, share), max(most, share)
				}
				moved, peers, groups = max(moved, f.moved/16e9/float64(f.Nodes())), max(peers, f.mostPeers()), max(groups, len(f.groups))
			}
			t.Logf("%d copies on %d nodes: %.2f to %.2f of the mean after %d rounds; %.0f%% moved, %d groups, %d peers at most",
				copies, 5*perSite, least, most, rounds, 100*moved, groups, peers)
			if least < 0.9 || most > 1.1 || rounds == limit || moved > 0.6 {
				t.Fail()
			}
		}
	}
}
