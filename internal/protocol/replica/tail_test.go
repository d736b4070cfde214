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

// The leader goes through all the keys of each entry that it is given, so one for each shared key would take quadratic time.
func TestALargePrepareIsFoundOnceByAWriteOfTheSameKeys(t *testing.T) {
	var set keys.Set
	for i := range 1000 {
		set = append(set, keys.Point(fmt.Sprintf("k%04d", i)))
	}
	var tail Tail
	f := kv.Footprint{All: set, Writes: set}
	tail.push(&Entry{Position: group.Position{Index: 1}, Entry: group.Entry{Command: new(group.Prepare)}, Footprint: f})
	if found := slices.Collect(tail.PreparingAgainst(f)); len(found) != 1 {
		t.Errorf("it was found %d times", len(found))
	}
}
