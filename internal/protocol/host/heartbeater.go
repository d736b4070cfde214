package host

import (
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/detour"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/lease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	watchEvery = 2 * time.Second
	// membershipPushes bounds how many peers are sent the roster between two heartbeats.
	membershipPushes = 3
	// gossipEvery is the least time between two extra words to the site about the newest revision.
	gossipEvery = 10 * time.Millisecond
)

// A heartbeater is a node's dealings with other nodes as such: heartbeats, and what rides on them.
type heartbeater struct {
	node    *replica.Node
	ways    *detour.Map
	boot    wire.Boot
	session plan.Session // the first of this boot; zero until probation is over and the log has synced
	unfit   bool         // it has resigned its sessions until it is well

	beatAt, watchAt clock.Instant
	partners        plan.Nodes // those that it shared groups with at the last watch; never modified
	pushes          int
	counts          Counts

	news       bool // a client has been given a revision that the site may not have heard of
	gossipedAt clock.Instant
}

// A memo is what a node remembers across a restart, besides its logs.
type memo struct {
	SyncCounts []liveness.SyncCount
	Refusals   []wire.Holder
}

func (m *memo) Code(c *codec.Coder) {
	codec.Values(c, 1, &m.SyncCounts)
	codec.Values(c, 2, &m.Refusals)
}

// newHeartbeater also gives the node its peers, leases and outbox.
func newHeartbeater(n *replica.Node, network outbox.Network, links outbox.Links) (*heartbeater, error) {
	var remembered memo
	if data := n.Logs.Memo(); data != nil {
		if err := codec.Unmarshal(data, &remembered); err != nil {
			return nil, fmt.Errorf("the log's record of other nodes: %w", err)
		}
	}
	p := &heartbeater{node: n, boot: wire.Boot{Nonce: n.Rand.Uint32() | 1, Start: n.Logs.SyncCount()}}
	n.Peers = liveness.New(n.Self, p.boot, n.Clock, remembered.SyncCounts)
	p.ways = detour.New(n.Self, n.Clock, n.Peers, network)
	n.Leases = lease.New(n.Self, n.Clock, remembered.Refusals)
	n.Out = outbox.New(outbox.Config{
		Self: n.Self, Clock: n.Clock, Network: p, Links: links, Gate: n.Admission.Gate(), Header: p.header,
		FirstCall: n.Rand.Uint64N(1 << 40),
	})
	return p, nil
}

func (p *heartbeater) header() wire.Packet {
	c := p.node.Clock
	return wire.Packet{Boot: p.boot, SyncCount: p.node.Logs.SyncCount(), Reading: c.Reading(), Newest: c.Newest()}
}

func (p *heartbeater) begun() bool { return p.session != 0 }

// active reports whether the node takes part in its groups.
func (p *heartbeater) active() bool { return p.begun() && !p.node.Peers.Resuming() }

// Send implements outbox.Network. Until the node has begun, nothing about any group gets out.
func (p *heartbeater) Send(to plan.NodeID, lane wire.Lane, packet *wire.Packet) {
	if !p.begun() {
		packet.Messages = slices.DeleteFunc(slices.Clone(packet.Messages), func(m wire.Message) bool {
			switch m.(type) {
			case *wire.Heartbeat, *wire.RollbackNotice, *wire.Membership:
				return false
			}
			return true
		})
	}
	if len(packet.Messages) > 0 {
		p.ways.Send(to, lane, packet)
	}
}

// Queued implements outbox.Network.
func (p *heartbeater) Queued(to plan.NodeID, lane wire.Lane) int { return p.ways.Queued(to, lane) }

// admit reports whether a packet may be acted on.
func (p *heartbeater) admit(from plan.NodeID, packet *wire.Packet) (bool, error) {
	n := p.node
	for _, message := range packet.Messages {
		if notice, ok := message.(*wire.RollbackNotice); ok && n.Peers.Rollback.RolledBack(notice) {
			return false, fmt.Errorf("%w: it has had %d syncs, and node %d remembers %d",
				ErrRolledBack, p.boot.Start, from, notice.SyncCount)
		}
	}
	rebooted, notice := n.Peers.Admit(from, packet)
	if notice != nil {
		// Its heartbeats are ignored, so the detour that was last used for it is never corrected.
		answer := p.header()
		answer.Messages = []wire.Message{notice}
		p.ways.Return(from, packet.Detour, answer)
		return false, nil
	}
	if rebooted {
		n.Leases.Rebooted(from)
	}
	n.Clock.Hear(packet.Reading)
	n.Clock.Saw(packet.Newest)
	return true, nil
}

// hear takes in a heartbeat, and reports whether the sender's sessions have changed.
func (p *heartbeater) hear(from plan.NodeID, heartbeat *wire.Heartbeat, way *wire.Detour) bool {
	n := p.node
	p.ways.Hear(from, heartbeat, way)
	answers := n.Peers.Hear(from, heartbeat, way != nil)
	if members := n.Peers.Membership(); heartbeat.Membership < members.Revision && p.pushes < membershipPushes {
		p.pushes++
		n.Out.Send(from, wire.Client, &wire.Membership{View: *members})
	}
	if n.Peers.Resuming() {
		// It neither grants nor holds leases yet. But this heartbeat, or the answer to it, may confirm a boot.
		n.Leases.HearRefusals(from, heartbeat, answers)
		return false
	}
	return n.Leases.Hear(from, heartbeat, answers, n.Peers.LeaseTerm(from))
}

// synced follows each sync of the log, and reports whether a session has started with this one.
func (p *heartbeater) synced() bool {
	syncCount := p.node.Logs.SyncCount()
	if p.begun() || syncCount == p.boot.Start {
		return p.node.Leases.Renew(syncCount)
	}
	p.session, p.beatAt = plan.Session(syncCount), 0
	p.node.Leases.Begin(syncCount)
	return true
}

// mindSelf ends this node's sessions when its disk turns slow or it stops hearing the others, so that no
// write waits for it, and starts another when it is well again. It reports whether anything has changed.
func (p *heartbeater) mindSelf() bool {
	n := p.node
	unfit := !n.Peers.FitToRead()
	if unfit == p.unfit {
		return false
	}
	p.unfit = unfit
	if unfit {
		n.Leases.Resign()
	} else {
		n.Leases.Resume()
	}
	return true
}

func (p *heartbeater) dueToWatch() bool {
	now := p.node.Clock.Now()
	if now < p.watchAt {
		return false
	}
	p.watchAt = now.Add(watchEvery)
	return true
}

// beat sends heartbeats when they are due. Each time, it also has the log synced: that saves what
// the node must remember, and raises its mark, by which peers know that its disk still works.
func (p *heartbeater) beat(idle bool) {
	n, now := p.node, p.node.Clock.Now()
	if urgent := n.Leases.TakeUrgent(); !urgent && now < p.beatAt {
		if idle {
			p.gossip()
		}
		return
	}
	p.beatAt, p.pushes = now.Add(liveness.Interval-TickInterval/2), 0
	p.ways.Beat()
	for _, id := range n.Peers.Linked() {
		p.sendHeartbeat(id)
	}
	if !n.Peers.InRollbackCheck() {
		refusals := n.Leases.Refusals()
		n.Logs.SetMemo(codec.Marshal(&memo{n.Peers.Rollback.SyncCounts(), refusals}))
		n.Logs.AfterSync(func() { n.Leases.Saved(refusals) })
	}
}

// mindLinks sends the heartbeats that look for a detour, or confirm one, and cannot wait for the next beat.
func (p *heartbeater) mindLinks() {
	if p.node.Clock.Now() >= p.beatAt {
		return
	}
	for _, id := range p.ways.Pressing() {
		p.sendHeartbeat(id)
	}
}

func (p *heartbeater) sendHeartbeat(to plan.NodeID) {
	n := p.node
	heartbeat := n.Peers.Heartbeat(to)
	heartbeat.Ready, heartbeat.Lease = p.active(), n.Leases.For(to)
	p.ways.Escort(to, heartbeat, p.header)
	n.Out.Send(to, wire.Control, heartbeat)
	p.counts.Heartbeats++
}

// wrote notes that a client of this node has been given a new revision.
func (p *heartbeater) wrote() { p.news = true }

// gossip tells the rest of the site of a write that this node has just acknowledged, in case its
// client reads from one of them next. A busy node need not: all its packets bring the same news.
func (p *heartbeater) gossip() {
	n := p.node
	if !p.news || n.Clock.Since(p.gossipedAt) < gossipEvery {
		return
	}
	p.news, p.gossipedAt = false, n.Clock.Now()
	for _, id := range p.siteMates() {
		n.Out.Send(id, wire.Client, &wire.Located{})
	}
}

// siteMates returns the nodes of this site that this one has dealings with.
func (p *heartbeater) siteMates() plan.Nodes {
	members := p.node.Peers.Membership()
	home := members.SiteOf(p.node.Self)
	return slices.DeleteFunc(p.node.Peers.Linked(), func(id plan.NodeID) bool { return members.SiteOf(id) != home })
}
