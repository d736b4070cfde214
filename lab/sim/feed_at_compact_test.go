package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

var compactedKeys = keys.Span{Start: keys.User("k"), End: keys.User("l")}

// compactAtDeletion puts so many values of 1 MiB, deletes them in one transaction, compacts at that, and waits for the collector.
func compactAtDeletion(t *testing.T, values int, asRange bool) *script {
	// A node of full size retains five minutes.
	c := newCluster(newWorld(1, nil), &scenario{sites: []int{1}, rtt: [][]time.Duration{{time.Millisecond}}, keys: 4, fullSize: true})
	closeAfter(t, c)
	s := &script{&operator{c}, t, newClients(c)}
	c.boot(c.machines[0], true)
	s.expect(5*time.Second, s.settled)
	var deletes []kv.Op
	for i := range values {
		key := keys.Point(keys.User(fmt.Sprint("k", i)))
		s.commit(1, kv.Op{Kind: kv.OpPut, Span: key, Value: make([]byte, 1<<20)})
		deletes = append(deletes, kv.Op{Kind: kv.OpDelete, Span: key})
	}
	if asRange {
		deletes = []kv.Op{{Kind: kv.OpDelete, Span: compactedKeys}}
	}
	s.clients.compacted, _ = s.commit(1, deletes...)
	s.order(func(done func(error)) {
		s.byID[1].process.host.Compact(s.clients.compacted, func(_ kv.Revision, err error) { done(err) })
	})
	s.sleep(20 * time.Second)
	return s
}

func (s *script) expectEventsAtCompact(events int) {
	if threshold := s.usersReplica(1).State().GCThreshold; threshold < s.clients.compacted-1 {
		s.t.Fatalf("the collector has reached only %d, of %d", threshold, s.clients.compacted)
	}
	if f := s.follow(1, compactedKeys, s.clients.compacted-1); f.last.Err != nil || len(f.events) != events {
		s.t.Errorf("after %d events, the feed ended with %v", len(f.events), f.last.Err)
	}
}

// etcd serves a watch from the very revision of a Compact, as it does a read.
func TestAFeedFromTheRevisionOfACompactIsServed(t *testing.T) {
	t.Parallel()
	for _, asRange := range []bool{false, true} {
		s := compactAtDeletion(t, 1, asRange)
		s.sleep(time.Minute)
		s.expectEventsAtCompact(1)
	}
}

func TestACompactAtALargeDeletionFreesItsRoom(t *testing.T) {
	t.Parallel()
	for _, asRange := range []bool{false, true} {
		s := compactAtDeletion(t, 3, asRange)
		if threshold := s.usersReplica(1).State().GCThreshold; threshold != s.clients.compacted {
			t.Errorf("the collector has reached %d, and not the deletion at %d", threshold, s.clients.compacted)
		}
	}
}

func TestAFeedFromACompactAtALargeDeletionIsServed(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-watch-at-compact.md", `the feed ended with .*compacted`) {
		return
	}
	compactAtDeletion(t, 3, true).expectEventsAtCompact(3)
}
