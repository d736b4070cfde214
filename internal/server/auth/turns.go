package auth

import (
	"context"
	"sync"
)

// turns is a lock for each key, given in order of arrival. It holds memory only for keys that are in use.
type turns[K comparable] struct {
	mu     sync.Mutex
	queues map[K]*queue
}

type queue struct {
	held  chan struct{} // has room for one
	users int
}

// take waits for a key's turn, and returns what ends it.
func (t *turns[K]) take(ctx context.Context, key K) (leave func(), err error) {
	q := t.count(key, +1)
	select {
	case q.held <- struct{}{}:
		return func() {
			<-q.held
			t.count(key, -1)
		}, nil
	case <-ctx.Done():
		t.count(key, -1)
		return nil, ctx.Err()
	}
}

func (t *turns[K]) count(key K, users int) *queue {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.queues == nil {
		t.queues = make(map[K]*queue)
	}
	q := t.queues[key]
	if q == nil {
		q = &queue{held: make(chan struct{}, 1)}
		t.queues[key] = q
	}
	q.users += users
	if q.users == 0 {
		delete(t.queues, key)
	}
	return q
}
