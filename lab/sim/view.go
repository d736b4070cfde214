package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	reported "github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/bench"
	"github.com/shapeshift-kv/shapeshift/lab/report"
)

// A view describes the links, loops and plans of a cluster that is playing a workload, stretch by stretch.
type view struct {
	*playing
	at      time.Duration // of the last look
	carried map[*pipe][wire.Lanes]int
	worked  map[*process]time.Duration
	applied map[*process]int
	sent    int                      // snapshots
	plans   map[string]string        // by the table and site of the groups' first keys
	offered map[*pipe]map[string]int // bytes since the last look, by the kind of message
}

func newView(p *playing) *view {
	v := &view{playing: p, carried: make(map[*pipe][wire.Lanes]int), worked: make(map[*process]time.Duration)}
	v.applied = make(map[*process]int)
	if v.offered = make(map[*pipe]map[string]int); v.Bytes {
		v.network.tap = v.weigh
	}
	v.look()
	v.plans = nil
	return v
}

// look describes the time since the last look.
func (v *view) look() string {
	var b strings.Builder
	elapsed := (v.now - v.at).Seconds()
	v.at = v.now
	for site, name := range v.Workload.Sites {
		if c := &v.network.capacity; c.in[site].rate > 0 {
			fmt.Fprintf(&b, " | %.3s in %s out %s", name, v.use(&c.in[site], elapsed), v.use(&c.out[site], elapsed))
		}
	}
	if v.CPU > 0 {
		b.WriteString(" | cpu")
		for _, machines := range v.nodes {
			var most time.Duration
			for _, m := range machines {
				if p := m.process; p != nil {
					most, v.worked[p] = max(most, p.cpu.worked-v.worked[p]), p.cpu.worked
				}
			}
			fmt.Fprintf(&b, " %3.0f", 100*most.Seconds()/elapsed)
		}
	}
	if v.Plans {
		v.describeShares(&b)
	}
	v.describePlans(&b)
	v.describeBytes(&b, elapsed)
	return b.String()
}

// describeShares gives the entries that each site's fullest node has applied, as a multiple of the site's mean, and counts the snapshots.
func (v *view) describeShares(b *strings.Builder) {
	b.WriteString(" | shares")
	sent := 0
	for _, machines := range v.nodes {
		most, all := 0, 0
		for _, m := range machines {
			if p := m.process; p != nil {
				status := p.status()
				applied := status.Applied - v.applied[p]
				most, all, v.applied[p] = max(most, applied), all+applied, status.Applied
				sent += status.Events.Total(reported.SnapshotSent)
			}
		}
		fmt.Fprintf(b, " %.2f", float64(most*len(machines))/float64(max(all, 1)))
	}
	fmt.Fprintf(b, " | %2d snapshots", max(sent-v.sent, 0))
	v.sent = sent
}

// use returns the percentage of a pipe that each lane took, and the KB that senders still hold for it.
func (v *view) use(p *pipe, elapsed float64) string {
	var shares []string
	for lane, bytes := range p.carried {
		shares = append(shares, fmt.Sprintf("%2.0f", 100*float64(bytes-v.carried[p][lane])/p.rate/elapsed))
	}
	v.carried[p] = p.carried
	held := 0
	for _, links := range v.network.links {
		for i := range links {
			for _, c := range links[i].connections {
				if c != nil && slices.Contains(c.pipes[:], p) {
					held += c.bytes
				}
			}
		}
	}
	return fmt.Sprintf("%s +%-5d", strings.Join(shares, "/"), held>>10)
}

// weigh counts a packet's messages against the capped links that they are to cross.
func (v *view) weigh(from, to *machine, packet *wire.Packet) {
	for _, p := range []*pipe{&v.network.capacity.out[from.site], &v.network.capacity.in[to.site]} {
		if p.rate == 0 || from.site == to.site {
			continue
		}
		if v.offered[p] == nil {
			v.offered[p] = make(map[string]int)
		}
		for _, m := range packet.Messages {
			kind := name(m)
			if request, ok := m.(*wire.Request); ok {
				kind = name(request.Body)
			}
			v.offered[p][kind] += len(codec.Marshal(m))
		}
	}
}

// describeBytes lists the kinds of message that asked for at least 1% of a link.
func (v *view) describeBytes(b *strings.Builder, elapsed float64) {
	for site, name := range v.Workload.Sites {
		for i, p := range []*pipe{&v.network.capacity.in[site], &v.network.capacity.out[site]} {
			percents := make(map[string]int)
			for kind, bytes := range v.offered[p] {
				if percent := int(100 * float64(bytes) / p.rate / elapsed); percent > 0 {
					percents[kind] = percent
				}
			}
			if len(percents) > 0 {
				fmt.Fprintf(b, "\n%8s%-22s %s", "", "% "+[]string{"into ", "out of "}[i]+name, listCounts(percents))
				v.describeEstimate(b, site, i == 0, p.rate)
			}
		}
	}
	clear(v.offered)
}

// describeEstimate says what the first node of a site has learned of one direction of its link, whose true rate is given.
func (v *view) describeEstimate(b *strings.Builder, site int, in bool, rate float64) {
	first := v.machines[slices.IndexFunc(v.machines, func(m *machine) bool { return m.site == site })]
	if first.process == nil {
		return
	}
	link := first.process.status().Link
	pipe := link.Out
	if in {
		pipe = link.In
	}
	if pipe.Known() {
		fmt.Fprintf(b, "; learned %.0f, presumed %v, pressure %d", 100*pipe.Capacity/rate, pipe.Presumed, pipe.Pressure)
	}
}

// describePlans counts the groups by protocol, and lists the plans that have changed.
func (v *view) describePlans(b *strings.Builder) {
	leaders := v.leaders()
	protocols, homes := make(map[string]int), make(map[string]map[string]int)
	for start, r := range leaders {
		if start < keys.Users.Start {
			continue
		}
		home := keys.Bare(start)
		home = home[:max(strings.LastIndex(home, "/"), 0)]
		if homes[home] == nil {
			homes[home] = make(map[string]int)
		}
		homes[home][v.describePlan(r)]++
		protocols[r.State().Plan.Goal.Protocol.String()]++
	}
	b.WriteString(" | " + listCounts(protocols))
	before := v.plans
	v.plans = make(map[string]string)
	for _, home := range slices.Sorted(maps.Keys(homes)) {
		if v.plans[home] = listCounts(homes[home]); v.Plans && v.plans[home] != before[home] {
			fmt.Fprintf(b, "\n%8s%-22s %s", "", home+"/", v.plans[home])
		}
	}
}

// describePlan names a leader's site, and by their initials those of its voters and readers.
func (v *view) describePlan(r *replica.Replica) string {
	initials := func(nodes plan.Nodes) (s string) {
		for _, id := range nodes {
			s += v.Workload.Sites[v.byID[id].site][:1]
		}
		return s
	}
	p := r.State().Plan
	text := fmt.Sprintf("%v@%.3s v=%s r=%s",
		p.Goal.Protocol, v.members.SiteOf(r.Leader()), initials(p.Voters), initials(p.ReaderNodes()))
	if t := p.Goal.Timing; t.Pledged {
		text += fmt.Sprintf(" ahead=%d", t.Ahead.Milliseconds())
		for _, reach := range t.Reaches {
			text += fmt.Sprintf(",%s+%d", initials(plan.Nodes{reach.Node}), reach.By.Milliseconds())
		}
	}
	if r.Steering().Switching() {
		text += fmt.Sprintf(" (to @%.3s v=%s r=%s)",
			v.members.SiteOf(p.Goal.Leader), initials(p.Goal.Voters), initials(p.Goal.Readers))
	}
	return text
}

func listCounts(counts map[string]int) string {
	var items []string
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		items = append(items, fmt.Sprint(counts[what], " ", what))
	}
	return strings.Join(items, ", ")
}

func millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// columns returns the mean and failures of all sites together, and then the mean of each.
func columns(bySite []Tally) string {
	all := sum(bySite)
	text := fmt.Sprintf("%7.1f %6d |", millis(all.Mean()), all.Failed)
	for _, t := range bySite {
		text += fmt.Sprintf(" %6.1f", millis(t.Mean()))
	}
	return text
}

func (p *playing) printHeading() {
	fmt.Fprintf(p.Out, "%-20s %7s %6s |", "", "mean ms", "failed")
	for _, name := range p.Workload.Sites {
		fmt.Fprintf(p.Out, " %6.6s", name)
	}
	fmt.Fprintln(p.Out, " | % of each cap by lane (Control/Client/Log/Bulk/Large) +KB unsent")
}

func (p *playing) printStretch(from time.Duration, seen string) {
	bySite := make([]Tally, len(p.nodes))
	for _, second := range p.Seconds[from/time.Second : min(int((from+p.Every)/time.Second), len(p.Seconds))] {
		for site, t := range second {
			bySite[site].add(t)
		}
	}
	var phase string
	for _, candidate := range p.Workload.Phases {
		if candidate.Start <= from {
			phase = candidate.Name
		}
	}
	fmt.Fprintf(p.Out, "%4.0fs %-14.14s %s%s\n", from.Seconds(), phase, columns(bySite), seen)
}

func (p *playing) summarize() {
	fmt.Fprintln(p.Out)
	for _, what := range slices.Sorted(maps.Keys(p.Counts)) {
		fmt.Fprintf(p.Out, "%10d %s\n", p.Counts[what], what)
	}
	for i, streams := range p.Streams {
		for _, label := range slices.Sorted(maps.Keys(streams)) {
			if t := streams[label]; p.Plans {
				fmt.Fprintf(p.Out, "%-20.20s %7.1f %6d | %s\n", p.Workload.Phases[i].Name, millis(t.Mean()), t.Failed, label)
			}
		}
	}
	table := tabwriter.NewWriter(p.Out, 0, 0, 2, ' ', 0)
	report.WriteRecoveries(table, bench.Timetable(p.Workload), p.Recovery)
	_ = table.Flush() // nothing can be done about it
	fmt.Fprintln(p.Out)
	for i, bySite := range p.Phases {
		fmt.Fprintf(p.Out, "%-20.20s %s | longest %.0f ms\n",
			p.Workload.Phases[i].Name, columns(bySite), millis(sum(bySite).Longest))
	}
	fmt.Fprintf(p.Out, "%s: loaded in %v; %d operations, %d failed, mean %.1f ms\n",
		p.Workload.Name, p.LoadTime, p.All.Operations, p.All.Failed, millis(p.All.Mean()))
}
