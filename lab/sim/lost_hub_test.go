package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// Work takes no time here. See journal/losing-the-hub.md for nodes that are busy.
func TestLosingTheCentralSiteAtNightKeepsTheBoundElsewhere(t *testing.T) {
	t.Parallel()
	w, err := spec.Parse([]byte(`
name: night
topology: five-regions.yaml
tables:
  ship: {rows: 500000, bytes: 1000}
  acct: {rows: 500000, bytes: 64}
phases:
  - name: night
    seconds: 22
    ramp: 5
    streams:
      - {rate: 30000, op: put,      table: ship, home: any, skew: 0.5}
      - {rate: 4000,  op: batch,    table: ship, home: any, keys: 4}
      - {rate: 2000,  op: transfer, table: acct, home: any, keys: 2}
      - {rate: 500,   op: multiget, table: acct, home: any, keys: 4}
      - {rate: 12000, op: get,      table: ship, home: any, skew: 0.5}
`), "../../topologies", spec.Scale{Rate: 0.03, Rows: 0.03, Time: 1})
	if err != nil {
		t.Fatal(err)
	}
	const cutAt = 15
	led := 0
	played := Play(PlayOptions{Workload: w, Seed: 1, script: func(p *playing) {
		p.after(cutAt*time.Second, func() {
			for _, r := range p.leaders() {
				if p.byID[r.Leader()].site == 0 && r.State().Span.Start >= keys.Users.Start {
					led++
				}
			}
			p.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool {
				return (p.machines[from].site == 0) != (p.machines[to].site == 0)
			})
		})
	}})
	if played.Failure != nil {
		t.Fatal(played.Failure)
	}
	if led == 0 {
		t.Error("the site led no group")
	}
	var elsewhere Tally
	for _, sites := range played.Seconds[cutAt-1:] {
		elsewhere.add(sum(sites[1:]))
	}
	if t.Logf("it led %d groups; elsewhere: %+v", led, elsewhere); elsewhere.Failed > 0 || elsewhere.Longest > bound {
		t.Error("a request of another site failed, or was held too long")
	}
}
