package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

type kvService struct {
	service
	pb.UnimplementedKVServer
	bookmarks bookmarks
}

// read and write return an allocation that must be attached to the response.
func (s *kvService) read(ctx context.Context, txn func() *kv.Txn) (kv.Result, *memory.Allocation, error) {
	result, allocation, err := s.serve(ctx, query{txn: txn})
	if err != nil {
		return result, nil, readError(err)
	}
	return result, allocation, nil
}

func (s *kvService) write(ctx context.Context, r proto.Message, txn func() *kv.Txn) (kv.Result, *memory.Allocation, error) {
	if proto.Size(r) > s.opts.maxRequestBytes() {
		return kv.Result{}, nil, rpctypes.ErrGRPCRequestTooLarge
	}
	result, allocation, err := s.serve(ctx, query{txn: txn, writes: true})
	if err != nil {
		return result, nil, writeError(err)
	}
	return result, allocation, nil
}

func (s *kvService) readRange(ctx context.Context, r *pb.RangeRequest) (kv.Result, *memory.Allocation, error) {
	if isPage(r) {
		return s.readPage(ctx, r)
	}
	return s.read(ctx, func() *kv.Txn { return single(rangeOp(r)) })
}

// Range ignores the serializable flag: no read is ever stale.
func (s *kvService) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := checkRange(r); err != nil {
		return nil, err
	}
	result, allocation, err := s.readRange(ctx, r)
	if err != nil {
		return nil, err
	}
	return attached(allocation, s.answerRange(r, &result)), nil
}

func (s *kvService) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	if err := checkPut(r); err != nil {
		return nil, err
	}
	result, allocation, err := s.write(ctx, r, func() *kv.Txn { return single(putOp(r)) })
	if err != nil {
		return nil, err
	}
	return attached(allocation, s.answerPut(r, &result)), nil
}

func (s *kvService) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if err := checkKey(r.Key); err != nil {
		return nil, err
	}
	result, allocation, err := s.write(ctx, r, func() *kv.Txn { return single(deleteOp(r)) })
	if err != nil {
		return nil, err
	}
	return attached(allocation, s.answerDelete(r, &result)), nil
}

func (s *kvService) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	tree, err := s.opts.checkTxn(r)
	if err != nil {
		return nil, err
	}
	txn := func() *kv.Txn { return txnOf(r) }
	var result kv.Result
	var allocation *memory.Allocation
	if tree.writes > 0 {
		result, allocation, err = s.write(ctx, r, txn)
	} else {
		result, allocation, err = s.read(ctx, txn)
	}
	if err != nil {
		return nil, err
	}
	return attached(allocation, s.answerTxn(r, &result)), nil
}

func attached[R proto.Message](allocation *memory.Allocation, response R) R {
	allocation.Attach(response)
	return response
}

func (s *kvService) answerRange(r *pb.RangeRequest, result *kv.Result) *pb.RangeResponse {
	reply := newRangeReply(r, result.Ops[0].Answer)
	reply.response.Header = s.fill(&reply.header, result.Revision)
	return &reply.response
}

func (s *kvService) answerPut(r *pb.PutRequest, result *kv.Result) *pb.PutResponse {
	reply := new(struct {
		response pb.PutResponse
		header   pb.ResponseHeader
	})
	reply.response.Header = s.fill(&reply.header, result.Revision)
	reply.response.PrevKv = replaced(r, result.Ops[0].Answer)
	return &reply.response
}

func (s *kvService) answerDelete(_ *pb.DeleteRangeRequest, result *kv.Result) *pb.DeleteRangeResponse {
	return deleteResponse(s.header(result.Revision), result.Ops[0].Answer)
}

func (s *kvService) answerTxn(r *pb.TxnRequest, result *kv.Result) *pb.TxnResponse {
	response := txnResponse(r, result)
	s.fill(response.Header, result.Revision)
	return response
}

// Compact ignores the physical flag: each node frees the space in its own time.
func (s *kvService) Compact(ctx context.Context, r *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	var newest kv.Revision
	err := s.writing(ctx, auth.AsRoot, func(ctx context.Context) (err error) {
		if r.Revision <= 0 {
			return kv.ErrCompacted
		}
		newest, err = s.backend.Compact(named(ctx), kv.Revision(r.Revision))
		return err
	})
	if err != nil {
		return nil, writeError(err)
	}
	return &pb.CompactionResponse{Header: s.header(newest)}, nil
}
