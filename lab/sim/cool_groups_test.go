package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// One node leads thirty idle groups, which another begins to write in turn. The first have earned a switch before the last
// have had a request, and their leader is then left with too few groups to price them as a run.
func TestGroupsWithLittleTrafficSwitchWithTheirNeighbours(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second} {
		t.Run(every.String(), func(t *testing.T) {
			t.Parallel()
			const groups = 30
			key := func(i int) string { return fmt.Sprint(keyName(0), 10000+i%groups) }
			s := newScript(t, 1, 1, 1)
			s.control()
			s.scenario.fullSize = true // the witness is not told of these writes
			for i := range groups {
				s.mustSplit(key(i))
			}
			writer := s.byID[s.leaders()[key(0)].State().Plan.Goal.Leader%3+1].process
			var write func(int)
			write = func(i int) {
				writer.request(&kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(key(i))}}}, func(kv.Result, error) {})
				s.after(every/groups, func() { write(i + 1) })
			}
			write(0)
			s.expect(every+8*time.Second, func() error {
				var left []int
				for i := range groups {
					if r := s.leaders()[key(i)]; r == nil || r.State().Plan.Goal.Leader != writer.id {
						left = append(left, i)
					}
				}
				if left != nil {
					return fmt.Errorf("groups %v have not moved to their writer", left)
				}
				return nil
			})
		})
	}
}
