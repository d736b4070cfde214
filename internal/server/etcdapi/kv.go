package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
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
	result, allocation, err := s.run(ctx, query{txn: txn})
	if err != nil {
		return result, nil, readError(err)
	}
	return result, allocation, nil
}

func (s *kvService) write(ctx context.Context, r proto.Message, txn func() *kv.Txn) (kv.Result, *memory.Allocation, error) {
	if most := s.opts.maxRequestBytes(); proto.Size(r) > most && !restores(ctx, r, most) {
		return kv.Result{}, nil, rpctypes.ErrGRPCRequestTooLarge
	}
	result, allocation, err := s.run(ctx, query{txn: txn, writes: true})
	if err != nil {
		return result, nil, writeError(err)
	}
	return result, allocation, nil
}

// RestoreKey is the key of gRPC metadata that marks the writes of a restore.
const RestoreKey = "shapeshift-restore"

// restores reports whether a request is a restore's put that is within the limit but for its conditions and receipt. The
// largest value that a client could write must fit beside them, since without them a late attempt could undo a client's write.
func restores(ctx context.Context, r proto.Message, most int) bool {
	const conditionBytes = 24 << 10 // the longest key, its guard's, its receipt's twice, and room to spare
	t, _ := r.(*pb.TxnRequest)
	if len(t.GetSuccess()) == 0 || len(t.Success) > 2 || len(t.Failure) > 0 || len(metadata.ValueFromIncomingContext(ctx, RestoreKey)) == 0 {
		return false
	}
	largest := 0
	for _, op := range t.Success {
		if op.GetRequestPut() == nil {
			return false
		}
		largest = max(largest, proto.Size(op.GetRequestPut()))
	}
	return largest <= most && proto.Size(t) <= largest+conditionBytes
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
	var result kv.Result
	var allocation *memory.Allocation
	if txn := func() *kv.Txn { return txnOf(r) }; tree.writes > 0 {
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
	defer s.beginWrite(ctx).End()
	if err := s.permit(ctx, auth.AsRoot); err != nil {
		return nil, readError(err)
	}
	if r.Revision <= 0 {
		return nil, rpctypes.ErrGRPCCompacted
	}
	newest, err := s.backend.Compact(ctx, kv.Revision(r.Revision))
	if err != nil {
		return nil, writeError(err)
	}
	return &pb.CompactionResponse{Header: s.header(newest)}, nil
}
