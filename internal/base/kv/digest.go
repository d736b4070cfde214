package kv

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// A Digest is a checksum of what decides a transaction's writes, where the sums of its puts do not: its shape, its comparisons
// and its deletions. Zero means that there is none. Digests are logged, so the way to make them can never change.
type Digest uint32

const (
	// digestBits fit a varint of four bytes.
	digestBits = 28
	// What has been gathered for a digest is replaced by its hash once it is over foldAbove bytes, and so is a string
	// over longestGathered. So a small transaction is hashed in one pass, and none needs more room than is on the stack.
	foldAbove, longestGathered = 256, 64
)

// Digest returns the digest of t, which may be nil. One that only makes plain puts needs none.
func (t *Txn) Digest() Digest {
	if t == nil || t.onlyPuts() {
		return 0
	}
	return DigestOf(t.hash())
}

// DigestOf shortens a hash.
func DigestOf(hash uint64) Digest { return max(Digest(hash>>(64-digestBits)), 1) }

func (t *Txn) onlyPuts() bool {
	for i := range t.Then {
		if op := &t.Then[i]; op.Kind != OpPut || op.IgnoreValue || op.MustExist {
			return false
		}
	}
	return len(t.If) == 0 && len(t.Else) == 0
}

func (t *Txn) hash() uint64 {
	var room [2 * foldAbove]byte
	b := room[:0]
	for _, n := range [...]int{len(t.If), len(t.Then), len(t.Else)} {
		b = binary.LittleEndian.AppendUint32(b, uint32(n))
	}
	for i := range t.If {
		c := &t.If[i]
		b = append(digestSpan(b, c.Span), byte(c.Target), byte(c.Relation), bit(c.Partial))
		b = binary.LittleEndian.AppendUint32(b, uint32(c.Elided))
		b = binary.LittleEndian.AppendUint64(b, uint64(c.Number))
		if len(c.Value) > 0 {
			b = binary.LittleEndian.AppendUint64(b, xxhash.Sum64(c.Value))
		}
	}
	for _, ops := range [...][]Op{t.Then, t.Else} {
		for i := range ops {
			op := &ops[i]
			b = append(digestSpan(b, op.Span), byte(op.Kind), byte(op.Failure), bit(op.Partial)<<2|bit(op.IgnoreValue)<<1|bit(op.MustExist))
			b = binary.LittleEndian.AppendUint32(b, uint32(op.Skipped))
			b = binary.LittleEndian.AppendUint64(b, uint64(op.Created))
			if op.Kind == OpTxn {
				b = binary.LittleEndian.AppendUint64(b, op.Txn.hash())
			}
		}
	}
	return xxhash.Sum64(b)
}

func digestSpan(b []byte, s keys.Span) []byte {
	b = digestString(fold(b), s.Start)
	if s.IsPoint() {
		return append(b, 0)
	}
	return digestString(b, s.End)
}

func digestString(b []byte, s string) []byte {
	if len(s) > longestGathered {
		return binary.LittleEndian.AppendUint64(append(b, longestGathered+2), xxhash.Sum64String(s))
	}
	return append(append(b, byte(len(s)+1)), s...)
}

func fold(b []byte) []byte {
	if len(b) > foldAbove {
		return binary.LittleEndian.AppendUint64(b[:0], xxhash.Sum64(b))
	}
	return b
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}
