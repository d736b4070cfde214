package plan

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// MaxReach bounds a reach, and how far ahead a Timing may have a leader stamp.
const MaxReach = 250 * time.Millisecond

// A Timing says whether readers' pledges stand in for their acknowledgements, and on what terms. Under the zero value
// they do not. Unlike the rest of a goal, it is in force from the entry that logs it.
type Timing struct {
	Pledged bool
	Ahead   time.Duration // how far past its clock the leader stamps; only speed depends on it
	Reaches []Reach       // in order of node, and never modified; any other reader's is zero
}

// A Reach is how far beyond its pledge a reader waits for revisions to be closed. The longer it is, the sooner the
// pledge covers a write, and the longer that reader's reads may wait.
type Reach struct {
	Node NodeID
	By   time.Duration
}

// Pledged reports whether the pledges of the plan's readers count.
func (p *Plan) Pledged() bool { return p.Goal.Timing.Pledged }

// Reach returns the reach of the plan's reader on node.
func (p *Plan) Reach(node NodeID) time.Duration { return p.Goal.Timing.Reach(node) }

// Reach returns the reach of a reader on node.
func (t *Timing) Reach(node NodeID) time.Duration {
	for _, r := range t.Reaches {
		if r.Node == node {
			return r.By
		}
	}
	return 0
}

// Valid reports whether the timing's durations are within their bounds.
func (t Timing) Valid() bool {
	outside := func(d time.Duration) bool { return d < 0 || d > MaxReach }
	return !outside(t.Ahead) && !slices.ContainsFunc(t.Reaches, func(r Reach) bool { return outside(r.By) })
}

// Equal reports whether the timings are the same.
func (t Timing) Equal(other Timing) bool {
	return t.Pledged == other.Pledged && t.Ahead == other.Ahead && slices.Equal(t.Reaches, other.Reaches)
}

// Code implements codec.Value.
func (t *Timing) Code(c *codec.Coder) {
	codec.Bool(c, 1, &t.Pledged)
	codec.Int(c, 2, &t.Ahead)
	codec.Values(c, 3, &t.Reaches)
	c.Require(t.Valid())
}

// Code implements codec.Value.
func (r *Reach) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Node)
	codec.Int(c, 2, &r.By)
}
