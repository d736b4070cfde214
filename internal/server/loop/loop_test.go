package loop

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

var (
	errSync = errors.New("sync failed")
	put     = &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User("key"))}}}
)

// outside is no network, and a log that keeps nothing.
type outside struct{ broken atomic.Bool }

func (*outside) Send(plan.NodeID, wire.Lane, *wire.Packet) {}
func (*outside) Pace(plan.NodeID, float64)                 {}
func (*outside) Queued(plan.NodeID, wire.Lane) int         { return 0 }

func (o *outside) Write(wal.Batch) error {
	if o.broken.Load() {
		return errSync
	}
	return nil
}

// serving returns the loop of a cluster of one.
func serving(t *testing.T) (*Loop, *outside) {
	store, err := mvcc.Open("store", mvcc.Options{FS: vfs.NewMem(), Small: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	if err := host.Found(store, 1); err != nil {
		t.Fatal(err)
	}
	o := new(outside)
	l, err := Start(Config{
		Host: host.Config{
			Self: 1, Membership: &membership.View{Revision: 1, Members: []membership.Member{{ID: 1, Site: "genoa", Slot: 1}}},
			Store: store, Recovery: new(host.Recovery), Rand: rand.New(rand.NewPCG(1, 2)),
			Logger: slog.New(slog.DiscardHandler), Retention: time.Minute,
		},
		Network: o, Log: o, Metrics: NewMetrics(prometheus.NewRegistry()),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Stop)
	for !l.Status().Serving {
		time.Sleep(time.Millisecond)
	}
	if _, err := l.Txn(t.Context(), put); err != nil {
		t.Fatal(err)
	}
	return l, o
}

func TestExcessIsRefusedWithoutWaitingForTheLoop(t *testing.T) {
	l, _ := serving(t)
	stuck, release := make(chan struct{}), make(chan struct{})
	go Read(t.Context(), l, func(*host.Host) struct{} {
		close(stuck)
		return <-release
	})
	<-stuck

	const excess = 100
	outcomes := make(chan error, admission.MaxLoopQueue+excess)
	for range cap(outcomes) {
		go func() {
			_, err := l.Txn(t.Context(), &kv.Txn{Then: []kv.Op{{Span: put.Then[0].Span}}})
			outcomes <- err
		}()
	}
	for range excess {
		if err := <-outcomes; !errors.Is(err, kv.ErrOverloaded) {
			t.Errorf("got %v", err)
		}
	}
	if len(l.requests) != admission.MaxLoopQueue || len(outcomes) > 0 {
		t.Errorf("%d requests are queued, and %d more have ended", len(l.requests), len(outcomes))
	}
	l.Deliver(2, wire.Control, new(wire.Packet)) // finds room

	// On crowded cores the queue takes long to clear. A node sheds late requests after a second of overload, and any may time out.
	const noneShedFor = 500 * time.Millisecond
	released, served := time.Now(), 0
	close(release)
	for range admission.MaxLoopQueue {
		switch err := <-outcomes; {
		case err == nil:
			served++
		case errors.Is(err, kv.ErrOverloaded) && time.Since(released) > noneShedFor:
		case errors.Is(err, kv.ErrUnavailable) && time.Since(released) > knobs.DefaultTimeout:
		default:
			t.Fatal(err)
		}
	}
	if served == 0 {
		t.Error("no queued request was served")
	}
}

func TestFailedSyncAcknowledgesNothing(t *testing.T) {
	l, o := serving(t)
	o.broken.Store(true)
	if _, err := l.Txn(t.Context(), put); !errors.Is(err, kv.ErrUnknown) && !errors.Is(err, kv.ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
	<-l.Stopped()
	if _, err := l.Txn(t.Context(), put); !errors.Is(err, kv.ErrUnavailable) || !errors.Is(l.Err(), errSync) {
		t.Fatalf("got %v, after stopping for %v", err, l.Err())
	}
	for range 2 * maxWaitingPackets[wire.Bulk] {
		l.Deliver(2, wire.Bulk, new(wire.Packet)) // does not block
	}
}

func TestMoreJobsThanWorkers(t *testing.T) {
	l, _ := serving(t)
	const jobs = 10 * workerCount
	worked, err := Ask(t.Context(), l, func(_ *host.Host, done func(int64, error)) {
		var worked atomic.Int64
		left := jobs
		for range jobs {
			l.workers.add(job{func() { worked.Add(1) }, func() {
				left--
				if left == 0 {
					done(worked.Load(), nil)
				}
			}})
		}
	})
	if worked != jobs || err != nil {
		t.Fatal(worked, err)
	}
}
