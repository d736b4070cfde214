package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// An incremental backup has the records that a restore loaded, as changes at their own revisions. A moment during that
// restore would have only some of them, or would lack their leases. So the backup also says when keys were closed, and such
// a moment lacks them all, as a full backup made then would.

// A closure says that a restore kept some keys closed at the revisions between two others.
type closure struct {
	admin.Range
	From  kv.Revision `json:"from"`
	Ended kv.Revision `json:"ended"`
}

func (c closure) covers(revision int64) bool {
	return int64(c.From) < revision && revision < int64(c.Ended)
}

// closures is a node's part: it asks the groups for those that overlap one, in both keys and revisions.
func (n local) closures(ctx context.Context, within closure) (found []closure, err error) {
	rest, err := within.Span()
	if err != nil {
		return nil, errBadRange
	}
	for !rest.Empty() {
		g, err := loop.Ask(ctx, n.loop, func(h *host.Host, done func(wire.GroupStatus, error)) { h.Cordons(rest.Start, done) })
		if err != nil || g.AllCordons == nil {
			return nil, cmp.Or(err, kv.ErrUnavailable)
		}
		add := func(set keys.Set, from, ended kv.Revision) {
			for _, r := range admin.Ranges(set.Within(rest)) {
				if from < within.Ended && ended > within.From {
					found = append(found, closure{r, from, ended})
				}
			}
		}
		add(keys.Set{g.Descriptor.Span}, 0, g.AllCordons.Forgotten)
		for _, part := range g.AllCordons.Standing {
			add(part.Keys, part.From, math.MaxInt64)
		}
		for _, part := range g.AllCordons.Ended {
			if part.Loaded {
				add(part.Keys, part.From, part.Ended)
			}
		}
		rest.Start = g.Descriptor.Span.End
	}
	return found, nil
}

// findClosures adds to an incremental backup those since its parent's revision. Its changes must have been exported, so
// that every cordon below its revision has ended. It fails if a restore began just as that revision was chosen.
func (v view) findClosures(ctx context.Context, s *Stored, after int64) error {
	if after == 0 || v.cluster.status.Version.Active < version.RowChecksums {
		return nil
	}
	var mu sync.Mutex
	err := v.eachSpan(ctx, func(ctx context.Context, n node, part keys.Span) error {
		o, err := n.inquire(ctx, task{Closures: &closure{rangeOf(part), kv.Revision(after), kv.Revision(s.Revision)}})
		mu.Lock()
		defer mu.Unlock()
		s.Closures = append(s.Closures, o.Closures...)
		return err
	})
	if err != nil {
		return err
	}
	unasked, err := v.lacking()
	if len(unasked) > 0 {
		return fmt.Errorf("%v cannot be read: %s; try later", unasked[0].Range, unasked[0].Why)
	}
	if i := slices.IndexFunc(s.Closures, func(c closure) bool { return c.covers(s.Revision) }); i >= 0 {
		return fmt.Errorf("%v were being restored as the backup began; run it again", s.Closures[i].Range)
	}
	return err
}

// leaveOutClosed returns the keys that were closed at the moment restored, and adds them to the omissions.
func (c *chainSource) leaveOutClosed() (keys.Set, error) {
	last := c.chain[len(c.chain)-1]
	var spans []keys.Span
	from, ended := kv.Revision(math.MaxInt64), kv.Revision(0)
	for _, each := range last.Closures {
		span, err := each.Span()
		if err != nil {
			return nil, c.from.damaged(last.ID+manifestSuffix, "lists keys that cannot be")
		}
		if each.covers(c.Revision) {
			spans, from, ended = append(spans, span), min(from, each.From), max(ended, each.Ended)
		}
	}
	closed := keys.NewSet(spans...).Within(c.span())
	for _, missing := range admin.Ranges(closed) {
		why := fmt.Sprintf("these keys were being restored then; give --as-of a moment before revision %d or after %d", from, ended)
		c.Omissions = append(c.Omissions, Omission{missing, why})
	}
	return closed, nil
}
