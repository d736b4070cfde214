package keys_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Every span of these tests starts and ends at one of these keys, which are in order. So two such
// spans, or sets of them, are equal if they hold the same ones of these.
var bounds = []string{
	"\x01", "\x02", "\x02\x00", "\x02a", "\x02a\x00", "\x02a\x00\x00", "\x02a\x01", "\x02a\xff", "\x02b",
	"\x02\xff", "\x02\xff\xff", "\x03",
}

// A mask has a bit for each of the bounds. It is the model of a span or set.
type mask uint

func maskOf(spans ...keys.Span) (m mask) {
	for i, key := range bounds {
		if slices.ContainsFunc(spans, func(s keys.Span) bool { return s.Start <= key && key < s.End }) {
			m |= 1 << i
		}
	}
	return m
}

func allSpans() (spans []keys.Span) {
	for _, start := range bounds {
		for _, end := range bounds {
			spans = append(spans, keys.Span{Start: start, End: end})
		}
	}
	return spans
}

func TestSpansAgreeWithTheModel(t *testing.T) {
	for _, a := range allSpans() {
		if a.Empty() != (maskOf(a) == 0) || a.IsPoint() != (a == keys.Point(a.Start)) {
			t.Errorf("%v: Empty is %v and IsPoint %v", a, a.Empty(), a.IsPoint())
		}
		for i, key := range bounds {
			if a.Contains(key) != (maskOf(a)&(1<<i) != 0) {
				t.Errorf("%v.Contains(%q) is wrong", a, key)
			}
		}
		for _, b := range allSpans() {
			both := maskOf(a) & maskOf(b)
			if got := a.Intersect(b); maskOf(got) != both || both == 0 && got != (keys.Span{}) {
				t.Errorf("%v.Intersect(%v) = %v", a, b, got)
			}
			if a.Overlaps(b) != (both != 0) {
				t.Errorf("%v.Overlaps(%v) is wrong", a, b)
			}
			if !b.Empty() && a.Covers(b) != (both == maskOf(b)) {
				t.Errorf("%v.Covers(%v) is wrong", a, b)
			}
		}
	}
}

func TestPrefixHoldsExactlyTheKeysThatStartWithIt(t *testing.T) {
	for _, prefix := range bounds {
		for _, key := range bounds {
			if span := keys.Prefix(prefix); span.Contains(key) != strings.HasPrefix(key, prefix) {
				t.Errorf("the prefix %q is %v, which is wrong for %q", prefix, span, key)
			}
		}
	}
}

func TestClientsKeysStayInTheirNamespace(t *testing.T) {
	for _, key := range append([]string{"", "\xff\xff\xff"}, bounds...) {
		kept := keys.User(key)
		if !keys.Users.Contains(kept) || keys.System.Contains(kept) || keys.Bare(kept) != key {
			t.Errorf("%q is kept as %q", key, kept)
		}
	}
}

func TestSetsAgreeWithTheModel(t *testing.T) {
	rng, spans := rand.New(rand.NewPCG(1, 0)), allSpans()
	expect := func(name string, got keys.Set, want mask) {
		t.Helper()
		var decoded keys.Set // decoding checks the invariant
		err := codec.Unmarshal(codec.Marshal(&got), &decoded)
		if maskOf(got...) != want || err != nil || !slices.Equal(decoded, got) {
			t.Fatalf("%s gave %v, which decodes as %v, %v; want the keys %b", name, got, decoded, err, want)
		}
	}
	randomSet := func() (keys.Set, mask) {
		parts := make([]keys.Span, rng.IntN(6))
		for i := range parts {
			start := rng.IntN(len(bounds))
			end := min(max(start+rng.IntN(5)-1, 0), len(bounds)-1)
			parts[i] = keys.Span{Start: bounds[start], End: bounds[end]}
		}
		want := maskOf(parts...)
		return keys.NewSet(parts...), want
	}
	for range 10_000 {
		a, inA := randomSet()
		b, inB := randomSet()
		span := spans[rng.IntN(len(spans))]
		expect("Within", a.Within(span), inA&maskOf(span))
		expect("Without", a.Without(b), inA&^inB)
		expect("NewSet", a, inA) // last, to show that the others left it alone
		if a.Touches(span) != (inA&maskOf(span) != 0) {
			t.Fatalf("%v.Touches(%v) is wrong", a, span)
		}
		if a.Overlaps(b) != (inA&inB != 0) {
			t.Fatalf("%v.Overlaps(%v) is wrong", a, b)
		}
		if inA&^maskOf(a.Bounds()) != 0 {
			t.Fatalf("%v has the bounds %v", a, a.Bounds())
		}
	}
}

func TestSpansSurviveCoding(t *testing.T) {
	for _, want := range append(allSpans(), keys.Span{}) {
		var got keys.Span
		if err := codec.Unmarshal(codec.Marshal(&want), &got); err != nil || got != want {
			t.Errorf("got %v, %v; want %v", got, err, want)
		}
	}
}

func TestDecodingRejectsABrokenSet(t *testing.T) {
	for name, set := range map[string]keys.Set{
		"an empty span": {{}},
		"out of order":  {keys.Users, keys.System},
		"an overlap":    {keys.Users, keys.Point(keys.User("a"))},
	} {
		if codec.Unmarshal(codec.Marshal(&set), new(keys.Set)) == nil {
			t.Errorf("%s: decoded", name)
		}
	}
}
