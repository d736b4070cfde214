package kv

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Verdicts say what a snapshot holds, as far as that decides what a transaction does. There is a
// byte for each comparison, put that needs its key to exist, and delete of the whole tree, depth
// first. A missing byte counts as zero: nothing found.
type Verdicts []byte

// A verdict is a set of findings. Each holds for a span if it holds for any part of it, so the
// verdicts of groups combine by union.
type verdict byte

const (
	present   verdict = 1 << iota // the span has a key
	refuted                       // comparison: it is false, whatever other groups find
	uncounted                     // delete: present does not tell how many keys it removes
)

func (v verdict) has(finding verdict) bool { return v&finding != 0 }

func (v Verdicts) at(i int) verdict {
	if i >= len(v) {
		return 0
	}
	return verdict(v[i])
}

func (op *Op) needsKey() bool   { return op.Kind == OpPut && (op.IgnoreValue || op.MustExist) }
func (op *Op) hasVerdict() bool { return op.Kind == OpDelete || op.needsKey() }

// Combine returns the verdicts on the keys of both v and other.
func (v Verdicts) Combine(other Verdicts) Verdicts {
	if len(v) < len(other) {
		v, other = other, v
	}
	if len(other) == 0 {
		return v
	}
	both := slices.Clone(v)
	for i, found := range other {
		both[i] |= found
	}
	return both
}

// Refutes reports whether v, which may cover only some of t's keys, shows that t takes Else.
func (v Verdicts) Refutes(t *Txn) bool {
	for i := range t.If {
		if v.at(i).has(refuted) {
			return true
		}
	}
	return false
}

// Outdated reports whether t asks for a version of a key that has been replaced by a revision.
// Revisions only rise, so it then takes Else at every later one.
func Outdated(r Reader, t *Txn, at Revision) bool {
	return slices.ContainsFunc(t.If, func(c Compare) bool {
		if c.Target != TargetModified || c.Relation != Equal || c.Number <= 0 || !c.Span.IsPoint() {
			return false
		}
		record, found, err := r.Head(c.Span.Start, at)
		return err == nil && found && int64(record.Modified) > c.Number
	})
}

// Check gives the verdicts on t at a revision. It reads nothing for plain puts and ranges.
func Check(r Reader, t *Txn, at Revision) (Verdicts, error) {
	var verdicts Verdicts
	var failed error
	add := func(v verdict, err error) {
		verdicts = append(verdicts, byte(v))
		failed = cmp.Or(failed, err)
	}
	t.visit(func(c *Compare) {
		add(checkCompare(r, c, at))
	}, func(op *Op) {
		if op.hasVerdict() {
			add(checkWrite(r, t, op, at))
		}
	})
	if failed != nil {
		return nil, failed
	}
	return verdicts, nil
}

func checkCompare(r Reader, c *Compare, at Revision) (verdict, error) {
	var found verdict
	err := each(r, c.Span, at, c.Target == TargetValue, func(record Record) bool {
		found |= present
		if !c.holdsFor(record) {
			found |= refuted
		}
		return !found.has(refuted)
	})
	if found == 0 && !c.Partial && !c.holdsForNone() {
		found = refuted
	}
	return found, err
}

func checkWrite(r Reader, t *Txn, op *Op, at Revision) (verdict, error) {
	var found verdict
	err := each(r, op.Span, at, false, func(Record) bool {
		found = present
		return false
	})
	oneKey := op.Span.IsPoint() && !op.Partial
	if op.Kind == OpDelete && (found.has(present) && !oneKey || t.writesBefore(op)) {
		found |= uncounted
	}
	return found, err
}

// writesBefore reports whether an earlier operation, of any branch, writes some of op's keys.
func (t *Txn) writesBefore(op *Op) (overlaps bool) {
	reached := false
	t.visit(nil, func(earlier *Op) {
		reached = reached || earlier == op
		overlaps = overlaps || !reached && earlier.writes() && earlier.Span.Overlaps(op.Span)
	})
	return overlaps
}

// each visits the records of span in key order, until visit returns false.
func each(r Reader, span keys.Span, at Revision, values bool, visit func(Record) bool) error {
	if span.Empty() {
		return nil
	}
	if span.IsPoint() {
		record, found, err := lookUp(r, span.Start, at, values)
		if found && err == nil {
			visit(record)
		}
		return err
	}
	var failed error
	err := r.Scan(span, at, func(record Record, value func() ([]byte, error)) bool {
		if values {
			record.Value, failed = value()
		}
		return failed == nil && visit(record)
	})
	return cmp.Or(err, failed)
}

func lookUp(r Reader, key string, at Revision, value bool) (Record, bool, error) {
	if value {
		return r.Get(key, at)
	}
	return r.Head(key, at)
}

// holds judges c by the verdict on all its keys.
func (c *Compare) holds(v verdict) bool {
	return !v.has(refuted) && (v.has(present) || c.holdsForNone())
}

// holdsForNone judges a span without keys: its numbers are all zero, and it has no value.
func (c *Compare) holdsForNone() bool { return c.Target != TargetValue && c.holdsFor(Record{}) }

func (c *Compare) holdsFor(r Record) bool {
	order := cmp.Compare(r.number(c.Target), c.Number)
	if c.Target == TargetValue {
		order = bytes.Compare(r.Value, c.Value)
	}
	switch c.Relation {
	case Equal:
		return order == 0
	case NotEqual:
		return order != 0
	case Less:
		return order < 0
	default:
		return order > 0
	}
}

func (r *Record) number(target Target) int64 {
	switch target {
	case TargetVersion:
		return r.Version
	case TargetCreated:
		return int64(r.Created)
	case TargetModified:
		return int64(r.Modified)
	default:
		return 0
	}
}
