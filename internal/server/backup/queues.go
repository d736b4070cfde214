package backup

import (
	"bytes"
	"hash/fnv"
	"strconv"
)

// A lock or an election is a queue of keys named NAME/LEASE, and the one that was created first holds it. The backup of an
// early release lacks that order. The queue's leases are then not brought back, and its keys get new ones, which nobody renews.
// Otherwise a waiter could be told that it holds the lock, while the old holder kept its lease alive.

// A bid is a key that is in a queue.
type bid struct {
	Queue   uint64 // a hash of its name
	Lease   int64
	Undated bool // the backup does not say when it was created
}

// queue returns the name of a record's, or nil.
func (r record) queue() []byte {
	name := r.key[:bytes.LastIndexByte(r.key, '/')+1]
	if r.lease == 0 || len(name) == 0 || string(r.key[len(name):]) != strconv.FormatInt(r.lease, 16) {
		return nil
	}
	return name
}

func bidsOf(p page) (bids []bid) {
	for _, r := range p {
		if name := r.queue(); name != nil {
			hash := fnv.New64a()
			hash.Write(name)
			bids = append(bids, bid{hash.Sum64(), r.lease, r.created == 0})
		}
	}
	return bids
}

// rivals returns the leases in the queues whose order is lost.
func (r *restore) rivals() map[int64]bool {
	lengths, undated := make(map[uint64]int), make(map[uint64]bool)
	for _, page := range r.pages {
		for _, b := range page.Bids {
			lengths[b.Queue], undated[b.Queue] = lengths[b.Queue]+1, undated[b.Queue] || b.Undated
		}
	}
	leases := make(map[int64]bool)
	for _, page := range r.pages {
		for _, b := range page.Bids {
			if lengths[b.Queue] > 1 && undated[b.Queue] {
				leases[b.Lease] = true
			}
		}
	}
	return leases
}
