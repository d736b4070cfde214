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
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/network/rpc"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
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
