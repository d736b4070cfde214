package capacity

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Period is about how often a node reports.
const Period = 400 * time.Millisecond

// A path's delay without queues is the least seen in the last one or two periods of this length. Two
// clocks drift apart by a few milliseconds in that time, and a queue is relieved long before.
const basePeriod = 30 * time.Second

// A site is jammed while even its heartbeats queue for longer than this.
const jammedAbove = 200 * time.Millisecond

// A peer that has been silent for longSilence was cut off or paused. What it sends for the next backlogLasts has waited
// for that, or behind what did, and says nothing of a link's capacity.
const longSilence, backlogLasts = 2 * time.Second, 2 * time.Second

// coresFade is how many points Report.Cores can fall with each measurement.
const coresFade = 3

// A Report is what one node has measured since its last, and what it makes of its own site's link.
type Report struct {
	In, Out  Rate      // of the node's traffic with other sites
	Arrivals []Arrival // one for each site that it has heard from, its own included
	Planned  []Planned // one for each site that can receive only so much
	Link     Link
	Stalled  float64 // the most milliseconds for which its own loop may have delayed a packet, of late
	Cores    float64 // the percentage of its machine's processor time that has lately been taken, by anybody
	Queueing bool    // by the reports of the nodes that it sends to, its site's uplink has a queue
}

// Planned is the bytes a second that the groups which a node leads would send a site, if its link had no limit.
type Planned struct {
	To    plan.Site
	Bytes float64
}

// Code implements codec.Value.
func (p *Planned) Code(c *codec.Coder) {
	codec.String(c, 1, &p.To)
	codeWhole(c, 2, &p.Bytes)
}

// A Rate is bytes a second, by whether anybody waits for them.
type Rate struct {
	Foreground, Background float64
	Largest                float64 // the most background traffic with any one node
	Busiest                float64 // the most of either kind on any one connection
}

// An Arrival is the foreground traffic that a node gets from one site.
type Arrival struct {
	From  plan.Site
	Bytes float64 // a second
	Queue float64 // milliseconds for which those bytes queued on their way, on average
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Coder) {
	codec.Struct(c, 1, &r.In)
	codec.Struct(c, 2, &r.Out)
	codec.Values(c, 3, &r.Arrivals)
	codec.Values(c, 4, &r.Planned)
	codec.Struct(c, 5, (*codedPipe)(&r.Link.In))
	codec.Struct(c, 6, (*codedPipe)(&r.Link.Out))
	codeWhole(c, 7, &r.Stalled)
	codeWhole(c, 8, &r.Cores)
	codec.Bool(c, 9, &r.Queueing)
}

// Code implements codec.Value.
func (r *Rate) Code(c *codec.Coder) {
	codeWhole(c, 1, &r.Foreground)
	codeWhole(c, 2, &r.Background)
	codeWhole(c, 3, &r.Largest)
	codeWhole(c, 4, &r.Busiest)
}

type codedPipe Pipe

func (p *codedPipe) Code(c *codec.Coder) {
	codeWhole(c, 1, &p.Capacity)
	codeWhole(c, 2, &p.Used)
	codec.Uint(c, 3, &p.Pressure)
	codeWhole(c, 4, &p.Pace)
	codec.Bool(c, 5, &p.Presumed)
}

// Code implements codec.Value.
func (a *Arrival) Code(c *codec.Coder) {
	codec.String(c, 1, &a.From)
	codeWhole(c, 2, &a.Bytes)
	codeWhole(c, 3, &a.Queue)
}

// codeWhole codes a number that is not negative, without its fraction.
func codeWhole(c *codec.Coder, field codec.Number, v *float64) {
	whole := uint64(max(*v, 0))
	codec.Uint(c, field, &whole)
	if c.Decoding() {
		*v = float64(whole)
	}
}

// A Path is one connection between this node and another.
type Path struct {
	Peer       plan.NodeID
	Lane       uint8
	Background bool
}

// A Meter measures one node's traffic. The zero value is ready.
type Meter struct {
	peers  map[plan.NodeID]*peer
	order  []*peer // the same, in the order first seen
	readAt clock.Instant
	least  map[plan.Site]time.Duration // the queue that every packet from a site met, at the last Read

	stalls [2]time.Duration // the longest since the last Read, and in the period before
	cores  float64          // as in Report

	queueing bool // at the last call of QueueBegins
}

type peer struct {
	id    plan.NodeID
	lanes []lane

	// A packet's delay is the receiver's clock less the sender's, so it includes the unknown difference
	// between the two. Only its excess over the least delay means anything.
	boot      uint32
	base      [2]time.Duration // the least delay in this period, and in the one before
	baseSince clock.Instant    // zero before the first packet

	heardAt, backlogUntil clock.Instant
}

type lane struct {
	Path
	accepted  int // bytes given to the network since the last report, and those that were queued then
	received  int
	arrivedAt clock.Instant
	// The least queueing since the last report. A full link delays every packet, and a busy node only some.
	least time.Duration
	timed bool

	glimpse glimpse
}

func (m *Meter) lane(path Path) (*peer, *lane) {
	p := m.peers[path.Peer]
	if p == nil {
		if m.peers == nil {
			m.peers = make(map[plan.NodeID]*peer)
		}
		p = &peer{id: path.Peer}
		m.peers[path.Peer], m.order = p, append(m.order, p)
	}
	for i := range p.lanes {
		if p.lanes[i].Lane == path.Lane {
			return p, &p.lanes[i]
		}
	}
	p.lanes = append(p.lanes, lane{Path: path})
	return p, &p.lanes[len(p.lanes)-1]
}

// Stalled notes that the node's loop has been held up for some time. A packet is stamped at the start of the iteration
// that sends it, and timed at the start of the one that takes it in, so that time looks like a queue.
func (m *Meter) Stalled(d time.Duration) { m.stalls[0] = max(m.stalls[0], d) }

// CoresTaken notes the share of the machine's processor time that has been taken since the last call. A rise counts
// at once and a fall slowly, since the queues that a burst of work has caused outlast it.
func (m *Meter) CoresTaken(share float64) { m.cores = max(100*share, m.cores-coresFade) }

// Sent notes that the network has accepted a packet.
func (m *Meter) Sent(path Path, bytes int) {
	_, l := m.lane(path)
	l.accepted += bytes
}

// Passed notes a packet whose delay cannot be told.
func (m *Meter) Passed(path Path, bytes int) {
	_, l := m.lane(path)
	l.received += bytes
}

// Received notes a packet that was sent at an instant of the peer's clock, in one of the peer's boots.
// So much of its delay as is excused does not count as queueing.
func (m *Meter) Received(path Path, bytes int, boot uint32, sent, now clock.Instant, excused time.Duration) {
	p, l := m.lane(path)
	delay := now.Sub(sent)
	switch {
	case p.baseSince == 0 || p.boot != boot || now.Sub(p.baseSince) > 2*basePeriod:
		p.boot, p.base, p.baseSince = boot, [2]time.Duration{delay, delay}, now
	case now.Sub(p.baseSince) > basePeriod:
		p.base, p.baseSince = [2]time.Duration{delay, p.base[0]}, now
	default:
		p.base[0] = min(p.base[0], delay)
	}
	queue := max(delay-min(p.base[0], p.base[1])-excused, 0)
	l.glimpse.add(bytes, queue)
	if p.heardAt != 0 && now.Sub(p.heardAt) > longSilence {
		p.backlogUntil = now.Add(backlogLasts)
	}
	if p.heardAt = now; now >= p.backlogUntil && (!l.timed || queue < l.least) {
		l.least, l.timed = queue, true
	}
	// A large packet on a thin link is on its way for longer than a report covers, and only that part counts.
	if took := min(queue, now.Sub(l.arrivedAt)); took > Period {
		bytes = int(float64(bytes) * Period.Seconds() / took.Seconds())
	}
	l.received, l.arrivedAt = l.received+bytes, now
}

// Read returns what has been measured since it was last called, for a node of the site home. queued
// returns how many of the bytes accepted for a path have yet to leave.
func (m *Meter) Read(now clock.Instant, home plan.Site, siteOf func(plan.NodeID) plan.Site, queued func(Path) int) Report {
	seconds := max(now.Sub(m.readAt), time.Millisecond).Seconds()
	m.readAt = now
	r := Report{Stalled: float64(max(m.stalls[0], m.stalls[1])) / float64(time.Millisecond), Cores: m.cores}
	m.stalls = [2]time.Duration{0, m.stalls[0]}
	m.least = make(map[plan.Site]time.Duration)
	usual := m.usualQueues(siteOf)
	m.order = slices.DeleteFunc(m.order, func(p *peer) bool {
		site, active := siteOf(p.id), false
		// What delays all of one node's packets, and not its neighbours', is in its machine.
		common, _ := p.commonQueue()
		own := max(common-usual[site], 0)
		for i := range p.lanes {
			l := &p.lanes[i]
			waiting := min(queued(l.Path), l.accepted)
			in, out := float64(l.received)/seconds, float64(l.accepted-waiting)/seconds
			active = active || l.received > 0 || l.accepted > 0
			if site != home {
				r.In.add(l.Background, in)
				r.Out.add(l.Background, out)
			}
			if l.timed && !l.Background { // background bytes wait for their turn on purpose
				r.arrive(site, in, float64(l.least-own)/float64(time.Millisecond))
				if other, seen := m.least[site]; !seen || l.least < other {
					m.least[site] = l.least
				}
			}
			*l = lane{Path: l.Path, accepted: waiting, arrivedAt: l.arrivedAt, glimpse: l.glimpse}
		}
		if !active && now.Sub(p.baseSince) > 2*basePeriod {
			delete(m.peers, p.id)
			return true
		}
		return false
	})
	return r
}

// commonQueue returns the queue that every packet from a peer has met in the foreground since the last report, if any has come.
func (p *peer) commonQueue() (queue time.Duration, timed bool) {
	for i := range p.lanes {
		if l := &p.lanes[i]; l.timed && !l.Background && (!timed || l.least < queue) {
			queue, timed = l.least, true
		}
	}
	return queue, timed
}

// usualQueues returns the median commonQueue of each site's nodes. The least would not do: a node that is first heard
// from behind a standing queue seems to meet none.
func (m *Meter) usualQueues(siteOf func(plan.NodeID) plan.Site) map[plan.Site]time.Duration {
	queues := make(map[plan.Site][]time.Duration)
	for _, p := range m.order {
		if queue, timed := p.commonQueue(); timed {
			site := siteOf(p.id)
			queues[site] = append(queues[site], queue)
		}
	}
	usual := make(map[plan.Site]time.Duration, len(queues))
	for site, all := range queues {
		slices.Sort(all)
		usual[site] = all[len(all)/2]
	}
	return usual
}

// queueFrom returns the milliseconds for which a site's bytes have queued on their way to the node.
func (r *Report) queueFrom(site plan.Site) float64 {
	if i := slices.IndexFunc(r.Arrivals, func(a Arrival) bool { return a.From == site }); i >= 0 {
		return r.Arrivals[i].Queue
	}
	return 0
}

// Jammed returns the sites from which every packet was very late, as of the last Read. If that is half of them, the
// cause is more likely to be at this end, and it returns none.
func (m *Meter) Jammed() (sites []plan.Site) {
	for site, least := range m.least {
		if least > jammedAbove {
			sites = append(sites, site)
		}
	}
	if 2*len(sites) >= len(m.least) {
		return nil
	}
	slices.Sort(sites)
	return sites
}

func (r *Rate) add(background bool, bytes float64) {
	r.Busiest = max(r.Busiest, bytes)
	if background {
		r.Background, r.Largest = r.Background+bytes, max(r.Largest, bytes)
	} else {
		r.Foreground += bytes
	}
}

func (r *Report) arrive(from plan.Site, bytes, queue float64) {
	i := slices.IndexFunc(r.Arrivals, func(a Arrival) bool { return a.From == from })
	if i < 0 {
		i, r.Arrivals = len(r.Arrivals), append(r.Arrivals, Arrival{From: from})
	}
	r.Arrivals[i].add(bytes, queue)
}

func (a *Arrival) add(bytes, queue float64) {
	if bytes > 0 {
		a.Bytes += bytes
		a.Queue += (queue - a.Queue) * bytes / a.Bytes
	}
}
