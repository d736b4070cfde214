package oracle

import (
	"encoding/binary"
	"math/bits"
)

// MinValueBytes is the size of a value's header. Smaller rows are padded to it.
const MinValueBytes = 16

// A value proves where it came from, so that no copy of it need be kept:
//
//	8 bytes  the write's identity, masked by the row's
//	4 bytes  a balance, masked
//	4 bytes  a checksum of the row, the write and the balance
//	the rest a pseudo-random sequence seeded by that checksum's 64 bits
func appendValue(dst []byte, size int, row uint64, id WriteID, balance int32) []byte {
	mask := mix(row ^ mix(uint64(id)))
	state := mix(mask + uint64(uint32(balance)))
	end := len(dst) + size
	dst = binary.LittleEndian.AppendUint64(dst, uint64(id)^row)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(balance)^uint32(mask))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(state))
	for len(dst) < end {
		state += step
		dst = binary.LittleEndian.AppendUint64(dst, scramble(state))
	}
	return dst[:end]
}

// parseValue reports whether appendValue made every byte of the value for this row, and from what.
func parseValue(value []byte, size int, row uint64) (id WriteID, balance int32, ok bool) {
	if len(value) != size {
		return 0, 0, false
	}
	id = WriteID(binary.LittleEndian.Uint64(value) ^ row)
	mask := mix(row ^ mix(uint64(id)))
	balance = int32(binary.LittleEndian.Uint32(value[8:]) ^ uint32(mask))
	state := mix(mask + uint64(uint32(balance)))
	differences := uint64(binary.LittleEndian.Uint32(value[12:]) ^ uint32(state))
	rest := value[MinValueBytes:]
	for ; len(rest) >= 8; rest = rest[8:] {
		state += step
		differences |= binary.LittleEndian.Uint64(rest) ^ scramble(state)
	}
	last := scramble(state + step)
	for i, b := range rest {
		differences |= uint64(b ^ byte(last>>(8*i)))
	}
	return id, balance, differences == 0
}

// step and scramble are the wyrand generator: one multiplication for eight bytes.
const step = 0xa0761d6478bd642f

func scramble(state uint64) uint64 {
	hi, lo := bits.Mul64(state, state^0xe7037ed1a0b428db)
	return hi ^ lo
}

func mix(x uint64) uint64 { return scramble(scramble(x+step) + step) }
