package etcdapi

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// ailing is a node that has no peer address and a full disk, and does not serve.
type ailing struct{ Backend }

func (ailing) Status(context.Context) (Status, error) {
	return Status{Membership: &membership.View{Members: []membership.Member{{ID: 1, Client: "a:1"}}}, Full: plan.Nodes{1}}, nil
}

func TestWhatANodeThatDoesNotServeSaysOfItself(t *testing.T) {
	s := service{backend: ailing{}}
	cluster, maintenance := clusterService{service: s}, maintenanceService{service: s}
	if list, err := cluster.MemberList(t.Context(), &pb.MemberListRequest{}); err != nil || len(list.Members[0].PeerURLs) > 0 {
		t.Errorf("the members: %v, %v", list, err)
	}
	for kind, want := range map[pb.AlarmType]int{pb.AlarmType_NONE: 1, pb.AlarmType_NOSPACE: 1, pb.AlarmType_CORRUPT: 0} {
		if got, err := maintenance.Alarm(t.Context(), &pb.AlarmRequest{Alarm: kind}); err != nil || len(got.Alarms) != want {
			t.Errorf("the alarms of kind %v: %v, %v", kind, got, err)
		}
	}
	strict := metadata.NewIncomingContext(t.Context(), metadata.Pairs(rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader))
	_, status := maintenance.Status(strict, &pb.StatusRequest{})
	_, members := cluster.MemberList(strict, &pb.MemberListRequest{})
	_, linearizable := cluster.MemberList(t.Context(), &pb.MemberListRequest{Linearizable: true})
	for i, err := range []error{status, members, linearizable} {
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Errorf("call %d needs a leader, and got %v", i, err)
		}
	}
}
