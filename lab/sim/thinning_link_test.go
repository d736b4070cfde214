package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Nodes 2 and 3 are fetching history in the foreground, and every write needs one of them. Their links fall to 1 Mbit/s
// once the pages have grown large. Writes must wait no longer than if the links had been so thin from the start.
func TestALinkThatTurnsThinDuringAHastenedFetchHoldsUpNoWrite(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-history-on-one-replica.md", `after the links turned thin`) {
		return
	}
	const rate, rows, size = 125e3, 300, 12 << 10
	slowestPut := func(thinAfter int) time.Duration {
		s, sent := newScript(t, 1, 1, 1), 0
		mend := s.network.censor(func(_ *machine, m wire.Message) bool { return is[*wire.HistoryQuery](m) })
		s.move(0, 1)
		s.put(1, 0, bound)
		first := s.clients.workload.modified[0]
		s.retainAll()
		for range rows {
			s.write(1, 0, size)
			s.expect(bound, s.clients.idle)
		}
		s.put(1, 0, bound)
		s.sleep(5 * time.Second)
		s.addWithoutHistory(plan.Nodes{1}, 2, 3)
		s.quorum(1, 2, 3)
		mend()
		s.network.censor(func(_ *machine, m wire.Message) bool {
			if page, ok := m.(*wire.HistoryPage); ok {
				sent += len(page.Data)
			}
			return false
		})
		for end := s.now + 10*time.Second; sent < thinAfter; s.sleep(time.Millisecond) {
			if s.now > end || s.failure != nil {
				t.Fatal("the fetches have not begun: ", s.failure)
			}
		}
		if s.fetched(2, first)() == nil || s.fetched(3, first)() == nil {
			t.Fatal("a node has all the history")
		}
		s.network.capacity.limit(1, rate, 0)
		s.network.capacity.limit(2, rate, 0)
		var slowest time.Duration
		for end := s.now + 12*time.Second; s.now < end; s.sleep(50 * time.Millisecond) {
			put := s.startPuts(1, 1)
			s.expect(10*bound, s.clients.idle)
			slowest = max(slowest, put.endedAt-put.sentAt)
		}
		return slowest
	}
	if always, midway := slowestPut(0), slowestPut(2<<20); always > bound/2 {
		t.Errorf("a put took %v across links that were always thin", always)
	} else if midway > bound {
		t.Errorf("a put took %v after the links turned thin, and %v if they always were", midway, always)
	}
}
