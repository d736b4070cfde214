package sim

import (
	"testing"
	"time"

	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// Each site updates its own rows, and reads the others' three at a time. Priced alone, each group reads only near its
// home, so that no site reads all three, and every such read takes two long rounds.
func TestGroupsLearnOfThoseThatShareTheirRequests(t *testing.T) {
	t.Parallel()
	const best = 48900 * time.Microsecond // the mean under the best plans, by distance alone
	w, err := spec.Parse([]byte(`
name: partners
topology: silk-road.yaml
tables: {parcel: {rows: 12000, bytes: 40}}
phases:
  - {name: settling, seconds: 15, streams: &both [
      {rate: 200, op: update,   table: parcel, home: own},
      {rate: 200, op: multiget, table: parcel, home: other, keys: 3}]}
  - {name: settled, seconds: 5, streams: *both}
`), "../../topologies", spec.Scale{})
	if err != nil {
		t.Fatal(err)
	}
	played := Play(PlayOptions{Workload: w, NodesPerSite: 1, Seed: 1})
	if played.Failure != nil {
		t.Fatal(played.Failure)
	}
	mean := sum(played.Phases[1]).Mean()
	if t.Logf("the mean is %v", mean); mean > best*135/100 {
		t.Errorf("distance alone would allow %v", best)
	}
}
