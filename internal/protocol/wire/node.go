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
		Ready      bool          // it has passed its rollback check
		Leaving    bool          // it is shutting down
		Sync       time.Duration // how long its syncs have taken of late
		Slow       bool          // which is far longer than others' do, or else see SlowCPU
		Full       bool          // its disk is nearly full
		LowSpace   bool          // it has no room for more replicas
		InMinority bool          // it has stopped reaching a majority of the sites
		Missed     bool          // the receiver's heartbeats have stopped reaching it directly,
		Detoured   bool          // and they do come by the receiver's detour
		Suspicion  kv.Revision   // when any node last suspected another, unless that was long ago
		Membership kv.Revision
		Lease      Lease
		Clock      ClockSample

		DiskShortBy int64 // see liveness.DiskReport.ShortBy
		StoreBehind bool  // see liveness.DiskReport.StoreBehind
		ApplyBehind bool  // see liveness.DiskReport.ApplyBehind

		Unleased   bool          // the sender has no membership lease, so it takes part only in the system group
		Strained   bool          // it is short of processor time; see package admission
		SlowCPU    bool          // it is Slow for its loop's queue, and not for its disk
		Backlogged bool          // its disk has more to write than it can take; likewise
		Pacing     bool          // it has batch work, and so wants to hear of its peers' delays
		Delay      time.Duration // for which work queues there, if that is wanted
		LateWake   time.Duration // by which its threads have lately woken; see liveness.Run
		CentiCores uint32        // the most CPU that it has lately had with no such wait, in hundredths of a processor

		Lineage     Lineage
		Unconfirmed bool // the sender has restarted warm, and some of its replicas have yet to rejoin
	}
	// A ClockSample is the part of a heartbeat that concerns the cluster time.
	ClockSample struct {
		Steady   kv.Revision // the sender's wall clock, less the steps that it has taken in this boot
		Stepped  kv.Revision // the sum of those
		Ahead    kv.Revision // its cluster time, less Steady
		Transit  kv.Revision // its Steady when the echoed heartbeat arrived, less that heartbeat's,
		Timed    bool        // if it knows
		Outvoted bool        // it does not follow its wall clock
		// LeadEnds is the time at which the cluster time will no longer be ahead of the wall clocks, if it is far ahead.
		LeadEnds kv.Revision
		Kernel   uint64 // see pledge.Config
		Standing uint8  // a pledge.Standing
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
		// The sender wants to close revisions up to WantsCeiling, and lets the receiver's sessions above Refused close
		// them up to Ceiling.
		WantsCeiling, Ceiling kv.Revision
		Revoked               []Revocation // answers Evict, without waiting for any lease to run out
		// It may have forgotten ceilings that it granted, too. So it asks for the highest that others have granted or held.
		WantsHighest bool
		Highest      kv.Revision
	}
	// A Revocation says that the sender has refused some sessions for ever, and had granted them no higher ceiling.
	Revocation struct {
		Holder
		Granted kv.Revision
		// Doubtful says that the sender may have forgotten a higher one, unless the session is of one of these boots.
		Doubtful bool
		Boots    []uint32
		// Consulted is the nodes whose word has ended that doubt. It remains in a group with any other voter.
		Consulted plan.Nodes
		// Earlier is what it was sure of before a warm restart. That holds where its boot with this Nonce has resumed.
		Earlier *Assurance
		Nonce   uint32
	}
	// A Holder is a node's sessions up to and including one.
	Holder struct {
		Node    plan.NodeID
		Session plan.Session
	}

	// A RollbackNotice tells a node that its disk is older than one that the sender has heard from.
	RollbackNotice struct {
		Nonce     uint32 // the boot that is meant
		SyncCount uint64 // the sync counter that the sender remembers
	}
	// Membership passes on a newer membership than the receiver has.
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
	codec.Int(c, 1, &m.Sent)
	codec.Int(c, 2, &m.Echo)
	codec.Uint(c, 3, &m.EchoNonce)
	codec.Int(c, 4, &m.Held)
	codec.Bool(c, 5, &m.Wanted)
	codec.Bool(c, 6, &m.Ready)
	codec.Bool(c, 7, &m.Leaving)
	codec.Int(c, 8, &m.Sync)
	codec.Bool(c, 9, &m.Slow)
	codec.Bool(c, 10, &m.Full)
	codec.Bool(c, 11, &m.LowSpace)
	codec.Bool(c, 12, &m.InMinority)
	codec.Bool(c, 13, &m.Missed)
	codec.Bool(c, 14, &m.Detoured)
	codec.Int(c, 15, &m.Suspicion)
	codec.Int(c, 16, &m.Membership)
	codec.Uint(c, 17, &m.Lease.Oldest)
	codec.Uint(c, 18, &m.Lease.Current)
	codec.Int(c, 19, &m.Lease.Granted)
	codec.Int(c, 20, &m.Lease.Term)
	codec.Uint(c, 21, &m.Lease.Refused)
	codec.Values(c, 22, &m.Lease.Evict)
	codec.Values(c, 23, &m.Lease.Ended)
	codec.Bool(c, 24, &m.Lease.WantsRefusals)
	codec.Values(c, 25, &m.Lease.Refusals)
	codec.Int(c, 26, &m.Lease.WantsCeiling)
	codec.Int(c, 27, &m.Lease.Ceiling)
	codec.Values(c, 28, &m.Lease.Revoked)
	codec.Struct(c, 31, &m.Clock)
	codec.Bool(c, 32, &m.Lease.WantsHighest)
	codec.Int(c, 33, &m.Lease.Highest)
	codec.Int(c, 48, &m.DiskShortBy)
	// 49 to 53 and 60 to 63 are retired.
	codec.Bool(c, 64, &m.Unleased)
	codec.Uint(c, 160, &m.Lineage)
	codec.Bool(c, 161, &m.Unconfirmed)
	codec.Bool(c, 225, &m.Strained)
	codec.Bool(c, 240, &m.StoreBehind)
	codec.Bool(c, 260, &m.Backlogged)
	codec.Int(c, 270, &m.Delay)
	codec.Bool(c, 271, &m.Pacing)
	codec.Bool(c, 310, &m.ApplyBehind)
	codec.Bool(c, 320, &m.SlowCPU)
	codec.Int(c, 321, &m.LateWake)
	codec.Uint(c, 322, &m.CentiCores)
}

// Code implements codec.Value.
func (s *ClockSample) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.Steady)
	codec.Int(c, 2, &s.Stepped)
	codec.Int(c, 3, &s.Ahead)
	codec.Int(c, 4, &s.Transit)
	codec.Bool(c, 5, &s.Timed)
	codec.Bool(c, 6, &s.Outvoted)
	codec.Int(c, 7, &s.LeadEnds)
	codec.Uint(c, 205, &s.Kernel)
	codec.Uint(c, 206, &s.Standing)
}

// Code implements codec.Value.
func (h *Holder) Code(c *codec.Coder) {
	codec.Uint(c, 1, &h.Node)
	codec.Uint(c, 2, &h.Session)
}

// Code implements codec.Value.
func (r *Revocation) Code(c *codec.Coder) {
	codec.Struct(c, 1, &r.Holder)
	codec.Int(c, 2, &r.Granted)
	codec.Bool(c, 3, &r.Doubtful)
	codec.Uints(c, 4, &r.Boots)
	codec.Optional(c, 160, &r.Earlier)
	codec.Uint(c, 161, &r.Nonce)
	codec.Struct(c, 162, &r.Consulted)
}

// Code implements codec.Value.
func (m *RollbackNotice) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Nonce)
	codec.Uint(c, 2, &m.SyncCount)
}

// Code implements codec.Value.
func (m *Locate) Code(c *codec.Coder) {
	codec.String(c, 1, &m.Key)
	codec.Bool(c, 2, &m.Alone)
	codec.Bool(c, 3, &m.Known)
}

// Code implements codec.Value.
func (m *Located) Code(c *codec.Coder) { codec.Values(c, 1, &m.Groups) }
