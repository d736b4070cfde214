package feed

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A subscriber sends a message at least every pingEvery, and ends a session that is silent for sourceTimeout,
	// unless heartbeats show the failure sooner. A source forgets one that is silent for subscriberTimeout.
	pingEvery         = 250 * time.Millisecond
	sourceTimeout     = 4 * time.Second
	subscriberTimeout = 10 * time.Second
	// resendAfter is how long an acknowledgement may take, besides two round trips.
	resendAfter = 200 * time.Millisecond
	// maxItems bounds the orders or updates in a message, and so the work of taking one in.
	maxItems = 512
	// A message of more than smallMessage bytes keeps out of the way of clients' requests.
	smallMessage = 32 << 10
)

// A session is one side of an exchange between two nodes, which delivers items once and in order, or ends. Each side
// has one message in flight, and sends it again until it is acknowledged. Items gather meanwhile.
type session[T interface{ Size() int }] struct {
	peer   plan.NodeID
	header wire.FeedHeader // with the Seq of the last message sent

	queue    []T // the first flying are in the message that is in flight
	bytes    int // of the queue
	flying   int
	inFlight bool
	ackDue   bool

	firstSentAt, sentAt clock.Instant // of the last message
	heardAt             clock.Instant
}

// sessionNames gives out names that no other boot of the node uses.
type sessionNames struct{ count uint32 }

func (n *sessionNames) next(node *env.Node) uint64 {
	n.count++
	return uint64(node.Peers.Boot().Nonce)<<32 | uint64(n.count)
}

func (s *session[T]) push(item T) {
	s.queue = append(s.queue, item)
	s.bytes += item.Size()
}

// accept takes in the header of a message of this session, and reports whether its items are the next.
func (s *session[T]) accept(h wire.FeedHeader, now clock.Instant) bool {
	if s.inFlight && h.Ack == s.header.Seq {
		for _, item := range s.queue[:s.flying] {
			s.bytes -= item.Size()
		}
		// The message may still be in use, so its part of the array is left as it is.
		s.queue, s.inFlight = append([]T(nil), s.queue[s.flying:]...), false
	}
	s.heardAt, s.ackDue = now, s.ackDue || h.Seq != 0
	if h.Seq != s.header.Ack+1 {
		return false
	}
	s.header.Ack = h.Seq
	return true
}

// transmit sends what is due. With ping, that is a message that must be acknowledged, even if there are no items.
func (s *session[T]) transmit(node *env.Node, out *outbox.Outbox, ping bool, wrap func(wire.FeedHeader, []T) wire.Message) {
	now := node.Clock.Now()
	switch {
	case !s.inFlight && (len(s.queue) > 0 || ping):
		s.header.Seq++
		s.inFlight, s.flying, s.firstSentAt = true, 0, now
		for room := node.Knobs.FeedPageBytes; s.flying < min(len(s.queue), maxItems) && room > 0; s.flying++ {
			room -= s.queue[s.flying].Size()
		}
	case s.inFlight && s.overdue(node):
	case s.ackDue:
		ack := s.header
		ack.Seq, s.ackDue = 0, false
		out.Send(s.peer, wire.Client, wrap(ack, nil))
		return
	default:
		return
	}
	items, size, lane := s.queue[:s.flying:s.flying], 0, wire.Client
	for _, item := range items {
		size += item.Size()
	}
	if size > smallMessage {
		lane = wire.Large
	}
	if s.sentAt = now; s.firstSentAt == now || lane == wire.Client || out.Queued(s.peer, lane) == 0 {
		out.SendLarge(s.peer, lane, wrap(s.header, items), size)
		s.ackDue = false
	}
}

// overdue reports whether the message in flight should be sent again. Each wait is twice the last.
func (s *session[T]) overdue(node *env.Node) bool {
	waited := node.Clock.Since(s.sentAt)
	return waited > resendAfter && waited > resendAfter+2*node.Peers.RTT(s.peer)+min(s.sentAt.Sub(s.firstSentAt), sourceTimeout)
}
