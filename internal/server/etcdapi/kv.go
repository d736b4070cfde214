package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

type kvService struct {
	service
	pb.UnimplementedKVServer
}

func (s *kvService) read(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	result, err := s.backend.Do(ctx, t)
	if err != nil {
		return result, readError(err)
	}
	return result, nil
}

func (s *kvService) write(ctx context.Context, request proto.Message, t *kv.Txn) (kv.Result, error) {
	if proto.Size(request) > s.opts.maxRequestBytes() {
		return kv.Result{}, rpctypes.ErrGRPCRequestTooLarge
	}
	result, err := s.backend.Do(ctx, t)
	if err != nil {
		return result, writeError(err)
	}
	return result, nil
}

// Range ignores the serializable flag: no read is ever stale.
func (s *kvService) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := checkRange(r); err != nil {
		return nil, err
	}
	result, err := s.read(ctx, single(rangeOp(r)))
	if err != nil {
		return nil, err
	}
	reply := newRangeReply(r, result.Ops[0].Answer)
	reply.response.Header = s.fill(&reply.header, result.Revision)
	return &reply.response, nil
}

func (s *kvService) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	if err := checkPut(r); err != nil {
		return nil, err
	}
	result, err := s.write(ctx, r, single(putOp(r)))
	if err != nil {
		return nil, err
	}
	reply := new(struct {
		response pb.PutResponse
		header   pb.ResponseHeader
	})
	reply.response.Header = s.fill(&reply.header, result.Revision)
	reply.response.PrevKv = replaced(r, result.Ops[0].Answer)
	return &reply.response, nil
}

func (s *kvService) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if err := checkKey(r.Key); err != nil {
		return nil, err
	}
	result, err := s.write(ctx, r, single(deleteOp(r)))
	if err != nil {
		return nil, err
	}
	return deleteResponse(s.header(result.Revision), result.Ops[0].Answer), nil
}

func (s *kvService) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	tree, err := checkTxn(r)
	if err != nil {
		return nil, err
	}
	var result kv.Result
	if tree.writes > 0 {
		result, err = s.write(ctx, r, txnOf(r))
	} else {
		result, err = s.read(ctx, txnOf(r))
	}
	if err != nil {
		return nil, err
	}
	response := txnResponse(r, &result)
	s.fill(response.Header, result.Revision)
	return response, nil
}

// Compact ignores the physical flag: each node frees the space in its own time.
func (s *kvService) Compact(ctx context.Context, r *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	if r.Revision <= 0 {
		return nil, rpctypes.ErrGRPCCompacted
	}
	newest, err := s.backend.Compact(ctx, kv.Revision(r.Revision))
	if err != nil {
		return nil, writeError(err)
	}
	return &pb.CompactionResponse{Header: s.header(newest)}, nil
}
