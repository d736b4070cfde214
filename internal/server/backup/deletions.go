package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// The keys of a lease that ends during a restore are written again. A client may have deleted one of them first, and only
// the history shows that. If that has gone they are left out, as if their lease had ended just after the restore.

// checkDeletions fails if a client has deleted a key among the nth page's leased ones. It then deletes the page's guard, so that
// later runs fail too, when the history has gone. If it cannot tell, it sets r.lacking.
func (r *restore) checkDeletions(ctx context.Context, n node, nth int) error {
	span := keys.Span{Start: pointOf(r.pages[nth].First).Start, End: pointOf(r.pages[nth].Last).End}
	o, err := r.cluster.inquire(ctx, n, task{Deletions: &deletions{rangeOf(span), kv.Revision(r.claim.created)}})
	if err == nil && int64(o.Unseen) > r.claim.intact {
		r.lacking.Store(true)
	}
	if err != nil || o.Deleted == nil {
		return err
	}
	if err := r.cluster.under(ctx, r.claim, deleteOp(r.guardOf(nth))); err != nil {
		return err
	}
	return final{fmt.Errorf("another client wrote during the restore: it deleted or replaced %.100q, and that was kept; %s", o.Deleted, startAgain)}
}

// deletions is an inquiry about those of the leased keys of a range since a revision.
type deletions struct {
	admin.Range
	After kv.Revision
}

// byClient returns a key that a client deleted, or replaced before its lease ended, or nil if the history that is left shows none.
// It also returns the last revision whose deletions it could not judge, or zero.
func (d deletions) byClient(ctx context.Context, n local) (key []byte, unseen kv.Revision, err error) {
	span, err := d.Span()
	if span = span.Intersect(keys.Clients); err != nil || span.Empty() {
		return nil, 0, errBadRange
	}
	until, err := n.newest(ctx, span)
	for after := d.After; after < until && key == nil && err == nil; {
		failure := n.follow(ctx, feed.Request{Span: span, After: after}, until, func(b *feed.Batch) bool {
			if errors.Is(b.Err, kv.ErrCompacted) {
				after = max(b.Compacted-1, after+1)
				unseen = max(unseen, after)
			} else if err = b.Err; err == nil {
				after = b.Resolved
				key, err = n.firstByClient(ctx, b.Events(), &unseen)
			}
			return b.Err == nil && after < until && key == nil && err == nil
		})
		err = cmp.Or(failure, err)
	}
	return key, unseen, err
}

// firstByClient raises unseen to the revision of each deletion that it cannot judge.
func (n local) firstByClient(ctx context.Context, events []kv.Event, unseen *kv.Revision) ([]byte, error) {
	events = slices.DeleteFunc(slices.Clone(events), func(e kv.Event) bool { return !e.Deleted() })
	for len(events) > 0 {
		at, read := events[0].Modified, new(kv.Txn)
		before := &kv.Query{Revision: at - 1, KeysOnly: true}
		for ; len(events) > 0 && events[0].Modified == at && len(read.Then) < lookupKeys; events = events[1:] {
			read.Then = append(read.Then, kv.Op{Span: keys.Point(events[0].Key), Query: before})
		}
		result, err := n.do(ctx, read)
		ending := map[int64]bool{0: true} // a key that was created with no lease is never written again
		for i := 0; i < len(result.Ops) && err == nil; i++ {
			for _, r := range result.Ops[i].Records {
				key := recordOf(&r).key
				if _, isOwn, _ := parseOwn(key); isOwn && r.Lease == 0 {
					continue
				}
				if r.Version > 1 { // whatever lease it has in the backup, a client has replaced it
					return key, nil
				}
				if !ending[r.Lease] {
					ending[r.Lease], err = ttl.WasEnding(n.store, r.Lease, at)
				}
				if !ending[r.Lease] && err == nil {
					return key, nil
				}
			}
		}
		if errors.Is(err, kv.ErrCompacted) {
			*unseen = max(*unseen, at)
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}
