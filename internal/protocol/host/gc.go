package host

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	defaultRetention = 5 * time.Minute
	// minHistory is kept whatever the retention, so that a transaction under way can read its answers.
	minHistory = 2 * knobs.DefaultTimeout
	// A leader measures its group again after it has grown by a quarter, or by this if that is more.
	minGrowth = 4 << 20
	// A snapshot never leaves out old versions unless the group holds this much more than its live data.
	maxHistoryInSnapshot, maxHistoryOnThinLink = 8 << 20, 1 << 20

	busiestRest = 12 // more lengths of a sweep, on a node whose loop never rests
)

// A garbageCollector goes through one replica at a time, to measure it and to drop the versions that are too old.
type garbageCollector struct {
	host      *Host
	retention time.Duration

	sweeping    keys.Span // empty unless a sweep is under way
	pausedUntil clock.Instant
	history     []sample // in order; the older they are, the sparser
}

// A sample is the newest revision as of an instant.
type sample struct {
	at     clock.Instant
	newest kv.Revision
}

func newGarbageCollector(h *Host, config Config) *garbageCollector {
	return &garbageCollector{host: h, retention: max(cmp.Or(config.Retention, defaultRetention), minHistory)}
}

func (w *garbageCollector) idle() bool {
	return w.sweeping.Empty() && w.host.node.Clock.Now() >= w.pausedUntil
}

func (w *garbageCollector) sample() {
	const most = 512
	c := w.host.node.Clock
	if n := len(w.history); n > 0 && c.Since(w.history[n-1].at) < time.Second {
		return
	}
	w.history = append(w.history, sample{c.Now(), c.Newest()})
	if len(w.history) < most {
		return
	}
	spacing, kept := w.retention/64, w.history[:1]
	for _, s := range w.history[1:] {
		switch age := c.Since(s.at); {
		case age > w.retention:
			kept[0] = s
		case age < 2*minHistory || s.at.Sub(kept[len(kept)-1].at) > spacing:
			kept = append(kept, s)
		}
	}
	w.history = kept
}

// newestAgo returns a revision that was the newest at least d ago. History is counted in these, and
// not by the clock, so that a revision just handed out is readable however long the store was idle.
func (w *garbageCollector) newestAgo(d time.Duration) kv.Revision {
	i := sort.Search(len(w.history), func(i int) bool { return w.host.node.Clock.Since(w.history[i].at) < d })
	if i == 0 {
		return 0
	}
	return w.history[i-1].newest
}

func gcThresholdAt(state *group.State, wanted kv.Revision) kv.Revision {
	return max(state.GCThreshold, min(wanted, state.Resolved()))
}

// retains reports whether a revision should still be readable. It goes by the clock, which a node that has just joined
// knows too.
func (h *Host) retains(rev kv.Revision) bool {
	n := &h.node
	// A revision is stamped ahead of the clock, so it may look a little younger than it is.
	expired := n.Clock.Reading() - clock.Revisions(h.upkeep.gc.retention-2*clock.MaxLead)
	return rev >= n.Peers.Membership().Unheld(expired, n.Clock.Reading())
}

// snapshotGCThreshold returns where the history in a snapshot should start. Normally it has all of it, or
// moving the replicas in turn would lose revisions that are retained or held.
//
// But under a flood of writes the old versions can outweigh the data many times, and a replica could never
// catch up. So once a snapshot has proved too slow, the next has only what transactions under way may want.
// Over a thin link it has none, and nor has the first, provided that the history stays elsewhere. For a replica that
// the group can do without, the sender must have it all, and no replica may be moving. For an urgent one, it is
// enough that the sender stays. The receiver passes older reads to the replicas that have them (serve/history.go).
func (w *garbageCollector) snapshotGCThreshold(rep *localReplica, need snapshot.Need, background bool) kv.Revision {
	s, outrun := rep.size, w.host.sender.Outrun(need.Group, need.To)
	othersKeepIt := background && !rep.moving() && !rep.lacksHistory() ||
		need.Urgent && rep.state().Plan.Goal.Replicas.Has(w.host.node.Self)
	switch history := s.usage.TotalBytes + s.written - s.usage.LiveBytes; {
	case history >= maxHistoryOnThinLink && w.host.node.LinkFull(need.To) && (outrun || othersKeepIt):
		return gcThresholdAt(rep.state(), w.newestAgo(0))
	case history >= maxHistoryInSnapshot && outrun:
		return gcThresholdAt(rep.state(), w.newestAgo(minHistory/4))
	}
	return rep.state().GCThreshold
}

// moving reports whether the group means to give up a replica that may have history. One on a node that has been
// removed has none, so replacing it loses nothing.
func (rep *localReplica) moving() bool {
	p := rep.state().Plan
	return slices.ContainsFunc(p.Replicas, func(id plan.NodeID) bool {
		return !p.Goal.Replicas.Has(id) && !rep.host.node.Peers.Membership().Removed(id)
	})
}

// lacksHistory reports whether a replica has come from a snapshot without some versions that are still retained.
func (rep *localReplica) lacksHistory() bool {
	return rep.state().GCThreshold > rep.state().Compacted && rep.host.retains(rep.state().GCThreshold-1)
}

// worthwhile reports whether a group may have enough garbage to pay for a sweep, which reads all of it.
func (w *garbageCollector) worthwhile(s *size) bool {
	n := &w.host.node
	switch idle, garbage := n.Clock.Since(s.collectedAt), s.garbage+s.written; {
	case n.Peers.Full(n.Self) && (s.deleted || garbage > 0), garbage > s.usage.TotalBytes/16:
		return idle > w.retention/4
	case s.deleted:
		return idle > w.retention
	default:
		return idle > 10*w.retention
	}
}

func (w *garbageCollector) collectIfDue(rep *localReplica) {
	h, state, s := w.host, rep.state(), &rep.size
	compacted := min(state.Compacted, w.newestAgo(minHistory))
	expired := h.node.Peers.Membership().Unheld(w.newestAgo(w.retention), h.Reading())
	gcThreshold := gcThresholdAt(state, max(expired, compacted))
	collect := gcThreshold > state.GCThreshold && (state.LastWrite > state.GCThreshold || state.Kept != nil) &&
		(w.worthwhile(s) || s.collectedAt == 0 || compacted > state.GCThreshold)
	// Every replica needs its size once, to know what moving it would cost. The leader must keep up, to split it.
	measure := !s.measured || rep.replica.Leads() && s.written > max(minGrowth, s.usage.TotalBytes/4)
	full := h.node.Peers.Full(h.node.Self)
	if !collect && !measure && (!full || s.reclaimed) {
		return
	}
	s.reclaimed = full
	s.garbage += s.written
	if collect {
		// The state goes first: after a crash, the log is replayed from it over what the sweep leaves.
		state.GCThreshold, state.Kept, s.collectedAt = gcThreshold, nil, h.node.Clock.Now()
		h.save(mvcc.Change{}, rep)
	} else {
		gcThreshold = 0
	}
	if s.deleted {
		s.garbage = max(s.garbage, s.usage.TotalBytes+s.written) // until the sweep has measured it
	}
	s.written, s.deleted = 0, false
	w.collect(rep, gcThreshold)
}

func (w *garbageCollector) collect(rep *localReplica, gcThreshold kv.Revision) {
	h, span, began := w.host, rep.state().Span, w.host.node.Clock.Now()
	w.sweeping = span
	var usage mvcc.Usage
	var err error
	h.background(func() { usage, err = h.store.Collect(span, gcThreshold) }, func() {
		// A sweep takes a whole core while it lasts, so the busier the node, the longer it then rests.
		rest := float64(h.node.Clock.Since(began)) * (1 + busiestRest*h.controller.Meter().Busy())
		w.sweeping, w.pausedUntil = keys.Span{}, h.node.Clock.Now().Add(time.Duration(rest))
		if err != nil {
			h.fail(err)
		} else if rep.state().Span == span {
			rep.size.usage, rep.size.measured = usage, true
			rep.size.garbage = min(rep.size.garbage, usage.TotalBytes-usage.LiveBytes)
		}
	})
}
