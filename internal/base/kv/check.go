package kv

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Every replica checks a log entry's transaction before it can apply the next, so that work has a
// budget. It is counted in the records that exist at the revision, and in nothing that differs between
// replicas, such as tombstones, old versions or time. Changing these numbers changes the meaning of
// entries, and so needs a new format version.
const (
	entryBudget = 32 << 20 // in bytes read: about 120,000 small keys, or some tens of milliseconds
	recordCost  = 256      // for finding a record, besides its key and any value that is fetched
	compareCost = 8        // for each comparison made with it
)

// Check gives the verdicts on t at a revision. It reads nothing for plain puts and ranges, and passes
// over each key at most once for all the comparisons and deletes that have ranges.
func Check(r Reader, t *Txn, at Revision) (Verdicts, error) { return check(r, t, at, math.MaxInt) }

// CheckEntry is Check for a transaction in a log. If that exceeds the budget, it gives verdicts that make
// the transaction fail with TooCostly in every group, whatever verdicts they are combined with. If it meets a damaged
// record, it gives verdicts that are Damaged.
func CheckEntry(r Reader, t *Txn, at Revision) (Verdicts, error) {
	verdicts, err := check(r, t, at, entryBudget)
	switch {
	case errors.Is(err, ErrTooCostly):
		return Verdicts{byte(tooCostly)}, nil
	case errors.Is(err, ErrDamaged):
		return Verdicts{byte(damaged)}, nil
	}
	return verdicts, err
}

// MayBeCostly reports whether the work of checking t depends much on what is stored, because it looks
// into a range or fetches more than a couple of values. It may fetch a few more for adds, whose values are tiny unless
// the client has made a mistake.
func (t *Txn) MayBeCostly() bool {
	ranges, values, numbers := false, 0, 0
	t.visitProbes(func(p probe) {
		ranges = ranges || p.isRange()
		switch {
		case p.ofAdd():
			numbers++
		case p.values:
			values++
		}
	})
	return ranges || values > 2 || numbers > 16
}

// KeyWeight returns how many times the work of finding a key it may take to check t against it. It is 1
// unless t has dozens of comparisons with ranges.
func (t *Txn) KeyWeight() int {
	cost := recordCost
	t.visitProbes(func(p probe) {
		if p.compare != nil && p.isRange() {
			cost += compareCost
		}
	})
	return cost / recordCost
}

// A probe is a look at the store that yields one verdict.
type probe struct {
	span     keys.Span
	compare  *Compare // either this or op is nil
	op       *Op
	values   bool // it must fetch them. A put that keeps a value pays here for copying it later
	position int  // in Verdicts
}

func (p *probe) isRange() bool { return !p.span.Empty() && !p.span.IsPoint() }

func (p *probe) ofAdd() bool {
	if p.compare != nil {
		return p.compare.Target == TargetBounds
	}
	return p.op.IsAdd()
}

func (t *Txn) visitProbes(visit func(probe)) {
	position := 0
	t.visit(func(c *Compare) {
		if c.Elided == 0 {
			visit(probe{span: c.Span, compare: c, values: c.Target.ofValue(), position: position})
		}
		position += c.width()
	}, func(op *Op) {
		position += int(op.Skipped)
		if op.hasVerdict() {
			visit(probe{span: op.Span, op: op, values: op.IgnoreValue, position: position})
			position++
		}
	})
}

// A checker gathers the findings of probes, within a budget.
type checker struct {
	reader Reader
	at     Revision
	budget int
	found  Verdicts
}

func check(r Reader, t *Txn, at Revision, budget int) (Verdicts, error) {
	c := checker{reader: r, at: at, budget: budget}
	var ranges []probe
	var err error
	t.visitProbes(func(p probe) {
		c.found = append(c.found, make(Verdicts, p.position+1-len(c.found))...)
		if p.isRange() {
			ranges = append(ranges, p)
		} else if err == nil && !p.span.Empty() {
			err = c.probePoint(&p)
		}
	})
	if err == nil && len(ranges) > 0 {
		c.found, err = c.sweep(ranges)
	}
	if err != nil || c.found == nil {
		return nil, err
	}
	ops := t.countOps()
	t.visitProbes(func(p probe) { c.found[p.position] = byte(t.conclude(&p, c.found.at(p.position), ops)) })
	return c.found, nil
}

func (c *checker) probePoint(p *probe) error {
	if p.op != nil && p.op.IsAdd() && !p.op.Sum.Fits(p.op.Value) {
		return ErrDamaged
	}
	record, exists, err := lookUp(c.reader, p.span.Start, c.at, p.values)
	if !exists || err != nil {
		return err
	}
	c.show(p, &record)
	return c.charge(&record)
}

// show gives a probe one of its records, and reports whether no other can change its findings.
func (c *checker) show(p *probe, record *Record) (settled bool) {
	c.found[p.position] |= byte(present)
	if p.compare == nil {
		if p.op.IsAdd() {
			c.found[p.position] |= byte(judgeAdd(p.op.Value, record.Value))
		}
		return true
	}
	c.budget -= compareCost + min(len(p.compare.Value), len(record.Value))/8
	if p.compare.holdsFor(*record) {
		return false
	}
	c.found[p.position] |= byte(refuted)
	return true
}

func (c *checker) charge(record *Record) error {
	c.budget -= recordCost + len(record.Key) + len(record.Value)
	if c.budget < 0 {
		return ErrTooCostly
	}
	return nil
}

// sweep makes all the probes of ranges in one pass, which leaves out the keys that none still needs.
// So a range full of tombstones, which the budget cannot count, is crossed once and not once for each.
func (c checker) sweep(waiting []probe) (_ Verdicts, err error) {
	slices.SortStableFunc(waiting, func(a, b probe) int { return strings.Compare(a.span.Start, b.span.Start) })
	var open []probe // those that cover the stretch in hand, and are not settled
	var stretch keys.Span
	for err == nil && len(open)+len(waiting) > 0 {
		stretch.Start = stretch.End
		if len(open) == 0 {
			stretch.Start = waiting[0].span.Start
		}
		for len(waiting) > 0 && waiting[0].span.Start == stretch.Start {
			open, waiting = append(open, waiting[0]), waiting[1:]
		}
		soonest := slices.MinFunc(open, func(a, b probe) int { return strings.Compare(a.span.End, b.span.End) })
		stretch.End = soonest.span.End
		if len(waiting) > 0 {
			stretch.End = min(stretch.End, waiting[0].span.Start)
		}
		open, err = c.scan(stretch, open)
		open = slices.DeleteFunc(open, func(p probe) bool { return p.span.End == stretch.End })
	}
	return c.found, err
}

// scan shows the records of a span to probes that all cover it, and returns those that are not settled.
func (c *checker) scan(span keys.Span, open []probe) ([]probe, error) {
	var failed error
	err := c.reader.Scan(span, c.at, func(record Record, value func() ([]byte, error)) bool {
		fetched, kept := false, open[:0]
		for i := range open {
			if open[i].values && !fetched {
				record.Value, failed = value()
				fetched = true
			}
			if !c.show(&open[i], &record) {
				kept = append(kept, open[i])
			}
		}
		open, failed = kept, cmp.Or(failed, c.charge(&record))
		return failed == nil && len(open) > 0
	})
	return open, cmp.Or(err, failed)
}

// conclude turns what a probe has found in all its records into its verdict. t has so many operations.
func (t *Txn) conclude(p *probe, found verdict, ops int) verdict {
	if c := p.compare; c != nil {
		if found == 0 && !c.Partial && !c.holdsForNone() {
			return refuted
		}
		return found
	}
	oneKey := p.span.IsPoint() && !p.op.Partial
	if p.op.Kind == OpDelete && (found.has(present) && !oneKey || t.writesBefore(p.op, ops)) {
		found |= uncounted
	}
	return found
}

// writesBefore reports whether an earlier operation, of any branch, may write some of op's keys. Asking that of
// each delete takes time that grows with the square of the tree, so of a large one it is simply assumed.
func (t *Txn) writesBefore(op *Op, ops int) (overlaps bool) {
	const mostCompared = 256
	if ops > mostCompared {
		return true
	}
	reached := false
	t.visit(nil, func(earlier *Op) {
		reached = reached || earlier == op
		overlaps = overlaps || !reached && earlier.writes() && earlier.Span.Overlaps(op.Span)
	})
	return overlaps
}
