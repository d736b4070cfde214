package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/kv"
	"github.com/shapeshift-kv/shapeshift/internal/plan"
)

// A Pebble key is a prefix, and for a row of a version also a suffix:
//
//	prefix  table (1), the key with each 00 written as 00 ff, then 00 00
//	suffix  the complement of the revision (8, big-endian), then the row's kind (1, never 00)
//
// No prefix begins another, so plain byte order sorts by key and then newest first, and the last
// byte tells whether there is a suffix.
const suffixBytes = 9

// The tables.
const (
	tableDeletions = 'd' // Pebble range keys, one for each span deleted at a revision
	tableFence     = 'f' // one empty row: see tableSet.ingest
	tableStates    = 's' // one row for each group
	tableVersions  = 'v'
)

// A rowKind orders the rows of one key and revision. A put therefore hides a tombstone of its own
// revision, whichever was written first.
type rowKind byte

const (
	rowHead      rowKind = iota + 1 // a put: its header, and then its value unless that has a body
	rowBody                         // a large value, kept apart so that Pebble can leave it in a blob file
	rowTombstone                    // the key was deleted
)

const (
	// A head starts with the revision of creation (8), the version (8), and whether a body follows (1).
	headerBytes = 17
	// A value of this size or more gets a body.
	largeBytes = 2 << 10
)

var errMalformed = errors.New("a row is malformed")

var comparer = &pebble.Comparer{
	Name:                 "shapeshift.versions.1",
	Compare:              bytes.Compare,
	Equal:                bytes.Equal,
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
	AbbreviatedKey:       pebble.DefaultComparer.AbbreviatedKey,
	FormatKey:            pebble.DefaultComparer.FormatKey,
	Split:                prefixLength,
	Separator:            func(dst, a, _ []byte) []byte { return append(dst, a...) },
	Successor: func(dst, a []byte) []byte {
		if len(a) == 0 {
			return append(dst, 0, 0)
		}
		return append(dst, a...)
	},
	ImmediateSuccessor: func(dst, prefix []byte) []byte {
		return append(append(dst, prefix[:len(prefix)-1]...), 0xff, 0, 0)
	},
}

func prefixLength(row []byte) int {
	if len(row) < suffixBytes || row[len(row)-1] == 0 {
		return len(row)
	}
	return len(row) - suffixBytes
}

func appendPrefix(buf []byte, table byte, key string) []byte {
	buf = append(buf, table)
	for i := strings.IndexByte(key, 0); i >= 0; i = strings.IndexByte(key, 0) {
		buf = append(append(buf, key[:i]...), 0, 0xff)
		key = key[i+1:]
	}
	return append(append(buf, key...), 0, 0)
}

func appendSuffix(buf []byte, rev kv.Revision, kind rowKind) []byte {
	return append(binary.BigEndian.AppendUint64(buf, ^uint64(rev)), byte(kind))
}

func appendRow(buf []byte, key string, rev kv.Revision, kind rowKind) []byte {
	return appendSuffix(appendPrefix(buf, tableVersions, key), rev, kind)
}

// keyOf undoes appendPrefix.
func keyOf(prefix []byte) string {
	return strings.ReplaceAll(string(prefix[1:len(prefix)-2]), "\x00\xff", "\x00")
}

func parseSuffix(suffix []byte) (kv.Revision, rowKind) {
	return kv.Revision(^binary.BigEndian.Uint64(suffix)), rowKind(suffix[8])
}

func parseRow(row []byte) (prefix []byte, rev kv.Revision, kind rowKind) {
	split := len(row) - suffixBytes
	rev, kind = parseSuffix(row[split:])
	return row[:split], rev, kind
}

// bounds returns the Pebble keys between which a table keeps span.
func bounds(table byte, span keys.Span) (lower, upper []byte) {
	return appendPrefix(nil, table, span.Start), appendPrefix(nil, table, span.End)
}

func tableBounds(table byte) (lower, upper []byte) {
	return appendPrefix(nil, table, ""), appendPrefix(nil, table+1, "")
}

func stateRow(group plan.GroupID) []byte {
	return appendPrefix(nil, tableStates, string(binary.BigEndian.AppendUint64(nil, uint64(group))))
}

// A version is what is known of a put or a tombstone without its value. The zero version is none.
type version struct {
	rev     kv.Revision
	created kv.Revision
	number  int64 // kv.Record.Version
	put     bool
	large   bool // the value is in a body
}

func versionOf(r kv.Record) version {
	large := len(r.Value) >= largeBytes
	return version{rev: r.Modified, created: r.Created, number: r.Version, put: true, large: large}
}

func (v version) record(key string) kv.Record {
	return kv.Record{Key: key, Created: v.created, Modified: v.rev, Version: v.number}
}

func appendHead(buf []byte, v version, value []byte) []byte {
	buf = binary.BigEndian.AppendUint64(buf, uint64(v.created))
	buf = binary.BigEndian.AppendUint64(buf, uint64(v.number))
	if v.large {
		return append(buf, 1)
	}
	return append(append(buf, 0), value...)
}

// parseHead undoes appendHead. The value is empty if it is large.
func parseHead(rev kv.Revision, head []byte) (v version, value []byte, err error) {
	if len(head) < headerBytes {
		return version{}, nil, errMalformed
	}
	return version{
		rev:     rev,
		created: kv.Revision(binary.BigEndian.Uint64(head)),
		number:  int64(binary.BigEndian.Uint64(head[8:])),
		put:     true,
		large:   head[16] != 0,
	}, head[headerBytes:], nil
}

// A rowWriter turns versions into rows, reusing its buffers.
type rowWriter struct{ key, head []byte }

// put hands the rows of r to set, in order.
func (w *rowWriter) put(r kv.Record, set func(key, value []byte) error) error {
	v := versionOf(r)
	w.key = appendRow(w.key[:0], r.Key, v.rev, rowHead)
	w.head = appendHead(w.head[:0], v, r.Value)
	if err := set(w.key, w.head); err != nil || !v.large {
		return err
	}
	w.key[len(w.key)-1] = byte(rowBody)
	return set(w.key, r.Value)
}

func (w *rowWriter) tombstone(key string, rev kv.Revision, set func(key, value []byte) error) error {
	w.key = appendRow(w.key[:0], key, rev, rowTombstone)
	return set(w.key, nil)
}

// setter adapts a batch, whose Set never fails, to a rowWriter.
func setter(b *pebble.Batch) func(key, value []byte) error {
	return func(key, value []byte) error { return b.Set(key, value, nil) }
}

// clone copies a value. An empty one is nil, as it is on the wire.
func clone(value []byte) []byte { return append([]byte(nil), value...) }
