package kv

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// A Commit is a transaction that is known to have committed, although a store may not have its writes yet.
type Commit struct {
	Txn      *Txn
	Verdicts Verdicts
	Revision Revision
}

// Writing returns the Commit of some puts that are known to take effect.
func Writing(rev Revision, puts ...Op) Commit {
	t := &Txn{Then: puts}
	for i := range puts {
		puts[i].Skipped = 0
	}
	return Commit{Txn: t, Verdicts: t.AllFound(), Revision: rev}
}

// Code implements codec.Value.
func (c *Commit) Code(coder *codec.Coder) {
	codec.Required(coder, 1, &c.Txn)
	codec.Bytes(coder, 2, &c.Verdicts)
	codec.Int(coder, 3, &c.Revision)
}

// Overlay returns a store's snapshot at a revision, with the writes of some transactions that have committed at or
// below it. They must include every write to their keys from their own revisions up to that one, and several may write
// one key only if they share it. The result reads at that revision, whichever it is asked for.
func Overlay(store Reader, at Revision, commits []Commit) Reader {
	o := &overlay{draft{snapshot: store, at: at}}
	for _, c := range slices.SortedFunc(slices.Values(commits), func(a, b Commit) int { return cmp.Compare(a.Revision, b.Revision) }) {
		if Decide(c.Txn, c.Verdicts).Writes {
			o.rev = c.Revision
			follow(c.Txn, c.Verdicts, o.add)
		}
	}
	return o
}

type overlay struct{ draft }

func (o *overlay) Get(key string, _ Revision) (Record, bool, error) { return o.get(key, true) }

func (o *overlay) Head(key string, _ Revision) (Record, bool, error) {
	record, found, err := o.get(key, false)
	record.Value = nil
	return record, found, err
}

func (o *overlay) Scan(span keys.Span, _ Revision, visit func(Record, func() ([]byte, error)) bool) error {
	if span.Empty() {
		return nil
	}
	err := o.scan(span, func(r Record, value func() ([]byte, error)) error {
		if !visit(r, value) {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}
