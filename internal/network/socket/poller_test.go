package socket_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
)

func TestMain(m *testing.M) {
	socket.StartPollers()
	m.Run()
}

// patience is only for a test that has failed.
const patience = time.Minute

// polling runs a reader, and returns a channel that is closed when that has returned.
func polling(c net.Conn, read func()) <-chan struct{} {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		socket.Clients.Run(c, read)
	}()
	return ended
}

func await(t *testing.T, event <-chan struct{}, what string) {
	t.Helper()
	select {
	case <-event:
	case <-time.After(patience):
		t.Fatal("still waiting for", what)
	}
}

// echoing returns a connection whose other end is polled, and sends back what it reads.
func echoing(t *testing.T) net.Conn {
	near, far := pair(t)
	near.SetDeadline(time.Now().Add(patience))
	polling(far, func() {
		defer far.Close()
		io.CopyBuffer(far, far, make([]byte, 1000))
	})
	return near
}

func exchange(c net.Conn, size int) error {
	sent, got := make([]byte, size), make([]byte, size)
	rand.Read(sent)
	go c.Write(sent)
	if _, err := io.ReadFull(c, got); err != nil || bytes.Equal(got, sent) {
		return err
	}
	return errors.New("other bytes came back")
}

// Messages fill the reader's buffer exactly, or fall short, or take several reads. A lost event would stop a connection.
func TestPolledReadersMissNoInput(t *testing.T) {
	var clients sync.WaitGroup
	defer clients.Wait()
	for range 100 {
		c := echoing(t)
		clients.Go(func() {
			for range 100 {
				if err := exchange(c, 250*(1+mathrand.N(12))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
}

func TestAPolledWriteWaitsForRoom(t *testing.T) {
	near, far := pair(t)
	near.SetDeadline(time.Now().Add(patience))
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	polling(far, func() {
		defer far.Close()
		far.Read(make([]byte, 1))
		far.Write(sent)
	})
	near.Write([]byte("!"))
	if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d bytes: %v", len(got), err)
	}
}

// The one event for both has been used up by the time of the short read.
func TestTheEndOfInputIsSeenBehindItsLastBytes(t *testing.T) {
	near, far := pair(t)
	near.Write([]byte("last"))
	near.Close()
	await(t, polling(far, func() {
		time.Sleep(50 * time.Millisecond)
		if got, err := io.ReadAll(far); string(got) != "last" || err != nil {
			t.Errorf("read %q: %v", got, err)
		}
	}), "the end")
}

func TestDeadlinesAndClosingEndAPolledWait(t *testing.T) {
	near, far := pair(t)
	await(t, polling(far, func() {
		far.SetDeadline(time.Now().Add(20 * time.Millisecond))
		if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read past its deadline gave %v", err)
		}
		if _, err := far.Write([]byte("!")); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a write past its deadline gave %v", err)
		}
		far.SetDeadline(time.Time{})
		near.Write([]byte("!"))
		if n, err := far.Read(make([]byte, 8)); n != 1 {
			t.Errorf("a read with no deadline gave %v", err)
		}
		var writing sync.WaitGroup
		defer writing.Wait()
		writing.Go(func() {
			if _, err := far.Write(make([]byte, 64<<20)); !errors.Is(err, net.ErrClosed) {
				t.Errorf("a write to a connection being closed gave %v", err)
			}
		})
		time.AfterFunc(20*time.Millisecond, func() { far.Close() })
		if _, err := far.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a read of a connection being closed gave %v", err)
		}
	}), "the reader")
	near.SetDeadline(time.Now().Add(patience))
	if _, err := io.Copy(io.Discard, near); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the socket is still open")
	}
}

func TestAStuckJobHoldsUpNoOther(t *testing.T) {
	stuck, free := make(chan struct{}), make(chan struct{})
	defer close(free)
	for range 3 {
		socket.Clients.NewTimer(func() { stuck <- struct{}{}; <-free }).Reset(0)
		await(t, stuck, "a timer")
		if err := exchange(echoing(t), 10); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAReleasedConnectionIsReadByAnyGoroutine(t *testing.T) {
	near, far := pair(t)
	near.SetDeadline(time.Now().Add(patience))
	ended := polling(far, func() {
		socket.Release(far)
		var copying sync.WaitGroup
		copying.Go(func() { io.Copy(far, far) })
		copying.Wait()
	})
	for range 100 {
		if err := exchange(near, 10); err != nil {
			t.Fatal(err)
		}
	}
	far.Close()
	await(t, ended, "the reader")
}

func TestTimersExpireAsTheyWereLastSet(t *testing.T) {
	const delay = 30 * time.Millisecond
	expired := make(chan struct{})
	stopped := socket.Clients.NewTimer(func() { t.Error("a timer expired that had been stopped") })
	timer := socket.Clients.NewTimer(func() { expired <- struct{}{} })
	if stopped.Reset(time.Hour) || !stopped.Stop() || stopped.Stop() {
		t.Error("a timer does not know whether it is set")
	}
	for range 3 {
		timer.Reset(time.Hour)
		time.Sleep(time.Millisecond)
		began := time.Now()
		timer.Reset(delay)
		if await(t, expired, "the timer"); time.Since(began) < delay {
			t.Error("the timer expired early")
		}
	}
}
