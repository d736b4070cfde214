// Package wire is the messages that nodes send each other.
//
// Any message may be lost, delayed or overtaken. None is modified once sent.
package wire

import (
	"reflect"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Version changes whenever the encoding of a message does.
const Version = 6

// A Lane is a separate queue and connection between two nodes, so that urgent messages never wait
// behind large ones.
type Lane uint8

// The lanes, most urgent first.
const (
	Control Lane = iota // heartbeats and elections
	Client              // requests, replies and acknowledgements
	Log                 // entries, which clients wait for
	Bulk                // entries for replicas in the background, and snapshots; yields to the others
	Large               // large replies, and the large requests that would hold up all else on Client
	Lanes   = 5
)

// A Message is one of the types of this package.
type Message interface{ codec.Value }

// A Packet is all that one node had for another on one lane in one turn.
type Packet struct {
	Boot      Boot
	SyncCount uint64      // how many times the sender has synced its log, in all its boots
	Reading   kv.Revision // of the sender's clock
	Newest    kv.Revision // the newest write that the sender knows of
	Detour    *Detour     // nil if it goes directly
	Hop       Hop
	Messages  []Message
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
	codec.Uint(c, &d.From)
	codec.Uint(c, &d.Via)
	codec.Uint(c, &d.To)
	codec.Uint(c, &d.Lane)
	codec.Bool(c, &d.Searching)
	c.Require(d.Lane < Lanes && d.Via != d.To)
}

// A Boot is one run of a node's process.
type Boot struct {
	Nonce uint32
	Start uint64 // the mark that it found on its disk
}

// Code implements codec.Value.
func (p *Packet) Code(c *codec.Coder) {
	codec.Uint(c, &p.Boot.Nonce)
	codec.Uint(c, &p.Boot.Start)
	codec.Uint(c, &p.SyncCount)
	codec.Int(c, &p.Reading)
	codec.Int(c, &p.Newest)
	codec.Optional(c, &p.Detour)
	codec.Uint(c, &p.Hop.Lane)
	codec.Int(c, &p.Hop.Sent)
	codec.Uint(c, &p.Hop.Excused)
	c.Require(p.Hop.Lane < Lanes)
	codec.Slice(c, &p.Messages, messages.Code)
}

// messages codes any message. A type's position is its tag on the wire, so add at the end.
var messages = codec.NewUnion[Message](
	reflect.TypeFor[RollbackNotice](), reflect.TypeFor[Heartbeat](), reflect.TypeFor[Membership](),
	reflect.TypeFor[Locate](), reflect.TypeFor[Located](),
	reflect.TypeFor[Raft](), reflect.TypeFor[Notice](), reflect.TypeFor[Handover](),
	reflect.TypeFor[Release](), reflect.TypeFor[Missing](),
	reflect.TypeFor[Offer](), reflect.TypeFor[Chunk](), reflect.TypeFor[Receipt](),
	reflect.TypeFor[Request](), reflect.TypeFor[Reply](), reflect.TypeFor[DirectAck](),
	reflect.TypeFor[LoadReport](), reflect.TypeFor[Traffic](), reflect.TypeFor[Shed](), reflect.TypeFor[InheritedStats](),
	reflect.TypeFor[DelegateSnapshot](), reflect.TypeFor[LogQuery](), reflect.TypeFor[LogReport](), reflect.TypeFor[Withdraw](),
	reflect.TypeFor[Checksum](), reflect.TypeFor[Reserve](), reflect.TypeFor[Reserved](),
	reflect.TypeFor[Relay](), reflect.TypeFor[Relayed](),
	reflect.TypeFor[Marker](), reflect.TypeFor[Pending](), reflect.TypeFor[TransferQuery](),
)
