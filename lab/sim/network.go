package sim

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A network carries packets between machines. Left alone it loses nothing, and keeps each lane in order.
type network struct {
	*world
	links       [][]link // by the index of the sending machine, and then the receiving one
	capacity    capacity
	fingerprint uint64
	chatterAt   time.Duration // when the last message about any group was sent
	chatter     wire.Message
	censors     []*censor
	alter       func(from plan.NodeID, arriving *wire.Packet)
	tap         func(from, to *machine, packet *wire.Packet) // if set, is shown all that is sent
}

// A censor loses some messages, and lets the rest of their packets through.
type censor struct {
	loses func(to *machine, m wire.Message) bool
	over  bool
}

// censor starts to lose messages, and returns what ends that.
func (n *network) censor(loses func(to *machine, m wire.Message) bool) (mend func()) {
	c := &censor{loses: loses}
	n.censors = append(n.censors, c)
	return func() { c.over = true }
}

// A link is one direction between two machines.
type link struct {
	delay  time.Duration
	lastAt [wire.Lanes]time.Duration
	faults []*linkFault

	rate      float64 // of each lane, in bytes a second; zero for no limit
	drainedAt [wire.Lanes]time.Duration

	connections [wire.Lanes]*connection // nil inside a site
}

// A linkFault lasts until it is over. One may be on many links.
type linkFault struct {
	lanes  [wire.Lanes]bool
	loss   float64
	jitter time.Duration // an extra delay of up to this, by which packets overtake each other
	holds  bool          // packets wait until it is over, as they do in a connection that survives
	clogs  bool          // the sender sees a full queue
	held   []func()
	over   bool
}

var allLanes = [wire.Lanes]bool{true, true, true, true, true}

func newNetwork(w *world, s *scenario, machines []*machine) *network {
	n := &network{world: w, links: make([][]link, len(machines))}
	n.capacity = capacity{in: make([]pipe, len(s.sites)), out: make([]pipe, len(s.sites)), discipline: Fair}
	for i, from := range machines {
		n.links[i] = make([]link, len(machines))
		for j, to := range machines {
			l := &n.links[i][j]
			l.delay = s.rtt[from.site][to.site] / 2
			pipes := [2]*pipe{&n.capacity.out[from.site], &n.capacity.in[to.site]}
			for lane := range l.connections {
				if from.site != to.site {
					l.connections[lane] = &connection{network: n, link: l, lane: wire.Lane(lane), pipes: pipes}
				}
			}
		}
	}
	return n
}

// disturb puts a fault on the links that it is meant for, and returns what mends them.
func (n *network) disturb(fault *linkFault, meant func(from, to int) bool) (mend func()) {
	for from := range n.links {
		for to := range n.links {
			if l := &n.links[from][to]; meant(from, to) {
				l.faults = append(l.faults, fault)
			}
		}
	}
	return func() {
		fault.over = true
		for _, send := range fault.held {
			send()
		}
	}
}

func (n *network) send(from *process, to *machine, id plan.NodeID, lane wire.Lane, packet *wire.Packet) {
	data := codec.Marshal(packet)
	packet.Hop.Size = len(data)
	n.fingerprint = (n.fingerprint+uint64(n.now))*0x100000001b3 + uint64(crc32.ChecksumIEEE(data))
	for _, message := range packet.Messages {
		switch m := message.(type) {
		case wire.ToGroup, *wire.Request, *wire.Offer:
			n.chatterAt, n.chatter = n.now, message
		case *wire.Relayed:
			n.counts["relayed append"]++
		case *wire.Reply:
			if m.Disposition == wire.Busy {
				n.counts["busy reply"]++
				n.counts["seed with a busy reply"] = 1
			}
		case *wire.Locate:
			if !m.Alone { // those come at a fixed rate, however many groups there are
				n.chatterAt, n.chatter = n.now, message
			}
		}
	}
	if n.tap != nil {
		n.tap(from.machine, to, packet)
	}
	sender := from.id
	from.spend(packetCost(packet, len(data)))
	n.transmit(from, &n.links[from.machine.index][to.index], lane, len(data), func() {
		p := to.process
		if p == nil || p.id != id || p.clusterID != from.clusterID {
			return
		}
		received := &wire.Packet{Hop: wire.Hop{Size: len(data)}}
		if err := codec.Unmarshal(data, received); err != nil {
			n.fail(Crashed, "node %d cannot decode a packet from node %d: %v", id, sender, err)
			return
		}
		p.checks.forge(from.machine, to, received)
		if n.alter != nil {
			n.alter(sender, received)
		}
		for _, c := range n.censors {
			received.Messages = slices.DeleteFunc(received.Messages, func(m wire.Message) bool {
				return !c.over && c.loses(to, asRequest(m))
			})
		}
		p.deliver(lane, func() {
			p.spend(packetCost(received, len(data)))
			n.tracePacket(sender, "<-", id, received)
			p.takesInPacket(received)
			p.host.Receive(sender, received)
		})
	})
}

// transmit carries a packet once it and those ahead of it have been written.
func (n *network) transmit(from *process, l *link, lane wire.Lane, bytes int, arrive func()) {
	if c := l.connections[lane]; c.capped() {
		c.push(from, bytes, arrive)
		return
	}
	if l.rate == 0 {
		n.carry(l, lane, arrive)
		return
	}
	l.drainedAt[lane] = max(l.drainedAt[lane], n.now) + time.Duration(float64(bytes)/l.rate*float64(time.Second))
	n.after(l.drainedAt[lane]-n.now, func() { n.carry(l, lane, arrive) })
}

func (n *network) carry(l *link, lane wire.Lane, arrive func()) {
	var jitter time.Duration
	for _, fault := range l.faults {
		switch {
		case fault.over || !fault.lanes[lane]:
		case fault.holds:
			fault.held = append(fault.held, func() { n.carry(l, lane, arrive) })
			return
		case n.chance(fault.loss):
			return
		default:
			jitter += n.between(0, n.between(0, fault.jitter))
		}
	}
	l.lastAt[lane] = max(l.lastAt[lane], n.now+l.delay+n.between(0, l.delay/50))
	n.after(l.lastAt[lane]-n.now+jitter, arrive)
}

func (n *network) queued(from, to *machine, lane wire.Lane) int {
	l := &n.links[from.index][to.index]
	for _, fault := range l.faults {
		if fault.clogs && !fault.over && fault.lanes[lane] {
			return 16 << 20
		}
	}
	if c := l.connections[lane]; c.capped() {
		return c.queued()
	}
	return int(max(l.drainedAt[lane]-n.now, 0).Seconds() * l.rate)
}
