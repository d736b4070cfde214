package group

import (
	"iter"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// The Resolve of a transaction that has committed needs no entry of its own. Any Write, Prepare or Advance can carry it.
//
// An entry applies its command first, and so the command sees just the state that the entry before it has left. It then
// applies the resolves that it carries, whatever became of the command. A carried resolve names no keys: it releases the
// locks that its transaction has in the group at that moment. After a split those may be only some of the locks that its
// sender meant, so whoever confirms it must ask for its Outcome on the keys that were meant.

// CanCarry reports whether an entry with a command may carry resolves.
func CanCarry(command Command) bool {
	switch command.(type) {
	case *Write, *Prepare, *Advance:
		return true
	}
	return false
}

// Resolves yields the entry's command if that is a Resolve, and those that it carries.
func (e *Entry) Resolves() iter.Seq[*Resolve] {
	return func(yield func(*Resolve) bool) {
		if own, ok := e.Command.(*Resolve); ok && !yield(own) {
			return
		}
		for i := range e.Carried {
			if !yield(&e.Carried[i]) {
				return
			}
		}
	}
}

// applyCarried applies the resolves that an entry carries.
func (s *State) applyCarried(store kv.Writer, carried []Resolve) error {
	if s.Frozen() {
		return nil
	}
	for i := range carried {
		if err := s.resolve(store, &carried[i]); err != nil {
			return err
		}
	}
	return nil
}

// Prepared yields the keys of each of the group's prepare records for a request. After a merge there may be several.
func (s *State) Prepared(id RequestID) iter.Seq[keys.Set] {
	return func(yield func(keys.Set) bool) {
		for _, record := range s.txns.recordsOn(id) {
			if !yield(record.Keys) {
				return
			}
		}
	}
}

// codeCarried codes the resolves that an entry carries, after its command.
func (e *Entry) codeCarried(c *codec.Coder, field codec.Number) {
	codec.Slice(c, field, &e.Carried, func(c *codec.Coder, r *Resolve) {
		r.Code(c)
		c.Require(r.Revision > 0 && CanCarry(e.Command))
	})
}
