// Package codec turns values into bytes and back, for the wire and the disk.
//
// A type describes its fields once, in a Code method that serves both directions, so that its
// encoder and decoder cannot disagree. Numbers use protobuf's varints, but there are no field
// tags: a format changes only together with its version number.
//
// Decoding never panics, and allocates at most a constant multiple of its input. Decoded byte
// slices alias the input; strings do not. Encoding never writes to the value.
package codec

import (
	"errors"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed reports input that no encoder could have produced.
var ErrMalformed = errors.New("malformed encoding")

// maxDepth bounds the recursion of Optional, which is the only way for a type to contain itself.
const maxDepth = 256

// A Value lists its fields to a Coder.
type Value interface{ Code(*Coder) }

// A Coder either appends the fields that it is shown to a buffer, or fills them from one.
type Coder struct {
	buf      []byte
	decoding bool
	failed   bool
	depth    int
}

// Append appends v's encoding to buf.
func Append(buf []byte, v Value) []byte {
	c := Coder{buf: buf}
	v.Code(&c)
	return c.buf
}

// Marshal returns v's encoding.
func Marshal(v Value) []byte { return Append(make([]byte, 0, 128), v) }

// Unmarshal fills the zero value v from the whole of data.
func Unmarshal(data []byte, v Value) error {
	c := Coder{buf: data, decoding: true}
	v.Code(&c)
	if c.failed || len(c.buf) > 0 {
		return ErrMalformed
	}
	return nil
}

// Decoding reports whether fields are being filled.
func (c *Coder) Decoding() bool { return c.decoding }

// Require fails a decoding whose fields break their type's invariant.
func (c *Coder) Require(ok bool) {
	if c.decoding && !ok {
		c.failed = true
		c.buf = nil
	}
}

func (c *Coder) takeVarint() uint64 {
	v, n := protowire.ConsumeVarint(c.buf)
	if n < 0 {
		c.Require(false)
		return 0
	}
	c.buf = c.buf[n:]
	return v
}

func (c *Coder) takeBytes() []byte {
	v, n := protowire.ConsumeBytes(c.buf)
	if n < 0 {
		c.Require(false)
		return nil
	}
	c.buf = c.buf[n:]
	if len(v) == 0 {
		return nil
	}
	return v[:len(v):len(v)]
}

// Uint codes an unsigned number.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, v *T) {
	if !c.decoding {
		c.buf = protowire.AppendVarint(c.buf, uint64(*v))
		return
	}
	wide := c.takeVarint()
	*v = T(wide)
	c.Require(uint64(*v) == wide)
}

// Int codes a signed number.
func Int[T ~int | ~int64](c *Coder, v *T) {
	if c.decoding {
		*v = T(protowire.DecodeZigZag(c.takeVarint()))
	} else {
		c.buf = protowire.AppendVarint(c.buf, protowire.EncodeZigZag(int64(*v)))
	}
}

// Float codes a finite number.
func Float(c *Coder, v *float64) {
	bits := math.Float64bits(*v)
	Uint(c, &bits)
	if c.decoding {
		*v = math.Float64frombits(bits)
		c.Require(!math.IsNaN(*v) && !math.IsInf(*v, 0))
	}
}

// Bool codes a flag.
func Bool(c *Coder, v *bool) {
	if c.decoding {
		*v = protowire.DecodeBool(c.takeVarint())
	} else {
		c.buf = protowire.AppendVarint(c.buf, protowire.EncodeBool(*v))
	}
}

// String codes a string.
func String[T ~string](c *Coder, v *T) {
	if c.decoding {
		*v = T(c.takeBytes())
	} else {
		c.buf = protowire.AppendString(c.buf, string(*v))
	}
}

// Bytes codes a byte slice. An empty one decodes as nil.
func Bytes[T ~[]byte](c *Coder, v *T) {
	if c.decoding {
		*v = c.takeBytes()
	} else {
		c.buf = protowire.AppendBytes(c.buf, *v)
	}
}

// Slice codes a list, using each for its elements. Every element must take at least one byte.
func Slice[S ~[]T, T any](c *Coder, v *S, each func(*Coder, *T)) {
	length := uint64(len(*v))
	Uint(c, &length)
	if !c.decoding {
		for i := range *v {
			each(c, &(*v)[i])
		}
		return
	}
	c.Require(length <= uint64(len(c.buf)))
	if c.failed || length == 0 {
		return
	}
	// The length is not trusted: the list grows only as its elements turn out to exist.
	*v = make(S, 0, min(length, 8))
	for i := 0; uint64(i) < length && !c.failed; i++ {
		var zero T
		*v = append(*v, zero)
		each(c, &(*v)[i])
	}
}

type pointerTo[T any] interface {
	*T
	Value
}

// Values codes a list of values.
func Values[S ~[]T, T any, P pointerTo[T]](c *Coder, v *S) {
	Slice(c, v, func(c *Coder, element *T) { P(element).Code(c) })
}

// Optional codes a pointer that may be nil.
func Optional[T any, P pointerTo[T]](c *Coder, v **T) {
	present := *v != nil
	Bool(c, &present)
	c.Require(c.depth < maxDepth)
	if !present || c.failed {
		return
	}
	if c.decoding {
		*v = new(T)
	}
	c.depth++
	P(*v).Code(c)
	c.depth--
}
