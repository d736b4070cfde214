package fec

import (
	"math"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
)

// The most shards of each kind in a block. Any choice of as many shards as it has data rebuilds it.
const (
	maxData   = 32
	maxParity = 12
)

var codes [maxData + 1][maxParity + 1]struct {
	once sync.Once
	reedsolomon.Encoder
}

func codeFor(data, parity int) reedsolomon.Encoder {
	code := &codes[data][parity]
	code.once.Do(func() {
		var err error
		code.Encoder, err = reedsolomon.New(data, parity,
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		invariant.Check(err == nil, "no code for a block's size")
	})
	return code.Encoder
}

// parityFor returns how many parity shards keep the chance of losing a block within a tolerance, if
// datagrams are lost independently at a rate below one. It is at least one, as parity asks for a report.
func parityFor(data int, loss, tolerance float64) int {
	for parity := 1; parity < maxParity; parity++ {
		n := float64(data + parity)
		exactly := math.Pow(1-loss, n) // the chance of losing just so many
		survives := exactly
		for lost := 1.0; lost <= float64(parity); lost++ {
			exactly *= (n - lost + 1) / lost * loss / (1 - loss)
			survives += exactly
		}
		if 1-survives <= tolerance {
			return parity
		}
	}
	return maxParity
}

// encode returns parity for data shards. Each is as long as the longest of those.
func encode(data [][]byte, parity int) [][]byte {
	size := 0
	for _, shard := range data {
		size = max(size, len(shard))
	}
	shards := make([][]byte, len(data)+parity)
	copy(shards, data)
	for i := range shards {
		shards[i] = padded(shards[i], size)
	}
	invariant.Check(codeFor(len(data), parity).Encode(shards) == nil, "a block cannot be encoded")
	return shards[len(data):]
}

func padded(shard []byte, size int) []byte {
	if len(shard) >= size {
		return shard
	}
	grown := make([]byte, size)
	copy(grown, shard)
	return grown
}

// A decoder gathers the shards of one block.
type decoder struct {
	block        uint32
	data, parity int // zero until a parity shard has come
	size         int // of a parity shard
	whole        bool
	shards       [maxData + maxParity][]byte
}

// add takes in a shard, and returns the data shards that have been rebuilt with it.
func (d *decoder) add(l label, shard []byte) (rebuilt [][]byte) {
	if d.whole || int(l.index) >= len(d.shards) || l.data > maxData || l.parity > maxParity {
		return nil
	}
	d.shards[l.index] = shard
	if l.data > 0 && l.parity > 0 {
		d.data, d.parity, d.size = int(l.data), int(l.parity), len(shard)
	}
	shards := d.shards[:d.data+d.parity]
	var missing []int
	have := 0
	for i, shard := range shards {
		if shard != nil {
			have++
		} else if i < d.data {
			missing = append(missing, i)
		}
	}
	if d.data == 0 || have < d.data {
		return nil
	}
	if len(missing) > 0 {
		for i, shard := range shards {
			if shard != nil {
				shards[i] = padded(shard, d.size)
			}
		}
		if codeFor(d.data, d.parity).ReconstructData(shards) != nil {
			return nil // the shards do not fit together, so the block is left to the connection
		}
	}
	for _, i := range missing {
		rebuilt = append(rebuilt, shards[i])
	}
	*d = decoder{block: d.block, whole: true}
	return rebuilt
}
