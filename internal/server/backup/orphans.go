package backup

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// After a recovery, a key can outlast its lease for some revisions: see package ttl. A backup may be of any of those, and
// such an orphan looks just like a key whose lease's records were lost, which must be restored. So a backup also saves the
// leases' tombstones, and when each leased key was written.

// tombstones says when some leases ended, by their IDs. An ID may have been granted more than once.
type tombstones map[int64][]int64

// add takes in those of some others that are at or below a revision.
func (t tombstones) add(others tombstones, upTo int64) {
	for id, ends := range others {
		for _, ended := range ends {
			if ended <= upTo && !slices.Contains(t[id], ended) {
				t[id] = append(t[id], ended)
			}
		}
	}
}

// orphans reports whether a record's lease has ended since it was written.
func (t tombstones) orphans(r record) bool {
	return r.modified != 0 && slices.ContainsFunc(t[r.lease], func(ended int64) bool { return ended > r.modified })
}

// endings is an inquiry about the tombstones in a range at a revision, and unless After is zero, at any since that.
type endings struct {
	admin.Range
	After, Revision kv.Revision
}

func (e endings) find(ctx context.Context, n local) (outcome, error) {
	span, err := e.Span()
	span = span.Intersect(ttl.Tombstones())
	if err != nil || span.Empty() || e.Revision <= 0 {
		return outcome{}, errBadRange
	}
	found := make(tombstones)
	note := func(row *kv.Record) {
		found.add(tombstones{ttl.LeaseOfTombstone(row.Key): {int64(row.Modified)}}, int64(e.Revision))
	}
	query := &kv.Query{Revision: e.Revision, Limit: lookupKeys, Uncounted: true}
	for rest, more := span, true; more; {
		result, err := n.do(ctx, &kv.Txn{Then: []kv.Op{{Span: rest, Query: query}}})
		if errors.Is(err, kv.ErrCompacted) {
			return outcome{Compacted: true}, nil
		} else if err != nil {
			return outcome{}, err
		}
		for _, row := range result.Ops[0].Records {
			note(&row)
			rest.Start = keys.Point(row.Key).End
		}
		more = result.Ops[0].More
	}
	if e.After != 0 { // the repair deletes them once it is complete
		_, err = n.remainingEvents(ctx, span, e.After, e.Revision, func(event *kv.Event) {
			if !event.Deleted() {
				note(&event.Record)
			}
		})
	}
	return outcome{Tombstones: found}, err
}

// tombstones returns a manifest's, but for those that are out of reach.
func (v view) tombstones(ctx context.Context, after kv.Revision, revision int64) (tombstones, error) {
	found := make(tombstones)
	v.spans = []keys.Span{ttl.Tombstones()}
	err := v.eachSpan(ctx, func(ctx context.Context, n node, part keys.Span) error {
		o, err := n.inquire(ctx, task{Endings: &endings{rangeOf(part), after, kv.Revision(revision)}})
		found.add(o.Tombstones, revision)
		if o.Compacted {
			return rpctypes.ErrGRPCCompacted
		}
		return err
	})
	if len(found) == 0 {
		return nil, err
	}
	return found, err
}

// findOrphaned returns, for each surveyed page that may have orphans, the tombstones of its leases.
func (r *restore) findOrphaned() map[int]tombstones {
	orphaned := make(map[int]tombstones)
	for nth, page := range r.pages {
		for _, id := range page.Leases {
			if ended := r.Tombstones[id]; ended != nil {
				if orphaned[nth] == nil {
					orphaned[nth] = make(tombstones)
				}
				orphaned[nth][id] = ended
			}
		}
	}
	return orphaned
}
