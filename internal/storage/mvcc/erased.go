package mvcc

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// erasures records the keys of which the node's disk is known to have nothing. A span is cleared both when its replica
// comes and when it goes, and each time its keys leave the record, however brief the stay.
type erasures struct {
	sync.Mutex
	done  keys.Set
	begun keys.Set // those of the last Erase that have not been cleared since it began
}

// erasedRow is how the record is stored.
type erasedRow struct {
	keys    keys.Set
	tracked bool // false before disk format 11, whose erasures could leave some of the keys' names
}

func (r *erasedRow) Code(c *codec.Coder) {
	r.keys.Code(c)
	codec.Bool(c, 3, &r.tracked) // 2 is retired
}

func (s *Store) loadErased() error {
	var row erasedRow
	err := s.readSoleRow(tableErased, &row)
	if row.tracked {
		s.erasures.done = row.keys
	}
	return err
}

// saveErased needs the record's lock.
func (s *Store) saveErased(set keys.Set) error {
	s.erasures.done = set
	return s.db.Set(appendPrefix(nil, tableErased, ""), codec.Marshal(&erasedRow{set, true}), pebble.NoSync)
}

// Erased returns the keys of which the node's disk is known to have nothing.
func (s *Store) Erased() keys.Set {
	s.erasures.Lock()
	defer s.erasures.Unlock()
	return s.erasures.done
}

func (s *Store) beginErasure(set keys.Set) {
	s.erasures.Lock()
	defer s.erasures.Unlock()
	s.erasures.begun = set
}

// LastErased returns the keys that NoteErased would add.
func (s *Store) LastErased() keys.Set {
	s.erasures.Lock()
	defer s.erasures.Unlock()
	return s.erasures.begun
}

// NoteErased adds the keys of the last Erase to Erased, except those that have been cleared again since it began. That
// Erase must have succeeded, and the node's other files be rid of the keys too. It becomes durable as any write does.
func (s *Store) NoteErased() error {
	return s.health.do(func() error {
		s.erasures.Lock()
		defer s.erasures.Unlock()
		return s.saveErased(keys.NewSet(slices.Concat(s.erasures.done, s.erasures.begun)...))
	})
}

// ForgetErased takes some keys out of Erased. It becomes durable as any write does.
func (s *Store) ForgetErased(set keys.Set) error {
	return s.health.do(func() error { return s.forgetErased(set) })
}

func (s *Store) forgetErased(set keys.Set) error {
	e := &s.erasures
	e.Lock()
	defer e.Unlock()
	e.begun = e.begun.Without(set)
	if !e.done.Overlaps(set) {
		return nil
	}
	return s.saveErased(e.done.Without(set))
}
