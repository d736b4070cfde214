package ttl

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A row that is in doubt, or locked by a transaction that cannot finish, stops every feed and ordinary read of a span that
// has it. Meanwhile a reaper polls its span with reads that pass such rows. Those may miss a write, as a late feed does.
// That is safe, since each step of a lease's end compares the rows that it rests on.
//
// Polls of many leases are slow, and so are far apart. The reaper then also follows its span in many parts (see parts.go).
const (
	// probeEvery is how often a reaper looks for such a row, since its feed only falls silent.
	probeEvery = time.Second
	// Between two polls it rests for restRatio times as long as the last took, and at least leastRest.
	leastRest, restRatio = 500 * time.Millisecond, 3
	// pollRows is the size of a poll's pages. With small ones, nearly all its time is round trips.
	pollRows = 16 * pageRows
)

// IsObstacle reports whether an error comes of single keys, so that a transaction without them would succeed.
func IsObstacle(err error) bool {
	return errors.Is(err, kv.ErrLocked) || errors.Is(err, kv.ErrInDoubt) || errors.Is(err, kv.ErrCordoned)
}

// passing reads keys even if they are locked or in doubt. It is for reads alone.
type passing struct{ Store }

func (s passing) Do(t *kv.Txn) (kv.Result, error) {
	return salvaging{waiving{s.Store, kv.PassesLocks}}.Do(t)
}

// probe makes one small read of the span after another. One that waits, or meets an obstacle, starts the polls.
func (r *reaper) probe() {
	for r.rest(probeEvery) {
		var over atomic.Bool
		r.Go(func() { r.pollUntil(&over) })
		for r.meetsObstacle() && r.rest(probeEvery) {
		}
		over.Store(true)
	}
}

func (r *reaper) meetsObstacle() bool {
	err := touch(r, r.span)
	if errors.Is(err, kv.ErrInDoubt) {
		r.keeper.outages.noteDoubt(r.Now())
	}
	return IsObstacle(err)
}

// mayHaveBeenInDoubt reports whether doubt may have kept a lease's client from renewing it. A node does not learn which rows
// are in doubt, only that some are, and that a timer which was written since the last recovery is not among them.
func (r *reaper) mayHaveBeenInDoubt(w *watched, now clock.Instant) bool {
	return w.timer < r.Membership().Rebuilt && r.keeper.outages.doubtedLately(now)
}

func touch(s Store, span keys.Span) error {
	_, err := s.Do(&kv.Txn{If: []kv.Compare{absent(span)}})
	return err
}

// pollUntil polls until a probe is over, and then goes back to a feed. It starts only once a read that passes obstacles has
// clearly overtaken the probe, since polls would not help a group that is down or overloaded.
func (r *reaper) pollUntil(over *atomic.Bool) {
	lasts := func(d time.Duration) bool { return r.rest(d) && !over.Load() }
	for overtaken := false; lasts(leastRest); overtaken = touch(passing{r}, r.span) == nil {
		if !overtaken {
			continue
		}
		source := r.newSource()
		parts := newParts(r, source)
		for more := true; more; {
			began := r.Now()
			rev, err := r.load(passing{r}, source, kv.Query{Limit: pollRows}) // after a failure, the next may succeed
			rest := restRatio * r.Now().Sub(began)
			if err == nil && rest > leastRest {
				parts.follow(parts.all, rev)
			}
			more = lasts(max(leastRest, rest))
		}
		r.follow()
		return
	}
}
