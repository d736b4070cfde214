package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Node 2 alone has the history of the keys from 2 on. It misses their merge into the group to the left, and then a split.
// It still has a replica of a group that is gone, where the snapshot of a new one is to go.
func TestTheLastCopyOfSomeHistoryOutlivesAMissedMergeAndSplit(t *testing.T) {
	t.Parallel()
	for _, at := range [][]int{{1}, {2}, {3}, {2, 3}} {
		for _, fault := range []string{"it falls behind", "it crashes"} {
			t.Run(fmt.Sprint("at ", at, ", ", fault), func(t *testing.T) {
				t.Parallel()
				s := newScript(t, 1, 1, 1)
				mend := s.withholdHistory()
				s.move(0, 2)
				s.put(1, 0, bound)
				s.retainAll()
				s.cutAt(2)
				s.expect(5*time.Second, s.settled)
				s.quorum(1, 2, 3)
				first := map[int]kv.Revision{2: s.overwrite(2), 3: s.overwrite(3)}
				s.tuning.knobs.AssumeThin = 1<<1 | 1<<3
				s.move(2, 2, 1, 3)
				s.tuning.knobs.AssumeThin = 0
				if s.fetched(1, first[3])() == nil {
					t.Fatal("node 1 was sent all the history")
				}
				s.byID[2].process.flushStore()
				s.sleep(time.Second)
				offered := false
				send := s.network.censor(func(to *machine, m wire.Message) bool {
					if request, ok := m.(*wire.Request); ok {
						offer, ok := request.Body.(*wire.Absorb)
						offered = offered || ok && offer.FrozenAt.Index != 0
					}
					return offered && to.disk.id == 2 && (is[*wire.Raft](m) || is[*wire.Offer](m))
				})
				p := s.byID[1].process
				p.input(func() { p.host.Merge(keyName(2), func(error) {}) })
				for end := s.now + 2*bound; !offered && s.now < end; {
					s.sleep(100 * time.Microsecond)
				}
				if fault == "it crashes" {
					s.crash(s.byID[2])
				}
				for end := s.now + bound; s.leaders()[keys.Users.Start].State().Span != keys.Users; s.sleep(100 * time.Microsecond) {
					if s.now > end {
						t.Fatal("the groups have not merged")
					}
				}
				var splits []func() error
				for _, key := range at {
					splits = append(splits, s.startSplit(1, key))
				}
				s.sleep(time.Second)
				for _, split := range splits {
					if err := split(); err != nil {
						t.Fatal(err)
					}
				}
				s.outrunLog(1, 0)
				if send(); fault == "it crashes" {
					s.boot(s.byID[2], false)
				}
				s.sleep(5 * time.Second)
				for _, key := range []int{2, 3} {
					s.expectVersion(s.startReadAt(1, key, first[key]))
				}
				mend()
				if at[0] == 1 { // no one replica of node 2's has all the keys of the right half, so that cannot fetch from it
					s.sleep(5 * time.Second)
				} else {
					s.expect(5*bound, s.fetched(1, first[2]))
					s.expect(3*bound, s.caughtUp(2))
					s.crash(s.byID[2])
					s.sleep(2 * time.Second)
				}
				for _, key := range []int{2, 3} {
					s.expectVersion(s.startReadAt(1, key, first[key]))
				}
			})
		}
	}
}
