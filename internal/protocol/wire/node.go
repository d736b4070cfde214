package wire

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// The messages between nodes that concern no one group.
type (
	// A Heartbeat shows that a node is alive, asks for a lease, and answers the last one heard.
	// One serves all the groups that two nodes share.
	Heartbeat struct {
		Sent       clock.Instant // on the sender's clock
		Echo       clock.Instant // the Sent of the newest heartbeat from the receiver,
		EchoNonce  uint32        // the boot that it came from,
		Held       time.Duration // and how long ago it arrived
		Wanted     bool          // the sender needs heartbeats in return
		Ready      bool          // it is past probation
		Leaving    bool          // it is shutting down
		Sync       time.Duration // how long its syncs have taken of late
		Slow       bool          // which is far longer than others' do
		Full       bool          // its disk is nearly full
		Cramped    bool          // it has no room for more replicas
		Stranded   bool          // it has stopped reaching a majority of the sites
		Missed     bool          // the receiver's heartbeats have stopped reaching it directly,
		Detoured   bool          // and they do come by the receiver's detour
		Suspicion  kv.Revision   // when any node last suspected another, unless that was long ago
		Membership kv.Revision
		Lease      Lease
	}
	// Lease is the part of a heartbeat that concerns leases.
	Lease struct {
		Oldest, Current plan.Session // the sender's sessions: those below Oldest have ended
		// Granted is the Sent of a heartbeat, from the boot EchoNonce, whose ask is granted to all
		// the receiver's sessions above Refused, for Term.
		Granted clock.Instant
		Term    time.Duration
		Refused plan.Session
		Evict   []Holder // asks the receiver never to renew these sessions
		Ended   []Holder // the sender never will, and its last grants to them have run out
		// A node that has restarted may have forgotten sessions that it refused, so it asks for others' refusals.
		WantsRefusals bool
		Refusals      []Holder
	}
	// A Holder is a node's sessions up to and including one.
	Holder struct {
		Node    plan.NodeID
		Session plan.Session
	}

	// A RollbackNotice tells a node that its disk is older than one that the sender has heard from.
	RollbackNotice struct {
		Nonce     uint32 // the boot that is meant
		SyncCount uint64 // the mark that the sender remembers
	}
	// Membership passes on a newer roster than the receiver has.
	Membership struct{ membership.View }

	// Locate asks where Key and the keys after it are.
	Locate struct {
		Key   string
		Alone bool // only Key, as a matter of routine
		Known bool // only Key, since the sender knows where it was
	}
	// Located answers a Locate, or announces a change unasked.
	Located struct{ Groups []plan.Descriptor }
)

// Code implements codec.Value.
func (m *Heartbeat) Code(c *codec.Coder) {
	codec.Int(c, &m.Sent)
	codec.Int(c, &m.Echo)
	codec.Uint(c, &m.EchoNonce)
	codec.Int(c, &m.Held)
	codec.Bool(c, &m.Wanted)
	codec.Bool(c, &m.Ready)
	codec.Bool(c, &m.Leaving)
	codec.Int(c, &m.Sync)
	codec.Bool(c, &m.Slow)
	codec.Bool(c, &m.Full)
	codec.Bool(c, &m.Cramped)
	codec.Bool(c, &m.Stranded)
	codec.Bool(c, &m.Missed)
	codec.Bool(c, &m.Detoured)
	codec.Int(c, &m.Suspicion)
	codec.Int(c, &m.Membership)
	codec.Uint(c, &m.Lease.Oldest)
	codec.Uint(c, &m.Lease.Current)
	codec.Int(c, &m.Lease.Granted)
	codec.Int(c, &m.Lease.Term)
	codec.Uint(c, &m.Lease.Refused)
	codec.Values(c, &m.Lease.Evict)
	codec.Values(c, &m.Lease.Ended)
	codec.Bool(c, &m.Lease.WantsRefusals)
	codec.Values(c, &m.Lease.Refusals)
}

// Code implements codec.Value.
func (h *Holder) Code(c *codec.Coder) {
	codec.Uint(c, &h.Node)
	codec.Uint(c, &h.Session)
}

// Code implements codec.Value.
func (m *RollbackNotice) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.SyncCount)
}

// Code implements codec.Value.
func (m *Locate) Code(c *codec.Coder) {
	codec.String(c, &m.Key)
	codec.Bool(c, &m.Alone)
	codec.Bool(c, &m.Known)
}

// Code implements codec.Value.
func (m *Located) Code(c *codec.Coder) { codec.Values(c, &m.Groups) }
