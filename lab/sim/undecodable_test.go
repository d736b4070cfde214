package sim

import (
	"errors"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// No client can make such a request. If a bug ever lets one, it must not stop the leader.
func TestALeaderRefusesAWriteThatWouldNotDecode(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	putOfARange := &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Prefix(keys.User("a"))}}}
	p, outcome := s.byID[1].process, errors.New("there is no answer")
	p.request(putOfARange, func(_ kv.Result, err error) { outcome = err })
	s.expect(bound, func() error {
		if errors.Is(outcome, kv.ErrOverloaded) {
			return nil
		}
		return errors.Join(errors.New("it has not been refused"), outcome)
	})
	s.put(1, 0, bound)
}
