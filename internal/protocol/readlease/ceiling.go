package readlease

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is the ceilings, by which a closed revision outlives the leader that closed it.
//
// A leader closes revisions without logging them, so its successor cannot find them in the log. Instead it closes only
// up to a ceiling that a majority of the voters has granted to its session. Grants ride on the same heartbeats as
// leases. A voter that refuses the session says what it had granted, and half of the voters include one of any
// majority, so:
//
//	once Revoked(node, session, voters) has returned a revision, Ceiling(session, voters) never passes it on that node.
//
// Unlike a lease, that assumes nothing about clocks. Wrong ones only make a ceiling too low to be of use, or so high
// that the next leader's first writes wait.
//
// A voter that has restarted may be on an old disk, which does not show its last grants. So what it says is doubtful,
// and is not counted towards that half, until it has learnt as much from those who would know:
//
//	it has heard from                                        it is sure about
//	a boot of the holder                                     that boot's sessions
//	every peer, and then every peer again (see Reassure)     all sessions, in groups whose voters were among them
//
// Doubtful words still give a bound once every voter has spoken, since any majority has one whose disk is sound. The
// caller says which voters need not speak.

// diskSlack is how far the ceiling on disk is ahead of those that are asked for. A sync can take that long before
// grants fall behind. The price is that a node which restarts at once may make a new leader wait as long.
const diskSlack = time.Second

// maxHeld is the most that a grant is raised by for the time that its request has waited: one heartbeat interval.
const maxHeld = 100 * time.Millisecond

// maxBoots is how many of a holder's boots a node remembers having heard from. It is unsure of earlier ones.
const maxBoots = 4

// grants is the ceilings between this node and one other.
type grants struct {
	// This node as its grantor.
	wanted, granted kv.Revision
	wantedAt        clock.Instant // when that request came; zero once it has been answered
	forgotten       kv.Revision   // the most that earlier boots of this node can have granted to those in boots
	atRefusal       kv.Revision   // what had been granted when its sessions were last refused
	atReboot        kv.Revision   // and when it was last found to have restarted, which ended
	beforeReboot    plan.Session  // its sessions up to this one

	wantsHighest bool     // it is doubtful
	boots        []uint32 // its boots that have answered this one

	// It as a grantor: to this node, and to the others whose sessions this node has asked it to refuse.
	held     kv.Revision // from its present boot
	boot     uint32      // that boot's nonce
	mostHeld kv.Revision // from any of its boots
	revoked  map[plan.NodeID]wire.Revocation
}

// ceilings is what a node keeps about its own.
type ceilings struct {
	wanted  kv.Revision // the highest that anybody has asked for
	durable kv.Revision // no grant passes this, which is on disk
	highest kv.Revision // that this boot has granted or held
	// inherited is at least all that earlier boots granted, to anybody, unless the node is doubtful.
	inherited kv.Revision
	doubtful  bool
	boot      uint32          // this one's nonce, if it has ever been doubtful
	heard     kv.Revision     // the highest that its peers have told of meanwhile
	consulted plan.Nodes      // those peers and this node, once it is no longer doubtful
	earlier   *wire.Assurance // after a warm restart: see warm.go
	// This node, too, can be asked to refuse its own sessions.
	first, refused plan.Session
	atRefusal      kv.Revision
}

// Closer implements View.
func (t *Table) Closer() plan.Session {
	if t.current <= t.ceilings.refused {
		return 0
	}
	return t.current
}

// Ceiling implements View.
func (t *Table) Ceiling(session plan.Session, voters plan.Nodes, counted ...uint32) kv.Revision {
	if own := &t.ceilings; session < own.first || session <= own.refused || session > t.current {
		return 0
	}
	return plan.Reached(plan.MajorityOf(voters), func(id plan.NodeID) (kv.Revision, bool) {
		if id == t.self {
			return t.ceilings.durable, true
		}
		if p := t.peers[id]; p != nil && session > p.refusesUs && slices.Contains(counted, p.ceilings.boot) {
			return p.ceilings.held, true
		}
		return 0, false
	})
}

// Revoked implements View.
func (t *Table) Revoked(
	h wire.Holder, boot uint32, voters plan.Nodes, lost func(plan.NodeID) bool, resumed ...uint32,
) (kv.Revision, bool) {
	var sure, all []kv.Revision
	awaited := false
	for _, id := range voters {
		var r wire.Revocation
		if id == t.self {
			r = t.revocation(h)
		} else if p := t.peers[id]; p != nil {
			r = p.ceilings.revoked[h.Node]
		}
		if r.Session < h.Session {
			awaited = awaited || !lost(id)
			continue
		}
		wasSure := slices.Contains(resumed, r.Nonce) && r.Earlier.Covers(boot)
		if all = append(all, r.Granted); sureOfGroup(r, voters, lost) || slices.Contains(r.Boots, boot) || wasSure {
			sure = append(sure, r.Granted)
		}
	}
	switch enough := plan.MajorityOf(voters).Blocking().Size(); {
	case len(all) == 0 || len(all) < enough:
		return 0, false
	case len(sure) >= enough:
		slices.Sort(sure)
		return sure[enough-1], true
	case awaited:
		return 0, false
	}
	return slices.Max(all), true
}

// sureOfGroup reports whether a revocation holds for any session in a group. A disk from before its node joined that
// group does not name the voters, so the node may have heard from all its peers and yet from none of those.
// A table that was never in doubt has had to consult nobody.
func sureOfGroup(r wire.Revocation, voters plan.Nodes, lost func(plan.NodeID) bool) bool {
	unheard := func(id plan.NodeID) bool { return !r.Consulted.Has(id) && !lost(id) }
	return !r.Doubtful && (len(r.Consulted) == 0 || !slices.ContainsFunc(voters, unheard))
}

// revocation returns the most that this node has granted to a session, or the zero value if it may yet grant more.
func (t *Table) revocation(h wire.Holder) wire.Revocation {
	own, p := &t.ceilings, t.peers[h.Node]
	granted := own.inherited
	switch {
	case t.current == 0: // it has yet to find out what it inherits
		return wire.Revocation{}
	case h.Node == t.self && h.Session < own.first:
	case h.Node == t.self && h.Session <= own.refused:
		granted = max(granted, own.atRefusal)
	case h.Node == t.self || p == nil || h.Session > p.durable:
		return wire.Revocation{}
	case h.Session <= p.ceilings.beforeReboot:
		granted = max(granted, p.ceilings.atReboot)
	default:
		granted = max(granted, p.ceilings.atRefusal, p.ceilings.forgotten)
	}
	r := wire.Revocation{Holder: h, Granted: granted, Doubtful: own.doubtful, Consulted: own.consulted}
	if own.earlier != nil {
		r.Earlier, r.Nonce = own.earlier, own.boot
	}
	if h.Node == t.self {
		r.Boots = []uint32{own.boot}
	} else {
		r.Boots = slices.Clone(p.ceilings.boots)
	}
	return r
}

// refuseOwn stops this node from closing revisions in its sessions up to one.
func (t *Table) refuseOwn(session plan.Session) {
	if own := &t.ceilings; session > own.refused && session <= t.current {
		own.refused, own.atRefusal, t.urgent = session, own.durable, true
		t.endings.Add(1)
		t.mustRenew = t.mustRenew || session == t.current
	}
}

// hearCeilings takes in the ceilings of a heartbeat. renew says that its sender's grants may be renewed.
func (t *Table) hearCeilings(p *peer, l *wire.Lease, answers, renew bool) {
	if renew {
		p.ceilings.wanted, t.ceilings.wanted = l.WantsCeiling, max(t.ceilings.wanted, l.WantsCeiling)
		p.ceilings.wantedAt = t.clock.Now()
	}
	if answers {
		p.ceilings.held, p.ceilings.mostHeld = max(p.ceilings.held, l.Ceiling), max(p.ceilings.mostHeld, l.Ceiling)
		t.ceilings.highest = max(t.ceilings.highest, l.Ceiling)
	}
	for _, r := range l.Revoked {
		if p.ceilings.revoked == nil {
			p.ceilings.revoked = make(map[plan.NodeID]wire.Revocation)
		}
		p.ceilings.revoked[r.Node] = r
	}
}

// tellCeilings fills in the ceilings of a heartbeat. The grant is to the sessions above the heartbeat's Refused.
func (t *Table) tellCeilings(p *peer, l *wire.Lease) {
	if g := &p.ceilings; g.wantedAt != 0 { // the holder cannot know how long its request waits for this heartbeat
		g.wanted, g.wantedAt = g.wanted+clock.Revisions(min(t.clock.Since(g.wantedAt), maxHeld)), 0
	}
	p.ceilings.granted = max(p.ceilings.granted, min(p.ceilings.wanted, t.ceilings.durable))
	l.Ceiling, t.ceilings.highest = p.ceilings.granted, max(t.ceilings.highest, p.ceilings.granted)
	for _, ask := range p.asksFor {
		if r := t.revocation(ask); r.Session != 0 {
			l.Revoked = append(l.Revoked, r)
		}
	}
}

// DiskCeiling returns the ceiling that this node should save next, given the highest that it wants for itself.
func (t *Table) DiskCeiling(own kv.Revision) kv.Revision {
	return max(t.ceilings.durable, t.ceilings.inherited, max(t.ceilings.wanted, own)+clock.Revisions(diskSlack))
}

// CeilingSaved reports that a ceiling is durable.
func (t *Table) CeilingSaved(ceiling kv.Revision) {
	invariant.Check(ceiling > 0, "a ceiling that is saved is a revision")
	t.ceilings.durable = max(t.ceilings.durable, ceiling)
}

// Inherit takes it that earlier boots may have granted anybody a ceiling. It must be called before Begin.
func (t *Table) Inherit(ceiling kv.Revision) {
	invariant.Check(t.current == 0, "a boot knows what it inherits before it tells anybody")
	t.ceilings.inherited = max(t.ceilings.inherited, ceiling)
}

// Doubt takes it that earlier boots may have granted more than this one, whose nonce is given, has inherited.
func (t *Table) Doubt(boot uint32) {
	invariant.Check(t.current == 0, "a boot doubts its disk before it tells anybody")
	t.ceilings.doubtful, t.ceilings.boot = true, boot
}

// Doubtful reports whether this node may have forgotten a ceiling that it granted: Reassure has yet to follow Doubt.
func (t *Table) Doubtful() bool { return t.ceilings.doubtful }

// HearHighest must follow every heartbeat, which is from the sender's boot with that nonce.
func (t *Table) HearHighest(from plan.NodeID, boot uint32, l *wire.Lease, answers bool) {
	own, g := &t.ceilings, &t.peer(from).ceilings
	if g.boot != boot {
		g.boot, g.held = boot, 0
	}
	if g.wantsHighest = l.WantsHighest; !answers || own.boot == 0 {
		return
	}
	highest := max(l.Highest, l.WantsCeiling+clock.Revisions(maxHeld)) // a forgotten grant may be on its way there yet
	own.heard = max(own.heard, highest)
	if !slices.Contains(g.boots, boot) {
		if own.doubtful {
			own.inherited = max(own.inherited, highest)
		}
		g.forgotten, g.boots = max(g.forgotten, highest), append(g.boots, boot)
		g.boots = g.boots[max(len(g.boots)-maxBoots, 0):]
	}
}

// Reassure says that every peer has answered this boot, and has since answered again. A holder that answered the first
// time has told what it holds. Any earlier boot of it was over by then, so the majority for whatever that closed was
// complete, and the second answers include that of a member whose disk is sound.
func (t *Table) Reassure(peers plan.Nodes) {
	own := &t.ceilings
	own.inherited, own.doubtful, own.consulted = max(own.inherited, own.heard), false, peers.With(t.self)
}

// Want has a heartbeat ask a peer for a ceiling. That tells the peer the most that it has granted to this boot, unless
// the request has fallen of late, and then the heartbeat says so too.
func (t *Table) Want(to plan.NodeID, l *wire.Lease, ceiling kv.Revision) {
	l.WantsCeiling = ceiling
	if most := t.peer(to).ceilings.mostHeld; most > ceiling+clock.Revisions(maxHeld) {
		l.Highest = max(l.Highest, most)
	}
}
