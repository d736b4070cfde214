package sketch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// accounts returns a loaded sketch with one table, in so many groups for each site, and a workload with some phases.
func accounts(t *testing.T, topology string, groupsPerSite int, phases string) (*sketch, *workload.Workload) {
	t.Helper()
	text := fmt.Sprintf("name: accounts\ntopology: %s.yaml\ntables: {acct: {rows: 42000, bytes: 64}}\nphases:%s", topology, phases)
	w, err := workload.Parse([]byte(text), "../../topologies", workload.Scale{})
	if err != nil {
		t.Fatal(err)
	}
	s := newSketch(t, w.Topology, 3)
	s.divide(w, groupsPerSite)
	s.load(w)
	return s, w
}

// The limits are the mean latencies under the best single plan for all the groups, found by trying every one.
func TestGroupsThatShareRequestsSuitThemHoweverManyTheyAre(t *testing.T) {
	const night = `
  - {name: settling, seconds: 30, streams: &night [
      {rate: 2000, op: transfer, table: acct, home: any, keys: 2},
      {rate: 500,  op: multiget, table: acct, home: any, keys: 4}]}
  - {name: settled, seconds: 10, streams: *night}`
	for topology, limit := range map[string]float64{"five-regions": 139.2, "ring": 134.4, "silk-road": 84.5} {
		for _, groupsPerSite := range []int{1, 14} {
			t.Run(fmt.Sprint(topology, "/", groupsPerSite), func(t *testing.T) {
				t.Parallel()
				s, w := accounts(t, topology, groupsPerSite, night)
				if mean := s.play(w, nil)["settled"]; mean > 1.05*limit {
					t.Errorf("the mean is %.1f ms, and could be %.1f%v", mean, limit, s)
				}
			})
		}
	}
}

func TestGroupsThatShareRequestsSitOutSwingsTogether(t *testing.T) {
	phase := func(seconds, writes int) string {
		return fmt.Sprintf(`
  - {name: writes-%d, seconds: %d, streams: [
      {rate: %d, op: multiget, table: acct, home: any, keys: 3},
      {rate: %d, op: batch,    table: acct, home: any, keys: 3}]}`, writes, seconds, 20*(100-writes), 20*writes)
	}
	for _, test := range []struct{ groupsPerSite, low, high int }{{1, 38, 52}, {14, 38, 52}, {1, 30, 60}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			phases := phase(30, 35) + strings.Repeat(phase(4, test.low)+phase(4, test.high), 10)
			s, w := accounts(t, "five-regions", test.groupsPerSite, phases)
			var before int
			s.play(w, func(phase int) {
				if phase == 0 {
					before = s.switched
				}
			})
			if switches := s.switched - before; switches > len(s.groups) {
				t.Errorf("%d groups made %d switches", len(s.groups), switches)
			}
		})
	}
}
