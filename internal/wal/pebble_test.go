//go:build unix

package wal

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// A pebbleLog is the usual alternative: one row for each entry, under its group and index.
type pebbleLog struct {
	db      *pebble.DB
	entries uint64
}

const pebbleGroups = 100

func newPebbleLog(b *testing.B) *pebbleLog {
	db, err := pebble.Open(b.TempDir(), &pebble.Options{
		MemTableSize: benchSegmentBytes, MemTableStopWritesThreshold: 4, FormatMajorVersion: pebble.FormatNewest,
	})
	must(b, err)
	b.Cleanup(func() { must(b, db.Close()) })
	return &pebbleLog{db: db}
}

func entryKey(group, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, group), index)
}

func (l *pebbleLog) write(data []byte) error {
	batch := l.db.NewBatch()
	defer batch.Close()
	for ; len(data) > 0; data = data[1<<10:] {
		l.entries++
		group, index := l.entries%pebbleGroups, l.entries/pebbleGroups
		_ = batch.Set(entryKey(group, index), data[:1<<10], nil)
		if index%128 == 0 && index > 0 { // soon enough that most entries die in the memtable
			_ = batch.DeleteRange(entryKey(group, 0), entryKey(group, index-32), nil)
		}
	}
	return batch.Commit(pebble.Sync)
}
