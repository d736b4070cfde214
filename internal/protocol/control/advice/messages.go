// Package advice is what controllers tell each other, and their operators. Losing any of it, or believing
// what is stale, can only make a group slower.
package advice

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/gauge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func init() {
	wire.Register(map[codec.Number]wire.Message{
		7:  &Traffic{},
		22: &LoadReport{},
		23: &Shed{},
		24: &InheritedStats{},
		30: &Reserve{},
		31: &Reserved{},
		36: &GiveWay{},
		75: &LinkReport{},
	})
}

// The messages between controllers.
type (
	// LoadReport tells a peer what the sender has measured, and how loaded it is.
	LoadReport struct {
		Reading gauge.Reading
		Load    place.Load
		Disk    place.Disk
		Offer   reserve.Amount // what the peer may send it without asking first, until the next LoadReport
		Price   float64        // the share of its loop that a unit of work takes
		Traffic capacity.Report
	}

	// LinkReport is the part of a LoadReport that is about links. It goes between the nodes that speak for a site's link
	// and those of that site with which they exchange no heartbeats. It needs version.Release4.
	LinkReport struct {
		Busy    float64
		Traffic capacity.Report
	}

	// Traffic tells a group's leader about the requests that entered through the sender's replica.
	Traffic struct {
		Group   plan.GroupID
		Site    plan.Site // where their clients are
		Report  observe.Report
		Relayed bool // it first went to a replica that no longer leads
	}

	// Shed asks a group's leader to relieve the sender: by moving its replica to another node, by
	// passing the leadership if that node has a replica already, or, if To is zero, by splitting.
	Shed struct {
		Group    plan.GroupID
		To       plan.NodeID
		Alone    bool // the other sites have no reason to move their replicas too
		Urgent   bool // the sender's loop is saturated, and To's is not
		ForBytes bool // a split is to halve its bytes, and not its traffic
		Deal     bool // a split is to divide its writes among the nodes of each site; repeated until it is made
	}

	// Reserve asks the node that holds some groups' replicas for room, or says that they have taken it.
	Reserve struct {
		Requests []reserve.Request
		Shared   bool // it tells what another node of the receiver's site has granted of their links
	}

	// GiveWay says that the foreground has begun to queue on the thin link into the sender's site. See capacity.Way.
	GiveWay struct{}

	// Reserved answers a Reserve.
	Reserved struct{ Replies []reserve.Reply }

	// InheritedStats is what a leader knew of some keys, for whoever leads them next.
	InheritedStats struct {
		Span     keys.Span
		Traffic  observe.Traffic
		Ledger   decide.Ledger
		Partners []decide.Partner
		Moves    place.Moves
		Switch   *Switch // the last one
		Boundary Boundary
	}
)

// A Cause says why a group was split off, as far as that bears on merging it again.
type Cause uint8

// The causes.
const (
	ByOthers   Cause = iota // an operator, a policy or its size called for it, or nobody remembers
	ForTraffic              // its traffic was unlike its neighbour's
	ForLoad                 // the two were too busy together
	ForCopying              // the keys before it were to be sent as a snapshot
	Placed                  // it was put on its nodes while empty, for a load to come
)

// A Boundary is what is known of why a group starts where it does.
type Boundary struct {
	Cause Cause
	// Trial is set for traffic and load. The group may be merged again once it has kept one plan for so long.
	Trial time.Duration
	// LastTrial is that of the last boundary that was made inside the group, and Merged says that one has since been undone.
	LastTrial time.Duration
	Merged    bool
}

// Code implements codec.Value.
func (b *Boundary) Code(c *codec.Coder) {
	codec.Int(c, 1, &b.Trial)
	codec.Uint(c, 2, &b.Cause)
	codec.Int(c, 3, &b.LastTrial)
	codec.Bool(c, 4, &b.Merged)
}

// Code implements codec.Value.
func (m *LoadReport) Code(c *codec.Coder) {
	codec.Struct(c, 1, &m.Reading)
	codec.Struct(c, 2, &m.Load)
	codec.Struct(c, 3, &m.Disk)
	codec.Struct(c, 4, &m.Offer)
	codec.Float(c, 5, &m.Price)
	codec.Struct(c, 6, &m.Traffic)
}

// Code implements codec.Value.
func (m *LinkReport) Code(c *codec.Coder) {
	codec.Float(c, 1, &m.Busy)
	codec.Struct(c, 2, &m.Traffic)
}

// Code implements codec.Value.
func (m *Traffic) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Group)
	codec.String(c, 2, &m.Site)
	codec.Struct(c, 3, &m.Report)
	codec.Bool(c, 4, &m.Relayed)
}

// Code implements codec.Value.
func (m *Shed) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Group)
	codec.Uint(c, 2, &m.To)
	codec.Bool(c, 3, &m.Alone)
	codec.Bool(c, 4, &m.Urgent)
	codec.Bool(c, 240, &m.ForBytes)
	codec.Bool(c, 241, &m.Deal)
}

// Code implements codec.Value.
func (m *Reserve) Code(c *codec.Coder) {
	codec.Values(c, 1, &m.Requests)
	codec.Bool(c, 2, &m.Shared)
}

// Code implements codec.Value.
func (m *Reserved) Code(c *codec.Coder) { codec.Values(c, 1, &m.Replies) }

// Code implements codec.Value.
func (m *GiveWay) Code(*codec.Coder) {}

// Code implements codec.Value.
func (m *InheritedStats) Code(c *codec.Coder) {
	codec.Struct(c, 1, &m.Span)
	codec.Struct(c, 2, &m.Traffic)
	codec.Struct(c, 3, &m.Ledger)
	codec.Values(c, 4, &m.Partners)
	codec.Values(c, 5, &m.Moves)
	codec.Optional(c, 6, &m.Switch)
	codec.Struct(c, 7, &m.Boundary)
}
