package revisions_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
)

// etcd's Mutex and Election run here unchanged. Each contender writes a key, and the lowest revision wins, so they are
// only as safe as revisions are exact. They also need leases and watches, which the store lacks and the client feigns.

// endlessLeases keeps any lease alive without asking the store.
type endlessLeases struct{ clientv3.Lease }

func (endlessLeases) KeepAlive(ctx context.Context, _ clientv3.LeaseID) (<-chan *clientv3.LeaseKeepAliveResponse, error) {
	responses := make(chan *clientv3.LeaseKeepAliveResponse)
	context.AfterFunc(ctx, func() { close(responses) })
	return responses, nil
}

// dropLeases keeps those leases out of the puts that the store sees.
func dropLeases(
	ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, send grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if txn, ok := request.(*pb.TxnRequest); ok {
		for _, op := range txn.Success {
			if put := op.GetRequestPut(); put != nil {
				put.Lease = 0
			}
		}
	}
	return send(ctx, method, request, reply, conn, options...)
}

// A pollingWatcher reports only that a key has gone, which is all that a contender waits for.
type pollingWatcher struct {
	clientv3.Watcher
	kv clientv3.KV
}

func (w pollingWatcher) Watch(ctx context.Context, key string, _ ...clientv3.OpOption) clientv3.WatchChan {
	events := make(chan clientv3.WatchResponse, 1)
	go func() {
		defer close(events)
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if found, err := w.kv.Get(ctx, key); err == nil && found.Count == 0 {
				events <- clientv3.WatchResponse{Events: []*clientv3.Event{{Type: mvccpb.Event_DELETE}}}
				return
			}
		}
	}()
	return events
}

// A contender is one client's hold on a Mutex or an Election.
type contender struct {
	acquire, release func(context.Context) error
	token            func() int64 // for fencing
}

func mutex(session *concurrency.Session, directory string) contender {
	m := concurrency.NewMutex(session, directory)
	return contender{m.Lock, m.Unlock, func() int64 { return m.Header().Revision }}
}

func election(session *concurrency.Session, directory string) contender {
	e := concurrency.NewElection(session, directory)
	return contender{func(ctx context.Context) error { return e.Campaign(ctx, "leader") }, e.Resign, e.Rev}
}

// A contender's key is its lease in hexadecimal, so these are the first leases for the two groups of a split directory.
const nearLeases, farLeases = 0x100000, 0x700000

// A lock is a directory that clients contend for, and a record of who has held it.
type lock struct {
	directory string
	contend   func(*concurrency.Session, string) contender
	sessions  atomic.Int64

	mu       sync.Mutex
	holders  int
	token    int64 // the last holder's
	acquired int
}

// hold acquires the lock, keeps it for a while, and releases it.
func (l *lock) hold(t *testing.T, client *clientv3.Client, leases int64, duration time.Duration) {
	ctx, cancel := limited(t)
	defer cancel()
	lease := clientv3.LeaseID(leases + l.sessions.Add(1))
	session, err := concurrency.NewSession(client, concurrency.WithLease(lease), concurrency.WithContext(ctx))
	if !succeeded(t, err) {
		return
	}
	c := l.contend(session, l.directory)
	if !succeeded(t, c.acquire(ctx)) {
		return
	}
	l.enter(t, c.token())
	time.Sleep(duration)
	l.leave()
	succeeded(t, c.release(ctx))
}

func (l *lock) enter(t *testing.T, token int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holders++; l.holders > 1 {
		t.Errorf("%s has two holders, with the tokens %d and %d", l.directory, l.token, token)
	}
	if token <= l.token {
		t.Errorf("the fencing token of %s went from %d to %d", l.directory, l.token, token)
	}
	l.token = token
	l.acquired++
}

func (l *lock) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holders--
}
