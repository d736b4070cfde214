// Package codec turns values into bytes and back, for the wire and the disk.
//
// A type lists its fields once, in a Code method that serves both directions, so that its encoder and its
// decoder cannot disagree. The bytes are protobuf's wire format, which `protoc --decode_raw` can show. A nested
// value is written as a protobuf group, between two tags, so its length need not be known beforehand.
//
// Each field has a number, and a zero value is left out. A decoder skips the fields that it does not know, and
// leaves zero those that are absent. So nodes of different releases can talk, and read each other's files, as
// long as these rules are kept:
//
//   - A type lists its fields in rising order of number. Encoding panics otherwise.
//   - A number is never given another meaning, even after its field has been removed.
//   - A new field's zero value means what older releases did, since they drop it from whatever they pass on.
//   - A field or value that changes what a log entry does is not used until its version is active: see package version.
//
// Decoding never panics, and allocates at most a constant multiple of its input. Decoded byte slices alias the
// input; strings do not. Encoding never writes to the value. Input that is cut off between two fields still
// decodes, so whatever stores or carries an encoding must record its length.
package codec

import (
	"errors"
	"math"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed reports input that no encoder could have produced.
var ErrMalformed = errors.New("malformed encoding")

// maxDepth bounds the nesting of decoded values, since a type may contain itself.
const maxDepth = 1024

// A Number identifies a field within its type. Those up to 15 take one byte, so the commonest fields have them.
type Number = protowire.Number

// A Value lists its fields to a Coder.
type Value interface{ Code(*Coder) }

// A Coder either appends the fields that it is shown to a buffer, or fills them from one.
type Coder struct {
	buf  []byte
	last Number // when encoding: the current value's latest field

	// A decoder has always read one tag ahead (tags.go), so that it takes one comparison to find a field absent.
	at    int // in buf, just after that tag
	tag   tag
	depth int32

	decoding bool
	failed   bool
	text     strings.Builder // see Join
}

// coders has those that are not in use. Passing one to an interface's method would otherwise allocate it.
var coders = sync.Pool{New: func() any { return new(Coder) }}

func newCoder(buf []byte, decoding bool) *Coder {
	c := coders.Get().(*Coder)
	c.buf, c.last, c.depth, c.decoding, c.failed = buf, 0, 0, decoding, false
	c.at = 0
	if decoding {
		c.readTag()
	}
	return c
}

// release returns the Coder's buffer. The Coder must not be used again.
func (c *Coder) release() []byte {
	buf := c.buf
	c.buf = nil
	coders.Put(c)
	return buf
}

// Append appends v's encoding to buf.
func Append(buf []byte, v Value) []byte {
	c := newCoder(buf, false)
	v.Code(c)
	return c.release()
}

// Marshal returns v's encoding.
func Marshal(v Value) []byte { return Append(make([]byte, 0, 128), v) }

// Unmarshal fills v from the whole of data. v must be zero, except that it may bring memory for its parts: a Required
// pointer or a Union may point to such a value, and an empty list may have capacity.
func Unmarshal(data []byte, v Value) error {
	c := newCoder(data, true)
	v.Code(c)
	c.skipRest()
	whole := !c.failed && c.tag == endOfInput
	c.release()
	if !whole {
		return ErrMalformed
	}
	return nil
}

// Peek returns a Coder from which a few of an encoded value's fields can be read, in order, without decoding the rest.
// They are zero if the input is malformed before them.
func Peek(data []byte) *Coder {
	c := &Coder{buf: data, decoding: true}
	c.readTag()
	return c
}

// Join returns a string of some decoded bytes and a suffix. Short ones share an allocation of a few hundred bytes.
func (c *Coder) Join(bytes []byte, suffix string) string {
	const shared = 256
	size := len(bytes) + len(suffix)
	if size > shared/4 {
		return string(bytes) + suffix
	}
	if c.text.Cap()-c.text.Len() < size {
		c.text.Reset()
		c.text.Grow(shared)
	}
	c.text.Write(bytes)
	c.text.WriteString(suffix)
	return c.text.String()[c.text.Len()-size:]
}

// Decoding reports whether fields are being filled.
func (c *Coder) Decoding() bool { return c.decoding }

// Require fails a decoding whose fields break their type's invariant.
func (c *Coder) Require(ok bool) {
	if c.decoding && !ok {
		c.failed, c.at, c.tag = true, len(c.buf), endOfInput
	}
}

// Uint codes an unsigned number.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, field Number, v *T) {
	if !c.decoding {
		c.putVarint(field, uint64(*v))
		return
	}
	wide := c.takeVarint(field)
	*v = T(wide)
	c.Require(uint64(*v) == wide)
}

// Int codes a signed number.
func Int[T ~int | ~int64](c *Coder, field Number, v *T) {
	if c.decoding {
		*v = T(protowire.DecodeZigZag(c.takeVarint(field)))
	} else {
		c.putVarint(field, protowire.EncodeZigZag(int64(*v)))
	}
}

// Bool codes a flag.
func Bool(c *Coder, field Number, v *bool) {
	if c.decoding {
		*v = c.takeVarint(field) != 0
	} else {
		c.putVarint(field, protowire.EncodeBool(*v))
	}
}

// Fixed codes a number in eight bytes, unless it is zero. It is for hashes, whose varints would be longer, and would make
// a message's size depend on more than the lengths of its contents.
func Fixed[T ~uint64](c *Coder, field Number, v *T) {
	if !c.decoding {
		c.next(field)
		if *v != 0 {
			c.putTag(field, protowire.Fixed64Type)
			c.buf = protowire.AppendFixed64(c.buf, uint64(*v))
		}
		return
	}
	*v = 0
	if c.find(field, protowire.Fixed64Type) {
		bits, n := protowire.ConsumeFixed64(c.buf[c.at:])
		c.advance(n)
		*v = T(bits)
	}
}

// Float codes a finite number.
func Float(c *Coder, field Number, v *float64) {
	if !c.decoding {
		c.next(field)
		if *v != 0 {
			c.putTag(field, protowire.Fixed64Type)
			c.buf = protowire.AppendFixed64(c.buf, math.Float64bits(*v))
		}
	} else if c.find(field, protowire.Fixed64Type) {
		bits, n := protowire.ConsumeFixed64(c.buf[c.at:])
		c.advance(n)
		*v = math.Float64frombits(bits)
		c.Require(!math.IsNaN(*v) && !math.IsInf(*v, 0))
	}
}

// String codes a string.
func String[T ~string](c *Coder, field Number, v *T) {
	if !c.decoding {
		c.next(field)
		if *v != "" {
			c.putTag(field, protowire.BytesType)
			c.buf = protowire.AppendString(c.buf, string(*v))
		}
	} else if c.find(field, protowire.BytesType) {
		*v = T(c.bytes())
	}
}

// Bytes codes a byte slice. An empty one decodes as nil.
func Bytes[T ~[]byte](c *Coder, field Number, v *T) {
	if !c.decoding {
		c.next(field)
		if len(*v) > 0 {
			c.putTag(field, protowire.BytesType)
			c.buf = protowire.AppendBytes(c.buf, *v)
		}
	} else if c.find(field, protowire.BytesType) {
		*v = c.bytes()
	}
}
