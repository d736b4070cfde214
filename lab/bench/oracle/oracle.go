// Package oracle makes a benchmark's values and judges every answer, in 8 bytes of memory for each row and each write.
//
// A row's floor is its newest write that has been acknowledged or read. A client notes the floor before
// it sends a request, and these rules must hold for the answer:
//
//  1. A value is, byte for byte, one that was sent for that row, in a write that was not refused.
//  2. A write has one revision: its acknowledgement and all reads of it agree.
//  3. A read's revision is at least the floor's, and if equal it has the floor's value.
//  4. A write's revision is above the floor's.
//  5. A conditional write that succeeds has no known write between it and the revision it compared.
//
// Rules 2 and 4 keep the store from choosing revisions that would hide a stale read from rule 3.
// Together they make the order of revisions a linearization of each row.
package oracle

import (
	"fmt"
	"hash/fnv"
	"strconv"
	"sync/atomic"

	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// OpeningBalance is what each row of a table of money holds when it is loaded.
const OpeningBalance = 1000

// Kind classifies wrong answers.
type Kind string

// The kinds of wrong answer.
const (
	NeverWritten Kind = "never written"
	Stale        Kind = "stale"
	Missing      Kind = "missing"
	BadRevision  Kind = "bad revision"
	LostUpdate   Kind = "lost update"
	TotalChanged Kind = "total changed"
	Oversold     Kind = "oversold"
	Undersold    Kind = "undersold"
	Malformed    Kind = "malformed"
)

// Wrong is the error for a wrong answer.
type Wrong struct {
	Kind   Kind
	Key    string
	Detail string
}

func (w *Wrong) Error() string { return fmt.Sprintf("%s: %s: %s", w.Kind, w.Key, w.Detail) }

// Floor packs a revision above a short tag of the write's identity, so that floors order by revision
// and one atomic word holds both. Zero means that nothing is known of the row.
type Floor uint64

const (
	tagBits     = 11
	maxRevision = 1<<(64-tagBits) - 1
)

func floorOf(revision int64, id WriteID) Floor {
	return Floor(uint64(revision)<<tagBits | mix(uint64(id))>>(64-tagBits))
}

func (f Floor) revision() int64 { return int64(f >> tagBits) }

// Oracle judges the answers given to one process. It is safe for concurrent use.
type Oracle struct {
	alone    bool
	writeLog *writeLog
	tables   []*Table
}

// New makes an oracle. alone says that this process loads every row and is the only writer. Otherwise
// it accepts any well-formed value of another process under rules 1 and 2.
func New(tables []*workload.Table, alone bool) *Oracle {
	o := &Oracle{alone: alone, writeLog: newWriteLog()}
	for _, t := range tables {
		name := fnv.New64a()
		name.Write([]byte(t.Name))
		o.tables = append(o.tables, &Table{
			Table: t, oracle: o, salt: name.Sum64(), floors: make([]atomic.Uint64, t.Rows()),
			written: make([]atomic.Uint64, t.Rows()/64+1), counts: make([]count, t.Rows()*min(t.Places, 1)),
		})
	}
	return o
}

// Begin names a write that is about to be sent. Follow it with Table.Acknowledged for each row, with
// Refused, or with nothing if the outcome is unknown.
func (o *Oracle) Begin() WriteID { return o.writeLog.begin() }

// Refused records that the store said a write was not applied; key is one of its keys.
func (o *Oracle) Refused(id WriteID, key []byte) error {
	if fate := o.writeLog.decide(id, refused); fate > 0 {
		return &Wrong{NeverWritten, string(key), fmt.Sprintf("a refused write was read at revision %d", fate)}
	}
	return nil
}

// Table returns the judge of one table's rows.
func (o *Oracle) Table(t *workload.Table) *Table { return o.tables[t.Index] }

// Table judges the answers about one table.
type Table struct {
	*workload.Table
	oracle  *Oracle
	salt    uint64
	floors  []atomic.Uint64 // of Floor, by row; each only rises
	written []atomic.Uint64 // a bit for each row of which this process has had a write acknowledged
	counts  []count         // by row, if the table has places
}

// ValueBytes is the size of the table's values.
func (t *Table) ValueBytes() int { return max(t.Bytes, MinValueBytes) }

// AppendValue appends the value that a write gives to a row.
func (t *Table) AppendValue(dst []byte, row workload.Row, id WriteID, balance int32) []byte {
	if t.Places > 0 {
		return strconv.AppendInt(dst, int64(t.Places), 10)
	}
	return appendValue(dst, t.ValueBytes(), t.identity(row), id, balance)
}

// AppendRecord appends the value of a booking.
func (t *Table) AppendRecord(dst []byte, id WriteID) []byte {
	return appendValue(dst, t.ValueBytes(), t.salt, id, 0)
}

// Floor must be called before a request is sent, and its result kept for judging the answer.
func (t *Table) Floor(row workload.Row) Floor {
	if t.Places > 0 {
		return t.taken(row)
	}
	return Floor(t.floors[row].Load())
}

// Read judges a value that was read, and returns the balance in it.
func (t *Table) Read(row workload.Row, before Floor, value []byte, revision int64) (int32, error) {
	if t.Places > 0 {
		return 0, t.readPlaces(row, before, value)
	}
	id, balance, ok := parseValue(value, t.ValueBytes(), t.identity(row))
	if !ok {
		return 0, t.Wrong(NeverWritten, row, "no client wrote these %d bytes to it", len(value))
	}
	seen := floorOf(revision, id)
	switch {
	case revision <= 0 || revision > maxRevision:
		return 0, t.Wrong(BadRevision, row, "read at revision %d", revision)
	case seen == before:
		return balance, nil // by far the commonest case, and it takes no lock
	case revision < before.revision():
		return 0, t.Wrong(Stale, row, "read revision %d after %d was known", revision, before.revision())
	case revision == before.revision():
		return 0, t.Wrong(Stale, row, "revision %d has the value of another write", revision)
	}
	if err := t.checkOrigin(row, id, revision); err != nil {
		return 0, err
	}
	t.raise(row, seen)
	return balance, nil
}

// checkOrigin applies rules 1 and 2 to a value that is newer than the floor.
func (t *Table) checkOrigin(row workload.Row, id WriteID, revision int64) error {
	if id.writer() != t.oracle.writeLog.writer {
		if t.oracle.alone {
			return t.Wrong(NeverWritten, row, "the value is from another run")
		}
		return nil
	}
	switch fate := t.oracle.writeLog.decide(id, revision); fate {
	case revision:
		return nil
	case refused, unsent:
		return t.Wrong(NeverWritten, row, "the value is from a write that was not applied")
	default:
		return t.Wrong(Stale, row, "the value of revision %d came back at revision %d", fate, revision)
	}
}

// Acknowledged judges one row of a successful write. compared is the revision on which the write was
// conditional, or 0.
func (t *Table) Acknowledged(row workload.Row, before Floor, id WriteID, revision, compared int64) error {
	if revision <= before.revision() || revision > maxRevision {
		return t.Wrong(BadRevision, row, "wrote revision %d after %d was known", revision, before.revision())
	}
	if fate := t.oracle.writeLog.decide(id, revision); fate != revision {
		return t.Wrong(BadRevision, row, "a write acknowledged at %d was read at %d", revision, fate)
	}
	t.written[row/64].Or(1 << (row % 64))
	written := floorOf(revision, id)
	latest := t.raise(row, written)
	if latest != written && latest.revision() == revision {
		return t.Wrong(BadRevision, row, "two writes have revision %d", revision)
	}
	for _, between := range [...]int64{before.revision(), latest.revision()} {
		if compared != 0 && compared < between && between < revision {
			return t.Wrong(LostUpdate, row, "a write conditional on revision %d overwrote %d", compared, between)
		}
	}
	return nil
}

// Written reports whether this process has had a write of a row acknowledged.
func (t *Table) Written(row workload.Row) bool { return t.written[row/64].Load()&(1<<(row%64)) != 0 }

// Wrong describes a wrong answer about a row.
func (t *Table) Wrong(kind Kind, row workload.Row, format string, args ...any) error {
	return &Wrong{kind, string(t.AppendKey(nil, row)), fmt.Sprintf(format, args...)}
}

// raise lifts a row's floor if the new one has a later revision, and returns the floor it found.
func (t *Table) raise(row workload.Row, to Floor) Floor {
	for {
		found := Floor(t.floors[row].Load())
		if found.revision() >= to.revision() || t.floors[row].CompareAndSwap(uint64(found), uint64(to)) {
			return found
		}
	}
}

func (t *Table) identity(row workload.Row) uint64 { return mix(t.salt + uint64(row)) }
