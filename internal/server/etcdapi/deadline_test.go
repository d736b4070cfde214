package etcdapi

import (
	"context"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/txn"
)

// A timingQueue tells how long each request has left, or zero if it has no deadline.
type timingQueue struct {
	queueOf
	left chan time.Duration
}

func (q timingQueue) Submit(from route.Caller, t *kv.Txn, done func(kv.Result, error)) error {
	left, timed := from.(txn.Timed).TimeLeft()
	if !timed {
		left = 0
	}
	q.left <- left
	return q.queueOf.Submit(from, t, done)
}

func TestAdmissionIsToldOfAClientsDeadline(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	queue := timingQueue{queueOf{newBackend()}, make(chan time.Duration, 1)}
	server := NewServer(queue.Backend, Options{Queue: queue})
	go server.Serve(listener)
	defer server.Stop()
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	timed, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	for want, ctx := range map[time.Duration]context.Context{0: t.Context(), time.Hour: timed} {
		if _, err := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("a")}); err != nil {
			t.Fatal(err)
		}
		if got := <-queue.left; got.Round(10*time.Minute) != want {
			t.Errorf("%v was left, want %v", got, want)
		}
	}
}
