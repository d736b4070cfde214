package mvcc

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// The backlog is handed to Pebble in the background at this size, and by the loop itself at the next.
	backlogBytes    = 64 << 10
	maxBacklogBytes = 4 << 20
)

// A backlog is the versions that have been written but not yet given to Pebble. Finding a row's
// place in a large memtable is a dozen misses of the processor's cache, and the dearest part of
// applying an entry, so it is done off the loop. The store's own cache answers most reads meanwhile;
// whoever goes to Pebble calls drain first, which keeps all writes in order.
type backlog struct {
	written atomic.Int64 // the bytes that it has ever given to Pebble

	db    *pebble.DB
	pacer *pacer
	wake  chan struct{} // nil in a small store, which has no goroutine

	filling sync.Mutex // guards batch and number
	batch   *pebble.Batch
	number  uint64 // of that batch

	draining sync.Mutex    // held while a batch is committed
	drained  atomic.Uint64 // the number of the last one that was

	// lastIn is the loop's: by hash of key, the last batch that may hold a version of it.
	lastIn [4096]uint64
	hash   hasher
}

func (b *backlog) slot(key string) *uint64 {
	return &b.lastIn[b.hash(key)%uint64(len(b.lastIn))]
}

// add queues the row of a version of key.
func (b *backlog) add(key string, row, value []byte) error {
	b.filling.Lock()
	if b.batch == nil {
		b.batch = b.db.NewBatch()
		b.number++
	}
	err := b.batch.Set(row, value, nil)
	size := b.batch.Len()
	*b.slot(key) = b.number
	b.filling.Unlock()

	switch {
	case err != nil || size < backlogBytes:
		return err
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
	b.pacer.note(batch)
	b.written.Add(int64(batch.Len()))
	return commit(batch, nil)
}

// drainKey is drain for a reader of one key, and seldom has anything to do.
func (b *backlog) drainKey(key string) error { return b.drainUpTo(*b.slot(key)) }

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
