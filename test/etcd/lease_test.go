package etcd

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func (g *generator) leaseID() int64 { return pick[int64](g, -1, 1, 2, 3, 7, 1<<63-1) }

// leaseRequest makes none whose lease could expire during a test.
func (g *generator) leaseRequest() proto.Message {
	id := pick(g, g.leaseID(), g.leaseID(), g.leaseID(), 0)
	switch g.IntN(8) {
	case 0, 1, 2:
		return &pb.LeaseGrantRequest{ID: g.leaseID(), TTL: pick[int64](g, 10_000, 20_000, 9e9, 9e9+1)}
	case 3:
		return &pb.LeaseRevokeRequest{ID: id}
	case 4:
		return &pb.LeaseKeepAliveRequest{ID: id}
	case 5:
		return new(pb.LeaseLeasesRequest)
	}
	return &pb.LeaseTimeToLiveRequest{ID: id, Keys: !g.oneIn(4)}
}

// addLeases has many of a request's puts name a lease.
func (g *generator) addLeases(request proto.Message) {
	walk(request, func(m proto.Message) {
		if r, ok := m.(*pb.PutRequest); ok && !r.IgnoreLease && g.oneIn(3) {
			r.Lease = g.leaseID()
		} else if r, ok := m.(*pb.RangeRequest); ok {
			r.KeysOnly = false // with which etcd 3.7 mostly leaves out the lease too
		}
	})
}

// callLease makes a call of the Lease service, and takes out of its answer what may differ: the header, order and time.
func callLease(ctx context.Context, conn *grpc.ClientConn, token string, request proto.Message) (_ proto.Message, revision int64, err error) {
	answer, err := invoke(ctx, conn, token, request) // a stream of one request and one answer looks the same
	revision = answer.(response).GetHeader().GetRevision()
	m := answer.ProtoReflect()
	m.Clear(m.Descriptor().Fields().ByName("header"))
	switch r := answer.(type) {
	case *pb.LeaseTimeToLiveResponse:
		if slices.SortFunc(r.Keys, bytes.Compare); r.TTL > 0 && r.TTL < r.GrantedTTL && r.TTL > r.GrantedTTL-1000 {
			r.TTL = r.GrantedTTL - 1
		}
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(r.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
	}
	return answer, revision, err
}

// expectSameOfLease returns the revisions of both answers, and their error.
func expectSameOfLease(t *testing.T, v visitor, request proto.Message) (etcds, ours int64, err error) {
	t.Helper()
	want, etcds, wantErr := callLease(t.Context(), v.conns[0], v.tokens[0], request)
	got, ours, err := callLease(t.Context(), v.conns[1], v.tokens[1], request)
	if fmt.Sprint(err) != fmt.Sprint(wantErr) || !proto.Equal(got, want) {
		t.Fatalf("%s sent %T %v\netcd: %v, %v\nours: %v, %v", v.name, request, request, want, wantErr, got, err)
	}
	return etcds, ours, err
}

// splitLeases puts the index of keys, and each half of the leases, in groups of their own.
func (s store) splitLeases() {
	for _, key := range []admin.Key{`\leases/i`, `\leases/l`, `\leases/l\x80`} {
		s.post("/api/split", admin.KeyRequest{Key: key})
	}
}

func TestLeasesAreTheSameAsEtcds(t *testing.T) {
	t.Parallel()
	s := startStore(t, 1, "genoa", "newark", "rotterdam")
	address := s.Nodes()[0].Client
	p := newPair(t, address)
	g, v := &p.generator, visitor{conns: [2]*grpc.ClientConn{connection(t, p.etcdAddress), connection(t, address)}}
	ours, etcds := openWatchStream(t, address), openWatchStream(t, p.etcdAddress)
	all := &pb.WatchCreateRequest{RangeEnd: []byte{0}, PrevKv: true}
	ours.create(all)
	etcds.create(all)
	revocations := 0
	for round := range max(3, *rounds) {
		g.chooseKeys()
		for range requestsPerRound {
			if g.newest = p.revisions.newest(); !g.oneIn(3) {
				if request := pick[proto.Message](g, g.request(), g.request(), &pb.PutRequest{Key: g.key(), Lease: g.leaseID()}); request.ProtoReflect().Descriptor().Name() != "CompactionRequest" {
					g.spareEtcd(request)
					g.addLeases(request)
					p.expectSame(request, false)
				}
			} else if etcds, ours, _ := expectSameOfLease(t, v, g.leaseRequest()); etcds > g.newest {
				p.revisions.ours, p.revisions.highest = append(p.revisions.ours, ours), ours
				revocations++
			}
		}
		p.expectSame(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, false)
		if s.splitFurther(g); round == 0 {
			s.splitLeases()
		}
	}
	ours.catchUp(p.revisions.highest)
	etcds.catchUp(p.revisions.newest())
	exists := make(map[string]bool)
	got, want := ours.events[0], slices.DeleteFunc(netEffects(etcds.events[0]), func(e *mvccpb.Event) bool {
		existed := exists[string(e.Kv.Key)]
		exists[string(e.Kv.Key)] = e.Type == mvccpb.Event_PUT
		return !existed && e.Type == mvccpb.Event_DELETE // one transaction has made it and deleted it
	})
	if len(got) != len(want) || revocations < 3 {
		t.Errorf("%d events, where etcd had %d; %d revocations deleted keys", len(got), len(want), revocations)
	}
	for i := range min(len(got), len(want)) {
		p.expectSameMessage(fmt.Sprint("event ", i), got[i], want[i])
	}
}

func TestLeasesObeyAuthAsEtcdsDo(t *testing.T) {
	t.Parallel()
	etcd := connection(t, runEtcd(t, func(c *embed.Config) { c.BcryptCost = uint(bcrypt.MinCost) }))
	stranger := visitor{name: "a stranger", conns: [2]*grpc.ClientConn{etcd, connection(t, startStore(t, 1, "genoa").Nodes()[0].Client)}}
	p := newAuthPair(t)
	sessions := p.enableFor(stranger, map[string][]*authpb.Permission{
		"root": nil,
		"ann":  {{PermType: authpb.Permission_READWRITE, Key: []byte("a"), RangeEnd: []byte("c")}},
		"bob":  {{PermType: authpb.Permission_WRITE, Key: []byte("b"), RangeEnd: []byte{0}}, {Key: []byte("a")}},
	})
	visitors := []visitor{stranger, sessions["root"], sessions["ann"], sessions["ann"], sessions["bob"], sessions["bob"]}
	denied := make(map[string]bool)
	for range 1000 {
		v := pick(p.g, visitors...)
		switch key, _ := p.bounds(); p.g.IntN(4) {
		case 0:
			request, _ := p.op(0)
			p.g.addLeases(request)
			p.both(v, request)
		case 1:
			p.both(v, &pb.PutRequest{Key: key, Lease: p.g.leaseID()})
		default:
			request := p.g.leaseRequest()
			if _, _, err := expectSameOfLease(t, v, request); status.Convert(err).Message() == rpctypes.ErrPermissionDenied.Error() {
				denied[fmt.Sprintf("%T", request)] = true
			}
		}
	}
	if len(denied) != 4 {
		t.Errorf("only these were ever denied: %v", denied)
	}
}

// enableFor makes users, each with a role of its name, turns Auth on, and logs them in.
func (p *authPair) enableFor(v visitor, users map[string][]*authpb.Permission) map[string]visitor {
	for name, permissions := range users {
		p.both(v, &pb.AuthUserAddRequest{Name: name, Password: "secret"})
		p.both(v, &pb.AuthRoleAddRequest{Name: name})
		p.both(v, &pb.AuthUserGrantRoleRequest{User: name, Role: name})
		for _, permission := range permissions {
			p.both(v, &pb.AuthRoleGrantPermissionRequest{Name: name, Perm: permission})
		}
	}
	p.both(v, new(pb.AuthEnableRequest))
	sessions := make(map[string]visitor)
	for name := range users {
		sessions[name], _ = p.login(v, name, "secret")
	}
	return sessions
}

func (v visitor) context(ctx context.Context, store int) context.Context {
	if v.tokens[store] == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "token", v.tokens[store])
}

func (s store) client(node int) *clientv3.Client {
	client, err := clientv3.NewFromURL(s.Nodes()[node].Client)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { client.Close() })
	return client
}

// sure gives a call's value, or fails the test with its error.
func sure[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func TestALeaseExpiresAtOneRevisionOnceItIsNotRenewed(t *testing.T) {
	t.Parallel()
	s := startStore(t, 1, "genoa", "newark", "rotterdam")
	const groups, each, seconds = 20, 100, 3
	s.splitLeases()
	for i := range groups {
		s.split(fmt.Sprintf("k%02d", i))
	}
	client, ctx := s.client(0), t.Context()
	if least := sure(client.Grant(ctx, -5))(t); least.TTL != 2 || least.ID <= 0 {
		t.Errorf("a lease of no time is %+v", least)
	}
	id := sure(client.Grant(ctx, seconds))(t).ID
	renewing, stop := context.WithCancel(ctx)
	defer stop()
	sure(s.client(1).KeepAlive(renewing, id))(t)
	var puts errgroup.Group
	for i := range groups {
		var ops []clientv3.Op
		for j := range each {
			ops = append(ops, clientv3.OpPut(fmt.Sprintf("k%02d/%d", i, j), "", clientv3.WithLease(id)))
		}
		puts.Go(func() error {
			_, err := client.Txn(ctx).Then(ops...).Commit()
			return err
		})
	}
	sure(0, puts.Wait())(t)
	detached := sure(client.Put(ctx, "k00/0", "stays"))(t)
	changes := s.client(2).Watch(ctx, "k", clientv3.WithPrefix(), clientv3.WithRev(detached.Header.Revision+1))
	time.Sleep((seconds + 1) * time.Second)
	stop()
	renewed := time.Now()
	sure(client.KeepAliveOnce(ctx, id))(t)
	select {
	case deletions := <-changes:
		lasted, events := time.Since(renewed), deletions.Events
		if t.Logf("it lasted %v", lasted); lasted < seconds*time.Second {
			t.Error("that is too short")
		}
		if len(events) != groups*each-1 || events[0].Kv.ModRevision != events[len(events)-1].Kv.ModRevision {
			t.Errorf("%d keys were deleted, or at several revisions", len(events))
		}
	case <-time.After(timeout):
		t.Fatal("the lease has not expired")
	}
	if left := sure(client.TimeToLive(ctx, id))(t); left.TTL != -1 {
		t.Errorf("it still has %d s", left.TTL)
	}
}
