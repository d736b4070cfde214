package wire

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/gauge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
)

// The messages between controllers. They are all advice: losing one, or believing a stale one,
// can only make a group slower.
type (
	// LoadReport tells a peer what the sender has measured, and how loaded it is.
	LoadReport struct {
		Reading gauge.Reading
		Load    place.Load
		Disk    place.Disk
		Offer   reserve.Claim // what the peer may send it without asking first, until the next LoadReport
		Price   float64       // the share of its loop that a unit of work takes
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
		Group  plan.GroupID
		To     plan.NodeID
		Alone  bool // the other sites have no reason to move their replicas too
		Urgent bool // the sender's loop is saturated, and To's is not
	}

	// Reserve asks the node that holds some groups' replicas for room, or says that they have taken it.
	Reserve struct {
		Requests []reserve.Request
		Shared   bool // it tells what another node of the receiver's site has granted of their links
	}

	// Reserved answers a Reserve.
	Reserved struct{ Replies []reserve.Reply }

	// A InheritedStats is what a leader knew of some keys, for whoever leads them next.
	InheritedStats struct {
		Span     keys.Span
		Traffic  observe.Traffic
		Ledger   decide.Ledger
		Partners []decide.Partner
		Moves    place.Moves
		Switch   *Switch // the last one
	}
)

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
}

// Code implements codec.Value.
func (m *Reserve) Code(c *codec.Coder) {
	codec.Values(c, 1, &m.Requests)
	codec.Bool(c, 2, &m.Shared)
}

// Code implements codec.Value.
func (m *Reserved) Code(c *codec.Coder) { codec.Values(c, 1, &m.Replies) }

// Code implements codec.Value.
func (m *InheritedStats) Code(c *codec.Coder) {
	codec.Struct(c, 1, &m.Span)
	codec.Struct(c, 2, &m.Traffic)
	codec.Struct(c, 3, &m.Ledger)
	codec.Values(c, 4, &m.Partners)
	codec.Values(c, 5, &m.Moves)
	codec.Optional(c, 6, &m.Switch)
}

// A Switch is the record of a change of plan. Latencies are means, in milliseconds, and zero if unknown.
type Switch struct {
	Began            kv.Revision // a reading of the cluster time
	Group            plan.GroupID
	Span             keys.Span
	From, To, Reason string
	Took             time.Duration // zero until it is done
	Delay            time.Duration // how much longer than usual the unluckiest request waited meanwhile
	Usual            time.Duration // the highest latency that either plan explains
	Trip             time.Duration // between the old leader's site and the new one's

	PredictedBefore, PredictedAfter float64
	MeasuredBefore, MeasuredAfter   float64

	// Forecast is the latency that was predicted, before the switch, for each kind of operation from each
	// site. PredictedAfter is its mean over the traffic that was expected, and PredictedAlike over
	// the traffic that came, of which MeasuredAfter is the mean.
	Forecast       model.Flows
	PredictedAlike float64

	// Fled is the site that the leader left for its link's sake, if it did.
	Fled plan.Site
}

// Code implements codec.Value.
func (s *Switch) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.Began)
	codec.Uint(c, 2, &s.Group)
	codec.Struct(c, 3, &s.Span)
	codec.String(c, 4, &s.From)
	codec.String(c, 5, &s.To)
	codec.String(c, 6, &s.Reason)
	codec.Int(c, 7, &s.Took)
	codec.Int(c, 8, &s.Delay)
	codec.Int(c, 9, &s.Usual)
	codec.Int(c, 10, &s.Trip)
	codec.Float(c, 11, &s.PredictedBefore)
	codec.Float(c, 12, &s.PredictedAfter)
	codec.Float(c, 13, &s.MeasuredBefore)
	codec.Float(c, 14, &s.MeasuredAfter)
	observe.CodeFlows(c, 15, &s.Forecast)
	codec.Float(c, 16, &s.PredictedAlike)
	codec.String(c, 17, &s.Fled)
}

// Latencies is the controller's summary of a group.
type Latencies struct {
	Predicted, Measured float64       // recent means in milliseconds; zero without traffic
	Rate                float64       // of the operations that those are the means of, each second
	IdleFor             time.Duration // zero while it has traffic
}

// Code implements codec.Value.
func (w *Latencies) Code(c *codec.Coder) {
	codec.Float(c, 1, &w.Predicted)
	codec.Float(c, 2, &w.Measured)
	codec.Float(c, 3, &w.Rate)
	codec.Int(c, 4, &w.IdleFor)
}

// An Explanation says why a group has the plan that it has.
type Explanation struct {
	Plan     string
	Decision string
	Sites    []SiteTraffic
	Options  []Option // the best plan under each protocol
	Last     *Switch
}

// SiteTraffic is what one site asks of a group each second, and the mean latencies in milliseconds.
type SiteTraffic struct {
	Site                          plan.Site
	Reads, Writes                 float64
	PredictedRead, MeasuredRead   float64
	PredictedWrite, MeasuredWrite float64
	Queue                         float64 // what load adds to the time for an entry to be synced there
}

// An Option is a plan that the group could have.
type Option struct {
	Plan      string
	Predicted float64
	Allowed   bool // by the policy
}

// Code implements codec.Value.
func (e *Explanation) Code(c *codec.Coder) {
	codec.String(c, 1, &e.Plan)
	codec.String(c, 2, &e.Decision)
	codec.Values(c, 3, &e.Sites)
	codec.Values(c, 4, &e.Options)
	codec.Optional(c, 5, &e.Last)
}

// Code implements codec.Value.
func (t *SiteTraffic) Code(c *codec.Coder) {
	codec.String(c, 1, &t.Site)
	codec.Float(c, 2, &t.Reads)
	codec.Float(c, 3, &t.Writes)
	codec.Float(c, 4, &t.PredictedRead)
	codec.Float(c, 5, &t.MeasuredRead)
	codec.Float(c, 6, &t.PredictedWrite)
	codec.Float(c, 7, &t.MeasuredWrite)
	codec.Float(c, 8, &t.Queue)
}

// Code implements codec.Value.
func (o *Option) Code(c *codec.Coder) {
	codec.String(c, 1, &o.Plan)
	codec.Float(c, 2, &o.Predicted)
	codec.Bool(c, 3, &o.Allowed)
}
