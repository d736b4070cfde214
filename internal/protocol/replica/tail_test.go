package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

func TestAWriterDoesNotMeetThePreparesThatOnlyCompareWhatItDoes(t *testing.T) {
	const prepares = 100
	gate := keys.Set{keys.Point("gate")}
	put := func(i int) kv.Footprint {
		key := keys.Point(fmt.Sprint("key", i))
		return kv.Footprint{All: keys.Set{gate[0], key}, Writes: keys.Set{key}}
	}
	var tail Tail
	for i := range prepares {
		e := &Entry{Footprint: put(i)}
		e.Command, e.Index = new(group.Prepare), uint64(i+1)
		tail.push(e)
	}
	for _, test := range []struct {
		kv.Footprint
		meets int
	}{{put(prepares), 0}, {put(7), 1}, {kv.Footprint{All: put(7).All}, 1}, {kv.Footprint{All: gate, Writes: gate}, prepares}} {
		if met := slices.Compact(slices.Collect(tail.PreparingAgainst(test.Footprint))); len(met) != test.meets {
			t.Errorf("%q meets %d prepares, want %d", test.Footprint, len(met), test.meets)
		}
	}
	if met := slices.Collect(tail.Preparing(gate)); len(met) != prepares {
		t.Errorf("%d prepares will lock the key that all %d compare", len(met), prepares)
	}
}
