package cut_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/cut"
)

var numerals = []func(uint64) string{
	func(n uint64) string { return fmt.Sprintf("%020d", n) },
	func(n uint64) string { return strconv.FormatUint(n, 10) },
	func(n uint64) string { return strconv.FormatUint(n, 36) },
	func(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) },
	func(n uint64) string { return string(binary.LittleEndian.AppendUint64(nil, n)) },
}

// Whatever keys a load has, it is cut only at users' keys, in rising order.
func FuzzCutsOfALoad(f *testing.F) {
	for numeral := range uint8(len(numerals)) {
		for _, affix := range []string{"", "k/", strings.Repeat("\xff", 248), strings.Repeat("\x00", 300), strings.Repeat("9", 40)} {
			for _, step := range []uint64{0, 1, 1000, 1 << 56} {
				f.Add(affix, affix, "stray", numeral, uint64(990), step, uint8(200), uint8(3))
			}
		}
	}
	f.Fuzz(func(t *testing.T, prefix, suffix, stray string, numeral uint8, first, step uint64, marks, strays uint8) {
		random, g := rand.New(rand.NewPCG(first, step)), cut.Growth{Spacing: spacing}
		for i := range uint64(marks) + 1 {
			key := keys.User(prefix + numerals[int(numeral)%len(numerals)](first+i*step) + suffix)
			if random.IntN(1000) < int(strays) {
				key = keys.User(stray)
			}
			g.Trail = append(g.Trail, key[:min(len(key), 256)])
		}
		for _, span := range []keys.Span{keys.Users, {Start: slices.Min(g.Trail), End: slices.Max(g.Trail) + "\x00"}} {
			var starts []string
			cells, _ := cut.Ahead(span, g, 16, 176<<20)
			for _, cell := range cells {
				starts = append(starts, cell.Start)
			}
			expectRising(t, starts)
			cut.IsCell(span)
		}
		expectRising(t, cut.Shares(g, int(strays)))
		if swept := cut.Swept(g); swept.Start != "" && !keys.Users.Contains(swept.Start) {
			t.Errorf("it has swept %q", swept)
		}
	})
}

func expectRising(t *testing.T, cuts []string) {
	t.Helper()
	for i, key := range cuts {
		if !keys.Users.Contains(key) || i > 0 && key <= cuts[i-1] {
			t.Fatalf("the cuts are %q", cuts)
		}
	}
}
