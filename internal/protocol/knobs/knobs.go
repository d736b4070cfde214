// Package knobs holds those bounds and timeouts of the protocol that tests vary.
//
// Production always runs with Default, and only `chaos` gives real nodes a ReadLag or a MinPieceBytes.
// A small cluster never fills a window of 256 or a queue of 20,000,
// so the code behind such a bound would go untested; each seed of the simulation draws its own small
// values instead (lab/sim/knobs.go). No value here may bear on safety: a bad one costs time, never a
// right answer. Values that safety does rest on, such as a lease's term, are constants in their packages.
package knobs

import "time"

// Knobs are read each time they are needed, so the goroutine that runs a host may change them between iterations.
type Knobs struct {
	// Admission control.

	// MaxOpen bounds the transactions that a node coordinates at once.
	MaxOpen int
	// MaxAdmissionQueue bounds the reads, and the writes, that wait for a node's loop: about a second of work.
	MaxAdmissionQueue int
	// MaxRequests bounds the requests that wait at one replica.
	MaxRequests int
	// MaxTailEntries bounds the entries that a leader has proposed and not yet applied.
	MaxTailEntries int
	// No prepare joins a queue of ShedBehind in which one has waited for ShedAfter. A failure alone can
	// make the wait as long, but on keys that can carry their load it does not make the queue so.
	ShedBehind int
	ShedAfter  time.Duration
	// Headroom is the cost that a node may have running beyond what its recent goodput has earned, in requests to one group.
	Headroom int
	// LeastBatchRate is the cost of the batch work that a node starts in a second, however busy the cluster is.
	LeastBatchRate float64

	// Threads.

	// A busy node gives a step one thread for each WorkPerThread of its replicas, inputs and entries, which take a few
	// microseconds each.
	WorkPerThread int

	// Routing.

	// Window bounds one job's parts in flight. It is at least 2.
	Window int
	// A part that has had no answer for ResendAfter is sent again, and then ever more seldom. The replica
	// that has it retries by itself, so this is only for messages that were lost.
	ResendAfter time.Duration
	// A request that has got nowhere at a replica for RestartAfter is started again, and then ever more seldom.
	RestartAfter time.Duration
	// A replica drops a request after RequestLifetime. By then its sender has sent it again, or given up.
	RequestLifetime time.Duration
	// MaxHops bounds how often replicas pass a request on.
	MaxHops int
	// MaxDescriptors bounds one answer about where keys are.
	MaxDescriptors int

	// Transactions.

	// Timeout is how long a transaction is tried for.
	Timeout time.Duration
	// One that takes SlowRequest is logged, unless that is zero.
	SlowRequest time.Duration
	// MaxWidth bounds the groups of a transaction that writes. Its locks last until its last group has
	// prepared, so it asks PrepareWindow of them at once, which is all of them unless groups have just split.
	MaxWidth, PrepareWindow int
	// Over at most MaxListings groups, each prepare record lists all the transaction's keys, so whoever meets a lock can ask
	// the other groups at once. Over more, only one record does (see group.Home, and journal/one-key-list.md).
	MaxListings int
	// A lock that has outlived its coordinator's round trips by AbandonedAfter is taken for abandoned, or by
	// NeglectedAfter if the coordinator is known to be alive. A wrong guess costs the transaction one
	// attempt, and it gets more time on the next.
	AbandonedAfter, NeglectedAfter time.Duration
	// A prepare that has waited WoundAfter for a younger one's lock suspects a deadlock.
	WoundAfter time.Duration
	// A prepare that is LostAfter later than another leader's wire.Await for it is taken for lost.
	LostAfter time.Duration
	// MaxRecoveries bounds the abandoned transactions that one node is finishing at a time.
	MaxRecoveries int
	// MaxEarlyResolutions bounds the transactions that one leader is trying to resolve early.
	MaxEarlyResolutions int
	// OrphansEvery is how often a leader drops the prepare records of coordinators that are gone.
	OrphansEvery time.Duration

	// Reads.

	// The readers of a group that is being written are sent closings every ClosingInterval, or as often as
	// MinClosingInterval if writes would otherwise wait for it.
	ClosingInterval, MinClosingInterval time.Duration
	// MaxRecent bounds the latest writes that a replica remembers, to tell a read whether its keys have just changed.
	MaxRecent int

	// Scans. Their work is counted in the store's steps, of about 0.2 µs or 256 bytes each.

	// An entry whose comparisons take more than CheckSteps is costly, and is checked off the loop.
	CheckSteps int
	// A load of at least IngestBytes goes into the store as a table, off the loop. A smaller one is put key by key.
	IngestBytes int
	// A read that takes more than ShortReadSteps is long, and starts again in a queue of its own.
	ShortReadSteps int

	// Replication.

	// ApplyBudget bounds the entries that a replica applies in one iteration, so that a backlog holds up nothing else.
	ApplyBudget int
	// MaxAppendBytes bounds the entries in one message, and MaxInflightAppends the messages that a
	// follower has not acknowledged.
	MaxAppendBytes, MaxInflightAppends int
	// ReadLag has reads of the present start this far below the cluster time, as if that were so far behind. It gives up
	// what such skew would, which is only the order between unrelated keys.
	// It is off for that reason. Tests turn it on to expose a write that does not wait for its readers, which then gives
	// a stale read each time. See journal/bug-chaos-stale-readers.md.
	ReadLag time.Duration
	// AssumeThin has a bit for each node, by its ID modulo 64, whose link is taken to be thin whatever has been measured.
	// It takes seeds through the code for thin links; how much more they cover was not measured. It is off because it
	// slows a fast link. Only simulations turn it on. See journal/test-changes.md.
	AssumeThin uint64
	// MaxEarlyMessages bounds the messages that are kept for groups which a node does not have yet.
	MaxEarlyMessages int
	// RangeBytes is the size of a range. No smaller group is split for its size, and a larger one is copied in pieces.
	RangeBytes int64
	// A piece is one range, or as many as make MinPieceBytes. Its split, its snapshot and its merge take several round
	// trips and a flush of the store, however little it holds. See journal/ranges.md.
	MinPieceBytes int64
	// ChunkBytes is the size of one piece of a snapshot.
	ChunkBytes int
	// MinOmittedHistory is how many bytes of old versions a group must have for a snapshot over a thin link to leave them out.
	MinOmittedHistory int
	// MaxSnapshots bounds the snapshots that a node sends at once, and those that it receives. Pinned groups have as
	// many again. It is at least 2.
	MaxSnapshots int

	// Feeds of changes.

	// FeedPageBytes bounds the events that a source reads or sends at once.
	FeedPageBytes int
	// FeedBacklogBytes bounds a source's notes of the changes that it has yet to send.
	FeedBacklogBytes int
	// FeedHeldBytes bounds the events that a subscriber holds back.
	FeedHeldBytes int
	// FeedRevisionBytes bounds the events of one revision in a feed. More end the feed, as if that had been compacted.
	FeedRevisionBytes int
}

// DefaultTimeout is the Timeout of production. Old versions are kept for longer than this in any case.
const DefaultTimeout = 8 * time.Second

// DefaultSlowRequest is the SlowRequest of a node without --slow-request. It is over any that waits only for distance.
const DefaultSlowRequest = time.Second

// DefaultRangeBytes is the RangeBytes of a node without --max-range-bytes.
const DefaultRangeBytes = 192 << 20

// PieceBytes returns about how much of a large group one snapshot carries.
func (k *Knobs) PieceBytes() int64 { return max(k.RangeBytes, k.MinPieceBytes) }

// Default returns the values of production.
func Default() Knobs {
	return Knobs{
		MaxOpen:           24_000,
		MaxAdmissionQueue: 32_768,
		MaxRequests:       20_000,
		MaxTailEntries:    20_000,
		ShedBehind:        32,
		ShedAfter:         2500 * time.Millisecond,
		Headroom:          2048,
		LeastBatchRate:    100,

		WorkPerThread: 48,

		Window:          256,
		ResendAfter:     900 * time.Millisecond,
		RestartAfter:    600 * time.Millisecond,
		RequestLifetime: 5 * time.Second,
		MaxHops:         4,
		MaxDescriptors:  256,

		Timeout:             DefaultTimeout,
		SlowRequest:         DefaultSlowRequest,
		MaxWidth:            5000,
		PrepareWindow:       8192,
		MaxListings:         12,
		AbandonedAfter:      450 * time.Millisecond,
		NeglectedAfter:      2500 * time.Millisecond,
		WoundAfter:          100 * time.Millisecond,
		LostAfter:           300 * time.Millisecond,
		MaxRecoveries:       4096,
		MaxEarlyResolutions: 16384,
		OrphansEvery:        5 * time.Second,

		ClosingInterval:    25 * time.Millisecond,
		MinClosingInterval: 5 * time.Millisecond,
		MaxRecent:          8192,

		CheckSteps:     1 << 12,
		IngestBytes:    256 << 10,
		ShortReadSteps: 1 << 13,

		ApplyBudget:        256,
		MaxAppendBytes:     256 << 10,
		MaxInflightAppends: 4096,
		MaxEarlyMessages:   512,
		RangeBytes:         DefaultRangeBytes,
		MinPieceBytes:      16 << 20,
		ChunkBytes:         256 << 10,
		MinOmittedHistory:  1 << 20,
		MaxSnapshots:       6,

		FeedPageBytes:     1 << 20,
		FeedBacklogBytes:  24 << 20,
		FeedHeldBytes:     72 << 20,
		FeedRevisionBytes: 36 << 20,
	}
}
