//go:build unix

package transport

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const fanOut = 14

// BenchmarkSend has one loop send packets of 500 bytes to 14 peers in turn.
func BenchmarkSend(b *testing.B) {
	measureCost(b, func(b *testing.B, p *probe) func(int, *wire.Packet) {
		from := startFan(b, p)
		return func(i int, packet *wire.Packet) { from.Send(plan.NodeID(2+i%fanOut), wire.Client, packet) }
	})
}

func startFan(b *testing.B, p *probe) *testNode {
	var nodes []*testNode
	for id := range plan.NodeID(1 + fanOut) {
		nodes = append(nodes, startBlank(b, id+1, "", p.attach))
	}
	introduce(nodes...)
	return nodes[0]
}

// measureCost reports, for each packet, the CPU of both ends, the time taken from the caller, and the delay.
func measureCost(b *testing.B, start func(*testing.B, *probe) func(int, *wire.Packet)) {
	for _, rate := range []float64{10_000, 50_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			p := new(probe)
			send := start(b, p)
			var packets, inCaller, cpu time.Duration
			for _, d := range []time.Duration{time.Second / 2, 2 * time.Second} { // the first warms up
				packets, inCaller, cpu = 0, 0, cpuTime()
				p.take(wire.Client)
				ctx, cancel := context.WithTimeout(b.Context(), d)
				offer(ctx, rate*500, 500, func(i int, packet *wire.Packet) {
					send(i, packet)
					packets++
					inCaller += now() - time.Duration(packet.Reading)
				})
				cancel()
			}
			b.ReportMetric(float64((cpuTime()-cpu)/packets), "cpu-ns/packet")
			b.ReportMetric(float64(inCaller/packets), "caller-ns/packet")
			p50, p99 := p.take(wire.Client)
			b.ReportMetric(float64(p50.Microseconds()), "p50-µs")
			b.ReportMetric(float64(p99.Microseconds()), "p99-µs")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
