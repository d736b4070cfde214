package etcdapi

import (
	"context"
	"net"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/txn"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

// connectTo serves a backend as a node does, and returns the means to open connections to it.
func connectTo(t *testing.T, backend Backend) func() pb.KVClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	budget := memory.NewBudget(DefaultAnswerBytes)
	server := NewServer(backend, Options{Memory: budget, Queue: queueOf{backend}})
	go server.Serve(budget.Listener(listener))
	t.Cleanup(server.Stop)
	return func() pb.KVClient {
		conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return pb.NewKVClient(conn)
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
	flooder, bystander := connect(), connect()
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
	one, other := connect(), connect()
	if a, b, c := connectionOf(one), connectionOf(other), connectionOf(one); a == b || a != c {
		t.Errorf("the first connection is %d and %d, and the second %d", a, c, b)
	}
}
