package sim

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file makes a node's work take time, in the scenarios that ask for that. An iteration of the loop then
// has two halves, taking in its inputs and Flush, and after each the node does nothing until the work in it
// has been paid for.

// What each piece of work costs the loop of a node with a core to itself.
const (
	requestCost = 5 * time.Microsecond // for a client's request
	messageCost = 2 * time.Microsecond // for a message, sent or received
	entryCost   = 4 * time.Microsecond // for an entry applied
	keyCost     = 2 * time.Microsecond // for each key that a request names, or that an entry writes
	kiBCost     = time.Microsecond     // for a KiB sent, received or logged
)

// These are the values of package loop. It takes more requests if they only join the fair queue, which is not modelled.
const (
	requestsPerIteration = 256
)

// saturatedWait is the queueing delay of a loop that is only said to be saturated.
const saturatedWait = 10 * time.Millisecond

var packetsPerIteration = [wire.Lanes]int{wire.Control: 2048, wire.Client: 512, wire.Log: 128, wire.Bulk: 16, wire.Large: 2}

// A cpu is the work that a process has done, and the inputs that wait for it.
type cpu struct {
	owed      time.Duration // for the present half of an iteration
	busyUntil time.Duration
	worked    time.Duration // in all, until then
	reported  time.Duration // how much of that the host has been told of
	packets   [wire.Lanes][]func()
	requests  []queuedRequest

	taken  int           // packets since the last takeWait
	waited time.Duration // by them all
	delay  time.Duration // what that last returned
}

type queuedRequest struct {
	work  int // see admission.Work
	start func()
}

// costly reports whether work takes time.
func (p *process) costly() bool { return p.scenario.cpuCost > 0 }

// spend charges the process for some work.
func (p *process) spend(cost time.Duration) {
	p.cpu.owed += time.Duration(float64(cost) * p.scenario.cpuCost * p.machine.slowdown)
}

func packetCost(packet *wire.Packet, bytes int) time.Duration {
	return time.Duration(len(packet.Messages))*messageCost + bytesCost(bytes)
}

func bytesCost(bytes int) time.Duration { return time.Duration(bytes) * kiBCost >> 10 }

// pay ends a half of an iteration, and reports whether that will take any time.
func (p *process) pay() bool {
	p.cpu.busyUntil, p.cpu.worked, p.cpu.owed = p.now+p.cpu.owed, p.cpu.worked+p.cpu.owed, 0
	return p.cpu.busyUntil > p.now
}

// regainSpeed ends a machine's slowdown. What is left of the work in hand is then done at full speed too.
func (m *machine) regainSpeed() {
	if p := m.process; p != nil && p.cpu.busyUntil > p.now {
		left := p.cpu.busyUntil - p.now
		saved := left - time.Duration(float64(left)/m.slowdown)
		p.cpu.busyUntil, p.cpu.worked = p.cpu.busyUntil-saved, p.cpu.worked-saved
	}
	m.slowdown = 1
}

// workedSince returns how long the process has been at work since it last asked.
func (p *process) workedSince() time.Duration {
	worked := p.cpu.worked - max(p.cpu.busyUntil-p.now, 0) - p.cpu.reported
	p.cpu.reported += worked
	return worked
}

// takeWait returns the mean wait of the packets that have been taken since the last call. The real loop reports only
// between iterations, so if one has lasted all that time, the last figure stands.
func (c *cpu) takeWait() time.Duration {
	if c.taken > 0 {
		c.delay = c.waited / time.Duration(c.taken)
	}
	c.taken, c.waited = 0, 0
	return c.delay
}

// deliver has an iteration call f, which takes in a packet.
func (p *process) deliver(lane wire.Lane, f func()) {
	if !p.costly() {
		p.input(f)
		return
	}
	arrived := p.now
	p.cpu.packets[lane] = append(p.cpu.packets[lane], func() {
		p.cpu.taken++
		p.cpu.waited += p.now - arrived
		f()
	})
	p.wake()
}

// enqueue has an iteration start a client's transaction, which has already waited for some time.
func (p *process) enqueue(t *kv.Txn, waited time.Duration, begins func(), done func(kv.Result, error)) {
	if !p.costly() {
		p.input(func() {
			begins()
			p.submitSoon(t, waited, done)
		})
		return
	}
	if len(p.cpu.requests) >= admission.MaxLoopQueue {
		done(kv.Result{}, kv.ErrOverloaded)
		return
	}
	since := p.now - waited
	p.cpu.requests = append(p.cpu.requests, queuedRequest{admission.Work(len(t.Then)), func() {
		p.spend(requestCost + time.Duration(len(t.Then))*keyCost)
		begins()
		p.submitSoon(t, p.now-since, done)
	}})
	p.wake()
}

// ration adds to an iteration's inputs as many packets and requests as the real loop would take.
func (c *cpu) ration(inputs []func()) []func() {
	take := func(queue *[]func(), most int) {
		n := min(len(*queue), most)
		inputs = append(inputs, (*queue)[:n]...)
		clear((*queue)[:n])
		*queue = (*queue)[n:]
	}
	for lane := range c.packets {
		take(&c.packets[lane], packetsPerIteration[lane])
	}
	for work := 0; work < requestsPerIteration && len(c.requests) > 0; c.requests = c.requests[1:] {
		inputs, work = append(inputs, c.requests[0].start), work+c.requests[0].work
		c.requests[0] = queuedRequest{}
	}
	return inputs
}

// waiting counts the packets and requests that no iteration has taken yet.
func (c *cpu) waiting() int {
	n := len(c.requests)
	for _, queue := range c.packets {
		n += len(queue)
	}
	return n
}
