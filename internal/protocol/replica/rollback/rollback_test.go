package rollback

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// TestScripts plays the check of node 1's replica. A position in a log is written term/index.
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) { return (&script{node: envtest.NewNode(), check: NewCheck()}).run })
}

type script struct {
	node  *envtest.Node
	check Check
	known Known
}

func (s *script) run(c envtest.Command) {
	node, check := &s.node.Node, &s.check
	switch c.Name {
	case "plan":
		s.known = Known{Epoch: 1, Voters: c.Option("voters", "").Nodes(), Outgoing: c.Option("outgoing", "").Nodes()}
		s.known.Gone, s.known.Away, s.known.Returning = c.Option("gone", "").Nodes(), notes(c), c.Option("returning", "").Nodes()
		if c.Has("at-boot") {
			check.RecallNotes(s.known.Away)
		}
	case "away": // as if in the system group, whose checks have other conditions too
		known := s.known
		if c.Has("system") {
			known.Group = plan.SystemGroup
		}
		c.Printf("%v", check.away(node, known))
	case "restart":
		s.check = NewCheck()
	case "report":
		check.Record(node, c.Arg(0).Node(), &wire.LogReport{
			Nonce: uint32(c.Option("boot", "1").Int()), Trusted: c.Has("trusted"), Leads: c.Has("leads"),
			Term: c.Option("term", "3").Uint(), Last: c.Option("last", "3/5").Position(),
			Epoch: plan.Epoch(c.Option("epoch", "").Int()), Voters: c.Option("voters", "").Nodes(),
			Gone: c.Option("gone", "").Nodes(), Incoming: c.Option("incoming", "").Nodes(),
			Away: notes(c), Returning: c.Option("returning", "").Nodes(),
		})
		fallthrough
	case "weigh":
		if term, rejoined := check.Weigh(node, s.known); rejoined {
			c.Printf("rejoin in term %d", term)
		}
		s.print(c)
	case "reach":
		check.Advance(c.Option("last", "").Position(), c.Option("applied", "").Position())
		s.print(c)
	case "may-vote":
		last := c.Option("last", "").Position()
		m := &wire.Raft{Term: c.Option("term", "").Uint(), LogTerm: last.Term, Index: last.Index}
		if may, refusal := check.MayVote(m, c.Option("own-term", "").Uint()); refusal != nil {
			c.Printf("%v, and refuse up to term %d", may || !refusal.Reject, refusal.Term)
		} else {
			c.Printf("%v", may)
		}
	case "ask":
		check.Tick(node.Clock.Now())
		c.Printf("%v", check.Ask(c.Arg(0).Node(), c.Has("has-leader")))
	default:
		s.node.Run(c)
	}
}

// notes returns those of a command's options away=NODES and stay=NUMBER.
func notes(c envtest.Command) (all plan.Notes) {
	for _, id := range c.Option("away", "").Nodes() {
		all = append(all, plan.Note{Node: id, Stay: plan.Stay(c.Option("stay", "").Int())})
	}
	return all
}

func (s *script) print(c envtest.Command) {
	switch awaited := s.check.Awaited(&s.node.Node, s.known); {
	case s.check.Passed():
		c.Printf("passed")
	case s.check.Trusted():
		c.Printf("trusted")
	case s.check.Asking():
		c.Printf("asking %v", awaited)
	default:
		c.Printf("catching up with %v", awaited)
	}
}
