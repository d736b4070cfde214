package history

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func ms(n int) Time { return Time(n) * Time(time.Millisecond) }

func op(call, end int, parts ...func(*Op)) Op {
	o := Op{Kind: "txn", Site: "east", Node: "east-1", Call: ms(call), Return: ms(end), Outcome: OK}
	for _, part := range parts {
		part(&o)
	}
	return o
}

func put(key, value string, revision int64) func(*Op) {
	return func(o *Op) { o.Writes, o.Revision = append(o.Writes, Write{key, value}), revision }
}

func saw(key, value string, revision int64) func(*Op) { return sawPut(key, value, revision, 0) }

func sawPut(key, value string, revision, puts int64) func(*Op) {
	return func(o *Op) {
		o.Reads, o.Revision = append(o.Reads, Read{key, value, revision, puts}), max(o.Revision, revision)
	}
}

func provided(key, value string, revision int64) func(*Op) {
	return func(o *Op) { o.If = append(o.If, Read{Key: key, Value: value, Revision: revision}) }
}

func at(revision int64) func(*Op) { return func(o *Op) { o.At = revision } }
func in(site string) func(*Op)    { return func(o *Op) { o.Site, o.Node = site, site+"-1" } }
func scan(o *Op)                  { o.Spans = []Span{{"a", "~"}} }
func final(o *Op)                 { scan(o); o.Kind = Final }
func audit(o *Op)                 { scan(o); o.Kind = Audit }
func declined(o *Op)              { o.Declined = true }
func unknown(o *Op)               { o.Outcome, o.Revision = Unknown, 0 }
func refused(o *Op)               { o.Outcome, o.Revision = NotApplied, 0 }

// failed leaves out Headers, since only the histories in headers_test.go give their reads true ones.
func failed(r *Report) []Promise {
	return slices.DeleteFunc(r.Failed(), func(p Promise) bool { return p == Headers })
}

func broken(r *Report) []Promise {
	return slices.DeleteFunc(failed(r), func(p Promise) bool { return r.Verdicts[p].Violations == 0 })
}

func expect(t *testing.T, h *History, want ...Promise) {
	t.Helper()
	report := Check(h)
	slices.Sort(want)
	if got := broken(report); !slices.Equal(got, want) {
		t.Errorf("broken: %q\nwanted: %q\n%v", got, want, report)
	}
}

var (
	stale      = []Promise{Linearizability, Serializability, NoGoingBack}
	badKey     = []Promise{Linearizability, Serializability}
	acrossKeys = []Promise{Serializability}
)

var anomalies = map[string]struct {
	want []Promise
	ops  []Op
}{
	"stale read": {stale, []Op{
		op(1, 2, put("x", "1", 1)), op(3, 4, put("x", "2", 2)), op(5, 6, saw("x", "1", 1))}},
	"read goes back": {stale, []Op{
		op(1, 9, put("x", "1", 1)), op(2, 3, saw("x", "1", 1)), op(4, 5, saw("x", "", 0))}},
	"read of the future": {badKey, []Op{op(1, 2, saw("x", "1", 1)), op(3, 4, put("x", "1", 1))}},
	"delete is undone": {stale, []Op{
		op(1, 2, put("x", "1", 1)), op(3, 4, put("x", "", 2)), op(5, 6, saw("x", "1", 1))}},
	"old absence": {stale, []Op{
		op(1, 2, put("x", "1", 1)), op(3, 4, put("x", "", 2)), op(5, 6, put("x", "3", 3)), op(7, 8, scan)}},
	"lost update": {badKey, []Op{
		op(1, 9, provided("x", "", 0), put("x", "1", 1)), op(1, 9, provided("x", "", 0), put("x", "2", 2))}},
	"write skew": {acrossKeys, []Op{
		op(1, 9, provided("y", "", 0), put("x", "1", 1)), op(1, 9, provided("x", "", 0), put("y", "2", 2))}},
	"phantom": {acrossKeys, []Op{op(1, 9, scan, put("x", "1", 1)), op(1, 9, scan, put("y", "2", 2))}},
	"fractured read": {acrossKeys, []Op{
		op(1, 9, put("x", "1", 1), put("y", "1", 1)), op(1, 9, saw("x", "1", 1), saw("y", "", 0))}},
	"long fork": {acrossKeys, []Op{
		op(1, 9, put("x", "1", 1)), op(1, 9, put("y", "2", 2)),
		op(1, 9, scan, saw("x", "1", 1)), op(1, 9, scan, saw("y", "2", 2))}},
	"causal reverse": {acrossKeys, []Op{
		op(2, 3, put("x", "1", 2)), op(4, 5, put("y", "2", 1)), op(1, 9, scan, saw("y", "2", 1))}},
	"half of an unknown outcome": {acrossKeys, []Op{
		op(1, 2, put("x", "1", 1), put("y", "1", 1), unknown),
		op(3, 4, saw("x", "1", 1)), op(5, 6, saw("y", "", 0))}},
	"declined for no reason": {acrossKeys, []Op{
		op(1, 2, provided("x", "", 0), put("x", "1", 1), declined, saw("x", "", 0))}},
	"revisions fall": {acrossKeys, []Op{op(1, 2, put("x", "1", 2)), op(3, 4, put("x", "2", 1))}},
	"lost write": {[]Promise{Durability, Linearizability, Serializability}, []Op{
		op(1, 2, put("x", "1", 1)), op(3, 4, final, saw("x", "1", 1)), op(3, 4, final, in("west"))}},
	"money is made": {[]Promise{Totals}, []Op{
		op(1, 2, put("x", "1$-5", 1), put("y", "1$6", 1)),
		op(3, 4, audit, saw("x", "1$-5", 1), saw("y", "1$6", 1))}},
	"refused write is seen": {[]Promise{Errors}, []Op{
		op(1, 2, put("x", "1", 1), refused), op(3, 4, saw("x", "1", 1))}},
	"declined write is seen": {[]Promise{Errors}, []Op{
		op(1, 2, provided("y", "?", 9), put("x", "1", 1), declined, saw("y", "", 0)), op(3, 4, saw("x", "1", 1))}},
	"value from nowhere": {[]Promise{Errors}, []Op{op(1, 2, saw("x", "1", 1))}},
	"applied twice, by revision": {[]Promise{Revisions}, []Op{
		op(1, 2, put("x", "1", 1)), op(3, 4, saw("x", "1", 2))}},
	"applied twice, by count": {[]Promise{Revisions}, []Op{
		op(1, 2, put("x", "1", 2)), op(3, 4, sawPut("x", "1", 2, 2))}},
	"dropped, by count": {[]Promise{Revisions}, []Op{
		op(1, 2, put("x", "1", 1)), op(3, 4, put("x", "2", 2)), op(5, 6, sawPut("x", "2", 2, 1))}},
	"shared revision": {[]Promise{Revisions}, []Op{op(1, 2, put("x", "1", 1)), op(3, 4, put("x", "2", 1))}},
	"snapshot changes": {[]Promise{Snapshots}, []Op{
		op(1, 2, at(5), saw("x", "", 0)), op(3, 4, put("x", "1", 5))}},
	"snapshot is too new": {[]Promise{Snapshots}, []Op{
		op(1, 2, put("x", "1", 6)), op(3, 4, at(5), saw("x", "1", 6))}},

	"fine: an unknown outcome lands late": {nil, []Op{
		op(1, 2, put("x", "1", 0), unknown), op(3, 4, saw("x", "", 0)), op(5, 6, sawPut("x", "1", 7, 1))}},
	"fine: an unknown outcome is never seen": {nil, []Op{
		op(1, 2, put("x", "1", 0), unknown), op(3, 4, put("x", "2", 2)), op(5, 6, sawPut("x", "2", 2, 2))}},
	"fine: an unknown delete": {nil, []Op{
		op(1, 2, put("x", "", 0), unknown), op(3, 4, put("x", "1", 1)), op(5, 6, final)}},
	"fine: revisions of strangers fall": {nil, []Op{op(1, 2, put("x", "1", 2)), op(3, 4, put("y", "2", 1))}},
	"fine: a read of the past": {nil, []Op{
		op(1, 2, put("x", "1", 1)), op(3, 4, put("x", "2", 2)), op(5, 6, at(1), saw("x", "1", 1))}},
}

func TestAnomalies(t *testing.T) {
	for name, c := range anomalies {
		t.Run(name, func(t *testing.T) { expect(t, &History{Ops: c.ops, FaultsUnknown: true}, c.want...) })
	}
}

func TestEvidenceIsTheShortCycle(t *testing.T) {
	ops := []Op{op(1, 2, put("x", "1", 1)), op(90, 91, saw("x", "", 0))}
	for i := 3; i < 80; i += 2 {
		ops = slices.Insert(ops, 0, op(i, i+1, saw("bystander", "", 0)))
	}
	examples := Check(&History{Ops: ops}).Verdicts[Serializability].Examples
	if len(examples) != 1 || strings.Contains(examples[0], "bystander") {
		t.Errorf("got %q", examples)
	}
}

func TestDurabilityNeedsFinalReadsFromEverySite(t *testing.T) {
	h := &History{Ops: []Op{op(1, 2, put("x", "1", 1), in("west")), op(3, 4, final, saw("x", "1", 1))}}
	if got := Check(h).Failed(); !slices.Equal(got, []Promise{Durability}) {
		t.Errorf("without west's, %q failed", got)
	}
	h.Ops = append(h.Ops, op(3, 4, final, saw("x", "1", 1), in("west")))
	if got := Check(h).Failed(); got != nil {
		t.Errorf("with both, %q failed", got)
	}
}

func TestUncertaintyExcusesOnlyOtherClocks(t *testing.T) {
	h := &History{Ops: []Op{op(101, 102, put("x", "1", 1)), op(105, 106, saw("x", "", 0))}}
	h.Uncertainty = 2 * time.Millisecond
	expect(t, h, Serializability)
	h.Ops[1].Recorder = 1
	expect(t, h)
	h.Uncertainty = time.Millisecond
	expect(t, h, stale...)
}

func TestTiming(t *testing.T) {
	cut := Fault{Name: "cut", Sites: []string{"west"}, CutOff: true}
	cut.Start, cut.End, cut.Recovered = ms(10_000), ms(20_000), ms(21_000)
	west := in("west")
	for name, c := range map[string]struct {
		op   Op
		want []Promise
	}{
		"minority answers early":   {op(11_900, 11_901, west), nil},
		"minority answers late":    {op(12_100, 12_101, west), []Promise{Minorities}},
		"minority refuses":         {op(12_100, 12_101, west, refused), nil},
		"minority keeps waiting":   {op(12_100, 20_500, west), []Promise{Minorities}},
		"minority cannot say":      {op(12_100, 12_101, west, unknown), []Promise{Minorities}},
		"majority waits":           {op(10_000, 12_000), nil},
		"majority waits too long":  {op(10_000, 12_200), []Promise{Recovery}},
		"majority fails at first":  {op(11_000, 11_001, refused), nil},
		"majority still fails":     {op(12_100, 12_101, refused), []Promise{Recovery}},
		"minority stays away":      {op(23_100, 23_101, west, refused), []Promise{SwitchDelay}},
		"switch delays":            {op(1_000, 3_000), nil},
		"switch delays too long":   {op(1_000, 3_200), []Promise{SwitchDelay}},
		"switch makes a call fail": {op(1_000, 1_001, refused), []Promise{SwitchDelay}},
	} {
		usual := []Op{op(0, 100), op(0, 100), op(0, 100, west), op(0, 100, west)}
		t.Run(name, func(t *testing.T) {
			expect(t, &History{Ops: append(usual, c.op), Faults: []Fault{cut}}, c.want...)
		})
	}
}

func TestAFaultThatLeavesItsNodesServingExcusesNobody(t *testing.T) {
	slow := Fault{Name: "slow-disk", Sites: []string{"west"}, Start: ms(10_000), End: ms(20_000), Recovered: ms(20_000)}
	west := in("west")
	h := &History{Ops: []Op{op(0, 100, west), op(0, 100, west), op(15_000, 17_200, west)}, Faults: []Fault{slow}}
	expect(t, h)
	h.Faults[0].Serving = true
	expect(t, h, Recovery)
}

func TestFiles(t *testing.T) {
	want := anomalies["write skew"].ops
	var paths []string
	for i := range want {
		paths = append(paths, filepath.Join(t.TempDir(), "history"))
		recorder, err := Create(paths[i])
		if err != nil {
			t.Fatal(err)
		}
		recorder.Op(&want[i])
		if err := recorder.Close(true); err != nil {
			t.Fatal(err)
		}
	}
	h, err := Load(paths...)
	if err != nil || len(h.Ops) != 2 || h.Ops[1].Recorder != 1 || !h.FaultsUnknown {
		t.Fatalf("got %+v and %v", h, err)
	}
	h.Ops[1].Recorder = 0
	if !reflect.DeepEqual(h.Ops, want) {
		t.Errorf("got %v", h.Ops)
	}
	if err := os.Truncate(paths[0], 40); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(paths[0]); err == nil {
		t.Error("a history that was cut short was accepted")
	}
}
