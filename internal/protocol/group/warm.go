package group

import "github.com/shapeshift-kv/shapeshift/internal/base/prefetch"

// Warm starts loading what Outcome will search for a request.
func (s *State) Warm(id RequestID) {
	if i, found := s.txns.find(id.Node); found {
		sender := s.txns.senders[i]
		prefetch.Load(prefetch.Slice(sender.writes[:min(len(sender.writes), 2)]))
		prefetch.Load(prefetch.Slice(sender.writes[max(len(sender.writes)-4, 0):]), prefetch.Slice(sender.numbers), prefetch.Slice(sender.records))
	}
}

// AppendRecords appends a request's prepare records, without fetching them.
func (s *State) AppendRecords(records []*PrepareRecord, id RequestID) []*PrepareRecord {
	return append(records, s.txns.recordsOn(id)...)
}

// WarmLocks starts loading what it takes to resolve some locks. Each pass follows one more pointer of them all, so that
// their cache misses overlap.
func WarmLocks(locks []*PrepareRecord) {
	for _, lock := range locks {
		prefetch.Load(prefetch.Of(lock))
	}
	for _, lock := range locks {
		if lock.locked() {
			const opBytes = 128 // see kv.Single
			prefetch.Load(prefetch.Of(lock.txn).WithSuffix(opBytes), prefetch.Slice(lock.Keys))
		}
	}
	for _, lock := range locks {
		if lock.locked() && len(lock.txn.Then) > 0 {
			prefetch.Load(prefetch.String(lock.txn.Then[0].Span.End), prefetch.Slice(lock.txn.Then[0].Value))
		}
	}
}
