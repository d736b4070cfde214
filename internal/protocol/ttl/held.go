package ttl

import (
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A restore holds its leases while it writes their keys. A held lease has no timer: it takes keys, but does not expire.

// Notes is the rows in which restores record what they have added to the cluster. No client can reach them.
var Notes = keys.Prefix(keys.Leases.Start + "n")

// Hold makes those of some leases that do not exist, without timers.
func Hold(s Store, leases []Lease) error {
	var ops []kv.Op
	for _, l := range leases {
		ops = append(ops, when(absent(rowOf(l.ID, headerRow)), l.put(headerRow), l.put(gateRow)))
	}
	return doAll(s, ops)
}

// Start gives a timer to each of some leases that is held.
func Start(s Store, leases []Lease) error {
	var ops []kv.Op
	for _, l := range leases {
		open := kv.Compare{Span: rowOf(l.ID, gateRow), Target: kv.TargetValue, Value: encodeTTL(l.TTL)}
		ops = append(ops, when(open, when(absent(rowOf(l.ID, timerRow)), l.put(timerRow))))
	}
	return doAll(s, ops)
}

// A Binding says which of the store's leases may take the keys of a backup's.
type Binding struct {
	// Salt decides each lease's spare ID, which its keys get if they cannot have their own. It is the same in every run
	// of one restore.
	Salt uint64 `json:"salt,string"`
	// Known is set if the store has had the backup's leases. One that it lacks has then ended, and must stay so.
	Known bool `json:"known,omitempty"`
	// GrantedBy, unless it is zero, is a revision of this store by which they had all been granted.
	GrantedBy kv.Revision `json:"granted_by,omitempty"`
}

// A Bound lease is one of the store's that takes the keys of a backup's.
type Bound struct {
	Lease
	Granted kv.Revision `json:"granted"` // which tells it from any other with its ID
}

func (b Binding) spare(id int64) int64 {
	mixed := (uint64(positionOf(id)) ^ b.Salt) * spread
	return max(int64((mixed^mixed>>32)*spread&math.MaxInt64), 1)
}

// Bind returns the lease that takes the keys of each of a backup's. That is its spare, if an earlier call has made that, or
// else the lease itself, if that is alive. Otherwise it holds a new one.
func (b Binding) Bind(s Store, saved []Lease) ([]Bound, error) {
	bound, left := make([]Bound, len(saved)), make([]int, len(saved))
	for i := range left {
		left[i] = i
	}
	for len(left) > 0 {
		var ids []int64
		for _, i := range left {
			ids = append(ids, saved[i].ID, b.spare(saved[i].ID))
		}
		found, err := findOpen(s, ids)
		if err != nil {
			return nil, err
		}
		var lacking []Lease
		for n, i := range left {
			switch own, spare := found[2*n], found[2*n+1]; {
			case spare.Granted != 0:
				bound[i] = spare
			case own.Lease == saved[i] && (b.GrantedBy == 0 || own.Granted <= b.GrantedBy):
				bound[i] = own
			case own.Granted == 0 && !b.Known:
				lacking = append(lacking, saved[i])
			default:
				lacking = append(lacking, Lease{b.spare(saved[i].ID), saved[i].TTL})
			}
		}
		if err := Hold(s, lacking); err != nil {
			return nil, err
		}
		left = slices.DeleteFunc(left, func(i int) bool { return bound[i].Granted != 0 })
	}
	return bound, nil
}

// findOpen returns the lease with each of some IDs, or zero. It finishes those that are sealed, so that one which it does
// not return has no keys.
func findOpen(s Store, ids []int64) (found []Bound, err error) {
	for some := range slices.Chunk(ids, pageRows) {
		read := new(kv.Txn)
		for _, id := range some {
			read.Then = append(read.Then, get(rowOf(id, headerRow)), get(rowOf(id, gateRow)))
		}
		result, err := s.Do(read)
		for i := 0; i < len(some) && err == nil; i++ {
			var open Bound
			if header, gate := result.Ops[2*i].Records, result.Ops[2*i+1].Records; len(header) > 0 && len(gate) > 0 {
				open = Bound{Lease{some[i], decodeTTL(header[0].Value)}, header[0].Modified}
			} else if len(header) > 0 {
				_, err = Finish(s, some[i])
			}
			found = append(found, open)
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// Restart gives each of some leases its whole TTL from now, whether it was held or running. It returns how many have ended.
func Restart(s Store, leases []Bound) (ended int, err error) {
	write := new(kv.Txn)
	for _, l := range leases {
		op := when(modifiedAt(rowOf(l.ID, headerRow), l.Granted), l.put(timerRow))
		op.Txn.If = append(op.Txn.If, exists(rowOf(l.ID, gateRow)))
		write.Then = append(write.Then, op)
	}
	result, err := s.Do(write)
	for _, op := range result.Ops {
		if !op.Txn.Succeeded {
			ended++
		}
	}
	return ended, err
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
