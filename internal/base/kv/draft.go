package kv

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Apply makes, at rev, the writes of the branches that the combined verdicts choose. It reads only
// below rev, so it can be repeated on a store that already holds rev and later versions. If the key or the lease
// of a put does not match its sum, it fails with ErrDamaged and writes nothing.
func Apply(w Writer, t *Txn, v Verdicts, rev Revision) error { return ApplyExcept(w, t, v, rev, nil) }

// ApplyExcept is Apply without the puts that divert takes over. That may be nil.
func ApplyExcept(w Writer, t *Txn, v Verdicts, rev Revision, divert func(*Op, Revision) bool) error {
	if op := t.lonePut(); op != nil && len(v) == 0 && divert == nil {
		r := op.record()
		if !r.HeadIntact() {
			return ErrDamaged
		}
		r.Created, r.Modified, r.Version = createdAt(op.Created, rev), rev, 1
		_, err := w.Update(r)
		return err
	}
	if !Decide(t, v).Writes {
		return nil
	}
	d := draft{snapshot: w, at: rev - 1, rev: rev, puts: make([]put, 0, len(t.Then))}
	follow(t, v, func(s step) {
		if divert == nil || s.Kind != OpPut || !divert(s.Op, rev) {
			d.add(s)
		}
	})
	if d.damaged {
		return ErrDamaged
	}
	for _, span := range d.deleted {
		if err := w.Delete(span, rev); err != nil {
			return err
		}
	}
	for _, p := range d.puts {
		if err := d.write(w, p); err != nil {
			return err
		}
	}
	return nil
}

// createdAt returns the Created of a key that is new at rev, given its put's.
func createdAt(asked, rev Revision) Revision {
	if asked > 0 {
		return min(asked, rev)
	}
	return rev
}

// lonePut returns the operation of a transaction that does nothing but put one key, or else nil.
func (t *Txn) lonePut() *Op {
	if len(t.If) > 0 || len(t.Then) != 1 {
		return nil
	}
	if op := &t.Then[0]; op.Kind == OpPut && !op.needsKey() && op.Failure == 0 && !op.Span.Empty() {
		return op
	}
	return nil
}

// write makes a put. One that keeps nothing of the last version has the store look its key up only once.
func (d *draft) write(w Writer, p put) error {
	if !p.keepValue && !p.keepLease && !p.adds && !d.hides(p.key) {
		_, err := w.Update(p.record())
		return err
	}
	record, err := d.resolve(p, true)
	if errors.Is(err, ErrDamaged) {
		record.Sum = record.Spoil()
	} else if err != nil {
		return err
	}
	return w.Put(record)
}

// A draft is a snapshot with a transaction's writes so far on top. It holds their net effect:
// first the spans in deleted go, then the puts arrive.
type draft struct {
	snapshot Reader
	at, rev  Revision
	deleted  keys.Set
	puts     []put // in key order, one for each key
	damaged  bool  // the key or the lease of some put does not match its sum, so no key can be read
}

// A put is resolved against the snapshot only when somebody needs the record.
type put struct {
	key        string
	first, rev Revision // of the first operation that puts the key, and of the last. Only in an overlay can they differ
	created    Revision // as in Op
	value      []byte
	sum        Sum // of the operation that gave the value
	lease      int64
	keepValue  bool  // the value is the snapshot's
	keepLease  bool  // likewise
	times      int64 // how many operations put the key
	adds       bool  // the value is a number, to be moved
	step       int64 // by this much
}

// record returns what the put would make of a key that is new, but with the sum of its operation.
func (p put) record() Record {
	return Record{Key: p.key, Value: p.value, Created: createdAt(p.created, p.first), Modified: p.rev, Version: p.times, Lease: p.lease, Sum: p.sum}
}

func (d *draft) add(s step) {
	switch {
	case s.Span.Empty():
	case s.Kind == OpPut:
		i, again := d.search(s.Span.Start)
		if !again {
			d.puts = slices.Insert(d.puts, i, put{key: s.Span.Start, first: d.rev, created: s.Created, keepValue: true, keepLease: true})
		}
		d.damaged = d.damaged || !s.headIntact()
		d.puts[i].rev = d.rev
		d.puts[i].times++
		if !s.IgnoreValue {
			d.puts[i].value, d.puts[i].sum, d.puts[i].keepValue = s.Value, s.Sum, false
			d.puts[i].adds, d.puts[i].step = false, 0
		}
		if s.IsAdd() {
			add, _ := ParseAdd(s.Value)
			d.puts[i].adds, d.puts[i].step = true, d.puts[i].step+add.Step
			d.damaged = d.damaged || !s.Sum.Fits(s.Value)
		}
		if !s.MustExist {
			d.puts[i].lease, d.puts[i].keepLease = s.Lease, false
		}
	case s.Kind == OpDelete:
		from, to := d.within(s.Span)
		d.puts = slices.Delete(d.puts, from, to)
		if s.found.has(present) {
			d.deleted = d.deleted.Add(s.Span)
		}
	}
}

func (d *draft) search(key string) (int, bool) {
	return slices.BinarySearchFunc(d.puts, key, func(p put, key string) int {
		return strings.Compare(p.key, key)
	})
}

// within returns the bounds in d.puts of a span that is not empty.
func (d *draft) within(span keys.Span) (from, to int) {
	from, _ = d.search(span.Start)
	to, _ = d.search(span.End)
	return from, to
}

func (d *draft) hides(key string) bool { return d.deleted.Contains(key) }

// resolve returns the record that a put makes. Unless value is set, it may come without its value.
func (d *draft) resolve(p put, value bool) (Record, error) {
	old, exists, err := lookUp(d.snapshot, p.key, min(d.at, p.first-1), p.keepValue && (value || p.adds))
	record := p.record()
	if p.keepValue {
		record.Value, record.Sum = old.Value, old.Sum
	}
	if p.keepLease {
		record.Lease = old.Lease
	}
	if exists && !d.hides(p.key) {
		record.Created = old.Created
		record.Version += old.Version
	}
	record.Sum = record.Resum()
	if p.adds && err == nil {
		err = record.move(p.step)
	}
	return record, err
}

// move adds a step to the number in r, whose verdict has shown that to be possible. The new value gets a sum of its own,
// which would hide any damage to the old one for good, so that is checked first.
func (r *Record) move(step int64) error {
	if !r.Sum.Fits(r.Value) {
		return ErrDamaged
	}
	if from, ok := ParseNumber(r.Value); ok { // it is not only if a recovery has lost the write that the verdict saw
		r.Value = formatNumber(from + step)
	}
	r.Sum = r.MakeSum()
	return nil
}

// read is resolve for a record that is to be shown. The put may have lain in a prepare record for long, so its value is checked.
func (d *draft) read(p put, value bool) (Record, error) {
	record, err := d.resolve(p, value)
	if err == nil && value && !record.Sum.Fits(record.Value) {
		return Record{}, ErrDamaged
	}
	return record, err
}

// get returns one record. Unless value is set, it may come without its value.
func (d *draft) get(key string, value bool) (Record, bool, error) {
	if d.damaged {
		return Record{}, false, ErrDamaged
	}
	if i, found := d.search(key); found {
		record, err := d.read(d.puts[i], value)
		return record, true, err
	}
	if d.hides(key) {
		return Record{}, false, nil
	}
	return lookUp(d.snapshot, key, d.at, value)
}

// A visitor is shown a record without its value, as in Reader.Scan.
type visitor func(r Record, value func() ([]byte, error)) error

// scan visits the records of a span that is not empty, in key order, until there is an error.
func (d draft) scan(span keys.Span, visit visitor) error {
	if d.damaged {
		return ErrDamaged
	}
	from, to := d.within(span)
	puts := d.puts[from:to]
	var failed error
	// visitPuts visits the puts up to and including key, and reports whether key has one.
	visitPuts := func(key string) (replaced bool) {
		for ; failed == nil && len(puts) > 0 && puts[0].key <= key; puts = puts[1:] {
			replaced = puts[0].key == key
			failed = d.visitPut(puts[0], visit)
		}
		return replaced
	}
	err := d.snapshot.Scan(span, d.at, func(r Record, value func() ([]byte, error)) bool {
		if !visitPuts(r.Key) && failed == nil && !d.hides(r.Key) {
			failed = visit(r, value)
		}
		return failed == nil
	})
	visitPuts(span.End)
	return cmp.Or(err, failed)
}

func (d *draft) visitPut(p put, visit visitor) error {
	record, err := d.resolve(p, false)
	if err != nil {
		return err
	}
	record.Value = nil
	return visit(record, func() ([]byte, error) {
		whole, err := d.read(p, true)
		return whole.Value, err
	})
}
