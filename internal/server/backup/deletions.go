package backup

import (
	"bytes"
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

// The keys of a lease that ends during a restore are written again. A client may have deleted one of them first, which
// the history shows. If that has gone, only the keys with graves are written again: see package ttl. The rest are left out,
// as if their lease had ended just after the restore.

// burials is an inquiry about the graves of some keys, since a revision.
type burials struct {
	First, Last []byte
	After       int64
}

func (n local) graves(_ context.Context, of burials) (ttl.Graves, error) {
	if bytes.Compare(of.First, of.Last) > 0 {
		return nil, errBadRange
	}
	return ttl.FindGraves(n.store, pointOf(of.First).Start, pointOf(of.Last).Start, kv.Revision(of.After))
}

func (c *cluster) graves(ctx context.Context, of burials) (ttl.Graves, error) {
	var o outcome
	err := c.call(ctx, func(ctx context.Context, n node) (err error) {
		o, err = c.inquire(ctx, n, task{Burials: &of})
		return err
	})
	return o.Graves, err
}

// checkDeletions fails if a client has deleted a key among the nth page's leased ones. It then deletes the page's guard, so that
// later runs fail too, when the history has gone. If it cannot tell, it sets r.lacking.
func (r *restore) checkDeletions(ctx context.Context, n node, nth int) error {
	span := keys.Span{Start: pointOf(r.pages[nth].First).Start, End: pointOf(r.pages[nth].Last).End}
	o, err := r.cluster.inquire(ctx, n, task{Deletions: &deletions{rangeOf(span), kv.Revision(r.claim.created), r.order.base != 0}})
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
	After   kv.Revision
	Ordered bool // each restored key was created before it was written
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
				key, err = d.firstByClient(ctx, n, b.Events(), &unseen)
			}
			return b.Err == nil && after < until && key == nil && err == nil
		})
		err = cmp.Or(failure, err)
	}
	return key, unseen, err
}

// firstByClient raises unseen to the revision of each deletion that it cannot judge.
func (d deletions) firstByClient(ctx context.Context, n local, events []kv.Event, unseen *kv.Revision) ([]byte, error) {
	events = slices.DeleteFunc(slices.Clone(events), func(e kv.Event) bool { return !e.Deleted() })
	for len(events) > 0 {
		at, read := events[0].Modified, new(kv.Txn)
		before := &kv.Query{Revision: at - 1, KeysOnly: true}
		for ; len(events) > 0 && events[0].Modified == at && len(read.Then) < lookupKeys; events = events[1:] {
			read.Then = append(read.Then, kv.Op{Span: keys.Point(events[0].Key), Query: before})
		}
		result, err := n.do(ctx, read)
		var fresh []kv.Record             // any of which may have taken a restored key's place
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
				if r.Created == r.Modified {
					fresh = append(fresh, r)
				}
				if !ending[r.Lease] {
					ending[r.Lease], err = ttl.WasEnding(n.store, r.Lease, at)
				}
				if !ending[r.Lease] && err == nil {
					return key, nil
				}
			}
		}
		if err == nil {
			var key []byte
			if key, err = d.firstRemade(ctx, n, fresh); key != nil {
				return key, nil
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

// firstRemade returns one of some keys that existed just before it was created, or nil. One transaction deleted that and
// put it again, which no event tells from a creation.
func (d deletions) firstRemade(ctx context.Context, n local, fresh []kv.Record) ([]byte, error) {
	reads := make(map[kv.Revision][]kv.Op)
	for _, r := range fresh {
		before := &kv.Query{Revision: r.Created - 1, KeysOnly: true}
		reads[r.Created] = append(reads[r.Created], kv.Op{Span: keys.Point(r.Key), Query: before})
	}
	for created, read := range reads {
		result, err := n.do(ctx, &kv.Txn{Then: read})
		// Without an order, the restore's own keys look the same, and it has compacted their writes itself.
		unleased := func(r kv.Record) bool { return r.Created == created && r.Lease == 0 }
		if err != nil && (!errors.Is(err, kv.ErrCompacted) || d.Ordered || slices.ContainsFunc(fresh, unleased)) {
			return nil, err
		}
		for _, op := range result.Ops {
			for _, r := range op.Records {
				return recordOf(&r).key, nil
			}
		}
	}
	return nil, nil
}
