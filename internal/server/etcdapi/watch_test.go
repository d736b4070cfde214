package etcdapi

import (
	"context"
	"net"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/network/rpc"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
	"github.com/shapeshift-kv/shapeshift/internal/server/watch"
)

// resumes is what etcd's client decides after an error, of a stream or of the login before it.
func resumes(err error) bool { return status.Code(rpctypes.Error(err)) == codes.Unavailable }

// dialCramped returns a connection to a server that has three leases, and room for about six calls.
func dialCramped(t *testing.T) *grpc.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	q := newQueueTest(t)
	opts := q.opts
	opts.Memory, opts.Auth = memory.NewBudget(8*rpc.StreamBytes), guardWith(t)
	server := NewServer(q.store, opts)
	go server.Serve(opts.Memory.Listener(listener))
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// overfill opens more calls of a method than there is room for, and returns how the last ended.
func overfill(t *testing.T, conn *grpc.ClientConn, method string) (err error) {
	var last grpc.ClientStream
	for range 16 {
		if last, err = conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method); err != nil {
			t.Fatal(err)
		}
	}
	return last.RecvMsg(new(pb.WatchResponse))
}

func TestAWatchStreamForWhichThereIsNoRoomIsResumed(t *testing.T) {
	t.Parallel()
	for _, method := range []string{pb.Watch_Watch_FullMethodName, pb.Auth_Authenticate_FullMethodName} {
		if err := overfill(t, dialCramped(t), method); !resumes(err) {
			t.Errorf("%s ended with %v", method, err)
		}
	}
}

func TestALoginThatMustWaitEndsNoWatch(t *testing.T) {
	t.Parallel()
	for _, cause := range []error{kv.ErrOverloaded, kv.ErrUnavailable} {
		if err := loginError(context.Background(), cause); !resumes(err) {
			t.Errorf("%v gave %v", cause, err)
		}
	}
	if err := loginError(context.Background(), auth.ErrWrongPassword); resumes(err) {
		t.Errorf("a refusal gave %v", err)
	}
}

// unreadWatch is a stream whose responses all wait for the client.
type unreadWatch struct {
	pb.Watch_WatchServer
	waiting []*pb.WatchResponse
}

func (*unreadWatch) Context() context.Context { return context.Background() }

func (s *unreadWatch) Send(r *pb.WatchResponse) error {
	s.waiting = append(s.waiting, r)
	return nil
}

func TestEveryUnreadFragmentOfAWatchIsCounted(t *testing.T) {
	const size = 64 << 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	budget := memory.NewBudget(DefaultAnswerBytes)
	conn, err := budget.Listener(listener).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	events := []kv.Event{
		{Record: kv.Record{Key: keys.User("a"), Value: make([]byte, size), Version: 1}},
		{Record: kv.Record{Key: keys.User("b"), Version: 1}},
	}
	r := &watch.Response{Events: events, Bytes: kv.EventsSize(events)}
	r.Fragments = true
	allocation, _ := budget.Charge(peer.NewContext(t.Context(), &peer.Peer{Addr: conn.RemoteAddr()}), r.Bytes)
	stream := new(unreadWatch)
	call := &watchCall{service: &serviceOf(newBackend()).service, grpc: stream, open: t.Context()}
	call.opts.MaxRequestBytes = size
	if err := call.sendEvents(r, allocation); err != nil || len(stream.waiting) != len(events) {
		t.Fatalf("%d fragments were sent (%v)", len(stream.waiting), err)
	}
	if len(events[0].Value) != size {
		t.Fatal("an event that other watches share has changed")
	}
	for i, fragment := range stream.waiting {
		budget.Detach(fragment).Release() // as when it leaves
		if counted, _ := budget.Usage(); counted != kv.EventsSize(events[i+1:]) {
			t.Errorf("after fragment %d, %d bytes are counted, and %d wait", i, counted, kv.EventsSize(events[i+1:]))
		}
	}
}
