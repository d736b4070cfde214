package group

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A Box is the memory for a common command and its usual parts, so that one allocation makes all.
type Box interface {
	// Command returns an empty command to decode into.
	Command() Command
}

// The boxes.
type (
	WriteBox struct {
		write Write
		txn   kv.Single
	}
	PrepareBox struct {
		prepare Prepare
		txn     kv.Single
	}
	ResolveBox struct {
		resolve Resolve
		key     [1]keys.Span
	}
)

// Command implements Box.
func (b *WriteBox) Command() Command {
	b.write.Txn = b.txn.Txn()
	return &b.write
}

// Command implements Box.
func (b *PrepareBox) Command() Command {
	b.prepare.Txn = b.txn.Txn()
	return &b.prepare
}

// Command implements Box.
func (b *ResolveBox) Command() Command {
	b.resolve.Keys = b.key[:0]
	return &b.resolve
}

// Make implements codec.Maker.
func (*Write) Make() codec.Value { return new(WriteBox).Command() }

// Make implements codec.Maker.
func (*Prepare) Make() codec.Value { return new(PrepareBox).Command() }

// Make implements codec.Maker.
func (*Resolve) Make() codec.Value { return new(ResolveBox).Command() }

// newRecord returns a prepare record with a copy of some keys, since it outlasts the values that those lie beside.
func newRecord(id RequestID, set keys.Set) *PrepareRecord {
	box := new(struct {
		record PrepareRecord
		key    [1]keys.Span
	})
	box.record.Request, box.record.Keys = id, append(box.key[:0], set...)
	return &box.record
}
