package sim

import (
	"testing"
	"time"

	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// playPledged plays some phases on one table in the five regions, with the controller on and clocks within 5 ms.
func playPledged(t *testing.T, phases string, script func(*playing)) Playback {
	t.Helper()
	text := "name: reaches\ntopology: five-regions.yaml\ntables: {ship: {rows: 20000, bytes: 40}}\nphases:" + phases
	w, err := spec.Parse([]byte(text), "../../topologies", spec.Scale{})
	if err != nil {
		t.Fatal(err)
	}
	played := Play(PlayOptions{Workload: w, NodesPerSite: 1, Seed: 1, ClockError: 5 * time.Millisecond, script: script})
	if played.Failure != nil || played.All.Failed > 0 {
		t.Fatal(played.Failure, played.Counts)
	}
	return played
}

func expectStreams(t *testing.T, played Playback, phase int, limits map[string]float64) {
	t.Helper()
	for label, limit := range limits {
		tally := played.Streams[phase][label]
		if t.Logf("phase %d, %s: %v", phase, label, tally.Mean()); tally.Operations == 0 || millis(tally.Mean()) > limit {
			t.Errorf("that should be at most %v ms", limit)
		}
	}
}

const pledgedDay = `
  - {name: dawn, seconds: 8, streams: &day [
      {rate: 400, op: get, table: ship, home: any},
      {rate: 40,  op: put, table: ship, home: any, from: [rotterdam]}]}
  - {name: day, seconds: 3, streams: *day}`

// Without pledges a write by day takes 150 ms, and a read at night 74.
func TestPledgesShortenWritesByDayAndReadsAtNight(t *testing.T) {
	t.Parallel()
	played := playPledged(t, pledgedDay+`
  - {name: dusk, seconds: 10, streams: &night [
      {rate: 120, op: get, table: ship, home: any},
      {rate: 340, op: put, table: ship, home: any}]}
  - {name: night, seconds: 4, streams: *night}`, nil)
	expectStreams(t, played, 1, map[string]float64{"get ship any": 0.5, "put ship any from=rotterdam": 92})
	expectStreams(t, played, 3, map[string]float64{"get ship any": 36, "put ship any": 90})
}

func TestGroupsDropThePledgesOfASiteThatFallsBackAndThenTakeThemAgain(t *testing.T) {
	t.Parallel()
	const singapore = 4
	played := playPledged(t, pledgedDay+`
  - {name: outage, seconds: 20, streams: *day}
  - {name: after, seconds: 3, streams: *day}`, func(p *playing) {
		node := p.nodes[singapore][0]
		p.after(11*time.Second, func() { node.process.setSynchronised(false) })
		p.after(14*time.Second, func() {
			for _, r := range p.leaders() {
				if goal := r.State().Plan.Goal; goal.Timing.Pledged && goal.Readers.Has(node.disk.id) {
					t.Errorf("3 s after Singapore fell back, a group's goal is %+v", goal)
				}
			}
			node.process.setSynchronised(true)
		})
	})
	for _, phase := range []int{1, 3} {
		expectStreams(t, played, phase, map[string]float64{"get ship any": 0.5, "put ship any from=rotterdam": 92})
	}
}
