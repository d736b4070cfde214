package upkeep

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/effect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// DefaultSegmentBytes is how much log is written between checkpoints.
const DefaultSegmentBytes = 128 << 20

const (
	defaultLogBytes = 192 << 20
	// checkpointRows bounds the work of a restart, since a segment may hold millions of small puts. Each that is replayed may
	// need a search of the store, which takes up to 20 µs.
	checkpointRows = 200_000
	// maxBehindHistory bounds the log that is kept outside the budget for the sake of the history in a snapshot.
	maxBehindHistory = 128 << 20
	// maxBehindData bounds it for the sake of the data. Only a group that cannot be split is sent as a larger snapshot.
	maxBehindData = 768 << 20
	// minSpared bytes of log are kept behind a snapshot that is on its way, however short memory is.
	minSpared = 256 << 10
	// A log is worth sending unless it is this many bytes more than a snapshot, or the fewer over a thin link.
	minForgone, minForgoneThin = 4 << 20, 512 << 10
	// checkpointWhileFull is how often a node whose disk is full has its store flush. Only that frees what has
	// been dropped, and with writes refused, nothing else would bring it about.
	checkpointWhileFull = 5 * time.Second
)

// Progress is what a LogKeeper reads of a replica.
type Progress interface {
	State() *group.State
	Log() *raftlog.Log
	Leads() bool
	// Holds reports whether a leader knows a node's log to have an entry.
	Holds(id plan.NodeID, index uint64) bool
	// Lag reports, among other things, whether a leader finds that a node keeps up.
	Lag(plan.NodeID) (time.Duration, bool)
	// Owed reports, among other things, whether a leader's log can bring a follower up to date.
	Owed(plan.NodeID) (bytes int, fromLog bool)
	// MayBeLean reports whether a leader's follower may be sent a snapshot without history.
	MayBeLean(plan.NodeID) bool
}

// A Replica is a local replica, with its size.
type Replica struct {
	Progress
	Size *Size
}

// Snapshots is what a LogKeeper asks about the snapshots of this node's groups that are on their way to others.
type Snapshots interface {
	// Sending reports whether this node is sending one.
	Sending(plan.GroupID) bool
	// Offering reports whether it has offered one, and awaits the answer.
	Offering(plan.GroupID) bool
	// Delegated reports whether it has asked another node to send one.
	Delegated(plan.GroupID) bool
	// Deliveries yields those that it is sending, oldest first.
	Deliveries() iter.Seq[snapshot.Delivery]
}

// A LogKeeper bounds the log file by checkpoints, and the logs in memory by giving up on followers that lag.
// Those then catch up by snapshot.
type LogKeeper struct {
	Node      *env.Node
	Logs      *raftlog.Writer
	Store     *mvcc.Store
	Snapshots Snapshots
	// SegmentBytes is how much log is written between checkpoints, and LogBytes how much is kept in memory.
	// Zero gives the defaults.
	SegmentBytes, LogBytes int

	// Requested makes one checkpoint due, however little has been written.
	Requested bool

	// Effects is for the host to drain.
	Effects effect.Queue

	favoured       snapshot.Delivery // whose group's log is outside the budget
	checkpointing  bool
	checkpointedAt clock.Instant
	rowsThen       int64 // how many the store had been given at that time
}

// CheckpointDue reports whether the host should give the store every replica's state, and then call Checkpoint.
func (k *LogKeeper) CheckpointDue() bool {
	full := k.Node.Peers.Disk(k.Node.Self).Full && k.Node.Clock.Since(k.checkpointedAt) > checkpointWhileFull
	long := k.Logs.SegmentBytes() > cmp.Or(k.SegmentBytes, DefaultSegmentBytes) || k.Store.RowsWritten()-k.rowsThen > checkpointRows
	return !k.checkpointing && (full || k.Requested || long)
}

// Checkpoint lets the log file forget what has been applied. The store keeps no log of its own, so
// the old segments can go only once it has flushed.
func (k *LogKeeper) Checkpoint() {
	invariant.Check(!k.checkpointing, "two checkpoints are under way")
	k.checkpointing, k.checkpointedAt = true, k.Node.Clock.Now()
	k.Requested, k.rowsThen = false, k.Store.RowsWritten()
	k.Logs.Rotate()
	k.Logs.AfterSync(func() {
		k.Effects.Go(k.Store.FlushGently, func() {
			k.Logs.Retire()
			k.Logs.AfterSync(func() { k.checkpointing = false })
		})
	})
}

func (k *LogKeeper) budget() int { return cmp.Or(k.LogBytes, defaultLogBytes) }

// OverBudget reports whether the logs in memory are so large that Shed may have something to do.
func (k *LogKeeper) OverBudget() bool { return k.Logs.Bytes() > k.budget() }

// Shed yields the groups whose logs should be trimmed at once, longest first, until the rest are well within
// the budget. It is given all the node's replicas, and reorders them.
func (k *LogKeeper) Shed(replicas []Replica) iter.Seq[plan.GroupID] {
	return func(yield func(plan.GroupID) bool) {
		favoured, exempt := k.favour(replicas)
		if k.Logs.Bytes()-exempt <= k.budget() {
			return
		}
		slices.SortStableFunc(replicas, func(a, b Replica) int { return b.Log().Bytes() - a.Log().Bytes() })
		for _, r := range replicas {
			if k.Logs.Bytes()-exempt < k.budget()*3/4 {
				return
			}
			// A snapshot is of no use without the entries that follow it.
			id := r.State().ID
			awaited := k.Snapshots.Sending(id) || k.Snapshots.Delegated(id)
			spared := awaited && r.Log().Bytes() <= max(k.budget()/4, minSpared)
			spared = spared || k.Snapshots.Offering(id) && r.Log().Bytes() <= minSpared
			// In a dispute no snapshot may replace a follower, and the log takes no writes.
			spared = spared || r.State().InDispute(k.Node.Self)
			if id != favoured && !spared && !yield(id) {
				return
			}
		}
	}
}

// favour returns the one group, if any, whose log is outside the budget, and the size of that log.
//
// A follower can catch up only over a link that is quicker than its group's writes, and then less is written during
// its snapshot than the snapshot holds. So with that much log for one at a time, every follower that can catch up does.
func (k *LogKeeper) favour(replicas []Replica) (id plan.GroupID, bytes int) {
	for _, d := range slices.AppendSeq([]snapshot.Delivery{k.favoured}, k.Snapshots.Deliveries()) {
		i := slices.IndexFunc(replicas, func(r Replica) bool { return r.State().ID == d.Group })
		if i >= 0 && k.catchingUp(replicas[i], d) {
			k.favoured = d
			return d.Group, replicas[i].Log().Bytes()
		}
	}
	k.favoured = snapshot.Delivery{}
	return 0, 0
}

// catchingUp reports whether the receiver of a snapshot can still catch up by that and the leader's log.
func (k *LogKeeper) catchingUp(leader Replica, d snapshot.Delivery) bool {
	log := leader.Log()
	if !leader.Leads() || !k.Node.Peers.Health(d.To).Alive() || int64(log.Bytes()) > leader.Size.maxLogBehind(d.Full) {
		return false
	}
	if leader.Holds(d.To, max(d.Index, log.Base().Index)) {
		// The writes that were slowed for it now come in a burst, so it may be near in time and far behind in bytes.
		_, caughtUp := leader.Lag(d.To)
		return !caughtUp || !leader.Holds(d.To, log.Sheddable(leader.State().Applied.Index))
	}
	return log.Base().Index <= d.Index && k.Snapshots.Sending(d.Group)
}

// maxLogBehind returns how much log a leader keeps while a full or a lean snapshot is on its way. It may be twice the
// snapshot, because an entry takes more room in memory than its keys do there.
func (s *Size) maxLogBehind(full bool) int64 {
	data := min(2*s.usage.LiveBytes, maxBehindData)
	if full {
		return max(data, min(2*s.Usage().TotalBytes, maxBehindHistory))
	}
	return data
}

// SnapshotToLog returns how many times larger a full snapshot is than the most log that is kept behind it.
func (s *Size) SnapshotToLog() float64 {
	return float64(s.Usage().TotalBytes) / float64(max(s.maxLogBehind(true), 1))
}

// Outweighs reports whether a replica's log has become dearer to send than a fresh snapshot. The host then gives up
// the log, and any snapshot that it follows, of which the last entry is returned. However long a flood of writes
// lasts, a learner then has only the data to catch up on. A voter's snapshot has the history too, so its log is given up
// only if much of that has expired.
func (k *LogKeeper) Outweighs(r Replica) (after uint64, outweighs bool) {
	id, log, usage := r.State().ID, r.Log(), r.Size.usage
	overwritten := r.Size.measured && usage.TotalBytes > usage.LiveBytes*5/4 // or else the log is the data
	if log.Bytes() < minForgoneThin || !overwritten || !r.Leads() && !k.Snapshots.Sending(id) {
		return 0, false
	}
	margin := int64(minForgone)
	if slices.ContainsFunc(r.State().Plan.Replicas, k.Node.Links.Full) {
		margin = minForgoneThin
	}
	size := usage.LiveBytes
	if k.sparesFullSnapshot(r) {
		size = r.Size.Usage().TotalBytes
	}
	after, saved := log.Base().Index, size // what the log saves sending
	for d := range k.Snapshots.Deliveries() {
		if d.Group == id && d.Full {
			return 0, false // the next would have all that this one has, and the log's writes too
		}
	}
	for d := range k.Snapshots.Deliveries() {
		if d.Group == id {
			after, saved = max(after, d.Index), min(size, d.Bytes)
			break
		}
	}
	last := log.Last().Index
	owed := float64(log.Bytes()) * float64(last-after) / float64(last-log.Base().Index)
	return after, int64(owed) > saved+max(size/8, margin) && !k.Snapshots.Delegated(id)
}

// sparesFullSnapshot reports whether a leader's log is kept for a follower that lags, and may not be sent a lean snapshot.
func (k *LogKeeper) sparesFullSnapshot(r Replica) bool {
	return r.Leads() && slices.ContainsFunc(r.State().Plan.Replicas, func(id plan.NodeID) bool {
		_, keepsUp := r.Lag(id)
		_, fromLog := r.Owed(id)
		return !keepsUp && fromLog && !r.MayBeLean(id)
	})
}
