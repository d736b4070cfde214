package admission

import (
	"cmp"
	"hash/crc32"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// This file has the rules at a replica.

// ReplicaQueue decides on a new request, given how many are waiting at the replica.
func (g *Gate) ReplicaQueue(waiting int) Verdict {
	return g.refuseIf(waiting >= g.node.knobs.MaxRequests, Backlog)
}

// Forward decides on passing a request of some size to another replica, given the bytes that are queued on its lane.
//
// A request that waits here is sent only once, and delays none of the acknowledgements that share the lane. Its own
// size counts, so as the queue drains the small requests fit first, and a flood of large ones cannot shut them out.
func (g *Gate) Forward(size, queued int, w Wait) Verdict {
	const maxQueued = 2 << 20
	if queued <= max(maxQueued-size, 0) {
		return Admit
	}
	return g.hold(w, g.node.patience(), Link)
}

// ScanQueue decides on a read that needs a worker, given how many wait in the same queue, and how many of those are its
// client's. A client may have as many places as it leaves free.
func (g *Gate) ScanQueue(waiting, own int) Verdict { return g.refuseIf(own >= 8192-waiting, Backlog) }

// ColdQueue decides on a small read that has missed the store's cache, given how many others wait for the disk, and
// how many of those are its client's. A client may have as many places as it leaves free.
func (g *Gate) ColdQueue(waiting, own int) Verdict { return g.refuseIf(own >= 2048-waiting, Backlog) }

// DiskFull decides on a new write that adds data, given how many of the group's replicas have nearly full disks.
func (g *Gate) DiskFull(fullReplicas int) Verdict { return g.refuseIf(fullReplicas > 0, DiskFull) }

// LogBacklog decides on a new write, given the entries that the leader has proposed and not yet applied. Past these
// limits it has more in flight than it can hope to finish in time.
func (g *Gate) LogBacklog(entries, bytes int) Verdict {
	const maxBytes = 64 << 20
	return g.refuseIf(entries > g.node.knobs.MaxTailEntries || bytes > maxBytes, Backlog)
}

// LogDelay decides on the same, given how long the first of those entries has waited, and the time since one was applied.
// A write that joins so long a queue would be done only after its timeout, and so would every write after it.
// As in LockQueue, a queue that does not move at all shows a failure, and not too much work.
func (g *Gate) LogDelay(entries int, longest, sinceApplied time.Duration) Verdict {
	k := g.node.knobs
	return g.refuseIf(entries >= k.ShedBehind && longest > k.Timeout/2 && sinceApplied < longest-k.Timeout/8, Backlog)
}

// StampBacklog decides on a new write, given how much of the node's share of the revisions has been taken in advance.
// Commit wait turns that into latency. Leaders that keep within the share take no more than clock.MaxLead.
func (g *Gate) StampBacklog(taken time.Duration) Verdict {
	return g.refuseIf(taken > clock.MaxLead+100*time.Millisecond, Backlog)
}

// LinkBacklog decides on a new write while entries are queueing for the leader's link. It never admits.
//
// Once logged, a write must cross that link however late it is. Until then it costs the link nothing, can follow the
// leadership to another site, and can be refused. Its patience gives the controller time to relieve the link first.
func (g *Gate) LinkBacklog(w Wait) Verdict { return g.holdAtLeader(w, Link) }

// IsImport reports whether a write of so many bytes and spans is large enough to be subject to Import.
func IsImport(bytes, spans int) bool { return bytes >= 16<<10 && spans > 1 }

// Import decides on a batch of new keys while some replica's link cannot follow the log.
//
// A replica that misses overwrites has only the data to fetch afterwards, however many they were. New keys add to
// that without end, and its site meanwhile reads them over the same link.
//
// A batch that is refused comes back as a new request, at the end of the queue, and could starve. So each has a few
// seconds of every period, chosen by its first key, in which it is admitted whatever the link does.
func (g *Gate) Import(turn uint16, w Wait) Verdict {
	const turnLasts = 3 * time.Second
	if (clock.Duration(g.node.clock.Reading())+time.Duration(turn)*time.Millisecond)%importPeriod < turnLasts {
		return Admit
	}
	return g.holdAtLeader(w, Link)
}

const importPeriod = 45 * time.Second

// ImportTurn returns the turn of a batch with a first key. It is never zero.
func ImportTurn(firstKey string) uint16 {
	const turns = uint32(importPeriod / time.Millisecond)
	return uint16(cmp.Or(crc32.ChecksumIEEE([]byte(firstKey))%turns, turns))
}

// LockQueue decides on a new prepare that would queue for locks, given how many are ahead of it, the longest that one
// of them has waited, and the time since the replica last applied an entry. A queue that has not moved at all shows
// a leader that was cut off, and not too much work.
func (g *Gate) LockQueue(ahead int, longest, sinceApplied time.Duration) Verdict {
	k := g.node.knobs
	return g.refuseIf(ahead >= k.ShedBehind && longest > k.ShedAfter && sinceApplied < k.ShedAfter, Contention)
}

// CostlyInFlight decides on a write whose comparisons must scan, while another is in the log and not yet applied.
// It never admits: entries are applied in order, so every write to the group waits for the scans ahead of it.
func (g *Gate) CostlyInFlight(w Wait) Verdict { return g.holdAtLeader(w, Backlog) }

// SmallCopy is as many bytes as take about as long to copy as any entry does to apply. Such copies are not paced.
const SmallCopy = 4 << 10

// RoomForCopies decides on a write that may copy so many bytes of stored values, given the leader's room for those.
// The room may be taken by copies that are counted twice for a moment, or by a transaction that is about to abort.
// So the disk is said to be full only after a second at this leader, which is all that w counts.
func (g *Gate) RoomForCopies(bytes int, room int64, w Wait) Verdict {
	if g.node.copiedBytes.Load()+int64(bytes) <= room {
		return Admit
	}
	return g.hold(w, time.Second, DiskFull)
}

// Copies decides on the same, given the bytes that the group's unapplied entries may copy. Other writes are paced
// by their own bytes, on their way to the log. These would all be applied at once.
func (g *Gate) Copies(bytes, unapplied int, w Wait) Verdict {
	const maxUnapplied, burst = 32 << 20, 125 * time.Millisecond
	debt := g.node.copies.debt(g.node.clock.Now()) + time.Duration(g.node.spentCopies.Load())
	if bytes <= SmallCopy || unapplied < maxUnapplied && debt <= burst {
		return Admit
	}
	return g.holdAtLeader(w, Backlog)
}

// ChargeCopies charges the node's budget for a write that both of those have admitted. It takes at least a second to
// give out its share of the room, since the replicas' reports of that are some tenths of a second old.
func (g *Gate) ChargeCopies(bytes int, share int64) {
	const bytesPerSecond = 64 << 20
	g.used = true
	g.node.copiedBytes.Add(int64(bytes))
	if bytes > SmallCopy {
		g.node.spentCopies.Add(int64(bytes) * int64(time.Second) / min(max(share, 1), bytesPerSecond))
	}
}
