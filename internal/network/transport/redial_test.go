package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// A countingListener counts the connections that it accepts, which it begins to do once open is closed.
type countingListener struct {
	net.Listener
	open     chan struct{}
	accepted atomic.Int64
}

func (l *countingListener) attach(c *Config) { l.Listener, c.Listener = c.Listener, l }

func (l *countingListener) Accept() (net.Conn, error) {
	<-l.open
	c, err := l.Listener.Accept()
	l.accepted.Add(1)
	return c, err
}

// keepSending gives a lane something to send for a while.
func keepSending(from, to *testNode, d time.Duration) {
	for until := now() + d; now() < until; time.Sleep(20 * ms) {
		from.Send(to.member.ID, wire.Client, numbered(1, 0))
	}
}

func TestAHealedCutCostsALaneFewConnections(t *testing.T) {
	t.Parallel()
	network, listener := startNetwork(t, topology.Uniform(20*ms, "east", "west")), &countingListener{open: make(chan struct{})}
	close(listener.open)
	a, b := startIn(t, network, "east", 1), startIn(t, network, "west", 2, listener.attach)
	introduce(a, b)
	a.peer(2).base.observe(now(), 20*ms)

	network.Cut([]string{"east"}, []string{"west"})
	keepSending(a, b, firstHedge+briefDial)
	network.Heal()
	sendUntilHeard(t, a, b, wire.Client, 2)
	if got := listener.accepted.Load(); got > 4 {
		t.Errorf("%d connections were opened", got)
	}
}

func TestAPausedPeerIsSeldomDialledAgain(t *testing.T) {
	t.Parallel()
	listener := &countingListener{open: make(chan struct{})}
	a, b := startBlank(t, 1, ""), startBlank(t, 2, "", listener.attach)
	introduce(a, b)

	began := now()
	keepSending(a, b, firstHedge+briefDial)
	close(listener.open)
	sendUntilHeard(t, a, b, wire.Client, 2)
	time.Sleep(hedgeEvery) // for the rest of the backlog
	if got, took := listener.accepted.Load(), now()-began; got > 2+int64(took/firstHedge) {
		t.Errorf("%d connections were opened in %v", got, took)
	}
}
