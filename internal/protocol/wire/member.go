package wire

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// The messages of the membership lease. See liveness.MemberLease.
type (
	// A MemberQuery asks what the system group has committed about the membership.
	MemberQuery struct {
		Nonce uint32        // the sender's boot
		Sent  clock.Instant // by its monotonic clock,
		Wall  kv.Revision   // and its wall clock

		// These four are as in a Heartbeat, but echo the receiver's last MemberReport.
		Lineage     Lineage
		Unconfirmed bool
		Echo        clock.Instant
		EchoNonce   uint32
		RollsFrom   uint64     // the first generation whose voters the sender wants to be told
		WholeIn     uint64     // as in a LineageRecord, of the sender
		About       plan.Nodes // those whose lineages it wants to be told
		LastStay    plan.Stay  // the highest that it knows

		// A query that has a Word may give its sender a lease on the users and roles. See liveness/rules.go.
		Word    RulesWord
		Asked   kv.Revision   // the cluster time from which that lease would count
		Waited  time.Duration // how long before Sent that was
		Missing plan.Nodes    // those whose last such queries it wants to be told of
	}
	// A MemberReport answers a MemberQuery. Any node may send one, to say where the system group is.
	MemberReport struct {
		Query MemberQuery
		System
		// Current says that System has every plan and fence in the log of the sender's replica, and that this has passed its
		// rollback check. Only such a report counts towards a lease.
		Current bool
		Awaits  plan.Nodes // the voters that are down, if its rollback check is waiting for them

		Sent  clock.Instant
		Knows bool // the query's lineage: the sender has heard of no other since it learned that
		Rolls []Roll

		WholeIn uint64          // as in a LineageRecord, of the lineage that it Knows
		Records []LineageRecord // those that it has of the query's About, in order

		Stays        plan.Notes // of every node that has ever returned, unless the query shows that they are known
		StaysPending bool       // the sender's log may have a later one

		Reading kv.Revision // a cluster time that the sender has reached
		// These answer a query that has a Word.
		Rules        kv.Revision // of the last change to the users and roles that the sender has applied
		RulesPending bool        // its log may have a later one
		LastPolls    []LastPoll  // one for each of the query's Missing, in order
	}
	// A RulesWord is what a node says of itself, for the sake of whoever waits for a revocation to be in force.
	RulesWord struct {
		// Changes numbers some users and roles. The node has those or later ones on its disk, and goes by no earlier ones.
		// Any write of its clients that they forbid has been answered, or cannot have a revision above LastWrite.
		Changes   uint64
		LastWrite kv.Revision
		Reading   kv.Revision // a cluster time that it has reached
	}
	// A LastPoll is what a voter knows of one node's queries for a lease on the users and roles.
	LastPoll struct {
		Ago     time.Duration // none that it has answered gives a lease that counts from later
		Highest kv.Revision   // none that it has answered had a later Asked
		Word    RulesWord     // the most that they said
	}
	// System is a committed plan of the system group, and fences that it has committed, including all before that plan.
	System struct {
		Epoch            plan.Epoch
		Voters, Outgoing plan.Nodes
		Fenced           plan.Nodes
		Generation       uint64
	}
)

// Code implements codec.Value.
func (m *MemberQuery) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Nonce)
	codec.Int(c, 2, &m.Sent)
	codec.Int(c, 3, &m.Wall)
	codec.Uint(c, 4, &m.Lineage)
	codec.Bool(c, 5, &m.Unconfirmed)
	codec.Int(c, 6, &m.Echo)
	codec.Uint(c, 7, &m.EchoNonce)
	codec.Uint(c, 8, &m.RollsFrom)
	codec.Uint(c, 9, &m.WholeIn)
	codec.Struct(c, 10, &m.About)
	codec.Struct(c, 11, &m.Word)
	codec.Struct(c, 12, &m.Missing)
	codec.Int(c, 13, &m.Asked)
	codec.Int(c, 14, &m.Waited)
	codec.Int(c, 15, &m.LastStay)
}

// Code implements codec.Value.
func (m *MemberReport) Code(c *codec.Coder) {
	codec.Struct(c, 1, &m.Query)
	codec.Uint(c, 2, &m.Epoch)
	codec.Struct(c, 3, &m.Voters)
	codec.Struct(c, 4, &m.Outgoing)
	codec.Struct(c, 5, &m.Fenced)
	codec.Bool(c, 6, &m.Current)
	codec.Struct(c, 7, &m.Awaits)
	codec.Uint(c, 8, &m.Generation)
	codec.Int(c, 9, &m.Sent)
	codec.Bool(c, 10, &m.Knows)
	codec.Values(c, 11, &m.Rolls)
	codec.Uint(c, 12, &m.WholeIn)
	codec.Values(c, 13, &m.Records)
	codec.Int(c, 14, &m.Rules)
	codec.Bool(c, 15, &m.RulesPending)
	codec.Int(c, 16, &m.Reading)
	codec.Values(c, 17, &m.LastPolls)
	codec.Values(c, 18, &m.Stays)
	codec.Bool(c, 19, &m.StaysPending)
}

// Code implements codec.Value.
func (w *RulesWord) Code(c *codec.Coder) {
	codec.Uint(c, 1, &w.Changes)
	codec.Int(c, 2, &w.LastWrite)
	codec.Int(c, 3, &w.Reading)
}

// Merge returns all that two words of one node say.
func (w RulesWord) Merge(other RulesWord) RulesWord {
	return RulesWord{max(w.Changes, other.Changes), max(w.LastWrite, other.LastWrite), max(w.Reading, other.Reading)}
}

// Code implements codec.Value.
func (p *LastPoll) Code(c *codec.Coder) {
	codec.Int(c, 1, &p.Ago)
	codec.Int(c, 2, &p.Highest)
	codec.Struct(c, 3, &p.Word)
}
