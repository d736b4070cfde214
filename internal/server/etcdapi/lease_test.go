package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// asBob returns the same node with Auth on, and the context of a user who may write only under "bob/" and requires a leader.
func (q queueTest) asBob(route callRoute) (*kvService, *leaseService, context.Context) {
	hash, _ := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	s := q.service
	q.renewals.Store(&route)
	s.opts.Auth = guardWith(q.t, auth.AddUser(auth.Root, hash), auth.GrantRole(auth.Root, auth.Root), auth.AddUser("bob", hash), auth.AddRole("bob"),
		auth.Grant("bob", auth.Permission{Access: auth.Write, Key: []byte("bob/"), End: []byte("bob0")}), auth.GrantRole("bob", "bob"), auth.Enable)
	token, err := s.opts.Auth.Login(q.t.Context(), auth.Caller{}, "bob", "secret")
	if err != nil {
		q.t.Fatal(err)
	}
	sent := metadata.Pairs(rpctypes.TokenFieldNameGRPC, token, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
	return &kvService{service: s}, &leaseService{service: s}, context.WithValue(metadata.NewIncomingContext(q.t.Context(), sent), routeKey{}, route)
}

func (q queueTest) attach(key string) error {
	_, err := q.Put(q.t.Context(), &pb.PutRequest{Key: []byte(key), Lease: 1})
	return err
}

func TestAKeyThatIsAttachedAfterTheCheckIsCheckedToo(t *testing.T) {
	for prefix, want := range map[string]error{"alice/": rpctypes.ErrGRPCPermissionDenied, "bob/": nil} {
		for _, revokes := range []bool{false, true} {
			q, n := newQueueTest(t), 0
			values, leases, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
				if n++; len(txn.Footprint().Writes) > 0 {
					_ = q.attach(fmt.Sprint(prefix, n)) // it fails once the lease is sealed
				}
				return q.store.Store.Do(ctx, txn)
			})
			var err error
			if revokes {
				_, err = leases.LeaseRevoke(bob, &pb.LeaseRevokeRequest{ID: 1})
			} else {
				_, err = values.Put(bob, &pb.PutRequest{Key: []byte("bob/a"), Lease: 1})
			}
			if !errors.Is(err, want) {
				t.Errorf("beside puts under %s, Bob's call (a revocation: %v) gave %v", prefix, revokes, err)
			}
		}
	}
}

func TestAUserWithManyRangesIsNotFailedByItsOwnPuts(t *testing.T) {
	const ranges = 100
	key := func(i int) []byte { return fmt.Appendf(nil, "port%04d", i) }
	q := newQueueTest(t)
	values, leases, quiet := q.asBob(nil)
	bob := context.WithValue(quiet, routeKey{}, callRoute(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
		_, _ = values.Put(quiet, &pb.PutRequest{Key: key(ranges - 1), Lease: 1}) // it fails once the lease is sealed
		return q.store.Store.Do(ctx, txn)
	}))
	for i := range ranges {
		more := auth.Grant("bob", auth.Permission{Access: auth.Write, Key: key(i)})
		if err := values.opts.Auth.Change(t.Context(), auth.Caller{Operator: true}, more); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := values.Put(bob, &pb.PutRequest{Key: key(ranges - 2), Lease: 1}); err != nil {
		t.Errorf("the put gave %v", err)
	}
	if _, err := leases.LeaseRevoke(bob, &pb.LeaseRevokeRequest{ID: 1}); err != nil {
		t.Errorf("the revocation gave %v", err)
	}
	q.expectKey(string(key(ranges-2)), false)
}

// someRenewals is a stream that sends some IDs, and stays open.
type someRenewals struct {
	pb.Lease_LeaseKeepAliveServer
	ctx     context.Context
	ids     []int64
	gap     time.Duration // before each
	answers map[int64]int64
}

func (s *someRenewals) Context() context.Context { return s.ctx }

func (s *someRenewals) Recv() (*pb.LeaseKeepAliveRequest, error) {
	for _, id := range s.ids {
		s.ids = s.ids[1:]
		time.Sleep(s.gap)
		return &pb.LeaseKeepAliveRequest{ID: id}, nil
	}
	<-s.ctx.Done()
	return nil, s.ctx.Err()
}

func (s *someRenewals) Send(r *pb.LeaseKeepAliveResponse) error {
	s.answers[r.ID] = r.TTL
	return nil
}

// renewFor returns the TTLs that a stream is sent in some time.
func renewFor(ctx context.Context, d time.Duration, s *leaseService, ids ...int64) (map[int64]int64, error) {
	return (&someRenewals{ids: ids}).run(ctx, d, s)
}

func (s *someRenewals) run(ctx context.Context, d time.Duration, service *leaseService) (map[int64]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	s.ctx, s.answers = ctx, make(map[int64]int64)
	return s.answers, service.LeaseKeepAlive(s)
}

func TestALeaseIsGoneOnceAClientHearsOfItsEnd(t *testing.T) {
	for name, hears := range map[string]func(queueTest) bool{
		"a put": func(q queueTest) bool { return errors.Is(q.attach("b"), rpctypes.ErrGRPCLeaseNotFound) },
		"another revocation": func(q queueTest) bool {
			_, err := q.leases.LeaseRevoke(q.t.Context(), &pb.LeaseRevokeRequest{ID: 1})
			return errors.Is(err, rpctypes.ErrGRPCLeaseNotFound)
		},
		"a question": func(q queueTest) bool {
			lease, _ := q.leases.LeaseTimeToLive(q.t.Context(), &pb.LeaseTimeToLiveRequest{ID: 1})
			return lease.GetTTL() == -1
		},
		"a renewal": func(q queueTest) bool {
			answers, _ := renewFor(q.t.Context(), time.Second, q.leases, 1)
			return len(answers) == 1 && answers[1] == 0
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := newQueueTest(t)
			if err := q.attach("a"); err != nil {
				t.Fatal(err)
			}
			q.store.cutOff.Store(true)
			q.store.do = func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
				if q.store.cutOff.Load() && txn.Footprint().Writes.Contains(keys.User("a")) {
					return kv.Result{}, kv.ErrUnknown
				}
				return q.store.Store.Do(ctx, txn)
			}
			if _, err := q.leases.LeaseRevoke(t.Context(), &pb.LeaseRevokeRequest{ID: 1}); err == nil || hears(q) {
				t.Errorf("%s heard of the end while a key could not be deleted (%v)", name, err)
			}
			if q.store.cutOff.Store(false); !hears(q) {
				t.Errorf("%s did not hear of the end", name)
			}
			q.expectKey("a", false)
			if _, err := q.leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 1}); err != nil {
				t.Errorf("after %s, a grant gave %v", name, err)
			}
		})
	}
}

func TestOneFailingGroupStopsNoOtherRenewalsOfAStream(t *testing.T) {
	for name, test := range map[string]struct {
		row   func(id int64) string
		after time.Duration
		err   error
	}{
		"the index is down": {ttl.IndexKey, 8 * time.Second, kv.ErrUnavailable},
		"the timer is down": {ttl.TimerKey, time.Second, kv.ErrUnavailable},
		"a disk is full":    {ttl.TimerKey, time.Millisecond, kv.ErrNoSpace},
	} {
		synctest.Test(t, func(t *testing.T) {
			bad := test.row(1) // which comes after the rows of lease 2
			q := newQueueTest(t, keys.Span{Start: keys.Users.Start, End: bad}, keys.Span{Start: bad, End: keys.Users.End})
			q.store.do = func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
				switch {
				case !txn.Urgent:
					return kv.Result{}, kv.ErrOverloaded
				case txn.Footprint().All.Contains(bad):
					time.Sleep(test.after)
					return kv.Result{}, test.err
				}
				time.Sleep(100 * time.Millisecond)
				return q.store.Store.Do(ctx, txn)
			}
			_, leases, bob := q.asBob(nil)
			if answers, err := renewFor(bob, 3*time.Second, leases, 1, 2); answers[2] == 0 || errors.Is(err, rpctypes.ErrGRPCNoLeader) {
				t.Errorf("when %s, the stream got %v and ended with %v", name, answers, err)
			}
			time.Sleep(test.after)
		})
	}
}

func TestAStopAnswersTheRenewalOfANewStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueueTest(t)
		q.store.do = q.delaying(1)
		q.stop()
		for _, ids := range [][]int64{{1}, nil} {
			if answers, err := renewFor(t.Context(), time.Minute, q.leases, ids...); len(answers) != len(ids) || !errors.Is(err, rpctypes.ErrGRPCStopped) {
				t.Errorf("a stream that sent %v got %v, and ended with %v", ids, answers, err)
			}
		}
	})
}

func TestWhatIsSaidOfLeasesIsOneSnapshot(t *testing.T) {
	const leases = 350 // two pages
	q, n := newQueueTest(t), int64(0)
	for id := int64(4); id <= leases; id++ {
		if _, err := q.leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: id}); err != nil {
			t.Fatal(err)
		}
	}
	// Before each read, lease 1 has its only key replaced, and ten leases are granted.
	busy := context.WithValue(t.Context(), routeKey{}, callRoute(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
		_, err := q.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: fmt.Append(nil, n)})
		for end := n + 10; n < end && err == nil; n++ {
			_, err = q.leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: -1 - n})
		}
		if err = errors.Join(err, q.attach(fmt.Sprint(n))); err != nil {
			return kv.Result{}, err
		}
		return q.store.Store.Do(ctx, txn)
	}))
	if list, err := q.leases.LeaseLeases(busy, nil); len(list.GetLeases()) != leases+10 {
		t.Errorf("%d leases are listed (%v)", len(list.GetLeases()), err)
	}
	if lease, err := q.leases.LeaseTimeToLive(busy, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}); len(lease.GetKeys()) != 1 {
		t.Errorf("the lease has the keys %q (%v)", lease.GetKeys(), err)
	}
}

func TestALockedIndexHoldsUpNoOtherLeaseOfItsGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueueTest(t)
		_, leases, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			if time.Sleep(time.Millisecond); txn.Footprint().All.Touches(keys.Prefix(ttl.IndexKey(1))) {
				time.Sleep(8 * time.Second)
				return kv.Result{}, kv.ErrLocked
			}
			return q.store.Store.Do(ctx, txn)
		})
		for _, stream := range []*someRenewals{{ids: []int64{3, 1, 2}}, {ids: []int64{1, 2, 3}, gap: 100 * time.Millisecond}} {
			if answers, err := stream.run(bob, 2*time.Second, leases); len(answers) != 2 {
				t.Errorf("with gaps of %v, the stream got %v and ended with %v", stream.gap, answers, err)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestACompactionFailsNoCallAboutLeases(t *testing.T) {
	q, compacted := newQueueTest(t), false
	if err := q.attach("alice/a"); err != nil {
		t.Fatal(err)
	}
	_, leases, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
		if len(txn.Historic()) > 0 && !compacted {
			compacted = true
			return kv.Result{}, kv.ErrCompacted
		}
		return q.store.Store.Do(ctx, txn)
	})
	expectVerdict := func(_ any, err error) {
		if t.Helper(); !compacted || !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			t.Errorf("it gave %v (compacted: %v)", err, compacted)
		}
		compacted = false
	}
	expectVerdict(leases.LeaseRevoke(bob, &pb.LeaseRevokeRequest{ID: 1}))
	expectVerdict(leases.LeaseTimeToLive(bob, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}))
	expectVerdict(leases.LeaseLeases(bob, nil))
}
