package socket_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
)

func pair(t *testing.T) (dialled, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if dialled, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if accepted, err = socket.Listener(listener).Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		dialled.Close()
		accepted.Close()
	})
	return socket.Quiet(dialled), accepted
}

func TestMoreThanTheKernelHoldsArrivesWhole(t *testing.T) {
	a, b := pair(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	go func() {
		defer a.Close()
		if n, err := a.Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
	}()
	if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d bytes: %v", len(got), err)
	}
}

func TestDeadlinesAndClosingEndAWait(t *testing.T) {
	a, b := pair(t)
	a.SetDeadline(time.Now().Add(time.Millisecond))
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline gave %v", err)
	}
	go b.Close()
	if _, err := b.Write(make([]byte, 64<<20)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write to a connection being closed gave %v", err)
	}
}

func TestConcurrentWritesDoNotMix(t *testing.T) {
	const writers, size = 4, 4 << 20 // more than one system call takes
	a, b := pair(t)
	var writing sync.WaitGroup
	defer writing.Wait()
	for i := range byte(writers) {
		writing.Go(func() {
			if _, err := a.Write(bytes.Repeat([]byte{i}, size)); err != nil {
				t.Error(err)
			}
		})
	}
	got := make([]byte, size)
	for range writers {
		if _, err := io.ReadFull(b, got); err != nil || bytes.Count(got, got[:1]) != size {
			t.Errorf("a write did not arrive in one piece: %v", err)
		}
	}
}
