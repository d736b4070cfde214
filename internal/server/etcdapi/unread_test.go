package etcdapi

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// pipes is a listener that always has another connection.
type pipes struct{ net.Listener }

func (pipes) Accept() (net.Conn, error) {
	c, _ := net.Pipe()
	return c, nil
}

// Each slow reader has a connection of its own, and two answers of 1 MiB that it has yet to read.
func TestAPutWithALargePrevKvIsAnsweredOrRefusedBesideSlowReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, readers := range []int{10, 1000} {
			s := serviceOf(newBackend())
			connect := func() context.Context {
				c, _ := s.opts.Memory.Listener(pipes{}).Accept()
				return peer.NewContext(t.Context(), &peer.Peer{Addr: c.RemoteAddr()})
			}
			key := []byte("a")
			if _, err := s.Put(connect(), &pb.PutRequest{Key: key, Value: make([]byte, 1<<20)}); err != nil {
				t.Fatal(err)
			}
			for range readers {
				for slow, left := connect(), 2; left > 0; left-- {
					if unread, fits := s.opts.Memory.Charge(slow, 1<<20); fits {
						unread.Ready(1 << 20)
					}
				}
			}
			put, err := s.Put(connect(), &pb.PutRequest{Key: key, PrevKv: true})
			if previous := put.GetPrevKv(); err == nil && (len(previous.GetValue()) != 1<<20 || previous.GetVersion() != 1) {
				t.Errorf("beside %d slow readers a put replaced %d bytes of version %d", readers, len(previous.GetValue()), previous.GetVersion())
			}
			got, unreadable := s.Range(connect(), &pb.RangeRequest{Key: key, KeysOnly: true})
			if unreadable != nil {
				t.Fatal(unreadable)
			}
			if applied := got.Kvs[0].Version > 1; applied != (err == nil) {
				t.Errorf("beside %d slow readers a put got: %v; it was applied: %v", readers, err, applied)
			}
		}
	})
}

// A connection that is closed never gets memory.
func TestAWriteWhoseAnswerNeverGetsMemoryEndsAndSaysThatItWasApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, key := serviceOf(newBackend()), []byte("a")
		if _, err := s.Put(t.Context(), &pb.PutRequest{Key: key, Value: make([]byte, 2*triflingBytes)}); err != nil {
			t.Fatal(err)
		}
		c, _ := s.opts.Memory.Listener(pipes{}).Accept()
		ctx, cancel := context.WithTimeout(peer.NewContext(t.Context(), &peer.Peer{Addr: c.RemoteAddr()}), time.Hour)
		defer cancel()
		c.Close()
		_, err := s.Put(ctx, &pb.PutRequest{Key: key, PrevKv: true})
		if ctx.Err() != nil || err != errUnread || status.Code(err) != codes.Unknown { // no client repeats a write after that code
			t.Errorf("the put ended with %v, and its context with %v", err, ctx.Err())
		}
		if got, err := s.Range(t.Context(), &pb.RangeRequest{Key: key}); err != nil || got.Kvs[0].Version != 2 {
			t.Errorf("a read then gave %v (%v)", got, err)
		}
	})
}

func TestAWriteThatWaitsLongForMemoryIsAnsweredOrRefused(t *testing.T) {
	if knownbug.Fails(t, "bug-answer-of-a-write.md", "there was no memory for its answer") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s, key := serviceOf(newBackend()), []byte("a")
		if _, err := s.Put(t.Context(), &pb.PutRequest{Key: key, Value: make([]byte, 1<<20)}); err != nil {
			t.Fatal(err)
		}
		for fits := true; fits; {
			_, fits = s.opts.Memory.Charge(t.Context(), 1<<20)
		}
		if _, err := s.Put(t.Context(), &pb.PutRequest{Key: key, PrevKv: true}); err != nil && status.Code(err) != codes.ResourceExhausted {
			t.Error(err)
		}
	})
}
