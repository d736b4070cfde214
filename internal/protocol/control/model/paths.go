package model

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A pathSet is the times that one leader's entries take, from when it proposes them. All the plans
// with that leader share it.
type pathSet struct {
	sites int
	acks  []float64 // see ack
	// For each site, until it has heard from a majority: of the leader and its nearest backups, or of all.
	nearMajority, fullMajority []float64

	timings []knownTiming // of the pledged choices that have been priced
}

// ack returns the time until a site hears that the replica in another has synced an entry.
func (p *pathSet) ack(from, to int) float64 { return p.acks[from*p.sites+to] }

// voted returns the time until a site hears that a majority of a protocol's voters have synced an entry.
func (p *pathSet) voted(site int, protocol plan.Protocol) float64 {
	if protocol == plan.Rowaa || protocol == plan.Quorum {
		return p.fullMajority[site]
	}
	return p.nearMajority[site]
}

func (m *Model) pathsFrom(leader int) *pathSet {
	if p := m.paths[leader]; p != nil {
		return p
	}
	w, n := m.World, len(m.World.Names)
	times := make([]float64, n*(n+2))
	p := &pathSet{sites: n, acks: times[:n*n], nearMajority: times[n*n:][:n], fullMajority: times[n*n+n:]}
	for from := range n {
		synced := w.Ack(leader, from) - w.Trip(leader, from)/2
		for to := range n {
			// The leader hears too, and passes the news on, in case that is the shorter way.
			p.acks[from*n+to] = synced + min(w.Trip(from, to), w.Trip(from, leader)+w.Trip(leader, to))/2
		}
	}
	var room [8]int
	order := w.Nearest(room[:0], leader, m.Bounds.Live)
	all := m.Bounds.Sites.Len()
	few := min(all, m.Bounds.Voters)
	for to := range n {
		p.nearMajority[to] = p.majority(order[:min(few, len(order))], few, to)
		p.fullMajority[to] = p.majority(order, all, to)
	}
	m.paths[leader] = p
	return p
}

// majority returns when a site has heard from more than half of some voters, of which these answer.
func (p *pathSet) majority(answering []int, voters, to int) float64 {
	var room [8]float64
	times := room[:0]
	for _, voter := range answering {
		times = append(times, p.ack(voter, to))
	}
	slices.Sort(times)
	return times[min(voters/2, len(times)-1)]
}
