package auth

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A write takes effect some time after it is permitted. So a node counts the writes that each user has under way, and does
// not confirm rules that take a right from that user until those have ended. Other users' writes are not waited for.

const (
	// drainWait is how long Confirm waits for them before it says so.
	drainWait = 500 * time.Millisecond
	drainPoll = 5 * time.Millisecond
)

var errWriting = errors.New("writes that the old rules permitted are still under way")

// A Pending write is one that is under way. The zero value is none.
type Pending struct {
	writes *writes
	tally  *tally // nil if Auth was off
}

type tally struct {
	user  string
	count int
}

type writes struct {
	open atomic.Int64 // of those that began while Auth was off

	mu      sync.Mutex
	byUser  map[string]*tally // since each last lost a right
	revoked int               // the tallies from before that
}

// BeginWrite must come before the check of a write. The caller must End the write once it has an outcome, or has failed.
func (g *Guard) BeginWrite(caller func() Caller) Pending {
	if g == nil {
		return Pending{}
	}
	w := &g.writes
	if !g.lease.Load().Enabled {
		if w.open.Add(1); !g.lease.Load().Enabled {
			return Pending{w, nil}
		}
		w.open.Add(-1)
	}
	user := caller().Name()
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.byUser[user]
	if t == nil {
		t = &tally{user: user}
		w.byUser[user] = t
	}
	t.count++
	return Pending{w, t}
}

// End may be called only once.
func (write Pending) End() {
	w, t := write.writes, write.tally
	if t == nil {
		if w != nil {
			w.open.Add(-1)
		}
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	switch t.count--; {
	case t.count > 0:
	case w.byUser[t.user] == t:
		delete(w.byUser, t.user)
	default:
		w.revoked--
	}
}

// noteChange must follow the replacement of the node's copy, so that every write which the old one permits is counted.
func (w *writes) noteChange(old, next *index) {
	if old == next || !next.Enabled {
		return
	}
	w.mu.Lock()
	users := slices.Collect(maps.Keys(w.byUser))
	w.mu.Unlock()
	users = slices.DeleteFunc(users, func(user string) bool { return old.Enabled && next.byName[user].includes(old.byName[user]) })
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, user := range users {
		if w.byUser[user] != nil {
			delete(w.byUser, user)
			w.revoked++
		}
	}
}

// includes reports whether an account permits all that an earlier one of its user did. Either may be nil.
func (a *account) includes(old *account) bool {
	switch {
	case old == nil:
		return true
	case a == nil || a.secret != old.secret:
		return false
	case a.root || old.root:
		return a.root
	}
	for access, sets := range old.may {
		for _, span := range slices.Concat(sets...) {
			if a.check(Access(access), span) != nil {
				return false
			}
		}
	}
	return true
}

// drain returns once no write is under way that some rules, which the node has, may forbid. Otherwise it returns errWriting.
func (w *writes) drain(ctx context.Context, x *index) error {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < drainWait; time.Sleep(drainPoll) {
		w.mu.Lock()
		revoked := w.revoked
		w.mu.Unlock()
		if !x.Enabled || revoked == 0 && w.open.Load() == 0 {
			return nil
		}
	}
	return errWriting
}
