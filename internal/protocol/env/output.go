package env

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// An Output is what one replica has asked of its node since the host last drained it. The host does that after
// each call into the replica, or after several if they have asked only for messages, syncs and wake-ups. The zero value is empty.
type Output struct {
	// Messages are to be sent in this order.
	Messages []wire.Envelope
	// Waits are the lanes on which the replica has more to send. The host calls Resume once for each, when the
	// lane has room.
	Waits []Lane
	// Sync, if not zero, is to be passed to Synced once all of the log's changes so far are durable.
	Sync Ticket
	// Urgent says that somebody is waiting for that. Otherwise it may begin SyncSlack after the last sync did.
	Urgent bool

	Watched   []plan.NodeID // the peers with which the node should exchange heartbeats
	Evictions []plan.Reader // the readers whose sessions the node should have ended
	Released  plan.Epoch    // this node's reader, if added up to this epoch, must stop for good
	Snapshots []plan.NodeID // the followers that cannot catch up from the log; repeated at each tick
	Returned  []plan.NodeID // the voters that are away and alive, whose stays should be ended; repeated likewise
	Events    []event.Event

	// LeaderChanged says that the term has changed, or the node to which requests should go.
	LeaderChanged bool
	// Wake asks for a flush in this iteration, and a tick soon.
	Wake bool
	// Err stops the node. Nothing else in this Output, or in the log, may then be sent or persisted.
	Err error

	tickets Ticket // the last one issued
}

// A Lane is one of the connections to one peer.
type Lane struct {
	To   plan.NodeID
	Lane wire.Lane
}

// A Ticket names a point in a replica's log writes. Tickets rise, and become durable in order.
type Ticket uint64

// SyncSlack is the least time from the start of one sync to that of the next, unless that is urgent. A sync costs the
// processor as much as applying twenty writes, whatever it holds. See journal/slack.md.
const SyncSlack = 8 * time.Millisecond

// Send queues a small message.
func (o *Output) Send(to plan.NodeID, lane wire.Lane, m wire.Message) {
	o.Messages = append(o.Messages, wire.Envelope{To: to, Lane: lane, Message: m})
}

// Unhurry lets the small messages that have been queued wait to share a packet, except for the first few.
func (o *Output) Unhurry(except int) {
	for i := except; i < len(o.Messages); i++ {
		o.Messages[i].Slack = wire.RideWithin
	}
}

// SendPaced queues a message with about size bytes of log entries. The lane must have room.
func (o *Output) SendPaced(to plan.NodeID, lane wire.Lane, m wire.Message, size int) {
	o.Messages = append(o.Messages, wire.Envelope{To: to, Lane: lane, Message: m, Size: size, Paced: true})
}

// HasRoom reports whether SendPaced may be called, counting what is still in this Output against the lane.
func (o *Output) HasRoom(lanes Lanes, to plan.NodeID, lane wire.Lane) bool {
	room := lanes.Room(to, lane)
	for i := range o.Messages {
		if m := &o.Messages[i]; m.Paced && m.To == to && m.Lane == lane {
			room -= m.Size
		}
	}
	return room > 0
}

// AwaitRoom asks to be resumed when a lane has room.
func (o *Output) AwaitRoom(to plan.NodeID, lane wire.Lane) { o.Waits = append(o.Waits, Lane{to, lane}) }

// AwaitSync asks for the log to be synced. What has been written to it so far is durable once Synced is called with
// the ticket that is returned, or with a later one.
func (o *Output) AwaitSync() Ticket {
	o.Urgent = true
	return o.AwaitAnySync()
}

// AwaitAnySync is AwaitSync for a sync that is not urgent.
func (o *Output) AwaitAnySync() Ticket {
	o.tickets++
	o.Sync = o.tickets
	return o.Sync
}

// Watch asks for heartbeats to be exchanged with a peer.
func (o *Output) Watch(id plan.NodeID) { o.Watched = append(o.Watched, id) }

// Evict asks for a reader's session to be ended. It must be repeated until that has happened.
func (o *Output) Evict(reader plan.Reader) { o.Evictions = append(o.Evictions, reader) }

// Report records an event, for the host to log and count. The host fills in its Group.
func (o *Output) Report(e event.Event) { o.Events = append(o.Events, e) }

// Empty reports whether nothing has been asked for since the last Reset.
func (o *Output) Empty() bool {
	return len(o.Messages)+len(o.Waits)+len(o.Watched)+len(o.Evictions)+len(o.Snapshots)+len(o.Returned)+len(o.Events) == 0 &&
		o.Sync == 0 && o.Released == 0 && !o.LeaderChanged && !o.Wake
}

// Reset empties the Output, and keeps its memory. An error stays.
func (o *Output) Reset() {
	clear(o.Messages)
	o.Messages, o.Waits, o.Watched = o.Messages[:0], o.Waits[:0], o.Watched[:0]
	o.Evictions, o.Snapshots, o.Events = o.Evictions[:0], o.Snapshots[:0], o.Events[:0]
	o.Returned = o.Returned[:0]
	o.Sync, o.Released, o.Urgent, o.LeaderChanged, o.Wake = 0, 0, false, false, false
}
