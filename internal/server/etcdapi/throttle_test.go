package etcdapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/txn"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

func TestOnlyOverloadShutsOutOtherKeys(t *testing.T) {
	for cause, throttles := range map[error]bool{kv.ErrOverloaded: true, kv.ErrContended: false, kv.ErrTooManyWide: false} {
		backend := newBackend()
		reached := 0
		backend.do = func(context.Context, *kv.Txn) (kv.Result, error) {
			reached++
			return kv.Result{}, cause
		}
		client, sent := serve(t, backend), 0
		// This is several of the throttle's periods, and far more than the least that it lets through in them.
		for began := time.Now(); sent < 500 || time.Since(began) < 500*time.Millisecond; sent++ {
			if _, err := client.Put(t.Context(), "key", ""); !errors.Is(err, rpctypes.ErrTooManyRequests) {
				t.Fatalf("%v reached the client as %v", cause, err)
			}
		}
		if throttled := reached < sent; throttled != throttles {
			t.Errorf("after %q, %d of %d requests were let in", cause, reached, sent)
		}
	}
}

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
	var reached atomic.Int64
	backend.do = func(_ context.Context, txn *kv.Txn) (kv.Result, error) {
		if len(txn.Then[0].Value) == 0 {
			return kv.Result{Ops: make([]kv.OpResult, 1)}, nil
		}
		reached.Add(1)
		return kv.Result{}, kv.ErrOverloaded
	}
	connect := connectTo(t, backend)
	flooder, bystander := connect(), connect()
	// It goes on until 500 have been throttled. A machine that sends under 160 a second never gets there.
	var sent int64
	for began := time.Now(); sent-reached.Load() < 500 && time.Since(began) < 20*time.Second; sent++ {
		_, _ = flooder.Put(t.Context(), &pb.PutRequest{Key: []byte("a"), Value: []byte("v")})
		if sent%10 != 0 {
			continue
		}
		if _, err := bystander.Put(t.Context(), &pb.PutRequest{Key: []byte("z")}); err != nil {
			t.Fatalf("after %d of the flood's, the bystander got %v", sent, err)
		}
	}
	if sent-reached.Load() < 500 && sent > 20_000 {
		t.Errorf("%d of the flood's %d were let in", reached.Load(), sent)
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

func TestAFloodOfJSONIsThrottled(t *testing.T) {
	backend, reached, sent := newBackend(), 0, 0
	backend.do = func(context.Context, *kv.Txn) (kv.Result, error) {
		reached++
		return kv.Result{}, kv.ErrOverloaded
	}
	gateway := NewGateway(backend, Options{Memory: memory.NewBudget(DefaultAnswerBytes)}, slog.Default())
	defer gateway.Close()
	server := httptest.NewServer(gateway.Handler)
	defer server.Close()
	for began := time.Now(); sent < 500 || time.Since(began) < 500*time.Millisecond; sent++ {
		answer, err := http.Post(server.URL+"/v3/kv/put", "application/json", strings.NewReader(`{"key":"YQ=="}`))
		if err != nil || answer.StatusCode != http.StatusTooManyRequests {
			t.Fatal(answer, err)
		}
		answer.Body.Close()
	}
	if reached == sent {
		t.Errorf("all %d requests were let in", sent)
	}
}
