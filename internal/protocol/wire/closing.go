package wire

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// The messages about closed revisions. Package closing explains them.
type (
	// Closings closes revisions in all the groups that the sender leads and the receiver has replicas of.
	Closings struct {
		Nonce uint32 // the sender's boot
		// The sender numbers its changes. Changed has those after Since, up to Seq. If Since is zero it has all the groups.
		Since, Seq uint64
		Base       kv.Revision // every group that is running, listed here or earlier, is closed to this plus its Ahead
		Changed    []Closing
		// The sender has had the receiver's changes up to Ack, from the boot AckNonce.
		AckNonce uint32
		Ack      uint64
	}
	// A Closing says that no entry after Last will ever be committed with a stamp at or below some revision.
	Closing struct {
		Group   plan.GroupID
		Last    group.Position
		Running bool // that revision is each message's Base plus Ahead, until further notice
		Ahead   time.Duration
		Fixed   kv.Revision // or else it is this, which may be zero
	}
	// Depose tells a former leader that a group has a leader in Term, who must stamp above all that it has closed.
	Depose struct {
		Group plan.GroupID
		Term  uint64
	}
	// Deposed answers that the sender's boot closes nothing more in that group's earlier terms, and has not passed Closed.
	Deposed struct {
		Group  plan.GroupID
		Term   uint64
		Nonce  uint32
		Closed kv.Revision
	}
)

// GroupID implements ToGroup.
func (m *Depose) GroupID() plan.GroupID { return m.Group }

// GroupID implements ToGroup.
func (m *Deposed) GroupID() plan.GroupID { return m.Group }

// Code implements codec.Value.
func (m *Closings) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Nonce)
	codec.Uint(c, 2, &m.Since)
	codec.Uint(c, 3, &m.Seq)
	codec.Int(c, 4, &m.Base)
	codec.Values(c, 5, &m.Changed)
	codec.Uint(c, 6, &m.AckNonce)
	codec.Uint(c, 7, &m.Ack)
}

// Code implements codec.Value.
func (m *Closing) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Group)
	codec.Uint(c, 2, &m.Last.Term)
	codec.Uint(c, 3, &m.Last.Index)
	codec.Bool(c, 4, &m.Running)
	codec.Int(c, 5, &m.Ahead)
	codec.Int(c, 6, &m.Fixed)
}

// Code implements codec.Value.
func (m *Depose) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Group)
	codec.Uint(c, 2, &m.Term)
}

// Code implements codec.Value.
func (m *Deposed) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Group)
	codec.Uint(c, 2, &m.Term)
	codec.Uint(c, 3, &m.Nonce)
	codec.Int(c, 4, &m.Closed)
}
