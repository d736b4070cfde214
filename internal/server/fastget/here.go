package fastget

import "github.com/shapeshift-kv/shapeshift/internal/protocol/permit"

// TryHere answers a get that the node makes for itself, of any key, if its own permit allows that. It never blocks.
func (s *Service) TryHere(key string) (a Answer, answered bool) {
	if s == nil {
		return a, false
	}
	var pass permit.Pass
	if _, serving := s.begin(&pass); !serving {
		return a, false
	}
	own, _ := pass.Find(key)
	outcome := reveal(&pass, read(&pass, own, key, pass.Present(), &a), &a)
	return a, outcome == permit.OK
}
