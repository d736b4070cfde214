package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Node 3's clock jumps ahead while it can tell nobody, so the leader goes on stamping below that.
func TestAFeedOfThePresentMissesNoLaterWriteThoughItsClockIsAhead(t *testing.T) {
	t.Parallel()
	s, key := newScript(t, 1, 1, 1), keys.Point(keys.User("watched"))
	s.quorum(1, 2, 3)
	before, _ := s.commit(3, kv.Op{Kind: kv.OpPut, Span: key})
	mend := s.lose(func(from, _ int) bool { return from == 2 })
	p, start := s.byID[3].process, kv.Revision(0)
	p.input(func() {
		p.host.Assume(p.host.Reading() + clock.Revisions(300*time.Millisecond))
		p.host.Feeds().FindStart(key, func(after kv.Revision, closed bool) {
			if closed {
				start = after
			}
		})
	})
	putAfter := func(pause time.Duration) kv.Revision {
		s.sleep(pause)
		known := start
		later, _ := s.commit(1, kv.Op{Kind: kv.OpPut, Span: key})
		if later <= known {
			t.Errorf("a put at %d began when the feed was known to start after %d", later, known)
		}
		return later
	}
	if later := putAfter(5 * time.Millisecond); later > p.host.Feeds().Present() {
		t.Fatalf("the leader has stamped a put at %d, which is not below node 3's clock", later)
	}
	mend()
	for i := 0; start == 0 && i < 100; i++ {
		putAfter(5 * time.Millisecond)
	}
	if putAfter(0); start < before {
		t.Errorf("the feed starts after %d, and a put at %d was acknowledged earlier", start, before)
	}
}

// The watched keys are in two groups. The second has a write that node 3's clock has yet to reach.
func TestAFeedOfThePresentStartsAfterAWriteThoughItsClockIsBehind(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.scatter(2)
	first, second := keys.Point(keyName(0)), keys.Point(keyName(1))
	s.commit(3, kv.Op{Kind: kv.OpPut, Span: first})
	leader, p := s.byID[2].process, s.byID[3].process
	var written, start kv.Revision
	mend := s.lose(func(_, to int) bool { return to == 2 })
	leader.input(func() { leader.host.Assume(leader.host.Reading() + clock.Revisions(5*time.Second)) })
	leader.submit(&kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: second}}}, 0, func() {}, func(result kv.Result, _ error) {
		written = result.Revision
		p.input(func() {
			mend()
			if p.host.Reading() >= written {
				t.Errorf("node 3's clock has reached the put at %d", written)
			}
			p.host.Feeds().FindStart(keys.Users, func(after kv.Revision, _ bool) { start = after })
		})
	})
	if s.sleep(2 * time.Second); written == 0 || start < written {
		t.Errorf("node 2 acknowledged a put at %d, and node 3 then started a feed after %d", written, start)
	}
}

// Node 3's replica is a moment behind, as a learner's always is.
func TestAFeedOfThePresentStartsAfterWhatItsNodeHasAnswered(t *testing.T) {
	t.Parallel()
	s, key := newScript(t, 1, 1, 1), keys.Point(keys.User("watched"))
	s.quorum(1, 2, 3)
	s.commit(3, kv.Op{Kind: kv.OpPut, Span: key})
	s.network.censor(func(to *machine, m wire.Message) bool { return to == s.byID[3] && is[*wire.Raft](m) })
	var written, start kv.Revision
	p := s.byID[3].process
	p.submit(&kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: key}}}, 0, func() {}, func(result kv.Result, _ error) {
		written = result.Revision
		p.input(func() { p.host.Feeds().FindStart(key, func(after kv.Revision, _ bool) { start = after }) })
	})
	if s.sleep(2 * time.Second); written == 0 || start < written {
		t.Errorf("the node acknowledged a put at %d, and then started a feed after %d", written, start)
	}
}

func TestAFeedOfThePresentStartsAfterWhatAnotherNodeHasAnswered(t *testing.T) {
	t.Parallel()
	s, key := newScript(t, 1, 1, 1), keys.Point(keys.User("watched"))
	s.quorum(1, 2, 3)
	s.commit(3, kv.Op{Kind: kv.OpPut, Span: key})
	s.follow(3, key, -1) // so that the group keeps closing revisions
	s.sleep(time.Second)
	s.network.censor(func(to *machine, m wire.Message) bool { return to == s.byID[3] && is[*wire.Raft](m) })
	var written, start kv.Revision
	p := s.byID[3].process
	s.byID[1].process.submit(&kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: key}}}, 0, func() {}, func(result kv.Result, _ error) {
		written = result.Revision
		p.input(func() { p.host.Feeds().FindStart(key, func(after kv.Revision, _ bool) { start = after }) })
	})
	if s.sleep(2 * time.Second); start < written {
		t.Errorf("node 1 acknowledged a put at %d, and node 3 then started a feed after %d", written, start)
	}
}
