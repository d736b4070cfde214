package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

const (
	tenants  = 6 // half contend for a lock, and half in an election
	leaseTTL = 3 * time.Second
	// A tenant renews its lease, or else looks whether it has ended, about so often. Each call goes to any node,
	// but most tenants renew at one until that fails, as etcd's client does. That node is then the lease's keeper.
	renewEvery, lookEvery = time.Second, 200 * time.Millisecond
)

// A tenancy is one lease, with which a client contends by etcd's Mutex or Election, as the nodes' services run them.
type tenancy struct {
	*Load
	mu     sync.Mutex
	roams  bool                            // each renewal goes to any node
	keeper atomic.Pointer[grpc.ClientConn] // otherwise to this one, if it is set
	history.Tenancy
}

// rent takes leases until loading ends. It follows each to its end, on a goroutine of following, until finally ends.
func (l *Load) rent(loading, finally context.Context, following *sync.WaitGroup, seed uint64, tenant int) {
	dice := rand.New(rand.NewPCG(seed, 4000+uint64(tenant)))
	for sleep(loading, lookEvery) {
		t := &tenancy{Load: l, roams: tenant < 2, Tenancy: history.Tenancy{Lock: l.Keys.lock(tenant % 2), Start: l.recorder.Now()}}
		ctx, cancel := context.WithTimeout(loading, requestTimeout)
		granted, err := pb.NewLeaseClient(t.anyNode()).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(leaseTTL.Seconds())})
		if err != nil {
			cancel()
			continue
		}
		t.Lease, t.Until = granted.ID, t.Start.Add(leaseTTL)
		var renewing, looking sync.WaitGroup
		looking.Go(func() { t.awaitEnd(finally) })
		renewing.Go(func() {
			for sleep(ctx, renewEvery) {
				renewing.Go(func() { t.renew(ctx) })
			}
		})
		if t.contend(ctx, tenant%2 == 0) == nil {
			t.note(func() { t.Acquired = l.recorder.Now() })
			sleep(ctx, time.Duration(dice.ExpFloat64()*float64(renewEvery)))
		}
		cancel()
		if renewing.Wait(); dice.IntN(4) > 0 {
			t.revoke(loading)
		}
		following.Go(func() {
			looking.Wait()
			t.End = l.recorder.Now()
			l.recorder.Tenancy(t.Tenancy)
		})
	}
}

func (t *tenancy) anyNode() *grpc.ClientConn { return t.Clients[rand.N(len(t.Clients))].conn }

func (t *tenancy) note(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
}

func (t *tenancy) contend(ctx context.Context, mutex bool) (err error) {
	if mutex {
		_, err = lockpb.NewLockClient(t.anyNode()).Lock(ctx, &lockpb.LockRequest{Name: []byte(t.Lock), Lease: t.Lease})
	} else {
		_, err = electionpb.NewElectionClient(t.anyNode()).Campaign(ctx, &electionpb.CampaignRequest{Name: []byte(t.Lock), Lease: t.Lease})
	}
	return err
}

func (t *tenancy) renew(ctx context.Context) {
	sent, renewed := t.recorder.Now(), new(pb.LeaseKeepAliveResponse)
	node := t.keeper.Swap(nil) // so the next renewal goes elsewhere, unless this one has succeeded by then
	if node == nil || t.roams {
		node = t.anyNode()
	}
	// A stream of one request and one answer is the same on the wire as a plain call.
	switch err := node.Invoke(ctx, pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveRequest{ID: t.Lease}, renewed); {
	case err != nil:
	case renewed.TTL <= 0:
		t.ended()
	default:
		t.keeper.Store(node)
		t.note(func() { t.Until = max(t.Until, sent.Add(leaseTTL)) })
	}
}

func (t *tenancy) revoke(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaseTTL)
	defer cancel()
	t.note(func() { t.Until = min(t.Until, t.recorder.Now()) })
	_, _ = pb.NewLeaseClient(t.anyNode()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: t.Lease}) // or else it expires
}

func (t *tenancy) ended() {
	t.note(func() {
		if t.EndedBy == 0 {
			t.EndedBy = t.recorder.Now()
		}
	})
}

// awaitEnd returns once the lease and its key are both gone.
func (t *tenancy) awaitEnd(ctx context.Context) {
	for sleep(ctx, lookEvery) {
		var held bool
		t.note(func() { held = t.Acquired != 0 })
		look, cancel := context.WithTimeout(ctx, renewEvery)
		node := t.anyNode()
		lease, _ := pb.NewLeaseClient(node).LeaseTimeToLive(look, &pb.LeaseTimeToLiveRequest{ID: t.Lease})
		key, err := pb.NewKVClient(node).Range(look, &pb.RangeRequest{Key: fmt.Appendf(nil, "%s/%x", t.Lock, t.Lease)})
		cancel()
		leaseGone, keyGone := lease.GetTTL() < 0 && lease.GetGrantedTTL() == 0, err == nil && key.Count == 0
		if leaseGone || keyGone && held {
			t.ended()
		}
		if leaseGone && keyGone {
			return
		}
	}
	t.note(func() { t.Outlived = true })
}
