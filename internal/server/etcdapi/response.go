package etcdapi

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func setKeyValue(to *mvccpb.KeyValue, key []byte, r *kv.Record) *mvccpb.KeyValue {
	to.Key, to.Value, to.Version, to.Lease = key, r.Value, r.Version, r.Lease
	to.CreateRevision, to.ModRevision = int64(r.Created), int64(r.Modified)
	return to
}

// keyValues makes three allocations, however many records there are.
func keyValues(records []kv.Record) []*mvccpb.KeyValue {
	size := 0
	for i := range records {
		size += len(records[i].Key)
	}
	text := make([]byte, 0, size)
	values := make([]mvccpb.KeyValue, len(records))
	pointers := make([]*mvccpb.KeyValue, len(records))
	for i := range records {
		start := len(text)
		text = append(text, keys.Bare(records[i].Key)...)
		pointers[i] = setKeyValue(&values[i], text[start:], &records[i])
	}
	return pointers
}

// A rangeReply has room for all of the commonest response, that to a read of one key.
type rangeReply struct {
	response pb.RangeResponse
	header   pb.ResponseHeader
	value    mvccpb.KeyValue
	list     [1]*mvccpb.KeyValue
}

func newRangeReply(r *pb.RangeRequest, a kv.Answer) *rangeReply {
	if sortsLate(r) {
		a = sortLate(r, a)
	}
	reply := &rangeReply{response: pb.RangeResponse{Count: a.Count, More: a.More}}
	if len(r.RangeEnd) == 0 && len(a.Records) == 1 {
		reply.list[0] = setKeyValue(&reply.value, r.Key, &a.Records[0])
		reply.response.Kvs = reply.list[:]
	} else {
		reply.response.Kvs = keyValues(a.Records)
	}
	return reply
}

func sortLate(r *pb.RangeRequest, a kv.Answer) kv.Answer {
	q := queryOf(r)
	a.Records = slices.Clone(a.Records)
	q.Arrange(&a)
	for i := 0; r.KeysOnly && i < len(a.Records); i++ {
		a.Records[i].Value = nil
	}
	return a
}

func replaced(r *pb.PutRequest, a kv.Answer) *mvccpb.KeyValue {
	if len(a.Records) == 0 {
		return nil
	}
	return setKeyValue(new(mvccpb.KeyValue), r.Key, &a.Records[0])
}

func deleteResponse(header *pb.ResponseHeader, a kv.Answer) *pb.DeleteRangeResponse {
	return &pb.DeleteRangeResponse{Header: header, Deleted: a.Count, PrevKvs: keyValues(a.Records)}
}

// A txnReply gives each operation a header, as etcd does: with the transaction's revision from
// its first write onwards, and before that with the revision of the snapshot that was read.
type txnReply struct {
	header  *pb.ResponseHeader // shared by the operations before the first write, or by the rest
	written bool
}

func txnResponse(r *pb.TxnRequest, result *kv.Result) *pb.TxnResponse {
	reply := txnReply{header: &pb.ResponseHeader{Revision: int64(result.Revision)}}
	return reply.txn(r, result)
}

func (t *txnReply) txn(r *pb.TxnRequest, result *kv.Result) *pb.TxnResponse {
	branch := r.GetFailure()
	if result.Succeeded {
		branch = r.GetSuccess()
	}
	responses := make([]*pb.ResponseOp, len(branch))
	for i, op := range branch {
		responses[i] = t.op(op, &result.Ops[i])
	}
	return &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: result.Succeeded, Responses: responses}
}

func (t *txnReply) op(op *pb.RequestOp, result *kv.OpResult) *pb.ResponseOp {
	out := new(pb.ResponseOp)
	switch op := op.Request.(type) {
	case *pb.RequestOp_RequestRange:
		response := &newRangeReply(op.RequestRange, result.Answer).response
		response.Header = t.header
		out.Response = &pb.ResponseOp_ResponseRange{ResponseRange: response}
	case *pb.RequestOp_RequestPut:
		t.noteWrite()
		response := &pb.PutResponse{Header: t.header, PrevKv: replaced(op.RequestPut, result.Answer)}
		out.Response = &pb.ResponseOp_ResponsePut{ResponsePut: response}
	case *pb.RequestOp_RequestDeleteRange:
		if result.Count > 0 {
			t.noteWrite()
		}
		response := deleteResponse(t.header, result.Answer)
		out.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: response}
	case *pb.RequestOp_RequestTxn:
		out.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: t.txn(op.RequestTxn, result.Txn)}
	}
	return out
}

func (t *txnReply) noteWrite() {
	if !t.written {
		before := t.header
		t.header, t.written = &pb.ResponseHeader{Revision: before.Revision}, true
		before.Revision--
	}
}
