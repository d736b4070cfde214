package backup

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/etcdapi"
)

// A page is ingested where it can be read: a piece at a node, whose target is local, and a page of a FILE at the
// command, whose target is a cluster.

func pointOf(key []byte) keys.Span { return keys.Point(keys.User(string(key))) }

func (local) batchRecords() int { return 512 }

func (n local) present(ctx context.Context, batch page) ([]held, error) {
	read := &kv.Txn{Then: make([]kv.Op, len(batch))}
	for i, r := range batch {
		read.Then[i].Span = pointOf(r.key)
	}
	result, err := n.do(ctx, read)
	found := make([]held, len(batch))
	for i, op := range result.Ops {
		for _, r := range op.Records {
			found[i] = held{r.Value, r.Lease, int64(r.Modified)}
		}
	}
	return found, err
}

func (n local) swap(ctx context.Context, g guard, batch page, modified []int64) (_ bool, err error) {
	t := &kv.Txn{If: make([]kv.Compare, len(batch)+1), Then: make([]kv.Op, 0, len(batch))}
	t.If[0] = kv.Compare{Span: pointOf(g.Key), Target: kv.TargetModified, Number: g.Revision}
	for i, r := range batch {
		span := pointOf(r.key)
		t.If[i+1] = kv.Compare{Span: span, Target: kv.TargetModified, Number: modified[i]}
		if modified[i] != 0 { // also before a put, so that every restored key has version 1
			t.Then = append(t.Then, kv.Op{Kind: kv.OpDelete, Span: span})
		}
		if !r.deletes() {
			t.Then = append(t.Then, kv.Op{Kind: kv.OpPut, Span: span, Value: r.value, Lease: r.lease})
		}
	}
	if len(ttl.Named(t)) > 0 {
		if t, err = ttl.Attaching(n.store, t); err != nil {
			return false, err
		}
	}
	result, err := n.do(ctx, t)
	if errors.Is(err, kv.ErrNoSuchLease) {
		err = final{errors.New("a lease ended while its keys were being restored")}
	}
	return result.Succeeded, err
}

func (*cluster) batchRecords() int { return etcdapi.DefaultMaxTxnOps - 1 }

func tooLarge(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCRequestTooLarge) || errors.Is(err, rpctypes.ErrGRPCTooManyOps)
}

func (c *cluster) present(ctx context.Context, batch page) ([]held, error) {
	request := new(pb.TxnRequest)
	for _, r := range batch {
		request.Success = append(request.Success, getOp(r.key))
	}
	response, err := c.txn(ctx, request)
	if half := len(batch) / 2; tooLarge(err) && half > 0 {
		left, leftErr := c.present(ctx, batch[:half])
		right, rightErr := c.present(ctx, batch[half:])
		return append(left, right...), errors.Join(leftErr, rightErr)
	}
	found := make([]held, len(batch))
	for i, op := range response.GetResponses() {
		for _, r := range op.GetResponseRange().GetKvs() {
			found[i] = held{r.Value, r.Lease, r.ModRevision}
		}
	}
	return found, err
}

// swap may write only some of a batch that is too large for one request. A FILE has no deletions.
func (c *cluster) swap(ctx context.Context, g guard, batch page, modified []int64) (bool, error) {
	request := &pb.TxnRequest{Compare: []*pb.Compare{modifiedAt(g.Key, g.Revision)}}
	for i, r := range batch {
		request.Compare, request.Success = append(request.Compare, modifiedAt(r.key, modified[i])), append(request.Success, putOp(r))
	}
	response, err := c.txn(metadata.AppendToOutgoingContext(ctx, etcdapi.RestoreKey, "true"), request)
	half := len(batch) / 2
	switch {
	case !tooLarge(err):
		return response.GetSucceeded(), err
	case half == 0:
		return false, fmt.Errorf("%.100q is too large; give the nodes the old cluster's --max-request-bytes", batch[0].key)
	}
	if done, err := c.swap(ctx, g, batch[:half], modified[:half]); !done {
		return false, err
	}
	return c.swap(ctx, g, batch[half:], modified[half:])
}

func modifiedAt(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

func getOp(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}
}

func putOp(r record) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: r.key, Value: r.value, Lease: r.lease}}}
}
