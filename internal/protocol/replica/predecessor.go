package replica

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// deposeEvery is how often a predecessor that has not answered is asked again.
const deposeEvery = 100 * time.Millisecond

// A predecessor is the last closer that a new leader's log names. It may have closed revisions that are in no log, and
// may still be closing more. Earlier closers do not matter. Each Lead is stamped above the one before,
// and no replica uses a closing once it has applied an entry of a later term.
//
// There are two ways to a bound on what it has closed. If it is alive it steps down and says. Otherwise the voters refuse
// its session and say what they had granted, which affects all the groups that it leads.
type predecessor struct {
	*history
	group.Closer
	since, askedAt clock.Instant
	told           kv.Revision
	hasTold        bool
	resumed        []uint32 // the boots whose replicas are known to have resumed after a warm restart
}

// lastCloser returns the closer that the log names at its end.
func (h *history) lastCloser() group.Closer {
	if lead, found := newestOf[*group.Lead](&h.tail); found {
		return lead.Closer
	}
	return h.state.Closer
}

// gone reports whether a closer is in no position to answer for itself.
func (h *history) gone(c group.Closer) bool {
	if c.Node == h.node.Self {
		return c.Nonce != h.node.Peers.Boot().Nonce
	}
	nonce := h.node.Peers.Nonce(c.Node)
	return h.node.Peers.Health(c.Node) == liveness.Down || nonce != 0 && nonce != c.Nonce
}

func (h *history) revoke(c group.Closer) { h.out.Evict(plan.Reader{Node: c.Node, Session: c.Session}) }

// bound returns a revision that the predecessor has closed nothing above, and never will, if one is known.
func (p *predecessor) bound() (kv.Revision, bool) { return p.boundWithout(nil) }

// awaited returns the voters that are down, if it is only for want of their word that no bound is known. Those that are
// up have then spoken, and are in doubt of their own disks.
func (p *predecessor) awaited() plan.Nodes {
	if p == nil || !p.gone(p.Closer) {
		return nil
	}
	if _, known := p.bound(); known {
		return nil
	}
	newest := p.Newest()
	down := slices.DeleteFunc(p.downAmong(slices.Concat(newest.Voters, newest.Outgoing)), func(id plan.NodeID) bool {
		return uncounted(newest).Has(id) || p.node.Peers.DiskLost(id)
	})
	if _, known := p.boundWithout(down); !known {
		return nil
	}
	return down
}

// boundWithout is what bound would return if some more voters did not have to speak.
func (p *predecessor) boundWithout(ignored plan.Nodes) (kv.Revision, bool) {
	switch {
	case p.Session == 0 || p.hasTold:
		return p.told, true
	case p.Node == p.node.Self && !p.gone(p.Closer):
		return p.node.Closings.Bound(), true
	}
	// Any closing above the log's last stamp was within a ceiling from both these sets, so either will do.
	holder, newest := wire.Holder{Node: p.Node, Session: p.Session}, p.Newest()
	revoked := func(voters plan.Nodes) (kv.Revision, bool) {
		excused := p.excuses(voters, uncounted(newest))
		lost := func(id plan.NodeID) bool { return ignored.Has(id) || excused(id) }
		return p.node.Leases.Revoked(holder, p.Nonce, voters, lost, p.resumed...)
	}
	bound, known := revoked(newest.Voters)
	other, ok := revoked(newest.Outgoing)
	if ok && (!known || other < bound) {
		return other, true
	}
	return bound, known
}

// uncounted returns the voters whose grants the last closer has not used since a plan, which is stamped above all that it
// had closed by then. That closer either logged the last plan of a log itself, or was elected with it.
func uncounted(p *plan.Plan) plan.Nodes {
	nodes := p.Gone
	for _, note := range p.Away {
		nodes = nodes.With(note.Node)
	}
	return nodes
}

// excuses returns the test of whether a voter need not say what it has granted. Any one of those that do say may have an
// old disk, which must not make a majority with the missing ones. Those that are merely down are excused within the voters' slack.
func (p *predecessor) excuses(voters, gone plan.Nodes) func(plan.NodeID) bool {
	return func(id plan.NodeID) bool {
		peers := p.node.Peers
		if down := p.downAmong(voters); down.Has(id) && len(down) <= plan.Slack(voters, peers.Membership().SiteOf) {
			return true
		}
		silent := slices.DeleteFunc(slices.Clone(voters), func(other plan.NodeID) bool {
			return gone.Has(other) || !peers.DiskLost(other) && !peers.DiskMissing(other)
		})
		return gone.Has(id) || peers.DiskLost(id) || silent.Has(id) && len(silent)+1 < plan.MajorityOf(voters).Size()
	}
}

// ask presses for a bound.
func (p *predecessor) ask() {
	waited := p.node.Clock.Since(p.since)
	if p.gone(p.Closer) || waited > p.node.Peers.RTT(p.Node)+evictAfter {
		p.revoke(p.Closer)
	}
	if p.Node != p.node.Self && !p.gone(p.Closer) && (p.askedAt == 0 || p.node.Clock.Since(p.askedAt) >= deposeEvery) {
		p.askedAt = p.node.Clock.Now()
		p.out.Watch(p.Node)
		p.send(p.Node, &wire.Depose{Group: p.state.ID, Term: p.Term()})
	}
}

func (p *predecessor) hear(from plan.NodeID, m *wire.Deposed) {
	if from == p.Node && m.Nonce == p.Nonce && m.Term == p.Term() {
		p.told, p.hasTold = m.Closed, true
	}
}

// Depose ends this replica's leadership, if that is of an earlier term. Once its Output has been drained, the node's
// bound covers all that it has closed.
func (c *consensus) Depose(term uint64) {
	if c.lead != nil {
		c.enterTerm(term)
	}
}
