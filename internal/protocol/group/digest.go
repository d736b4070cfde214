package group

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Digests are checksums of what decides an entry's writes. A replica whose copy of the entry fails one does not act on
// it, and diverges. They are logged, so the way to make them can never change. Zero passes.
type Digests struct {
	Txn      kv.Digest // of the command's transaction
	Resolves kv.Digest // of all that Entry.Resolves yields
}

// Code implements codec.Value. These are the last fields of an Entry.
func (d *Digests) Code(c *codec.Coder) {
	codec.Uint(c, 6, &d.Txn)
	codec.Uint(c, 7, &d.Resolves)
}

// Seal gives a decoded entry its digests, and appends them to the bytes that it was decoded from. So they are of what
// every replica will decode, whatever else the command had when it was coded.
func (e *Entry) Seal(coded []byte) []byte {
	e.Digests = Digests{TxnOf(e.Command).Digest(), e.digestResolves()}
	if e.Digests == (Digests{}) {
		return coded
	}
	return codec.Append(coded, &e.Digests)
}

// intact reports whether the entry's transaction matches its digest.
func (e *Entry) intact() bool {
	return e.Digests.Txn == 0 || e.Digests.Txn == TxnOf(e.Command).Digest()
}

// ResolvesIntact reports whether the entry's resolves match their digest.
func (e *Entry) ResolvesIntact() bool {
	return e.Digests.Resolves == 0 || e.Digests.Resolves == e.digestResolves()
}

// dropResolves leaves the rest of the entry, and does not change what its copies share.
func (e *Entry) dropResolves() {
	if _, own := e.Command.(*Resolve); own {
		e.Command = nil
	}
	e.Carried = nil
}

func (e *Entry) digestResolves() kv.Digest {
	var hash uint64
	if own, ok := e.Command.(*Resolve); ok {
		hash = own.hash(hash)
	}
	for i := range e.Carried {
		hash = e.Carried[i].hash(hash)
	}
	if hash == 0 {
		return 0
	}
	return kv.DigestOf(hash)
}

// hash goes on from the hash of what is before the resolve.
func (r *Resolve) hash(before uint64) uint64 {
	for _, span := range r.Keys {
		before = hashWords(before, xxhash.Sum64String(span.Start), xxhash.Sum64String(span.End))
	}
	var flags uint64
	for i, set := range [...]bool{r.InDoubt, r.Whole, r.Shared} {
		if set {
			flags |= 1 << i
		}
	}
	id := r.Request
	return hashWords(before, uint64(id.Node), uint64(id.Boot), id.Seq, uint64(r.Revision), uint64(r.Withheld), flags, xxhash.Sum64(r.Verdicts))
}

func hashWords(words ...uint64) uint64 {
	var room [64]byte
	b := room[:0]
	for _, word := range words {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return xxhash.Sum64(b)
}
