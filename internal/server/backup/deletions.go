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

// The keys of a lease that ends during a restore are written again. A client may have deleted one of them first, which
// the history shows. If that has gone, only the keys with graves are written again: see package ttl. The rest are left out,
// as if their lease had ended just after the restore.

// checkDeletions fails if a client has deleted a key among the nth page's leased ones. It then deletes the page's guard, so that
// later runs fail too, when the history has gone. If it cannot tell, it sets r.lacking. It returns a finding's Fleeting.
func (r *restore) checkDeletions(ctx context.Context, n node, nth int) ([]digest, error) {
	span := keys.Span{Start: pointOf(r.pages[nth].First).Start, End: pointOf(r.pages[nth].Last).End}
	o, err := n.inquire(ctx, task{Deletions: &deletions{rangeOf(span), kv.Revision(r.claim.created), r.order.base != 0}})
	if err == nil && int64(o.Unseen) > r.claim.intact {
		r.lacking.Store(true)
	}
	if err != nil || o.Deleted == nil {
		return o.Fleeting, err
	}
	if err := r.cluster.under(ctx, r.claim, deleteOp(r.guardOf(nth))); err != nil {
		return nil, err
	}
	return nil, final{fmt.Errorf("another client wrote during the restore: it deleted or replaced %.100q, and that was kept; %s", o.Deleted, startAgain)}
}

// deletions is an inquiry about those of the leased keys of a range since a revision.
type deletions struct {
	admin.Range
	After   kv.Revision
	Ordered bool // each restored key was created before it was written
}

// A finding is what the history that is left shows of them.
type finding struct {
	Deleted []byte      `json:"deleted,omitempty"` // a key that a client deleted, or replaced before its lease ended
	Unseen  kv.Revision `json:"unseen,omitempty"`  // the last revision whose deletions could not be judged
	// Fleeting has the keys that clients created with no lease, and deleted. Only the page shows whether it has them too.
	Fleeting []digest `json:"fleeting,omitempty"`
}

// Beyond maxFleeting, any such key is taken for one of the page's.
const maxFleeting = 4096

func (d deletions) byClient(ctx context.Context, n local) (f finding, err error) {
	span, err := d.Span()
	if span = span.Intersect(keys.Clients); err != nil || span.Empty() {
		return f, errBadRange
	}
	until, err := n.newest(ctx, span)
	for after := d.After; after < until && f.Deleted == nil && err == nil; {
		failure := n.follow(ctx, feed.Request{Span: span, After: after}, until, func(b *feed.Batch) bool {
			if errors.Is(b.Err, kv.ErrCompacted) {
				after = max(b.Compacted-1, after+1)
				f.Unseen = max(f.Unseen, after)
			} else if err = b.Err; err == nil {
				after = b.Resolved
				f.Deleted, err = d.firstByClient(ctx, n, b.Events(), &f)
			}
			return b.Err == nil && after < until && f.Deleted == nil && err == nil
		})
		err = cmp.Or(failure, err)
	}
	return f, err
}

// firstByClient returns a finding's Deleted, and adds to the rest of it.
func (d deletions) firstByClient(ctx context.Context, n local, events []kv.Event, f *finding) ([]byte, error) {
	events = slices.DeleteFunc(slices.Clone(events), func(e kv.Event) bool { return !e.Deleted() })
	for len(events) > 0 {
		at, read := events[0].Modified, new(kv.Txn)
		before := &kv.Query{Revision: at - 1, KeysOnly: true}
		for ; len(events) > 0 && events[0].Modified == at && len(read.Then) < lookupKeys; events = events[1:] {
			read.Then = append(read.Then, kv.Op{Span: keys.Point(events[0].Key), Query: before})
		}
		result, err := n.do(ctx, read)
		var fresh []kv.Record // any of which may have taken a restored key's place
		ending := map[int64]bool{0: true}
		for i := 0; i < len(result.Ops) && err == nil; i++ {
			for _, r := range result.Ops[i].Records {
				key := recordOf(&r).key
				if _, isOwn, _ := parseOwn(key); isOwn && r.Lease == 0 {
					continue
				}
				if r.Version > 1 { // whatever lease it has in the backup, a client has replaced it
					return key, nil
				}
				if sum := digestOf(key); r.Lease == 0 && !slices.Contains(f.Fleeting, sum) {
					if f.Fleeting = append(f.Fleeting, sum); len(f.Fleeting) > maxFleeting {
						return key, nil
					}
				}
				if r.Lease != 0 && r.Created == r.Modified {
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
			f.Unseen = max(f.Unseen, at)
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
	for _, read := range reads {
		result, err := n.do(ctx, &kv.Txn{Then: read})
		// Without an order, the restore's own keys look the same, and it has compacted their writes itself.
		if err != nil && (!errors.Is(err, kv.ErrCompacted) || d.Ordered) {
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
