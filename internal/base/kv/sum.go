package kv

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/cespare/xxhash/v2"
)

// A Sum is the checksum of a record, or of a put that will become one. Zero means that there is none, as for all that
// was written before version.RowChecksums. Sums are stored, so the way to make them can never change.
//
// The low half is the CRC-32C of the value. The put's coordinator makes it, and everybody else only copies it.
//
// The high half is a hash of the head: the key, the revisions, the version, the lease and that CRC. The head can
// therefore be checked without the value, which may be large and far away. A put has no revisions or version yet, so
// its hash is made with zeros. A replica checks that hash before it replaces it with the record's.
type Sum uint64

// The hash of a head has its lowest bit set, so that no sum is zero. Spoil flips the next bit.
const summedBit, spoiledBit Sum = 1 << 32, 1 << 33

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// MakeSum returns the sum of r as it is now. It is for whoever is the first to hold r's value.
func (r *Record) MakeSum() Sum { return r.sumWith(crc32.Checksum(r.Value, castagnoli)) }

// Resum returns the sum for a record whose head has just been changed on purpose. It keeps the value's CRC, so any
// damage to the value still shows. A record without a sum gets none.
func (r *Record) Resum() Sum {
	if r.Sum == 0 {
		return 0
	}
	return r.sumWith(uint32(r.Sum))
}

// Spoil returns a sum that r does not match. It is for a record that has taken part of its head from a damaged one.
func (r *Record) Spoil() Sum { return r.sumWith(uint32(r.Sum)) ^ spoiledBit }

func (r *Record) sumWith(valueCRC uint32) Sum {
	return sumOf(r.Key, r.Created, r.Modified, r.Version, r.Lease, valueCRC)
}

// sumOf hashes the head with XXH64, since the standard CRC would move its buffer to the heap.
func sumOf(key string, created, modified Revision, version, lease int64, valueCRC uint32) Sum {
	var head [44]byte
	order := binary.LittleEndian
	order.PutUint64(head[0:], xxhash.Sum64String(key))
	order.PutUint64(head[8:], uint64(created))
	order.PutUint64(head[16:], uint64(modified))
	order.PutUint64(head[24:], uint64(version))
	order.PutUint64(head[32:], uint64(lease))
	order.PutUint32(head[40:], valueCRC)
	return Sum(xxhash.Sum64(head[:]))<<32 | summedBit | Sum(valueCRC)
}

// HeadIntact reports whether all of r but its value matches its sum. A record without a sum passes.
func (r *Record) HeadIntact() bool {
	return r.Sum.FitsHead(r.Key, r.Created, r.Modified, r.Version, r.Lease)
}

// Intact reports whether all of r matches its sum. A record without a sum passes.
func (r *Record) Intact() bool { return r.HeadIntact() && r.Sum.Fits(r.Value) }

// FitsHead is HeadIntact for a caller that has no Record. Making one would cost more than the check.
func (s Sum) FitsHead(key string, created, modified Revision, version, lease int64) bool {
	return s == 0 || s == sumOf(key, created, modified, version, lease, uint32(s))
}

// Fits reports whether s is the sum of a record with this value. Any value fits the zero sum.
func (s Sum) Fits(value []byte) bool {
	return s == 0 || uint32(s) == crc32.Checksum(value, castagnoli)
}

// record returns what the sum of a put covers.
func (op *Op) record() Record {
	return Record{Key: op.Span.Start, Value: op.Value, Lease: op.Lease, Sum: op.Sum}
}

func (op *Op) headIntact() bool {
	r := op.record()
	return r.HeadIntact()
}

// AddSums gives each put of t its sum. It writes nothing to a transaction that has them already, so one may be submitted
// again while others still read it.
func (t *Txn) AddSums() {
	t.visit(nil, func(op *Op) {
		if op.Kind != OpPut {
			return
		}
		r := op.record()
		if sum := r.MakeSum(); sum != op.Sum {
			op.Sum = sum
		}
	})
}

// HeadsIntact reports whether the key and the lease of each put of t match its sum.
func (t *Txn) HeadsIntact() bool {
	intact := true
	t.visit(nil, func(op *Op) { intact = intact && op.headIntact() })
	return intact
}

// Intact reports whether each put of t matches its sum.
func (t *Txn) Intact() bool {
	intact := true
	t.visit(nil, func(op *Op) { intact = intact && op.headIntact() && op.Sum.Fits(op.Value) })
	return intact
}

// Intact reports whether the event's records match their sums.
func (e *Event) Intact() bool { return e.Record.Intact() && (e.Previous == nil || e.Previous.Intact()) }

// Intact reports whether each record of some answers matches its sum. Many reads leave the values out, so an empty value
// is not checked.
func (a Answers) Intact() bool {
	for i := range a {
		for j := range a[i].Records {
			r := &a[i].Records[j]
			if !r.HeadIntact() || len(r.Value) > 0 && !r.Sum.Fits(r.Value) {
				return false
			}
		}
	}
	return true
}
