package oracle

import (
	"bytes"
	"compress/flate"
	"errors"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

func threeRows(t *testing.T, alone bool) (*Oracle, *Table) {
	text := "{name: t, topology: three-coasts.yaml, tables: {t: {rows: 3, bytes: 37}}, " +
		"phases: [{name: p, seconds: 1, streams: []}]}"
	w, err := workload.Parse([]byte(text), "../../../topologies", workload.Scale{})
	if err != nil {
		t.Fatal(err)
	}
	o := New(w.Tables, alone)
	return o, o.Table(w.Tables[0])
}

// longAfter begins as many writes as two minutes of Harbourline's night do.
func longAfter(o *Oracle) {
	for range 4_400_000 {
		o.Begin()
	}
}

func read(table *Table, before Floor, id WriteID, revision int64) error {
	_, err := table.Read(0, before, table.AppendValue(nil, 0, id, 5), revision)
	return err
}

func expect(t *testing.T, err error, want Kind) {
	t.Helper()
	var got Kind
	if wrong, ok := errors.AsType[*Wrong](err); ok {
		got = wrong.Kind
	}
	if got != want {
		t.Errorf("want %q, got %v", want, err)
	}
}

func TestOnlyAnOverlappingReadMayBeOld(t *testing.T) {
	o, table := threeRows(t, true)
	first, second := o.Begin(), o.Begin()
	expect(t, table.Acknowledged(0, 0, first, 10, 0), "")
	early := table.Floor(0)
	expect(t, read(table, early, second, 20), "") // seen before it is acknowledged
	expect(t, read(table, early, first, 10), "")
	expect(t, read(table, table.Floor(0), first, 10), Stale)
	expect(t, read(table, table.Floor(0), first, 30), Stale)
	expect(t, table.Acknowledged(0, early, second, 21, 0), BadRevision)
}

func TestAnUnknownWriteMayLandMuchLaterButOnce(t *testing.T) {
	o, table := threeRows(t, true)
	unknown, old := o.Begin(), o.Begin()
	expect(t, table.Acknowledged(0, 0, old, 1, 0), "")
	for revision := range int64(10) {
		expect(t, table.Acknowledged(0, table.Floor(0), o.Begin(), revision+2, 0), "")
	}
	longAfter(o)
	expect(t, read(table, table.Floor(0), old, 50), Stale)
	expect(t, read(table, table.Floor(0), unknown, 50), "")
	expect(t, read(table, table.Floor(0), unknown, 60), Stale)
}

func TestEachRowOfAnUnansweredWriteMayFirstBeReadMuchLater(t *testing.T) {
	o, table := threeRows(t, true)
	unanswered := o.Begin()
	readRow := func(row workload.Row, revision int64) error {
		_, err := table.Read(row, 0, table.AppendValue(nil, row, unanswered, 5), revision)
		return err
	}
	expect(t, readRow(0, 7), "")
	longAfter(o)
	expect(t, readRow(1, 7), "")
	expect(t, readRow(2, 8), Stale)
}

func TestAPausedReadMayReturnAWriteThatItOverlapped(t *testing.T) {
	o, table := threeRows(t, true)
	early, write := table.Floor(0), o.Begin()
	expect(t, table.Acknowledged(0, early, write, 10, 0), "")
	longAfter(o)
	expect(t, read(table, early, write, 10), "")
}

func TestAPausedAcknowledgementMustAgreeWithTheReads(t *testing.T) {
	o, table := threeRows(t, true)
	write := o.Begin()
	expect(t, read(table, 0, write, 10), "")
	longAfter(o)
	expect(t, table.Acknowledged(0, 0, write, 11, 0), BadRevision)
}

func TestARefusedWriteMustNeverBeSeen(t *testing.T) {
	o, table := threeRows(t, true)
	refusedFirst, readFirst := o.Begin(), o.Begin()
	expect(t, o.Refused(refusedFirst, nil), "")
	expect(t, read(table, 0, refusedFirst, 5), NeverWritten)
	expect(t, read(table, 0, readFirst, 6), "")
	expect(t, o.Refused(readFirst, nil), NeverWritten)
	expect(t, read(table, 0, readFirst+1, 7), NeverWritten)
}

func TestTwoWritesCannotWinOneComparison(t *testing.T) {
	o, table := threeRows(t, true)
	expect(t, table.Acknowledged(0, 0, o.Begin(), 10, 0), "")
	before := table.Floor(0)
	expect(t, table.Acknowledged(0, before, o.Begin(), 11, 10), "")
	expect(t, table.Acknowledged(0, before, o.Begin(), 12, 10), LostUpdate)
}

func TestValuesOfOtherProcesses(t *testing.T) {
	for alone, want := range map[bool]Kind{true: NeverWritten, false: ""} {
		o, table := threeRows(t, alone)
		foreign := o.Begin() ^ 1<<63
		expect(t, read(table, 0, foreign, 9), want)
		if !alone {
			expect(t, read(table, table.Floor(0), foreign+1, 8), Stale)
		}
	}
}

func TestEveryBitOfAValueIsChecked(t *testing.T) {
	value := appendValue(nil, 37, 1, 2, -3)
	if id, balance, ok := parseValue(value, 37, 1); !ok || id != 2 || balance != -3 {
		t.Fatalf("read back %d, %d, %v", id, balance, ok)
	}
	for bit := range 8 * len(value) {
		changed := bytes.Clone(value)
		changed[bit/8] ^= 1 << (bit % 8)
		if _, _, ok := parseValue(changed, 37, 1); ok {
			t.Errorf("bit %d can change unseen", bit)
		}
	}
}

func TestValuesDoNotCompress(t *testing.T) {
	_, table := threeRows(t, true)
	var values []byte
	for i := range 3000 {
		values = table.AppendValue(values, workload.Row(i), WriteID(i/100), OpeningBalance)
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	if _, err := w.Write(values); err != nil || w.Close() != nil || packed.Len() < len(values) {
		t.Errorf("%d bytes shrank to %d: %v", len(values), packed.Len(), err)
	}
}
