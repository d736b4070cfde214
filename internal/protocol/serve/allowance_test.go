package serve_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

func TestReadsOfManyLocksAreSpreadOverTicks(t *testing.T) {
	const locked, readers = 1000, 200
	s := new(script)
	do := func(line string) (answers int) {
		cmd, args, err := datadriven.ParseLine(line)
		if err != nil {
			t.Fatal(err)
		}
		s.lines, s.repeated = nil, make(map[string]bool)
		s.run(t, &datadriven.TestData{Cmd: cmd, CmdArgs: args})
		s.settle()
		return strings.Count(strings.Join(s.lines, "\n"), "answer r: done")
	}
	var names []string
	for i := range locked {
		names = append(names, fmt.Sprint("k", i))
	}
	do("group readers=1")
	do("prepare txn=t elsewhere=z put=(" + strings.Join(names, ",") + ")")
	do("read txn=r get=k1")
	do("found txn=t refused") // so no read need wait for the lock
	answered := 0
	for range readers {
		answered += do("read txn=r get=k..l")
	}
	if answered == 0 || answered > readers/2 {
		t.Errorf("%d of %d reads went through %d locked keys each before any tick", answered, readers, locked)
	}
	if do("read txn=r get=k1") != 1 {
		t.Error("a read of one key was held too")
	}
	if answered += do("advance 400ms"); answered != readers {
		t.Errorf("%d of %d reads were answered", answered, readers)
	}
}
