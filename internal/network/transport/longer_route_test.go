package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A route delays the bytes of its connections each way, and has no limit on their rate.
type route struct{ delay atomic.Int64 }

// listen returns an address whose connections take the route to another.
func (r *route) listen(t *testing.T, to string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			go r.carry(near, far)
			go r.carry(far, near)
		}
	}()
	return listener.Addr().String()
}

func (r *route) carry(from, to net.Conn) {
	type segment struct {
		data []byte
		due  time.Time
	}
	onTheWay := make(chan segment, 1<<12)
	defer close(onTheWay)
	go func() {
		defer to.Close()
		for s := range onTheWay {
			time.Sleep(time.Until(s.due))
			to.Write(s.data)
		}
	}()
	for {
		data := make([]byte, 16<<10)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		onTheWay <- segment{data[:n], time.Now().Add(time.Duration(r.delay.Load()))}
	}
}

// The added delay looks like a queue, to entries and heartbeats alike. See journal/bug-longer-route-throttles.md.
func TestALongerRouteDoesNotThrottleAConnection(t *testing.T) {
	const rate = 2_000_000
	var r route
	r.delay.Store(int64(30 * ms))
	from, to := startBlank(t, 1, ""), startBlank(t, 2, "", new(probe).attach)
	from.member.Site, to.member.Site = "near", "far"
	to.member.Peer = r.listen(t, to.member.Peer)
	introduce(from, to)
	go offer(t.Context(), 1e3, 100, func(_ int, packet *wire.Packet) { from.Send(2, wire.Control, packet) })
	eventually(t, "heartbeats are acknowledged", func() bool { return len(from.Stats()) > 0 && from.Stats()[0].BaseRTT > 0 })
	go offer(t.Context(), rate, 10_000, func(_ int, packet *wire.Packet) { from.Send(2, wire.Log, packet) })
	eventually(t, "entries arrive", func() bool { return to.lane(1, wire.Log).Received > rate/2 })

	r.delay.Store(int64(280 * ms))
	time.Sleep(3 * time.Second) // for the sender to react
	before := to.lane(1, wire.Log).Received
	eventually(t, "three seconds' entries arrive", func() bool { return to.lane(1, wire.Log).Received > before+3*rate })
}
