package ttl

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A Turn keeps other callers from attaching keys to a lease, so that its holder's Clearance lasts. It is a memo. Anybody may
// end it, since the clearance is still compared.
type Turn struct {
	Lease int64
	Began kv.Revision // zero if there is none
}

func turnRow(id int64) keys.Span { return memoRow(id, "t", 0) }

// TakeTurn begins a turn, unless the lease is sealed. It takes over any other, whose holder is thus not disturbed.
func TakeTurn(s Store, id int64) (Turn, error) {
	result, err := Ending(s).Do(putMemo(id, turnRow(id), memo{}).Txn)
	if err != nil || !result.Succeeded {
		return Turn{}, err
	}
	return Turn{id, result.Revision}, nil
}

// CurrentTurn returns a turn that somebody has with one of some leases.
func CurrentTurn(s Store, ids ...int64) (Turn, error) {
	t := new(kv.Txn)
	for _, id := range ids {
		t.Then = append(t.Then, get(turnRow(id)))
	}
	result, err := s.Do(t)
	for i, found := range result.Ops {
		if len(found.Records) > 0 {
			return Turn{ids[i], found.Records[0].Modified}, nil
		}
	}
	return Turn{}, err
}

// End ends the turn, unless that has been done.
func (t Turn) End(s Store) error {
	if t.Began == 0 {
		return nil
	}
	return doAll(s, []kv.Op{when(modifiedAt(turnRow(t.Lease), t.Began), remove(turnRow(t.Lease)))})
}

// OutsideTurns returns the clearance for a put with some leases, which also fails during any turn with those.
func (c Clearance) OutsideTurns(ids []int64) Clearance {
	for _, id := range ids {
		c.exact = append(c.exact, absent(turnRow(id)))
	}
	return c
}
