package transport

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A deepLink carries all connections to one address through one queue, first come, first served.
type deepLink struct {
	rate         float64 // bytes a second
	depth, delay time.Duration

	mu   sync.Mutex
	free time.Time // when all that is queued will have left
}

// listen returns an address whose connections go through the link to another.
func (d *deepLink) listen(t testing.TB, to string) string {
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
			go func() {
				defer near.Close()
				io.Copy(near, far)
			}()
			go d.carry(near, far)
		}
	}()
	return listener.Addr().String()
}

func (d *deepLink) carry(near, far net.Conn) {
	type segment struct {
		data []byte
		due  time.Time
	}
	queue := make(chan segment, 1<<12)
	defer close(queue)
	go func() {
		defer far.Close()
		for s := range queue {
			time.Sleep(time.Until(s.due))
			far.Write(s.data)
		}
	}()
	for {
		data := make([]byte, 4<<10)
		n, err := near.Read(data)
		if err != nil {
			return
		}
		leaves := d.book(n)
		queue <- segment{data[:n], leaves.Add(d.delay)}
		time.Sleep(time.Until(leaves) - d.depth)
	}
}

func (d *deepLink) book(bytes int) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := time.Now(); d.free.Before(now) {
		d.free = now
	}
	d.free = d.free.Add(time.Duration(float64(bytes) / d.rate * float64(time.Second)))
	return d.free
}

// floodDeepLink has one node send another heartbeats, and more large entries than a deep link between them carries.
func floodDeepLink(t testing.TB, d *deepLink, p *probe) (from, to *testNode) {
	from, to = startBlank(t, 1, ""), startBlank(t, 2, "", p.attach)
	from.member.Site, to.member.Site = "near", "far"
	to.member.Peer = d.listen(t, to.member.Peer)
	introduce(from, to)
	go offer(t.Context(), 1e3, 100, func(_ int, packet *wire.Packet) { from.Send(2, wire.Control, packet) })
	eventually(t, "heartbeats are acknowledged", func() bool { return len(from.Stats()) > 0 && from.Stats()[0].BaseRTT > 0 })
	go offer(t.Context(), 2*d.rate, int(d.rate), func(_ int, packet *wire.Packet) {
		if from.Queued(2, wire.Log) < int(d.rate) {
			from.Send(2, wire.Log, packet)
		}
	})
	return from, to
}

func TestAConnectionThatFillsADeepBufferIsBoundedAndGoesOn(t *testing.T) {
	const rate = 500_000
	from, to := floodDeepLink(t, &deepLink{rate: rate, depth: time.Second, delay: 20 * ms}, new(probe))
	p := from.peer(2)
	eventually(t, "under half of the buffer is in flight", func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		log := p.links[wire.Log]
		return log.limited.Load() && log.flight.outstanding() < rate/2 && log.queue.bytes.Load() > 0
	})
	eventually(t, "the receiver acknowledges every read", func() bool { return to.peer(1).wantsAcksUntil.Load() > 0 })
	before := to.lane(1, wire.Log).Received
	eventually(t, "more entries arrive", func() bool { return to.lane(1, wire.Log).Received > before+rate })
}

// BenchmarkDeepBuffer floods a link of 1.25 MB/s and 40 ms, which has a buffer of a second, with entries of 1.25 MB.
func BenchmarkDeepBuffer(b *testing.B) {
	p := new(probe)
	_, to := floodDeepLink(b, &deepLink{rate: 1.25e6, depth: time.Second, delay: 40 * ms}, p)
	for range 4 {
		before := to.lane(1, wire.Log).Received
		time.Sleep(4 * time.Second)
		p50, p99 := p.take(wire.Control)
		b.Logf("%.2f MB/s; heartbeats take %v, p99 %v", float64(to.lane(1, wire.Log).Received-before)/4e6, p50.Round(ms), p99.Round(ms))
	}
}
