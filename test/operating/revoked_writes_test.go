package operating_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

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

func TestWithoutTLSAStrangerCannotJoinAProtectedCluster(t *testing.T) {
	if labtest.Fails(t, "bug-auth-without-tls.md", `a node that gave no password has joined`) {
		return
	}
	dir := t.TempDir()
	a := startFounder(t, dir, "a")
	mustCLI(t, "site", "add", "d", "--admin", a.admin)
	protectWith(t, dial(t, a.client, nil))
	if d := startMember(t, dir, "d", "--join", a.peer); d.client != "" {
		t.Error("a node that gave no password has joined")
	}
}
