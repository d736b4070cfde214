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

// A sweeper goes through one copy at a time, to measure it and to drop the versions that are too old.
type sweeper struct {
	host      *Host
	retention time.Duration

	sweeping  keys.Span // empty unless a sweep is under way
	restUntil clock.Instant
	history   []sample // in order; the older they are, the sparser
}

// A sample is the newest revision as of an instant.
type sample struct {
	at     clock.Instant
	newest kv.Revision
}

func newSweeper(h *Host, config Config) *sweeper {
	return &sweeper{host: h, retention: max(cmp.Or(config.Retention, defaultRetention), minHistory)}
}

func (w *sweeper) idle() bool { return w.sweeping.Empty() && w.host.node.Clock.Now() >= w.restUntil }

func (w *sweeper) sample() {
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
func (w *sweeper) newestAgo(d time.Duration) kv.Revision {
	i := sort.Search(len(w.history), func(i int) bool { return w.host.node.Clock.Since(w.history[i].at) < d })
	if i == 0 {
		return 0
	}
	return w.history[i-1].newest
}

func horizonAt(state *group.State, wanted kv.Revision) kv.Revision {
	return max(state.Horizon, min(wanted, state.Settled()))
}

// Retains implements serve.Env. It goes by the clock, which a node that has just joined knows too.
func (c *localCopy) Retains(rev kv.Revision) bool {
	n := &c.host.node
	// A revision is stamped ahead of the clock, so it may look a little younger than it is.
	expired := n.Clock.Reading() - clock.Revisions(c.host.upkeep.sweeper.retention-2*clock.MaxLead)
	return rev >= n.Peers.Roster().Unheld(expired, n.Clock.Reading())
}

// snapshotHorizon returns where the history in a snapshot should start. Normally it has all of it, or
// moving the replicas in turn would lose revisions that are retained or held.
//
// But under a flood of writes the old versions can outweigh the data many times, and a replica could never
// catch up. So once a snapshot has proved too slow, the next has only what transactions under way may want.
// Over a thin link it has none, and nor has the first for a replica that the group can do without, provided that
// the sender has it all and no replica is being moved. The receiver passes older reads to the replicas that
// have them (serve/history.go).
func (w *sweeper) snapshotHorizon(c *localCopy, to plan.NodeID, background bool) kv.Revision {
	s, outrun := c.size, w.host.sender.Outrun(c.state().ID, to)
	othersKeepIt := background && !c.moving() && !c.lacksHistory()
	switch history := s.usage.TotalBytes + s.written - s.usage.LiveBytes; {
	case history >= maxHistoryOnThinLink && w.host.node.LinkFull(to) && (outrun || othersKeepIt):
		return horizonAt(c.state(), w.newestAgo(0))
	case history >= maxHistoryInSnapshot && outrun:
		return horizonAt(c.state(), w.newestAgo(minHistory/4))
	}
	return c.state().Horizon
}

// moving reports whether the group means to give up a replica that may have history. One on a node that has been
// removed has none, so replacing it loses nothing.
func (c *localCopy) moving() bool {
	p := c.state().Plan
	return slices.ContainsFunc(p.Copies, func(id plan.NodeID) bool { return !p.Goal.Copies.Has(id) && !c.host.departing(id) })
}

// lacksHistory reports whether a replica has come from a snapshot without some versions that are still retained.
func (c *localCopy) lacksHistory() bool {
	return c.state().Horizon > c.state().Compacted && c.Retains(c.state().Horizon-1)
}

// worthwhile reports whether a group may have enough garbage to pay for a sweep, which reads all of it.
func (w *sweeper) worthwhile(s *size) bool {
	n := &w.host.node
	switch idle, garbage := n.Clock.Since(s.sweptAt), s.garbage+s.written; {
	case n.Peers.Full(n.Self) && (s.deleted || garbage > 0), garbage > s.usage.TotalBytes/16:
		return idle > w.retention/4
	case s.deleted:
		return idle > w.retention
	default:
		return idle > 10*w.retention
	}
}

func (w *sweeper) sweepIfDue(c *localCopy) {
	h, state, s := w.host, c.state(), &c.size
	compacted := min(state.Compacted, w.newestAgo(minHistory))
	expired := h.node.Peers.Roster().Unheld(w.newestAgo(w.retention), h.Reading())
	horizon := horizonAt(state, max(expired, compacted))
	collect := horizon > state.Horizon && state.LastWrite > state.Horizon &&
		(w.worthwhile(s) || s.sweptAt == 0 || compacted > state.Horizon)
	// Every copy needs its size once, to know what moving it would cost. The leader must keep up, to split it.
	measure := !s.measured || c.replica.Leads() && s.written > max(minGrowth, s.usage.TotalBytes/4)
	full := h.node.Peers.Full(h.node.Self)
	if !collect && !measure && (!full || s.reclaimed) {
		return
	}
	s.reclaimed = full
	s.garbage += s.written
	if collect {
		// The state goes first: after a crash, the log is replayed from it over what the sweep leaves.
		state.Horizon, s.sweptAt = horizon, h.node.Clock.Now()
		h.save(mvcc.Change{}, c)
	} else {
		horizon = 0
	}
	if s.deleted {
		s.garbage = max(s.garbage, s.usage.TotalBytes+s.written) // until the sweep has measured it
	}
	s.written, s.deleted = 0, false
	w.sweep(c, horizon)
}

func (w *sweeper) sweep(c *localCopy, horizon kv.Revision) {
	h, span, began := w.host, c.state().Span, w.host.node.Clock.Now()
	w.sweeping = span
	var usage mvcc.Usage
	var err error
	h.background(func() { usage, err = h.store.Collect(span, horizon) }, func() {
		// A sweep takes a whole core while it lasts, so the busier the node, the longer it then rests.
		rest := float64(h.node.Clock.Since(began)) * (1 + busiestRest*h.controller.Meter().Busy())
		w.sweeping, w.restUntil = keys.Span{}, h.node.Clock.Now().Add(time.Duration(rest))
		if err != nil {
			h.fail(err)
		} else if c.state().Span == span {
			c.size.usage, c.size.measured = usage, true
			c.size.garbage = min(c.size.garbage, usage.TotalBytes-usage.LiveBytes)
		}
	})
}
