package lessor

// A transaction with a group that is down can leave any row of a lease locked. A batch that has that row waits for seconds,
// and then fails. So it is divided, until that lease is alone.
//
// To divide every slow batch would multiply the load on a group that is only busy. So a slow batch first sends a scout,
// which takes the same way, but has no lease's row. It is divided if that overtakes it.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

const (
	// A batch is divided into batchParts. Beyond maxParts at a node, they take turns.
	batchParts, maxParts = 64, 4096
	// A scout has overtaken its batch if it ends scoutLead sooner.
	scoutLead = 50 * time.Millisecond
)

// A batch is the renewals of one transaction. A lease may have several.
type batch struct {
	*Lessor
	renewals  []renewal
	timerless bool // as in laneKey
}

// An outcome is that of an attempt at a batch.
type outcome struct {
	leases    []ttl.Lease // for each renewal
	sealed    []int64
	mayBeLost bool // as for confirmEnd
	revision  kv.Revision
	err       error
}

// renew sees that each renewal is answered. The batch is slow once it has taken longer than expected.
func (b batch) renew(expected time.Duration) {
	slices.SortFunc(b.renewals, func(x, y renewal) int { return cmp.Compare(x.ID, y.ID) })
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	ended, overtaken, starts := make(chan outcome, 1), make(chan time.Duration, 1), b.starts()
	go func() { ended <- b.attempt(ctx) }()
	for slow := time.After(expected); ; {
		select {
		case o := <-ended:
			if ttl.IsObstacle(o.err) && len(starts) > 1 {
				b.divide(starts, expected)
			} else {
				b.conclude(o)
			}
			return
		case took := <-overtaken:
			b.divide(starts, min(took, laneTurn))
			return
		case <-slow:
			if len(starts) == 1 {
				b.remember(b.renewals[:1], true)
			} else {
				go b.scout(ctx, b.renewals[0].ID, overtaken)
			}
		}
	}
}

// starts returns where each lease's renewals begin, once they are in order.
func (b batch) starts() (starts []int) {
	for i, r := range b.renewals {
		if i == 0 || r.ID != b.renewals[i-1].ID {
			starts = append(starts, i)
		}
	}
	return starts
}

func (b batch) part(from, to int) batch {
	b.renewals = slices.Clone(b.renewals[from:to])
	return b
}

// scout says how long it took, if it gets through.
func (l *Lessor) scout(ctx context.Context, id int64, took chan<- time.Duration) {
	began := time.Now()
	if ttl.Scout(l.Store(ctx), id) != nil {
		return
	}
	time.Sleep(scoutLead)
	select {
	case took <- time.Since(began):
	default:
	}
}

func (b batch) divide(starts []int, expected time.Duration) {
	width, bounds := (len(starts)+batchParts-1)/batchParts, append(starts, len(b.renewals))
	for i := 0; i < len(starts); i += width {
		part := b.part(bounds[i], bounds[min(i+width, len(starts))])
		renew := func() {
			defer b.parts.Add(-1)
			part.renew(expected)
		}
		if b.parts.Add(1) <= maxParts {
			go renew()
		} else {
			renew()
		}
	}
}

func (b batch) attempt(ctx context.Context) outcome {
	o, leases := outcome{leases: make([]ttl.Lease, len(b.renewals))}, make([]*ttl.Lease, len(b.renewals))
	for i, r := range b.renewals {
		o.leases[i], leases[i] = r.Lease, &o.leases[i]
	}
	if b.timerless {
		o.mayBeLost = b.Screens()
		o.revision, o.sealed, o.err = ttl.Renew(b.Store(ctx), leases)
	} else {
		o.revision, o.err = ttl.RenewTimers(b.Store(ctx), leases)
	}
	return o
}

func (b batch) conclude(o outcome) {
	for i := range b.renewals {
		b.renewals[i].Lease = o.leases[i]
	}
	if obstructed := ttl.IsObstacle(o.err); o.err == nil || obstructed {
		b.remember(b.renewals, obstructed)
	}
	for _, r := range b.renewals {
		switch {
		case o.err == nil && r.TTL == 0 && !b.timerless:
			b.enqueue(r, true)
		case r.TTL == 0 && (o.err == nil && o.mayBeLost || slices.Contains(o.sealed, r.ID)):
			b.answerSealed(r, o.mayBeLost)
		default:
			b.answer(r, o.revision, o.err)
		}
	}
}
