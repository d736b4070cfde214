package etcdapi

import (
	"cmp"
	"errors"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

const (
	chunkBytes = 1 << 20 // a message ends with the record that takes it past this
	pageBytes  = 8 << 20 // the most that is read at once, unless one record is larger
	firstPage  = 16      // records
)

// RangeStream sends a range in messages that merge into the response of Range.
//
// It first tries one read, because a read at a revision can cost a wide-area write. Only a range
// too large for that is read in pages, all at one revision.
func (s *kvService) RangeStream(r *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if err := checkRangeStream(r); err != nil {
		return err
	}
	whole := func() *kv.Txn { return single(rangeOp(r)) }
	result, allocation, err := s.serve(stream.Context(), query{txn: whole, most: pageBytes})
	if errors.Is(err, kv.ErrTooLarge) {
		return s.streamPages(r, stream)
	}
	if err != nil {
		return readError(err)
	}
	a := result.Ops[0].Answer
	return sendChunks(stream, a.Records, allocation, &pb.RangeResponse{
		Header: s.header(result.Revision), Count: a.Count, More: a.More,
	})
}

func checkRangeStream(r *pb.RangeRequest) error {
	switch err := checkRange(r); {
	case err != nil:
		return err
	case r.SortTarget != pb.RangeRequest_KEY || r.SortOrder == pb.RangeRequest_DESCEND:
		return errStreamSorted
	case filters(r):
		return errStreamFiltered
	}
	return nil
}

func (s *kvService) streamPages(r *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	read := func(span keys.Span, q kv.Query) (kv.Result, *memory.Allocation, error) {
		page := query{txn: func() *kv.Txn { return single(kv.Op{Kind: kv.OpRange, Span: span, Query: &q}) }}
		if q.Limit > 1 {
			page.most = pageBytes
		}
		return s.serve(stream.Context(), page)
	}
	span, q := spanOf(r.Key, r.RangeEnd), queryOf(r)
	// The header of a read of the whole span is at or above every write that the span has had.
	latest, _, err := read(span, kv.Query{Revision: q.Revision, CountOnly: true})
	if err != nil {
		return readError(err)
	}
	q.Revision = cmp.Or(q.Revision, latest.Revision)
	wanted, sent := cmp.Or(q.Limit, math.MaxInt64), int64(0)
	for q.Limit = firstPage; ; {
		q.Limit = min(q.Limit, wanted-sent)
		q.Uncounted = q.Limit < wanted-sent // only the last page's count is used
		result, allocation, err := read(span, q)
		if errors.Is(err, kv.ErrTooLarge) && q.Limit > 1 {
			q.Limit /= 2
			continue
		}
		if err != nil {
			return readError(err)
		}
		page := result.Ops[0].Answer
		if !page.More || sent+q.Limit == wanted {
			return sendChunks(stream, page.Records, allocation, &pb.RangeResponse{
				Header: s.header(latest.Revision), Count: sent + page.Count, More: page.More,
			})
		}
		sent += q.Limit
		span.Start = keys.Point(page.Records[len(page.Records)-1].Key).End
		if result.Size() < pageBytes/3 {
			q.Limit *= 2
		}
		if err := sendChunks(stream, page.Records, allocation, new(pb.RangeResponse)); err != nil {
			return err
		}
	}
}

// sendChunks sends records, the last of them in the message last. It takes over their allocation. Each message takes
// its part of that along, since it may wait for the client after the handler has returned. The caller must not keep records.
func sendChunks(stream pb.KV_RangeStreamServer, records []kv.Record, allocation *memory.Allocation, last *pb.RangeResponse) error {
	allocation.Ready(kv.Answers{{Records: records}}.Size())
	records = slices.Clone(records) // so that those which have been sent can be dropped
	for {
		n := prefixOf(records, chunkBytes)
		if n == len(records) {
			last.Kvs = keyValues(records)
			response := &pb.RangeStreamResponse{RangeResponse: last}
			allocation.Attach(response)
			return stream.Send(response)
		}
		chunk := &pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: keyValues(records[:n])}}
		allocation.Split(kv.Answers{{Records: records[:n]}}.Size()).Attach(chunk)
		clear(records[:n])
		if err := stream.Send(chunk); err != nil {
			allocation.Release()
			return err
		}
		records = records[n:]
	}
}

// prefixOf returns how many records it takes to reach about size bytes.
func prefixOf(records []kv.Record, size int) (n int) {
	const overhead = 32
	for ; n < len(records) && size > 0; n++ {
		size -= overhead + len(records[n].Key) + len(records[n].Value)
	}
	return n
}
