package checksum

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A fixture is a replica that has had keys put, overwritten and deleted, and in which key 0 is locked and a prefix is cordoned.
type fixture struct {
	testing.TB
	*mvcc.Store
	state *group.State
	from  kv.Revision
}

func key(i int) string { return keys.User(fmt.Sprintf("%07d", i)) }

func (f fixture) must(err error) {
	if err != nil {
		f.Fatal(err)
	}
}

func newFixture(t testing.TB, count, valueBytes int) fixture {
	f := fixture{TB: t, state: group.New(plan.FirstGroup, keys.Users, plan.Quorum, 1)}
	var err error
	f.Store, err = mvcc.Open("store", mvcc.Options{FS: vfs.NewMem(), Small: true})
	f.must(err)
	t.Cleanup(func() { f.Close() })
	for rev := kv.Revision(1); rev <= 2; rev++ {
		for i := range count {
			f.must(f.Put(kv.Record{Key: key(i), Value: make([]byte, valueBytes), Created: 1, Modified: rev}))
		}
	}
	f.must(f.Delete(keys.Span{Start: key(10), End: key(500)}, 3))
	f.state.Closed = 3
	prepare := &group.Prepare{Txn: &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(key(0))}}}}
	prepare.Ticket.Node = 1
	f.must(f.state.Apply(f, group.Entry{Command: prepare}, prepare.Footprint()))
	raise := &group.CordonStep{Action: group.Raise, Keys: keys.Set{keys.Prefix(keys.User("cordoned"))}}
	raise.Cordon.ID.Began = 1
	f.must(f.state.Apply(f, group.Entry{Command: raise}, raise.Footprint()))
	f.state.Closed = 10
	return f
}

func (f fixture) sum(step int) (sum uint64) {
	view := f.View()
	defer view.Close()
	hasher := Of(f.state, view, f.from).Hasher()
	for done := false; !done; sum, done = hasher.Sum() {
		_, err := hasher.Step(step)
		f.must(err)
	}
	return sum
}

func TestOnlyWhatMustBeTheSameIsHashed(t *testing.T) {
	put := func(r kv.Record) func(fixture) { return func(f fixture) { f.must(f.Put(r)) } }
	want := newFixture(t, 1000, 1).sum(1 << 30)
	for name, c := range map[string]struct {
		change  func(fixture)
		differs bool
	}{
		"nothing but the steps": {func(fixture) {}, false},
		"garbage collection": {func(f fixture) {
			_, err := f.Collect(keys.Users, 5)
			f.must(err)
			f.state.GCThreshold = 5
		}, false},
		"a write that is yet to be replayed":  {put(kv.Record{Key: key(1), Modified: 11}), false},
		"a commit that is yet to be replayed": {put(kv.Record{Key: key(0), Modified: 4}), false},
		"a load that is yet to be replayed":   {put(kv.Record{Key: keys.User("cordoned"), Modified: 6}), false},
		"another group's key":                 {put(kv.Record{Key: keys.System.Start, Modified: 4}), false},

		"a value":         {put(kv.Record{Key: key(999), Value: []byte{1}, Created: 1, Modified: 2}), true},
		"a revision":      {put(kv.Record{Key: key(1), Value: []byte{0}, Created: 1, Modified: 3}), true},
		"a deleted key":   {put(kv.Record{Key: key(20), Modified: 4}), true},
		"a missing key":   {func(f fixture) { f.must(f.Delete(keys.Point(key(600)), 4)) }, true},
		"a lock":          {func(f fixture) { f.state.Locks()[0].Attempt++ }, true},
		"the group state": {func(f fixture) { f.state.Compacted++ }, true},
	} {
		f := newFixture(t, 1000, 1)
		c.change(f)
		if differs := f.sum(1) != want; differs != c.differs {
			t.Errorf("after a change of %s, the checksum differs: %v", name, differs)
		}
	}
}

// Key 600 has versions at 1, 2, 4 and 6, and is deleted at 8. The history is hashed from 3 on.
func TestOldVersionsAreHashedAsReadsSeeThem(t *testing.T) {
	deleteOne := func(f fixture) { f.must(f.Delete(keys.Point(key(600)), 8)) }
	sum := func(step int, changes ...func(fixture)) uint64 {
		f := newFixture(t, 1000, 1)
		f.from = 3
		for _, rev := range []kv.Revision{4, 6} {
			f.must(f.Put(kv.Record{Key: key(600), Created: 1, Modified: rev}))
		}
		for _, change := range changes {
			change(f)
		}
		return f.sum(step)
	}
	deleteFrom := func(first int, rev kv.Revision) func(fixture) {
		return func(f fixture) { f.must(f.Delete(keys.Span{Start: key(first), End: key(999)}, rev)) }
	}
	damage := func(rev kv.Revision) func(fixture) {
		return func(f fixture) { f.must(f.Put(kv.Record{Key: key(600), Value: []byte{1}, Created: 1, Modified: rev})) }
	}
	collect := func(f fixture) {
		_, err := f.Collect(keys.Users, 3)
		f.must(err)
	}
	want := sum(1<<30, deleteFrom(600, 8))
	for name, c := range map[string]struct {
		changes []func(fixture)
		differs bool
	}{
		"the steps":                 {[]func(fixture){deleteFrom(600, 8)}, false},
		"how a deletion is stored":  {[]func(fixture){deleteOne, deleteFrom(601, 8)}, false},
		"garbage collection":        {[]func(fixture){deleteFrom(600, 8), collect}, false},
		"a version that is too old": {[]func(fixture){damage(1), deleteFrom(600, 8)}, false},

		"the oldest version in sight": {[]func(fixture){damage(2), deleteFrom(600, 8)}, true},
		"a deleted version":           {[]func(fixture){damage(6), deleteFrom(600, 8)}, true},
		"a deletion's revision":       {[]func(fixture){deleteFrom(600, 9)}, true},
	} {
		if differs := sum(1, c.changes...) != want; differs != c.differs {
			t.Errorf("after a change of %s, the checksum differs: %v", name, differs)
		}
	}
}

// BenchmarkHasher reports the rate in the units by which checks are paced.
func BenchmarkHasher(b *testing.B) {
	for _, valueBytes := range []int{16, 1 << 10, 50 << 10} {
		b.Run(fmt.Sprint(valueBytes, "B"), func(b *testing.B) {
			count := 32 << 20 / (valueBytes + recordCost)
			f := newFixture(b, count+490, valueBytes)
			f.must(f.Flush())
			b.SetBytes(32 << 20)
			for b.Loop() {
				f.sum(256 << 10)
			}
		})
	}
}
