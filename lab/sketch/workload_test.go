package sketch

import (
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// latency is that of a request from a replica's site, by distance alone. It shares no code with the model.
func (s *sketch) latency(g *sketchGroup, from plan.NodeID, write bool) time.Duration {
	// majority returns when from has heard a majority of the voters answer what sender sent them.
	majority := func(sender plan.NodeID) time.Duration {
		trips := make([]time.Duration, 0, 8)
		for _, voter := range g.plan.Voters {
			trips = append(trips, (s.rtt(sender, voter)+s.rtt(voter, from))/2)
		}
		slices.Sort(trips)
		return trips[plan.MajorityOf(g.plan.Voters).Size()-1]
	}
	stable, nearest := majority(g.leader), time.Hour
	for _, reader := range g.plan.Readers {
		stable = max(stable, (s.rtt(g.leader, reader.Node)+s.rtt(reader.Node, from))/2)
		nearest = min(nearest, s.rtt(from, reader.Node))
	}
	switch {
	case write:
		return max(g.stalled.Sub(s.clock.Now()), 0) + s.rtt(from, g.leader)/2 + stable
	case len(g.plan.Readers) == 0:
		return majority(from)
	}
	return nearest
}

// request sends some keys from a site, and returns the latency of the slowest of their groups.
func (s *sketch) request(site int, write bool, bytes int, all ...string) time.Duration {
	var groups []*sketchGroup
	var chosen []string
	for _, key := range all {
		if g := s.groupOf(key); !slices.Contains(groups, g) {
			groups, chosen = append(groups, g), append(chosen, key)
		}
	}
	var slowest time.Duration
	for i, g := range groups {
		local := slices.IndexFunc(g.plan.Replicas, func(id plan.NodeID) bool { return s.node(id).site == site })
		n, op := s.node(g.plan.Replicas[local]), observe.Op{Write: write, Groups: len(groups)}
		if others := len(groups) - 1; others > 0 {
			op.Partner = chosen[(i+1+s.random.IntN(others))%len(groups)]
		}
		latency := s.latency(g, n.id, write)
		counter := n.held[g.id].counter
		counter.Arrive(n.id, op)
		if sample := counter.Finish(n.id, op, latency, s.random); sample != nil {
			sample.Describe(chosen[i], bytes)
			if len(groups) == 1 && len(all) > 1 {
				sample.Pair(all[1])
			}
		}
		slowest = max(slowest, latency)
		if write {
			g.applied++
		} else {
			counter.Read()
		}
	}
	if !write && len(groups) > 1 {
		return s.readAcross(site, groups, slowest)
	}
	return slowest
}

// readAcross returns the latency of a read across groups, given that of one round from its own site. It takes two
// rounds, so it is handed to the nearest site that reads all the groups, if there is one.
func (s *sketch) readAcross(site int, groups []*sketchGroup, round time.Duration) time.Duration {
	latency := time.Duration(-1)
	for _, reader := range groups[0].plan.Readers {
		there := func(r plan.Reader) bool { return s.node(r.Node).site == s.node(reader.Node).site }
		if slices.ContainsFunc(groups, func(g *sketchGroup) bool { return !slices.ContainsFunc(g.plan.Readers, there) }) {
			continue
		}
		trip := s.topology.RTT(s.topology.Sites[site], s.topology.Sites[s.node(reader.Node).site])
		if latency < 0 || trip < latency {
			latency = trip
		}
	}
	if latency < 0 {
		return 2 * round
	}
	return latency
}

// divide cuts each table into so many groups for each site's rows, as if it were that much larger.
func (s *sketch) divide(w *workload.Workload, groupsPerSite int) {
	for _, table := range w.Tables {
		groups := groupsPerSite * len(w.Sites)
		for i := range groups {
			key := keyOf(table, workload.Row(i*table.Rows()/groups))
			if g := s.groupOf(key); g.span.Start != key {
				s.split(g, key)
			}
		}
	}
	s.run(20*time.Second, nil)
}

func keyOf(table *workload.Table, row workload.Row) string {
	return keys.User(string(table.AppendKey(nil, row)))
}

// load has each site write its rows in order, in batches, at 200 batches a second.
func (s *sketch) load(w *workload.Workload) {
	for _, table := range w.Tables {
		batch := min(max(500_000/table.Bytes, 1), workload.MaxTxnKeys)
		for row := 0; row < table.RowsPerSite; row += 5 * batch {
			for site := range w.Sites {
				for n := row; n < min(row+5*batch, table.RowsPerSite); n += batch {
					s.request(site, true, table.Bytes, keyOf(table, table.Row(site, n)))
				}
			}
			s.run(sketchTick, nil)
		}
	}
}

// perform returns the latency of one of a stream's operations.
func (s *sketch) perform(site int, stream *workload.Stream, keys []string) (latency time.Duration) {
	if !slices.Contains([]workload.Op{workload.Put, workload.Batch, workload.Book}, stream.Op) {
		latency += s.request(site, false, stream.Table.Bytes, keys...)
	}
	if stream.Op != workload.Get && stream.Op != workload.Multiget && stream.Op != workload.Scan {
		latency += s.request(site, true, stream.Table.Bytes, keys...)
	}
	return latency
}

// A score is the mean latencies of a run, in milliseconds, by the name of the phase.
type score map[string]float64

const wholeRun = "whole-run"

// play runs a workload's phases, and calls ended after each.
func (s *sketch) play(w *workload.Workload, ended func(phase int)) score {
	share := workload.Share{Shards: 1}
	for site := range w.Sites {
		share.Sites = append(share.Sites, site)
	}
	arrivals, began := w.NewArrivals(share, *seed), s.clock.Now()
	waited, counts := score{}, score{}
	var rows []workload.Row
	var touched []string
	for i, phase := range w.Phases {
		sum, count := time.Duration(0), 0.0
		s.run(phase.Duration, func() {
			for a, ok := arrivals.Next(s.clock.Since(began)); ok; a, ok = arrivals.Next(s.clock.Since(began)) {
				stream := a.Flow.Stream
				rows, touched = a.Flow.Keys.Draw(rows, s.random), touched[:0]
				for _, row := range rows {
					touched = append(touched, keyOf(stream.Table, row))
				}
				sum += s.perform(a.Flow.Site, stream, touched)
				count++
			}
		})
		for _, name := range []string{phase.Name, wholeRun} {
			waited[name] += observe.Millis(sum)
			counts[name] += count
		}
		if ended != nil {
			ended(i)
		}
	}
	for name := range maps.Keys(waited) {
		waited[name] /= counts[name]
	}
	return waited
}

func (s *sketch) describe(g *sketchGroup) string {
	view := s.node(g.leader).View()
	return view.World.Describe(view.Places.Choice(g.plan.Goal))
}

func (s *sketch) String() string {
	var text strings.Builder
	for _, g := range s.groups {
		fmt.Fprintf(&text, "\n  %-28q %-44s %v, %d switches", keys.Bare(g.span.Start), s.describe(g), g.plan.Replicas,
			g.plan.Switches)
		if e := s.node(g.leader).Explain(g.id); !strings.Contains(e.Decision, "stays, because") {
			fmt.Fprint(&text, "\n      ", e.Decision, e.Options)
		}
	}
	return text.String()
}

func loaded(
	t *testing.T, name string, scale workload.Scale, protocols ...plan.Protocol,
) (*sketch, *workload.Workload) {
	t.Helper()
	t.Parallel()
	w, err := workload.Load("../../workloads/"+name+".yaml", scale)
	if err != nil {
		t.Fatal(err)
	}
	s := newSketch(t, w.Topology, 3, policy.Policy{Protocols: protocols})
	s.load(w)
	return s, w
}

func (s *sketch) expectPlan(key, want string) {
	s.t.Helper()
	if got := s.describe(s.groupOf(keys.User(key))); !strings.HasPrefix(got, want) {
		s.t.Errorf("%q is under %s, want %s%v", key, got, want, s)
	}
}

var threeProtocols = []plan.Protocol{plan.Rowaa, plan.Quorum, plan.Owner}

func TestEachTableGetsItsOwnPlan(t *testing.T) {
	s, w := loaded(t, "three-ways", workload.Scale{Rate: 0.5, Time: 0.5}, threeProtocols...)
	s.play(w, nil)
	for _, site := range w.Sites {
		s.expectPlan("tariff/"+site+"/000000001", "rowaa")
		s.expectPlan("berth/"+site+"/000000001", "owner")
		s.expectPlan("yard/"+site+"/000000001", "owner@"+site)
	}
}

func TestOwnersFollowTheSun(t *testing.T) {
	s, w := loaded(t, "follow-the-sun", workload.Scale{Rate: 0.25, Time: 0.1})
	s.play(w, func(phase int) {
		settles, _, _ := strings.Cut(w.Phases[phase].Name, "-")
		// No plan can beat a local read, and a write that waits for the nearest other site.
		client, nextDoor := s.members.In(plan.Site(settles))[0], time.Hour
		for _, site := range w.Sites {
			if site != settles {
				nextDoor = min(nextDoor, w.Topology.RTT(settles, site))
			}
		}
		for _, site := range w.Sites {
			for _, table := range []string{"acct/", "ledger/"} {
				g := s.groupOf(keys.User(table + site + "/000000001"))
				if read, write := s.latency(g, client, false), s.latency(g, client, true); read > 0 || write > nextDoor {
					t.Errorf("%s%s is under %s while %s settles%v", table, site, s.describe(g), settles, s)
				}
			}
			s.expectPlan("ship/"+site+"/000000001", "owner@"+site)
		}
	})
}

func TestSwingsAreSatOutAndLastingChangesFollowed(t *testing.T) {
	for name, protocols := range map[string][]plan.Protocol{"all": nil, "three": threeProtocols} {
		t.Run(name, func(t *testing.T) {
			s, w := loaded(t, "hover", workload.Scale{Rate: 0.1}, protocols...)
			key := keys.User("ship/newark/000000001")
			var before uint64
			last := len(w.Phases) - 1
			s.play(w, func(phase int) {
				switch switches := s.groupOf(key).plan.Switches; phase {
				case 0:
					before = switches
				case last - 2:
					if switches > before+2 {
						t.Errorf("%d switches during the swings", switches-before)
					}
				case last - 1:
					s.expectPlan(keys.Bare(key), "rowaa")
				case last:
					if readers := s.groupOf(key).plan.Readers; len(readers) > 2 {
						t.Errorf("writes wait for %d readers", len(readers))
					}
				}
			})
		})
	}
}

func TestAHotSliceIsCutOutAndSpread(t *testing.T) {
	s, w := loaded(t, "harbourline", workload.Scale{Rate: 0.25, Time: 0.2})
	w.Phases = w.Phases[:2]
	s.play(w, nil)
	slice := keys.Span{Start: keys.User("ship/singapore/000020000"), End: keys.User("ship/singapore/000040000")}
	for _, edge := range []string{slice.Start, slice.End} {
		if start := s.groupOf(edge).span.Start; !strings.HasPrefix(edge, start) || len(start) < len(edge)-4 {
			t.Errorf("%q is in a group that starts at %q%v", edge, start, s)
		}
	}
	var nodes []plan.NodeID
	for _, g := range s.groups {
		if g.span.Contains(slice.Start) || slice.Covers(g.span) {
			nodes = append(nodes, g.plan.Goal.Readers...)
		}
	}
	if readers := plan.NewNodes(nodes...); len(readers) < 2*len(w.Sites) {
		t.Errorf("only %v read the hot slice%v", readers, s)
	}
}

var (
	groupsPerSite = flag.Int("groups", 0, "BenchmarkWorkloads first cuts each site's rows of each table into so many groups")
	rateScale     = flag.Float64("rate-scale", 0.5, "and multiplies the rates by this")
	timeScale     = flag.Float64("time-scale", 1, "and the durations by this")
)

// BenchmarkWorkloads reports the mean latencies that the controller's decisions alone would give.
func BenchmarkWorkloads(b *testing.B) {
	files, _ := filepath.Glob("../../workloads/*.yaml")
	for _, file := range files {
		b.Run(filepath.Base(file), func(b *testing.B) {
			w, err := workload.Load(file, workload.Scale{Rate: *rateScale, Time: *timeScale})
			if err != nil {
				b.Fatal(err)
			}
			for b.Loop() {
				s := newSketch(b, w.Topology, 3)
				if *groupsPerSite > 0 {
					s.divide(w, *groupsPerSite)
				}
				s.load(w)
				switched, snapshots := s.switched, s.snapshot
				for phase, mean := range s.play(w, nil) {
					b.ReportMetric(mean, "ms/"+phase)
				}
				b.ReportMetric(float64(len(s.groups)), "groups")
				b.ReportMetric(float64(s.merged), "merges")
				b.ReportMetric(float64(s.switched-switched), "switches")
				b.ReportMetric(float64(s.snapshot-snapshots), "moves")
			}
		})
	}
}

func TestAnOverloadedClusterMovesNothingAndAddsNoReaders(t *testing.T) {
	s, w := loaded(t, "follow-the-sun", workload.Scale{Rate: 0.1, Time: 0.15})
	refusing := func(refusing bool) {
		for _, n := range s.nodes {
			n.Meter().Refusing(refusing)
		}
		s.run(time.Second, nil)
	}
	key := "ledger/newark/000000001"
	w.Phases = w.Phases[:3]
	s.play(w, func(phase int) {
		switch phase {
		case 0:
			refusing(true)
			s.snapshot = 0
		case 1:
			g := s.groupOf(keys.User(key))
			if site := s.members.SiteOf(g.leader); site != "singapore" || len(g.plan.Readers) > 1 || s.snapshot > 0 {
				t.Errorf("%d replicas were made%v", s.snapshot, s)
			}
			refusing(false)
		case 2:
			s.expectPlan(key, "owner@newark")
		}
	})
}
