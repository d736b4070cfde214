package etcdapi

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestAConnectionThatHasNoRoomStillRenewsItsLeases(t *testing.T) {
	t.Parallel()
	conn := dialCramped(t)
	if err := overfill(t, conn, pb.KV_Put_FullMethodName); rpctypes.Error(err) != rpctypes.ErrTooManyRequests {
		t.Fatalf("a put ended with %v", err)
	}
	for range 5 {
		if _, err := pb.NewAuthClient(conn).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "user"}); rpctypes.Error(err) != rpctypes.ErrAuthNotEnabled {
			t.Fatalf("a login gave %v", err)
		}
	}
	renewals, err := pb.NewLeaseClient(conn).LeaseKeepAlive(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for range 20 {
		_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv has the reason
		if renewed, err := renewals.Recv(); renewed.GetTTL() != 600 {
			t.Fatalf("a renewal gave %v, %v", renewed, err)
		}
	}
	if err := overfill(t, conn, pb.Lease_LeaseKeepAlive_FullMethodName); rpctypes.Error(err) != rpctypes.ErrTooManyRequests {
		t.Errorf("a flood of such streams ended with %v", err)
	}
}
