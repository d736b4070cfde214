package capacity

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const (
	// Traffic between two sites is queueing if it is this many milliseconds late, beyond twice the lateness
	// inside those sites. That is the nodes' own, since it crosses no link. So is the time for which their loops stalled.
	queueing = 25
	// A sender keeps this many milliseconds queued for a link that is full (outbox.QueueTime). So a delay that stays
	// below that may confirm a limit, but does not reveal one.
	firstQueue = 100
	// Twice the lateness between other sites is allowed for too, since it has a cause that all share. But no more than
	// this many milliseconds of it count, as one of those sites may have a full link of its own.
	maxAmbient = 25
	// A link is full if this share of its bytes are in a queue that is attributed to it.
	blamedShare = 1.0 / 3
	// Two ends whose shares of queued bytes differ by less than this are told apart by their number of queues.
	sameShare = 0.1
	// A machine whose cores are this full, in percent, delays packets as a link would: in the node, in the kernel, and in any tunnel.
	// But it still moves leastMachineRate bytes a second, so a queue at a lower rate is the link's. See journal/false-limits.md.
	fullCores, leastMachineRate = 75, 5e6
)

// An end is one direction of a site's link.
type end struct {
	bytes, queued, blamed float64
	queues                int  // how many of the other sites it has a queue with
	known                 bool // it has been full before, and is not far from that now
}

// likelier reports whether e explains a queue between itself and other at least as well as other does.
func (e *end) likelier(other *end) bool {
	if e.known != other.known {
		return e.known
	}
	lead := e.queued/e.bytes - other.queued/other.bytes
	return lead > sameShare || lead >= -sameShare && e.queues >= other.queues
}

// blame returns the sites whose incoming, and whose outgoing, links are full. A queue between two sites
// may be at either end. It is attributed to one that is known to be thin, or else to the one whose other
// traffic queues too.
func (l *Learner) blame(sites []plan.Site) (fullIn, fullOut model.Sites) {
	flows, stalls := l.flows(sites), l.stalls(sites)
	strainedIn, strainedOut := l.strained(sites)
	in, out := make([]end, len(sites)), make([]end, len(sites))
	var queues [][2]int
	for from, name := range sites {
		link := l.Link(name)
		in[from].known, out[from].known = nearlyFull(link.In), nearlyFull(link.Out)
		for to, flow := range flows[from] {
			if from == to {
				continue
			}
			allowed := queueing + 2*(flows[from][from].Queue+flows[to][to].Queue) + stalls[from] + stalls[to]
			queued := flow.Queue > allowed && flow.Queue > allowed+2*ambient(flows, from, to)
			queued = queued && (flow.Queue >= firstQueue || link.Out.Known() || l.Link(sites[to]).In.Known())
			queued = queued && !strainedOut.Has(from) && !strainedIn.Has(to)
			if queued {
				queues = append(queues, [2]int{from, to})
			}
			for _, e := range []*end{&out[from], &in[to]} {
				e.bytes += flow.Bytes
				if queued {
					e.queued, e.queues = e.queued+flow.Bytes, e.queues+1
				}
			}
		}
	}
	for _, q := range queues {
		sender, receiver, bytes := &out[q[0]], &in[q[1]], flows[q[0]][q[1]].Bytes
		if sender.likelier(receiver) {
			sender.blamed += bytes
		}
		if receiver.likelier(sender) {
			receiver.blamed += bytes
		}
	}
	return full(in), full(out)
}

// ambient returns the median lateness of the traffic between sites other than two, up to maxAmbient.
func ambient(flows [][]Arrival, a, b int) float64 {
	var queues []float64
	for from := range flows {
		for to, flow := range flows[from] {
			if from != to && from != a && from != b && to != a && to != b && flow.Bytes > 0 {
				queues = append(queues, flow.Queue)
			}
		}
	}
	if len(queues) == 0 {
		return 0
	}
	slices.Sort(queues)
	return min(queues[(len(queues)-1)/2], maxAmbient)
}

// stalls returns the mean of what each site's nodes report as Stalled.
func (l *Learner) stalls(sites []plan.Site) []float64 {
	stalls, reports := make([]float64, len(sites)), make([]float64, len(sites))
	for _, h := range l.heard {
		if site := slices.Index(sites, h.site); site >= 0 {
			reports[site]++
			stalls[site] += (h.Stalled - stalls[site]) / reports[site]
		}
	}
	return stalls
}

// strained returns the sites whose machines can explain a queue in what they receive, and in what they send.
func (l *Learner) strained(sites []plan.Site) (in, out model.Sites) {
	for site, name := range sites {
		if l.shortOfCores(name, func(r *Report) Rate { return r.In }) {
			in |= model.Only(site)
		}
		if l.shortOfCores(name, func(r *Report) Rate { return r.Out }) {
			out |= model.Only(site)
		}
	}
	return in, out
}

// shortOfCores reports whether machines with full cores carry enough of a site's traffic to have its link blamed.
func (l *Learner) shortOfCores(site plan.Site, direction func(*Report) Rate) bool {
	var nodes, all, short float64
	for i := range l.heard {
		if h := &l.heard[i]; h.site == site {
			r := direction(&h.Report)
			nodes, all = nodes+1, all+r.Foreground+r.Background
			if h.Cores >= fullCores {
				short += r.Foreground + r.Background
			}
		}
	}
	return all > nodes*leastMachineRate && short > blamedShare*all
}

func nearlyFull(p Pipe) bool { return p.Used > p.Capacity/2 }

// flows returns the traffic from each site to each other, as far as it has been reported.
func (l *Learner) flows(sites []plan.Site) [][]Arrival {
	flows, reports := make([][]Arrival, len(sites)), make(map[plan.Site]float64)
	for from := range flows {
		flows[from] = make([]Arrival, len(sites))
	}
	for _, h := range l.heard {
		reports[h.site]++
	}
	for i := range l.heard {
		h := &l.heard[i]
		for _, a := range h.Arrivals {
			if from, to := slices.Index(sites, a.From), slices.Index(sites, h.site); from >= 0 && to >= 0 {
				flows[from][to].add(a.Bytes/reports[h.site], h.queueOnWay(a))
			}
		}
	}
	return flows
}

// queueOnWay returns an arrival's queue, less what the node that reports it can explain. What comes from its own site
// crosses no link, and is as late as the node makes it.
func (h *heard) queueOnWay(a Arrival) float64 {
	switch {
	case h.busy > tooBusy:
		return 0
	case a.From == h.site:
		return a.Queue
	}
	return max(a.Queue-h.queueFrom(h.site), 0)
}

// receivesLate reports whether what comes to the node from some other site queues on its way.
func (h *heard) receivesLate() bool {
	return slices.ContainsFunc(h.Arrivals, func(a Arrival) bool { return a.From != h.site && h.queueOnWay(a) > queueing })
}

// full returns the ends that are full. If most seem to be, the cause is one that they share, such as a
// machine that is short of processors.
func full(ends []end) (sites model.Sites) {
	for site, e := range ends {
		if e.blamed > blamedShare*e.bytes {
			sites |= model.Only(site)
		}
	}
	if 2*sites.Len() > len(ends) {
		return 0
	}
	return sites
}
