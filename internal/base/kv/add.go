package kv

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strconv"
)

// An Add moves the number that a key holds by a step, provided that the result is within bounds.
//
// It travels as a put with IgnoreValue and MustExist, whose Value is the add's text, such as "add -2 min 0". So the key must
// exist, and keeps its lease. Adds are sent only from version.RowChecksums on.
type Add struct {
	Step     int64
	Min, Max int64 // of the result; without a bound, the least and the greatest integer
	// HasMin and HasMax tell a bound from the end of the integers. To pass that end is an overflow.
	HasMin, HasMax bool
}

// The ways in which the text of an add can be wrong.
var (
	ErrNotAnAdd     = errors.New("the value is not an add")
	ErrMalformedAdd = errors.New("an add is `add N`, then optionally `min A` and `max B`, with decimal integers of 64 bits and A at most B")
)

// maxNumberBytes bounds the text of a number, leading zeros included.
const maxNumberBytes = 32

// ParseAdd reads the text of an add.
func ParseAdd(text []byte) (Add, error) {
	word, rest, _ := bytes.Cut(text, []byte(" "))
	if string(word) != "add" {
		return Add{}, ErrNotAnAdd
	}
	digits, rest, more := bytes.Cut(rest, []byte(" "))
	step, ok := ParseNumber(digits)
	add := Add{Step: step, Min: math.MinInt64, Max: math.MaxInt64}
	for ok && more {
		word, rest, _ = bytes.Cut(rest, []byte(" "))
		digits, rest, more = bytes.Cut(rest, []byte(" "))
		switch {
		case string(word) == "min" && !add.HasMin:
			add.HasMin = true
			add.Min, ok = ParseNumber(digits)
		case string(word) == "max" && !add.HasMax:
			add.HasMax = true
			add.Max, ok = ParseNumber(digits)
		default:
			ok = false
		}
	}
	if !ok || add.Min > add.Max {
		return Add{}, ErrMalformedAdd
	}
	return add, nil
}

// ParseNumber reads a value that an add can move: a decimal integer of 64 bits, with an optional sign.
func ParseNumber(value []byte) (n int64, ok bool) {
	if len(value) > maxNumberBytes {
		return 0, false
	}
	n, err := strconv.ParseInt(string(value), 10, 64)
	return n, err == nil
}

func formatNumber(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

// A landing is where the result of an add lies. As the number that it starts from rises, so does its landing.
type landing uint8

const (
	tooLow landing = iota
	inBounds
	tooHigh
)

func (a Add) landing(from int64) landing {
	to := from + a.Step
	switch {
	case a.Step > 0 && to < from:
		return tooHigh
	case a.Step < 0 && to > from, to < a.Min:
		return tooLow
	case to > a.Max:
		return tooHigh
	}
	return inBounds
}

// judgeAdd returns the findings of an add's text on a value. A text that is no add counts as a value that is no number.
func judgeAdd(text, value []byte) verdict {
	add, err := ParseAdd(text)
	from, ok := ParseNumber(value)
	if err != nil || !ok {
		return notNumeric
	}
	switch landing := add.landing(from); {
	case landing == inBounds:
		return 0
	case landing == tooLow && add.HasMin, landing == tooHigh && add.HasMax:
		return refuted
	}
	return overflows
}

// IsAdd reports whether op is an add. A clip that lacks its key does not know that.
func (op *Op) IsAdd() bool { return op.IgnoreValue && len(op.Value) > 0 && op.Kind == OpPut }

// Adds reports whether any branch of t has an add.
func (t *Txn) Adds() (found bool) {
	t.visit(nil, func(op *Op) { found = found || op.IsAdd() })
	return found
}

// CompareBounds gives t a comparison for each add in its Then that has a bound, so that a broken bound selects Else. Without
// one it fails the transaction with OutOfBounds. Nested transactions are left alone.
func (t *Txn) CompareBounds() {
	for i := range t.Then {
		op := &t.Then[i]
		if !op.IsAdd() {
			continue
		}
		add, _ := ParseAdd(op.Value)
		if add.HasMin || add.HasMax {
			t.If = append(t.If, Compare{Span: op.Span, Target: TargetBounds, Value: op.Value})
		}
	}
}

// NeedsValues reports whether checking t fetches a value for its own comparisons, or for any add.
func (t *Txn) NeedsValues() bool {
	return slices.ContainsFunc(t.If, func(c Compare) bool { return c.Target.ofValue() }) || t.Adds()
}
