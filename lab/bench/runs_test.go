package bench

import (
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

func TestOnlyATableThatSpansLargeGroupsIsLoadedInSeveralRuns(t *testing.T) {
	w, err := workload.Parse([]byte(`
name: runs
topology: one-site.yaml
tables:
  a: {rows: 100, bytes: 100}
  b: {rows: 100, bytes: 100}
  c: {rows: 400, bytes: 500000}
phases:
  - {name: day, seconds: 1, streams: [{rate: 1, op: get, table: a, home: any}]}
`), "../../topologies", workload.Scale{Rate: 1, Time: 1, Rows: 1})
	if err != nil {
		t.Fatal(err)
	}
	b := &Bench{cfg: Config{Workload: w}}
	b.share.Shards = 1
	key := func(table, row int) string { return string(w.Tables[table].AppendKey(nil, workload.Row(row))) }
	for want, starts := range map[string][]string{
		"[[402]]":             nil,
		"[[2] [100 200 100]]": {key(1, 0), key(2, 10), key(2, 100), key(2, 101), key(2, 300)},
	} {
		var got [][]int
		for _, runs := range stages(b.ownBatches(0), starts) {
			var sizes []int
			for _, run := range runs {
				sizes = append(sizes, len(run))
			}
			got = append(got, sizes)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("with groups at %q the runs have %v batches, want %s", starts, got, want)
		}
	}
}
