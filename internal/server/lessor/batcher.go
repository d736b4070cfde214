package lessor

import (
	"sync"
	"time"
)

// maxBatch bounds the items of a Batcher's batch.
const maxBatch = 256

// A Batcher runs together the items that have the same key. An item that finds no batch of its key running starts one at
// once. Others wait until that batch ends, or has run for Patience, or until they fill a batch.
type Batcher[K comparable, T any] struct {
	Patience time.Duration
	Run      func(K, []T) // on a goroutine of its own

	mu      sync.Mutex
	waiting map[K][]T // it has a key while that has a batch to wait for
}

// Add never blocks.
func (b *Batcher[K, T]) Add(key K, item T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = make(map[K][]T)
	}
	items, running := b.waiting[key]
	b.waiting[key] = append(items, item)
	if !running {
		b.start(key)
	} else if len(items)+1 == maxBatch {
		go b.Run(key, b.waiting[key])
		b.waiting[key] = nil
	}
}

// start runs what is waiting, and then sees to whatever has come meanwhile. It needs the lock.
func (b *Batcher[K, T]) start(key K) {
	items := b.waiting[key]
	if len(items) == 0 {
		delete(b.waiting, key)
		return
	}
	b.waiting[key] = nil
	next := sync.OnceFunc(func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.start(key)
	})
	go func() {
		defer time.AfterFunc(b.Patience, next).Stop()
		b.Run(key, items)
		next()
	}()
}
