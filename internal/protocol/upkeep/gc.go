package upkeep

import (
	"cmp"
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/effect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	defaultRetention = 5 * time.Minute
	// MinHistory is kept whatever the retention, so that a transaction under way can read its answers.
	MinHistory = 2 * knobs.DefaultTimeout
	// minGrowth is how much a group grows before its leader measures it again, or a quarter if that is more.
	minGrowth = 4 << 20
	// A sweep takes a whole core while it lasts. The collector then pauses for as long again, and for up to
	// busiestPause times more on a node whose event loop is never idle.
	busiestPause = 12
	// maxSamples bounds the history of revisions.
	maxSamples = 512
)

// A Collector is a node's garbage collector. It sweeps one replica at a time, off the event loop, to measure it and
// to drop the versions that are too old.
type Collector struct {
	// Effects is for the host to drain.
	Effects effect.Queue

	node      *env.Node
	store     *mvcc.Store
	retention time.Duration
	busy      func() float64

	sweeping    keys.Span // empty unless a sweep is under way
	pausedUntil clock.Instant
	history     []sample // in order; the older they are, the sparser
	told        sample   // the oldest revision that a peer has said is retained, and when

	recalled      sample // likewise, as this node's last boot said
	recalledUntil clock.Instant

	// stoppedAt is the cluster time when this node last ran, less any earlier outage that may have been a jump.
	stoppedAt    kv.Revision
	watchedSince clock.Instant // this node or a peer has been running since then, and so has seen any jump
	expired      sample        // the last Expired of this node or a peer, and when

	wall      sample        // the wall clock, at the last tick
	steppedAt clock.Instant // when that last stepped forward
}

// A sample is the cluster time as of an instant.
type sample struct {
	at      clock.Instant
	reading kv.Revision
}

// NewCollector returns a collector that keeps each version for retention after it has been replaced. Zero gives
// the default. busy returns the share of the time for which the event loop has lately been working.
func NewCollector(node *env.Node, store *mvcc.Store, retention time.Duration, busy func() float64) *Collector {
	retention = max(cmp.Or(retention, defaultRetention), MinHistory)
	return &Collector{node: node, store: store, retention: retention, busy: busy}
}

// Tick samples the cluster time once a second. Old samples are thinned out, which can only keep versions longer.
func (c *Collector) Tick() {
	now := c.node.Clock.Now()
	wall := c.node.Clock.Wall()
	if len(c.history) > 0 && c.jumps(c.wall.reading+clock.Revisions(now.Sub(c.wall.at)), wall) {
		c.steppedAt = now
	}
	c.wall = sample{now, wall}
	if n := len(c.history); n > 0 && now.Sub(c.history[n-1].at) < time.Second {
		return
	}
	c.history = append(c.history, sample{now, c.node.Clock.Reading()})
	if len(c.history) < maxSamples {
		return
	}
	spacing, kept := c.retention/64, c.history[:1]
	for _, s := range c.history[1:] {
		switch age := now.Sub(s.at); {
		case age > c.retention:
			kept[0] = s
		case age < 2*MinHistory || s.at.Sub(kept[len(kept)-1].at) > spacing:
			kept = append(kept, s)
		}
	}
	c.history = kept
	invariant.Check(len(kept) < maxSamples, "thinning has left the history of revisions as long as it was")
}

// readingAgo returns what the cluster time was at least d ago. That is measured on the monotonic clock, so that a jump
// of the cluster time costs no history.
func (c *Collector) readingAgo(d time.Duration) kv.Revision {
	if d == 0 {
		return c.node.Clock.Reading()
	}
	i := sort.Search(len(c.history), func(i int) bool { return c.node.Clock.Since(c.history[i].at) < d })
	if i == 0 {
		return 0
	}
	return c.history[i-1].reading
}

// thresholdAt returns the GC threshold nearest to the one wanted that a state allows. It never passes the last
// write, so the revision of that stays readable however long the group is idle.
func thresholdAt(state *group.State, wanted kv.Revision) kv.Revision {
	return max(state.GCThreshold, min(wanted, state.Resolved(), state.LastWrite))
}

// Threshold returns the GC threshold that would leave a replica only so much history, whatever is retained.
func (c *Collector) Threshold(state *group.State, history time.Duration) kv.Revision {
	return thresholdAt(state, c.readingAgo(history))
}

// retainedFrom returns the oldest revision that is within the retention. It goes by the cluster's clock, which a node
// that has just joined knows too, unless that has jumped ahead: as this node saw, or as a peer did before this booted.
func (c *Collector) retainedFrom() kv.Revision {
	from, _ := c.BeforeJump()
	from = cmp.Or(from, c.node.Clock.Reading()-clock.Revisions(c.age()))
	if _, presumed := c.Unwatched(); presumed != 0 {
		from = min(from, max(presumed-clock.Revisions(c.age()), c.Expired()))
	}
	if c.told.reading != 0 && (len(c.history) == 0 || c.node.Clock.Since(c.history[0].at) < c.age()) {
		return min(from, c.toldNow())
	}
	return from
}

// age is the retention, less what a revision may seem younger by for being stamped ahead of the clock.
func (c *Collector) age() time.Duration { return c.retention - 2*clock.MaxLead }

// Hear takes in a peer's BeforeJump. That is never passed on, since each trip makes it a little older.
func (c *Collector) Hear(from kv.Revision) {
	if from != 0 && (c.told.reading == 0 || from < c.toldNow()) {
		c.told = sample{c.node.Clock.Now(), from}
	}
}

func (c *Collector) toldNow() kv.Revision {
	return c.told.reading + clock.Revisions(c.node.Clock.Since(c.told.at))
}

// BeforeJump returns the oldest revision that is within the retention, if this node has seen the cluster time jump ahead
// since then. Otherwise it returns zero. A node that was down cannot tell the jump from a long outage, and must be told.
// It also returns how much longer that can matter at most.
func (c *Collector) BeforeJump() (from kv.Revision, lasts time.Duration) {
	if from = c.seenBeforeJump(); from != 0 {
		lasts = c.age()
	}
	if left := c.recalledUntil.Sub(c.node.Clock.Now()); c.recalled.reading != 0 && left > 0 {
		recalled := c.recalled.reading + clock.Revisions(c.node.Clock.Since(c.recalled.at))
		return min(recalled, cmp.Or(from, recalled)), max(lasts, left)
	}
	return from, lasts
}

// Recall takes in the last BeforeJump of an earlier boot. The time for which the node was down is not known, and is
// taken to be none.
func (c *Collector) Recall(from kv.Revision, lasts time.Duration) {
	now := c.node.Clock.Now()
	c.recalled, c.recalledUntil = sample{now, from}, now.Add(min(lasts, c.age()))
}

// Resume takes in the cluster time as the last boot left it, which is zero if there was none.
func (c *Collector) Resume(stoppedAt kv.Revision) {
	c.stoppedAt, c.watchedSince = stoppedAt, c.node.Clock.Now()
}

// Unwatched reports an outage through which no node is known to have run. Nothing tells that from a jump of the cluster
// time, so it is taken to have lasted for no time. It returns the cluster time before the outage, and what that would be
// by now. Both are zero if there is no such outage, or once a node has run for a whole retention.
func (c *Collector) Unwatched() (stoppedAt, presumed kv.Revision) {
	watched := c.node.Clock.Since(c.watchedSince)
	if presumed = c.stoppedAt + clock.Revisions(watched); c.stoppedAt == 0 || watched >= c.age() || !c.jumps(presumed, c.node.Clock.Reading()) {
		return 0, 0
	}
	return c.stoppedAt, presumed
}

// Watched returns for how long this node would have seen a jump.
func (c *Collector) Watched() time.Duration {
	if len(c.history) == 0 {
		return 0
	}
	return c.node.Clock.Since(c.history[0].at)
}

// HearOutage takes in a peer's Watched, and the start of its Unwatched. A new node has no other knowledge of that.
func (c *Collector) HearOutage(watched time.Duration, stoppedAt kv.Revision) {
	c.stoppedAt = cmp.Or(c.stoppedAt, stoppedAt)
	c.watchedSince = min(c.watchedSince, c.node.Clock.Now().Add(-watched))
}

// Expired returns a revision that was the cluster time at least a retention ago, or zero if none is known. Some node has
// measured that on its monotonic clock, so it holds whatever has jumped. No replica has collected a later one for its age.
func (c *Collector) Expired() kv.Revision {
	if seen := c.readingAgo(c.retention); seen != 0 || c.expired.reading == 0 {
		return seen
	}
	return c.expired.reading + clock.Revisions(c.node.Clock.Since(c.expired.at))
}

// HearExpired takes in the Expired of a peer, or of an earlier boot.
func (c *Collector) HearExpired(rev kv.Revision) {
	if rev > c.Expired() {
		c.expired = sample{c.node.Clock.Now(), rev}
	}
}

func (c *Collector) seenBeforeJump() kv.Revision {
	if len(c.history) == 0 {
		return 0
	}
	age, first := c.age(), c.history[0]
	from := c.node.Clock.Reading() - clock.Revisions(age)
	seen := first.reading - clock.Revisions(age-c.node.Clock.Since(first.at))
	if c.node.Clock.Since(first.at) >= age {
		seen = c.readingAgo(age)
	}
	// The cluster time follows a step of the wall clocks only once a majority is up, by when this node may have restarted.
	if c.jumps(seen, from) || c.steppedAt != 0 && c.node.Clock.Since(c.steppedAt) < age {
		return max(seen, 1)
	}
	return 0
}

// jumps reports whether a time is further ahead of the one expected than drift and the spacing of samples explain.
func (c *Collector) jumps(expected, actual kv.Revision) bool {
	return actual-expected > clock.Revisions(c.retention/16+time.Second)
}

// Retains reports whether reads at a revision are still promised an answer.
func (c *Collector) Retains(rev kv.Revision) bool {
	return rev >= c.node.Peers.Membership().LowerToPins(c.retainedFrom(), c.node.Clock.Reading())
}

// Oldest returns a revision a little below any that Retains accepts.
func (c *Collector) Oldest() kv.Revision {
	return c.node.Peers.Membership().LowerToPins(c.retainedFrom()-clock.Revisions(2*clock.MaxLead), c.node.Clock.Reading())
}

// LacksHistory reports whether a replica has come from a snapshot without some versions that are still retained, and
// has yet to get them onto its disk.
func (c *Collector) LacksHistory(state *group.State) bool {
	from := c.node.DurableFrom(state.Span, state.GCThreshold)
	return from > state.Compacted && c.Retains(from-1)
}

// Sweeping reports whether a sweep is under way over any of some keys, which must not be replaced meanwhile.
func (c *Collector) Sweeping(set keys.Set) bool { return set.Touches(c.sweeping) }

// Visit starts a sweep of a replica if one is due, and the collector is free. If that may drop versions, it reports
// true, and has usually raised the state's GC threshold. The host must then save the state before it starts the task, because after
// a crash the log is replayed from the saved state over whatever the sweep has left.
func (c *Collector) Visit(state *group.State, s *Size, leads bool) (save bool) {
	if !c.sweeping.Empty() || c.node.Clock.Now() < c.pausedUntil {
		return false
	}
	full := c.node.Peers.Disk(c.node.Self).Full
	compacted := min(state.Compacted, c.readingAgo(MinHistory))
	expired := c.node.Peers.Membership().LowerToPins(c.readingAgo(c.retention), c.node.Clock.Reading())
	threshold := thresholdAt(state, max(expired, compacted))
	collect := threshold > state.GCThreshold && (state.LastWrite > state.GCThreshold || state.Kept != nil) &&
		(c.worthwhile(s, full) || s.collectedAt == 0 || compacted > state.GCThreshold)
	// Every replica needs its size once, to know what moving it would cost. The leader must keep up, to split it.
	measure := !s.measured || leads && s.written > max(minGrowth, s.usage.TotalBytes/4)
	// Versions below the threshold, which were kept or partly fetched, must go even if it cannot rise.
	outlived := (state.Kept != nil || s.fetching) && max(expired, compacted) >= state.GCThreshold && !c.LacksHistory(state)
	if !collect && !outlived && !measure && (!full || s.reclaimed) {
		return false
	}
	sweep := c.store.Collect
	switch {
	case collect:
		invariant.Check(threshold <= state.Resolved(), "garbage collection would pass the resolved revision")
		if s.collectedAt == 0 && threshold >= state.LastWrite {
			// The disk may have been full before a crash, and no later write will have what is dropped compacted.
			sweep = c.store.CollectAgain
		}
		state.GCThreshold, state.Kept, s.collectedAt = threshold, nil, c.node.Clock.Now()
	case outlived, !s.measured && state.Kept == nil:
		// A crash may have cut the last sweep short, or a merge have brought keys that had a lower threshold. It cannot be
		// raised again until the group is written to.
		threshold, sweep, state.Kept = min(state.GCThreshold, state.Resolved()), c.store.CollectAgain, nil
	default:
		threshold = 0 // which only measures
	}
	s.garbage += s.written
	if s.deleted {
		s.garbage = max(s.garbage, s.usage.TotalBytes+s.written) // until the sweep has measured it
	}
	s.written, s.deleted, s.reclaimed = 0, false, full
	s.fetching = s.fetching && threshold == 0
	span := state.Span
	c.sweep(state, s, func() (mvcc.Usage, error) { return sweep(span, threshold) })
	return threshold > 0
}

// worthwhile reports whether a group may have enough garbage to pay for a sweep, which reads all of it.
func (c *Collector) worthwhile(s *Size, full bool) bool {
	switch idle, garbage := c.node.Clock.Since(s.collectedAt), s.garbage+s.written; {
	case full && (s.deleted || garbage > 0), garbage > s.usage.TotalBytes/16:
		return idle > c.retention/4
	case s.deleted:
		return idle > c.retention
	default:
		return idle > 10*c.retention
	}
}

func (c *Collector) sweep(state *group.State, s *Size, sweep func() (mvcc.Usage, error)) {
	span, began := state.Span, c.node.Clock.Now()
	c.sweeping = span
	var usage mvcc.Usage
	c.Effects.Go(func() (err error) {
		usage, err = sweep()
		return err
	}, func() {
		pause := float64(c.node.Clock.Since(began)) * (1 + busiestPause*c.busy())
		c.sweeping, c.pausedUntil = keys.Span{}, c.node.Clock.Now().Add(time.Duration(pause))
		if state.Span == span { // or else it has split or merged meanwhile
			s.usage, s.measured = usage, true
			s.bounded, s.bound = true, usage.TotalBytes+s.written
			s.garbage = min(s.garbage, usage.TotalBytes-usage.LiveBytes)
		}
	})
}
