package kvtest

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// DoSystem runs t on the system group's keys, which Do ignores.
func (s *Store) DoSystem(t *kv.Txn) (kv.Result, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	result, d, err := Run(&s.memory, t, []keys.Span{keys.System}, s.newest+1)
	if d.Writes {
		s.newest++
	}
	return result, err
}
