package rebalance

import (
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
)

const (
	// A group is split for its load alone if it has more than this share of the work of the site's mean node,
	// since the nodes could then not be evened out.
	tooBusyShare = 0.75
	// Two groups are merged only if together they have less than this share of the work for which they would be split again.
	mergeMargin = 0.7

	// A node gives replicas away once it has had too many for shedDelay, so that a passing imbalance moves nothing.
	// It waits less when that is urgent. The anchor site waits least when it is idle, and for groups that have just
	// been split off, which are best moved while they are small.
	shedDelay, urgentShedDelay, anchorShedDelay = 3 * time.Second, time.Second, 300 * time.Millisecond
	// newbornTime is how long a group counts as just split off.
	newbornTime = 10 * time.Second

	// A node whose loop is busy for this share of the time puts off the moves that can wait.
	occupied = 0.5
	// It is pressed when its loop is busy for this share of the time. Shedding is then urgent if a neighbour's
	// utilization is lower by urgentGap.
	pressed, urgentGap = 0.8, 0.2

	// minResidence is how long a replica that has been moved here is passed over for another move.
	minResidence = 30 * time.Second
	// moveSettleTime is how long we add a moved replica's work to its new node's reports. Those are moving averages
	// over loadWindow, so they lag. Without this the node would still look idle, and we would send it more replicas.
	moveSettleTime = 2 * loadWindow
	// requestTimeout is how long a leader may ignore a request for a move before we forget it.
	requestTimeout = 3 * time.Second
)

// A shedder evens out the load of its node and that node's neighbours. It only ever gives away, and it moves
// nothing itself: it asks each group's leader, with a advice.Shed.
type shedder struct {
	view         *monitor.View
	out          *Output
	load         *nodeLoad
	peers        map[plan.NodeID]peerLoad
	reservations *reservations

	moves    []move        // those that it has asked for, until the receivers' reports show them
	uneven   clock.Instant // since when there has been something to give away
	lopsided clock.Instant // since when it has had too many writes, and awaited no deal; or else the present
}

type move struct {
	place.Offload
	asked, done clock.Instant
}

// A neighbourhood is a node and those of its neighbours that could take replicas, as they will be once the moves
// under way are done.
type neighbourhood struct {
	own        place.Load
	neighbours []place.Neighbour
	mean       place.Load // as reported
	budget     int64      // the bytes that more moves may have
	urgent     bool       // this node is pressed, and a neighbour has room
}

func (s *shedder) moving() bool { return len(s.moves) > 0 }

// neighbourhood returns the neighbourhood of this node and some others.
func (s *shedder) neighbourhood(nodes plan.Nodes) *neighbourhood {
	n := &neighbourhood{own: s.load.total, budget: place.MoveBudget}
	busy := s.load.busy
	for _, node := range nodes {
		if peer, ok := s.peers[node]; ok && !s.view.Troubled(node) {
			// A slow node has few bytes because it is slow. Only a node that is short of room gives it more.
			if s.view.FarBehind(peer.wait) && s.load.disk.Roomy(s.load.total) {
				peer.disk = noRoom
			}
			n.neighbours = append(n.neighbours, place.Neighbour{Node: node, Load: peer.Load, Disk: peer.disk, Occupied: peer.busy > occupied})
			n.urgent = n.urgent || busy > pressed && utilization(peer.busy) < utilization(busy)-urgentGap && !s.view.Short(node)
		}
	}
	n.mean = place.Mean(n.own, n.neighbours)
	kept := s.moves[:0]
	for _, m := range s.moves {
		if share := s.unreported(&m); share > 0 {
			kept = append(kept, m)
			s.count(n, m, share)
		}
	}
	s.moves = kept
	if slices.ContainsFunc(s.load.replicas, s.inPieces) {
		n.budget = 0
	}
	return n
}

// inPieces reports whether a large group is coming to this node or leaving it. Its pieces make the node seem to have too
// many replicas, and what is left of it is another group than the one that was asked for. So nothing else is moved meanwhile.
func (s *shedder) inPieces(r *replicaLoad) bool {
	return !r.Dormant() && r.Large() && inTransit(s.view, r.Plan())
}

// unreported notes whether a move is done, and returns the share of its work that the receiver's reports do not
// show yet. That is zero once the move can be forgotten.
func (s *shedder) unreported(m *move) float64 {
	now, r := s.view.Clock.Now(), s.load.byGroup[m.Group]
	if m.done == 0 && (r == nil || m.Load.Replicas < 1 && r.Leader() != s.view.Self) {
		m.done = now
	}
	if m.done != 0 {
		return 1 - now.Sub(m.done).Seconds()/moveSettleTime.Seconds()
	}
	p, age := r.Plan(), now.Sub(m.asked)
	begun := p.Goal.Replicas.Has(m.To) && (!p.Voters.Has(m.To) || !p.Goal.Replicas.Has(s.view.Self))
	if age > MoveTimeout || age > requestTimeout && !begun {
		return 0
	}
	return 1
}

// count adds a move to the neighbourhood. The receiver reports a replica as soon as it has one, but its work only
// by degrees.
func (s *shedder) count(n *neighbourhood, m move, share float64) {
	added := place.Load{Work: share * m.Load.Work}
	if m.done == 0 {
		added = m.Load
		n.own, n.budget = n.own.Plus(-1, m.Load), n.budget-m.Bytes
		// Tell the receiver, or leaders from other sites would be granted the room that this move is about to take.
		amount := reserve.Amount{CPU: s.peers[m.To].price * m.Load.Work / s.load.leverage() / s.load.weight()}
		s.reservations.request(m.To, reserve.Request{Group: m.Group, Amount: amount, Taken: true})
	}
	if i := slices.IndexFunc(n.neighbours, func(to place.Neighbour) bool { return to.Node == m.To }); i >= 0 {
		to := &n.neighbours[i]
		to.Load, to.Disk = to.Load.Plus(1, added), to.Disk.After(added.Bytes)
	}
}

// shed asks the leaders of this node's groups to move or split what it has too much of.
func (s *shedder) shed(n *neighbourhood) {
	dealing := s.deal(n)
	if s.lopsided == 0 || dealing || !place.Lopsided(s.load.total, n.mean) {
		s.lopsided = s.view.Clock.Now()
	}
	var offloads []place.Offload
	if len(n.neighbours) > 0 && (!s.view.Overloaded() || n.urgent) { // a move is work too
		if split := s.splitBusiest(n, min(tooBusyShare*n.mean.Work, s.threadLimit())); !dealing {
			offloads = s.choose(n, split)
		}
	} else if limit := s.threadLimit(); limit < math.Inf(1) {
		s.splitBusiest(n, limit)
	}
	switch now := s.view.Clock.Now(); {
	case len(offloads) == 0:
		s.uneven = 0
	case s.uneven == 0:
		s.uneven = now
	case offloads[0].To == 0:
		if group := offloads[0].Group; now.Sub(s.uneven) >= shedDelay {
			s.out.Send(s.load.byGroup[group].Leader(), &advice.Shed{Group: group, ForBytes: true})
			s.uneven = 0
		}
	case now.Sub(s.uneven) >= s.delay(n, offloads):
		for _, o := range offloads {
			s.moves = append(s.moves, move{Offload: o, asked: now})
			request := &advice.Shed{Group: o.Group, To: o.To, Alone: s.routine(o), Urgent: n.urgent && o.ForWork}
			s.out.Send(s.load.byGroup[o.Group].Leader(), request)
		}
	}
}

// choose returns what the node should give away, apart from some groups.
func (s *shedder) choose(n *neighbourhood, except []plan.GroupID) []place.Offload {
	if s.load.sizing() && !n.urgent && s.load.disk.Free >= 0 {
		return nil
	}
	unsettled := false
	donor := s.donor(n)
	donor.Candidates = func() (candidates []place.Candidate) {
		candidates, unsettled = s.candidates(except)
		return candidates
	}
	offloads := s.view.Places.Shed(donor, n.neighbours)
	if unsettled && !s.inAnchorSite() && !n.urgent { // the anchor site's moves may even this one out too
		return nil
	}
	if len(offloads) > 0 && offloads[0].To == 0 && (unsettled || !s.mayHalve(offloads[0].Group)) {
		return nil
	}
	if s.premature() {
		return slices.DeleteFunc(offloads, s.routine)
	}
	return offloads
}

// donor describes the node to package place, apart from its replicas.
func (s *shedder) donor(n *neighbourhood) place.Donor {
	return place.Donor{
		Node: s.view.Self, Load: n.own, Disk: s.load.disk.After(n.own.Bytes - s.load.total.Bytes),
		Budget: n.budget, Shedding: s.moving() || n.urgent, Urgent: n.urgent,
		Busy: s.view.Busy() > occupied || s.load.swelling(), Steady: s.view.Clock.Since(s.load.changed),
		Occupied: s.view.Busy() > occupied, Lopsided: s.view.Clock.Since(s.lopsided),
	}
}

// delay returns how long the node must have been uneven before it makes some offloads.
func (s *shedder) delay(n *neighbourhood, offloads []place.Offload) time.Duration {
	switch {
	case s.inAnchorSite() && (n.own.Idle() || slices.ContainsFunc(offloads, s.newborn)):
		return anchorShedDelay
	case n.urgent:
		return urgentShedDelay
	}
	return shedDelay
}

func (s *shedder) inAnchorSite() bool {
	return s.view.Home == s.view.Places.AnchorSite(model.First(len(s.view.Places.Sites)))
}

// mayHalve reports whether this node is one that asks for a group to be halved. Where the rows are alike, every site would.
func (s *shedder) mayHalve(group plan.GroupID) bool {
	r := s.load.byGroup[group]
	return s.inAnchorSite() || place.Loose(r.Plan().Goal, r.load.Bytes)
}

// routine reports whether an offload evens out work and can wait. The half of a busy group cannot: it was split off
// in order to be moved.
func (s *shedder) routine(o place.Offload) bool { return o.ForWork && !s.newborn(o) }

func (s *shedder) newborn(o place.Offload) bool {
	r := s.load.byGroup[o.Group]
	return !r.moved && s.view.Clock.Since(r.added) < newbornTime
}

// premature reports whether it is too soon to move work. While the load is changing, what looks uneven
// is mostly what has arrived first, and the less busy the node is, the less there is to gain.
func (s *shedder) premature() bool {
	steadyFor := s.view.Clock.Since(s.load.changed)
	switch busy := s.view.Busy(); {
	case busy > pressed:
		return false
	case busy > pressed/2:
		return steadyFor < shedDelay
	default:
		return steadyFor < 4*shedDelay
	}
}

// threadLimit returns the most work that one replica should have on this node. A replica runs on one thread at a time,
// so a node whose work is queueing needs one for each. Any other does better with few: each append then carries more,
// and fewer transactions span groups.
func (s *shedder) threadLimit() float64 {
	if s.queueing() {
		return s.threadShare()
	}
	return math.Inf(1)
}

// queueing reports whether work is waiting for the node's loop.
func (s *shedder) queueing() bool {
	return s.load.busy > saturated && s.view.Queueing() || s.view.Refusing()
}

// threadShare returns one thread's share of the node's work, or infinity if it has only one.
func (s *shedder) threadShare() float64 {
	if threads := s.view.Threads(); threads > 1 {
		return s.load.total.Work / float64(threads)
	}
	return math.Inf(1)
}

// splitBusiest asks for the groups that have more work than a limit to be split, and returns them.
func (s *shedder) splitBusiest(n *neighbourhood, limit float64) (split []plan.GroupID) {
	for _, r := range s.load.replicas {
		if r.load.Work < max(significantWork, limit) || r.growing() || s.keepsWhole(r, n) {
			r.tooBusyFor = 0
			continue
		}
		leaving := slices.ContainsFunc(s.moves, func(m move) bool { return m.Group == r.Group() })
		if leaving || r.Leader() == 0 || inTransit(s.view, r.Plan()) {
			continue
		}
		if r.tooBusyFor += capacity.Period; r.tooBusyFor >= loadWindow {
			r.halve()
			s.out.Send(r.Leader(), &advice.Shed{Group: r.Group()})
			split = append(split, r.Group())
		}
	}
	return split
}

// candidates returns the replicas that could be given away, and whether any is being moved at another
// node's request.
func (s *shedder) candidates(except []plan.GroupID) (candidates []place.Candidate, unsettled bool) {
	leaving := make(map[plan.GroupID]bool, len(s.moves))
	for _, m := range s.moves {
		leaving[m.Group] = true
	}
	candidates = make([]place.Candidate, 0, len(s.load.replicas))
	leverage := s.load.leverage()
	for _, r := range s.load.replicas {
		switch p := r.Plan(); {
		case leaving[r.Group()] || r.Leader() == 0 || slices.Contains(except, r.Group()):
		case inTransit(s.view, p):
			unsettled = true
		default:
			c := place.Candidate{Group: r.Group(), Replicas: p.Replicas, Load: r.load, Leading: r.leading, Growing: r.growing()}
			c.Load.Work, c.Leading.Work = leverage*c.Load.Work, leverage*c.Leading.Work
			c.Loose = place.Loose(p.Goal, r.load.Bytes)
			c.Recent = r.moved && s.view.Clock.Since(r.added) < minResidence
			candidates = append(candidates, c)
		}
	}
	return candidates, unsettled
}
