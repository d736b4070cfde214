package transport

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A losingProxy never answers an attempt that is made while it is cut, as when a network drops the first packet.
type losingProxy struct {
	healed atomic.Bool
	lost   atomic.Int64
}

func (p *losingProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	client, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer client.Close()
	if !p.healed.Load() {
		p.lost.Add(1)
		io.Copy(io.Discard, client)
		return
	}
	server, err := net.Dial("tcp", r.Host)
	if err != nil {
		return
	}
	defer server.Close()
	io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	go io.Copy(client, server)
	io.Copy(server, client)
}

// cutOffFrom starts a node with so many peers behind a losingProxy. The function gives each lane a packet, and returns
// how many have no connection.
func cutOffFrom(t *testing.T, peers int) (proxy *losingProxy, send func() (unconnected int)) {
	proxy = new(losingProxy)
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	a := startBlank(t, 1, "", func(c *Config) { c.Proxy = server.Listener.Addr().String() })
	a.member.Site = "there"
	nodes := []*testNode{a}
	for i := range peers {
		nodes = append(nodes, startBlank(t, plan.NodeID(2+i), "", func(c *Config) {
			c.Deliver = func(plan.NodeID, wire.Lane, []*wire.Packet) {}
		}))
	}
	introduce(nodes...)
	return proxy, func() (unconnected int) {
		time.Sleep(50 * ms)
		for _, n := range nodes[1:] {
			for _, l := range a.peer(n.member.ID).links {
				if l.send(numbered(1, 0)); l.sent.Load() == 0 {
					unconnected++
				}
			}
		}
		return unconnected
	}
}

func TestManyUnansweredLanesDialNoMoreOftenThanAFew(t *testing.T) {
	t.Parallel()
	proxy, send := cutOffFrom(t, 14)
	began := now()
	lanes := int64(send())
	eventually(t, "the lanes dial again", func() bool {
		send()
		return proxy.lost.Load() > lanes && now()-began > 2*firstHedge
	})
	if again, took := proxy.lost.Load()-lanes, now()-began; again > int64(25*took.Seconds())+lanes*int64(took/patientDial) {
		t.Errorf("%d lanes dialled %d more times in %v", lanes, again, took)
	}
}

func TestLanesDoNotAwaitTheirTurnsOnceACutHasHealed(t *testing.T) {
	proxy, send := cutOffFrom(t, 40)
	lanes := send()
	eventually(t, "the lanes dial again", func() bool { return proxy.lost.Load() > int64(send()) })
	proxy.healed.Store(true)
	began := now()
	eventually(t, "every lane is connected", func() bool { return send() == 0 })
	if took := now() - began; took > time.Duration(lanes)*turnEvery*2/3 {
		t.Errorf("%d lanes took %v to connect", lanes, took)
	}
}

func TestALaneWhoseHandshakeIsSlowDoesNotKeepDialling(t *testing.T) {
	t.Parallel()
	listener := &countingListener{open: make(chan struct{})}
	a, b := startBlank(t, 1, ""), startBlank(t, 2, "", listener.attach)
	introduce(a, b)

	keepSending(a, b, 4*firstHedge)
	close(listener.open)
	sendUntilHeard(t, a, b, wire.Client, 2)
	time.Sleep(hedgeEvery) // for the rest of the backlog
	if got := listener.accepted.Load(); got > 2 {
		t.Errorf("%d connections were opened", got)
	}
}
