package host

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/clock"
	"github.com/shapeshift-kv/shapeshift/internal/group"
	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/kv"
	"github.com/shapeshift-kv/shapeshift/internal/mvcc"
	"github.com/shapeshift-kv/shapeshift/internal/plan"
	"github.com/shapeshift-kv/shapeshift/internal/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/txn"
	"github.com/shapeshift-kv/shapeshift/internal/wire"
)

const (
	defaultSegmentBytes = 128 << 20
	defaultLogBytes     = 192 << 20
	defaultRetention    = 5 * time.Minute

	// minHistory is kept whatever the retention, so that a transaction under way can read its answers.
	minHistory = 2 * txn.Timeout
	// minSpared bytes of log are kept behind a snapshot that is on its way, however short memory is.
	minSpared = 256 << 10
	// A log is worth its bytes unless they are this many more than a snapshot's. A key takes about
	// entryExcess more in a log than its size says.
	minForgone, entryExcess = 4 << 20, 200
	// visitsPerTick copies are looked at in each tick, in turn.
	visitsPerTick = 16
	// A leader measures its group again after it has grown by a quarter, or by this if that is more.
	minGrowth = 4 << 20
	// A snapshot leaves out old versions once the group holds this much more than its live data.
	maxHistoryInSnapshot = 8 << 20
	busiestRest          = 12 // more lengths of a sweep, on a node whose loop never rests
	orphansEvery         = 5 * time.Second
	auditEvery           = 250 * time.Millisecond
)

// upkeep keeps what a node stores within bounds: the log file, the logs in memory, old versions,
// and the votes of coordinators that have died.
type upkeep struct {
	host                   *Host
	retention              time.Duration
	segmentBytes, logBytes int

	favoured      catchUp
	checkpointing bool
	sweeping      keys.Span // empty unless a sweep is under way
	restUntil     clock.Instant
	cursor        int
	auditAt       clock.Instant
	audits        int
	history       []sample // in order; the older they are, the sparser
}

// A sample is the newest revision as of an instant.
type sample struct {
	at     clock.Instant
	newest kv.Revision
}

// size is what a copy knows of how much it holds.
type size struct {
	usage     mvcc.Usage // as last measured
	measured  bool
	written   int64 // since then
	garbage   int64 // written before then, and since old versions were last collected
	sweptAt   clock.Instant
	orphansAt clock.Instant
}

func (s size) halve() (left, right size) {
	u := s.usage
	half := size{usage: mvcc.Usage{LiveBytes: u.LiveBytes / 2, LiveKeys: u.LiveKeys / 2, TotalBytes: u.TotalBytes / 2}}
	half.written, half.garbage, half.sweptAt = s.written/2, s.garbage/2, s.sweptAt
	return half, half
}

func (s size) add(other size) size {
	s.usage.LiveBytes += other.usage.LiveBytes
	s.usage.LiveKeys += other.usage.LiveKeys
	s.usage.TotalBytes += other.usage.TotalBytes
	s.written, s.garbage, s.measured = s.written+other.written, s.garbage+other.garbage, false
	return s
}

func newUpkeep(h *Host, config Config) *upkeep {
	return &upkeep{
		host:         h,
		retention:    max(cmp.Or(config.Retention, defaultRetention), minHistory),
		segmentBytes: cmp.Or(config.SegmentBytes, defaultSegmentBytes),
		logBytes:     cmp.Or(config.LogBytes, defaultLogBytes),
	}
}

func (u *upkeep) tick() {
	h := u.host
	u.sample()
	if !u.checkpointing && h.node.Logs.SegmentBytes() > u.segmentBytes {
		u.checkpoint()
	}
	if h.node.Logs.Bytes() > u.logBytes {
		u.shed()
	}
	u.audit()
	for range min(visitsPerTick, len(h.copies.ordered)) {
		u.cursor = (u.cursor + 1) % len(h.copies.ordered)
		c := h.copies.ordered[u.cursor]
		u.forgetOrphans(c)
		u.forgo(c)
		if u.sweeping.Empty() && h.node.Clock.Now() >= u.restUntil {
			u.sweepIfDue(c)
		}
	}
}

// audit asks some peer where the group of one copy is, taking the copies in turn. A copy that has
// missed the news of its removal is sent nothing more, and would otherwise stay for ever.
func (u *upkeep) audit() {
	n, copies := &u.host.node, u.host.copies.ordered
	if n.Clock.Now() < u.auditAt || len(copies) == 0 {
		return
	}
	u.auditAt, u.audits = n.Clock.Now().Add(auditEvery), u.audits+1
	if c, peers := copies[u.audits%len(copies)], n.Peers.Linked(); len(peers) > 0 {
		n.Out.Send(peers[n.Rand.IntN(len(peers))], wire.Client, &wire.Locate{Key: c.state().Span.Start, Alone: true})
	}
}

// checkpoint lets the log file forget what has been applied. The store keeps no log of its own, so
// the old segments can go only once it has flushed every state.
func (u *upkeep) checkpoint() {
	h, logs := u.host, u.host.node.Logs
	u.checkpointing = true
	h.SaveStates()
	logs.Rotate()
	var err error
	logs.AfterSync(func() {
		h.background(func() { err = h.store.FlushGently() }, func() {
			if err != nil {
				h.fail(err)
				return
			}
			logs.Retire()
			logs.AfterSync(func() { u.checkpointing = false })
		})
	})
}

// SaveStates gives the store every copy's state. Doing so and flushing the store before a shutdown
// makes the next start quicker.
func (h *Host) SaveStates() {
	unchanged := func(c *localCopy) bool { return c.saved == c.state().Applied }
	h.save(mvcc.Change{}, slices.DeleteFunc(slices.Clone(h.copies.ordered), unchanged)...)
}

// shed gives up on the copies that lag the most, until the logs in memory are well within bounds.
func (u *upkeep) shed() {
	favoured, others := u.favour(), u.host.node.Logs.Bytes
	if favoured != nil {
		others = func() int { return u.host.node.Logs.Bytes() - favoured.replica.Log().Bytes() }
	}
	if others() <= u.logBytes {
		return
	}
	longest := slices.Clone(u.host.copies.ordered)
	slices.SortStableFunc(longest, func(a, b *localCopy) int { return b.replica.Log().Bytes() - a.replica.Log().Bytes() })
	for _, c := range longest {
		if others() < u.logBytes*3/4 {
			return
		}
		if c == favoured {
			continue
		}
		// A snapshot is of no use without the entries that follow it.
		if !c.beingSent() || c.replica.Log().Bytes() > max(u.logBytes/4, minSpared) {
			c.replica.Shed()
		}
	}
}

// forgo gives up a log that has become dearer to send than a fresh snapshot, together with any snapshot
// that it follows. However long a flood of writes lasts, a site then has only the data to catch up on.
func (u *upkeep) forgo(c *localCopy) {
	log, usage := c.replica.Log(), c.size.usage
	overwritten := c.size.measured && usage.TotalBytes > usage.LiveBytes*5/4 // or else the log is the data
	if int64(log.Bytes()) < minForgone || !c.replica.Leads() || !overwritten {
		return
	}
	size := usage.LiveBytes + usage.LiveKeys*entryExcess
	from, saved := log.Base().Index, size // what the log saves sending
	for d := range u.host.sender.Deliveries() {
		if d.Group == c.state().ID {
			from, saved = max(from, d.Index), min(size, d.Bytes)
			break
		}
	}
	last := log.Last().Index
	owed := float64(log.Bytes()) * float64(last-from) / float64(last-log.Base().Index)
	if int64(owed) > saved+max(size/8, minForgone) && !slices.ContainsFunc(c.errands, c.pending) {
		c.replica.Forgo()
		u.host.sender.Abandon(c.state().ID, log.Base().Index)
	}
}

// A catchUp is a copy on another node that needs a snapshot, and then the log that follows it.
type catchUp struct {
	leader *localCopy
	snapshot.Delivery
}

// favour returns the one copy, if any, whose log is outside the budget. A copy can catch up only over
// a link that is quicker than its group's writes, and then less is written during its snapshot than
// the snapshot holds. So with that much log for one at a time, every copy that can catch up does.
func (u *upkeep) favour() *localCopy {
	h := u.host
	if u.promising(u.favoured) {
		return u.favoured.leader
	}
	for delivery := range h.sender.Deliveries() {
		if u.favoured = (catchUp{h.copies.byID[delivery.Group], delivery}); u.promising(u.favoured) {
			return u.favoured.leader
		}
	}
	u.favoured = catchUp{}
	return nil
}

func (u *upkeep) promising(c catchUp) bool {
	if c.leader == nil || c.leader.gone || !c.leader.replica.Leads() || !u.host.node.Peers.Alive(c.To) {
		return false
	}
	r, log := c.leader.replica, c.leader.replica.Log()
	// Twice, because an entry takes more room in memory than its keys do in a snapshot.
	if int64(log.Bytes()) > 2*c.leader.size.usage.LiveBytes {
		return false
	}
	if r.Holds(c.To, max(c.Index, log.Base().Index)) {
		_, caughtUp := r.Lag(c.To)
		return !caughtUp
	}
	return log.Base().Index <= c.Index && u.host.sender.Sending(c.Group)
}

func (u *upkeep) sample() {
	const most = 512
	c := u.host.node.Clock
	if n := len(u.history); n > 0 && c.Since(u.history[n-1].at) < time.Second {
		return
	}
	u.history = append(u.history, sample{c.Now(), c.Newest()})
	if len(u.history) < most {
		return
	}
	spacing, kept := u.retention/64, u.history[:1]
	for _, s := range u.history[1:] {
		switch age := c.Since(s.at); {
		case age > u.retention:
			kept[0] = s
		case age < 2*minHistory || s.at.Sub(kept[len(kept)-1].at) > spacing:
			kept = append(kept, s)
		}
	}
	u.history = kept
}

// newestAgo returns a revision that was the newest at least d ago. History is counted in these, and
// not by the clock, so that a revision just handed out is readable however long the store was idle.
func (u *upkeep) newestAgo(d time.Duration) kv.Revision {
	i := sort.Search(len(u.history), func(i int) bool { return u.host.node.Clock.Since(u.history[i].at) < d })
	if i == 0 {
		return 0
	}
	return u.history[i-1].newest
}

func horizonAt(state *group.State, wanted kv.Revision) kv.Revision {
	return max(state.Horizon, min(wanted, state.Settled()))
}

// snapshotHorizon returns where the history in a snapshot should start. After a flood of writes the
// old versions can outweigh the data many times, and a copy that lags needs the data first. That
// goes for held versions too: their holder can read them from another copy.
func (u *upkeep) snapshotHorizon(c *localCopy, to plan.NodeID) kv.Revision {
	s := c.size
	if s.usage.TotalBytes+s.written-s.usage.LiveBytes < maxHistoryInSnapshot {
		return c.state().Horizon
	}
	if u.host.sender.Crowded(to) { // it will take longer than any transaction that could want them
		return horizonAt(c.state(), u.newestAgo(0))
	}
	return horizonAt(c.state(), u.newestAgo(minHistory/4))
}

func (u *upkeep) sweepIfDue(c *localCopy) {
	h, state, s := u.host, c.state(), &c.size
	compacted := min(state.Compacted, u.newestAgo(minHistory))
	expired := h.node.Peers.Roster().Unheld(u.newestAgo(u.retention), h.Reading())
	horizon := horizonAt(state, max(expired, compacted))
	// A sweep reads the whole group, so it waits until there may be enough garbage to pay for it.
	idle := h.node.Clock.Since(s.sweptAt)
	worthwhile := (s.garbage+s.written > s.usage.TotalBytes/16 && idle > u.retention/4) || idle > 10*u.retention
	collect := horizon > state.Horizon && state.LastWrite > state.Horizon &&
		(worthwhile || s.sweptAt == 0 || compacted > state.Horizon)
	// Every copy needs its size once, to know what moving it would cost. The leader must keep up, to split it.
	measure := !s.measured || c.replica.Leads() && s.written > max(minGrowth, s.usage.TotalBytes/4)
	if !collect && !measure {
		return
	}
	s.garbage += s.written
	if collect {
		// The state goes first: after a crash, the log is replayed from it over what the sweep leaves.
		state.Horizon, s.sweptAt = horizon, h.node.Clock.Now()
		h.save(mvcc.Change{}, c)
	} else {
		horizon = 0
	}
	s.written = 0
	u.sweep(c, horizon)
}

func (u *upkeep) sweep(c *localCopy, horizon kv.Revision) {
	h, span, began := u.host, c.state().Span, u.host.node.Clock.Now()
	u.sweeping = span
	var usage mvcc.Usage
	var err error
	h.background(func() { usage, err = h.store.Collect(span, horizon) }, func() {
		// A sweep takes a whole core while it lasts, so the busier the node, the longer it then rests.
		rest := float64(h.node.Clock.Since(began)) * (1 + busiestRest*h.controller.Meter().Busy())
		u.sweeping, u.restUntil = keys.Span{}, h.node.Clock.Now().Add(time.Duration(rest))
		if err != nil {
			h.fail(err)
		} else if c.state().Span == span {
			c.size.usage, c.size.measured = usage, true
			c.size.garbage = min(c.size.garbage, usage.TotalBytes-usage.LiveBytes)
		}
	})
}

// forgetOrphans drops the votes of coordinators that gave up or have been removed, once every group
// has resolved them.
func (u *upkeep) forgetOrphans(c *localCopy) {
	now := u.host.node.Clock.Now()
	if !c.replica.Leads() || now.Sub(c.size.orphansAt) < orphansEvery {
		return
	}
	c.size.orphansAt = now
	for _, node := range slices.Collect(c.state().Senders()) {
		if u.host.departing(node) && !c.state().Frozen() {
			c.replica.Propose(&group.Dismiss{Node: node}, kv.Footprint{})
		}
	}
	for _, vote := range c.state().Orphans() {
		u.host.coordinator.Recover(vote, func() {
			if !c.gone && c.replica.Leads() {
				c.replica.Propose(&group.Forget{Request: vote.Request}, kv.Footprint{})
			}
		})
	}
}
