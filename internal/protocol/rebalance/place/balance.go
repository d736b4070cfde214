package place

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A Load is what some replicas ask of their node.
type Load struct {
	Replicas float64 // a leader counts as more than one
	Leaders  float64
	Work     float64 // each second, in units of a local read
	Writes   float64 // the entries that they apply each second, a large one counting as several, apart from bulk loads
	Bytes    float64
	Loading  float64 // how many a bulk load is filling
	Inflow   float64 // the bytes that it adds to them each second
}

// Idle reports whether the replicas have so little work that only their number matters.
func (l Load) Idle() bool { return l.Work < idleWork*l.Replicas }

// Plus returns l and some multiple of other.
func (l Load) Plus(times float64, other Load) Load {
	l.Replicas += times * other.Replicas
	l.Leaders += times * other.Leaders
	l.Work += times * other.Work
	l.Writes += times * other.Writes
	l.Bytes += times * other.Bytes
	l.Loading += times * other.Loading
	l.Inflow += times * other.Inflow
	return l
}

// Code implements codec.Value.
func (l *Load) Code(c *codec.Coder) {
	codec.Float(c, 1, &l.Replicas)
	codec.Float(c, 2, &l.Leaders)
	codec.Float(c, 3, &l.Work)
	codec.Float(c, 4, &l.Bytes)
	codec.Float(c, 5, &l.Loading)
	codec.Float(c, 6, &l.Inflow)
	codec.Float(c, 7, &l.Writes)
}

// A Candidate is a replica that its node could give up.
type Candidate struct {
	Group    plan.GroupID
	Replicas plan.Nodes // all the group's
	Load     Load
	Leading  Load // the part of Load that passes with the leadership; zero unless this replica leads
	Recent   bool // it has only just been moved here
	Growing  bool // a bulk load is filling it, so it goes only to a node with far fewer bytes
	Loose    bool // see the function
}

// A Donor is a node that may have too much.
type Donor struct {
	Node       plan.NodeID
	Load       Load
	Disk       Disk
	Steady     time.Duration      // for how long its work has been about as it is
	Lopsided   time.Duration      // for how long it has had too many writes
	Candidates func() []Candidate // called only if there is something to even out
	Budget     int64              // the bytes that it may yet give away
	Busy       bool               // it has no time to spare for what can wait
	Occupied   bool               // that is because of its loop, and not only its disk
	Shedding   bool               // it has begun to even out its neighbourhood
	Urgent     bool               // its loop is nearly full, and a neighbour's is not
}

// A Neighbour is a node that could take replicas.
type Neighbour struct {
	Node     plan.NodeID
	Load     Load
	Disk     Disk
	Occupied bool // its loop is too busy for what can wait
}

// An Offload is a replica that a node should give to a neighbour, or only its leadership, if the
// neighbour has a replica too.
type Offload struct {
	Group   plan.GroupID
	To      plan.NodeID // or zero, if the group must first be halved by its bytes
	Load    Load
	Bytes   int64 // at least minMoveBytes
	ForWork bool  // it evens out work, which differs from site to site, and not the number of replicas
}

const (
	// Two nodes are even if their loads differ by no more than this share of the mean. It takes a
	// wider gap to start evening them out, since every move is a snapshot, and loads wander.
	even, uneven = 0.18, 0.4

	// With so many replicas, chance no longer makes a node look uneven.
	fineGrained = 32
	// A node with this many times the mean passes on even the replicas that it has just been given.
	overrun = 1.75

	idleWork = 25 // for each replica; less is not worth telling apart from none
	// No gap in work is worth a move unless it is this wide.
	minGap = 200
	// Nor is one that it would take more than so many moves to close. They would be more work than it is.
	maxMoves = 64

	// MoveBudget is the bytes that a node gives away at once, if they are more than one replica.
	MoveBudget   = 320 << 20
	minMoveBytes = MoveBudget / 128
)

// Shed returns what a node should give away to even out its site. Only the donor decides, and it
// gives no more than its own excess, so nodes that act on the same old figures do not overshoot.
//
// Writes come first: see writes.go. Work is evened out with the busiest replicas. Then their number is, with the idlest, since that is
// where tonight's work will be; and then their bytes, if those are far out. None is made up for with
// another, and bulk.go keeps each from undoing the others.
func (m *Map) Shed(donor Donor, neighbours []Neighbour) []Offload {
	s := &shedding{Map: m, Donor: donor, neighbours: slices.Clone(neighbours), mean: Mean(donor.Load, neighbours)}
	if len(neighbours) == 0 || s.mean.Replicas <= 0 {
		return nil
	}
	s.evenWrites()
	s.evenWork()
	for i := range s.offloads {
		s.offloads[i].ForWork = true
	}
	s.evenReplicas()
	s.evenBytes()
	s.levelBytes()
	return s.offloads
}

// Mean returns the mean load of a node and its neighbours.
func Mean(own Load, neighbours []Neighbour) Load {
	for _, n := range neighbours {
		own = own.Plus(1, n.Load)
	}
	return Load{}.Plus(1/float64(len(neighbours)+1), own)
}

// A shedding is a donor and its neighbours, as they will be once the offloads so far are made.
type shedding struct {
	*Map
	Donor
	neighbours []Neighbour
	mean       Load
	left       []Candidate // nil until wanted
	offloads   []Offload
}

func (s *shedding) evenWork() {
	work := func(l Load) float64 { return l.Work }
	typical := s.Load.Work / max(s.Load.Replicas, 1)
	s.even(work, max(minGap, s.tolerance()*s.mean.Work), -1, func(o Offload, to Neighbour) bool {
		gap := s.Load.Work - to.Load.Work
		return o.Load.Work > max(typical/2, gap/maxMoves) && s.pays(o, to.Load) && s.spares(o)
	})
}

func (s *shedding) evenReplicas() {
	replicas := func(l Load) float64 { return l.Replicas }
	least := s.tolerance() * s.mean.Replicas
	if s.Busy {
		least = (overrun - 1) * s.mean.Replicas
	}
	light := func(o Offload, to Neighbour) bool {
		return s.light(o, to.Load) && to.Load.Bytes+o.Load.Bytes <= s.Load.Bytes+fewBytes && s.keepsBytesEven(o, to.Load)
	}
	// Of the replicas that would do, the first to go are those that leave the leaders even too.
	spare := func(to Load) bool { return s.Load.Leaders > s.mean.Leaders+0.5 && s.Load.Leaders > to.Leaders+1 }
	s.even(replicas, least, +1, func(o Offload, to Neighbour) bool { return light(o, to) && o.Load.Leaders > 0 && spare(to.Load) })
	s.even(replicas, least, +1, func(o Offload, to Neighbour) bool { return light(o, to) && o.Load.Leaders == 0 })
	s.even(replicas, least, +1, light)
	// That leaves the leaders to chance once the replicas are even. So an idle node passes on more, while the replicas stay so.
	if s.Load.Idle() && !s.Busy && len(s.offloads) == 0 {
		leaders := func(l Load) float64 { return l.Leaders }
		s.even(leaders, max(2, uneven*s.mean.Leaders), +1, func(o Offload, to Neighbour) bool {
			return light(o, to) && o.Load.Leaders > 0 && to.Load.Replicas-s.Load.Replicas+2*o.Load.Replicas <= least
		})
	}
}

// light reports whether an offload leaves its receiver with no reason to give work back.
func (s *shedding) light(o Offload, to Load) bool {
	gap := to.Work - s.Load.Work + 2*o.Load.Work
	return o.Load.Work < idleWork || gap < max(minGap, s.tolerance()*s.mean.Work)
}

func (s *shedding) steady() bool { return s.Load.Idle() || s.Load.Replicas >= fineGrained }

func (s *shedding) tolerance() float64 {
	if s.steady() || s.Shedding {
		return even
	}
	return uneven
}

// even makes the offloads that narrow the gaps of more than least in one measure, taking the candidates in rising (+1) or
// falling (-1) order of work.
func (s *shedding) even(measure func(Load) float64, least float64, order int, helps func(Offload, Neighbour) bool) {
	poorer := func(a, b Neighbour) int { return cmp.Compare(measure(a.Load), measure(b.Load)) }
	mean, widest := measure(s.mean), measure(s.Load)-measure(slices.MinFunc(s.neighbours, poorer).Load)
	if widest <= least {
		return
	}
	// A node that is not above its neighbours' mean still owes its share to one far below it.
	keep := min(mean, measure(s.Load)-widest/float64(len(s.neighbours)+1))
	if s.left == nil {
		s.left = s.Candidates()
	}
	slices.SortStableFunc(s.left, func(a, b Candidate) int { return order * cmp.Compare(a.Load.Work, b.Load.Work) })
	s.left = slices.DeleteFunc(s.left, func(c Candidate) bool {
		own := measure(s.Load)
		if s.Budget < minMoveBytes || c.Recent && !s.steady() && own < overrun*mean {
			return false
		}
		slices.SortStableFunc(s.neighbours, poorer)
		for i, n := range s.neighbours {
			gap := own - measure(n.Load)
			if gap <= least {
				break
			}
			offload, ok := s.offload(s.Node, c, n.Node)
			ok = ok && (!c.Growing || offload.Load.Bytes <= 0.7*max(s.Load.Bytes-n.Load.Bytes-fewBytes, 0))
			weight := measure(offload.Load)
			if ok && weight <= 0.7*gap && weight <= 2*(own-keep) && s.fits(offload, n) && helps(offload, n) {
				s.give(offload, &s.neighbours[i])
				return true
			}
		}
		return false
	})
}

func (s *shedding) give(o Offload, to *Neighbour) {
	invariant.Check(to.Node != s.Node && o.To == to.Node, "a node sheds only to its neighbours")
	s.offloads, s.Budget = append(s.offloads, o), s.Budget-o.Bytes
	s.Load, s.Disk = s.Load.Plus(-1, o.Load), s.Disk.After(-o.Load.Bytes)
	to.Load, to.Disk = to.Load.Plus(1, o.Load), to.Disk.After(o.Load.Bytes)
}

func (m *Map) offload(self plan.NodeID, c Candidate, to plan.NodeID) (Offload, bool) {
	if c.Replicas.Has(to) {
		return Offload{Group: c.Group, To: to, Load: c.Leading, Bytes: minMoveBytes}, c.Leading.Replicas > 0
	}
	anchor := m.anchor(c.Replicas)
	offload := Offload{Group: c.Group, To: to, Load: c.Load, Bytes: max(int64(c.Load.Bytes), minMoveBytes)}
	return offload, c.Loose || anchor == self || m.near(anchor, to, c.Group) || !m.near(anchor, self, c.Group)
}
