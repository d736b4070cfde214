package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

const (
	// Keys are left out only if they are out of reach twice, this far apart: a failover must not make
	// a backup partial.
	confirmAfter = 2 * time.Second
	// stalledAfter is how long a read may keep failing before the backup asks whether its group is down.
	stalledAfter = 10 * time.Second
)

// errOmitted ends the attempts at a read, some of whose keys have been left out since it began.
var errOmitted = status.Error(codes.Aborted, "the keys have been left out of the backup")

// An Omission is a range of keys that a backup lacks, because they could not be read.
type Omission struct {
	admin.Range
	Why string `json:"why"`
}

// A reach is which keys a backup can read. Those left out stay out, even if their group comes back:
// its acknowledged writes may be above the backup's revision.
type reach struct {
	cluster *cluster

	looking  sync.Mutex // held while a reader that has stalled looks for the cause
	lookedAt time.Time

	mu        sync.Mutex
	omitted   keys.Set
	omissions []Omission
}

// look lists the groups, and leaves out the keys that are out of reach.
func (r *reach) look(ctx context.Context) ([]admin.Group, error) {
	groups, first, err := r.outages(ctx)
	if err != nil || len(first) == 0 {
		return groups, err
	}
	time.Sleep(confirmAfter)
	groups, second, err := r.outages(ctx)
	if err != nil {
		return nil, err
	}
	var before, added []keys.Span
	for _, o := range first {
		before = append(before, o.span)
	}
	lasting := keys.NewSet(before...)

	r.mu.Lock()
	defer r.mu.Unlock()
	for _, o := range second {
		fresh := lasting.Within(o.span).Without(r.omitted)
		for _, missing := range admin.Ranges(fresh) {
			r.omissions = append(r.omissions, Omission{missing, o.why})
		}
		added = append(added, fresh...)
	}
	r.omitted = keys.NewSet(append(added, r.omitted...)...)
	return groups, nil
}

// lookAgain is look for a reader that has stalled. Many stall together, and one look does for them all.
func (r *reach) lookAgain(ctx context.Context) {
	r.looking.Lock()
	defer r.looking.Unlock()
	if time.Since(r.lookedAt) >= confirmAfter {
		_, _ = r.look(ctx) // the reader's own next attempt has the better error
		r.lookedAt = time.Now()
	}
}

type outage struct {
	span keys.Span
	why  string
}

// outages lists the keys of groups that are down, those that their transactions keep locked elsewhere, those in doubt, and
// those that are being restored. A group in dispute counts as down: its log goes on, but it answers no read.
func (r *reach) outages(ctx context.Context) (groups []admin.Group, outages []outage, err error) {
	if groups, err = r.cluster.groups(ctx); err != nil {
		return nil, nil, err
	}
	add := func(ranges []admin.Range, why string) {
		for _, missing := range ranges {
			span, bad := missing.Span()
			outages, err = append(outages, outage{span, why}), errors.Join(err, bad)
		}
	}
	for _, g := range groups {
		if disputed := g.Waiting != nil && g.Waiting.Reason == plan.Dispute.String(); (g.Down || disputed) && !g.System {
			add([]admin.Range{{Start: g.Start, End: g.End}}, fmt.Sprintf("group %d is down: %s", g.ID, g.Waiting.Message))
			continue
		}
		add(g.Held, "in doubt since a recovery; see `shapeshift doubt`")
		for _, part := range g.Restores {
			add(part.Keys, "closed by an unfinished restore; see `shapeshift restores`")
		}
		add(g.InDoubt, "locked by a transaction that involves a group which is down")
	}
	return groups, outages, err
}

// lacking returns what has been left out, or an error if that is everything.
func (r *reach) lacking() ([]Omission, error) {
	if len(r.within(keys.Clients)) == 0 {
		return r.omissions, fmt.Errorf("no key can be read: %s", r.omissions[0].Why)
	}
	return r.omissions, nil
}

// within returns the parts of a span that have not been left out.
func (r *reach) within(s keys.Span) keys.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return keys.Set{s}.Without(r.omitted)
}

// readFirst calls read for the first part of a span that has not been left out, and returns that part,
// which is empty if there is none. If the part turns out to be down, it goes on to what is left.
func (r *reach) readFirst(
	ctx context.Context, via *cluster, s keys.Span, read func(ctx context.Context, n node, part keys.Span) error,
) (keys.Span, error) {
	for parts := r.within(s); len(parts) > 0; parts = r.within(s) {
		part, began := parts[0], time.Now()
		err := via.call(ctx, func(ctx context.Context, n node) error {
			if time.Since(began) > stalledAfter {
				r.lookAgain(ctx)
			}
			if !slices.Equal(r.within(part), keys.Set{part}) {
				return errOmitted
			}
			return read(ctx, n, part)
		})
		if !errors.Is(err, errOmitted) {
			return part, err
		}
	}
	return keys.Span{}, nil
}
