package ttl

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A row that is in doubt, or locked by a transaction that cannot finish, stops every feed and ordinary read of a span that
// has it. Meanwhile a reaper polls its span with reads that pass such rows. Those may miss a write, as a late feed does.
// That is safe, since each step of a lease's end compares the rows that it rests on.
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
		for IsObstacle(r.touch(r)) && r.rest(probeEvery) {
		}
		over.Store(true)
	}
}

func (r *reaper) touch(s Store) error {
	_, err := s.Do(&kv.Txn{If: []kv.Compare{absent(r.span)}})
	return err
}

// pollUntil polls until a probe is over, and then goes back to a feed. It starts only once a read that passes obstacles has
// clearly overtaken the probe, since polls would not help a group that is down or overloaded.
func (r *reaper) pollUntil(over *atomic.Bool) {
	lasts := func(d time.Duration) bool { return r.rest(d) && !over.Load() }
	for overtaken := false; lasts(leastRest); overtaken = r.touch(passing{r}) == nil {
		if !overtaken {
			continue
		}
		for more := true; more; {
			began := r.Now()
			_, _ = r.load(passing{r}, r.newSource(), kv.Query{Limit: pollRows}) // the next may succeed
			more = lasts(max(leastRest, restRatio*r.Now().Sub(began)))
		}
		r.follow()
		return
	}
}
