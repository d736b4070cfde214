package lessor

import (
	"context"
	"sort"
	"sync"
	"sync/atomic"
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
	// Beyond maxGuesses, a node forgets what it knows of the leases that it has renewed.
	maxGuesses = 1 << 18
	// laneTurn is the longest that a batch keeps the next of its lane waiting.
	laneTurn = 500 * time.Millisecond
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

// A renewer batches renewals in lanes.
type renewer struct {
	waiting atomic.Int64 // renewals that have had no answer
	parts   atomic.Int64 // of divided batches, that have goroutines

	mu       sync.Mutex
	lanes    map[laneKey]*lane
	guesses  map[int64]guess
	groups   []keys.Span
	lookedAt time.Time // for those
}

// A guess is what a lease's last renewal showed.
type guess struct {
	ttl        int64
	obstructed bool // a row of its own was locked, or in doubt
}

// A laneKey says which renewals go together. Those of each group are apart, so that one which is down delays no other's.
type laneKey struct {
	group string // its first key
	alone int64  // a lease that is obstructed
	// timerless is for leases that have been found with no timer. Their headers must be read, which their ends lock.
	timerless bool
}

// A lane renews all that is waiting in one transaction, and then all that has arrived meanwhile. Only a full batch
// starts during another's turn.
type lane struct {
	waiting []renewal
	running int // batches whose turn it is
}

// Renew starts a lease's TTL afresh, and calls done, which must not block, from another goroutine.
func (l *Lessor) Renew(id int64, done func(Renewed)) error {
	if l.waiting.Add(1) > MaxWaiting {
		l.waiting.Add(-1)
		return kv.ErrOverloaded
	}
	l.enqueue(renewal{ttl.Lease{ID: id}, done}, false)
	return nil
}

func (l *Lessor) answer(r renewal, rev kv.Revision, err error) {
	l.waiting.Add(-1)
	r.done(Renewed{r.Lease, rev, err})
}

func (l *Lessor) enqueue(r renewal, timerless bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	key, last := laneKey{group: l.groupOf(ttl.TimerKey(r.ID)), timerless: timerless}, l.guesses[r.ID]
	if r.TTL = last.ttl; last.obstructed {
		key.alone, key.timerless = r.ID, true // it can hold up no other, whatever it reads
	}
	in := l.lanes[key]
	if in == nil {
		in = new(lane)
		l.lanes[key] = in
	}
	in.waiting = append(in.waiting, r)
	l.advance(key, in)
}

// advance starts a lane's next batch, if that is due. It needs the lock.
func (l *Lessor) advance(key laneKey, in *lane) {
	if in.running > 0 && len(in.waiting) < maxBatch {
		return
	}
	if len(in.waiting) == 0 {
		delete(l.lanes, key)
		return
	}
	next := batch{l, in.waiting, key.timerless}
	in.running, in.waiting = in.running+1, nil
	endTurn := sync.OnceFunc(func() {
		l.lookAtGroups()
		l.mu.Lock()
		defer l.mu.Unlock()
		in.running--
		l.advance(key, in)
	})
	go func() {
		defer time.AfterFunc(laneTurn, endTurn).Stop()
		next.renew(laneTurn)
		endTurn()
	}()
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

func (l *Lessor) remember(renewals []renewal, obstructed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.guesses) > maxGuesses {
		clear(l.guesses)
	}
	for _, r := range renewals {
		l.guesses[r.ID] = guess{r.TTL, obstructed}
	}
}
