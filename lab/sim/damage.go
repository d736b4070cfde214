package sim

import (
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// RunBadMemory is Run for a seed in which one machine's rows are damaged again and again, besides the usual faults. No
// check of what clients see is eased. Odd seeds have watchers too.
func RunBadMemory(seed uint64, trace io.Writer) Report {
	played := seed | seed%2*watched
	w := newWorld(played, trace)
	s := newScenario(w)
	if len(s.sites) == 1 && s.sites[0] == 1 {
		s.spread(w, 3)
	}
	s.damaging, s.sturdy, s.timed = true, true, false
	report := run(played, w, s)
	report.Seed = seed
	return report
}

// damageRows has a row of one machine damaged about twice a second, until mend is called. In most seeds it does nothing.
func (n *nemesis) damageRows(seed uint64) (mend func()) {
	if !n.scenario.damaging {
		return func() {}
	}
	mended := false
	dice := &world{Rand: rand.New(rand.NewPCG(seed, 15))}
	victim := pick(dice, n.machines...)
	n.checks.damaged, n.checks.unsound = true, victim
	var strike func()
	strike = func() {
		if mended {
			return
		}
		if p := victim.process; p != nil {
			key, head := keyName(dice.IntN(n.scenario.keys)), dice.chance(0.3)
			p.input(func() { p.damageRow(key, head) })
		}
		n.after(dice.between(0, time.Second), strike)
	}
	strike()
	return func() { mended = true }
}

// damageRow changes a bit in the newest row of a key: in its value, or else in the sum of its head. To a read, the
// latter is the same as damage to any of the row's numbers, and it leaves those for the witness.
func (p *process) damageRow(key string, head bool) {
	for _, r := range p.hosted() {
		if !r.State().Span.Contains(key) || r.State().Frozen() {
			continue
		}
		row, exists, err := p.row(key, r.State().Closed)
		if err != nil || !exists || len(row.Value) == 0 || !row.Intact() {
			return
		}
		if head {
			row.Sum &^= 1 << (bits.Len64(uint64(row.Sum)) - 1) // so that it sorts before the row that it stands for
		} else {
			row.Value[0] ^= 1
		}
		p.tracef("n%d has its row of %q at %d damaged, in its head %v", p.id, key, row.Modified, head)
		p.counts["damaged row"]++
		if err := p.store.Put(row); err != nil {
			p.Fail(err)
		}
		p.emptyCache()
	}
}

// emptyCache has the store's cache forget every key, which it does when many spans are cleared at once. These hold no keys.
func (p *process) emptyCache() {
	var unused mvcc.Change
	for i := range 100 {
		unused.Clear = append(unused.Clear, keys.Point(fmt.Sprint(keys.Users.End, "unused", i)))
	}
	if err := p.store.Save(unused); err != nil {
		p.Fail(err)
	}
}

// row returns what the store has for a key, damaged or not. The node does not learn of any damage by this.
func (p *process) row(key string, at kv.Revision) (row kv.Record, exists bool, err error) {
	view := p.store.View()
	defer view.Close()
	err = view.Versions(keys.Point(key), 0, at, at, func(v *mvcc.Version) bool {
		row, exists = v.Record, true
		return false
	})
	return row, exists, err
}

// peek reads a key for the witness. It gives a value that damageRow has changed as it was before.
func (p *process) peek(key string, at kv.Revision) (kv.Record, bool, error) {
	if !p.scenario.damaging {
		return p.store.Get(key, at)
	}
	row, exists, err := p.row(key, at)
	if !row.Sum.Fits(row.Value) {
		row.Value[0] ^= 1
	}
	return row, exists, err
}
