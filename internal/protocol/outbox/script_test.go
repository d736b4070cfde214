package outbox_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// TestScripts runs the outbox of node 1, and prints each packet that leaves it. Commands concern node 2, which is 40 ms
// away, unless they have to=NODE. Calls are numbered from 1.
//
//	advance DURATION | flush
//	link [thin|near] [capacity=BYTES] | queued LANE BYTES    say what the network reports
//	send LANE [size=BYTES] [paced] [slack=DURATION] | await LANE NAME | resume | lane LANE | ack-lane | due
//	notice LANE                                          send a message that is in no hurry
//	call read|scan|write|inspect [size=BYTES] [count=N] | cancel ID | cancel-unsent ID
//	chase ID due=DURATION                                the time is counted from the call
//	reply ID | pending ID | marker | echo                receive those; echo returns the last marker that was sent
//	answer size=BYTES                                    reply to a request of node 2
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) {
		s := new(script)
		s.clock.Advance(clock.Instant(time.Hour), time.Time{})
		s.out = outbox.New(outbox.Config{
			Self: 1, Clock: &s.clock, Network: s, Links: s, Gate: admission.New(&s.clock, new(knobs.Default())).Gate(),
			Header: func() wire.Packet { return wire.Packet{} },
		})
		return s.run
	})
}

type script struct {
	command  envtest.Command
	clock    clock.Clock
	out      *outbox.Outbox
	thin     bool
	near     bool
	capacity int
	queued   [wire.Lanes]int
	madeAt   []clock.Instant // of each call
	marker   wire.Marker
}

func (s *script) Full(plan.NodeID) bool                    { return s.thin }
func (s *script) Capacity(plan.NodeID) float64             { return float64(s.capacity) }
func (s *script) Queued(_ plan.NodeID, lane wire.Lane) int { return s.queued[lane] }

func (s *script) RTT(plan.NodeID) time.Duration {
	if s.near {
		return time.Millisecond
	}
	return 40 * time.Millisecond
}

func (s *script) Send(to plan.NodeID, lane wire.Lane, packet *wire.Packet) {
	s.command.Printf("to %d on %s: %s", to, envtest.LaneNames[lane], s.describe(packet.Messages))
}

func (s *script) describe(messages []wire.Message) string {
	var parts []string
	var first uint64 // of a run of requests
	for i, message := range messages {
		part := strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T", message), "*wire."))
		switch m := message.(type) {
		case *wire.Request:
			if previous, ok := messages[max(i-1, 0)].(*wire.Request); ok && previous.ID == m.ID-1 {
				parts, part = parts[:len(parts)-1], fmt.Sprintf("requests %d-%d", first, m.ID)
			} else {
				first, part = m.ID, fmt.Sprint("request ", m.ID)
			}
		case *wire.Withdraw:
			part = fmt.Sprint("withdraw ", m.ID)
		case *wire.Marker:
			if s.marker = *m; m.Returned {
				part = "marker's echo"
			}
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", ")
}

func (s *script) run(c envtest.Command) {
	s.command = c
	to, size := c.Option("to", "2").Node(), c.Option("size", "").Int()
	lane := func() wire.Lane { return wire.Lane(c.Arg(0).Among(envtest.LaneNames...)) }
	switch c.Name {
	case "advance":
		s.clock.Advance(s.clock.Now().Add(c.Arg(0).Duration()), time.Time{})
	case "flush":
		s.flush(c)
	case "link":
		s.thin, s.near, s.capacity = c.Has("thin"), c.Has("near"), c.Option("capacity", "").Int()
	case "queued":
		s.queued[lane()] = c.Arg(1).Int()
	case "send":
		s.out.Post([]wire.Envelope{{To: to, Lane: lane(), Message: &wire.Chunk{}, Size: size, Paced: c.Has("paced"), Slack: c.Option("slack", "0s").Duration()}})
	case "reserve":
		s.out.Reserve(to, lane(), size)
	case "end-reservations":
		s.out.EndReservations()
	case "notice":
		s.out.Post([]wire.Envelope{{To: to, Lane: lane(), Message: &wire.Notice{}, Slack: wire.RideWithin}})
	case "await":
		s.out.Await(to, lane(), c.Arg(1).Text)
	case "resume":
		for grant := range s.out.Resume {
			c.Printf("%s sends %dK", grant.Waiter, size>>10)
			s.out.SendLimited(grant.To, grant.Lane, &wire.Chunk{}, size)
		}
	case "lane":
		c.Printf("room=%dK share=%dK slow=%v", s.out.Room(to, lane())>>10, s.out.Share(to, lane())>>10, s.out.Slow(to, lane()))
	case "due":
		if due := s.out.Due(); due != 0 {
			c.Printf("in %v", due.Sub(s.clock.Now()))
		}
	case "ack-lane":
		c.Printf("%s", envtest.LaneNames[s.out.AckLane(to)])
	case "answer":
		s.out.Reply(to, 1, wire.Reply{Answers: kv.Answers{{Records: []kv.Record{{Value: make([]byte, size)}}}}})
	case "call":
		for range c.Option("count", "1").Int() {
			s.madeAt = append(s.madeAt, s.clock.Now())
			s.out.Call(to, request(c, size), len(s.madeAt))
		}
	default:
		s.follow(c, c.Arg(0).Uint())
	}
}

// follow carries out the commands about a call that has been made.
func (s *script) follow(c envtest.Command, id uint64) {
	switch c.Name {
	case "cancel":
		s.out.Cancel(id)
	case "cancel-unsent":
		c.Printf("cancelled=%v", s.out.CancelUnsent(id))
	case "chase":
		due := s.madeAt[id-1].Add(c.Option("due", "").Duration())
		if foretold, overdue := s.out.IsOverdue(id, due), s.out.Chase(id, due); foretold == overdue {
			c.Printf("overdue=%v", overdue)
		}
		s.flush(c)
	case "reply":
		c.Printf("for call %v", s.out.Receive(2, &wire.Reply{ID: id}))
	case "pending":
		s.out.Receive(2, &wire.Pending{ID: id})
	case "marker":
		s.out.Receive(2, &wire.Marker{Lane: wire.Large})
	case "echo":
		s.marker.Returned = true
		s.out.Receive(2, &s.marker)
	default:
		c.Unknown()
	}
}

func (s *script) flush(c envtest.Command) {
	s.out.Flush()
	for _, message := range s.out.TakeLocal() {
		if reply, ok := message.(*wire.Reply); ok && reply.Disposition == wire.Busy {
			c.Printf("call %v is refused", s.out.Receive(1, reply))
		} else {
			c.Printf("to itself: %s", s.describe([]wire.Message{message}))
		}
	}
}

func request(c envtest.Command, size int) wire.Request {
	key := keys.Point(keys.Users.Start + "a")
	do := func(op kv.Op) *kv.Txn { return &kv.Txn{Then: []kv.Op{op}} }
	return wire.Request{Body: []wire.Body{
		&wire.Read{Txn: do(kv.Op{Kind: kv.OpRange, Span: key})},
		&wire.Read{Txn: do(kv.Op{Kind: kv.OpRange, Span: keys.Users})},
		&wire.Propose{Request: &group.Write{Txn: do(kv.Op{Kind: kv.OpPut, Span: key, Value: make([]byte, size)})}},
		&wire.Inspect{},
	}[c.Arg(0).Among("read", "scan", "write", "inspect")]}
}
