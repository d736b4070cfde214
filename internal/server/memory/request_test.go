package memory

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/types/known/emptypb"
)

// An idleStream has an empty request, and calls ended when it is refused from outside its handler.
type idleStream struct {
	grpc.ServerStream
	ctx   context.Context
	ended func()
}

type idleTransport struct {
	grpc.ServerTransportStream
	ended func()
}

func (t idleTransport) WriteStatus(*status.Status) error {
	t.ended()
	return nil
}

func (s idleStream) RecvMsg(any) error { return nil }

func (s idleStream) Context() context.Context {
	return grpc.NewContextWithServerTransportStream(s.ctx, idleTransport{ended: s.ended})
}

// open returns the context of a new connection's requests, and the means to begin one that has been announced.
func open(t *testing.T, b *Budget, g *Gate) (context.Context, func(ended func()) *passage) {
	c, ctx := connect(t, b)
	c.slots, c.heavy = make(chan struct{}, ownSlots), semaphore.NewWeighted(connectionWeight)
	return ctx, func(ended func()) *passage {
		p := &passage{ServerStream: idleStream{ctx: ctx, ended: ended}, gate: g, conn: c, method: new(grpc.StreamDesc)}
		p.begin()
		return p
	}
}

func gateOf(weight int) *Gate {
	g := NewGate(Rules{Weigh: func(any) int { return weight }, Refuse: func() error { return errors.New("no room") }})
	g.methods["put"] = true
	return g
}

// The node's loop waits for every goroutine that is ready to run. A connection's reader can ready thousands in one go,
// as it starts requests, and as it ends them for want of memory.
func TestAFloodLeavesFewGoroutinesReadyToRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var ready, most atomic.Int64
	var handlers sync.WaitGroup
	wake := func(handler func()) {
		most.Store(max(most.Load(), ready.Add(1)))
		handlers.Go(func() {
			ready.Add(-1)
			handler()
		})
	}
	check := func(what string) {
		if handlers.Wait(); most.Load() == 0 || most.Load() > 500 {
			t.Errorf("as requests were %s, %d goroutines were ready at once", what, most.Load())
		}
		most.Store(0)
	}
	b, g := NewBudget(512*mib), gateOf(0)
	ctx, begin := open(t, b, g)
	for range 8000 {
		if _, err := g.Announce(ctx, &tap.Info{FullMethodName: "put"}); err != nil {
			t.Fatal(err)
		}
		wake(func() { begin(func() { wake(func() {}) }) })
	}
	check("started")
	ConnectionOf(ctx).account.read(8000 * StreamWindow)
	check("ended")
}

// gRPC starts no handler for a request whose time is up when it has been announced, so nothing would end its count.
func TestARequestThatExpiresWhileItsReaderGivesWayIsNotCounted(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	b, g := NewBudget(512*mib), gateOf(0)
	conn, _ := open(t, b, g)
	a, leaked := &ConnectionOf(conn).account, 0
	for range 100 {
		a.announced = 2 * mostReady
		ctx, expire := context.WithCancel(conn)
		go expire()
		if _, err := g.Announce(ctx, &tap.Info{FullMethodName: "put"}); err != nil {
			t.Fatal(err)
		}
		if ctx.Err() != nil && a.announced > 2*mostReady {
			leaked++
		}
		<-ctx.Done()
	}
	if leaked > 50 { // it can still be preempted at just the wrong moment
		t.Errorf("%d of 100 were counted", leaked)
	}
}

// A Txn of 60 gets is not heavy, but 8,000 of them are most of a second of the loop's work.
func TestThousandsOfRequestsOfManyOperationsWaitForEachOtherAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const weight, n = 60 * 520, 1000
		b, g := NewBudget(512*mib), gateOf(weight)
		var admitted atomic.Int64
		send := func(n int) int64 {
			_, begin := open(t, b, g)
			before := admitted.Load()
			for range n {
				go func() {
					if begin(nil).RecvMsg(new(emptypb.Empty)) == nil {
						admitted.Add(1)
					}
				}()
			}
			synctest.Wait()
			return admitted.Load() - before
		}
		for range 5 {
			if got := send(n); got != connectionWeight/weight {
				t.Errorf("%d of one connection's were let in at once", got)
			}
		}
		if send(1) != 1 {
			t.Error("another connection's had to wait")
		}
		if time.Sleep(4 * weighsFor); admitted.Load() != 5*n+1 {
			t.Errorf("in the end %d were let in", admitted.Load())
		}
	})
}
