package operating_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/internal/network/transport"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// protectWith turns Auth on, with root and some others who have that role. Each one's password is its name.
func protectWith(t *testing.T, c client, users ...string) {
	for _, name := range append(users, "root") {
		must(t, errorOf(c.UserAdd(t.Context(), name, name)))
		must(t, errorOf(c.UserGrantRole(t.Context(), name, "root")))
	}
	must(t, errorOf(c.AuthEnable(t.Context())))
}

func loggedIn(t *testing.T, c client, name string) (ctx context.Context) {
	eventually(t, func() error {
		login, err := pb.NewAuthClient(c.ActiveConnection()).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: name, Password: name})
		ctx = metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, login.GetToken())
		return err
	})
	return ctx
}

// A user's transactions contend at one node, while it is deleted through another.
func TestNoWriteTakesEffectAfterItsRevocationHasReturned(t *testing.T) {
	t.Parallel()
	a, b, _ := threeByHand(t, t.TempDir())
	mustCLI(t, "split", "m", "--admin", a.admin)
	revoker, writer := dial(t, a.client, nil), dial(t, b.client, nil)
	protectWith(t, revoker, "eve")
	asUser, asRoot := loggedIn(t, writer, "eve"), loggedIn(t, revoker, "root")
	var writers sync.WaitGroup
	var written sync.Map
	var count atomic.Int64
	for i := range 30 {
		writers.Go(func() {
			for n := 0; asUser.Err() == nil; n++ {
				own := fmt.Sprint("own/", i, "/", n)
				_, err := writer.Txn(asUser).Then(clientv3.OpPut("a", ""), clientv3.OpPut("z", ""), clientv3.OpPut(own, "")).Commit()
				if err == nil {
					written.Store(own, count.Add(1))
				} else if errors.Is(err, rpctypes.ErrInvalidAuthToken) {
					return
				}
			}
		})
	}
	labtest.Eventually(t, timeout, "some writes are done", func() bool { return count.Load() >= 20 })
	eventually(t, func() error {
		if _, err := revoker.UserDelete(asRoot, "eve"); !errors.Is(err, rpctypes.ErrUserNotFound) {
			return err
		}
		return nil
	})
	var then *clientv3.GetResponse
	eventually(t, func() (err error) {
		then, err = revoker.Get(asRoot, "own/", clientv3.WithPrefix())
		return err
	})
	writers.Wait()
	for _, found := range then.Kvs {
		written.Delete(string(found.Key))
	}
	for key := range written.Range {
		t.Fatalf("%s was written after the revocation", key)
	}
}

// The node is paused with requests on their way out, which it sends as it resumes.
func TestNoWriteOfAPausedNodeTakesEffectAfterItsRevocation(t *testing.T) {
	t.Parallel()
	a, b, _ := threeByHand(t, t.TempDir())
	revoker, writer, users := dial(t, a.client, nil), dial(t, b.client, nil), []string{"ann", "bob", "eve"}
	protectWith(t, revoker, users...)
	asRoot := loggedIn(t, revoker, "root")
	for _, user := range users {
		var writers sync.WaitGroup
		var sent atomic.Int64
		asUser := loggedIn(t, writer, user)
		for range 100 {
			writers.Go(func() {
				for err := error(nil); asUser.Err() == nil && !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken); {
					_, err = pb.NewKVClient(writer.ActiveConnection()).Put(asUser, &pb.PutRequest{Key: fmt.Append(nil, user, sent.Add(1))})
				}
			})
		}
		stored := func() (count int64) {
			eventually(t, func() error {
				found, err := revoker.Get(asRoot, user, clientv3.WithPrefix(), clientv3.WithCountOnly())
				count = (*pb.RangeResponse)(found).GetCount()
				return err
			})
			return count
		}
		labtest.Eventually(t, timeout, "some writes are done", func() bool { return sent.Load() >= 1000 })
		must(t, b.command.Process.Signal(syscall.SIGSTOP))
		eventually(t, func() error {
			if _, err := revoker.UserDelete(asRoot, user); !errors.Is(err, rpctypes.ErrUserNotFound) {
				return err
			}
			return nil
		})
		before := stored()
		must(t, b.command.Process.Signal(syscall.SIGCONT))
		writers.Wait()
		if late := stored() - before; late != 0 {
			t.Errorf("%d puts took effect after %s had been deleted", late, user)
		}
	}
}

func TestWithoutTLSAStrangerCannotJoinAProtectedCluster(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a, _, c := threeByHand(t, dir)
	mustCLI(t, "site", "add", "d", "--admin", a.admin)
	protectWith(t, dial(t, a.client, nil))
	for _, user := range []string{"", "root:guess"} {
		stranger := startNode(t, t.TempDir(), "d", "--join", a.peer, "--user", user)
		stranger.logs("give a new node --user")
		stranger.fails("give a new node --user")
	}
	c.end(syscall.SIGKILL) // a member that has lost its disk needs no password
	startMember(t, t.TempDir(), "c", "--join", a.peer, "--listen-peer", c.peer)
	startMember(t, dir, "d", "--join", a.peer, "--user", "root:root")
}

func TestWithoutTLSAProtectedNodeTakesNoStrangerForAPeer(t *testing.T) {
	if labtest.Fails(t, "bug-auth-without-tls.md", `a call that gave no password was answered`) {
		return
	}
	a := startGuardedFounder(t, t.TempDir())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	stranger := transport.Start(transport.Config{Listener: listener})
	defer stranger.Close()
	ask := registry.Caller(func(ctx context.Context, address string, request []byte) ([]byte, error) {
		const aboutMembership = 0
		return stranger.Call(ctx, address, append([]byte{aboutMembership}, request...))
	})
	if ask.Inquire(t.Context(), 0, []string{a.peer}).Membership != nil {
		t.Error("a call that gave no password was answered as a peer's")
	}
}
