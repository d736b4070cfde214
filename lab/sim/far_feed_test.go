package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
)

// A session sends one page in each round trip, which here takes 200 ms.
func TestACurrentFeedFromAFarSourceAdvancesBesideThoseThatAreBehind(t *testing.T) {
	t.Parallel()
	s, key, old := newScript(t, 1, 1), keys.Point(keys.User("watched")), keys.Prefix(keys.User("old"))
	s.retainAll()
	s.move(0, 1)
	s.tuning.knobs.FeedPageBytes = 1000
	first, _ := s.commit(1, kv.Op{Kind: kv.OpPut, Span: key})
	for i := range 10 {
		s.commit(1, kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(old.Start, i)), Value: make([]byte, 1000)})
	}
	s.network.links[0][1].delay, s.network.links[1][0].delay = 100*time.Millisecond, 100*time.Millisecond
	s.sleep(3 * time.Second)
	p, current := s.byID[2].process, s.follow(2, key, -1)
	p.input(func() {
		for range 20 {
			var behind *feed.Feed
			behind = p.host.Feeds().Open(feed.Request{Span: old, After: first}, func(batch feed.Batch) {
				if batch.Err != nil {
					t.Error(batch.Err)
				}
				p.input(func() { p.host.Feeds().Ask(behind) })
			})
		}
	})
	s.sleep(3 * time.Second)
	_, at := s.commit(1, kv.Op{Kind: kv.OpPut, Span: key})
	s.sleep(time.Minute)
	t.Logf("the current feed had %d events, the last %v after the put", len(current.events), current.lastAt-at)
	if len(current.events) != 1 || current.lastAt-at > 2*time.Second {
		t.Error("its event should come within 2 s")
	}
}
