package fastget

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
)

// TryHere answers a get that the node makes for itself, of any key, if its own permit allows that. It never blocks.
//
// It reads as a transaction with kv.Txn.Newest does, and so needs neither the group's closings nor a punctual loop. A flood
// makes both late.
func (s *Service) TryHere(key string) (a Answer, answered bool) {
	if s == nil {
		return a, false
	}
	var pass permit.Pass
	if now, wall := s.config.Clocks(); !s.config.Serving() || !s.config.Permits.BeginLate(&pass, now, wall) {
		return a, false
	}
	own, _ := pass.Find(key)
	longClosed := pass.Present() - clock.Revisions(kv.LongClosed)
	outcome := read(&pass, own, key, longClosed, &a)
	a.Revision = max(a.Revision, pass.Present())
	return a, reveal(&pass, outcome, &a) == permit.OK
}
