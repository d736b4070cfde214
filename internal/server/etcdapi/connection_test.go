package etcdapi

import (
	"context"
	"errors"
	"net"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/txn"
	"github.com/shapeshift-kv/shapeshift/internal/server/lessor"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
	"github.com/shapeshift-kv/shapeshift/internal/server/watch"
)

// A leasingNode keeps its leases in a backend.
type leasingNode struct {
	lessor.Node
	backend Backend
}

func (leasingNode) Membership() *membership.View { return &membership.View{Leases: true} }

func (n leasingNode) Txn(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	return n.backend.Do(ctx, t)
}

// connectTo serves a backend as a node does, and returns the means to open connections to it.
func connectTo(t *testing.T, backend Backend) func() *grpc.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	budget := memory.NewBudget(DefaultAnswerBytes)
	server := NewServer(backend, Options{Memory: budget, Queue: queueOf{backend}, Watches: new(watch.Hub), Leases: lessor.New(leasingNode{backend: backend})})
	go server.Serve(budget.Listener(listener))
	t.Cleanup(server.Stop)
	return func() *grpc.ClientConn {
		conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
}

func TestAFloodOfPutsHasNoOtherClientsRefused(t *testing.T) {
	backend := newBackend()
	backend.do = func(_ context.Context, txn *kv.Txn) (kv.Result, error) {
		if len(txn.Then[0].Value) == 0 {
			return kv.Result{Ops: make([]kv.OpResult, 1)}, nil
		}
		return kv.Result{}, kv.ErrOverloaded
	}
	connect := connectTo(t, backend)
	flooder, bystander := pb.NewKVClient(connect()), pb.NewKVClient(connect())
	for sent := range 1000 {
		_, _ = flooder.Put(t.Context(), &pb.PutRequest{Key: []byte("a"), Value: []byte("v")})
		if sent%10 != 0 {
			continue
		}
		if _, err := bystander.Put(t.Context(), &pb.PutRequest{Key: []byte("z")}); err != nil {
			t.Fatalf("after %d of the flood's, the bystander got %v", sent, err)
		}
	}
}

func TestTheStoreIsToldEachRequestsConnection(t *testing.T) {
	backend, told := newBackend(), make(chan uint64, 1)
	backend.do = func(ctx context.Context, _ *kv.Txn) (kv.Result, error) {
		told <- ctx.(txn.Client).Connection()
		return kv.Result{Ops: make([]kv.OpResult, 1)}, nil
	}
	connectionOf := func(client pb.KVClient) uint64 {
		if _, err := client.Put(t.Context(), &pb.PutRequest{Key: []byte("a")}); err != nil {
			t.Fatal(err)
		}
		return <-told
	}
	connect := connectTo(t, backend)
	one, other := pb.NewKVClient(connect()), pb.NewKVClient(connect())
	if a, b, c := connectionOf(one), connectionOf(other), connectionOf(one); a == b || a != c {
		t.Errorf("the first connection is %d and %d, and the second %d", a, c, b)
	}
}

// Otherwise all clients' requests for leases would wait in one line, behind a flood from any of them.
func TestTheStoreIsToldTheConnectionOfARequestForALease(t *testing.T) {
	backend := newBackend()
	backend.do = func(ctx context.Context, _ *kv.Txn) (kv.Result, error) {
		if _, named := ctx.(txn.Client); !named {
			return kv.Result{}, kv.ErrUnavailable
		}
		return kv.Result{}, kv.ErrOverloaded
	}
	client := pb.NewLeaseClient(connectTo(t, backend)())
	_, grant := client.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 1})
	_, ask := client.LeaseTimeToLive(t.Context(), &pb.LeaseTimeToLiveRequest{ID: 1})
	_, list := client.LeaseLeases(t.Context(), new(pb.LeaseLeasesRequest))
	_, revoke := client.LeaseRevoke(t.Context(), &pb.LeaseRevokeRequest{ID: 1})
	for i, err := range []error{grant, ask, list, revoke} {
		if !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
			t.Errorf("call %d: %v", i, err)
		}
	}
}
