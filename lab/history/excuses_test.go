package history

import "testing"

// A delete whose outcome is unknown takes effect just before a recovery, and is lost as announced.
func TestARecoveryMayLoseADeleteWhoseOutcomeIsUnknown(t *testing.T) {
	header := func(revision int64) func(*Op) { return func(o *Op) { o.Revision = revision } }
	check := func(t *testing.T, absentAt int64, want ...Promise) {
		recovery := Fault{Name: "recover", Loss: &Loss{Since: ms(10), Tails: []Tail{{Span{"m", "z"}, 5}}}}
		expect(t, &History{Faults: []Fault{recovery}, FaultsUnknown: true, Ops: []Op{
			op(1, 2, put("x", "1", 3)),
			op(3, 12, put("x", "", 0), unknown),
			op(5, 6, saw("x", "", 0), header(absentAt)),
			op(20, 21, final, saw("x", "1", 3), header(9)),
		}}, want...)
	}
	t.Run("it was seen only above what was kept", func(t *testing.T) { check(t, 7) })
	t.Run("it was seen at a revision that was kept", func(t *testing.T) { check(t, 4, Linearizability) })
}

// Reads take no locks, and nor do transactions that begin after a group is known to be down (docs/promises.md).
func TestOnlyALockThatCanExistExcusesASparedKey(t *testing.T) {
	get := func(key string) func(*Op) { return func(o *Op) { o.Gets = append(o.Gets, key) } }
	for name, ops := range map[string][]Op{
		"a read waits for a group that is down": {
			op(12_500, 19_000, get("b"), get("x"), refused),
			op(13_000, 18_000, put("b", "1", 0), refused),
		},
		"a transaction begins 5 s into the outage": {
			op(15_000, 15_500, put("b", "1", 0), put("x", "1", 0), refused),
			op(18_000, 21_000, get("b"), refused),
		},
	} {
		t.Run(name, func(t *testing.T) {
			cut := westCut()
			cut.Severe, cut.Spared = true, []Span{{"a", "m"}}
			expect(t, &History{Ops: append(ops, op(0, 100)), Faults: []Fault{cut}}, Recovery)
		})
	}
}

// A fault cannot be the cause of a delay that was over the bound before the fault began.
func TestAFaultExcusesNoDelayFromBeforeIt(t *testing.T) {
	all := Fault{Name: "kill-all", Sites: []string{"east", "west"}, Severe: true}
	all.Start, all.End, all.Recovered = ms(10_000), ms(10_100), ms(13_000)
	h := &History{Ops: []Op{op(0, 100), op(0, 100), op(3_000, 10_001, unknown)}, Faults: []Fault{all}}
	if report := Check(h); len(broken(report)) == 0 {
		t.Errorf("a request that had hung for 7 s with no fault in force was excused\n%v", report)
	}
}

// A delete of unknown outcome takes effect, a read sees the key absent, and a recovery then loses the delete, as it
// announced. The old value is back, and no promise is broken.
func TestARecoveryExcusesALostDeleteOfUnknownOutcome(t *testing.T) {
	recovery := Fault{Name: "recover", Loss: &Loss{Since: ms(10), Tails: []Tail{{Span{"m", "z"}, 5}}}}
	expect(t, &History{Faults: []Fault{recovery}, FaultsUnknown: true, Ops: []Op{
		op(1, 2, put("x", "1", 5)), op(3, 4, put("x", "", 0), unknown), op(5, 6, saw("x", "", 0)),
		op(20, 21, final, saw("x", "1", 5)),
	}})
}

// A recovery has reads refused at the revisions that it may have changed. That excuses no other rejection.
func TestARecoveryExcusesOnlyTheRejectionsThatItAnnounced(t *testing.T) {
	const compacted = "etcdserver: mvcc: required revision has been compacted"
	recovery := Fault{Name: "recover", Loss: &Loss{Since: ms(10), Refused: []Window{{Tail{Span{"m", "z"}, 5}, 9}}}}
	for name, c := range map[string]struct {
		key, err string
		at       int64
		early    bool
		want     []Promise
	}{
		"announced":           {"x", compacted, 6, false, nil},
		"another key":         {"a", compacted, 6, false, []Promise{Errors}},
		"a kept revision":     {"x", compacted, 5, false, []Promise{Errors}},
		"a later revision":    {"x", compacted, 9, false, []Promise{Errors}},
		"before the recovery": {"x", compacted, 6, true, []Promise{Errors}},
		"another error":       {"x", "etcdserver: mvcc: required revision is a future revision", 6, false, []Promise{Errors}},
	} {
		t.Run(name, func(t *testing.T) {
			read := op(20, 21, at(c.at), refused)
			if c.early {
				read = op(1, 2, at(c.at), refused)
			}
			read.Gets, read.Error, read.Rejected = []string{c.key}, c.err, true
			expect(t, &History{Faults: []Fault{recovery}, FaultsUnknown: true, Ops: []Op{read}}, c.want...)
		})
	}
}

func TestKeysMayBeInDoubtOnlyIfListedAndUntilAccepted(t *testing.T) {
	recovery := Fault{Name: "recover", Loss: &Loss{Since: ms(10), InDoubt: []Span{{"m", "z"}}, Accepted: ms(30)}}
	for name, c := range map[string]struct {
		key  string
		read Op
		want []Promise
	}{
		"listed":          {"x", op(20, 21, refused), nil},
		"another key":     {"a", op(20, 21, refused), []Promise{Errors}},
		"before the loss": {"x", op(1, 2, refused), []Promise{Errors}},
		"once accepted":   {"x", op(31, 32, refused), []Promise{Errors}},
	} {
		t.Run(name, func(t *testing.T) {
			c.read.Gets, c.read.Error, c.read.Rejected = []string{c.key}, "shapeshift: a key is in doubt", true
			expect(t, &History{Faults: []Fault{recovery}, FaultsUnknown: true, Ops: []Op{c.read}}, c.want...)
		})
	}
}

func TestARejectionThatARecoveryAnnouncedIsNoFailureButMustBePrompt(t *testing.T) {
	loss := &Loss{Since: ms(10), Refused: []Window{{Tail{Span{"m", "z"}, 5}, 9}}}
	recovery := Fault{Name: "recover", Start: ms(5), End: ms(15), Recovered: ms(20), Loss: loss}
	for name, c := range map[string]struct {
		at   int64
		took int
		want int // broken rows
	}{
		"announced":     {6, 1, 0},
		"late":          {6, 3_000, 1},
		"not announced": {9, 1, 2},
	} {
		read := op(60_000, 60_000+c.took, at(c.at), refused)
		read.Gets, read.Error, read.Rejected = []string{"x"}, "required revision has been compacted", true
		if got := broken(Check(&History{Faults: []Fault{recovery}, Ops: []Op{read}})); len(got) != c.want {
			t.Errorf("%s: %q are broken", name, got)
		}
	}
}
