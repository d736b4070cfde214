package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	adminapi "github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// deletesAWriter has a new user write at every node, in one group and across two, and retry whatever fails. A fault begins, root
// deletes the user and reads, and the fault ends. Nothing more of that user's may then appear, at any node.
func (g guardedLab) deletesAWriter(user string, fault, mend func() error) {
	t := g.t
	retry := func(what string, call func(context.Context) error) {
		labtest.Eventually(t, timeout, what, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			return call(ctx) == nil
		})
	}
	var token string
	retry("the user logs in", func(ctx context.Context) error {
		_, _ = g.root.UserAdd(ctx, user, "hers") // an earlier attempt may have
		_, grantErr := g.root.UserGrantRole(ctx, user, "root")
		login, err := g.root.Authenticate(ctx, user, "hers")
		token = (*pb.AuthenticateResponse)(login).GetToken()
		return errors.Join(grantErr, err)
	})
	asUser, stop := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), "token", token))
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var sent, wrote, refused atomic.Int64
	const each = 6
	for _, n := range g.Nodes() {
		conn, err := grpc.NewClient(n.Client, grpc.WithTransportCredentials(insecure.NewCredentials())) // etcd's would hide a refusal by retrying
		must(t, err)
		defer conn.Close()
		client := pb.NewKVClient(conn)
		for i := range each {
			hasWritten := sync.OnceFunc(func() { wrote.Add(1) })
			writers.Go(func() {
				for ; asUser.Err() == nil; time.Sleep(10 * time.Millisecond) {
					var txn pb.TxnRequest
					for _, key := range []string{fmt.Sprint("a/", user, "/", sent.Add(1)), "z/contended"}[:1+i%2] {
						txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}})
					}
					ctx, cancel := context.WithTimeout(asUser, time.Duration(1+i)*time.Second)
					_, err := client.Txn(ctx, &txn)
					cancel()
					switch {
					case err == nil:
						hasWritten()
					case errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken):
						refused.Add(1)
						return
					}
				}
			})
		}
	}
	all := int64(each * len(g.Nodes()))
	stored := func() (count int64) {
		retry("root reads", func(ctx context.Context) error {
			found, err := g.root.Get(ctx, "a/"+user+"/", clientv3.WithPrefix(), clientv3.WithCountOnly())
			count = (*pb.RangeResponse)(found).GetCount()
			return err
		})
		return count
	}
	labtest.Eventually(t, timeout, "every writer has written", func() bool { return wrote.Load() == all })
	must(t, fault())
	began := time.Now()
	retry("the user is deleted", func(ctx context.Context) error {
		if _, err := g.root.UserDelete(ctx, user); !errors.Is(err, rpctypes.ErrUserNotFound) {
			return err
		}
		return nil
	})
	t.Logf("%s: the revocation took %v", user, time.Since(began))
	before := stored()
	must(t, mend())
	labtest.Eventually(t, timeout, "every writer is refused", func() bool { return refused.Load() == all })
	if late := stored() - before; late != 0 {
		t.Errorf("%s: %d writes took effect after the revocation had returned", user, late)
	}
}

// Real nodes share one clock, so lab/sim's TestRevocations has the faults of clocks.
func TestNoWriteOutlastsItsRevocationThroughFaults(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("takes 40 s")
	}
	g := startGuardedLab(t, 1)
	must(t, adminapi.Client{Addr: g.Nodes()[0].Admin}.Post(t.Context(), "/api/split", adminapi.KeyRequest{Key: "m"}))
	g.does(g.root.AuthEnable(t.Context()))
	g.deletesWritersThroughFaults("")
}

func (g guardedLab) deletesWritersThroughFaults(prefix string) {
	heal := func() error { g.Heal(); return nil }
	g.deletesAWriter(prefix+"no-fault", heal, heal)
	g.deletesAWriter(prefix+"paused", func() error { return g.Pause("b") }, func() error { return g.Resume("b") })
	g.deletesAWriter(prefix+"cut-off", func() error { return g.Cut("c") }, heal)
	g.deletesAWriter(prefix+"cut-link", func() error { return g.CutLink("a", "b") }, heal)
	g.deletesAWriter(prefix+"deaf", func() error { return g.CutOneWay([]string{"a", "b"}, []string{"c"}) }, heal)
	g.deletesAWriter(prefix+"killed", func() error { return g.Kill("b") }, func() error { return g.Start("b") })
}
