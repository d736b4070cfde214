package cut_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sort"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/cut"
)

const spacing = 128 << 10

// loadOf returns the growth of rows from first on, which arrive up to a megabyte out of order.
func loadOf(random *rand.Rand, key func(int) string, first, rowBytes, marks int) cut.Growth {
	g := cut.Growth{Spacing: spacing}
	for i := range marks {
		g.Trail = append(g.Trail, keys.User(key(first+(i*spacing+random.IntN(1<<20))/rowBytes)))
	}
	return g
}

func TestCellsAheadOfALoadAreOfTheRightSize(t *testing.T) {
	t.Parallel()
	for name, key := range map[string]func(int) string{
		"decimal":     func(i int) string { return fmt.Sprintf("k/%09d", i) },
		"bare":        func(i int) string { return fmt.Sprintf("%09d", i) },
		"suffixed":    func(i int) string { return fmt.Sprintf("ship/%09d/%s", i/2, []string{"papers", "status"}[i%2]) },
		"nanoseconds": func(i int) string { return fmt.Sprint("log/", 1_700_000_000_000_000_000+i*73_019) },
		"hexadecimal": func(i int) string { return fmt.Sprintf("id-%012x", i) },
		"binary":      func(i int) string { return string(binary.BigEndian.AppendUint64([]byte("t"), uint64(i))) },
	} {
		for _, rowBytes := range []int{100, 1000, 49_000} {
			random := rand.New(rand.NewPCG(1, uint64(rowBytes)))
			row := func(c cut.Cell) int {
				return sort.Search(1e8, func(i int) bool { return keys.User(key(i)) >= c.Start })
			}
			cells, onGrid := cut.Ahead(keys.Users, loadOf(random, key, 110e6/rowBytes, rowBytes, 256), 12, 176<<20)
			if len(cells) != 12 || onGrid {
				t.Fatalf("%s, %d: the cells are %v, and onGrid is %v", name, rowBytes, cells, onGrid)
			}
			for i, cell := range cells[:10] {
				if mib := (row(cells[i+1]) - row(cell)) * rowBytes >> 20; mib < 80 || mib > 192 {
					t.Errorf("%s, %d: a cell has %d MiB", name, rowBytes, mib)
				}
				// Each group that the load reaches must go on with the same grid.
				span := keys.Span{Start: cell.Start, End: cells[i+1].Start}
				next, onGrid := cut.Ahead(span, loadOf(random, key, row(cell), rowBytes, cut.MinTrail), 2, 176<<20)
				if !onGrid || !cut.IsCell(span) || len(next) != 2 || next[0] != cells[i+1] || next[1] != cells[i+2] {
					t.Errorf("%s, %d: after %v come %v, and onGrid is %v", name, rowBytes, cell, next, onGrid)
				}
			}
		}
	}
}

func TestNothingIsAheadOfKeysThatDoNotRiseSteadily(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for name, key := range map[string]func(int) string{
		"random":     func(int) string { return fmt.Sprintf("%016x", random.Uint64()) },
		"falling":    func(i int) string { return fmt.Sprintf("%09d", 100_000_000-i) },
		"one key":    func(int) string { return "k" },
		"two fronts": func(i int) string { return fmt.Sprintf("%d/%09d", random.IntN(2), i) },
		"a jump":     func(i int) string { return fmt.Sprintf("%d%09d", i/4700, random.IntN(1e9)) },
		"at the end": func(i int) string { return fmt.Sprintf("%04d", min(i, 9999)) },
	} {
		for range 200 {
			if cells, _ := cut.Ahead(keys.Users, loadOf(random, key, 0, 1000, cut.MinTrail), 4, 176<<20); cells != nil {
				t.Fatalf("%s: the cells are %v", name, cells)
			}
		}
	}
}

func TestNamedRangesAreNoCells(t *testing.T) {
	for start, end := range map[string]string{"ship/l": "ship/n", "k/1/": "k/2/", "k/1000": "k/2024", "": "doc/"} {
		if cut.IsCell(keys.Span{Start: keys.User(start), End: keys.User(end)}) {
			t.Errorf("%q to %q is taken for one", start, end)
		}
	}
}
