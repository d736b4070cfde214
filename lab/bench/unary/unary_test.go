package unary

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const oddMessage = "100% wrong: ünïcode\n"

// echo answers a Put with its value, unless its key says otherwise.
type echo struct {
	pb.UnimplementedKVServer
	arrived, release chan struct{}
}

func (e echo) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	switch string(r.Key) {
	case "refuse":
		return nil, status.Error(codes.ResourceExhausted, oddMessage)
	case "hold":
		e.arrived <- struct{}{}
		select {
		case <-e.release:
		case <-ctx.Done():
		}
	}
	return &pb.PutResponse{PrevKv: &mvccpb.KeyValue{Value: r.Value}}, nil
}

func start(t *testing.T, options ...grpc.ServerOption) (*Conn, *grpc.Server, echo) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, e := grpc.NewServer(options...), echo{arrived: make(chan struct{}, 1), release: make(chan struct{})}
	pb.RegisterKVServer(server, e)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	c, err := Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c, server, e
}

func put(c *Conn, key string, size int, timeout time.Duration) error {
	request, reply := &pb.PutRequest{Key: []byte(key), Value: make([]byte, size)}, &pb.PutResponse{}
	rand.Read(request.Value)
	err := c.Invoke(pb.KV_Put_FullMethodName, request, reply, Options{Deadline: time.Now().Add(timeout)})
	if err == nil && !bytes.Equal(reply.PrevKv.GetValue(), request.Value) {
		return errors.New("the answer is to another request")
	}
	return err
}

func TestCallsOfAllSizesShareNarrowLimits(t *testing.T) {
	c, _, _ := start(t,
		grpc.MaxConcurrentStreams(3), grpc.StaticStreamWindowSize(1<<16), grpc.MaxRecvMsgSize(1<<20+100))
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			if err := put(c, "too large", 2<<20, time.Minute); status.Code(err) != codes.ResourceExhausted {
				t.Errorf("too large: %v", err)
			}
			for size := 1; size <= 1<<20; size *= 4 {
				if err := put(c, "k", size, time.Minute); err != nil {
					t.Errorf("%d bytes: %v", size, err)
				}
			}
		})
	}
	callers.Wait()
}

func TestErrorsAndDeadlinesLeaveTheConnectionUsable(t *testing.T) {
	c, _, _ := start(t)
	s := status.Convert(put(c, "refuse", 1, time.Minute))
	if s.Code() != codes.ResourceExhausted || s.Message() != oddMessage {
		t.Errorf("got %v", s)
	}
	if err := put(c, "hold", 1, time.Millisecond); status.Code(err) != codes.DeadlineExceeded {
		t.Errorf("got %v", err)
	}
	if err := put(c, "k", 1, time.Minute); err != nil {
		t.Error(err)
	}
}

func TestACallThatArrivedIsNeverReportedUnsent(t *testing.T) {
	for graceful, want := range map[bool]codes.Code{true: codes.OK, false: codes.Unavailable} {
		c, server, e := start(t)
		held := make(chan error)
		go func() { held <- put(c, "hold", 1, time.Minute) }()
		<-e.arrived
		if graceful {
			go server.GracefulStop()
		} else {
			server.Stop()
		}
		<-c.Retired()
		if err := put(c, "k", 1, time.Minute); !errors.Is(err, ErrNotSent) {
			t.Errorf("a call after the stop: %v", err)
		}
		close(e.release)
		if err := <-held; status.Code(err) != want {
			t.Errorf("graceful %v: the call in flight got %v", graceful, err)
		}
	}
}

func TestACallThatWaitsForAStreamIsSentOrReportedUnsent(t *testing.T) {
	c, _, e := start(t, grpc.MaxConcurrentStreams(1))
	outcomes := make(chan error)
	go func() { outcomes <- put(c, "hold", 1, time.Minute) }()
	<-e.arrived
	const waiting = 1000
	for range waiting {
		go func() { outcomes <- put(c, "k", 100, time.Minute) }()
	}
	if err := put(c, "k", 1, time.Millisecond); !errors.Is(err, ErrNotSent) {
		t.Errorf("a call whose deadline passed in the queue: %v", err)
	}
	close(e.release)
	for range 1 + waiting {
		if err := <-outcomes; err != nil {
			t.Error(err)
		}
	}
}
