package ttl

import (
	"encoding/binary"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A restore that is given up, or stops just after it has opened its keys, never starts its leases. So each names its keys before
// it holds any, and the nodes start all held leases once none of those keys is cordoned. To start one too soon at worst makes
// its restore load the keys again.

var (
	// holderTable has a row for each restore, named by the revision at which that began. Its value is a span, as an index row's is.
	holderTable = keys.Leases.Start + "h"
	// graveTable has rows that restores before cluster version 15 needed. They are deleted.
	graveTable = keys.Leases.Start + "g"
)

// lookEvery is about how often some node looks at the holders.
const lookEvery = 5 * time.Second

// Enlist records that leases are to stay held while a key is cordoned, for the restore that began at a revision.
func Enlist(s Store, key string, staked kv.Revision) (err error) {
	span := keys.Point(key)
	if mustHide(s.Membership().Policies, key) {
		if span, err = groupOf(s, key); err != nil {
			return err
		}
	}
	return doAll(s, []kv.Op{put(keys.Point(position(staked).in(holderTable)), codec.Marshal(&span))})
}

// StartAbandoned starts the leases of restores that were given up, until the node stops.
func StartAbandoned(n Node) {
	for n.Sleep(lookEvery * time.Duration(max(len(n.Membership().Members), 1))) {
		_ = startAbandoned(n) // whatever fails waits for the next time
	}
}

func startAbandoned(s Store) error {
	result, err := s.Do(&kv.Txn{Then: []kv.Op{get(keys.Prefix(holderTable)), firstRows(keys.Prefix(graveTable))}})
	switch {
	case err != nil, len(result.Ops[0].Records)+len(result.Ops[1].Records) == 0:
		return err
	case len(result.Ops[0].Records) == 0:
		return doAll(s, []kv.Op{when(absent(keys.Prefix(holderTable)), remove(keys.Prefix(graveTable)))})
	}
	var drops []kv.Op
	for _, row := range result.Ops[0].Records {
		// The read fails while any of the span is cordoned. A restore before cluster version 15 had no cordon, but a key that
		// was created at the row's revision.
		staked := kv.Revision(binary.BigEndian.Uint64([]byte(row.Key[len(holderTable):])))
		find := kv.Op{Query: &kv.Query{KeysOnly: true, MinCreated: staked, MaxCreated: staked}}
		if err := codec.Unmarshal(row.Value, &find.Span); err != nil {
			return err
		}
		if found, err := s.Do(&kv.Txn{Then: []kv.Op{find}}); err != nil || len(found.Ops[0].Records) > 0 {
			return err
		}
		drops = append(drops, remove(keys.Point(row.Key)))
	}
	for after, more := int64(0), true; more; more = after != 0 {
		if after, err = Release(s, after); err != nil {
			return err
		}
	}
	return doAll(s, drops)
}

// Release starts the leases that restores have left held, among a page of those after some ID. It returns the ID to go on
// after, or zero after the last page.
func Release(s Store, after int64) (next int64, err error) {
	return eachTimerless(s, after, func(l Lease) kv.Op { return when(exists(rowOf(l.ID, gateRow)), l.put(timerRow)) })
}

// Discard is Release, but deletes those leases, and the sealed ones too. It is for a store that has no keys, and whose keys are
// all cordoned, so that no lease can be finished in the usual way.
func Discard(s Store, after int64) (next int64, err error) {
	return eachTimerless(s, after, func(l Lease) kv.Op {
		return kv.Op{Kind: kv.OpTxn, Txn: &kv.Txn{Then: []kv.Op{remove(rowsOf(l.ID)), remove(indexOf(l.ID))}}}
	})
}

// eachTimerless runs an operation for each lease that has no timer, among a page of those after some ID.
func eachTimerless(s Store, after int64, do func(Lease) kv.Op) (next int64, err error) {
	rest := keys.Span{Start: rowOf(after, timerRow).End, End: keys.Prefix(leaseTable).End}
	result, err := s.Do(&kv.Txn{Then: []kv.Op{{Span: rest, Query: &kv.Query{Limit: pageRows, Uncounted: true}}}})
	if err != nil {
		return 0, err
	}
	var ops []kv.Op
	rows := result.Ops[0].Records
	for i, row := range rows {
		if kindOf(row.Key) != headerRow {
			continue
		}
		l := Lease{idOf(row.Key), decodeTTL(row.Value)}
		if result.Ops[0].More {
			next = l.ID
		}
		if i+1 == len(rows) || rows[i+1].Key != TimerKey(l.ID) {
			ops = append(ops, when(modifiedAt(keys.Point(row.Key), row.Modified), when(absent(rowOf(l.ID, timerRow)), do(l))))
		}
	}
	return next, doAll(s, ops)
}
