package ttl

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// One transaction deletes at most so many of a lease's keys, of so many bytes. Other requests wait while it is applied.
const atomicKeys, atomicBytes = 20_000, 2 << 20

// errOvertaken means that somebody else has finished the lease, or that its header has been rewritten.
var errOvertaken = errors.New("the lease has been finished already")

// ErrUncleared means that a lease was not revoked, because its Clearance no longer holds.
var ErrUncleared = fmt.Errorf("keys keep being attached to the lease: %w", kv.ErrContended)

// Revoke ends a lease, and returns the revision at which its keys were deleted, or a later one.
func Revoke(s Store, id int64) (kv.Revision, error) { return Clearance{}.Revoke(s, id) }

// Revoke is the function of that name, if the clearance holds.
func (c Clearance) Revoke(s Store, id int64) (kv.Revision, error) {
	repaired, err := trusting(s, id)
	if err != nil {
		return 0, err
	}
	result, err := s.Do(&kv.Txn{If: slices.Concat(c.hashed, c.named), Then: []kv.Op{seal(id, exists(rowOf(id, gateRow)))}})
	switch {
	case err != nil:
		return 0, err
	case !result.Succeeded:
		return 0, ErrUncleared
	}
	rev, err := Finish(s, id)
	if err != nil {
		return 0, kv.ErrUnknown // a reaper will finish it, so no error may say that nothing was done
	}
	if !result.Ops[0].Txn.Succeeded { // it is gone, or somebody else had sealed it
		if repaired.checked.partial {
			err = ConfirmGone(s, id)
		}
		return 0, cmp.Or(err, kv.ErrNoSuchLease)
	}
	return rev, nil
}

func seal(id int64, condition kv.Compare) kv.Op {
	return when(condition, remove(rowOf(id, gateRow)), remove(rowOf(id, timerRow)))
}

// Closed returns those of some leases that take no keys, because they are sealed or gone.
func Closed(s Store, ids []int64) (closed []int64, err error) {
	t := new(kv.Txn)
	for _, id := range ids {
		t.Then = append(t.Then, get(rowOf(id, gateRow)))
	}
	result, err := s.Do(t)
	for i := 0; i < len(ids) && err == nil; i++ {
		if len(result.Ops[i].Records) == 0 {
			closed = append(closed, ids[i])
		}
	}
	return closed, err
}

// stillSealed holds until the lease of a header is finished. The revision tells it from a later one with the same ID.
func stillSealed(header kv.Record) []kv.Compare {
	return []kv.Compare{absent(rowOf(idOf(header.Key), gateRow)), modifiedAt(keys.Point(header.Key), header.Modified)}
}

func removeAttached(key string, id int64) kv.Op {
	return when(attachedTo(key, id), remove(keys.Point(key)))
}

// finishSmall finishes, in one write, those of some sealed leases that have few keys. It returns the ones that have more, or
// that have confined keys.
func finishSmall(store Store, ids []int64) (large []int64, err error) {
	s, err := trusting(store, ids...)
	if err != nil {
		return nil, err
	}
	read, write := new(kv.Txn), &kv.Txn{AnyWidth: true}
	for _, id := range ids {
		read.Then = append(read.Then, when(absent(rowOf(id, gateRow)), get(rowOf(id, headerRow)), firstRows(indexOf(id))))
	}
	result, err := s.Do(read)
	if err != nil {
		return nil, err
	}
	bytes := 0
	for i, id := range ids {
		found := result.Ops[i].Txn
		if !found.Succeeded || len(found.Ops[0].Records) == 0 {
			continue
		}
		end, small := &kv.Txn{If: stillSealed(found.Ops[0].Records[0])}, !found.Ops[1].More
		for _, row := range found.Ops[1].Records {
			e, err := entryOf(row)
			bytes += len(e.span.Start)
			small = small && err == nil && bytes <= atomicBytes/8
			end.Then = append(end.Then, remove(keys.Point(row.Key)))
			if e.span.IsPoint() {
				end.Then = append(end.Then, removeAttached(e.span.Start, id))
			} else if !e.span.Empty() {
				small = false
			}
		}
		if end.Then = append(end.Then, s.removeHeader(found.Ops[0].Records[0])...); small {
			write.Then = append(write.Then, kv.Op{Kind: kv.OpTxn, Txn: end})
		} else {
			large = append(large, id)
		}
	}
	if len(write.Then) > 0 {
		_, err = s.Do(write)
	}
	return large, err
}

// Finish deletes a lease and its keys, if it is sealed. No client may be told that a lease has ended before that.
func Finish(s Store, id int64) (kv.Revision, error) {
	for {
		header, sealed := rowOf(id, headerRow), absent(rowOf(id, gateRow))
		result, err := s.Do(when(sealed, get(header)).Txn)
		if err != nil || !result.Succeeded || len(result.Ops[0].Records) == 0 {
			return result.Revision, err
		}
		s, err := trusting(s, id)
		if err != nil {
			return 0, err
		}
		f := finisher{Store: s, id: id, header: result.Ops[0].Records[0], keys: make(map[string]bool)}
		find := finder{Store: s, with: stillSealed(f.header), wanted: Anywhere, visit: f.add}
		if err = find.search(indexOf(id)); err == nil {
			err = f.flush(append([]kv.Op{remove(indexOf(id))}, s.removeHeader(f.header)...)...)
		}
		if !errors.Is(err, errOvertaken) {
			return f.revision, err
		}
	}
}

// A finisher gathers the keys of a sealed lease, and deletes them.
type finisher struct {
	Store
	id       int64
	header   kv.Record
	keys     map[string]bool
	bytes    int
	revision kv.Revision // of its last transaction
}

func (f *finisher) add(key string) error {
	if f.keys[key] {
		return nil
	}
	if len(f.keys) == atomicKeys || f.bytes+len(key) > atomicBytes {
		if err := f.flush(); err != nil {
			return err
		}
	}
	f.keys[key], f.bytes = true, f.bytes+len(key)
	return nil
}

func (f *finisher) flush(last ...kv.Op) error {
	gathered := slices.Sorted(maps.Keys(f.keys))
	clear(f.keys)
	f.bytes = 0
	return f.delete(gathered, last)
}

// delete deletes those of some keys that are still attached, and runs the last operations with the last of them. It takes
// one transaction, unless the coordinator finds that too large to send to all their groups. The first that leaves the lease
// with only some of its keys marks the header, so every finisher starts again.
func (f *finisher) delete(attached []string, last []kv.Op) error {
	ops := make([]kv.Op, 0, len(attached)+len(last))
	for _, key := range attached {
		ops = append(ops, removeAttached(key, f.id))
	}
	marks := len(last) == 0 && !savedOf(&f.header).Ending
	if marks {
		ops = append(ops, put(rowOf(f.id, headerRow), append(slices.Clone(f.header.Value), endingMark)))
	}
	result, err := f.Do(&kv.Txn{If: stillSealed(f.header), Then: append(ops, last...), AnyWidth: true})
	switch half := len(attached) / 2; {
	case errors.Is(err, kv.ErrTooWide) && half > 0:
		if err := f.delete(attached[:half], nil); err != nil {
			return err
		}
		return f.delete(attached[half:], last)
	case err == nil && (!result.Succeeded || marks):
		return errOvertaken
	}
	f.revision = result.Revision
	return err
}
