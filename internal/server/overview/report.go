package overview

import (
	"context"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/census"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

const (
	replicasPerIteration = 64 // so that a node with thousands never holds up its clients
	maxReportedSwitches  = 1024
)

// A NodeReport is what one node says of itself.
type NodeReport struct {
	Node      plan.NodeID
	At        time.Duration // by its own monotonic clock
	Serving   bool
	Waiting   int // its replicas that wait, because it is not safe to go on
	Missing   int // the copies that the groups which it leads lack, and are not being sent
	Latencies Totals
	Trips     []Trip
	Groups    []Group         // of users' keys, that it leads
	Switches  []advice.Switch // the latest that it has completed
}

// A Trip is the round trip to the nearest node of a site that is heard from.
type Trip struct {
	To  plan.Site
	RTT time.Duration
}

// A Group is a group as its leader sees it.
type Group struct {
	Span      keys.Span
	Epoch     plan.Epoch
	Protocol  plan.Protocol
	Keys      int64
	Latencies wire.Latencies
}

// origin is the zero of NodeReport.At.
var origin = time.Now()

// ReportNode returns a report on the node that runs l, with the switches that ended in the last while.
func ReportNode(ctx context.Context, l *loop.Loop, meter *Meter, last time.Duration) (*NodeReport, error) {
	status := l.Status()
	g := &NodeReport{
		Node: l.Self(), At: time.Since(origin), Serving: status.Serving, Latencies: meter.Read(), Trips: trips(status),
	}
	for _, blocked := range status.Blocked {
		g.Waiting += blocked.Groups
	}
	tally := census.NewTally(status.Membership)
	for from := keys.Users.Start; from != ""; {
		led, err := loop.Read(ctx, l, func(h *host.Host) (led []wire.GroupStatus) {
			led, from = h.Led(from, replicasPerIteration)
			return led
		})
		if err != nil {
			return nil, err
		}
		for _, s := range led {
			if s.Blocker.Kind.Down() {
				continue
			}
			missing, _ := tally.Missing(&s)
			g.Missing += len(slices.DeleteFunc(missing, func(m census.MissingCopy) bool { return m.Why == census.Copying }))
			d := s.Descriptor
			g.Groups = append(g.Groups, Group{d.Span, d.Epoch, s.Plan.Goal.Protocol, s.Usage.LiveKeys, s.Latencies})
		}
	}
	switches, err := loop.Read(ctx, l, (*host.Host).Switches)
	since := time.Now().Add(-last)
	switches = slices.DeleteFunc(switches, func(s advice.Switch) bool {
		return s.Group == plan.SystemGroup || endOf(s).Before(since)
	})
	g.Switches = newest(switches, maxReportedSwitches)
	return g, err
}

func trips(status *host.Status) []Trip {
	var found []Trip
	for _, peer := range status.Peers {
		if !peer.Health.Alive() || peer.RTT == 0 {
			continue
		}
		site := status.Membership.SiteOf(peer.ID)
		if i := slices.IndexFunc(found, func(t Trip) bool { return t.To == site }); i >= 0 {
			found[i].RTT = min(found[i].RTT, peer.RTT)
		} else {
			found = append(found, Trip{site, peer.RTT})
		}
	}
	return found
}

// newest returns the end of a list, of at most limit items.
func newest[T any](list []T, limit int) []T { return list[max(len(list)-limit, 0):] }

// Code implements codec.Value.
func (g *NodeReport) Code(c *codec.Coder) {
	codec.Uint(c, 1, &g.Node)
	codec.Int(c, 2, &g.At)
	codec.Bool(c, 3, &g.Serving)
	codec.Int(c, 4, &g.Waiting)
	codec.Struct(c, 5, &g.Latencies)
	codec.Values(c, 6, &g.Trips)
	codec.Values(c, 7, &g.Groups)
	codec.Values(c, 8, &g.Switches)
	codec.Int(c, 9, &g.Missing)
}

// Code implements codec.Value.
func (t *Trip) Code(c *codec.Coder) {
	codec.String(c, 1, &t.To)
	codec.Int(c, 2, &t.RTT)
}

// Code implements codec.Value.
func (g *Group) Code(c *codec.Coder) {
	codec.Struct(c, 1, &g.Span)
	codec.Uint(c, 2, &g.Epoch)
	codec.Uint(c, 3, &g.Protocol)
	codec.Int(c, 4, &g.Keys)
	codec.Struct(c, 5, &g.Latencies)
}
