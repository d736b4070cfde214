package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// BenchmarkStalls prints how long reads and writes wait while a group's leader is replaced, on virtual time. Each figure
// is the mean, over many placements in the five regions, of the slowest request that another site sent.
func BenchmarkStalls(b *testing.B) {
	all := plan.Nodes{1, 2, 3, 4, 5}
	layout := func(protocol plan.Protocol, leader plan.NodeID) plan.Layout {
		l := plan.Layout{Protocol: protocol, Leader: leader, Replicas: all, Voters: all}
		switch protocol {
		case plan.Rowaa:
			l.Readers = all
		case plan.Owner:
			l.Voters, l.Readers = all[:3], plan.Nodes{leader}
		}
		return l
	}
	events := []struct {
		name   string
		happen func(*script, plan.Protocol)
	}{
		{"nothing", func(*script, plan.Protocol) {}},
		{"crash", func(s *script, _ plan.Protocol) { s.crash(s.byID[1]) }},
		{"deafness", func(s *script, _ plan.Protocol) { s.lose(func(_, to int) bool { return to == 0 }) }},
		{"transfer", func(s *script, protocol plan.Protocol) { s.aim(keyName(0), layout(protocol, 2)) }},
	}
	for _, protocol := range []plan.Protocol{plan.Rowaa, plan.Quorum, plan.Owner} {
		for _, event := range events {
			const runs = 30
			var reads, writes time.Duration
			for seed := range uint64(runs) {
				w := newWorld(seed+1, nil)
				region := w.Perm(len(fiveRegions))
				s := startScript(b, w, slices.Repeat([]int{1}, len(all)), func(from, to int) time.Duration {
					return fiveRegions[region[from]][region[to]] * time.Millisecond
				})
				s.aim(keyName(0), layout(protocol, 1))
				s.sleep(22 * time.Second) // until heartbeats count as punctual
				s.after(time.Second+s.between(0, 100*time.Millisecond), func() { event.happen(s, protocol) })
				read, write := s.slowestOfMany(3*time.Second, 3)
				reads, writes = reads+read, writes+write
			}
			fmt.Printf("%-7v %-9s read %4d ms, write %4d ms\n", protocol, event.name,
				(reads / runs).Milliseconds(), (writes / runs).Milliseconds())
		}
	}
}

// slowestOfMany keeps reading one key and writing another, without waiting for the answers.
func (s *script) slowestOfMany(lasts time.Duration, through plan.NodeID) (read, write time.Duration) {
	var reads, writes []*operation
	for end := s.now + lasts; s.now < end; s.sleep(20 * time.Millisecond) {
		reads = append(reads, s.start(through, func(*operation) []step { return []step{s.clients.workload.get(1)} }))
		writes = append(writes, s.startPuts(through, 0))
	}
	s.expect(5*time.Second, s.clients.idle)
	for i := range reads {
		read, write = max(read, reads[i].endedAt-reads[i].sentAt), max(write, writes[i].endedAt-writes[i].sentAt)
	}
	return read, write
}
