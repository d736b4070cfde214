package outbox

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestACallIsFoundUntilItIsRemoved(t *testing.T) {
	var table callTable
	var open []uint64
	random, id := rand.New(rand.NewPCG(1, 1)), uint64(math.MaxUint64-1000)
	end := func(i int) {
		c := table.find(open[i])
		if c == nil || c.owner != open[i] {
			t.Fatalf("call %d came back as %+v", open[i], c)
		}
		if table.remove(c); table.find(open[i]) != nil {
			t.Fatalf("call %d is still there", open[i])
		}
		open[i], open = open[len(open)-1], open[:len(open)-1]
	}
	for range 200000 {
		id++
		table.add(call{address: address{to: 1}, id: id, owner: id})
		for open = append(open, id); len(open) > 0 && random.IntN(100) < 49; {
			end(max(len(open)-1-random.IntN(100), 0))
		}
	}
	if len(table.older) == 0 {
		t.Fatal("no call has outlasted the ring")
	}
	for len(open) > 0 {
		end(0)
	}
	if table.held+len(table.older) != 0 {
		t.Errorf("%d calls are left in the ring, and %d beside it", table.held, len(table.older))
	}
}
