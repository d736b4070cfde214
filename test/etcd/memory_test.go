package etcd

import (
	"context"
	"net"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/server/etcdapi"
	"github.com/shapeshift-kv/shapeshift/internal/server/lessor"
)

type memoryBackend struct{ *kvtest.Store }

func (b memoryBackend) Status(context.Context) (etcdapi.Status, error) {
	return etcdapi.Status{Revision: b.Newest(), Serving: true}, nil
}

// noPolicies is all of a node that a put with a lease asks about.
type noPolicies struct {
	lessor.Node
	store *kvtest.Store
}

func (n noPolicies) Txn(ctx context.Context, t *kv.Txn) (kv.Result, error) { return n.store.Do(ctx, t) }

func (noPolicies) Membership() *membership.View { return new(membership.View) }

// startInMemory serves the API over a store that cuts each transaction into groups at random.
func startInMemory(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	store := kvtest.NewStore(*seed, allKeys...)
	opts := etcdapi.Options{Cluster: 1, Self: 1, Leases: lessor.New(noPolicies{store: store})}
	server := etcdapi.NewServer(memoryBackend{store}, opts)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestSameAsEtcdInMemory(t *testing.T) {
	p := newPair(t, startInMemory(t))
	p.play(8, nil)
	p.sendRareTxns()
	p.sendLargeRequests()
}

// sendRareTxns sends what random requests seldom hit. The store is cut anew for each.
func (p *pair) sendRareTxns() {
	put := func(key string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}}
	}
	del := func(key, end string) *pb.RequestOp {
		r := &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}}
	}
	for range 20 {
		for _, ops := range [][]*pb.RequestOp{
			{del("a", "a\x00\x00")}, // may be one key in each of two groups
			{del("a", ""), del("a", "")},
			{put("a"), del("a", "\x00")},
			{del("a", "\x00"), put("a")},
		} {
			p.expectSame(&pb.TxnRequest{Success: []*pb.RequestOp{put("a"), put("a\x00")}}, false)
			p.expectSame(&pb.TxnRequest{Success: ops}, false)
			p.expectSame(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}, false)
		}
	}
}

// sendLargeRequests tries sizes just inside the limit, just outside it, and beyond what gRPC reads.
func (p *pair) sendLargeRequests() {
	const limit = etcdapi.DefaultMaxRequestBytes
	for _, size := range []int{limit - 100, limit + 1, 3 << 20} {
		large := make([]byte, size)
		put := &pb.PutRequest{Key: []byte("b"), Value: large}
		p.expectSame(put, false)
		p.expectSame(&pb.TxnRequest{
			Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		}, false)
		p.expectSame(&pb.DeleteRangeRequest{Key: []byte("c"), RangeEnd: large}, false)
		p.expectSame(&pb.RangeRequest{Key: large}, false)
		p.expectSame(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("c")}, true)
	}
}
