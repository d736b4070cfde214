package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// No row is damaged here, and no put. Only the entry's digest shows that node 3 was about to do something else than the others.
func TestAComparisonOrADeletionThatIsDamagedInOneReplicasLogIsNotActedOn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		from, to string
		txn      *kv.Txn
		want     string
	}{
		"compared value": {"sound", "round", ifSound(putAt(fragile, "newer")), "newer"},
		"across groups":  {"sound", "round", ifSound(putAt(fragile, "newer"), putAt(keys.User("y"), "too")), "newer"},
		"deleted key":    {"a-fragilf", "a-fragile", then(kv.Op{Kind: kv.OpDelete, Span: keys.Point(keys.User("a-fragilf"))}), "sound"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
			s.order(func(done func(error)) { s.byID[1].process.host.Split(keys.User("x"), done) })
			s.scenario.damaging = true
			s.garble(c.from, c.to, 3)
			s.succeed(1, c.txn)
			s.sleep(100 * time.Millisecond)
			s.expectEverywhere(fragile, c.want)
			s.expectMended(3)
		})
	}
}

// Node 3 would keep the old value, and so serve half of a transaction.
func TestAnOutcomeThatIsDamagedInOneReplicasLogIsNotActedOn(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*group.Resolve){
		"verdicts": func(r *group.Resolve) { r.Verdicts = append(kv.Verdicts{2}, r.Verdicts[min(len(r.Verdicts), 1):]...) },
		"revision": func(r *group.Resolve) { r.Revision ^= 1 << 40 },
		"request":  func(r *group.Resolve) { r.Request.Seq ^= 1 << 20 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
			s.order(func(done func(error)) { s.byID[1].process.host.Split(keys.User("x"), done) })
			s.scenario.damaging = true
			s.garbleResolves(damage, 3)
			s.succeed(1, ifSound(putAt(fragile, "newer"), putAt(keys.User("y"), "too")))
			s.sleep(300 * time.Millisecond)
			s.expectEverywhere(fragile, "newer")
			s.expectEverywhere(keys.User("y"), "too")
			s.expectMended(3)
		})
	}
}

// garbleResolves changes the resolves in the log entries that reach a node.
func (s *script) garbleResolves(damage func(*group.Resolve), at plan.NodeID) {
	s.drop(func(m wire.Message) bool {
		raft, ok := m.(*wire.Raft)
		for i := 0; ok && i < len(raft.Entries); i++ {
			var e group.Entry
			if codec.Unmarshal(raft.Entries[i].Data, &e) != nil {
				continue
			}
			for resolve := range e.Resolves() {
				damage(resolve)
				raft.Entries[i].Data = codec.Append(nil, &e)
			}
		}
		return false
	}, at)
}
