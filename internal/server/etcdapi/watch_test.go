package etcdapi

import (
	"context"
	"log/slog"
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
	"github.com/shapeshift-kv/shapeshift/internal/server/watch"
)

// resumes is what etcd's client decides after an error, of a stream or of the login before it.
func resumes(err error) bool { return status.Code(rpctypes.Error(err)) == codes.Unavailable }

func TestAWatchStreamForWhichThereIsNoRoomIsResumed(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	const room = 8 * rpc.StreamBytes
	budget, guard := memory.NewBudget(room), auth.NewGuard(new(rulesNode), nil, slog.New(slog.DiscardHandler))
	server := NewServer(newBackend(), Options{Memory: budget, Watches: watch.NewHub(room, nil), Auth: guard})
	go server.Serve(budget.Listener(listener))
	defer server.Stop()
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var last pb.Watch_WatchClient
	for range 16 {
		if last, err = pb.NewWatchClient(conn).Watch(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := last.Recv(); !resumes(err) {
		t.Errorf("the stream ended with %v", err)
	}
	if _, err := pb.NewAuthClient(conn).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "user"}); !resumes(err) {
		t.Errorf("the login before the next stream gave %v", err)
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
