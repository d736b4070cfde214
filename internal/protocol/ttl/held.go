package ttl

import (
	"errors"
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A restore holds its leases while it writes their keys. A held lease has no timer: it takes keys, but does not expire.

// Notes is the rows in which restores record what they have added to the cluster. No client can reach them.
var Notes = keys.Prefix(keys.Leases.Start + "n")

// restoredTable has a row for each lease that a restore of a prefix has brought from another store, and that kept its ID.
// It was granted by the row's revision. A backup may be restored at any later time, so the rows are never deleted.
var restoredTable = keys.Leases.Start + "b"

func restoredRow(id int64) keys.Span { return keys.Point(positionOf(id).in(restoredTable)) }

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
	// Staked is the revision that created the restore's claim. It decides each lease's spare ID, which its keys get if they
	// cannot have their own.
	Staked kv.Revision `json:"staked"`
	// Known is set if the store has had the backup's leases. One that it lacks has then ended, and must stay so.
	Known bool `json:"known,omitempty"`
	// Piecemeal is set if the store may have had some of them, from restores of other prefixes. Each of those has a restoredRow.
	Piecemeal bool `json:"piecemeal,omitempty"`
	// GrantedBy, unless it is zero, is a revision of this store by which they had all been granted.
	GrantedBy kv.Revision `json:"granted_by,omitempty"`
}

// A Bound lease is one of the store's that takes the keys of a backup's.
type Bound struct {
	Lease
	Granted kv.Revision `json:"granted"` // which tells it from any other with its ID
}

func (b Binding) spare(id int64) int64 {
	mixed := (uint64(positionOf(id)) ^ uint64(b.Staked)) * spread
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
		restored, err := b.findRestored(s, saved, left)
		if err != nil {
			return nil, err
		}
		var lacking []Lease
		for n, i := range left {
			b := b
			if restored[n] != 0 {
				b.Known, b.GrantedBy = true, restored[n]
			}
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
	return bound, b.remember(s, saved, bound)
}

// findRestored returns the revision of the restoredRow of each of some of the leases, or zero.
func (b Binding) findRestored(s Store, saved []Lease, some []int) ([]kv.Revision, error) {
	restored, read := make([]kv.Revision, len(some)), new(kv.Txn)
	if !b.Piecemeal {
		return restored, nil
	}
	for _, i := range some {
		read.Then = append(read.Then, get(restoredRow(saved[i].ID)))
	}
	result, err := s.Do(read)
	for n, op := range result.Ops {
		for _, row := range op.Records {
			restored[n] = row.Modified
		}
	}
	return restored, err
}

// remember writes those rows. Each write reads its lease's header, and so has a later revision.
func (b Binding) remember(s Store, saved []Lease, bound []Bound) error {
	var ops []kv.Op
	for i, l := range saved {
		if row := restoredRow(l.ID); b.Piecemeal && bound[i].ID == l.ID {
			ops = append(ops, when(absent(row), get(rowOf(l.ID, headerRow)), put(row, nil)))
		}
	}
	return doAll(s, ops)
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
	return whileOpen(s, leases, func(l Lease) kv.Op { return l.put(timerRow) })
}

// Prolong is Restart, but leaves those that are held as they are.
func Prolong(s Store, leases []Bound) (ended int, err error) {
	return whileOpen(s, leases, func(l Lease) kv.Op { return when(exists(rowOf(l.ID, timerRow)), l.put(timerRow)) })
}

func whileOpen(s Store, leases []Bound, do func(Lease) kv.Op) (ended int, err error) {
	write := new(kv.Txn)
	for _, l := range leases {
		op := when(modifiedAt(rowOf(l.ID, headerRow), l.Granted), do(l.Lease))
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

// WasEnding reports whether some keys of a lease that a revision deleted went because the lease had ended. Otherwise a
// client deleted them. It fails with kv.ErrCompacted if that can no longer be told.
func WasEnding(s Store, id int64, deleted kv.Revision) (bool, error) {
	result, err := (&snapshot{s, deleted}).Do(&kv.Txn{Then: []kv.Op{get(rowsOf(id))}})
	if err != nil {
		return false, err
	}
	if rows := result.Ops[0].Records; len(rows) == 0 || ttlIn(rows, gateRow) != 0 {
		return len(rows) == 0, nil
	}
	// It was sealed. Only a lease that is too large for one transaction loses keys before its header.
	count, bytes, errLarge := 0, 0, errors.New("the lease is large")
	err = (&finder{Store: &snapshot{s, deleted - 1}, wanted: Anywhere, visit: func(key string) error {
		if count, bytes = count+1, bytes+len(key); count > atomicKeys || bytes > atomicBytes {
			return errLarge
		}
		return nil
	}}).search(indexOf(id))
	if errors.Is(err, errLarge) {
		return true, nil
	}
	return false, err
}
