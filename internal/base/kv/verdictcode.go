package kv

import (
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// Each group of a wide transaction is sent the verdicts of all, and gives its own among zeros. Those are mostly runs of
// one byte, so they are coded as pairs of a length and a verdict, where that is shorter.

// packFrom is the fewest verdicts that are worth packing.
const packFrom = 16

// PackedVerdicts is such pairs.
type PackedVerdicts []byte

// CodePlain codes v in a field, unless it is shorter packed. The caller gives the result to CodePacked, in a later field.
func (v *Verdicts) CodePlain(c *codec.Coder, field codec.Number) PackedVerdicts {
	if !c.Decoding() && len(*v) >= packFrom {
		if packed := v.pack(); len(packed) < len(*v) {
			return packed
		}
	}
	codec.Bytes(c, field, v)
	return nil
}

// CodePacked completes CodePlain.
func (v *Verdicts) CodePacked(c *codec.Coder, field codec.Number, packed PackedVerdicts) {
	codec.Bytes(c, field, &packed)
	if c.Decoding() && len(packed) > 0 {
		c.Require(len(packed)%2 == 0)
		*v = packed.unpack()
	}
}

func (v Verdicts) pack() PackedVerdicts {
	packed := make(PackedVerdicts, 0, packFrom)
	for len(v) > 0 {
		n := 1
		for n < min(len(v), math.MaxUint8) && v[n] == v[0] {
			n++
		}
		packed, v = append(packed, byte(n), v[0]), v[n:]
	}
	return packed
}

func (packed PackedVerdicts) unpack() Verdicts {
	total := 0
	for i := 0; i+1 < len(packed); i += 2 {
		total += int(packed[i])
	}
	v := make(Verdicts, 0, total)
	for i := 0; i+1 < len(packed); i += 2 {
		for range packed[i] {
			v = append(v, packed[i+1])
		}
	}
	return v
}
