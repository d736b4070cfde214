package permit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// The loop's iteration began at this instant, when the cluster time was ms(0).
const began = clock.Instant(time.Hour)

func ms(n int) kv.Revision { return clock.Revisions(time.Hour + time.Duration(n)*time.Millisecond) }

// A fixture is a reader with one key, which was written a second ago. Tests change it before they call get.
type fixture struct {
	*testing.T
	table   *Table
	permit  *Permit
	node    Node
	terms   Terms
	state   group.State
	entries []*replica.Entry

	passed, byWall time.Duration // when the get reads the clocks
	lag            time.Duration // of its revision
	begin          func(*Pass, clock.Instant, time.Time) bool
	published      func()
	entered        func()
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, passed: 10 * time.Millisecond, byWall: 10 * time.Millisecond, published: func() {}, entered: func() {}}
	store, err := mvcc.Open("store", mvcc.Options{FS: vfs.NewMem(), Small: true})
	f.must(err)
	t.Cleanup(func() { store.Close() })
	f.node = Node{Serving: true, Lease: liveness.MemberTerm{Until: began.Add(time.Second), AskedWall: ms(0)}}
	c := &f.node.Clock
	c.SetSize(3, 3)
	c.Advance(began, clock.Time(ms(0)))
	c.Steer(ms(0), false)
	f.table = NewTable(store, readlease.New(1, c, nil))
	f.permit, f.begin = f.table.NewPermit(2), f.table.Begin
	f.table.SetBase(1, ms(0))
	f.terms = Terms{Span: keys.Span{Start: "a", End: "z"}, Gate: readlease.Gate{Until: began.Add(time.Second)}, Closed: ms(100)}
	f.put("k", ms(-1000))
	return f
}

func (f *fixture) must(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) put(key string, rev kv.Revision) {
	_, err := f.table.store.Update(kv.Record{Key: key, Value: []byte("v"), Created: rev, Modified: rev, Version: 1})
	f.must(err)
}

// deleteAll deletes too many keys for each to be given a tombstone.
func (f *fixture) deleteAll(rev kv.Revision) {
	for i := range 10 {
		f.put(fmt.Sprint("b", i), ms(-1000))
	}
	f.must(f.table.store.Delete(f.terms.Span, rev))
}

func (f *fixture) get() (a Answer, outcome Outcome) {
	f.permit.Publish(f.terms, f.entries, &f.state)
	f.table.SetNode(f.node)
	f.published()
	var pass Pass
	if !f.begin(&pass, began.Add(f.passed), clock.Time(ms(0)).Add(f.byWall)) {
		return a, NotServing
	}
	own, _ := pass.Find("k")
	ticket, outcome := pass.Enter(own, "k")
	if f.entered(); outcome == OK {
		outcome = ticket.Read(pass.Present()-clock.Revisions(f.lag), &a)
	}
	if outcome == OK {
		outcome = pass.Reveal(&a)
	}
	return a, outcome
}

func writing(index int, spans ...keys.Span) *replica.Entry {
	return &replica.Entry{Position: group.Position{Term: 1, Index: uint64(index)}, Footprint: kv.Footprint{Writes: spans}}
}

func TestALateLoopDeclinesNoGetThatNeedsNoClosing(t *testing.T) {
	const late = 400 * time.Millisecond
	for name, test := range map[string]struct {
		want   Outcome
		change func(*fixture)
	}{
		"nothing else":             {OK, func(*fixture) {}},
		"a pause":                  {NotServing, func(f *fixture) { f.passed, f.byWall = 2*late, 2*late }},
		"a step of the wall clock": {NotServing, func(f *fixture) { f.byWall += 5 * time.Millisecond }},
		"no membership lease":      {NotServing, func(f *fixture) { f.node.Lease.Until = began.Add(late / 2) }},
		"a lapsed lease":           {NoPermit, func(f *fixture) { f.terms.Gate.Until = began.Add(late / 2) }},
		"an entry on the key":      {Pending, func(f *fixture) { f.entries = append(f.entries, writing(1, keys.Point("k"))) }},
	} {
		f := newFixture(t)
		f.passed, f.byWall, f.begin, f.lag = late, late, f.table.BeginLate, kv.LongClosed
		test.change(f)
		if _, got := f.get(); got != test.want {
			t.Errorf("with %s, a get is %v, and not %v", name, got, test.want)
		}
	}
}

// The step may have applied an entry whose revision the published terms call closed.
func TestAMarkStaysUntilTheTermsAreReplaced(t *testing.T) {
	f := newFixture(t)
	f.entries = append(f.entries, writing(1, keys.Point("k")))
	f.published = func() { f.permit.Mark(nil, &f.state) }
	if _, got := f.get(); got != Pending {
		t.Errorf("a get under the old terms is %v", got)
	}
	f.entries = nil
	if _, got := f.get(); got != OK {
		t.Errorf("a get under the new terms is %v", got)
	}
}

func TestWhatDeclinesAGet(t *testing.T) {
	for name, test := range map[string]struct {
		want   Outcome
		change func(*fixture)
	}{
		"a late loop":                   {NotServing, func(f *fixture) { f.passed, f.byWall = 2*usualAge, 2*usualAge }},
		"a freeze":                      {NotServing, func(f *fixture) { f.byWall += 5 * time.Millisecond }},
		"no membership lease":           {NotServing, func(f *fixture) { f.node.Lease.Until = began + 1 }},
		"none by the wall clock":        {NotServing, func(f *fixture) { f.node.Lease.AskedWall = ms(5 - 30_000) }},
		"a lapsed lease":                {NoPermit, func(f *fixture) { f.terms.Gate.Until = began + 1 }},
		"a resignation":                 {NoPermit, func(f *fixture) { f.published = f.table.leases.Resign }},
		"a split":                       {NoPermit, func(f *fixture) { f.terms.Span.End = "k" }},
		"a withdrawal amid the get":     {NoPermit, func(f *fixture) { f.entered = f.permit.Withdraw }},
		"an entry on the key":           {Pending, func(f *fixture) { f.entries = append(f.entries, writing(1, keys.Point("k"))) }},
		"an entry on another":           {OK, func(f *fixture) { f.entries = append(f.entries, writing(1, keys.Point("j"))) }},
		"an entry on a range":           {NoPermit, func(f *fixture) { f.entries = append(f.entries, writing(1, f.terms.Span)) }},
		"a late closing":                {Unclosed, func(f *fixture) { f.terms.Closed = ms(9) }},
		"a leader":                      {OK, func(f *fixture) { f.lead(ms(11), ms(11)) }},
		"a leader that may be stamping": {Unclosed, func(f *fixture) { f.lead(ms(9), ms(100)) }},
		"a leader with no ceiling":      {Unclosed, func(f *fixture) { f.lead(ms(100), ms(9)) }},
		"a new version":                 {CommitWait, func(f *fixture) { f.put("k", ms(6)) }},
		"a version above the clock":     {CommitWait, func(f *fixture) { f.put("k", ms(20)) }},
		"a new deletion of its span":    {CommitWait, func(f *fixture) { f.deleteAll(ms(6)) }},
		"a clock in doubt":              {CommitWait, func(f *fixture) { f.node.Clock.SetDoubt(time.Millisecond) }},
		"a compaction above the clock":  {CommitWait, func(f *fixture) { f.terms.Floor = ms(20) }},
	} {
		f := newFixture(t)
		test.change(f)
		if _, got := f.get(); got != test.want {
			t.Errorf("with %s, a get is %v, and not %v", name, got, test.want)
		}
	}
}

func (f *fixture) lead(stampsAbove, ceiling kv.Revision) {
	f.terms.Closed, f.terms.Closer, f.terms.Ahead, f.terms.Ceiling = 1, 1, stampsAbove-ms(0), ceiling
}

func TestTheLoopLearnsWhatAGetHasShown(t *testing.T) {
	f := newFixture(t)
	a, _ := f.get()
	if !a.Found || a.Revision != ms(10) || f.table.Exchange(ms(0)) != ms(10) || a.Reveals != ms(-1000) {
		t.Errorf("after %+v, the reading is %d", a, f.table.Exchange(0))
	}
	f.node.ReadLag = time.Minute
	f.deleteAll(ms(-20))
	if a, outcome := f.get(); outcome != OK || a.Found || a.Revision != ms(-20) || a.Reveals != ms(-20) {
		t.Errorf("a get from before a deletion is %v: %+v", outcome, a)
	}
	f.state.LastWrite = ms(-10)
	if a, outcome := f.get(); outcome != Pending {
		t.Errorf("a get from before a write that may have left no version is %v: %+v", outcome, a)
	}
}

func TestAFetchHelpsOnlyASmallValue(t *testing.T) {
	for length, want := range map[int]Outcome{0: OK, 1000: OK, mvcc.MaxCachedBytes + 1: Large} {
		f := newFixture(t)
		f.must(f.table.store.Save(mvcc.Change{Clear: []keys.Span{f.terms.Span}}))
		f.must(f.table.store.Put(kv.Record{Key: "k", Value: make([]byte, length), Created: 1, Modified: 1, Version: 1}))
		_, before := f.get()
		f.table.Fetch("k")
		if a, after := f.get(); before != Uncached || after != want || want == OK && len(a.Record.Value) != length {
			t.Errorf("a get of %d bytes is %v, and then %v, with %d", length, before, after, len(a.Record.Value))
		}
	}
}

// Otherwise a busy node's clock could never lose a lead.
func TestGetsKeepAClockThatIsAheadRunningSlow(t *testing.T) {
	f := newFixture(t)
	f.node.Clock.Steer(ms(-50), false)
	if a, _ := f.get(); a.Revision <= ms(9) || a.Revision >= ms(10)-(ms(10)-ms(0))/20 {
		t.Errorf("10 ms later, it has moved by %v", clock.Duration(a.Revision-ms(0)))
	}
}

func TestMarksFollowALogAndAnyList(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	var list []*replica.Entry
	var listed listMarks[*replica.Entry]
	applied := 0
	for term := range uint64(300) {
		for range random.IntN(6) {
			e := writing(applied + len(f.entries) + 1)
			for range random.IntN(4) {
				e.Footprint.Writes = append(e.Footprint.Writes, keys.Point(fmt.Sprint(random.IntN(20))))
			}
			e.Term, f.entries = term, append(f.entries, e)
			list = slices.Insert(list, max(random.IntN(len(list)+1), int(term%2)*len(list)), e)
		}
		if random.IntN(20) == 0 {
			f.permit.Withdraw()
		}
		follow(&f.permit.marker, &listed, list, func(e *replica.Entry) keys.Set { return e.Footprint.Writes })
		f.permit.Publish(f.terms, f.entries, &f.state)
		want := make([]int32, slots)
		for _, e := range slices.Concat(f.entries, list) {
			for _, span := range e.Footprint.Writes {
				want[slotOf(f.table.store.Hash(span.Start))]++
			}
		}
		for slot := range want {
			if got := f.table.pending[slot].Load(); got != want[slot] {
				t.Fatalf("term %d: slot %d has %d marks, and not %d", term, slot, got, want[slot])
			}
		}
		list = slices.DeleteFunc(list, func(*replica.Entry) bool { return random.IntN(5) == 0 })
		f.entries = f.entries[:max(len(f.entries)-random.IntN(3), 0)]
		popped := min(random.IntN(4), len(f.entries))
		f.entries, applied = f.entries[popped:], applied+popped
	}
}
