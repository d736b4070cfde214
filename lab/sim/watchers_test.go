package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestWatches(t *testing.T) { playSeeds(t, RunWatched, share()/6) }

func TestAWatchedSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	count := max(*seedsFlag, share()/100, 1)
	once, again := runMany(RunWatched, *firstFlag, count), runMany(RunWatched, *firstFlag, count)
	for i := range min(len(once), len(again)) {
		if once[i].Fingerprint != again[i].Fingerprint {
			t.Errorf("seed %d ran differently the second time", once[i].Seed)
		}
	}
}

// A follower is a feed at one node, which takes its batches at once.
type follower struct {
	events []kv.Event
	lastAt time.Duration // when the last event came
	last   feed.Batch
}

// follow opens a feed. With a negative revision it starts at the present.
func (s *script) follow(through plan.NodeID, span keys.Span, after kv.Revision) *follower {
	p, f := s.byID[through].process, new(follower)
	p.input(func() {
		feeds := p.host.Feeds()
		if after < 0 {
			after = feeds.Present()
		}
		var opened *feed.Feed
		opened = feeds.Open(feed.Request{Span: span, After: after}, func(batch feed.Batch) {
			if f.last = batch; len(batch.Runs) > 0 {
				f.events, f.lastAt = append(f.events, batch.Events()...), s.now
				p.input(func() { feeds.Ask(opened) })
			}
		})
	})
	s.sleep(time.Second)
	return f
}

// commit runs a transaction, and returns its revision and when it was acknowledged.
func (s *script) commit(through plan.NodeID, ops ...kv.Op) (revision kv.Revision, at time.Duration) {
	s.t.Helper()
	s.byID[through].process.submit(&kv.Txn{Then: ops}, 0, func() {}, func(result kv.Result, _ error) {
		revision, at = result.Revision, s.now
	})
	if s.sleep(time.Second); revision == 0 {
		s.t.Fatalf("the write to %v was not acknowledged (%v)", ops[0].Span, s.failure)
	}
	return revision, at
}

// Retention collects a tombstone at the GC threshold itself, as etcd's compaction once did (its issue 18089).
func TestAFeedFromTheGCThresholdDoesNotMissADeleteThere(t *testing.T) {
	t.Parallel()
	s, key := newScript(t, 1), keys.Point(keys.User("watched"))
	s.commit(1, kv.Op{Kind: kv.OpPut, Span: key})
	deleted, _ := s.commit(1, kv.Op{Kind: kv.OpDelete, Span: key})
	quiet := s.follow(1, key, deleted-1)
	if s.sleep(12 * retention); s.usersReplica(1).State().GCThreshold != deleted {
		t.Fatalf("the delete at %d has not been collected: %s", deleted, describeReplica(s.usersReplica(1)))
	}
	if late := s.follow(1, key, deleted-1); !errors.Is(late.last.Err, kv.ErrCompacted) || late.last.Compacted != deleted+1 {
		t.Errorf("a feed from the delete at %d had %+v", deleted, late)
	}
	resumed := s.follow(1, key, deleted)
	if s.commit(1, kv.Op{Kind: kv.OpPut, Span: key}); len(resumed.events) != 1 || len(quiet.events) != 2 {
		t.Errorf("a feed from after it had %+v, and one that was open throughout %+v", resumed, quiet)
	}
}

// A Compact lets a learner vote without the history that its lean snapshot left out. Seed 71154 of TestWatches found this.
func TestAFeedThatIsJustBehindACompactLeavesAVoterWithoutThatHistory(t *testing.T) {
	t.Parallel()
	s, first := withLeanLearner(t)
	s.withholdSnapshots(3)
	s.put(1, 1, bound)
	s.clients.compacted = s.clients.workload.modified[1]
	s.order(func(done func(error)) {
		s.byID[1].process.host.Compact(s.clients.compacted, func(_ kv.Revision, err error) { done(err) })
	})
	s.quorum(3, 1, 2)
	if f := s.follow(3, keys.Point(keyName(2)), first-1); f.last.Err != nil || len(f.events) == 0 || f.events[0].Modified != first {
		t.Errorf("a feed from %d had %d events, and then: %v", first, len(f.events), f.last.Err)
	}
}

func TestAFeedNeitherShowsKeysInDoubtNorPassesOverThem(t *testing.T) {
	t.Parallel()
	s, key := loseAnOutcome(t), keys.Point(keyName(3))
	open := s.follow(3, key, 0)
	s.runRecovery(nil)
	if s.sleep(6 * time.Second); !errors.Is(open.last.Err, kv.ErrInDoubt) || len(open.events) > 0 {
		t.Errorf("a feed that was open had %+v", open)
	}
	if fresh := s.follow(4, keys.Users, -1); !errors.Is(fresh.last.Err, kv.ErrInDoubt) {
		t.Errorf("a new feed had %+v", fresh)
	}
	s.accept(4, 3)
	s.sleep(time.Second)
	resumed, fresh := s.follow(5, key, 0), s.follow(5, key, -1)
	s.put(5, 3, bound)
	if s.sleep(time.Second); !errors.Is(resumed.last.Err, kv.ErrCompacted) || len(fresh.events) != 1 {
		t.Errorf("once the key is accepted, a feed from before had %+v, and a new one %+v", resumed, fresh)
	}
}

// feedTraffic counts the updates of feeds that are sent between nodes from now on, and their bytes.
func (s *script) feedTraffic() (messages, bytes *int) {
	messages, bytes = new(int), new(int)
	s.network.censor(func(_ *machine, m wire.Message) bool {
		if is[*wire.FeedUpdates](m) {
			*messages, *bytes = *messages+1, *bytes+len(codec.Marshal(m))
		}
		return false
	})
	return messages, bytes
}

func TestAFeedLeavesAReplicaThatIsNotFedAndComesBack(t *testing.T) {
	t.Parallel()
	s, key := newScript(t, 1, 1, 1), keys.Point(keys.User("watched"))
	s.quorum(1, 2, 3)
	f := s.follow(3, key, -1)
	mend := s.network.censor(func(to *machine, m wire.Message) bool { return to == s.byID[3] && is[*wire.Raft](m) })
	_, at := s.commit(1, kv.Op{Kind: kv.OpPut, Span: key})
	if s.sleep(3 * time.Second); len(f.events) != 1 || f.lastAt-at > 2500*time.Millisecond {
		t.Fatalf("after a put at %v, the feed had %+v", at, f)
	}
	mend()
	s.sleep(12 * time.Second)
	messages, _ := s.feedTraffic()
	if s.commit(1, kv.Op{Kind: kv.OpPut, Span: key}); len(f.events) != 2 || *messages > 0 {
		t.Errorf("the feed had %+v, and %d messages came from another site", f, *messages)
	}
}

func TestAFeedOfManyIdleGroupsIsPromptAndCheap(t *testing.T) {
	t.Parallel()
	const groups, puts = 500, 20
	s := newScript(t, 1, 1, 2) // node 4 has no replica, and shares its site with node 3
	s.move(0, 1, 2, 3)
	s.scenario.fullSize = true // so that the checks do not visit every group in every iteration
	s.widen(groups)            // which leaves every link 75 ms long
	s.network.links[2][3].delay, s.network.links[3][2].delay = time.Millisecond/2, time.Millisecond/2
	s.sleep(5 * time.Second)
	f, slowest := s.follow(4, keys.Users, -1), time.Duration(0)
	messages, bytes := s.feedTraffic()
	for range puts {
		_, at := s.commit(3, kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), 10000+s.IntN(groups)))})
		slowest = max(slowest, f.lastAt-at)
	}
	t.Logf("%d events, up to %v after their acknowledgements, in %d messages of %d bytes", len(f.events), slowest, *messages, *bytes)
	if len(f.events) != puts || slowest > 50*time.Millisecond || *bytes > puts*groups {
		t.Error("each should come within 50 ms, for less than a byte a group")
	}
}

// The event of a delete is read from the store, as are all those of a feed that is catching up.
func TestAFeedThatIsCurrentDoesNotQueueBehindThoseThatAreCatchingUp(t *testing.T) {
	t.Parallel()
	s, key, old := newScript(t, 1), keys.Point(keys.User("watched")), keys.Point(keys.User("old"))
	s.tuning.knobs.FeedPageBytes = 1
	first, _ := s.commit(1, kv.Op{Kind: kv.OpPut, Span: key})
	for range 8 {
		s.commit(1, kv.Op{Kind: kv.OpPut, Span: old})
	}
	p, current := s.byID[1].process, s.follow(1, key, -1)
	p.input(func() {
		for range 1000 {
			var behind *feed.Feed
			behind = p.host.Feeds().Open(feed.Request{Span: old, After: first}, func(feed.Batch) { p.host.Feeds().Ask(behind) })
		}
	})
	s.sleep(time.Second)
	_, at := s.commit(1, kv.Op{Kind: kv.OpDelete, Span: key})
	if len(current.events) != 1 || current.lastAt-at > 100*time.Millisecond {
		t.Errorf("after a delete at %v, the feed had %d events, by %v", at, len(current.events), current.lastAt)
	}
}

// Each look at a long history takes much of a poll, whether or not there is a worker to read it.
func TestAFeedThatIsCurrentIsPolledBeforeThoseWithLongHistories(t *testing.T) {
	t.Parallel()
	s, key, old := newScript(t, 1), keys.Point(keys.User("watched")), keys.Prefix(keys.User("old"))
	s.tuning.knobs.FeedPageBytes = 1
	first, _ := s.commit(1, kv.Op{Kind: kv.OpPut, Span: key})
	history := new(kv.Txn)
	for i := range 800 {
		history.Then = append(history.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(old.Start, i))})
	}
	s.commit(1, kv.Op{Kind: kv.OpTxn, Txn: history})
	p, current := s.byID[1].process, s.follow(1, key, -1)
	p.input(func() {
		for range 300 {
			p.host.Feeds().Open(feed.Request{Span: old, After: first}, func(feed.Batch) {})
		}
	})
	s.sleep(2 * time.Second)
	for puts := 1; puts <= 5; puts++ {
		_, at := s.commit(1, kv.Op{Kind: kv.OpPut, Span: key})
		if len(current.events) != puts || current.lastAt-at > 50*time.Millisecond {
			t.Errorf("after put %d at %v, the feed had %d events, by %v", puts, at, len(current.events), current.lastAt)
		}
	}
}

// The current feeds keep their session full.
func TestAFeedThatIsBehindAdvancesBesideBusyCurrentOnes(t *testing.T) {
	t.Parallel()
	s, key, old := newScript(t, 1), keys.Point(keys.User("watched")), keys.Point(keys.User("old"))
	s.tuning.knobs.FeedPageBytes = 100
	put := kv.Op{Kind: kv.OpPut, Span: key, Value: make([]byte, 10)}
	first, _ := s.commit(1, put)
	for range 11 {
		s.follow(1, key, -1)
	}
	for range 2 {
		s.commit(1, kv.Op{Kind: kv.OpPut, Span: old})
	}
	p, events := s.byID[1].process, 0
	write := func(puts int) {
		for range puts {
			p.submit(&kv.Txn{Then: []kv.Op{put}}, 0, func() {}, func(kv.Result, error) {})
			s.sleep(2 * time.Millisecond)
		}
	}
	write(50)
	p.input(func() {
		var behind *feed.Feed
		behind = p.host.Feeds().Open(feed.Request{Span: old, After: first}, func(batch feed.Batch) {
			events += len(batch.Events())
			p.input(func() { p.host.Feeds().Ask(behind) })
		})
	})
	if write(1000); events != 2 {
		t.Errorf("after 2 s, the feed that is behind has had %d of its 2 events", events)
	}
}

func TestARevisionThatIsTooLargeEndsAFeed(t *testing.T) {
	t.Parallel()
	s, all := newScript(t, 1), keys.Prefix(keys.User("watched"))
	s.tuning.knobs.FeedPageBytes, s.tuning.knobs.FeedRevisionBytes = 200, 1000
	f := s.follow(1, all, -1)
	for i := range 30 {
		s.commit(1, kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(all.Start, 10+i))})
	}
	s.commit(1, kv.Op{Kind: kv.OpDelete, Span: keys.Prefix(all.Start + "1")})
	deleted, _ := s.commit(1, kv.Op{Kind: kv.OpDelete, Span: all})
	if len(f.events) != 30+10 || !errors.Is(f.last.Err, kv.ErrCompacted) || f.last.Compacted != deleted+1 {
		t.Errorf("with 20 keys deleted at %d, the feed had %d events, and then %+v", deleted, len(f.events), f.last)
	}
}
