package feed

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A crowd is a source with one replica, and a session for each subscription.
type crowd struct {
	*Source
	t       *testing.T
	party   uint32 // of the next subscription
	node    *envtest.Node
	replica *idleReplica
	subs    []*subscription
	jobs    int
	got     map[*subscription][]kv.Change
}

func newCrowd(t *testing.T) *crowd {
	store, err := mvcc.Open("store", mvcc.Options{FS: vfs.NewMem(), Small: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	c := &crowd{t: t, node: envtest.NewNode(), got: make(map[*subscription][]kv.Change)}
	c.replica = &idleReplica{group.New(plan.FirstGroup, keys.Users, plan.Quorum, 1), c.node.Clock.Reading()}
	c.Source = NewSource(SourceConfig{Node: &c.node.Node, Store: store, ReplicaFrom: func(string) Replica { return c.replica }})
	return c
}

func (c *crowd) follow(span keys.Span, after kv.Revision) *subscription {
	session := &sourceSession{subs: make(map[uint64]*subscription)}
	c.obey(session, &wire.FeedOrder{Leg: 1, Keys: keys.Set{span}, After: after, Party: c.party})
	c.subs = append(c.subs, session.subs[1])
	return session.subs[1]
}

// write puts some keys at one revision, and returns their changes.
func (c *crowd) write(written ...string) (changes []kv.Change) {
	c.node.Advance(longestGather)
	revision := c.node.Clock.Reading()
	for _, key := range written {
		if err := c.Tap().Put(kv.Record{Key: key, Created: revision, Modified: revision, Version: 1}); err != nil {
			c.t.Fatal(err)
		}
		changes = append(changes, kv.Change{Revision: revision, Key: key})
	}
	c.replica.closed, c.replica.state.LastWrite = revision, revision
	return changes
}

// step polls once, makes the reads that this starts, and takes all that has been sent.
func (c *crowd) step() {
	c.node.Advance(longestGather)
	c.replica.closed = c.node.Clock.Reading() - 1
	c.poll()
	tasks := c.Effects.Tasks
	c.Effects.Tasks, c.jobs = nil, c.jobs+len(tasks)
	for _, task := range tasks {
		if err := task.Work(); err != nil {
			c.t.Fatal(err)
		}
		task.Done()
	}
	for _, sub := range c.subs {
		session := sub.session
		for _, update := range session.queue {
			for _, e := range update.Events {
				c.got[sub] = append(c.got[sub], e.Change())
			}
		}
		session.queue, session.bytes = nil, 0
		c.obey(session, &wire.FeedOrder{Leg: 1, More: true})
	}
}

func someKeys(from, to int) (all []string) {
	for i := from; i < to; i++ {
		all = append(all, key(i))
	}
	return all
}

func TestAWriteUnderManyWatchesTakesNoNoteForEachPairAndLosesNoEvent(t *testing.T) {
	for name, room := range map[string]int{"from the list": 24 << 20, "from the store": 1 << 16} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t)
			c.node.Knobs.FeedBacklogBytes = room
			if c.writeUnderManyWatches(); c.jobs > 0 != (name == "from the store") {
				t.Errorf("the store was read by %d jobs", c.jobs)
			}
		})
	}
}

func (c *crowd) writeUnderManyWatches() {
	const watches, written = 300, 400
	t := c.t
	for i := range watches {
		c.follow(keys.Span{Start: key(i / 10), End: key(written - i/10)}, c.replica.closed)
	}
	lone := c.follow(keys.Point(key(written)), c.replica.closed)
	var all []kv.Change
	for range 2 {
		all = append(all, c.write(someKeys(0, written+1)...)...)
		if c.changes > maxFanOut+written*fewSubscriptions {
			t.Errorf("one write has taken %d notes", c.changes)
		}
		if len(lone.backlog.regions) > 0 {
			t.Error("the watch of another key has been left to scan for its event")
		}
		c.step()
	}
	for i := 0; i < 5000 && c.current.waiting+c.behind.waiting > 0; i++ {
		c.step()
	}
	for _, sub := range c.subs {
		want := slices.DeleteFunc(slices.Clone(all), func(change kv.Change) bool { return !sub.keys.Contains(change.Key) })
		if got := c.got[sub]; !slices.Equal(got, want) {
			t.Fatalf("the watch of %v has had %d events, and not its %d", sub.keys, len(got), len(want))
		}
	}
}

func TestAWatchThatResumesWaitsForFewOfAnotherPartysScans(t *testing.T) {
	const watches, written = 300, 400
	c := newCrowd(t)
	c.node.Knobs.FeedBacklogBytes = 1 << 16 // so that a job has room for one scan
	before := c.replica.closed
	c.write(someKeys(0, written+1)...)
	c.node.Advance(2 * oldAfter)
	for range watches {
		c.follow(keys.Span{Start: key(0), End: key(written)}, before)
	}
	c.step()
	c.party++
	late := c.follow(keys.Span{Start: key(0), End: key(written)}, before)
	for range 30 {
		c.step()
	}
	if len(c.got[late]) != written {
		t.Errorf("it has had %d events", len(c.got[late]))
	}
	if busy := slices.DeleteFunc(c.subs, func(sub *subscription) bool { return len(c.got[sub]) == written }); len(busy) < watches/2 {
		t.Errorf("only %d of the others are still behind", len(busy))
	}
}

func TestChangesThatArePutOffAreLookedForOnlyAtTheirOwnKeys(t *testing.T) {
	const watches, written = 300, 200
	c := newCrowd(t)
	for i := range watches {
		c.follow(keys.Span{Start: key(0), End: key(written + i)}, c.replica.closed)
	}
	c.write(someKeys(0, written)...)
	c.noteUnnoted()
	for _, sub := range c.subs {
		parts, _ := sub.backlog.due(never.Revision)
		if sought := keysOf(parts, sub.keys); len(sought) == 0 || slices.ContainsFunc(sought, func(s keys.Span) bool { return !s.IsPoint() }) {
			t.Fatalf("a watch would scan %v", sought)
		}
	}
}
