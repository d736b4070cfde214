package serve

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

var wanted, unwanted = keys.Set{keys.Point("a")}, keys.Set{keys.Point("b")}

func TestWhomATruceHolds(t *testing.T) {
	const from = 1000
	for name, test := range map[string]struct {
		writes                keys.Set
		born, waited          kv.Revision
		alone, prepares, held bool
	}{
		"a younger writer":               {writes: wanted, born: from + 1, held: true},
		"an older writer":                {writes: wanted, born: from},
		"a writer of other keys":         {writes: unwanted, born: from + 1},
		"a writer that has waited long":  {writes: wanted, born: from + 1, waited: clock.Revisions(exemptAfter) + 1},
		"a write in the only group read": {writes: wanted, born: from + 1, alone: true},
		"a prepare in that group":        {writes: wanted, born: from + 1, alone: true, prepares: true, held: true},
	} {
		var all truces
		all.begin(&wire.Truce{Keys: wanted, From: from, Alone: test.alone}, 1)
		if all.hold(test.writes, group.Age{Born: test.born}, test.prepares, test.born+test.waited) != test.held {
			t.Errorf("%s: held is %v", name, !test.held)
		}
	}
}

func TestATruceLapsesUnlessItIsRenewed(t *testing.T) {
	var all truces
	start := clock.Instant(1)
	lapsing := &wire.Truce{Reader: group.Age{Node: 1}, Keys: unwanted, From: 1}
	renewed := &wire.Truce{Reader: group.Age{Node: 2}, Keys: wanted, From: 1}
	holds := func(set keys.Set) bool { return all.hold(set, group.Age{Born: 2}, true, 2) }
	all.begin(lapsing, start)
	all.begin(renewed, start)
	all.begin(renewed, start.Add(truceLapses))
	if freed := all.expire(start.Add(truceLapses + 1)); len(freed) != 1 || holds(unwanted) || !holds(wanted) {
		t.Errorf("the keys freed were %v", freed)
	}
	all.end(renewed.Reader)
	if holds(wanted) {
		t.Error("a truce outlived its end")
	}
}

func TestAStarvedReadStopsOldWritersButNotAllTheTime(t *testing.T) {
	var all truces
	all.begin(&wire.Truce{Keys: wanted, From: 1, Starved: true}, 1)
	holdsAt := func(now time.Duration) bool { return all.hold(wanted, group.Age{Born: 2}, true, clock.Revisions(now)) }
	if late := 10 * reliefEvery; holdsAt(late) || !holdsAt(late+reliefLasts) {
		t.Error("an old writer should pass during the relief, and only then")
	}
}
