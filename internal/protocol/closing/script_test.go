package closing_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/closing"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// TestScripts runs the publisher of node 1 and the table of node 2. They share a clock, which starts at 1 s, and
// revisions are written as times on it.
//
//	promise GROUP INDEX [ahead=50ms] [fixed=TIME] [to=2] [often=NODES] [every=25ms]    a leader's log ends at an index
//	stop GROUP                it no longer leads
//	ceiling TIME              the voters have granted so much
//	send                      makes the next message to node 2, and numbers it
//	deliver NUMBER | ack      node 2 gets a message, or node 1 its acknowledgement
//	exchange                  all three
//	restart NODE | advance DURATION
//	closed GROUP INDEX        what a replica at node 2 can use, if its log ends there
//	due NODE | bound
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) { return newLink().run })
}

const leader, follower = 1, 2

// A link is the two nodes, and the messages that have ever been sent between them.
type link struct {
	clock     clock.Clock
	ceiling   kv.Revision
	nonce     uint32
	publisher *closing.Publisher
	table     *closing.Table
	terms     map[plan.GroupID]*closing.Terms
	sent      []wire.Closings
}

func newLink() *link {
	l := &link{ceiling: clock.MaxReading}
	l.clock.Advance(clock.Instant(time.Second), time.Time{})
	l.restart(leader)
	l.restart(follower)
	return l
}

func (l *link) Ceiling(plan.Session, plan.Nodes, ...uint32) kv.Revision { return l.ceiling }

func (l *link) restart(id plan.NodeID) {
	if id == follower {
		l.table = closing.NewTable(&l.clock)
		return
	}
	l.nonce++
	l.publisher, l.terms = closing.NewPublisher(&l.clock, l, l.nonce), make(map[plan.GroupID]*closing.Terms)
}

func (l *link) advance(d time.Duration) {
	l.clock.Advance(l.clock.Now().Add(d), time.Time{})
	l.table.Tick()
}

// promise keeps a group's terms while they are the same, as a leader does.
func (l *link) promise(id plan.GroupID, p closing.Promise, terms closing.Terms) {
	terms.Session, terms.Quorums = 1, []plan.Nodes{{1, 2, 3}, {1, 4, 5}}
	if old := l.terms[id]; old == nil || !old.Equal(&terms) {
		l.terms[id] = &terms
	}
	p.Terms = l.terms[id]
	l.publisher.Promise(id, p)
}

func (l *link) send() *wire.Closings {
	l.publisher.Advance(100 * time.Millisecond)
	l.sent = append(l.sent, l.publisher.For(follower))
	return &l.sent[len(l.sent)-1]
}

func (l *link) acknowledgement() *wire.Closings {
	m := new(wire.Closings)
	l.table.Acknowledge(leader, m)
	return m
}

// A logUpTo holds every position up to an index.
type logUpTo uint64

func (end logUpTo) Holds(p group.Position) bool { return p.Index <= uint64(end) }

func (l *link) run(c envtest.Command) {
	switch c.Name {
	case "promise":
		p := closing.Promise{Last: group.Position{Term: 1, Index: c.Arg(1).Uint()}}
		if p.Fixed = clock.Revisions(c.Option("fixed", "").Duration()); p.Fixed == 0 {
			p.Running, p.Ahead = true, c.Option("ahead", "50ms").Duration()
		}
		l.promise(plan.GroupID(c.Arg(0).Int()), p, closing.Terms{
			Audience: c.Option("to", "2").Nodes(), Often: c.Option("often", "").Nodes(),
			Interval: c.Option("every", "25ms").Duration(),
		})
	case "stop":
		l.publisher.Promise(plan.GroupID(c.Arg(0).Int()), closing.Promise{})
	case "ceiling":
		l.ceiling = clock.Revisions(c.Arg(0).Duration())
	case "send", "exchange":
		m := l.send()
		if c.Printf("#%d: %s", len(l.sent), describe(m)); c.Name == "exchange" {
			l.table.Receive(leader, m)
			l.publisher.Acknowledged(follower, l.acknowledgement())
		}
	case "deliver":
		l.table.Receive(leader, &l.sent[c.Arg(0).Int()-1])
	case "ack":
		l.publisher.Acknowledged(follower, l.acknowledgement())
	case "restart":
		l.restart(c.Arg(0).Node())
	case "advance":
		l.advance(c.Arg(0).Duration())
	default:
		l.ask(c)
	}
}

func (l *link) ask(c envtest.Command) {
	switch c.Name {
	case "closed":
		best := l.table.Best(plan.GroupID(c.Arg(0).Int()), logUpTo(c.Arg(1).Uint()))
		c.Printf("group %d, with entry %d: closed to %v", c.Arg(0).Int(), c.Arg(1).Int(), show(best.Revision))
	case "due":
		if due := l.publisher.Due(c.Arg(0).Node()); due != 0 {
			c.Printf("due at %v", time.Duration(due))
		} else {
			c.Printf("only with the heartbeats")
		}
	case "bound":
		c.Printf("nothing is closed above %v", show(l.publisher.Bound()))
	default:
		c.Unknown()
	}
}

func show(revision kv.Revision) time.Duration {
	return clock.Duration(revision).Round(time.Millisecond)
}

func describe(m *wire.Closings) string {
	if m.Seq == 0 {
		return "nothing"
	}
	var changes []string
	for _, c := range m.Changed {
		switch {
		case c.Running:
			changes = append(changes, fmt.Sprintf("%d at entry %d runs %v ahead", c.Group, c.Last.Index, c.Ahead))
		case c.Fixed != 0:
			changes = append(changes, fmt.Sprintf("%d at entry %d is fixed at %v", c.Group, c.Last.Index, show(c.Fixed)))
		default:
			changes = append(changes, fmt.Sprintf("%d stops", c.Group))
		}
	}
	head := fmt.Sprint("base ", show(m.Base), map[bool]string{true: ", afresh"}[m.Since == 0])
	return strings.Join(slices.Insert(changes, 0, head), "; ")
}
