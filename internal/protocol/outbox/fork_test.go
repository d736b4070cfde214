package outbox_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// An overlap runs each task of a fork while the one before is in the middle of its Send, and counts the messages sent.
type overlap struct {
	script
	tasks []func()
	sent  int
	sizes []int // the messages of each packet
}

func (*overlap) Spread() bool { return true }

func (o *overlap) Fork(tasks, _ int, run func(int)) {
	for i := range tasks {
		o.tasks = append(o.tasks, func() { run(i) })
	}
	o.runRest()
}

func (o *overlap) runRest() {
	for len(o.tasks) > 0 {
		task := o.tasks[0]
		o.tasks = o.tasks[1:]
		task()
	}
}

func (o *overlap) Send(_ plan.NodeID, _ wire.Lane, packet *wire.Packet) {
	o.sent, o.sizes = o.sent+len(packet.Messages), append(o.sizes, len(packet.Messages))
	o.runRest()
}

func TestALaneThatHasSentAPacketEarlyIsFlushedByOneThread(t *testing.T) {
	o := new(overlap)
	out := outbox.New(outbox.Config{Self: 1, Clock: &o.clock, Network: o, Links: o, Threads: o, Header: func() wire.Packet { return wire.Packet{} }})
	out.SendLarge(2, wire.Log, new(wire.Chunk), 2<<20)
	out.Send(2, wire.Log, new(wire.Chunk))
	if out.Flush(); o.sent != 2 {
		t.Errorf("2 messages were sent as %d", o.sent)
	}
}

func TestABusyNodeEncodesItsSmallPacketsOnlyWhenItFlushes(t *testing.T) {
	o := new(overlap)
	out := outbox.New(outbox.Config{Self: 1, Clock: &o.clock, Network: o, Links: o, Threads: o, Header: func() wire.Packet { return wire.Packet{} }})
	for range 2 {
		o.sizes = nil
		for range 9 {
			out.SendLarge(2, wire.Client, new(wire.Reply), 10<<10)
		}
		if len(o.sizes) > 0 {
			t.Fatalf("packets of %v messages were encoded on the loop", o.sizes)
		}
		if out.Flush(); !slices.Equal(o.sizes, []int{4, 4, 1}) {
			t.Errorf("the packets have %v messages", o.sizes)
		}
	}
}
