package etcdapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// A rulesNode keeps the users and roles of a cluster of one.
type rulesNode struct {
	auth.Node
	mu       sync.Mutex
	records  kvtest.Memory
	revision kv.Revision
}

var clusterOfOne = &membership.View{Members: []membership.Member{{ID: 1}}}

func (*rulesNode) Self() plan.NodeID            { return 1 }
func (*rulesNode) CutOff() bool                 { return false }
func (*rulesNode) MemberKey() string            { return keys.System.Start + "member" }
func (*rulesNode) Save([]byte) error            { return nil }
func (*rulesNode) Membership() *membership.View { return clusterOfOne }

func (*rulesNode) CurrentMembership(context.Context) (*membership.View, error) {
	return clusterOfOne, nil
}

func (*rulesNode) Now() clock.Instant { return clock.Instant(time.Now().UnixNano()) }

func (n *rulesNode) Present(context.Context) kv.Revision { return clock.Revisions(n.Now().Sub(0)) }

func (n *rulesNode) AskVoters(ctx context.Context, _ liveness.RulesQuestion) (liveness.RulesAnswer, error) {
	now := n.Present(ctx)
	return liveness.RulesAnswer{Pending: true, Asked: now, Reached: now, Present: now}, nil
}

func (n *rulesNode) Txn(_ context.Context, txn *kv.Txn) (kv.Result, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.revision++
	result, _, err := kvtest.Run(&n.records, txn, []keys.Span{keys.System}, n.revision)
	return result, err
}

func TestACallThatARevocationOvertakesShowsNothing(t *testing.T) {
	t.Parallel()
	guard, backend := auth.NewGuard(new(rulesNode), nil, slog.New(slog.DiscardHandler)), newBackend()
	go guard.Run(t.Context())
	change := func(edits ...auth.Edit) {
		for _, edit := range edits {
			if err := guard.Change(t.Context(), auth.Caller{Operator: true}, edit); err != nil {
				t.Error(err)
			}
		}
	}
	hash, _ := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	change(auth.AddUser(auth.Root, hash), auth.GrantRole(auth.Root, auth.Root), auth.AddUser("ann", hash), auth.Enable)
	var attempts atomic.Int64
	var revoking sync.WaitGroup
	backend.do = func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
		attempts.Add(1)
		revoking.Go(func() { change(auth.RevokeRole("ann", auth.Root)) }) // which waits for a write
		for guard.Version().Permits(auth.Caller{Certificate: "ann"}, auth.AsRoot) {
			time.Sleep(time.Millisecond)
		}
		return backend.Store.Do(ctx, txn)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(backend, Options{Auth: guard, Queue: queueOf{backend}})
	go server.Serve(listener)
	defer server.Stop()
	conn, dialErr := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	token, loginErr := guard.Login(t.Context(), auth.Caller{}, "ann", "secret")
	if err := errors.Join(dialErr, loginErr); err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ctx, key := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, token), []byte("a")
	for _, call := range []struct {
		method  string
		request any
		want    error
	}{
		{pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key}, nil},
		{pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, PrevKv: true}, rpctypes.ErrGRPCTimeout},
		{pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}, rpctypes.ErrGRPCPermissionDenied},
	} {
		change(auth.GrantRole("ann", auth.Root))
		overtaken := conn.Invoke(ctx, call.method, call.request, new(emptypb.Empty))
		revoking.Wait()
		later := conn.Invoke(ctx, call.method, call.request, new(emptypb.Empty))
		if n := attempts.Swap(0); !errors.Is(overtaken, call.want) || !errors.Is(later, rpctypes.ErrGRPCPermissionDenied) || n != 1 {
			t.Errorf("%v gave %v and then %v, after %d attempts", call.request, overtaken, later, n)
		}
	}
}
