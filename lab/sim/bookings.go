package sim

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// This file judges the bookers. The markers show which bookings were made, and at which revisions. Running those one by one
// gives what each sailing held at every revision, and all that anybody was told must agree with that.

// A booking is one transaction, which is sent until it has an answer.
type booking struct {
	marker   string
	changes  []change
	previous bool // it asks for what it has replaced
	waitlist bool // if it is refused, it puts its marker all the same, so its refusal holds locks
	silent   bool // it has no Else

	result   *kv.Result
	during   moments // of the attempt that had that result
	repeated bool    // that was not the first
}

// A change is what a booking does to one sailing.
type change struct {
	sailing    int
	overwrites bool  // it puts its step as the value, and high bounds the version
	alone      bool  // it also makes a comparison that always holds, but that no share may make
	step       int64 // of an add
	low, high  int64 // of the result
}

type moments struct{ start, end int }

// A sight is a key's record, as somebody was shown it for a revision. during is zero unless that was the present.
type sight struct {
	record kv.Record
	at     kv.Revision
	during moments
}

const madeMark, waitlistMark = "made", "refused"

func (made *booking) String() string {
	return fmt.Sprintf("booking %q of %+v, with the result %+v,", keys.Bare(made.marker), made.changes, made.result)
}

func (made *booking) txn() *kv.Txn {
	t := new(kv.Txn)
	for _, c := range made.changes {
		key := sailings[c.sailing]
		op := addOp(key, fmt.Sprintf("add %d min %d max %d", c.step, c.low, c.high))
		if c.overwrites {
			op = putOp(key, fmt.Sprint(c.step))
			t.If = append(t.If, kv.Compare{Span: op.Span, Target: kv.TargetVersion, Relation: kv.Less, Number: c.high})
		}
		if c.alone {
			t.If = append(t.If, kv.Compare{Span: op.Span, Target: kv.TargetModified, Relation: kv.Greater})
		}
		op.Previous = made.previous
		t.Then = append(t.Then, op)
	}
	t.If, t.Then = append(t.If, missing(made.marker)), append(t.Then, putOp(made.marker, madeMark))
	switch {
	case made.waitlist:
		t.Else = []kv.Op{{Kind: kv.OpTxn, Txn: &kv.Txn{If: []kv.Compare{missing(made.marker)}, Then: []kv.Op{putOp(made.marker, waitlistMark)}}}}
	case !made.silent:
		t.Else = []kv.Op{{Span: keys.Point(made.marker)}}
	}
	t.CompareBounds()
	return t
}

// A level is what a sailing has held from a revision on.
type level struct {
	value, version int64
	revision       kv.Revision
}

type levels []level

func (all levels) at(revision kv.Revision) level {
	return all[max(sort.Search(len(all), func(i int) bool { return all[i].revision > revision })-1, 0)]
}

// fits reports whether every bound of a booking holds for the sailings as they were at a revision.
func (made *booking) fits(history []levels, revision kv.Revision) bool {
	return !slices.ContainsFunc(made.changes, func(c change) bool {
		was := history[c.sailing].at(revision)
		if c.overwrites {
			return was.version >= c.high
		}
		return was.value+c.step < c.low || was.value+c.step > c.high
	})
}

// judge takes the bookers' keys as they are at the end.
func (b *bookers) judge(final []kv.Record) {
	if b.scenario.disaster {
		b.judgeCounts(final)
		return
	}
	rows := make(map[string]kv.Record)
	for _, r := range final {
		rows[r.Key] = r
	}
	history := b.replay(rows)
	for _, key := range sailings {
		b.sights = append(b.sights, sight{record: rows[key], at: 1 << 60})
	}
	if left := history[0].at(1 << 60).value; left != 0 {
		b.fail(WrongAnswer, "the first sailing was said to be full, and has %d places left", left)
	}
	for _, made := range b.bookings {
		b.judgeAnswer(made, rows[made.marker], history)
	}
	for _, s := range b.sights {
		if sailing := slices.Index(sailings, s.record.Key); sailing >= 0 {
			b.judgeSight(sailing, s, history[sailing].at(s.at))
		}
	}
}

// replay runs the bookings that were made, in the order of their revisions.
func (b *bookers) replay(rows map[string]kv.Record) []levels {
	history := make([]levels, len(sailings))
	for i := range history {
		history[i] = levels{{b.places, 1, b.opened}}
	}
	byRevision := func(x, y *booking) int { return cmp.Compare(rows[x.marker].Modified, rows[y.marker].Modified) }
	for _, made := range slices.SortedFunc(slices.Values(b.bookings), byRevision) {
		row, exists := rows[made.marker]
		if !exists {
			continue
		}
		if row.Version != 1 || made.fits(history, row.Modified) != (string(row.Value) == madeMark) {
			b.fail(WrongWrite, "%v has left %q at %d, in version %d, after %v", made, row.Value, row.Modified, row.Version, history)
		}
		if string(row.Value) != madeMark {
			continue
		}
		b.counts["booking made"]++
		for _, c := range made.changes {
			was := history[c.sailing].at(row.Modified)
			if c.overwrites {
				was.value = 0
			}
			history[c.sailing] = append(history[c.sailing], level{was.value + c.step, was.version + 1, row.Modified})
		}
	}
	return history
}

// judgeAnswer checks what a booking was told, given its marker.
func (b *bookers) judgeAnswer(made *booking, row kv.Record, history []levels) {
	result := made.result
	switch {
	case result == nil:
	case result.Succeeded:
		if string(row.Value) != madeMark || row.Modified != result.Revision {
			b.fail(WrongWrite, "%v has left %+v", made, row)
		}
		for i, c := range made.changes {
			if made.previous {
				b.sights = append(b.sights, sight{record: result.Ops[i].Records[0], at: result.Revision - 1})
			}
			b.judgeOrder(c.sailing, made.during, result.Revision-1)
		}
	case made.repeated && row.Version > 0: // an earlier attempt has taken effect
	case string(row.Value) == madeMark:
		b.fail(WrongWrite, "%v was refused, and yet made at %d", made, row.Modified)
	case made.fits(history, result.Revision):
		b.fail(WrongAnswer, "%v was refused while there was room: %v", made, history)
	default:
		b.counts["booking refused"]++
	}
}

func (b *bookers) judgeSight(sailing int, s sight, want level) {
	value, err := strconv.ParseInt(string(s.record.Value), 10, 64)
	if err != nil || want != (level{value, s.record.Version, s.record.Modified}) || s.record.Created != b.opened {
		b.fail(WrongAnswer, "at %d sailing %d held %+v, but was shown as %+v", s.at, sailing, want, s.record)
	}
	if s.during.start != 0 {
		b.judgeOrder(sailing, s.during, s.at)
	}
}

// judgeOrder fails if a request has seen a sailing at a revision below a booking on it that had been answered before. That
// must hold however wrong the clocks are.
func (b *bookers) judgeOrder(sailing int, during moments, saw kv.Revision) {
	for _, earlier := range b.bookings {
		if earlier.result == nil || !earlier.result.Succeeded || earlier.during.end > during.start {
			continue
		}
		if earlier.result.Revision > saw && slices.ContainsFunc(earlier.changes, func(c change) bool { return c.sailing == sailing }) {
			b.fail(Stale, "a request saw sailing %d at %d, after %v had been answered", sailing, saw, earlier)
		}
	}
}

// A recovery may lose adds, and an operator may have some applied that were refused. But none may count twice. So in a
// disaster each add is sent only once, and has a digit of its own, in base four.
const digitsPerCount = 30

// countOnce makes one count after another, and adds to each from many nodes at once.
func (b *bookers) countOnce() {
	for i := 0; !b.settling; i++ {
		key := fmt.Sprint(sailings[i%len(sailings)], "/count/", i)
		if _, _, err := b.do(&kv.Txn{Then: []kv.Op{putOp(key, "0"), putOp(key+"/opened", "")}}); err != nil {
			continue
		}
		for digit := 0; digit < digitsPerCount && !b.settling && b.pause(150*time.Millisecond); digit++ {
			t := &kv.Txn{Then: []kv.Op{addOp(key, fmt.Sprint("add ", int64(1)<<(2*digit))), putOp(b.newBooking().marker, madeMark)}}
			b.background(func() { _, _, _ = b.do(t) }) // whatever comes of it
		}
	}
}

func (b *bookers) judgeCounts(final []kv.Record) {
	for _, r := range final {
		count, isCount := kv.ParseNumber(r.Value)
		digits := strconv.FormatInt(count, 4)
		if !isCount {
			continue
		}
		if strings.ContainsAny(digits, "23") {
			b.fail(WrongWrite, "an add has counted twice in %q, which is %s in base four", keys.Bare(r.Key), digits)
		}
		b.counts["add counted once"] += strings.Count(digits, "1")
	}
}
