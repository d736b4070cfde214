package sim

import (
	"errors"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A waiter for a lock watches the holder's key, and resumes from the start of its wait however long ago that was.
func TestAFeedOfAKeyThatHasNotChangedNeedsNoHistory(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1)
	held, changed := keys.Point(keys.User("held")), keys.Point(keys.User("changed"))
	s.commit(1, kv.Op{Kind: kv.OpPut, Span: changed})
	began, _ := s.commit(1, kv.Op{Kind: kv.OpPut, Span: held})
	s.commit(1, kv.Op{Kind: kv.OpPut, Span: changed})
	last, _ := s.commit(1, kv.Op{Kind: kv.OpPut, Span: changed})
	if s.sleep(12 * retention); s.usersReplica(1).State().GCThreshold < last {
		t.Fatalf("the history up to %d has not been collected: %s", last, describeReplica(s.usersReplica(1)))
	}
	released, _ := s.commit(1, kv.Op{Kind: kv.OpDelete, Span: held})
	if f := s.follow(1, held, began); f.last.Err != nil || len(f.events) != 1 || f.events[0].Modified != released {
		t.Errorf("the waiter's feed had %+v", f)
	}
	for _, gap := range []*follower{s.follow(1, changed, began), s.follow(1, held, began-1), s.follow(1, keys.Point(keys.User("absent")), began)} {
		if !errors.Is(gap.last.Err, kv.ErrCompacted) {
			t.Errorf("a feed that may need that history had %+v", gap)
		}
	}
}
