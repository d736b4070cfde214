package upkeep

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
)

// This file decides how much log is kept for followers that lag. A follower catches up from the log unless that outweighs the
// snapshot which it would be sent, or the disk needs the room. The log behind a snapshot is kept whatever it weighs. What
// does not fit in memory goes to the archive. See journal/log-archive.md.

const (
	defaultLogBytes = 192 << 20
	// minSpared bytes of log are kept behind a snapshot that is on its way, however short memory and the disk are.
	minSpared = 256 << 10
	// minArchived bytes of entries are worth a file.
	minArchived = 4 << 10
	// A log is worth sending unless it is this many bytes more than a snapshot, or the fewer over a thin link.
	minForgone, minForgoneThin = 4 << 20, 512 << 10
	// A snapshot takes about this many round trips besides the time for its bytes, and the log grows meanwhile.
	snapshotTrips = 4
)

// Progress is what a LogKeeper reads of a replica.
type Progress interface {
	State() *group.State
	Log() *raftlog.Log
	Leads() bool
	// NeedsAfter returns the entry after which a follower may need a leader's log, and whether it is only a moment behind.
	NeedsAfter(plan.NodeID) (index uint64, near bool)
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

func (k *LogKeeper) budget() int { return cmp.Or(k.LogBytes, defaultLogBytes) }

// PageMemory returns how much memory the archive may use for reading.
func (k *LogKeeper) PageMemory() int { return k.budget() / 8 }

// MaxUnapplied returns how many bytes of entries the node may have yet to apply, before it asks to be sent fewer old ones.
func (k *LogKeeper) MaxUnapplied() int { return max(k.budget()/4, minSpared) }

// allowance returns how large the archive may be. It takes no more than it leaves above the disk's reserve, and nothing
// while the node lacks room for a replica. A snapshot can replace it, and nothing can replace a hold's history, so it is
// gone before the disk is tight for any hold.
func (k *LogKeeper) allowance() int64 {
	switch disk := k.Node.Peers.Disk(k.Node.Self); {
	case disk.Full || disk.LowSpace:
		return 0
	case disk.AfterCopies.Total == 0:
		return math.MaxInt64 // its size is not known
	case len(k.Node.Peers.Membership().Holds) > 0:
		return max(disk.AfterCopies.Free-disk.AfterCopies.Reserve()-tightRoom(disk.AfterCopies), 0)
	default:
		return max(disk.AfterCopies.Free-disk.AfterCopies.Reserve(), 0)
	}
}

// OverBudget reports whether the logs are so large that Shed may have something to do.
func (k *LogKeeper) OverBudget() bool {
	return k.Logs.Bytes() > k.budget() || k.Logs.Archive.Bytes() > k.allowance()
}

// Shed brings the logs within their shares of the disk and of memory, longest first. It archives what it can, and yields
// the groups whose logs must be trimmed and staged at once, and how far. It is given all the node's replicas, and reorders them.
func (k *LogKeeper) Shed(replicas []Replica) iter.Seq2[plan.GroupID, uint64] {
	return func(yield func(plan.GroupID, uint64) bool) {
		if k.shedArchive(replicas, yield) && k.Logs.Bytes() > k.budget() {
			k.shedMemory(replicas, yield)
		}
	}
}

// shedArchive gives up the logs behind snapshots last.
func (k *LogKeeper) shedArchive(replicas []Replica, yield func(plan.GroupID, uint64) bool) bool {
	allowance := k.allowance()
	if k.Logs.Archive.Bytes() <= allowance {
		return true
	}
	slices.SortStableFunc(replicas, func(a, b Replica) int { return cmp.Compare(b.Log().ArchivedBytes(), a.Log().ArchivedBytes()) })
	for _, awaited := range []bool{false, true} {
		for _, r := range replicas {
			if k.Logs.Archive.Bytes() <= allowance || r.Log().ArchivedBytes() == 0 {
				break
			}
			if k.awaited(r) == awaited && !yield(r.State().ID, r.Log().MemoryBase()) {
				return false
			}
		}
	}
	return true
}

func (k *LogKeeper) shedMemory(replicas []Replica, yield func(plan.GroupID, uint64) bool) {
	archive, allowance := &k.Logs.Archive, k.allowance()
	if archive.Writing() && appliedBytes(replicas)-archive.Leaving() <= max(k.budget()*3/2, minSpared) {
		return // beyond that, the disk is slower than the writes
	}
	slices.SortStableFunc(replicas, func(a, b Replica) int { return b.Log().Bytes() - a.Log().Bytes() })
	for _, r := range replicas {
		if k.Logs.Bytes()-archive.Leaving() < k.budget()*3/4 {
			return
		}
		log := r.Log()
		upTo := log.Sheddable(r.State().Applied.Index)
		switch bytes := log.Bytes() - log.BytesAfter(upTo); {
		case upTo == log.MemoryBase():
		case archive.Takes(log) && archive.Bytes()+int64(bytes) <= allowance && k.worthArchiving(r):
			if bytes >= min(minArchived, k.budget()/64) {
				archive.Add(log, upTo)
			}
		case !k.spared(r) && !yield(r.State().ID, upTo):
			return
		}
	}
}

// appliedBytes returns about how much memory the entries that have been applied take.
func appliedBytes(replicas []Replica) (bytes int) {
	for _, r := range replicas {
		bytes += r.Log().Bytes() - r.Log().BytesAfter(r.State().Applied.Index)
	}
	return bytes
}

// awaited reports whether a snapshot of the replica's group is on its way, which is of no use without the entries that follow it.
func (k *LogKeeper) awaited(r Replica) bool {
	id := r.State().ID
	return k.Snapshots.Sending(id) || k.Snapshots.Delegated(id) || k.Snapshots.Offering(id)
}

// worthArchiving reports false for a log that is nearly all of its snapshot, as in a bulk load, unless a follower is using
// it. The store has those bytes already.
func (k *LogKeeper) worthArchiving(r Replica) bool {
	using := func(id plan.NodeID) bool {
		_, keepsUp := r.Lag(id)
		_, fromLog := r.Owed(id)
		return !keepsUp && fromLog && k.Node.Peers.Health(id).Alive()
	}
	return !r.Size.measured || int64(r.Log().DataAfter(0)) < r.Size.Usage().TotalBytes/8*7 || k.awaited(r) ||
		r.Leads() && slices.ContainsFunc(r.State().Plan.Replicas, using)
}

// spared reports whether a log that cannot be archived stays in memory all the same.
func (k *LogKeeper) spared(r Replica) bool {
	// In a dispute no snapshot may replace a follower, and the log takes no writes.
	return k.awaited(r) && r.Log().Bytes() <= max(k.budget()/4, minSpared) || r.State().InDispute(k.Node.Self)
}

// Dispensable returns how far a leader's log may be trimmed, because a snapshot is better for each follower that lacks those
// entries. The other replicas follow suit.
func (k *LogKeeper) Dispensable(r Replica) uint64 {
	state, base := r.State(), r.Log().Base().Index
	if !r.Leads() || r.Log().BytesAfter(base) < minForgoneThin || state.InDispute(k.Node.Self) ||
		k.Snapshots.Delegated(state.ID) || k.Snapshots.Offering(state.ID) { // where such a snapshot ends is not known here
		return base
	}
	upTo, sending := state.Applied.Index, plan.Nodes(nil)
	for d := range k.Snapshots.Deliveries() {
		if d.Group == state.ID {
			upTo, sending = min(upTo, d.Index), sending.With(d.To)
		}
	}
	for _, id := range state.Plan.Replicas {
		switch after, near := r.NeedsAfter(id); {
		case id == k.Node.Self:
		case near:
			upTo = min(upTo, after)
		case sending.Has(id):
		case after < base && !k.Node.Peers.Health(id).Alive(): // if it were alive, an earlier leader might be sending it a snapshot
		case !k.outweighs(r, id, after, k.snapshotBytes(r, id)):
			upTo = min(upTo, after)
		}
	}
	return upTo
}

// snapshotBytes returns about how large a snapshot a leader's follower would be sent.
func (k *LogKeeper) snapshotBytes(r Replica, to plan.NodeID) int64 {
	if k.Node.Links.Full(to) && r.MayBeLean(to) {
		return r.Size.usage.LiveBytes
	}
	return r.Size.Usage().TotalBytes
}

// outweighs reports whether the log after an entry is clearly dearer to send to a node than so many bytes of a snapshot.
func (k *LogKeeper) outweighs(r Replica, to plan.NodeID, after uint64, bytes int64) bool {
	usage := r.Size.usage
	if !r.Size.measured || usage.TotalBytes <= usage.LiveBytes*5/4 {
		return false // the log is the data
	}
	margin, rate := int64(minForgone), r.Size.WriteRate()
	if k.Node.Links.Full(to) {
		margin, rate = minForgoneThin, min(rate, k.Node.Links.Capacity(to))
	}
	meanwhile := int64(rate * (snapshotTrips * k.Node.Peers.RTT(to)).Seconds())
	return int64(r.Log().DataAfter(after)) > bytes+meanwhile+max(bytes/8, usage.LiveBytes/8, margin)
}

// Outrun returns the snapshots from a replica that should be begun again. Only a lean one over a thin link ever should,
// if the group's overwrites are quicker than that link: the next is no larger, and has less log behind it.
func (k *LogKeeper) Outrun(r Replica) (outrun []snapshot.Delivery) {
	for d := range k.Snapshots.Deliveries() {
		if d.Group != r.State().ID {
			continue
		}
		if d.Full || !k.Node.Links.Full(d.To) || !k.outweighs(r, d.To, d.Index, min(r.Size.usage.LiveBytes, d.Bytes)) {
			break
		}
		outrun = append(outrun, d)
	}
	return outrun
}
