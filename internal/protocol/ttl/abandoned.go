package ttl

import (
	"encoding/binary"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A restore that is given up never starts its leases. So each says where its claim is before it holds any, and the nodes
// start all held leases once none of those claims is left. To start one too soon only makes its restore write again.

// holderTable has a row for each claim, named by the revision that created that. Its value is a span, as an index row's is.
var holderTable = keys.Leases.Start + "h"

// lookEvery is about how often some node looks for the claims.
const lookEvery = 5 * time.Second

// Enlist records that leases are to stay held while a client's key exists, which some revision created.
func Enlist(s Store, claim string, staked kv.Revision) (err error) {
	span := keys.Point(claim)
	if mustHide(s.Membership().Policies, claim) {
		if span, err = groupOf(s, claim); err != nil {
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
		if after, err = Release(s, after, false); err != nil {
			return err
		}
	}
	return doAll(s, drops)
}

// Release deals with the leases that restores have left held, among a page of those after some ID. It starts them, or if
// end is set it ends them. It returns the ID to go on after, or zero after the last page.
func Release(s Store, after int64, end bool) (next int64, err error) {
	rest := keys.Span{Start: rowOf(after, timerRow).End, End: keys.Prefix(leaseTable).End}
	result, err := s.Do(&kv.Txn{Then: []kv.Op{{Span: rest, Query: &kv.Query{Limit: pageRows, Uncounted: true}}}})
	if err != nil {
		return 0, err
	}
	var ops []kv.Op
	rows := result.Ops[0].Records
	for i, row := range rows {
		l := Lease{idOf(row.Key), decodeTTL(row.Value)}
		if result.Ops[0].More {
			next = l.ID
		}
		if kindOf(row.Key) != gateRow || i+2 < len(rows) && rows[i+2].Key == TimerKey(l.ID) {
			continue
		}
		release := l.put(timerRow)
		if end {
			release = remove(keys.Point(row.Key)) // which seals it, for a reaper to finish
		}
		ops = append(ops, when(modifiedAt(keys.Point(row.Key), row.Modified), when(absent(rowOf(l.ID, timerRow)), release)))
	}
	return next, doAll(s, ops)
}
