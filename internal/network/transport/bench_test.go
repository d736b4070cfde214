package transport

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// These benchmarks each run one scenario of a fixed length: use -benchtime 1x.

// A probe measures the packets that reach some nodes. Each carries the instant when it was sent.
type probe struct {
	mu     sync.Mutex
	delays [wire.Lanes][]time.Duration
}

func (p *probe) attach(c *Config) {
	c.Deliver = func(_ plan.NodeID, lane wire.Lane, packets []*wire.Packet) {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, packet := range packets {
			p.delays[lane] = append(p.delays[lane], now()-time.Duration(packet.Reading))
		}
	}
}

// take returns a lane's median and 99th percentile since it was last asked.
func (p *probe) take(lane wire.Lane) (p50, p99 time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delays := p.delays[lane]
	p.delays[lane] = nil
	if len(delays) == 0 {
		return 0, 0
	}
	slices.Sort(delays)
	return delays[len(delays)/2], delays[len(delays)*99/100]
}

// offer calls send with a packet of a size, at a rate in bytes a second, until ctx ends.
func offer(ctx context.Context, rate float64, size int, send func(i int, p *wire.Packet)) {
	packet, began := numbered(0, size), now()
	for i := 0; sleep(ctx, ms); {
		for ; float64(i*size) < rate*(now()-began).Seconds() && ctx.Err() == nil; i++ {
			packet.Reading = kv.Revision(now())
			send(i, packet)
		}
	}
}

func received(nodes []*testNode, lane wire.Lane) (bytes int64) {
	for _, n := range nodes {
		for _, peer := range n.Stats() {
			bytes += peer.Lanes[lane].Received
		}
	}
	return bytes
}

// BenchmarkOverfullLink offers 25 MB/s beside 5 MB/s of replies, over 36 pairs of nodes, into a link
// of 18.75 MB/s and 75 ms. On Log the flood does not yield, and on Bulk it does.
func BenchmarkOverfullLink(b *testing.B) {
	for _, name := range []string{"log", "bulk"} {
		b.Run(name, func(b *testing.B) {
			flood := map[string]wire.Lane{"log": wire.Log, "bulk": wire.Bulk}[name]
			sites := topology.Uniform(150*ms, "near", "far")
			sites.Mbit = map[string]float64{"far": 150}
			network, p := startNetwork(b, sites), new(probe)
			var nodes []*testNode
			for i, site := range append(slices.Repeat([]string{"far"}, 3), slices.Repeat([]string{"near"}, 12)...) {
				nodes = append(nodes, startIn(b, network, site, plan.NodeID(i+1), p.attach))
			}
			introduce(nodes...)
			stream := func(lane wire.Lane, rate float64) {
				go offer(b.Context(), rate, 2000, func(i int, packet *wire.Packet) {
					if from, to := nodes[3+i%12], plan.NodeID(1+i/12%3); from.Queued(to, lane) < 1<<20 {
						from.Send(to, lane, packet)
					}
				})
			}
			stream(wire.Client, 5e6)
			time.Sleep(time.Second)
			for period := range 5 {
				if period == 1 {
					stream(flood, 25e6)
				}
				p.take(wire.Client)
				before := received(nodes, flood)
				time.Sleep(4 * time.Second)
				p50, p99 := p.take(wire.Client)
				b.Logf("flood %.1f MB/s; replies take %v, p99 %v; %+v", float64(received(nodes, flood)-before)/4e6,
					p50.Round(1e5), p99.Round(1e5), nodes[3].lane(1, flood))
			}
		})
	}
}

// BenchmarkFreeLink sends all that Bulk will take over a round trip of 150 ms.
func BenchmarkFreeLink(b *testing.B) {
	network := startNetwork(b, topology.Uniform(150*ms, "east", "west"))
	from, to := startIn(b, network, "east", 1), startIn(b, network, "west", 2, new(probe).attach)
	introduce(from, to)
	go offer(b.Context(), 1e9, 256<<10, func(_ int, packet *wire.Packet) {
		if from.Queued(2, wire.Bulk) < 8<<20 {
			from.Send(2, wire.Bulk, packet)
		}
	})
	var rates []string
	for range 12 {
		before := to.lane(1, wire.Bulk).Received
		time.Sleep(time.Second)
		rates = append(rates, fmt.Sprintf("%.0f", float64(to.lane(1, wire.Bulk).Received-before)/1e6))
	}
	b.Log("MB/s in each second:", rates)
}

// BenchmarkHeal times the first packet to arrive after a cut of some seconds, with 75 ms each way.
func BenchmarkHeal(b *testing.B) {
	network := startNetwork(b, topology.Uniform(150*ms, "east", "west"))
	var heard atomic.Int64 // when the newest packet to arrive was sent
	from := startIn(b, network, "east", 1)
	introduce(from, startIn(b, network, "west", 2, func(c *Config) {
		c.Deliver = func(_ plan.NodeID, _ wire.Lane, p []*wire.Packet) { heard.Store(int64(p[len(p)-1].Reading)) }
	}))
	go offer(b.Context(), 1e4, 100, func(_ int, packet *wire.Packet) { from.Send(2, wire.Control, packet) })
	for _, cut := range []time.Duration{500 * ms, 2100 * ms, 4050 * ms} {
		time.Sleep(time.Second)
		network.Cut([]string{"east", "west"}, []string{"east", "west"})
		time.Sleep(cut)
		network.Heal()
		healed := now()
		eventually(b, "packets flow", func() bool { return time.Duration(heard.Load()) > healed })
		b.Logf("after a cut of %v: %v", cut, (now() - healed).Round(ms))
	}
}
