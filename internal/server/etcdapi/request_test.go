package etcdapi

import (
	"context"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

func call(ctx context.Context, s *kvService, request proto.Message) (proto.Message, error) {
	switch r := request.(type) {
	case *pb.RangeRequest:
		return s.Range(ctx, r)
	case *pb.PutRequest:
		return s.Put(ctx, r)
	case *pb.DeleteRangeRequest:
		return s.DeleteRange(ctx, r)
	case *pb.TxnRequest:
		return s.Txn(ctx, r)
	default:
		return s.Compact(ctx, request.(*pb.CompactionRequest))
	}
}

func txnWith(requests ...proto.Message) *pb.TxnRequest {
	t := new(pb.TxnRequest)
	for _, request := range requests {
		op := new(pb.RequestOp)
		switch r := request.(type) {
		case *pb.RangeRequest:
			op.Request = &pb.RequestOp_RequestRange{RequestRange: r}
		case *pb.PutRequest:
			op.Request = &pb.RequestOp_RequestPut{RequestPut: r}
		case *pb.DeleteRangeRequest:
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}
		case *pb.TxnRequest:
			op.Request = &pb.RequestOp_RequestTxn{RequestTxn: r}
		}
		t.Success = append(t.Success, op)
	}
	return t
}

// FuzzRequest shows that any bytes get a response, or are refused and change nothing, and that
// none reach the cluster's own keys.
func FuzzRequest(f *testing.F) {
	get := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte{0}, Limit: 1, SortTarget: pb.RangeRequest_VALUE}
	put := &pb.PutRequest{Key: []byte("b"), IgnoreValue: true, PrevKv: true}
	del := &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte{0}, PrevKv: true}
	txn := txnWith(del, txnWith(put, get), get)
	txn.Compare = []*pb.Compare{{Key: []byte("a"), RangeEnd: []byte("c"), Result: pb.Compare_GREATER}}
	kinds := []proto.Message{get, put, del, txn, &pb.CompactionRequest{Revision: 1}}
	for kind, request := range kinds {
		data, _ := proto.Marshal(request)
		f.Add(uint8(kind), data)
	}
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		request := kinds[int(kind)%len(kinds)].ProtoReflect().New().Interface()
		if proto.Unmarshal(data, request) != nil {
			return
		}
		backend := newBackend()
		backend.do = func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			if outside := txn.Footprint().All.Without(keys.Set{keys.Users}); len(outside) > 0 {
				t.Errorf("the request touches %v", outside)
			}
			return backend.Store.Do(ctx, txn)
		}
		s := serviceOf(backend)
		for _, key := range []string{"a", "b", "c"} {
			s.Put(t.Context(), &pb.PutRequest{Key: []byte(key), Value: []byte(key)})
		}
		before := backend.Newest()
		response, err := call(t.Context(), s, request)
		if err == nil {
			_, err = proto.Marshal(response)
		}
		refusals := []codes.Code{codes.InvalidArgument, codes.OutOfRange, codes.NotFound}
		if err != nil && (!slices.Contains(refusals, status.Code(err)) || backend.Newest() != before) {
			t.Errorf("got %v, and the revision went from %d to %d", err, before, backend.Newest())
		}
	})
}

// Nesting is the one way for a client to come near a bound of the codec.
func TestTheDeepestTransactionThatIsAcceptedDecodes(t *testing.T) {
	deepest := txnWith(&pb.PutRequest{Key: []byte("a")})
	for {
		if _, err := (Options{MaxTxnOps: HighestMaxTxnOps}).checkTxn(txnWith(deepest)); err != nil {
			break
		}
		deepest = txnWith(deepest)
	}
	entry := codec.Marshal(&group.Entry{Command: &group.Write{Txn: txnOf(deepest)}})
	if err := codec.Unmarshal(entry, new(group.Entry)); err != nil {
		t.Error(err)
	}
}

func BenchmarkRequest(b *testing.B) {
	key, value := []byte("ship/genoa/0000012345"), make([]byte, 1024)
	found := kv.Answer{Records: []kv.Record{{Key: keys.User(string(key)), Value: value}}, Count: 1}
	run := func(name string, request proto.Message, answer kv.Answer) {
		b.Run(name, func(b *testing.B) {
			result, backend := kv.Result{Ops: []kv.OpResult{{Answer: answer}}}, newBackend()
			backend.do = func(context.Context, *kv.Txn) (kv.Result, error) { return result, nil }
			s, ctx := serviceOf(backend), b.Context()
			b.ReportAllocs()
			for b.Loop() {
				call(ctx, s, request)
			}
		})
	}
	run("Range", &pb.RangeRequest{Key: key}, found)
	run("Put", &pb.PutRequest{Key: key, Value: value}, kv.Answer{})
}
