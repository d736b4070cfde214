package backup

import (
	"bytes"
	"hash/fnv"
	"strconv"
)

// A lock or an election is a queue of keys named NAME/LEASE, and the one that was created first holds it. A restore may be
// unable to keep that order: the backup lacks it, or the cluster has not been finalized. Two rules then prevent a second holder.
//
//   - No two keys of a queue are created at one revision, or each would find none before it.
//   - The queue's leases are not brought back. Its keys get new ones, which nobody renews. Otherwise a waiter could be told
//     that it holds the lock, while the old holder kept its lease alive.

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

// followers returns the places of the records whose queues have an earlier one in the page. Each must start a batch.
func followers(p page) (places bitmap) {
	seen := make(map[string]bool)
	for i, r := range p {
		if name := r.queue(); seen[string(name)] {
			places = places.with(i)
		} else if name != nil {
			seen[string(name)] = true
		}
	}
	return places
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
			if lengths[b.Queue] > 1 && (undated[b.Queue] || r.order.base == 0) {
				leases[b.Lease] = true
			}
		}
	}
	return leases
}
