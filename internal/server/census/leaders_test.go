package census

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// keySpace is groups that answer after a second.
type keySpace struct {
	mu     sync.Mutex
	bounds []string
	epochs []plan.Epoch
	churn  bool // split or merge a group at each question
}

func newKeySpace(starts []string) *keySpace {
	bounds := []string{keys.Users.Start, keys.Users.End}
	for _, start := range starts {
		bounds = append(bounds, keys.User(start))
	}
	bounds = slices.Compact(slices.Sorted(slices.Values(bounds)))
	return &keySpace{bounds: bounds, epochs: make([]plan.Epoch, len(bounds)-1)}
}

func (s *keySpace) inspect(_ context.Context, key string) (wire.GroupStatus, error) {
	time.Sleep(time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.churn {
		s.change(rand.IntN(len(s.epochs)))
	}
	next, _ := slices.BinarySearch(s.bounds, key+"\x00")
	span := keys.Span{Start: s.bounds[next-1], End: s.bounds[next]}
	return wire.GroupStatus{Descriptor: plan.Descriptor{Span: span, Epoch: s.epochs[next-1]}}, nil
}

func (s *keySpace) change(i int) {
	s.epochs[i]++
	if cut := s.bounds[i] + "5"; cut < s.bounds[i+1] && rand.IntN(2) == 0 {
		s.bounds, s.epochs = slices.Insert(s.bounds, i+1, cut), slices.Insert(s.epochs, i, s.epochs[i])
	} else if i > 0 {
		s.epochs[i-1] = max(s.epochs[i-1]+1, s.epochs[i])
		s.bounds, s.epochs = slices.Delete(s.bounds, i, i+1), slices.Delete(s.epochs, i, i+1)
	}
}

// countRounds checks that a census covers every key once, and returns its size and its round trips.
func countRounds(t *testing.T, s *keySpace, hints []string) (groups, rounds int) {
	began := time.Now()
	found, err := cover(t.Context(), s.inspect, keys.Users, hints)
	if err != nil {
		t.Fatal(err)
	}
	end := keys.Users.Start
	for _, g := range found {
		if g.Descriptor.Span.Start != end {
			t.Fatalf("%v follows %q", g.Descriptor.Span, end)
		}
		end = g.Descriptor.Span.End
	}
	if end != keys.Users.End {
		t.Fatalf("the list ends at %q", end)
	}
	return len(found), int(time.Since(began) / time.Second)
}

func TestCensusTakesFewRoundTrips(t *testing.T) {
	const groups = 10_000
	for name, start := range map[string]func(int) string{
		"decimal": func(i int) string { return fmt.Sprintf("ship/site%d/%012d", i%5, i*3989) },
		"hashed":  func(i int) string { return fmt.Sprintf("user%x", uint64(i+1)*0x9e3779b97f4a7c15) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var starts []string
			for i := range groups - 1 {
				starts = append(starts, start(i))
			}
			space := newKeySpace(starts)
			n, cold := countRounds(t, space, nil)
			_, warm := countRounds(t, space, slices.Clone(space.bounds[1:groups]))
			t.Logf("%s: %d round trips cold, %d warm", name, cold, warm)
			if n != groups || cold > 100 || warm > 25 {
				t.Errorf("%s: found %d groups", name, n)
			}
		})
	}
}

func TestCensusAmidSplitsAndMerges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 20 {
			var starts []string
			for i := range 200 {
				starts = append(starts, fmt.Sprint(i))
			}
			space := newKeySpace(starts)
			space.churn = true
			countRounds(t, space, slices.Clone(space.bounds[1:100]))
		}
	})
}

func TestOnlyTheGroupsThatNoMemberClaimsAreAskedAbout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var starts []string
		for i := range 2000 {
			starts = append(starts, fmt.Sprint(10000+i))
		}
		s := newKeySpace(starts)
		var claimed []wire.GroupStatus
		for i := range s.epochs {
			if i%100 != 7 {
				claimed = append(claimed, wire.GroupStatus{Descriptor: plan.Descriptor{Span: keys.Span{Start: s.bounds[i], End: s.bounds[i+1]}}})
			}
		}
		began := time.Now()
		found, err := cover(t.Context(), s.inspect, keys.Users, slices.Clone(s.bounds[1:len(s.epochs)]), claimed...)
		if err != nil || len(found) != len(s.epochs) || time.Since(began) != time.Second {
			t.Errorf("found %d of %d groups in %v: %v", len(found), len(s.epochs), time.Since(began), err)
		}
	})
}
