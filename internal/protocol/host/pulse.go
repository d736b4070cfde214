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
	// rosterPushes bounds how many peers are sent the roster between two heartbeats.
	rosterPushes = 3
	// gossipEvery is the least time between two extra words to the site about the newest revision.
	gossipEvery = 10 * time.Millisecond
)

// A pulse is a node's dealings with other nodes as such: heartbeats, and what rides on them.
type pulse struct {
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
	Marks    []liveness.Mark
	Refusals []wire.Holder
}

func (m *memo) Code(c *codec.Coder) {
	codec.Values(c, &m.Marks)
	codec.Values(c, &m.Refusals)
}

// newPulse also gives the node its peers, leases and outbox.
func newPulse(n *replica.Node, network outbox.Network) (*pulse, error) {
	var remembered memo
	if data := n.Logs.Memo(); data != nil {
		if err := codec.Unmarshal(data, &remembered); err != nil {
			return nil, fmt.Errorf("the log's record of other nodes: %w", err)
		}
	}
	p := &pulse{node: n, boot: wire.Boot{Nonce: n.Rand.Uint32() | 1, Start: n.Logs.Mark()}}
	n.Peers = liveness.New(n.Self, p.boot, n.Clock, remembered.Marks)
	p.ways = detour.New(n.Self, n.Clock, n.Peers, network)
	n.Leases = lease.New(n.Self, n.Clock, remembered.Refusals)
	n.Out = outbox.New(n.Self, p, p.header, n.Rand.Uint64N(1<<40))
	return p, nil
}

func (p *pulse) header() wire.Packet {
	c := p.node.Clock
	return wire.Packet{Boot: p.boot, Mark: p.node.Logs.Mark(), Reading: c.Reading(), Newest: c.Newest()}
}

func (p *pulse) begun() bool { return p.session != 0 }

// active reports whether the node takes part in its groups.
func (p *pulse) active() bool { return p.begun() && !p.node.Peers.Resuming() }

// Send implements outbox.Network. Until the node has begun, nothing about any group gets out.
func (p *pulse) Send(to plan.NodeID, lane wire.Lane, packet *wire.Packet) {
	if !p.begun() {
		packet.Messages = slices.DeleteFunc(slices.Clone(packet.Messages), func(m wire.Message) bool {
			switch m.(type) {
			case *wire.Heartbeat, *wire.Recall, *wire.Roster:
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
func (p *pulse) Queued(to plan.NodeID, lane wire.Lane) int { return p.ways.Queued(to, lane) }

// admit reports whether a packet may be acted on.
func (p *pulse) admit(from plan.NodeID, packet *wire.Packet) (bool, error) {
	n := p.node
	for _, message := range packet.Messages {
		if recall, ok := message.(*wire.Recall); ok && n.Peers.Recalled(recall) {
			return false, fmt.Errorf("%w: it has had %d syncs, and node %d remembers %d",
				ErrRolledBack, p.boot.Start, from, recall.Mark)
		}
	}
	rebooted, recall := n.Peers.Admit(from, packet)
	if recall != nil {
		// Its heartbeats are ignored, so the detour that was last used for it is never corrected.
		answer := p.header()
		answer.Messages = []wire.Message{recall}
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
func (p *pulse) hear(from plan.NodeID, heartbeat *wire.Heartbeat, way *wire.Detour) bool {
	n := p.node
	p.ways.Hear(from, heartbeat, way)
	if way != nil {
		n.Peers.Detoured(from)
	}
	answers := n.Peers.Hear(from, heartbeat)
	if roster := n.Peers.Roster(); heartbeat.Roster < roster.Revision && p.pushes < rosterPushes {
		p.pushes++
		n.Out.Send(from, wire.Client, &wire.Roster{Roster: *roster})
	}
	if n.Peers.Resuming() {
		// It neither grants nor holds leases yet. But this heartbeat, or the answer to it, may confirm a boot.
		n.Leases.HearRefusals(from, heartbeat, answers)
		return false
	}
	return n.Leases.Hear(from, heartbeat, answers, n.Peers.LeaseTerm(from))
}

// synced follows each sync of the log, and reports whether a session has started with this one.
func (p *pulse) synced() bool {
	mark := p.node.Logs.Mark()
	if p.begun() || mark == p.boot.Start {
		return p.node.Leases.Renew(mark)
	}
	p.session, p.beatAt = plan.Session(mark), 0
	p.node.Leases.Begin(mark)
	return true
}

// mindSelf ends this node's sessions when its disk turns slow or it stops hearing the others, so that no
// write waits for it, and starts another when it is well again. It reports whether anything has changed.
func (p *pulse) mindSelf() bool {
	n := p.node
	judged := n.Peers.JudgeDisk()
	if judged {
		p.reportDisk()
	}
	unfit := n.Peers.Slow(n.Self) || n.Peers.Deaf()
	if unfit == p.unfit {
		return judged
	}
	p.unfit = unfit
	if unfit {
		n.Leases.Resign()
	} else {
		n.Leases.Resume()
	}
	return true
}

func (p *pulse) reportDisk() {
	n := p.node
	if n.Peers.Slow(n.Self) {
		own, usual := n.Peers.SyncTimes()
		n.Logger.Warn("the disk is slow, so this node stops leading and reading; check the disk",
			"sync", own.Round(time.Millisecond), "elsewhere", usual.Round(time.Millisecond))
	} else {
		n.Logger.Info("the disk is no longer slow")
	}
}

func (p *pulse) dueToWatch() bool {
	now := p.node.Clock.Now()
	if now < p.watchAt {
		return false
	}
	p.watchAt = now.Add(watchEvery)
	return true
}

// beat sends heartbeats when they are due. Each time, it also has the log synced: that saves what
// the node must remember, and raises its mark, by which peers know that its disk still works.
func (p *pulse) beat(idle bool) {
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
	if !n.Peers.OnProbation() {
		refusals := n.Leases.Refusals()
		n.Logs.SetMemo(codec.Marshal(&memo{n.Peers.Marks(), refusals}))
		n.Logs.AfterSync(func() { n.Leases.Saved(refusals) })
	}
}

// mindLinks sends the heartbeats that look for a detour, or confirm one, and cannot wait for the next beat.
func (p *pulse) mindLinks() {
	if p.node.Clock.Now() >= p.beatAt {
		return
	}
	for _, id := range p.ways.Pressing() {
		p.sendHeartbeat(id)
	}
}

func (p *pulse) sendHeartbeat(to plan.NodeID) {
	n := p.node
	heartbeat := n.Peers.Heartbeat(to)
	heartbeat.Ready, heartbeat.Lease = p.active(), n.Leases.For(to)
	p.ways.Escort(to, heartbeat, p.header)
	n.Out.Send(to, wire.Control, heartbeat)
	p.counts.Heartbeats++
}

// wrote notes that a client of this node has been given a new revision.
func (p *pulse) wrote() { p.news = true }

// gossip tells the rest of the site of a write that this node has just acknowledged, in case its
// client reads from one of them next. A busy node need not: all its packets bring the same news.
func (p *pulse) gossip() {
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
func (p *pulse) siteMates() plan.Nodes {
	roster := p.node.Peers.Roster()
	home := roster.SiteOf(p.node.Self)
	return slices.DeleteFunc(p.node.Peers.Linked(), func(id plan.NodeID) bool { return roster.SiteOf(id) != home })
}
