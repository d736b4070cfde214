package etcd

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// firstWatchResponse returns the answer to a request for a watch, on a stream of its own.
func firstWatchResponse(ctx context.Context, conn *grpc.ClientConn, r *pb.WatchCreateRequest) (proto.Message, error) {
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	if err == nil {
		err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}})
	}
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}

// etcd judges a watch only as it is made.
func TestARunningWatchFollowsTheRules(t *testing.T) {
	t.Parallel()
	nodes := startStore(t, 1, "genoa", "newark", "rotterdam").Nodes()
	ctx, cancel := context.WithTimeout(t.Context(), 2*timeout)
	defer cancel()
	conn, token := connection(t, nodes[0].Client), ""
	root := func(requests ...proto.Message) {
		for _, request := range requests {
			answer, err := invoke(ctx, conn, token, request)
			if err != nil {
				t.Fatalf("%T: %v", request, err)
			}
			if login, ok := answer.(*pb.AuthenticateResponse); ok {
				token = login.Token
			}
		}
	}
	root(&pb.AuthUserAddRequest{Name: "root", Password: "secret"}, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"},
		&pb.AuthRoleAddRequest{Name: "r"}, &pb.AuthUserAddRequest{Name: "ann", Password: "hers"},
		&pb.AuthUserGrantRoleRequest{User: "ann", Role: "r"})
	ann, err := clientv3.New(clientv3.Config{Endpoints: []string{nodes[2].Client}, Username: "ann", Password: "hers", Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	defer ann.Close()
	watches := make(map[string]clientv3.WatchChan) // on one stream
	for _, key := range []string{"a", "b"} {
		root(&pb.AuthRoleGrantPermissionRequest{Name: "r", Perm: &authpb.Permission{Key: []byte(key)}})
		watches[key] = ann.Watch(ctx, key)
	}
	sees := func(key, value string) {
		root(&pb.PutRequest{Key: []byte(key), Value: []byte(value)})
		if r := <-watches[key]; len(r.Events) != 1 || string(r.Events[0].Kv.Value) != value {
			t.Fatalf("%s, the watch gave %v, %v", value, r.Events, r.Err())
		}
	}
	ends := func(key, why string) {
		root(&pb.PutRequest{Key: []byte(key)})
		if r := <-watches[key]; len(r.Events) > 0 || !strings.Contains(fmt.Sprint(r.Err()), why) {
			t.Fatalf("the watch gave %v, %v; want it to end with %q", r.Events, r.Err(), why)
		}
	}

	sees("a", "with Auth off")
	root(new(pb.AuthEnableRequest), &pb.AuthenticateRequest{Name: "root", Password: "secret"})
	sees("a", "once a token was needed")
	root(cheaply("ann", "hers"))
	sees("a", "once the token had ended")
	root(&pb.AuthRoleRevokePermissionRequest{Role: "r", Key: []byte("a")})
	ends("a", "permission denied")
	sees("b", "beside one that had been refused")
	root(&pb.AuthUserDeleteRequest{Name: "ann"})
	ends("b", "authentication failed")
}
