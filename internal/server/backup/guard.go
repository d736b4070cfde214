package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// A write whose outcome was unknown may be applied at any later time, or be sent again, and must not then undo what a
// client has done. No condition on its own keys can ensure that: a key that was deleted is just like one that was never
// written. So each batch is conditional on a guard, and leaves a receipt.

// A guard is a key that exists while a restore writes its pages. It is next to a page's first key, so that a batch and its
// guard are nearly always in one group. Each attempt at the page puts it anew, which fences the attempts before.
type guard struct {
	Key      []byte
	Revision int64
}

// A receipt says that the records of a page from First up to End have been written. It is a key that extends its guard's,
// and is put by the transaction that writes them.
type receipt struct {
	First, End int
	// AsOf is a revision by which their leases had all been granted. A lease that was granted later has taken the place
	// of one that ended, and so lacks its keys.
	AsOf int64
}

const receiptFormat = "%d %d %d"

func (g guard) recordOf(rc receipt) record {
	return record{
		key:   fmt.Appendf(slices.Clone(g.Key), "%d-%d", g.Revision, rc.First),
		value: fmt.Appendf(nil, receiptFormat, rc.First, rc.End, rc.AsOf),
	}
}

// guardOf returns the key of the nth page's guard, and the end of its receipts.
func (r *restore) guardOf(nth int) (key, end []byte) {
	first := r.pages[nth].First
	return bounds(keys.Prefix(keys.User(fmt.Sprintf("%s\x00%s-%d/", first[:min(len(first), maxPrefix)], r.claim.name, nth))))
}

// layGuards makes every page's guard before any page is written. So one that is missing later has been deleted, and perhaps
// its receipts too.
func (r *restore) layGuards(ctx context.Context) error {
	return r.atGuards(ctx, func(key, _ []byte) *pb.RequestOp { return putOp(record{key: key}) })
}

// sweepGuards deletes every guard, each together with its receipts.
func (r *restore) sweepGuards(ctx context.Context) error { return r.atGuards(ctx, deleteOp) }

func (r *restore) atGuards(ctx context.Context, op func(key, end []byte) *pb.RequestOp) error {
	numbers := slices.Sorted(maps.Keys(r.pages))
	var spans []keys.Span
	for _, nth := range numbers {
		spans = append(spans, pointOf(r.pages[nth].First))
	}
	return r.cluster.spread(ctx, spans, r.sites, anyNode, func(ctx context.Context, via *cluster, i int) error {
		return via.under(ctx, r.claim, op(r.guardOf(numbers[i])))
	})
}

var errGuardDeleted = final{errors.New("another client wrote during the restore: it deleted keys, and that was kept; " + startAgain)}

// raise puts a page's guard anew, and returns the receipts of all the attempts before.
func (r *restore) raise(ctx context.Context, n node, nth int) (g guard, done []receipt, err error) {
	key, end := r.guardOf(nth)
	unlessDeleted := &pb.TxnRequest{Compare: []*pb.Compare{modifiedAt(key, 0)}, Failure: []*pb.RequestOp{putOp(record{key: key}), getOp(key, end)}}
	response, err := n.kv.Txn(ctx, r.claim.txn(&pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: unlessDeleted}}))
	switch {
	case err != nil:
		return g, nil, err
	case !response.Succeeded:
		return g, nil, errDisplaced
	case response.Responses[0].GetResponseTxn().Succeeded:
		return g, nil, errGuardDeleted
	}
	for _, found := range response.Responses[0].GetResponseTxn().Responses[1].GetResponseRange().Kvs[1:] {
		var rc receipt
		if _, err := fmt.Sscanf(string(found.Value), receiptFormat, &rc.First, &rc.End, &rc.AsOf); err != nil {
			return g, nil, errWritten(found.Key)
		}
		done = append(done, rc)
	}
	return guard{key, response.Header.Revision}, done, nil
}
