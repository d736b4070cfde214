package socket

import (
	"errors"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A rig is a limited listener whose connections come from any address.
type rig struct {
	limited net.Listener
	backlog chan net.Conn
	closed  chan struct{}
}

// A caller is the server's end of one connection.
type caller struct {
	net.Conn
	far      net.Conn
	source   byte
	accepted net.Conn
}

func (c *caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, c.source)} }

func (c *caller) isOpen() bool { return c.far.SetDeadline(time.Time{}) == nil }

func (r *rig) Addr() net.Addr { return new(net.TCPAddr) }

func (r *rig) Close() error {
	close(r.closed)
	return nil
}

func (r *rig) Accept() (net.Conn, error) {
	select {
	case c := <-r.backlog:
		return c, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

func withRig(t *testing.T, places int, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{backlog: make(chan net.Conn, 4096), closed: make(chan struct{})}
		r.limited = Limit(r, places, slog.New(slog.DiscardHandler))
		go func() {
			for c, err := r.limited.Accept(); err == nil; c, err = r.limited.Accept() {
				c.(*limitedConn).Conn.(*caller).accepted = c
			}
		}()
		test(t, r)
		select {
		case <-r.closed:
		default:
			r.limited.Close()
		}
	})
}

func (r *rig) call(source byte) *caller {
	near, far := net.Pipe()
	c := &caller{Conn: near, far: far, source: source}
	r.backlog <- c
	synctest.Wait()
	return c
}

func (r *rig) callTrusted(source byte) *caller {
	c := r.call(source)
	Trust(c.accepted.LocalAddr())
	return c
}

func TestAFloodOfStrangersClosesNoHandshakeOfAKnownSource(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		callers := []*caller{r.callTrusted(1)}
		for i := range 2000 {
			if r.call(byte(2 + i%250)); i%25 == 24 {
				callers = append(callers, r.call(1))
			}
		}
		for i, c := range callers {
			if c.accepted == nil || !c.isOpen() {
				t.Fatalf("connection %d was closed, or kept waiting", i)
			}
		}
	})
}

func TestANewSourceTakesThePlaceOfOneOfACrowd(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		var callers []*caller
		for i := range 2000 {
			if r.call(byte(i % 10)); i%100 == 99 {
				callers = append(callers, r.call(byte(100+i/100)))
			}
		}
		for i, c := range callers {
			if c.accepted == nil || !c.isOpen() {
				t.Fatalf("connection %d was closed, or kept waiting", i)
			}
		}
	})
}

// The strangers have more addresses than there are places, so none has several at once.
func TestANewSourceTakesThePlaceOfOneThatHasFailed(t *testing.T) {
	withRig(t, 100, func(t *testing.T, r *rig) {
		for range 3 {
			time.Sleep(grace)
			for i := range 200 {
				r.call(byte(i))
			}
		}
		if c := r.call(255); c.accepted == nil || !c.isOpen() {
			t.Fatal("it was closed, or kept waiting")
		}
	})
}

// Behind a load balancer, all have one address.
func TestStrangersOfOneKnownSourceEachGetTheirGrace(t *testing.T) {
	withRig(t, 3, func(t *testing.T, r *rig) {
		trusted, first := r.callTrusted(1), r.call(1)
		time.Sleep(grace / 2)
		second, third := r.call(1), r.call(1)
		if !third.isOpen() || !first.isOpen() {
			t.Fatal("the third did not wait")
		}
		time.Sleep(grace / 2)
		if synctest.Wait(); third.accepted == nil || first.isOpen() || !second.isOpen() || !trusted.isOpen() {
			t.Fatal("the third did not take the place of the first")
		}
	})
}

func TestTrustedConnectionsKeepTheirPlaces(t *testing.T) {
	withRig(t, 2, func(t *testing.T, r *rig) {
		a, b := r.callTrusted(1), r.callTrusted(1)
		time.Sleep(time.Hour)
		if r.call(1).isOpen() || !a.isOpen() || !b.isOpen() {
			t.Fatal("a third was let in")
		}
		a.accepted.Close()
		stranger := r.call(2)
		if stranger.accepted == nil {
			t.Fatal("a place was not freed")
		}
		if r.limited.Close(); stranger.isOpen() || !b.isOpen() {
			t.Fatal("the listener should close its strangers, and only those")
		}
	})
}

func TestOnlySoMuchIsReadFromAStranger(t *testing.T) {
	withRig(t, 2, func(t *testing.T, r *rig) {
		c, buf := r.call(1), make([]byte, 2*maxStrangerBytes)
		go c.far.Write(make([]byte, len(buf)))
		n, _ := c.accepted.Read(buf)
		if _, err := c.accepted.Read(buf); n != maxStrangerBytes || !errors.Is(err, errTalkative) || c.isOpen() {
			t.Errorf("it read %d bytes, and then got %v", n, err)
		}
	})
}

func TestACrowdTakesTurns(t *testing.T) {
	withRig(t, 1000, func(t *testing.T, r *rig) {
		const n = 500
		working := make(chan *caller, n)
		for range n {
			c := r.call(1)
			go c.far.Write([]byte{0})
			go func() {
				if _, err := c.accepted.Read(make([]byte, 1)); err == nil {
					working <- c
				}
			}()
		}
		for range n {
			if synctest.Wait(); len(working) == 0 || len(working) > crowdIfUnknown+cap(r.limited.(*limited).turns) {
				t.Fatalf("%d are being worked on", len(working))
			}
			(<-working).accepted.Close()
		}
	})
}

func TestWaitingForATurnDoesNotUseUpTheGrace(t *testing.T) {
	const n = crowdIfKnown + 200
	withRig(t, 1+n, func(t *testing.T, r *rig) {
		r.callTrusted(1)
		slowly := 2 * grace * time.Duration(cap(r.limited.(*limited).turns)) / 200
		var callers []*caller
		for range n {
			c := r.call(1)
			callers = append(callers, c)
			go c.far.Write([]byte{0})
			go func() {
				if _, err := c.accepted.Read(make([]byte, 1)); err == nil {
					time.Sleep(slowly)
					c.accepted.Write(nil)
				}
			}()
			go c.far.Read(nil)
		}
		time.Sleep(3 * grace / 2)
		if r.call(1); !callers[0].isOpen() {
			t.Error("a stranger was closed while the queue for turns was over a second long")
		}
		for _, c := range callers {
			c.accepted.Close()
		}
		time.Sleep(time.Minute)
	})
}
