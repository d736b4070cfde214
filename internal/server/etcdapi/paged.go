package etcdapi

import (
	"cmp"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/network/rpc"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

// A range for which there is no memory now is read twice, in pages: once for the length of its message, and once to send it.

var errWouldWait = errors.New("no memory for the whole answer")

func pageable(ctx context.Context, r *pb.RangeRequest) bool {
	relayed := ctx.Value(writingKey{}) != nil || memory.ConnectionOf(ctx) == nil
	return !relayed && len(r.RangeEnd) > 0 && r.Limit == 0 && checkRangeStream(r) == nil
}

func (s *kvService) wholeOrPaged(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	result, allocation, err := s.serve(ctx, query{txn: func() *kv.Txn { return single(rangeOp(r)) }, pageable: true})
	if err == nil {
		return attached(allocation, s.answerRange(r, &result)), nil
	}
	if !errors.Is(err, errWouldWait) {
		return nil, readError(err)
	}
	span, q := spanOf(r.Key, r.RangeEnd), queryOf(r)
	counted, err := s.do(ctx, query{txn: func() *kv.Txn {
		return single(kv.Op{Kind: kv.OpRange, Span: span, Query: &kv.Query{Revision: q.Revision, CountOnly: true}})
	}}, kv.SmallAnswer)
	if err != nil {
		return nil, readError(err)
	}
	q.Revision = cmp.Or(q.Revision, counted.Revision)
	head := &pb.RangeResponse{Header: s.header(counted.Revision), Count: counted.Ops[0].Count}
	size := proto.Size(head)
	err = s.visitPages(ctx, span, q, func(page *pb.RangeResponse, allocation *memory.Allocation) error {
		size += proto.Size(page)
		allocation.Release()
		return nil
	})
	if err == nil && size > kv.MaxAnswer {
		err = kv.ErrTooLarge
	}
	if err != nil {
		return nil, readError(err)
	}
	s.opts.Memory.SendInstead(head, func(stream *rpc.Stream) error {
		send := func(prefix []byte, part *pb.RangeResponse, allocation *memory.Allocation) error {
			encoded, _ := proto.MarshalOptions{}.MarshalAppend(prefix, part)
			allocation.Ready(len(encoded))
			return cmp.Or(stream.SendPart(encoded, allocation.Release), stream.AwaitSent())
		}
		if err := send(rpc.Prefix(size), head, nil); err != nil {
			return err
		}
		return s.visitPages(ctx, span, q, func(page *pb.RangeResponse, allocation *memory.Allocation) error {
			return send(nil, page, allocation)
		})
	})
	return head, nil
}

// visitPages reads a span in pages of about chunkBytes. visit takes over each one's allocation.
func (s *kvService) visitPages(ctx context.Context, span keys.Span, q kv.Query, visit func(*pb.RangeResponse, *memory.Allocation) error) error {
	for q.Limit, q.Uncounted = 1, true; ; {
		result, allocation, err := s.run(ctx, query{txn: func() *kv.Txn { return single(kv.Op{Kind: kv.OpRange, Span: span, Query: &q}) }})
		if err != nil {
			return err
		}
		page := result.Ops[0].Answer
		if len(page.Records) == 0 {
			return nil
		}
		span.Start = keys.Point(page.Records[len(page.Records)-1].Key).End
		q.Limit = max(min(8*q.Limit, q.Limit*chunkBytes/int64(result.Size())), 1)
		if err := visit(&pb.RangeResponse{Kvs: keyValues(page.Records)}, allocation); err != nil || !page.More {
			return err
		}
	}
}
