package fastget

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
)

// TryHere answers a get that the node makes for itself, of any key, if its own permit allows that. It never blocks.
//
// The answer has every write of the key that was acknowledged before the call, and the present revision. But it is no snapshot
// at that, since it does not wait for the group to close it, as an overloaded group does late.
func (s *Service) TryHere(key string) (a Answer, answered bool) {
	if s == nil {
		return a, false
	}
	var pass permit.Pass
	if _, serving := s.begin(&pass); !serving {
		return a, false
	}
	own, _ := pass.Find(key)
	longClosed := pass.Present() - clock.Revisions(time.Minute)
	outcome := read(&pass, own, key, longClosed, &a)
	a.Revision = max(a.Revision, pass.Present())
	return a, reveal(&pass, outcome, &a) == permit.OK
}
