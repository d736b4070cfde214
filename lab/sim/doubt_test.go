package sim

import (
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// expectInDoubt checks that a read and a write of a key are refused as in doubt, within the bound.
func (s *script) expectInDoubt(through plan.NodeID, key int) {
	s.t.Helper()
	read := s.start(through, func(*operation) []step { return []step{s.clients.workload.get(key)} })
	write := s.startPuts(through, key)
	if s.expect(bound, s.clients.idle); !errors.Is(read.err, kv.ErrInDoubt) || !errors.Is(write.err, kv.ErrInDoubt) {
		s.t.Fatalf("key %d should be in doubt: %v; %v", key, read, write)
	}
	s.loss.keys[key].held = true
}

func (s *script) accept(through plan.NodeID, key int) {
	s.t.Helper()
	outcome, p := errors.New("there is no answer"), s.byID[through].process
	p.input(func() { p.host.Accept(keys.Set{keys.Point(keyName(key))}, func(err error) { outcome = err }) })
	s.expect(5*time.Second, func() error { return outcome })
}
