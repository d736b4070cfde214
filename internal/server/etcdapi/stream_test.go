package etcdapi

import (
	"context"
	"net"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

// The range takes two messages. The first is large and waits for the client, and the last is small and waits behind it.
func TestEveryUnreadMessageOfARangeStreamIsCounted(t *testing.T) {
	const streams = 8
	backend, budget := newBackend(), memory.NewBudget(DefaultAnswerBytes)
	for key, size := range map[string]int{"a": chunkBytes, "b": 1} {
		if _, err := serviceOf(backend).Put(t.Context(), &pb.PutRequest{Key: []byte(key), Value: make([]byte, size)}); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(backend, Options{Memory: budget, Queue: queueOf{backend}})
	go server.Serve(budget.Listener(listener))
	defer server.Stop()
	conn, err := grpc.NewClient(listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	counted := func() int {
		bytes, _ := budget.Usage()
		return bytes
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var stream pb.KV_RangeStreamClient
	for range streams {
		if stream, err = pb.NewKVClient(conn).RangeStream(ctx, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("c")}); err == nil {
			_, err = stream.Header() // which comes with the start of the first message
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if bytes := counted(); bytes < streams*chunkBytes {
		t.Fatalf("%d unread messages of %d bytes are counted as %d", streams, chunkBytes, bytes)
	}
	for _, key := range []string{"a", "b"} {
		part, err := stream.Recv()
		if got := part.GetRangeResponse().GetKvs(); len(got) != 1 || string(got[0].Key) != key {
			t.Fatalf("the message for %q has %d records, or another key (%v)", key, len(got), err)
		}
	}
	if !await(func() bool { return counted() < streams*chunkBytes }) {
		t.Errorf("a stream has been read, and %d bytes are still counted", counted())
	}
	if cancel(); !await(func() bool { return counted() == 0 }) {
		t.Errorf("no stream is open, and %d bytes are still counted", counted())
	}
}
