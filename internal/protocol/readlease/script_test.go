package readlease_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// TestScripts runs the tables of a few nodes, which are the replicas of one group and share a clock. The reader is
// always node 1.
//
//	start COUNT                          boot so many nodes a second ago, each now in session 1
//	beat FROM [to=NODES] [term=500ms] [stale]
//	                                     deliver heartbeats, to be granted that term; stale ones are for an earlier boot
//	rounds COUNT NODES                   those nodes sync and exchange heartbeats so many times
//	advance DURATION
//	evict BY SESSION | sync NODES | resign | resume | urgent NODES
//	reboot NODE [old-disk] [doubtful] | begin NODE [recovered] | reassure NODE
//	holds SESSION | ended SESSION | sessions
//	want NODE DURATION                   its heartbeats ask for a ceiling so far ahead of the clock
//	ceiling SESSION | revoked BY SESSION [boot=1] [lost=NODES] | closer
//	                                     revisions are shown as times since the start
//	release GROUP EPOCH | released GROUP EPOCH
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) { return new(script).run })
}

const reader = 1

type script struct {
	clock    clock.Clock
	replicas plan.Nodes
	nodes    map[plan.NodeID]*scriptNode
}

type scriptNode struct {
	*readlease.Table
	clock     *clock.Clock
	syncCount uint64
	disk      []wire.Holder
	ceiling   kv.Revision // on disk
	wants     time.Duration
	reboots   uint32
}

func (n *scriptNode) boot() uint32 { return n.reboots + 1 }

func (s *script) run(c envtest.Command) {
	switch c.Name {
	case "start":
		s.start(c.Arg(0).Int())
	case "advance":
		s.advance(c.Arg(0).Duration())
	case "beat":
		s.beat(c)
	case "rounds":
		s.rounds(c.Arg(0).Int(), c.Arg(1).Nodes())
	case "evict":
		s.nodes[c.Arg(0).Node()].Evict(reader, plan.Session(c.Arg(1).Int()))
	case "sync":
		for _, id := range c.Arg(0).Nodes() {
			if s.nodes[id].sync() {
				c.Printf("%d starts session %d", id, s.nodes[id].Session(id))
			}
		}
	case "want":
		s.nodes[c.Arg(0).Node()].wants = c.Arg(1).Duration()
	case "resign":
		s.nodes[reader].Resign()
	case "resume":
		s.nodes[reader].Resume()
	case "reboot":
		s.reboot(c.Arg(0).Node(), c.Has("old-disk"))
		if n := s.nodes[c.Arg(0).Node()]; c.Has("doubtful") {
			n.Doubt(n.boot())
		}
	case "reassure":
		s.nodes[c.Arg(0).Node()].Reassure(s.replicas)
	case "begin":
		s.nodes[c.Arg(0).Node()].begin(c.Has("recovered"))
	case "release":
		s.nodes[reader].Release(plan.GroupID(c.Arg(0).Int()), plan.Epoch(c.Arg(1).Int()))
	default:
		s.ask(c)
	}
}

func (s *script) ask(c envtest.Command) {
	switch c.Name {
	case "holds":
		c.Printf("holds=%v", s.nodes[reader].Holds(plan.Session(c.Arg(0).Int()), s.replicas))
	case "ceiling":
		var counted []uint32
		for _, n := range s.nodes {
			counted = append(counted, n.boot())
		}
		c.Printf("may close up to %v", show(s.nodes[reader].Ceiling(plan.Session(c.Arg(0).Int()), s.replicas, append(counted, 0)...)))
	case "revoked":
		holder := wire.Holder{Node: reader, Session: plan.Session(c.Arg(1).Int())}
		boot, lost := uint32(c.Option("boot", "1").Int()), c.Option("lost", "").Nodes()
		if bound, known := s.nodes[c.Arg(0).Node()].Revoked(holder, boot, s.replicas, lost.Has); known {
			c.Printf("has closed nothing above %v", show(bound))
		} else {
			c.Printf("no bound is known")
		}
	case "closer":
		c.Printf("closes in session %d", s.nodes[reader].Closer())
	case "ended":
		var knowers plan.Nodes
		for _, id := range s.replicas {
			if s.nodes[id].Ended(reader, plan.Session(c.Arg(0).Int()), s.replicas) {
				knowers = append(knowers, id)
			}
		}
		c.Printf("known to have ended at %v", knowers)
	case "sessions":
		var sessions []plan.Session
		for _, id := range s.replicas {
			sessions = append(sessions, s.nodes[id].Session(reader))
		}
		c.Printf("the reader's session, as each node has it: %v", sessions)
	case "urgent":
		for _, id := range c.Arg(0).Nodes() {
			c.Printf("%d: urgent=%v", id, s.nodes[id].TakeUrgent())
		}
	case "released":
		c.Printf("released=%v", s.nodes[reader].Released(plan.GroupID(c.Arg(0).Int()), plan.Epoch(c.Arg(1).Int())))
	default:
		c.Unknown()
	}
}

func show(revision kv.Revision) time.Duration {
	return clock.Duration(revision).Round(time.Millisecond)
}

func (s *script) advance(d time.Duration) { s.clock.Advance(s.clock.Now().Add(d), time.Time{}) }

func (s *script) start(count int) {
	s.nodes = make(map[plan.NodeID]*scriptNode)
	for id := plan.NodeID(1); int(id) <= count; id++ {
		s.replicas, s.nodes[id] = s.replicas.With(id), &scriptNode{Table: readlease.New(id, &s.clock, nil), clock: &s.clock}
		s.nodes[id].begin(true)
	}
	s.advance(time.Second)
}

func (s *script) reboot(id plan.NodeID, oldDisk bool) {
	n := s.nodes[id]
	if oldDisk {
		n.disk, n.ceiling = nil, 0
	}
	n.reboots++
	n.Table = readlease.New(id, &s.clock, n.disk)
	n.Inherit(n.ceiling)
	for _, other := range s.replicas.Without(id) {
		s.nodes[other].Rebooted(id, n.syncCount)
	}
}

func (n *scriptNode) begin(recovered bool) {
	if recovered {
		n.RefusalsRecovered()
	}
	n.syncCount++
	n.Begin(n.syncCount)
}

func (n *scriptNode) sync() (renewed bool) {
	n.syncCount++
	n.disk = n.Refusals()
	n.Saved(n.disk)
	n.ceiling = n.DiskCeiling(n.clock.Reading() + clock.Revisions(n.wants))
	n.CeilingSaved(n.ceiling)
	return n.Renew(n.syncCount)
}

func (s *script) heartbeat(from, to plan.NodeID) *wire.Heartbeat {
	s.advance(time.Nanosecond) // no two are sent at the same instant
	heartbeat := &wire.Heartbeat{Sent: s.clock.Now(), Lease: s.nodes[from].HeartbeatFor(to)}
	if wants := s.nodes[from].wants; wants > 0 {
		heartbeat.Lease.WantsCeiling = s.clock.Reading() + clock.Revisions(wants)
	}
	return heartbeat
}

func (s *script) rounds(count int, nodes plan.Nodes) {
	for range count {
		for _, from := range nodes {
			s.nodes[from].sync()
			for _, to := range nodes.Without(from) {
				heartbeat := s.heartbeat(from, to)
				s.nodes[to].HearHighest(from, s.nodes[from].boot(), &heartbeat.Lease, true)
				s.nodes[to].Hear(from, heartbeat, true, 500*time.Millisecond)
			}
		}
	}
}

func (s *script) beat(c envtest.Command) {
	from := c.Arg(0).Node()
	receivers := c.Option("to", "").Nodes()
	if receivers == nil {
		receivers = s.replicas.Without(from)
	}
	for _, to := range receivers {
		heartbeat := s.heartbeat(from, to)
		c.Printf("%d to %d:%s", from, to, cmp.Or(s.describe(to, &heartbeat.Lease), " nothing"))
		s.nodes[to].Hear(from, heartbeat, !c.Has("stale"), c.Option("term", "500ms").Duration())
	}
}

// describe returns what a heartbeat says about the reader.
func (s *script) describe(to plan.NodeID, l *wire.Lease) (text string) {
	add := func(said bool, format string, args ...any) {
		if said {
			text += " " + fmt.Sprintf(format, args...)
		}
	}
	add(to == reader && l.Granted != 0, "grant=%v asked=%v-ago", l.Term, s.clock.Since(l.Granted).Round(time.Millisecond))
	ceilings := s.nodes[reader].wants > 0
	add(to == reader && l.Ceiling != 0 && ceilings, "ceiling=%v", show(l.Ceiling))
	add(to == reader && l.Refused != 0, "refused=%d", l.Refused)
	for _, list := range []struct {
		name    string
		holders []wire.Holder
	}{{"evict", l.Evict}, {"ended", l.Ended}, {"refusal", l.Refusals}} {
		for _, h := range list.holders {
			add(h.Node == reader, "%s=%d", list.name, h.Session)
		}
	}
	for _, r := range l.Revoked {
		add(r.Node == reader && ceilings, "revoked=%d granted=%v", r.Session, show(r.Granted))
	}
	add(l.WantsRefusals, "wants-refusals")
	return text
}
