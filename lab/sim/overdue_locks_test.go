package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A partial backup leaves out the keys that this report names, so it may name too many, but never too few.
func TestAReportOfOldLocksOnLongKeysIsSmallAndLacksNone(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.twoGroupsApart()
	s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 5 && is[*wire.Request](m) })
	var locked []keys.Span
	p := s.byID[1].process
	for i := range 100 {
		key := keys.Point(fmt.Sprint(keyName(0), strings.Repeat("p", 8000), i))
		puts := []kv.Op{{Kind: kv.OpPut, Span: key}, {Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(3), i))}}
		locked = append(locked, key)
		p.input(func() { p.host.Submit(nil, &kv.Txn{Then: puts}, func(kv.Result, error) {}) })
	}
	s.sleep(3 * time.Second)

	reported, _ := p.host.Report(keys.Point(keyName(0)), 1)
	if size := len(codec.Marshal(&reported[0])); size > 1<<20 {
		t.Errorf("the report has %d bytes", size)
	}
	for i, key := range locked {
		names := func(l wire.OverdueLock) bool {
			return l.Writes.Touches(key) && l.Everywhere.Touches(keys.Point(fmt.Sprint(keyName(3), i)))
		}
		if !slices.ContainsFunc(reported[0].Overdue, names) {
			t.Fatalf("none of the %d locks reported is on key %d", len(reported[0].Overdue), i)
		}
	}
}
