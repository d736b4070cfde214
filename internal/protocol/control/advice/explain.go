package advice

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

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
