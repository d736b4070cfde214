package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// A round loads every key once: first those with no lease, and then, as late as can be, the others. Within a round a key
// always has the same record, so a load that is repeated or late changes nothing.
//
// A lease that the cluster already had may end before the keys are opened. Its keys then need another lease, and so other
// records. The restore starts a new round, whose revisions are all above the last one's. Only the newer records count.

const (
	// In a cluster that is in use, some lease may end during every round. So a run has leastRounds, and more, up to mostRounds,
	// while they come to no more than roundsBytes.
	leastRounds, mostRounds, roundsBytes = 3, 10, 16 << 30
	// noteEvery is how often a run records the pages that it has loaded, so that the next need not load them again.
	noteEvery = 2 * time.Second
)

// ErrLeasesEnded is returned by a restore that has ended without some leased keys.
var ErrLeasesEnded = errors.New("the restore has ended, but some keys are gone: their leases ended")

var (
	errKeptEnding   = fmt.Errorf("%w each time that it loaded them; to try again, delete the keys first", ErrLeasesEnded)
	errEndedOpening = fmt.Errorf("%w while it was interrupted at its last step; to try again, delete the keys first", ErrLeasesEnded)
)

// load loads every key. It returns errKeptEnding if it has done so, but some will go with their leases.
func (r *restore) load(ctx context.Context) error {
	r.noted = time.Now()
	for round := 1; ; round++ {
		err := r.loadRound(ctx)
		if !errors.Is(err, kv.ErrNoSuchLease) {
			return err
		} else if round == roundsFor(r.total) {
			return errKeptEnding
		}
	}
}

// roundsFor returns how many rounds a run may take to load so much.
func roundsFor(total Size) int {
	return int(max(leastRounds, min(roundsBytes/max(total.Bytes, 1), mostRounds)))
}

// loadRound completes the claim's round, or else a new one. It fails with kv.ErrNoSuchLease if a lease has ended meanwhile.
func (r *restore) loadRound(ctx context.Context) error {
	cl := r.claim
	if cl.Leases != 0 {
		if err := r.bindLeases(ctx); err != nil {
			return err
		}
		if r.hashOfLeases() != cl.Leases {
			if err := r.startRound(ctx, cl.Floor+r.ranking.highest); err != nil {
				return err
			}
		}
	}
	r.done, r.unnoted = Size{}, nil
	if err := r.source.ingest(ctx, false); err != nil {
		return err
	}
	if r.noteLoaded(); cl.Leases == 0 {
		if err := r.bindLeases(ctx); err != nil {
			return err
		}
		cl.Leases = r.hashOfLeases()
		if err := r.cluster.renew(ctx, cl); err != nil {
			return err
		}
	}
	if _, err := r.prolongLeases(ctx); err != nil {
		return err
	}
	if err := r.source.ingest(ctx, true); err != nil {
		return err
	}
	ended, err := r.prolongLeases(ctx)
	if err == nil && ended {
		return kv.ErrNoSuchLease
	}
	return err
}

// startRound records a new round, in which no key has been loaded.
func (r *restore) startRound(ctx context.Context, floor int64) error {
	cl := r.claim
	cl.Stage, cl.Floor, cl.Loaded, cl.Leases = loading, floor, nil, 0
	return r.cluster.renew(ctx, cl)
}

// sizeOf returns how much a page has of the keys with leases, or of the others.
func (r *restore) sizeOf(nth int, leased bool) Size {
	page := r.pages[nth]
	if leased {
		return page.Leased
	}
	return Size{page.Size.Keys - page.Leased.Keys, page.Size.Bytes - page.Leased.Bytes}
}

// due returns the pages that have keys to be loaded, with leases or without. It counts the others as done.
func (r *restore) due(leased bool) map[int]bool {
	due := make(map[int]bool)
	for nth := range r.pages {
		if size := r.sizeOf(nth, leased); !leased && r.claim.Loaded.has(nth) {
			r.done = r.done.plus(size)
		} else if size.Keys > 0 {
			due[nth] = true
		}
	}
	return due
}

// loadPage has send load the nth page's keys with leases, or its others, and then records that. Several goroutines may call it.
func (r *restore) loadPage(ctx context.Context, nth int, leased bool, send func(ingest) error) (err error) {
	in := ingest{Prefix: r.prefix, Cordon: r.claim.Cordon, Floor: r.claim.Floor}
	if leased {
		in.Leases = r.leasesOf(r.pages[nth])
	}
	if in.Ranks, err = r.ranking.of(nth); err != nil {
		return err
	}
	if err := send(in); err != nil {
		return err
	}
	r.mu.Lock()
	r.done = r.done.plus(r.sizeOf(nth, leased))
	r.progress("restoring", r.done, r.total)
	if !leased {
		r.unnoted = append(r.unnoted, nth)
	}
	r.mu.Unlock()
	if leased || !r.noting.TryLock() { // the other pages do not wait for a note
		return nil
	}
	defer r.noting.Unlock()
	if time.Since(r.noted) < noteEvery {
		return nil
	}
	r.noted = time.Now()
	r.noteLoaded()
	return r.cluster.renew(ctx, r.claim)
}

// noteLoaded adds to the claim the pages that have been loaded since it was last called.
func (r *restore) noteLoaded() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, nth := range r.unnoted {
		r.claim.Loaded = r.claim.Loaded.with(nth)
	}
	r.unnoted = nil
}

// cordon closes the prefix to clients, or finds that an earlier run has. If it cannot, the restore is over.
func (r *restore) cordon(ctx context.Context) error {
	c, cl := r.cluster, r.claim
	answer, err := c.step(ctx, cl, admin.RestoreStep{Cordon: cl.cordonStep(r.prefix)})
	if err != nil {
		return err
	}
	if refusal := r.refusalOf(answer.Outcome); refusal != nil {
		_, err := c.abandon(ctx, r.prefix, cl)
		return errors.Join(refusal, err)
	}
	lost := cl.Stage == loading && answer.Base != cl.Cordon.Base // a recovery has lost some of what was loaded
	cl.Cordon.Base = answer.Base
	if lost {
		return r.startRound(ctx, max(cl.Floor+r.ranking.highest, int64(answer.Base)))
	}
	return nil
}

func (cl *claim) cordonStep(prefix []byte) *admin.CordonStep {
	return &admin.CordonStep{Prefix: prefix, Cordon: cl.Cordon}
}

// refusalOf returns the error for an outcome of a step that has ended a restore, or nil.
func (r *restore) refusalOf(outcome admin.CordonOutcome) error {
	switch outcome {
	case admin.KeysExist:
		return r.errNotEmpty()
	case admin.AlreadyCordoned:
		return errOverlap
	case admin.CordonEnded:
		return errWiped
	}
	return nil
}

// open gives clients the keys, starts their leases, and drops the claim.
func (r *restore) open(ctx context.Context) error {
	c, cl := r.cluster, r.claim
	answer, err := c.step(ctx, cl, admin.RestoreStep{Open: cl.cordonStep(r.prefix)})
	if err != nil {
		return err
	}
	if refusal := r.refusalOf(answer.Outcome); refusal != nil {
		return errors.Join(refusal, c.drop(ctx, cl, nil))
	}
	if answer.Outcome == admin.CordonTorn {
		r.Omissions = append(r.Omissions, Omission{rangeOf(r.span()), "a recovery lost some of these keys as they were opened; see `shapeshift doubt`"})
	}
	if err := r.startLeases(ctx); err != nil && !errors.Is(err, errDisplaced) {
		return err
	}
	return c.drop(ctx, cl, cl.endingNotes(r.prefix))
}
