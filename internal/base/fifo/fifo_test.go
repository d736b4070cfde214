package fifo

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAQueueKeepsItsOrderAndNothingElse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue, want []int
	for next := 1; next < 10000; {
		for range random.IntN(1 << random.IntN(8)) {
			queue, want, next = append(queue, next), append(want, next), next+1
		}
		array, n := queue, random.IntN(len(queue)+1)
		queue, want = Drop(queue, n), want[n:]
		held := slices.DeleteFunc(slices.Clone(array), func(v int) bool { return v == 0 })
		if !slices.Equal(queue, want) || !slices.Equal(held, want) {
			t.Fatalf("the queue is %v and its array has %v, not %v", queue, held, want)
		}
	}
}

func TestAShortQueueDoesNotAllocate(t *testing.T) {
	queue := []int{1, 2}
	if n := testing.AllocsPerRun(1, func() {
		for range 100 {
			queue = Drop(append(queue, 3), 1)
		}
	}); n > 0 {
		t.Errorf("it allocated %v times", n)
	}
}
