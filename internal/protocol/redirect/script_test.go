package redirect_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/directory"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host/hosttest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/redirect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// TestScripts runs the table of node 1.
//
//	notice GROUP SPAN from=NODE term=TERM [epoch=1] [readers=NODES]
//	read SPAN [from=1] [epoch=1] [hops=0]    write SPAN
//	tick DURATION    demand GROUP
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) {
		node := envtest.NewNode()
		table := redirect.NewTable(&node.Node, new(directory.Directory))
		return func(c envtest.Command) {
			switch c.Name {
			case "notice":
				d := hosttest.State(c).Descriptor()
				d.Readers = c.Option("readers", "").Nodes()
				table.Receive(c.Option("from", "").Node(), &wire.Notice{Group: d.Group, Leads: c.Option("term", "").Uint(), Redirect: &d})
			case "read", "write":
				reply, turnBack := table.Answer(request(c))
				if !turnBack {
					c.Printf("dispatch it here")
				} else if reply.Disposition == wire.Elsewhere {
					c.Printf("go to n%d", reply.Leader)
				}
				for _, d := range reply.Groups {
					c.Printf("group %d has %s in epoch %d", d.Group, hosttest.SpanText(d.Span), d.Epoch)
				}
			case "tick":
				node.Advance(c.Arg(0).Duration())
				table.Tick()
				c.Printf("empty=%v", table.Empty())
			case "demand":
				c.Printf("%.0f", table.Demand(plan.GroupID(c.Arg(0).Int())))
			default:
				node.Run(c)
			}
		}
	})
}

func request(c envtest.Command) *serve.Request {
	txn := &kv.Txn{Then: []kv.Op{{Span: hosttest.Span(c.Arg(0).Text)}}}
	message := &wire.Request{
		Epoch: plan.Epoch(c.Option("epoch", "1").Int()), Hops: uint8(c.Option("hops", "").Int()), Body: &wire.Read{Txn: txn},
	}
	if c.Name == "write" {
		txn.Then[0].Kind, message.Body = kv.OpDelete, &wire.Propose{Request: &group.Write{Txn: txn}}
	}
	return serve.NewRequest(c.Option("from", "1").Node(), message, 0)
}
