// Package wire is the messages that nodes send each other.
//
// Any message may be lost, delayed or overtaken. None is modified once sent.
package wire

import (
	"reflect"

	"github.com/shapeshift-kv/shapeshift/internal/codec"
	"github.com/shapeshift-kv/shapeshift/internal/kv"
)

// Version changes whenever the encoding of a message does.
const Version = 1

// A Lane is a separate queue and connection between two nodes, so that urgent messages never wait
// behind large ones.
type Lane uint8

// The lanes, most urgent first.
const (
	Control Lane = iota // heartbeats and elections
	Client              // requests, replies and acknowledgements
	Log                 // entries for voters and readers, which clients wait for
	Bulk                // entries for standbys, and snapshots; yields to the others
	Lanes   = 4
)

// A Message is one of the types of this package.
type Message interface{ codec.Value }

// A Packet is all that one node had for another on one lane in one turn.
type Packet struct {
	Boot     Boot
	Mark     uint64      // how many times the sender has synced its log, in all its boots
	Reading  kv.Revision // of the sender's clock
	Newest   kv.Revision // the newest write that the sender knows of
	Messages []Message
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
	codec.Uint(c, &p.Mark)
	codec.Int(c, &p.Reading)
	codec.Int(c, &p.Newest)
	codec.Slice(c, &p.Messages, codeMessage)
}

// kinds makes each type of message. A type's position is its tag on the wire, so add at the end.
var kinds = []func() Message{
	func() Message { return new(Recall) },
}

var tags = func() map[reflect.Type]uint8 {
	tags := make(map[reflect.Type]uint8, len(kinds))
	for tag, kind := range kinds {
		tags[reflect.TypeOf(kind())] = uint8(tag)
	}
	return tags
}()

func codeMessage(c *codec.Coder, m *Message) {
	tag := tags[reflect.TypeOf(*m)]
	codec.Uint(c, &tag)
	if c.Decoding() {
		if int(tag) >= len(kinds) {
			c.Require(false)
			return
		}
		*m = kinds[tag]()
	}
	(*m).Code(c)
}
