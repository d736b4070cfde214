package kv

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// A Share is all that a transaction does with one key, if that is so little that others may hold the key's lock with it.
// Its verdicts then depend only on one number, the key's level, and its write moves that level by a fixed step.
type Share struct {
	Key  keys.Span // a point
	Kind ShareKind

	write *Op
	cuts  []int64 // of an overwrite: the versions at which one of its comparisons begins or ceases to hold
}

// A ShareKind says what the level of a key is. Only shares of one kind hold a lock together.
type ShareKind uint8

// The kinds.
const (
	// Adding is one add, and the comparison of its bounds. The level is the key's value.
	Adding ShareKind = iota + 1
	// Overwriting is one put that keeps nothing and has no lease, and any upper or lower bounds on the key's version. The
	// level is that version.
	Overwriting
)

// Shares is in the order of keys.
type Shares []Share

// Shares returns the keys of clients that t can share. Reading a key does not prevent that, since answers come from a
// snapshot. A transaction that compares or deletes a range has none, because its check may be too slow to be made twice.
//
// A clip of t has those of t's shares that lie in its span.
func (t *Txn) Shares() Shares {
	var all Shares
	ranges := false
	t.visit(func(c *Compare) {
		ranges = ranges || !c.Span.Empty() && !c.Span.IsPoint()
	}, func(op *Op) {
		switch {
		case !op.writes() || op.Span.Empty():
		case op.Span.IsPoint():
			all = append(all, Share{Key: op.Span, Kind: op.shareKind(), write: op})
		default:
			ranges = true
		}
	})
	if ranges {
		return nil
	}
	slices.SortFunc(all, func(a, b Share) int { return strings.Compare(a.Key.Start, b.Key.Start) })
	for i := 1; i < len(all); i++ {
		if all[i].Key == all[i-1].Key {
			all[i].Kind, all[i-1].Kind = 0, 0
		}
	}
	t.visit(func(c *Compare) {
		if share := all.find(c.Span.Start); share != nil && !c.Span.Empty() {
			share.take(c)
		}
	}, func(*Op) {})
	return slices.DeleteFunc(all, func(s Share) bool { return s.Kind == 0 })
}

// shareKind returns the kind of a put or a delete, or zero if it needs the lock to itself.
func (op *Op) shareKind() ShareKind {
	switch {
	case op.Kind != OpPut || !keys.Clients.Contains(op.Span.Start):
		return 0
	case op.IsAdd():
		return Adding
	case op.needsKey() || op.Lease != 0 || op.Created != 0:
		return 0
	}
	return Overwriting
}

// take adds a comparison of the share's key, or else leaves the share with no kind.
func (s *Share) take(c *Compare) {
	ofVersion := s.Kind == Overwriting && c.Target == TargetVersion
	switch {
	case s.Kind == Adding && c.Target == TargetBounds && bytes.Equal(c.Value, s.write.Value):
	case ofVersion && c.Relation == Less:
		s.cuts = append(s.cuts, c.Number)
	case ofVersion && c.Relation == Greater:
		s.cuts = append(s.cuts, saturatingSum(c.Number, 1))
	default:
		s.Kind = 0
	}
}

func (all Shares) find(key string) *Share {
	i, found := slices.BinarySearchFunc(all, key, func(s Share, key string) int { return strings.Compare(s.Key.Start, key) })
	if !found {
		return nil
	}
	return &all[i]
}

// Has reports whether there is a share of the same key and kind as another.
func (all Shares) Has(other *Share) bool {
	own := all.find(other.Key.Start)
	return own != nil && own.Kind == other.Kind
}

// Keys returns the keys of the shares that pass a test.
func (all Shares) Keys(test func(*Share) bool) keys.Set {
	var spans []keys.Span
	for i := range all {
		if test(&all[i]) {
			spans = append(spans, all[i].Key)
		}
	}
	return keys.NewSet(spans...)
}

// Without returns f without some keys.
func (f Footprint) Without(set keys.Set) Footprint {
	if len(set) == 0 {
		return f
	}
	return Footprint{All: f.All.Without(set), Writes: f.Writes.Without(set), Padding: f.Padding}
}

// A Stance is what a share makes of a level.
type Stance struct {
	Low, High int64 // it has the same verdicts at every level from Low to High
	Step      int64 // by which it may move the level; zero if those verdicts rule its write out
}

// At returns the share's stance at a level.
func (s *Share) At(level int64) Stance {
	stance := Stance{Low: math.MinInt64, High: math.MaxInt64}
	if s.Kind == Overwriting {
		stance.Step = 1
		for _, cut := range s.cuts {
			if cut <= level {
				stance.Low = max(stance.Low, cut)
			} else {
				stance.High = min(stance.High, cut-1)
			}
		}
		return stance
	}
	add, _ := ParseAdd(s.write.Value)
	lowest, highest := saturatingDifference(add.Min, add.Step), saturatingDifference(add.Max, add.Step) // to start from
	switch add.landing(level) {
	case tooLow:
		stance.High = max(lowest-1, level)
	case tooHigh:
		stance.Low = min(highest+1, level)
	default:
		stance = Stance{Low: lowest, High: highest, Step: add.Step}
	}
	return stance
}

// Limits returns the lowest and the highest level that keep a stance's verdicts true, if its own step is counted in the level.
func (s Stance) Limits() (floor, ceiling int64) {
	return saturatingSum(s.Low, min(s.Step, 0)), saturatingSum(s.High, max(s.Step, 0))
}

func saturatingSum(a, b int64) int64 {
	switch sum := a + b; {
	case b > 0 && sum < a:
		return math.MaxInt64
	case b < 0 && sum > a:
		return math.MinInt64
	default:
		return sum
	}
}

func saturatingDifference(a, b int64) int64 {
	switch difference := a - b; {
	case b < 0 && difference < a:
		return math.MaxInt64
	case b > 0 && difference > a:
		return math.MinInt64
	default:
		return difference
	}
}

// Level reads the level of a share's key at a revision. A key that is missing, or is no number, has none for an add.
func (s *Share) Level(r Reader, at Revision) (level int64, found bool, err error) {
	record, _, err := lookUp(r, s.Key.Start, at, s.Kind == Adding)
	if s.Kind == Overwriting {
		return record.Version, true, err
	}
	level, found = ParseNumber(record.Value)
	return level, found, err
}

// Record returns as much of a key's record as the verdicts of a share of this kind need, given its level.
func (k ShareKind) Record(key string, level int64) (r Record, exists bool) {
	if k == Adding {
		return Record{Key: key, Value: formatNumber(level), Version: 1}, true
	}
	return Record{Key: key, Version: level}, level > 0
}

// Step returns how far a put of a share moves its key's level.
func (op *Op) Step() int64 {
	if !op.IsAdd() {
		return 1
	}
	add, _ := ParseAdd(op.Value)
	return add.Step
}
