package etcdapi

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/txn"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// A timingQueue tells how long each request has left, or zero if it has no deadline.
type timingQueue struct {
	queueOf
	left chan time.Duration
}

func (q timingQueue) Submit(from route.Caller, t *kv.Txn, done func(kv.Result, error)) error {
	left, timed := from.(txn.Timed).TimeLeft()
	if !timed {
		left = 0
	}
	q.left <- left
	return q.queueOf.Submit(from, t, done)
}

func TestAdmissionIsToldOfAClientsDeadline(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	queue := timingQueue{queueOf{newBackend()}, make(chan time.Duration, 1)}
	server := NewServer(queue.Backend, Options{Queue: queue})
	go server.Serve(listener)
	defer server.Stop()
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	timed, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	for want, ctx := range map[time.Duration]context.Context{0: t.Context(), time.Hour: timed} {
		if _, err := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("a")}); err != nil {
			t.Fatal(err)
		}
		if got := <-queue.left; got.Round(10*time.Minute) != want {
			t.Errorf("%v was left, want %v", got, want)
		}
	}
}

// throughGate returns a connection to the test's services, and a context whose every transaction takes some time.
func (q queueTest) throughGate(each time.Duration) (*localConn, context.Context) {
	conn := newLocalConn(q.opts)
	gate := gated{conn, newService(q.store, q.opts)}
	pb.RegisterKVServer(gate, q.kvService)
	pb.RegisterLeaseServer(gate, q.leases)
	lockpb.RegisterLockServer(gate, q.queueService)
	ctx, written := whileWriting(q.t.Context())
	q.t.Cleanup(written)
	return conn, context.WithValue(ctx, routeKey{}, callRoute(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
		select {
		case <-time.After(min(each, knobs.DefaultTimeout)):
		case <-ctx.Done():
			return kv.Result{}, ctx.Err()
		}
		if each > knobs.DefaultTimeout {
			return kv.Result{}, kv.ErrUnavailable
		}
		return q.store.Store.Do(ctx, txn)
	}))
}

// streamAll counts the keys of a RangeStream, and pauses after each message.
func streamAll(ctx context.Context, conn *localConn, r *pb.RangeRequest, pause time.Duration) (keys int, err error) {
	stream, err := pb.NewKVClient(conn).RangeStream(ctx, r)
	for err == nil {
		var part *pb.RangeStreamResponse
		part, err = stream.Recv()
		keys += len(part.GetRangeResponse().GetKvs())
		time.Sleep(pause)
	}
	if err == io.EOF {
		err = nil
	}
	return keys, err
}

func TestTheStepsOfACallHaveOneTimeoutBetweenThem(t *testing.T) {
	for name, call := range map[string]func(context.Context, *localConn) error{
		"a deletion that is rehearsed": func(ctx context.Context, conn *localConn) error {
			_, err := pb.NewKVClient(conn).DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), PrevKv: true})
			return err
		},
		"a lease's time and keys": func(ctx context.Context, conn *localConn) error {
			_, err := pb.NewLeaseClient(conn).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true})
			return err
		},
		"an unlock": func(ctx context.Context, conn *localConn) error {
			_, err := lockpb.NewLockClient(conn).Unlock(ctx, &lockpb.UnlockRequest{Key: []byte("q/1")})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q := newQueueTest(t)
				if err := q.attach("q/1"); err != nil {
					t.Fatal(err)
				}
				conn, ctx := q.throughGate(6 * time.Second)
				began := time.Now()
				if err := call(ctx, conn); err != rpctypes.ErrGRPCTimeout || time.Since(began) > knobs.DefaultTimeout+lastWord {
					t.Errorf("it got %v after %v", err, time.Since(began))
				}
			})
		})
	}
}

func TestATransactionThatRunsOutOfTimeStillSaysThatItWasNotApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, ctx := newQueueTest(t).throughGate(time.Hour)
		if _, err := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("a")}); err != rpctypes.ErrGRPCNoLeader {
			t.Errorf("the put got %v", err)
		}
	})
}

func TestACallThatIsLongByNatureOutlastsTheTimeout(t *testing.T) {
	const keys = 3000
	all := &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez")}
	for name, c := range map[string]struct {
		valueBytes int
		each       time.Duration
		call       func(context.Context, *localConn) (keys int, err error)
	}{
		"a large range": {4 << 10, 6 * time.Second, func(ctx context.Context, conn *localConn) (int, error) {
			response, err := pb.NewKVClient(conn).Range(ctx, all)
			return len(response.GetKvs()), err
		}},
		"a stream to a slow client": {1 << 10, 0, func(ctx context.Context, conn *localConn) (int, error) {
			return streamAll(ctx, conn, all, 9*time.Second)
		}},
		"a lease's many keys": {0, 3 * time.Second, func(ctx context.Context, conn *localConn) (int, error) {
			response, err := pb.NewLeaseClient(conn).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true})
			return len(response.GetKeys()), err
		}},
		"a revocation": {0, 3 * time.Second, func(ctx context.Context, conn *localConn) (int, error) {
			_, err := pb.NewLeaseClient(conn).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: 1})
			return keys, err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q := newQueueTest(t)
				for i := range keys {
					put := &pb.PutRequest{Key: fmt.Append(nil, "key", i), Value: make([]byte, c.valueBytes), Lease: 1}
					if _, err := q.Put(t.Context(), put); err != nil {
						t.Fatal(err)
					}
				}
				conn, ctx := q.throughGate(c.each)
				began := time.Now()
				if got, err := c.call(ctx, conn); err != nil || got != keys || time.Since(began) <= knobs.DefaultTimeout+lastWord {
					t.Errorf("it got %d keys and %v after %v", got, err, time.Since(began))
				}
			})
		})
	}
}

func TestAWaitForTheRulesAddsNothingToAStreamsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, node := newQueueTest(t), new(stallingNode)
		q.opts.Auth = auth.NewGuard(node, nil, slog.New(slog.DiscardHandler))
		running, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Second)
		defer stop()
		go q.opts.Auth.Run(running)
		synctest.Wait()
		node.until.Store(new(time.Now().Add(time.Hour)))
		time.Sleep(37 * time.Second) // the lease on the rules ends after 36 s
		node.until.Store(new(time.Now().Add(1500 * time.Millisecond)))
		conn, ctx := q.throughGate(7 * time.Second)
		began := time.Now()
		_, err := streamAll(ctx, conn, &pb.RangeRequest{Key: []byte("a")}, 0)
		if err != rpctypes.ErrGRPCTimeout || time.Since(began) > knobs.DefaultTimeout {
			t.Errorf("the stream got %v after %v", err, time.Since(began))
		}
	})
}
