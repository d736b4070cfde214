package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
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
	s.sleep(5 * time.Millisecond)
	present := p.host.Feeds().Present()
	later, _ := s.commit(1, kv.Op{Kind: kv.OpPut, Span: key})
	if mend(); !slices.IsSorted([]kv.Revision{before, start, later - 1, present}) {
		t.Errorf("with puts at %d and %d, and the clock at %d in between, the feed starts after %d", before, later, present, start)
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
	if knownbug.Fails(t, "bug-watch-creation-header.md", `started a feed after`) {
		return
	}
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
