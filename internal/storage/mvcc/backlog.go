package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// The backlog is handed to Pebble in the background at so many rows or bytes, and by a writer itself at the most.
	// A reader may have to do it too, so it is kept to a few milliseconds of work.
	backlogRows, backlogBytes, maxBacklogBytes = 1024, 1 << 20, 4 << 20
	// smallBacklogBytes stands for all three in a small store.
	smallBacklogBytes = 64 << 10
	// Fewer rows than this lie too far apart in a memtable to be worth sorting.
	sortFrom = 128
	// Nor are rows that come in rising runs of this many on average, as those of a bulk load do.
	longRun = 32
)

// A backlog is the versions that have been written but not yet given to Pebble. Finding a row's
// place in a large memtable is a dozen misses of the processor's cache, and the dearest part of
// applying an entry, so it is done off the loop. The store's own cache answers most reads meanwhile;
// whoever goes to Pebble calls drain first, which keeps all writes in order.
//
// Rows go to Pebble in large batches, in key order, so that each search starts from the last one's place.
// See journal/sorted-backlog.md.
type backlog struct {
	written atomic.Int64 // the bytes that it has ever given to Pebble
	added   atomic.Int64 // the rows that it has ever been given

	db       *pebble.DB
	pacer    *pacer
	borrowed *borrowed
	wake     chan struct{} // nil in a small store, which has no goroutine

	filling sync.Mutex // guards batch, spares, number and row
	batch   *pebble.Batch
	spares  []*pebble.Batch // empty ones, which keep their memory; two take turns
	number  uint64          // of that batch
	row     []byte          // scratch space

	draining sync.Mutex    // held while a batch is committed
	sorted   *pebble.Batch // scratch space, under draining
	rows     []backlogRow  // likewise
	stored   []byte        // likewise
	drained  atomic.Uint64 // the number of the last one that was

	// lastIn is, by hash of key, the last batch that may hold a version of it. It is set under filling.
	lastIn [4096]atomic.Uint64
}

type backlogRow struct {
	key, value []byte
	order      int
}

func (b *backlog) newBatch() *pebble.Batch {
	return b.db.NewBatch(pebble.WithMaxRetainedSizeBytes(maxBacklogBytes))
}

func (b *backlog) takeSpare() *pebble.Batch {
	last := len(b.spares) - 1
	if last < 0 {
		return b.newBatch()
	}
	spare := b.spares[last]
	b.spares = b.spares[:last]
	return spare
}

func (b *backlog) slot(k hashedKey) *atomic.Uint64 { return &b.lastIn[k.hash%uint64(len(b.lastIn))] }

// lastWith returns the last batch that may hold a version of a key.
func (b *backlog) lastWith(k hashedKey) uint64 { return b.slot(k).Load() }

// add queues a version of a key, and returns the size of the backlog, which must then be passed to relieve.
func (b *backlog) add(k hashedKey, v version, value []byte) (size int, err error) {
	b.filling.Lock()
	defer b.filling.Unlock()
	if b.batch == nil {
		b.batch = b.takeSpare()
		b.number++
	}
	b.slot(k).Store(b.number)
	b.added.Add(1)
	b.row = appendRow(b.row[:0], k.key, v)
	err = b.batch.Set(b.row, value, nil)
	return max(b.batch.Len(), int(b.batch.Count())*(backlogBytes/backlogRows)), err
}

// relieve has a backlog of some size drained, if it is large enough.
func (b *backlog) relieve(size int) error {
	switch {
	case size < smallBacklogBytes || size < backlogBytes && b.wake != nil:
		return nil
	case size > maxBacklogBytes || b.wake == nil:
		return b.drain()
	}
	select {
	case b.wake <- struct{}{}:
	default:
	}
	return nil
}

// drain returns once Pebble has everything that was added before the call.
func (b *backlog) drain() error {
	b.draining.Lock()
	defer b.draining.Unlock()
	b.filling.Lock()
	batch, number := b.batch, b.number
	b.batch = nil
	b.filling.Unlock()
	if batch == nil {
		return nil
	}
	defer b.drained.Store(number)
	b.written.Add(int64(batch.Len()))
	err := b.commitInOrder(batch)
	batch.Reset()
	b.filling.Lock()
	defer b.filling.Unlock()
	b.spares = append(b.spares, batch)
	return err
}

// commitInOrder commits a batch's rows in key order. They are committed together, so no reader or crash can tell.
// Those whose values are in an open segment get places instead.
func (b *backlog) commitInOrder(batch *pebble.Batch) error {
	placing := b.borrowed.anyOpen.Load()
	if batch.Count() < sortFrom && !placing {
		return b.commit(batch)
	}
	defer func() { b.rows = slices.Delete(b.rows, 0, len(b.rows)) }()
	runs, last := 1, []byte(nil)
	for reader := batch.Reader(); len(reader) > 0; {
		_, key, value, _, err := reader.Next()
		if err != nil {
			return err
		}
		if bytes.Compare(key, last) < 0 {
			runs++
		}
		b.rows, last = append(b.rows, backlogRow{key, value, len(b.rows)}), key
	}
	if runs*longRun <= len(b.rows) && !placing {
		return b.commit(batch)
	}
	slices.SortFunc(b.rows, func(x, y backlogRow) int { return cmp.Or(bytes.Compare(x.key, y.key), x.order-y.order) })
	if b.sorted == nil {
		b.sorted = b.newBatch()
	}
	defer b.sorted.Reset()
	for _, row := range b.rows {
		if err := b.set(row, placing); err != nil {
			return err
		}
	}
	return b.commit(b.sorted)
}

// set adds a row to the sorted batch.
func (b *backlog) set(row backlogRow, placing bool) (err error) {
	if placing {
		p, first, found := b.borrowed.placeOf(row.key, row.value)
		if first != nil {
			err = b.sorted.Set(first.row(), nil, nil)
		}
		if found {
			b.stored = p.appendTo(b.stored[:0])
			row.value = b.stored
		}
	}
	return cmp.Or(err, b.sorted.Set(row.key, row.value, nil))
}

func (b *backlog) commit(batch *pebble.Batch) error {
	b.pacer.note(batch)
	return batch.Commit(pebble.NoSync)
}

// RowsWritten returns how many versions have been put or deleted since the store was opened.
func (s *Store) RowsWritten() int64 { return s.backlog.added.Load() }

// drainKey is drain for a reader of one key, and seldom has anything to do.
func (b *backlog) drainKey(k hashedKey) error { return b.drainUpTo(b.lastWith(k)) }

// drainUpTo returns once Pebble has the batch of that number.
func (b *backlog) drainUpTo(number uint64) error {
	if number > b.drained.Load() {
		return b.drain()
	}
	return nil
}

// drainBacklog runs until the store stops.
func (s *Store) drainBacklog() {
	for {
		select {
		case <-s.backlog.wake:
			_ = s.drained(func() error { return nil }) // an error stops the store
		case <-s.health.running.Done():
			return
		}
	}
}

// drained runs an operation that must see, or come after, every write so far.
func (s *Store) drained(operation func() error) error {
	return s.health.do(func() error {
		if err := s.backlog.drain(); err != nil {
			return err
		}
		return operation()
	})
}
