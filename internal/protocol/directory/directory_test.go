package directory

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

func TestNewerEpochsWinKeyByKey(t *testing.T) {
	var d Directory
	for _, step := range []struct {
		name       string
		start, end string
		epoch      plan.Epoch
		want       string
	}{
		{"the first group", "a", "z", 1, "a-z@1"},
		{"a group split out of its middle", "g", "m", 3, "a-g@1 g-m@3 m-z@1"},
		{"late word of the first", "a", "z", 2, "a-g@2 g-m@3 m-z@2"},
		{"part of what is known", "h", "k", 3, "a-g@2 g-m@3 m-z@2"},
		{"a merge", "a", "m", 4, "a-m@4 m-z@2"},
		{"news of a neighbour, from before the merge", "k", "t", 3, "a-m@4 m-t@3 t-z@2"},
	} {
		d.Learn(plan.Descriptor{Span: keys.Span{Start: step.start, End: step.end}, Epoch: step.epoch})
		var got []string
		for _, e := range d.Within(keys.Span{Start: "a", End: "z"}, 10) {
			got = append(got, fmt.Sprintf("%s-%s@%d", e.Span.Start, e.Span.End, e.Epoch))
		}
		if strings.Join(got, " ") != step.want {
			t.Fatalf("after %s: %v, want %s", step.name, got, step.want)
		}
	}
	if e, _ := d.Lookup("m"); e.Epoch != 3 {
		t.Errorf("a span's end belongs to the next, not to %+v", e)
	}
	if _, known := d.Lookup("z"); known {
		t.Error("found a key past the last span")
	}
}

func numbered(from, to int, epoch plan.Epoch) plan.Descriptor {
	return plan.Descriptor{Span: keys.Span{Start: fmt.Sprintf("%06d", from), End: fmt.Sprintf("%06d", to)}, Epoch: epoch}
}

func TestLearningManyIsLearningEachInTurn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var together, singly Directory
		for range 4 {
			var all []plan.Descriptor
			for range 10 {
				from := random.IntN(100)
				all = append(all, numbered(from, from+1+random.IntN(12), plan.Epoch(random.IntN(4))))
				singly.Learn(all[len(all)-1])
			}
			if together.LearnMany(all); !reflect.DeepEqual(together.All(), singly.All()) {
				t.Fatalf("after %v: %v, want %v", all, together.All(), singly.All())
			}
		}
	}
}

// Each of a site's three nodes introduces its third of 20,000 groups.
func BenchmarkIntroductions(b *testing.B) {
	var nodes [3][]plan.Descriptor
	for i := range 20_000 {
		nodes[i%3] = append(nodes[i%3], numbered(i, i+1, 1))
	}
	b.Run("singly", func(b *testing.B) {
		for b.Loop() {
			var d Directory
			for _, all := range nodes {
				for _, news := range all {
					d.Learn(news)
				}
			}
		}
	})
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			var d Directory
			for _, all := range nodes {
				d.LearnMany(all)
			}
		}
	})
}
