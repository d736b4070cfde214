package cut

import (
	"hash/crc32"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// This file predicts where keys that are written in order will go next. It reads the part of them that varies as a
// number, and cuts at the multiples of a power of two. Those cuts form a grid, on which the groups that a load passes
// through agree without asking each other.

const (
	// MinTrail is the fewest keys from which an order is believed. Random keys pass for it once in a billion times.
	MinTrail = 64
)

// alphabets are the digits in which keys commonly count, in rising order of size.
var alphabets = func() []string {
	const decimal, upper, lower = "0123456789", "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "abcdefghijklmnopqrstuvwxyz"
	binary := make([]byte, 256)
	for i := range binary {
		binary[i] = byte(i)
	}
	return []string{
		decimal, decimal + lower[:6], decimal + upper[:6], lower, upper, decimal + "ABCDEFGHJKMNPQRSTVWXYZ",
		decimal + lower, decimal + upper, decimal + upper + lower, string(binary),
	}
}()

// Growth is what a replica knows of the new keys that a bulk load is giving it. It is zero at other times.
type Growth struct {
	Rate    float64  // bytes a second
	Total   int64    // bytes since it began, also in the groups that this one was split from
	Random  bool     // they keep falling among the earlier ones
	Trail   []string // some of the latest, oldest first
	Spacing int      // the bytes that were written between each of those and the next, on average
}

// A Cell is a range of the grid.
type Cell struct {
	Start  string
	Number uint32 // one more than that of the cell before
}

// Ahead returns up to n cells that follow the new keys of a span. There are none unless those rise steadily. onGrid
// reports whether the span itself starts a cell. A cell is expected to hold between half of cellBytes and all of it.
func Ahead(span keys.Span, g Growth, n int, cellBytes float64) (cells []Cell, onGrid bool) {
	f, stride := findCounter(g.Trail)
	if stride == 0 { // the load may have jumped
		f, stride = findCounter(g.Trail[len(g.Trail)*3/4:])
	}
	if stride == 0 {
		return nil, false
	}
	_, exponent := math.Frexp(stride * cellBytes / float64(g.Spacing))
	shift := uint(max(exponent-1, 1))
	if start, ok := f.exactly(span.Start); ok && start.Sign() > 0 {
		onGrid = start.TrailingZeroBits() >= shift-1
		// Keep to the present grid if it nearly fits, or noise would have two grids alternate.
		if own, ok := f.cell(span); ok && (own+1 == shift || own == shift+1) {
			shift = own
		}
	}
	first := 1 + crc32.ChecksumIEEE([]byte(f.prefix))>>16 // so that loads of several prefixes do not go round in step
	cell := f.value(median(g.Trail[len(g.Trail)-MinTrail/8:]))
	for cell.Rsh(cell, shift); len(cells) < n; {
		key, ok := f.key(new(big.Int).Lsh(cell.Add(cell, big.NewInt(1)), shift))
		if !ok {
			break
		}
		cells = append(cells, Cell{key, first + uint32(new(big.Int).And(cell, big.NewInt(math.MaxUint32)).Uint64())})
	}
	return cells, onGrid
}

// IsCell reports whether a span is a cell of some grid.
func IsCell(span keys.Span) bool {
	const leastShift = 6 // neighbouring names would pass for a narrower one
	return slices.ContainsFunc(alphabets, func(alphabet string) bool {
		from := len(span.Start)
		for from > max(len(keys.Users.Start), len(span.Start)-2*maxDigits) && strings.IndexByte(alphabet, span.Start[from-1]) >= 0 {
			from--
		}
		c := counter{span.Start[:from], alphabet, len(span.Start) - from}
		shift, ok := c.cell(span)
		return ok && shift >= leastShift
	})
}

// Shares returns the keys that cut a load at random into n equal parts.
func Shares(g Growth, n int) (cuts []string) {
	sorted := slices.Sorted(slices.Values(g.Trail))
	for i := 1; i < n; i++ {
		cuts = append(cuts, sorted[i*len(sorted)/n])
	}
	return slices.Compact(cuts)
}

// Swept returns the keys that a load in order has lately passed through, and those that its next batches will.
func Swept(g Growth) keys.Span {
	c, stride := findCounter(g.Trail)
	if stride == 0 {
		return keys.Span{}
	}
	rise, _ := big.NewFloat(stride * float64(len(g.Trail))).Int(nil)
	end, _ := c.key(rise.Add(rise, c.value(median(g.Trail))))
	return keys.Span{Start: median(g.Trail[:MinTrail/8]), End: end}
}

// A counter is the part of some keys that counts.
type counter struct {
	prefix   string
	alphabet string
	digits   int
}

// findCounter returns the counter of a trail, and by how much it rises from one key to the next. That is zero unless
// it rises steadily. Clients write concurrently, so the keys need be only roughly in order.
func findCounter(trail []string) (c counter, stride float64) {
	if len(trail) < MinTrail {
		return c, 0
	}
	middle, strays, quarter := median(trail), 0, len(trail)/4
	for _, key := range trail[len(trail)/2:] {
		if key < middle {
			strays++
		}
	}
	var steps [4]string
	for i := range steps {
		steps[i] = median(trail[i*quarter:][:quarter])
	}
	first, last := steps[0], steps[3]
	at := sharedPrefix(first, last)
	if strays > len(trail)/16 || !slices.IsSorted(steps[:]) || at >= min(len(first), len(last)) {
		return c, 0
	}
	inner := slices.DeleteFunc(slices.Clone(trail), func(key string) bool { return key < first || key > last })
	for _, alphabet := range alphabets {
		isDigit := func(i int) bool {
			return i >= len(keys.Users.Start) && !slices.ContainsFunc(inner, func(key string) bool {
				return i >= len(key) || strings.IndexByte(alphabet, key[i]) < 0
			})
		}
		from, to := at, at
		for to < at+maxDigits && isDigit(to) {
			to++
		}
		for from > at-maxDigits && isDigit(from-1) {
			from--
		}
		// Too small an alphabet ends the number early, and then few of the keys differ in it.
		c = counter{first[:from], alphabet, to - from}
		if rise := c.steadyRise(steps); rise >= float64(quarter) {
			return c, rise / float64(3*quarter)
		}
	}
	return c, 0
}

// maxDigits bounds a counter on each side of the first digit that varies.
const maxDigits = 32

// steadyRise returns how far the counter rises over some keys, or zero unless its steps are about equal.
func (c counter) steadyRise(steps [4]string) (rise float64) {
	least, most := math.Inf(1), 0.0
	for i, key := range steps[1:] {
		value := c.value(key)
		step, _ := value.Sub(value, c.value(steps[i])).Float64()
		least, most, rise = min(least, step), max(most, step), rise+step
	}
	if most > 2*least {
		return 0
	}
	return rise
}

// value reads a key's counter. A byte that is no digit counts as the next one that is.
func (c counter) value(key string) *big.Int {
	value, radix := new(big.Int), big.NewInt(int64(len(c.alphabet)))
	for i := len(c.prefix); i < len(c.prefix)+c.digits; i++ {
		digit := 0
		if i < len(key) {
			digit, _ = slices.BinarySearch([]byte(c.alphabet), key[i])
		}
		value.Add(value.Mul(value, radix), big.NewInt(int64(digit)))
	}
	return value
}

// key returns the least key that has a value, or false if that needs more digits.
func (c counter) key(value *big.Int) (string, bool) {
	digits, rest, radix := make([]byte, c.digits), new(big.Int).Set(value), big.NewInt(int64(len(c.alphabet)))
	for i := range slices.Backward(digits) {
		_, digit := rest.DivMod(rest, radix, new(big.Int))
		digits[i] = c.alphabet[digit.Int64()]
	}
	return c.prefix + string(digits), rest.Sign() == 0
}

// exactly is the inverse of key.
func (c counter) exactly(key string) (*big.Int, bool) {
	value := c.value(key)
	again, ok := c.key(value)
	return value, ok && again == key
}

// cell returns the logarithm of a span's width, if that is a power of two of which its start is a multiple.
func (c counter) cell(span keys.Span) (shift uint, ok bool) {
	start, starts := c.exactly(span.Start)
	end, ends := c.exactly(span.End)
	width := end.Sub(end, start)
	shift = width.TrailingZeroBits()
	return shift, starts && ends && width.BitLen() == int(shift)+1 && start.TrailingZeroBits() >= shift
}

func median(some []string) string { return slices.Sorted(slices.Values(some))[len(some)/2] }
