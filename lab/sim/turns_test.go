package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A clientConnection is a txn.Client that never leaves.
type clientConnection uint64

func (clientConnection) Err() error           { return nil }
func (c clientConnection) Connection() uint64 { return uint64(c) }

// Two clients each read the fewest groups that are wide, one request at a time. A third reads as many as may run at
// once. The limits are in their real proportion.
func TestATrickleOfWideReadsDoesNotKeepOutAWiderOne(t *testing.T) {
	t.Parallel()
	const groups = 96
	s := newScript(t, 1, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.widen(groups)
	s.tuning.knobs.Headroom = groups
	s.do(4, kv.Op{Kind: kv.OpRange, Span: keys.Users}) // node 4 has no replica, and learns the groups
	p, ended := s.byID[4].process, false
	read := func(c clientConnection, n int, then func()) {
		span := keys.Span{Start: fmt.Sprint(keyName(0), 10000), End: fmt.Sprint(keyName(0), 10000+n)}
		p.input(func() {
			p.host.Submit(c, &kv.Txn{Then: []kv.Op{{Kind: kv.OpRange, Span: span}}}, func(_ kv.Result, err error) {
				if err != nil {
					t.Errorf("a read of %d groups: %v", n, err)
				}
				then()
			})
		})
	}
	for c := range clientConnection(2) {
		var again func()
		again = func() {
			if !ended {
				read(c, groups/32, again)
			}
		}
		again()
	}
	s.sleep(70 * time.Millisecond)
	began := s.now
	read(2, groups, func() { ended = true })
	for !ended && s.failure == nil && s.now-began < 10*time.Second {
		s.sleep(100 * time.Millisecond)
	}
	if t.Logf("it took %v", s.now-began); s.now-began > time.Second || s.failure != nil {
		t.Error("it was late, or the run failed:", s.failure)
	}
}
