package ttl

import (
	"errors"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// One transaction deletes at most so many of a lease's keys, of so many bytes. Other requests wait while it is applied.
const atomicKeys, atomicBytes = 20_000, 2 << 20

// errOvertaken means that somebody else has finished the lease.
var errOvertaken = errors.New("the lease has been finished already")

// Revoke ends a lease, and returns the revision at which its keys were deleted, or a later one.
func Revoke(s Store, id int64) (kv.Revision, error) {
	sealed, err := seal(s, id, exists(rowOf(id, headerRow)))
	if err != nil {
		return 0, err
	}
	if !sealed {
		return 0, kv.ErrNoSuchLease
	}
	rev, err := finish(s, id)
	if err != nil {
		return 0, kv.ErrUnknown // a reaper will finish it, so no error may say that nothing was done
	}
	return rev, nil
}

func seal(s Store, id int64, condition kv.Compare) (sealed bool, err error) {
	result, err := s.Do(when(condition, remove(rowOf(id, gateRow)), remove(rowOf(id, timerRow))).Txn)
	return result.Succeeded, err
}

// finish deletes a lease and its keys, if it is sealed.
func finish(s Store, id int64) (kv.Revision, error) {
	for {
		header, sealed := rowOf(id, headerRow), absent(rowOf(id, gateRow))
		result, err := s.Do(when(sealed, get(header)).Txn)
		if err != nil || !result.Succeeded || len(result.Ops[0].Records) == 0 {
			return result.Revision, err
		}
		// The header's revision tells this lease from a later one with the same ID.
		f := finisher{Store: s, id: id, same: []kv.Compare{sealed, modifiedAt(header, result.Ops[0].Records[0].Modified)}}
		if err = (&finder{Store: s, with: f.same, wanted: Anywhere, visit: f.add}).search(indexOf(id)); err == nil {
			err = f.flush(remove(indexOf(id)), remove(header))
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
	same     []kv.Compare
	keys     []string
	bytes    int
	revision kv.Revision // of its last transaction
}

func (f *finisher) add(key string) error {
	if len(f.keys) == atomicKeys || f.bytes+len(key) > atomicBytes {
		if err := f.flush(); err != nil {
			return err
		}
	}
	f.keys, f.bytes = append(f.keys, key), f.bytes+len(key)
	return nil
}

func (f *finisher) flush(last ...kv.Op) error {
	gathered := f.keys
	f.keys, f.bytes = nil, 0
	slices.Sort(gathered)
	return f.delete(gathered, last)
}

// delete deletes those of some keys that are still attached, and runs the last operations with the last of them. It takes
// one transaction, unless the coordinator finds that too large to send to all their groups.
func (f *finisher) delete(attached []string, last []kv.Op) error {
	ops := make([]kv.Op, 0, len(attached)+len(last))
	for _, key := range attached {
		ops = append(ops, when(attachedTo(key, f.id), remove(keys.Point(key))))
	}
	result, err := f.Do(&kv.Txn{If: f.same, Then: append(ops, last...), AnyWidth: true})
	switch half := len(attached) / 2; {
	case errors.Is(err, kv.ErrTooWide) && half > 0:
		if err := f.delete(attached[:half], nil); err != nil {
			return err
		}
		return f.delete(attached[half:], last)
	case err == nil && !result.Succeeded:
		return errOvertaken
	}
	f.revision = result.Revision
	return err
}
