package ttl

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A Turn keeps other callers from attaching keys to some leases, so that its holder's Clearance lasts. It is a memo of each.
// Anybody may end it, since the clearance is still compared. The zero value is none.
type Turn struct {
	Leases []int64
	Began  kv.Revision
}

func turnRow(id int64) keys.Span { return memoRow(id, "t", 0) }

// TakeTurn returns a turn with some leases, unless somebody has one with any of them.
func TakeTurn(s Store, ids []int64) (Turn, error) {
	t := new(kv.Txn)
	for _, id := range ids {
		t.If, t.Then = append(t.If, exists(rowOf(id, gateRow)), absent(turnRow(id))), append(t.Then, put(turnRow(id), nil))
	}
	result, err := s.Do(t)
	if err != nil || !result.Succeeded {
		return Turn{}, err
	}
	return Turn{ids, result.Revision}, nil
}

// CurrentTurn returns the newest turn that anybody has with some of these leases.
func CurrentTurn(s Store, ids []int64) (Turn, error) {
	t := new(kv.Txn)
	for _, id := range ids {
		t.Then = append(t.Then, get(turnRow(id)))
	}
	result, err := s.Do(t)
	current := Turn{Leases: ids}
	for _, found := range result.Ops {
		for _, row := range found.Records {
			current.Began = max(current.Began, row.Modified)
		}
	}
	return current, err
}

// End ends the turn, unless that has been done.
func (t Turn) End(s Store) error {
	var ops []kv.Op
	for _, id := range t.Leases {
		ops = append(ops, when(modifiedAt(turnRow(id), t.Began), remove(turnRow(id))))
	}
	return doAll(s, ops)
}

// During returns the clearance for a put with some leases, which also fails in any turn but the given one.
func (c Clearance) During(mine Turn, ids []int64) Clearance {
	for _, id := range ids {
		c.named = append(c.named, unchangedSince(turnRow(id), mine.Began))
	}
	return c
}
