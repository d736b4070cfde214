package monitor_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	ct "github.com/shapeshift-kv/shapeshift/internal/protocol/control/controltest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
)

// TestScripts runs the monitor of node g1, in Genoa, which leads one group. Its commands are:
//
//	start [nodes=...]   starts again
//	group               describes the group (see controltest.NewReplica)
//	run for=D           describes the listed nodes (see controltest.Cluster.Describe), lets time pass, and prints changes
//	jam site=S          notes that even the heartbeats from a site are queueing
//	path to=N           prints what is known of the way to a node
func TestScripts(t *testing.T) {
	modeltest.RunScripts(t, func() modeltest.Script { return new(script).run })
}

type script struct {
	*ct.Cluster
	monitor *monitor.Monitor
	group   *ct.Replica
	last    map[string]string
}

func (s *script) run(c modeltest.Line, input []modeltest.Line) string {
	switch c.Name {
	case "start":
		s.Cluster, s.group, s.last = ct.NewCluster(c), ct.NewReplica(modeltest.Line{}), make(map[string]string)
		s.monitor = monitor.New(monitor.Config{Self: ct.Self, Membership: s.Members, Clock: &s.Clock, Peers: s.Cluster})
		s.Describe(input)
		s.play(time.Second)
	case "group":
		s.group = ct.NewReplica(c)
	case "run":
		s.Describe(input)
		return s.play(c.Duration("for"))
	case "jam":
		s.monitor.NoteJammed([]plan.Site{plan.Site(c.Text("site"))})
	case "path":
		v, to := &s.monitor.View, ct.ID(c.Text("to"))
		return fmt.Sprintf("%s, %v away: capacity %.0f MB/s, may be full: %v, has a thin uplink: %v",
			v.SiteOf(to), v.Distance(ct.Self, to).Round(time.Millisecond), v.Capacity(to)/1e6, v.LinkFull(to), v.ThinUplink(to))
	default:
		return "unknown command"
	}
	return ""
}

func (s *script) play(d time.Duration) string {
	const round = 200 * time.Millisecond
	var out strings.Builder
	for now := round; now <= d; now += round {
		s.Advance(round)
		s.monitor.UpdateConditions(s.Linked())
		s.monitor.NoteLags(s.group, 0)
		if now%capacity.Period == 0 {
			for id, report := range s.Reports {
				s.monitor.Hear(id, report)
			}
			s.monitor.Report(s.Linked(), capacity.Report{})
		}
		s.monitor.UpdateWorld()
		show := func(what, state string) {
			if last, shown := s.last[what]; shown && state != last {
				fmt.Fprintf(&out, "%4.1fs %s: %s\n", now.Seconds(), what, state)
			}
			s.last[what] = state
		}
		for _, id := range s.group.Current.Replicas {
			show(ct.Names(id), []string{"ready", "behind", "down", "lost"}[s.monitor.Condition(s.group, id)])
		}
		show("overloaded", fmt.Sprint(s.monitor.Overloaded()))
	}
	return out.String()
}
