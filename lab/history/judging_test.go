package history

import (
	"slices"
	"testing"
)

// expectFailed is as expect, but also counts the rows that were undecided or not tested.
func expectFailed(t *testing.T, h *History, want ...Promise) {
	t.Helper()
	report := Check(h)
	slices.Sort(want)
	if got := report.Failed(); !slices.Equal(got, want) {
		t.Errorf("failed: %q\nwanted: %q\n%v", got, want, report)
	}
}

func westCut() Fault {
	return Fault{
		Name: "cut", Sites: []string{"west"}, CutOff: true, Start: ms(10_000), End: ms(40_000), Recovered: ms(41_000),
	}
}

func TestChanges(t *testing.T) {
	change := func(site string, start, end int, c Change) Change {
		c.Name, c.Site, c.Node, c.Start, c.End = "pin", site, site+"-1", ms(start), ms(end)
		return c
	}
	done, failed, unmet := Change{}, Change{Error: "no"}, Change{Unmet: "still quorum"}
	for name, c := range map[string]struct {
		change Change
		broken bool
	}{
		"done":                            {change("east", 1_000, 2_000, done), false},
		"fails with no fault":             {change("east", 1_000, 2_000, failed), true},
		"fails as a fault begins":         {change("east", 9_000, 10_100, failed), false},
		"fails at a node that is cut off": {change("west", 20_000, 20_001, failed), false},
		"fails at a node that is not":     {change("east", 20_000, 20_001, failed), true},
		"waits out a fault":               {change("east", 9_000, 45_000, done), false},
		"times out in a fault":            {change("east", 9_000, 39_000, failed), false},
		"hangs with no fault":             {change("east", 50_000, 61_000, done), true},
		"hangs on after a fault":          {change("east", 30_000, 60_000, failed), true},
		"is done and not in force":        {change("east", 1_000, 2_000, unmet), true},
		"is undone by a fault":            {change("east", 9_000, 42_000, unmet), false},
		"moves data for long":             {change("east", 50_000, 90_000, Change{Gradual: true}), false},
		"never finishes moving data":      {change("east", 30_000, 90_000, Change{Gradual: true, Error: "no"}), true},
		"leaves one voter in a fault":     {change("east", 11_000, 42_000, Change{Unsafe: "one voter"}), true},
	} {
		t.Run(name, func(t *testing.T) {
			h := &History{Faults: []Fault{westCut()}, Changes: []Change{c.change}}
			if c.broken {
				expect(t, h, Changes)
			} else {
				expect(t, h)
			}
		})
	}
}

func TestAPinMayWaitOnlyForASiteThatKeepsFailing(t *testing.T) {
	const start = 100_000
	kill := func(node string, at int) Fault {
		return Fault{Name: "kill", Nodes: []string{node}, Start: ms(at), End: ms(at + 1_000), Recovered: ms(at + 2_000)}
	}
	last, flap, elsewhere := kill("west-1", start), kill("west-1", start), kill("east-2", start)
	flap.Repeated, elsewhere.Repeated = true, true
	for name, c := range map[string]struct {
		faults []Fault
		took   int
		broken bool
	}{
		"it failed once":           {[]Fault{last}, 30_000, true},
		"it failed twice":          {[]Fault{kill("west-1", start-20_000), last}, 30_000, false},
		"it flapped":               {[]Fault{flap}, 30_000, false},
		"the wait outlasts that":   {[]Fault{flap}, 45_000, true},
		"it also failed long ago":  {[]Fault{kill("west-1", start-70_000), last}, 30_000, true},
		"another site failed too":  {[]Fault{kill("east-1", start-20_000), last}, 30_000, true},
		"another site flapped":     {[]Fault{elsewhere}, 30_000, true},
		"it failed before the pin": {[]Fault{kill("west-1", start-20_000), kill("west-1", start-10_000)}, 30_000, true},
	} {
		t.Run(name, func(t *testing.T) {
			pin := Change{Name: "pin", Site: "east", Node: "east-1", Leader: "west", Start: ms(start), End: ms(start + c.took)}
			h := &History{Faults: c.faults, Changes: []Change{pin}}
			if c.broken {
				expect(t, h, Changes)
			} else {
				expect(t, h)
			}
		})
	}
}

// thoroughRun has something for every row to check.
func thoroughRun() *History {
	west := in("west")
	return &History{
		Plans:   []Plan{{Load: true, Changes: true, Faults: []string{"cut"}, CutOff: true}},
		Faults:  []Fault{westCut()},
		Changes: []Change{{Name: "quorum>owner", Switched: Span{"x", "y"}, Start: ms(1), End: ms(2)}},
		Ops: []Op{
			op(1, 2, put("x", "1$0", 1)),
			op(3, 4, audit, saw("x", "1$0", 1)),
			op(3, 4, at(1), saw("x", "1$0", 1)),
			op(3, 4, provided("x", "", 0), put("x", "2", 1), declined, saw("x", "1$0", 1)),
			op(20_000, 20_001, saw("x", "1$0", 1)),
			op(20_000, 20_001, west, refused),
			op(50_000, 50_001, final, saw("x", "1$0", 1)),
			op(50_000, 50_001, final, saw("x", "1$0", 1), west),
		},
	}
}

func TestARowThatShouldHaveBeenTestedMustBe(t *testing.T) {
	drop := func(i int) func(*History) { return func(h *History) { h.Ops = slices.Delete(h.Ops, i, i+1) } }
	for name, c := range map[string]struct {
		spoil func(*History)
		want  []Promise
	}{
		"all is tested":              {func(*History) {}, nil},
		"no change at all":           {func(h *History) { h.Changes = nil }, []Promise{SwitchDelay, Changes}},
		"no change is a switch":      {func(h *History) { h.Changes[0].Switched = Span{} }, []Promise{SwitchDelay}},
		"only idle keys switch":      {func(h *History) { h.Changes[0].Switched = Span{"y", "z"} }, []Promise{SwitchDelay}},
		"no change was asked for":    {func(h *History) { h.Changes, h.Plans[0].Changes = nil, false }, nil},
		"no audit":                   {drop(1), []Promise{Totals}},
		"no read at a revision":      {drop(2), []Promise{Snapshots}},
		"no write that was declined": {drop(3), []Promise{Errors}},
		"no request in the majority": {drop(4), []Promise{Recovery}},
		"no request in the minority": {drop(5), []Promise{Minorities}},
		"no fault":                   {func(h *History) { drop(5)(h); h.Faults = nil }, []Promise{Minorities, Recovery}},
		"faults were not recorded":   {func(h *History) { h.Faults, h.FaultsUnknown = nil, true }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := thoroughRun()
			c.spoil(h)
			expectFailed(t, h, c.want...)
		})
	}
}

func TestKeysThatKeepAMajorityAreJudgedInASevereFault(t *testing.T) {
	get := func(key string) func(*Op) { return func(o *Op) { o.Gets = append(o.Gets, key) } }
	late := func(parts ...func(*Op)) Op { return op(20_000, 23_000, append(parts, refused)...) }
	stuck := func(parts ...func(*Op)) Op { return op(10_000, 12_000, append(parts, unknown)...) }
	for name, c := range map[string]struct {
		ops    []Op
		broken bool
	}{
		"a spared key is late":    {[]Op{late(get("b"))}, true},
		"a spared range is late":  {[]Op{late(func(o *Op) { o.Spans = []Span{{"b", "g"}} })}, true},
		"a lost key is late":      {[]Op{late(get("x"))}, false},
		"some keys are lost":      {[]Op{late(get("b"), get("x"))}, false},
		"a range is partly lost":  {[]Op{late(scan)}, false},
		"the node is cut off":     {[]Op{op(10_000, 13_000, get("b"), refused, in("west"))}, false},
		"locked from a lost key":  {[]Op{stuck(put("b", "1", 0), put("x", "1", 0)), late(get("b"))}, false},
		"another key is locked":   {[]Op{stuck(put("c", "1", 0), put("x", "1", 0)), late(get("b"))}, true},
		"a read's hold has ended": {[]Op{stuck(get("b"), get("x")), late(get("b"))}, true},
		"locked at second hand": {[]Op{
			stuck(put("b", "1", 0), put("c", "1", 0)), stuck(put("c", "2", 0), put("x", "2", 0)), late(get("b"))}, false},
	} {
		t.Run(name, func(t *testing.T) {
			cut := westCut()
			cut.Severe, cut.Spared = true, []Span{{"a", "e"}, {"e", "m"}}
			h := &History{Ops: append(c.ops, op(0, 100)), Faults: []Fault{cut}}
			if c.broken {
				expect(t, h, Recovery)
			} else {
				expect(t, h)
			}
		})
	}
}

func TestNoFaultExcusesARejection(t *testing.T) {
	future := op(20_000, 20_001, at(1), refused, in("west"))
	future.Rejected = true
	expect(t, &History{Ops: []Op{future}, Faults: []Fault{westCut()}}, Errors)
}

func TestAStoreThatIsAlwaysSlowIsLate(t *testing.T) {
	expect(t, &History{Ops: []Op{op(0, 5_000), op(0, 5_000), op(0, 5_000)}}, SwitchDelay)
}

func TestARecoveryExcusesOnlyWhatItReported(t *testing.T) {
	lostWrite := []Promise{Durability, Linearizability, Serializability}
	for name, c := range map[string]struct {
		want []Promise
		ops  []Op
	}{
		"a write above the revision is lost": {nil, []Op{
			op(1, 2, put("x", "1", 5)), op(3, 4, put("x", "2", 6)), op(5, 6, scan, sawPut("x", "2", 6, 2)),
			op(20, 21, put("x", "3", 9)), op(22, 23, final, sawPut("x", "3", 9, 2))}},
		"it survives": {nil, []Op{op(3, 4, put("x", "2", 6)), op(20, 21, final, saw("x", "2", 6))}},
		"a delete is lost": {nil, []Op{
			op(1, 2, put("x", "1", 5)), op(3, 4, put("x", "", 6)), op(5, 6, saw("x", "", 0)),
			op(20, 21, final, saw("x", "1", 5))}},
		"an unknown outcome is seen and lost": {nil, []Op{
			op(3, 4, put("x", "2", 0), unknown), op(5, 6, saw("x", "2", 6)), op(20, 21, final)}},
		"half of a transfer is lost": {nil, []Op{
			op(3, 4, put("a", "1$5", 6), put("x", "1$-5", 6)), op(20, 21, audit, saw("a", "1$5", 6))}},
		"the other half is lost too": {lostWrite, []Op{
			op(3, 4, put("a", "1$5", 6), put("x", "1$-5", 6)), op(20, 21, final)}},
		"a write at the revision is lost":  {lostWrite, []Op{op(1, 2, put("x", "1", 5)), op(20, 21, final)}},
		"a write to another key is lost":   {lostWrite, []Op{op(1, 2, put("a", "1", 6)), op(20, 21, final)}},
		"a write after the outage is lost": {lostWrite, []Op{op(11, 12, put("x", "1", 6)), op(20, 21, final)}},
		"a lost write comes back": {stale, []Op{
			op(3, 4, put("x", "2", 6)), op(20, 21, saw("x", "", 0)), op(22, 23, saw("x", "2", 6))}},
		"it was missed before the outage": {stale, []Op{
			op(3, 4, put("x", "2", 6)), op(5, 6, saw("x", "", 0)), op(20, 21, final)}},
	} {
		t.Run(name, func(t *testing.T) {
			recovery := Fault{Name: "recover", Loss: &Loss{Since: ms(10), Tails: []Tail{{Span{"m", "z"}, 5}}}}
			expect(t, &History{Ops: c.ops, Faults: []Fault{recovery}, FaultsUnknown: true}, c.want...)
		})
	}
}
