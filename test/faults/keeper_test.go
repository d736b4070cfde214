package faults

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A restricted user renews a lease of 5 s at the first node, each second, and keeps trying when that fails.
func TestARenewedLeaseOutlastsAnOutageAndARestartOfItsKeeper(t *testing.T) {
	t.Parallel()
	const seconds = 5
	g, ctx := startGuardedLab(t, 2), t.Context()
	g.does(g.root.RoleGrantPermission(ctx, "reader", "mine", "", clientv3.PermissionType(clientv3.PermReadWrite)))
	g.does(g.root.AuthEnable(ctx))
	login, err := g.root.Authenticate(ctx, "ann", "hers")
	must(t, err)
	lease, err := g.root.Grant(ctx, seconds)
	must(t, err)
	g.does(g.root.Put(ctx, "mine", "", clientv3.WithLease(lease.ID)))

	keeper, other := g.Nodes()[0], g.Nodes()[len(g.Nodes())-1]
	asAnn := metadata.AppendToOutgoingContext(ctx, "token", login.Token)
	renewing, stop := context.WithCancel(asAnn)
	defer stop()
	go func() {
		for ; renewing.Err() == nil; time.Sleep(time.Second) {
			go renewOnce(renewing, keeper.Client, int64(lease.ID)) // the lease shows whether enough succeeded
		}
	}()
	asked := pb.NewLeaseClient(dial(t, other).ActiveConnection())
	timeLeft := func() int64 {
		patient, cancel := context.WithTimeout(asAnn, time.Minute)
		defer cancel()
		for ; ; time.Sleep(200 * time.Millisecond) {
			answer, err := asked.LeaseTimeToLive(patient, &pb.LeaseTimeToLiveRequest{ID: int64(lease.ID)})
			if err == nil {
				return answer.TTL
			}
			must(t, patient.Err())
		}
	}
	for _, fault := range []struct {
		name string
		play func() error
	}{
		{"no fault", func() error { return nil }},
		{"an outage", func() error {
			err := errors.Join(g.Pause("b"), g.Pause("c"))
			time.Sleep(2 * seconds * time.Second)
			return errors.Join(err, g.Resume("b"), g.Resume("c"))
		}},
		{"the keeper's restart", func() error { return errors.Join(g.Kill(keeper.Name), g.Start(keeper.Name)) }},
	} {
		must(t, fault.play())
		time.Sleep(2 * seconds * time.Second)
		if left := timeLeft(); left < 1 {
			t.Fatalf("after %s, another node gives the lease %d s", fault.name, left)
		}
	}
	stop()
	labtest.Eventually(t, 4*seconds*time.Second, "the lease ends", func() bool { return timeLeft() < 0 })
}

// renewOnce has a connection of its own, so that it waits out no pause between attempts to connect.
func renewOnce(ctx context.Context, address string, id int64) {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return
	}
	defer conn.Close()
	_ = conn.Invoke(ctx, pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveRequest{ID: id}, new(pb.LeaseKeepAliveResponse))
}
