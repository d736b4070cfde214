package lessor

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

const (
	// maxBatch bounds the renewals of one transaction.
	maxBatch = 2048
	// Beyond MaxWaiting renewals at a node, more are refused.
	MaxWaiting = 1 << 17
	// Beyond maxGuesses, a node forgets the TTLs of the leases that it has renewed.
	maxGuesses = 1 << 18
)

// A Renewed is the outcome of a renewal.
type Renewed struct {
	ttl.Lease // with no TTL if it has ended
	Revision  kv.Revision
	Err       error
}

type renewal struct {
	ttl.Lease
	done func(Renewed)
}

// A renewer has a lane for each group that holds timers, so that one which is down delays no other's.
type renewer struct {
	mu       sync.Mutex
	lanes    map[string]*lane // by the group's first key
	waiting  int
	guesses  map[int64]int64 // by ID, the TTL of the last renewal
	groups   []keys.Span
	lookedAt time.Time // for those
}

// A lane renews all that is waiting in one transaction, and then all that has arrived meanwhile. Only a full batch
// starts beside another.
type lane struct {
	waiting []renewal
	running int
}

// Renew starts a lease's TTL afresh, and calls done, which must not block, from another goroutine.
func (l *Lessor) Renew(id int64, done func(Renewed)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == MaxWaiting {
		return kv.ErrOverloaded
	}
	start := l.groupOf(ttl.TimerKey(id))
	in := l.lanes[start]
	if in == nil {
		in = new(lane)
		l.lanes[start] = in
	}
	l.waiting++
	if in.waiting = append(in.waiting, renewal{ttl.Lease{ID: id, TTL: l.guesses[id]}, done}); in.running == 0 || len(in.waiting) == maxBatch {
		go l.drain(start, in, in.waiting)
		in.running, in.waiting = in.running+1, nil
	}
	return nil
}

// groupOf returns the first key of the group that lately held a row. It needs the lock.
func (l *Lessor) groupOf(row string) string {
	if i := sort.Search(len(l.groups), func(i int) bool { return l.groups[i].Start > row }); i > 0 {
		return l.groups[i-1].Start
	}
	return ""
}

// IndexGroup returns the first key of the group that lately held a lease's index.
func (l *Lessor) IndexGroup(id int64) string {
	l.lookAtGroups()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.groupOf(ttl.IndexKey(id))
}

func (l *Lessor) drain(start string, in *lane, batch []renewal) {
	for len(batch) > 0 {
		l.renew(batch)
		l.lookAtGroups()
		l.mu.Lock()
		if l.waiting -= len(batch); len(l.guesses) > maxGuesses {
			clear(l.guesses)
		}
		for _, r := range batch {
			l.guesses[r.ID] = r.TTL
		}
		if batch, in.waiting = in.waiting, nil; in.running > 1 {
			batch, in.waiting = nil, batch
		}
		if len(batch) == 0 {
			if in.running--; in.running == 0 {
				delete(l.lanes, start)
			}
		}
		l.mu.Unlock()
	}
}

func (l *Lessor) renew(batch []renewal) {
	leases := make([]*ttl.Lease, len(batch))
	for i := range batch {
		leases[i] = &batch[i].Lease
	}
	rev, sealed, err := ttl.Renew(l.Store(context.Background()), leases)
	if half := len(batch) / 2; half > 0 && (errors.Is(err, kv.ErrInDoubt) || errors.Is(err, kv.ErrLocked)) {
		l.renew(batch[:half]) // those are of single keys, which must not fail the rest
		l.renew(batch[half:])
		return
	}
	for _, r := range batch {
		if r.TTL == 0 && slices.Contains(sealed, r.ID) {
			l.answerSealed(r)
		} else {
			r.done(Renewed{r.Lease, rev, err})
		}
	}
}

func (l *Lessor) lookAtGroups() {
	l.mu.Lock()
	fresh := time.Since(l.lookedAt) < time.Second
	l.mu.Unlock()
	if fresh {
		return
	}
	groups := l.node.Groups(context.Background(), keys.Leases)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.groups, l.lookedAt = groups, time.Now()
}
