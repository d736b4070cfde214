package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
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

// etcd serves a watch from the very revision of a Compact, as it does a read.
func TestAFeedFromTheRevisionOfACompactIsServed(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-watch-at-compact.md", `the feed ended with .*compacted`) {
		return
	}
	// A node of full size retains five minutes.
	c := newCluster(newWorld(1, nil), &scenario{sites: []int{1}, rtt: [][]time.Duration{{time.Millisecond}}, keys: 4, fullSize: true})
	closeAfter(t, c)
	s := &script{&operator{c}, t, newClients(c)}
	c.boot(c.machines[0], true)
	s.expect(5*time.Second, s.settled)
	key := keys.Point(keys.User("k"))
	s.commit(1, kv.Op{Kind: kv.OpPut, Span: key})
	s.clients.compacted, _ = s.commit(1, kv.Op{Kind: kv.OpDelete, Span: key})
	s.order(func(done func(error)) {
		s.byID[1].process.host.Compact(s.clients.compacted, func(_ kv.Revision, err error) { done(err) })
	})
	s.sleep(time.Minute)
	if f := s.follow(1, key, s.clients.compacted-1); f.last.Err != nil || len(f.events) != 1 {
		t.Errorf("after %d events, the feed ended with %v", len(f.events), f.last.Err)
	}
}
