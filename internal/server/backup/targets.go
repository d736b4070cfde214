package backup

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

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

func (n local) lookUp(ctx context.Context, some page) ([]int64, error) {
	read, keysOnly := &kv.Txn{Then: make([]kv.Op, len(some))}, &kv.Query{KeysOnly: true}
	for i, r := range some {
		read.Then[i] = kv.Op{Span: pointOf(r.key), Query: keysOnly}
	}
	result, err := n.do(ctx, read)
	modified := make([]int64, len(some))
	for i, op := range result.Ops {
		for _, r := range op.Records {
			modified[i] = int64(r.Modified)
		}
	}
	return modified, err
}

func (n local) create(ctx context.Context, g guard, receipt record, batch page) (_ bool, err error) {
	t := &kv.Txn{If: make([]kv.Compare, 1, len(batch)+2), Then: make([]kv.Op, 0, len(batch)+1)}
	t.If[0] = kv.Compare{Span: pointOf(g.Key), Target: kv.TargetModified, Number: g.Revision}
	for _, r := range append(page{receipt}, batch...) {
		span := pointOf(r.key)
		t.If = append(t.If, kv.Compare{Span: span, Target: kv.TargetModified})
		t.Then = append(t.Then, kv.Op{Kind: kv.OpPut, Span: span, Value: r.value, Lease: r.lease, Created: kv.Revision(r.created)})
	}
	result, err := n.doAttaching(ctx, t)
	return result.Succeeded, err
}

// doAttaching is do for a transaction whose puts may name leases. It ends those leases' claims.
func (n local) doAttaching(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	ids := ttl.Named(t)
	if len(ids) == 0 {
		return n.do(ctx, t)
	}
	for claims := ttl.Claims(nil); ; {
		attaching, err := claims.Attaching(n.store, t, func(ttl.Claimant) keys.Set { return nil })
		if err != nil {
			return kv.Result{}, err
		}
		if result, err := n.do(ctx, attaching); !errors.Is(err, kv.ErrUnrehearsed) {
			return result, err
		}
		if claims, err = ttl.ReadClaims(n.store, ids); err != nil {
			return kv.Result{}, err
		}
	}
}

func (*cluster) batchRecords() int { return etcdapi.DefaultMaxTxnOps - 2 }

func (c *cluster) lookUp(ctx context.Context, some page) ([]int64, error) {
	request := new(pb.TxnRequest)
	for _, r := range some {
		get := getOp(r.key, nil)
		get.GetRequestRange().KeysOnly = true
		request.Success = append(request.Success, get)
	}
	response, err := c.txn(ctx, request)
	modified := make([]int64, len(some))
	for i, op := range response.GetResponses() {
		for _, r := range op.GetResponseRange().GetKvs() {
			modified[i] = r.ModRevision
		}
	}
	return modified, err
}

func (c *cluster) create(ctx context.Context, g guard, receipt record, batch page) (bool, error) {
	request := &pb.TxnRequest{Compare: []*pb.Compare{modifiedAt(g.Key, g.Revision)}}
	var created []int64
	for _, r := range append(page{receipt}, batch...) {
		request.Compare, request.Success = append(request.Compare, modifiedAt(r.key, 0)), append(request.Success, putOp(r))
		created = append(created, r.created)
	}
	if list, _ := json.Marshal(created); slices.Max(created) > 0 { // numbers always marshal
		ctx = metadata.AppendToOutgoingContext(ctx, etcdapi.CreatedKey, string(list))
	}
	response, err := c.txn(metadata.AppendToOutgoingContext(ctx, etcdapi.RestoreKey, "true"), request)
	switch {
	case errors.Is(err, rpctypes.ErrGRPCRequestTooLarge), errors.Is(err, rpctypes.ErrGRPCTooManyOps):
		err = errTooLarge
	case errors.Is(err, rpctypes.ErrGRPCLeaseNotFound):
		err = kv.ErrNoSuchLease
	}
	return response.GetSucceeded(), err
}

func modifiedAt(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

func getOp(key, end []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, RangeEnd: end}}}
}

func deleteOp(key, end []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end}}}
}

func putOp(r record) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: r.key, Value: r.value, Lease: r.lease}}}
}
