// Package wire is the messages that nodes send each other.
//
// Any message may be lost, delayed or overtaken. None is modified once sent.
package wire

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A Lane is a separate queue and connection between two nodes, so that urgent messages never wait
// behind large ones.
type Lane uint8

// The lanes, most urgent first.
const (
	Control Lane = iota // heartbeats and elections
	Client              // requests, replies and acknowledgements
	Log                 // entries, which clients wait for
	Bulk                // entries and snapshots for replicas in the background; yields to the others
	Large               // other snapshots, large replies, and the large requests that would hold up all else on Client
	Lanes   = 5
)

// A Message is one of the types of this package, or one that has been registered.
type Message interface{ codec.Value }

// A Packet is all that one node had for another on one lane in one iteration.
type Packet struct {
	Boot      Boot
	SyncCount uint64      // how many times the sender has synced its log, in all its boots
	Reading   kv.Revision // of the sender's clock
	Pledge    Pledge      // zero if it makes none
	Detour    *Detour     // nil if it goes directly
	Hop       Hop
	Messages  []Message
}

// A Pledge is the sender's promise that its reads wait for a revision to be closed: see package pledge.
type Pledge struct {
	// Revision, and the sender's wall clock when it pledged that, are counted from the packet's Reading. Both are mostly zero.
	Revision, Wall kv.Revision
	Error          kv.Revision // the most by which that clock may differ from another's; above zero
}

// A Hop is a packet's way from the last node to the next, by which the capacity of links is learned.
type Hop struct {
	Lane Lane
	Sent int64 // milliseconds on the last node's monotonic clock
	// Excused is how many milliseconds of delay may be a wait for a retransmission, and so no sign of
	// a full link. The network sets it, on a path that loses packets without being congested.
	Excused uint32
	Size    int // in bytes. It is not encoded: the network sets it on sending, and on receiving
}

// A Detour is a packet's way through a third node, which passes it on unchanged.
type Detour struct {
	From, Via, To plan.NodeID
	Lane          Lane
	Searching     bool // this is one of several ways tried, and not the one that the sender uses
}

// Code implements codec.Value.
func (d *Detour) Code(c *codec.Coder) {
	codec.Uint(c, 1, &d.From)
	codec.Uint(c, 2, &d.Via)
	codec.Uint(c, 3, &d.To)
	codec.Uint(c, 4, &d.Lane)
	codec.Bool(c, 5, &d.Searching)
	c.Require(d.Lane < Lanes && d.Via != d.To)
}

// A Boot is one run of a node's process.
type Boot struct {
	Nonce uint32
	Start uint64 // the sync counter that it found on its disk
}

// usualMessages is enough for nearly every packet.
const usualMessages = 8

// Code implements codec.Value.
func (p *Packet) Code(c *codec.Coder) {
	codec.Uint(c, 1, &p.Boot.Nonce)
	codec.Uint(c, 2, &p.Boot.Start)
	codec.Uint(c, 3, &p.SyncCount)
	codec.Int(c, 4, &p.Reading)
	codec.Optional(c, 6, &p.Detour)
	codec.Uint(c, 7, &p.Hop.Lane)
	codec.Int(c, 8, &p.Hop.Sent)
	codec.Uint(c, 9, &p.Hop.Excused)
	c.Require(p.Hop.Lane < Lanes)
	if c.Decoding() && p.Messages == nil {
		p.Messages = make([]Message, 0, usualMessages)
	}
	messages.List(c, 10, &p.Messages)
	codec.Int(c, 11, &p.Pledge.Revision)
	codec.Int(c, 12, &p.Pledge.Wall)
	codec.Int(c, 13, &p.Pledge.Error)
	if c.Decoding() {
		p.Messages = slices.DeleteFunc(p.Messages, isUnknownRequest)
	}
}

func isUnknownRequest(m Message) bool {
	request, ok := m.(*Request)
	return ok && request.Body == nil
}

// Register lets packets carry the messages of a package that this one must not import. It is called only from init.
// Package advice has the numbers 7, 22 to 24, 30, 31, 36 and 75.
func Register(examples map[codec.Number]Message) { messages.Add(examples) }

// messages codes any message. One of a later release is dropped, as any message may be.
var messages = codec.NewUnion(map[codec.Number]Message{
	1:  &Request{},
	2:  &Reply{},
	3:  &Raft{},
	4:  &Notice{},
	5:  &DirectAck{},
	6:  &Heartbeat{},
	8:  &Relay{},
	9:  &Relayed{},
	10: &Chunk{},
	11: &Receipt{},
	12: &Marker{},
	13: &Pending{},
	14: &RollbackNotice{},
	15: &Membership{},
	16: &Locate{},
	17: &Located{},
	18: &Handover{},
	19: &Release{},
	20: &Missing{},
	21: &Offer{},
	25: &DelegateSnapshot{},
	26: &LogQuery{},
	27: &LogReport{},
	28: &Withdraw{},
	29: &Checksum{},
	32: &TransferQuery{},
	33: &Closings{},
	34: &Depose{},
	35: &Deposed{},
	40: &Carry{},
	41: &Carried{},

	60: &MemberQuery{},
	61: &MemberReport{},

	70: &HealthProbe{},
	71: &HealthReport{},

	90: &FeedOrders{},
	91: &FeedUpdates{},
	// 37 to 39 are retired.
})
