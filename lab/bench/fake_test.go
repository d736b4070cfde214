package bench

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
)

// fakeStore keeps every version of every key in memory. Its hooks, which run under its lock, let a
// test make it lie in one chosen way.
type fakeStore struct {
	pb.UnimplementedKVServer

	mu       sync.Mutex
	revision int64
	history  map[string][]*mvccpb.KeyValue
	sorted   []string // the keys; nil when out of date

	read        func(history []*mvccpb.KeyValue) *mvccpb.KeyValue // by default, the last
	beforeWrite func(*pb.TxnRequest) error                        // may change the request
	afterWrite  func(*pb.TxnResponse) error
	ranged      func([]*mvccpb.KeyValue) []*mvccpb.KeyValue
}

func newFakeStore() *fakeStore {
	return &fakeStore{revision: 1, history: map[string][]*mvccpb.KeyValue{}}
}

func (f *fakeStore) with(change func(*fakeStore)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(f)
}

// serve adds a node in front of the store, and returns its address.
func (f *fakeStore) serve(t testing.TB, options ...grpc.ServerOption) (string, *grpc.Server) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(options...)
	pb.RegisterKVServer(server, f)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String(), server
}

func (f *fakeStore) Range(_ context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lookUp(r), nil
}

func (f *fakeStore) lookUp(r *pb.RangeRequest) *pb.RangeResponse {
	keys := []string{string(r.Key)}
	if len(r.RangeEnd) > 0 {
		if f.sorted == nil {
			f.sorted = slices.Sorted(maps.Keys(f.history))
		}
		from, _ := slices.BinarySearch(f.sorted, string(r.Key))
		to, _ := slices.BinarySearch(f.sorted, string(r.RangeEnd))
		keys = f.sorted[from:to]
	}
	reply := &pb.RangeResponse{}
	for _, key := range keys {
		if history := f.history[key]; len(history) > 0 && f.read != nil {
			reply.Kvs = append(reply.Kvs, f.read(history))
		} else if len(history) > 0 {
			reply.Kvs = append(reply.Kvs, history[len(history)-1])
		}
	}
	if f.ranged != nil {
		reply.Kvs = f.ranged(reply.Kvs)
	}
	return reply
}

func (f *fakeStore) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
	reply, err := f.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{put}})
	return &pb.PutResponse{Header: reply.GetHeader()}, err
}

func (f *fakeStore) Txn(_ context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	writes := r.Success[0].GetRequestPut() != nil
	if writes && f.beforeWrite != nil {
		if err := f.beforeWrite(r); err != nil {
			return nil, err
		}
	}
	f.revision++
	reply := &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: f.revision}}
	for _, c := range r.Compare {
		if history := f.history[string(c.Key)]; history[len(history)-1].ModRevision != c.GetModRevision() {
			return reply, nil
		}
	}
	reply.Succeeded = true
	for _, op := range r.Success {
		if put := op.GetRequestPut(); put != nil {
			f.store(put)
		} else {
			read := &pb.ResponseOp_ResponseRange{ResponseRange: f.lookUp(op.GetRequestRange())}
			reply.Responses = append(reply.Responses, &pb.ResponseOp{Response: read})
		}
	}
	if writes && f.afterWrite != nil {
		return reply, f.afterWrite(reply)
	}
	return reply, nil
}

func (f *fakeStore) store(put *pb.PutRequest) {
	key := string(put.Key)
	if len(f.history[key]) == 0 {
		f.sorted = nil
	}
	f.history[key] = append(f.history[key], &mvccpb.KeyValue{Key: put.Key, Value: put.Value, ModRevision: f.revision})
}
