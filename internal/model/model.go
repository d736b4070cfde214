package model

import (
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/plan"
)

// A Choice is a plan, in terms of sites. Its voters follow from it: every site under rowaa and
// quorum, and otherwise those nearest to the leader.
type Choice struct {
	Protocol plan.Protocol
	Leader   int
	Readers  Sites // under subset, including Leader; otherwise none, since the protocol says who reads
}

// Bounds is what a group has to choose from.
type Bounds struct {
	Protocols []plan.Protocol
	Sites     Sites // those that hold copies
	Available Sites // those of them that answer and keep up
	Leaders   Sites // those of them that may lead
	Voters    int   // how many sites vote under owner and subset; 1 keeps the votes inside the leader's
}

// A Mix is a number for each kind of operation: how many there are, or how long each waits.
type Mix struct {
	Reads  float64
	Writes float64 // those that stay inside the group
	Shared float64 // writes that are a part of a transaction across groups
}

// Sum adds up the kinds.
func (m Mix) Sum() float64 { return m.Reads + m.Writes + m.Shared }

// Dot returns the total wait of m's operations.
func (m Mix) Dot(waits Mix) float64 {
	return m.Reads*waits.Reads + m.Writes*waits.Writes + m.Shared*waits.Shared
}

// Plus returns m and some multiple of other.
func (m Mix) Plus(times float64, other Mix) Mix {
	return Mix{m.Reads + times*other.Reads, m.Writes + times*other.Writes, m.Shared + times*other.Shared}
}

// Flows is a Mix for each site.
type Flows []Mix

// Total adds up the sites.
func (f Flows) Total() Mix {
	var total Mix
	for _, mix := range f {
		total = total.Plus(1, mix)
	}
	return total
}

// Dot returns the total wait of f's operations.
func (f Flows) Dot(waits Flows) float64 {
	total := 0.0
	for site, mix := range f {
		total += mix.Dot(waits[site])
	}
	return total
}

// Distance returns the share of f's operations that would have to change site or kind for it to
// look like other. It is 1 if either has none.
func (f Flows) Distance(other Flows) float64 {
	total, otherTotal := f.Total().Sum(), other.Total().Sum()
	if total == 0 || otherTotal == 0 || len(f) != len(other) {
		return 1
	}
	sum := 0.0
	for site := range f {
		apart := Mix{}.Plus(1/total, f[site]).Plus(-1/otherTotal, other[site])
		sum += math.Abs(apart.Reads) + math.Abs(apart.Writes+apart.Shared)
	}
	return sum / 2
}

// Heat says how often reads meet writes on the same key.
type Heat struct {
	Reads  float64 // the share of the reads that go to keys which are being written
	Writes float64 // the share of the writes that one such key gets
}

// Blend returns h moved by some share towards a newer estimate.
func (h Heat) Blend(newer Heat, share float64) Heat {
	reads := (1-share)*h.Reads + share*newer.Reads
	if reads == 0 {
		return Heat{}
	}
	return Heat{Reads: reads, Writes: ((1-share)*h.Reads*h.Writes + share*newer.Reads*newer.Writes) / reads}
}

// Demand is the traffic on a group.
type Demand struct {
	Rates Flows // operations a second; a transaction across n groups counts as 1/n in each
	Heat  Heat
	Home  int     // the site that leads the group now
	Load  float64 // the share of a node's time that leading it takes
	Extra Mix     // how much longer operations have been measured to take than the terms here explain
}

// A Model predicts the waits of one group.
type Model struct {
	World  *World
	Bounds Bounds
	Demand Demand

	rewrites float64 // writes a millisecond, to a key that is both read and written
	meeting  int     // the site that is expected to lead the groups which share transactions with this one
}

// New returns the model of a group. Some site must be available.
func New(world *World, bounds Bounds, demand Demand) *Model {
	total := demand.Rates.Total()
	m := &Model{World: world, Bounds: bounds, Demand: demand, meeting: demand.Home}
	m.rewrites = demand.Heat.Writes * (total.Writes + total.Shared) / 1000
	if total.Shared > 0 {
		m.meeting = m.meetingPlace()
	}
	return m
}

// Predict fills in the wait of each kind of operation from each site.
func (m *Model) Predict(c Choice, waits Flows) {
	stable := m.stable(c)
	readers := m.Readers(c)
	for site := range waits {
		write := m.write(site, c.Leader, stable)
		wait := Mix{Reads: m.read(site, c.Leader, readers, stable), Writes: write, Shared: write}
		if m.Demand.Rates[site].Shared > 0 { // a transaction waits for its slowest group
			wait.Shared = max(write, m.write(site, m.meeting, stable))
		}
		local := processing(m.World.Queues[site].Busy)
		wait = wait.Plus(1, m.Demand.Extra).Plus(local, Mix{1, 1, 1})
		waits[site] = Mix{max(wait.Reads, 0), max(wait.Writes, 0), max(wait.Shared, 0)}
	}
}

// Mean returns the mean wait of the group's operations, or zero if there are none.
func (m *Model) Mean(c Choice) float64 {
	count := m.Demand.Rates.Total().Sum()
	if count == 0 {
		return 0
	}
	waits := make(Flows, len(m.Demand.Rates))
	m.Predict(c, waits)
	return m.Demand.Rates.Dot(waits) / count
}

// Readers returns the sites that read by themselves under a choice.
func (m *Model) Readers(c Choice) Sites {
	switch c.Protocol {
	case plan.Rowaa:
		return m.Bounds.Available | Only(c.Leader)
	case plan.Owner:
		return Only(c.Leader)
	case plan.Subset:
		return c.Readers&m.Bounds.Available | Only(c.Leader)
	}
	return 0
}

// stable is the time from a leader's proposing an entry until it may reveal it: a majority of
// the voters, and every reader, must have synced it.
func (m *Model) stable(c Choice) float64 {
	voters := m.Bounds.Sites.Len()
	if c.Protocol == plan.Owner || c.Protocol == plan.Subset {
		voters = min(voters, m.Bounds.Voters)
	}
	var room [8]int
	order := m.World.Nearest(room[:0], c.Leader, m.Bounds.Available)
	slowest := max(m.World.Ack(c.Leader, c.Leader), m.World.Ack(c.Leader, order[min(voters/2, len(order)-1)]))
	for reader := range m.Readers(c).All() {
		slowest = max(slowest, m.World.Ack(c.Leader, reader))
	}
	return slowest
}

// write is the wait of a write: from its site to the leader, to the slowest copy that matters,
// back to the leader, and back to its site.
func (m *Model) write(site, leader int, stable float64) float64 {
	wait := m.World.Trip(site, leader) + stable + 2*m.leading(leader)
	if site != leader {
		wait += m.World.Queues[site].Backlog // its value crosses the same full link as the entries do
	}
	return wait
}

// leading is the wait for a leader's node, as busy as it would be with this group on it.
func (m *Model) leading(site int) float64 {
	busy := m.World.Queues[site].Busy
	if site != m.Demand.Home {
		busy += m.Demand.Load
	}
	return processing(busy)
}

// read is the wait of a read, at the nearest reader or else for the nearest majority.
func (m *Model) read(site, leader int, readers Sites, stable float64) float64 {
	if readers == 0 {
		return m.majority(site) + m.hold(stable, stable)
	}
	nearest := leader
	for reader := range readers.All() {
		if m.World.Trip(site, reader) < m.World.Trip(site, nearest) {
			nearest = reader
		}
	}
	// The leader knows what is stable, so it holds no read, and a reader asks it if that is quicker.
	return m.World.Trip(site, nearest) + m.hold(stable, min(stable, m.World.Trip(nearest, leader)))
}

// majority is the wait for a majority of the sites to answer, and for the asker's copy to catch up.
func (m *Model) majority(site int) float64 {
	var room [8]float64
	trips := room[:0]
	for other := range m.Bounds.Available.All() {
		trips = append(trips, max(m.World.Trip(site, other), m.World.RTT[site][site]))
	}
	slices.Sort(trips)
	return trips[min(m.Bounds.Sites.Len()/2, len(trips)-1)] + m.World.Queues[site].Backlog
}

// hold is the mean time that a read waits for the newest write in flight on its key, if such
// writes arrive at random, each is in flight for window, and no read waits longer than limit.
func (m *Model) hold(window, limit float64) float64 {
	rate := m.rewrites
	if rate*limit < 1e-6 {
		return 0
	}
	return m.Demand.Heat.Reads * (limit + math.Exp(-rate*(window-limit))*math.Expm1(-rate*limit)/rate)
}

// meetingPlace returns the best leader for the group's shared transactions. The other groups in
// them see nearly the same traffic, so they reach the same answer without a word, provided that
// near ties go the same way for all: to the more central site, and then to the first.
func (m *Model) meetingPlace() int {
	const tie, centralTie = 1.15, 1.015 // the first allows for chance in a few dozen transactions

	waits, least := make([]float64, len(m.World.Names)), math.Inf(1)
	for leader := range m.Bounds.Available.All() {
		stable := m.stable(Choice{Protocol: plan.Owner, Leader: leader})
		for site, rates := range m.Demand.Rates {
			waits[leader] += rates.Shared * (m.World.Trip(site, leader) + stable)
		}
		least = min(least, waits[leader])
	}
	meeting, shortest := m.Demand.Home, math.Inf(1)
	for leader := range m.Bounds.Available.All() {
		distance := 0.0
		for _, rtt := range m.World.RTT[leader] {
			distance += rtt
		}
		if waits[leader] <= least*tie && distance*centralTie < shortest {
			meeting, shortest = leader, distance
		}
	}
	return meeting
}
