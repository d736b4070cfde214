package ttl

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// An AttachLock keeps other callers from attaching keys to a lease, so that its holder's Clearance lasts. It is a memo. Anybody may
// end it, since the clearance is still compared.
type AttachLock struct {
	Lease int64
	Began kv.Revision // zero if there is none
}

func attachLockRow(id int64) keys.Span { return memoRow(id, "t", 0) }

// LockAttaching begins an attach lock, unless the lease is sealed. It takes over any other, whose holder is thus not disturbed.
func LockAttaching(s Store, id int64) (AttachLock, error) {
	result, err := Ending(s).Do(putMemo(id, attachLockRow(id), memo{}).Txn)
	if err != nil || !result.Succeeded {
		return AttachLock{}, err
	}
	return AttachLock{id, result.Revision}, nil
}

// CurrentAttachLock returns an attach lock that somebody has with one of some leases.
func CurrentAttachLock(s Store, ids ...int64) (AttachLock, error) {
	t := new(kv.Txn)
	for _, id := range ids {
		t.Then = append(t.Then, get(attachLockRow(id)))
	}
	result, err := s.Do(t)
	for i, found := range result.Ops {
		if len(found.Records) > 0 {
			return AttachLock{ids[i], found.Records[0].Modified}, nil
		}
	}
	return AttachLock{}, err
}

// End ends the attach lock, unless that has been done.
func (t AttachLock) End(s Store) error {
	if t.Began == 0 {
		return nil
	}
	return doAll(s, []kv.Op{when(modifiedAt(attachLockRow(t.Lease), t.Began), remove(attachLockRow(t.Lease)))})
}

// WhileUnlocked returns the clearance for a put with some leases, which also fails during any attach lock with those.
func (c Clearance) WhileUnlocked(ids []int64) Clearance {
	for _, id := range ids {
		c.exact = append(c.exact, absent(attachLockRow(id)))
	}
	return c
}
