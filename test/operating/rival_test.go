package operating_test

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func errorOf(_ any, err error) error { return err }

func TestEveryServiceOfASecondClusterRefuses(t *testing.T) {
	t.Parallel()
	_, a, _, start := unmountedPair(t, notesLost, fiveSites...)
	mustCLI(t, "init", "--admin", a.admin, "--sites", "a,b")
	c := dial(t, a.serving().client, nil)
	c.put("other", "value")
	ctx, cancel := context.WithTimeout(t.Context(), 2*timeout)
	defer cancel()
	conn, key := c.ActiveConnection(), []byte("other")
	kv, leases, rules := pb.NewKVClient(conn), pb.NewLeaseClient(conn), pb.NewAuthClient(conn)
	lease, err := c.Grant(ctx, 600)
	must(t, err)
	id := int64(lease.ID)
	watch := func() (pb.Watch_WatchClient, error) {
		stream, err := pb.NewWatchClient(conn).Watch(ctx)
		must(t, err)
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}})
		return stream, errorOf(stream.Recv())
	}
	running, err := watch()
	must(t, err)

	for _, name := range fiveSites[2:] {
		start(name)
	}
	a.logs("refusing all clients")

	renewals, err := leases.LeaseKeepAlive(ctx)
	must(t, err)
	_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: id})
	for call, err := range map[string]error{
		"Range":           errorOf(kv.Range(ctx, &pb.RangeRequest{Key: key})),
		"Range of many":   errorOf(kv.Range(ctx, &pb.RangeRequest{Key: key, RangeEnd: []byte{0}, Limit: 1})),
		"Put":             errorOf(kv.Put(ctx, &pb.PutRequest{Key: key})),
		"a large Put":     errorOf(kv.Put(ctx, &pb.PutRequest{Key: key, Value: make([]byte, 1<<20)})),
		"Compact":         errorOf(kv.Compact(ctx, &pb.CompactionRequest{Revision: lease.Revision})),
		"LeaseGrant":      errorOf(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 60})),
		"LeaseTimeToLive": errorOf(leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: id})),
		"LeaseKeepAlive":  errorOf(renewals.Recv()),
		"Lock":            errorOf(v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: key, Lease: id})),
		"Campaign":        errorOf(v3electionpb.NewElectionClient(conn).Campaign(ctx, &v3electionpb.CampaignRequest{Name: key, Lease: id})),
		"RoleAdd":         errorOf(rules.RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: "reader"})),
		"UserList":        errorOf(rules.UserList(ctx, new(pb.AuthUserListRequest))),
	} {
		if err == nil {
			t.Errorf("%s was answered", call)
		}
	}
	// A watcher must be sent elsewhere, and not be made to give up.
	for _, err := range []error{errorOf(watch()), errorOf(running.Recv())} {
		if status.Code(err) != codes.Unavailable || errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Errorf("a watch got %v", err)
		}
	}
	response, err := http.Post("http://"+a.client+"/v3/kv/range", "application/json", strings.NewReader(`{"key":"b3RoZXI="}`))
	must(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a JSON request got %s", response.Status)
	}
}

// Only a node that the true cluster calls can know. Here that is a, and not z.
func TestABackupThroughANodeOfASecondClusterIsRefused(t *testing.T) {
	t.Parallel()
	f, a, _, start := unmountedPair(t, notesLost, fiveSites...)
	z := startNode(t, f.dir, "z", "--listen-peer", newFleet(t, "z").peers["z"], "--join", f.peers["a"]).waiting()
	mustCLI(t, "init", "--admin", z.admin, "--sites", "a,b,z")
	dial(t, a.serving().client, nil).put("other", "value")
	for _, name := range fiveSites[2:] {
		start(name)
	}
	a.logs("refusing all clients")
	refusedCLI(t, "second cluster", "backup", filepath.Join(t.TempDir(), "backup"), "--admin", a.admin)
}

// The first cluster knows only the old addresses, and so calls neither of the new machines.
func TestASecondClusterAtNewAddressesRefusesEvenAfterARestart(t *testing.T) {
	t.Parallel()
	first, second := newFleet(t, "a", "b", "c"), newFleet(t, "a", "z")
	nodes := []*process{first.start("a").waiting(), first.start("b").waiting(), first.start("c").waiting()}
	mustCLI(t, "init", "--admin", nodes[0].admin, "--sites", "a,b,c")
	settled(t, nodes[0].serving().admin, "a", "b", "c")
	for _, p := range nodes {
		p.end(syscall.SIGKILL)
	}
	start := func(name string, join ...string) *process {
		return startNode(t, second.dir, name, "--listen-peer", second.peers[name], "--join", strings.Join(join, ","))
	}
	a := start("a", second.peers["z"], first.peers["b"]).waiting()
	mustCLI(t, "init", "--admin", start("z", second.peers["a"]).waiting().admin, "--sites", "a,z", "--force")
	dial(t, a.serving().client, nil).put("key", "other")

	b, c := first.start("b"), first.start("c")
	a.logs("refusing all clients")
	for range 2 { // only its note now tells of the first cluster
		a.end(syscall.SIGKILL)
		a = start("a", second.peers["z"])
		if a.logs("refusing all clients"); acknowledges(t, a.started().client, "key", "again") {
			t.Fatal("the second cluster has acknowledged a write")
		}
	}

	for _, p := range []*process{a, b, c} {
		p.end(syscall.SIGKILL)
	}
	dial(t, start("a", second.peers["z"]).serving().client, nil).expect("key", "other")
}
