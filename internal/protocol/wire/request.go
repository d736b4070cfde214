package wire

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A Request asks for a Reply. It is addressed by its keys: whichever replica on the receiving node
// holds them all takes it, and if none does, the sender is corrected.
type Request struct {
	ID     uint64
	Origin plan.NodeID // the node that the client called
	Width  uint16      // how many groups the client's transaction is spread over
	Hops   uint8       // how often a replica has passed it on
	Epoch  plan.Epoch  // of the descriptor that Origin went by; zero if it went by none
	// Partner is a key in one of the transaction's other groups, if it has any. It may be cut short.
	Partner string
	Body    Body
}

// Withdraw says that nobody waits any more for a request that scans, so its receiver may stop.
type Withdraw struct {
	ID  uint64
	Key string // one of the request's
}

// A Body is what a request asks for.
type Body interface {
	codec.Value
	Footprint() kv.Footprint
}

// The bodies of requests.
type (
	// Propose asks for the outcome of a command.
	Propose struct{ Request group.Request }

	// Read evaluates a transaction that writes nothing, linearizably.
	Read struct {
		Txn       *kv.Txn
		Firsthand bool // only the leader is to answer, which need not wait for writes in flight
	}
	// Confirm asks, linearizably, whether Keys are as they were Seen, and what locks they are under.
	Confirm struct {
		Keys      keys.Set
		Seen      []Piece
		Firsthand bool
	}
	// StatusQuery asks, linearizably, for the prepare record on Keys, without forcing one.
	StatusQuery struct {
		Request   group.RequestID
		Keys      keys.Set
		Firsthand bool
	}
	// Await asks for the prepare record on Keys, once there is one.
	Await struct {
		Request group.RequestID
		Keys    keys.Set
	}
	// Ping is answered once the group that holds Keys seems able to commit a write.
	Ping struct{ Keys keys.Set }
	// Vouch asks whether a Proof is stable, once that is known.
	Vouch struct{ Proof Proof }
	// Truce asks a leader to keep the writers that were born after From off Keys, for a while.
	Truce struct {
		Reader  group.Age
		Keys    keys.Set
		From    kv.Revision // zero ends the reader's truce
		Alone   bool        // the keys are all in this group, whose own writes need not stop
		Starved bool        // the read has failed for so long that it stops old writers too
	}
	// ReadAt evaluates a transaction that writes nothing at an earlier revision.
	ReadAt struct {
		Txn *kv.Txn
		At  kv.Revision
	}
	// Replay asks what a transaction returns that has been committed with this outcome.
	Replay struct {
		Txn     *kv.Txn
		Request group.RequestID
		Outcome group.Outcome
	}
	// Delegate asks a node to coordinate a read across groups, because it is nearer to them.
	Delegate struct {
		Txn       *kv.Txn
		Age       group.Age
		Firsthand bool
	}
	// Probe asks a voter for the newest entry in its log that concerns Keys.
	Probe struct {
		Group plan.GroupID
		Keys  keys.Set
	}

	// Inspect asks the leader of the group that holds Key for its GroupStatus.
	Inspect struct {
		Key     string
		Explain bool
		Partner bool
		Check   CheckOrder
	}
	// Split asks that a group start at Key.
	Split struct{ Key string }
	// Merge asks that no group start at Key.
	Merge struct{ Key string }
	// Absorb tells the left neighbour of a frozen group, which holds Key, to merge or decline it.
	Absorb struct {
		Key      string
		Right    plan.Descriptor
		Voters   plan.Nodes     // of Right
		FrozenAt group.Position // zero if some replica may lack that entry, so that it must be declined
	}
)

// A Piece is a span as it is at a revision.
type Piece struct {
	Span keys.Span
	At   kv.Revision
}

// A Lock is a group's prepare record for a transaction that may change keys which are being read.
type Lock struct {
	Request    group.RequestID
	Revision   kv.Revision // the least that it may take
	Keys       keys.Set    // that the prepare record is on
	Writes     keys.Set
	Everywhere keys.Set
}

// A Proof is an entry that a leader has yet to make. If it becomes stable, the leader has not been deposed now.
type Proof struct {
	Group plan.GroupID
	Start string // of the group's span
	Entry group.Position
}

// A Commit is a transaction across groups that has been resolved.
type Commit struct {
	Request  group.RequestID
	Revision kv.Revision
}

var bodies = codec.NewUnion(map[codec.Number]Body{
	1:  &Propose{},
	2:  &Read{},
	3:  &Confirm{},
	4:  &ReadAt{},
	5:  &Replay{},
	6:  &Delegate{},
	7:  &Probe{},
	8:  &Inspect{},
	9:  &Split{},
	10: &Merge{},
	11: &Absorb{},
	12: &StatusQuery{},
	13: &Truce{},
	14: &Vouch{},
	15: &Await{},
	16: &Ping{},
})

// Disposition says whether a request was dealt with.
type Disposition uint8

// The dispositions.
const (
	Served    Disposition = iota
	Moved                 // the node has no replica that holds the keys; see Groups
	Busy                  // this sending of it has been dropped, and has had no effect; a Failure may say why
	Later                 // it has been taken in hand; ask again to learn whether it is done
	Doubtful              // it was last refused for the Failure, but an earlier sending may yet take effect
	Elsewhere             // the node is far behind on these keys, and has done nothing with it; send it to Leader
)

// A Reply answers a Request.
type Reply struct {
	ID          uint64
	Disposition Disposition
	Failure     kv.Failure
	// Outcome answers Propose and Canvass, whose Status is zero if there is no prepare record yet. Read and
	// Confirm have their header Revision here. A Read is Refused if it meets Locks, and a Confirm if
	// something has changed. The orders are Done or Refused.
	Outcome group.Outcome
	Closed  kv.Revision // Read and Confirm: the group's closed revision, or zero if there were too many Locks to list
	Locks   []Lock
	Commits []Commit    // Read and Confirm, if Refused: the latest on these keys, which may be locks elsewhere
	Coming  []Lock      // if Firsthand: the locks that are in flight, with only their Request and Everywhere
	Leader  plan.NodeID // Read and Confirm: as far as the replica that answered knows
	// Unproven is set by a leader that answers Firsthand with no lease. What it says has happened
	// has, but that nothing more has is so only if this entry becomes stable.
	Unproven *Proof
	Answers  kv.Answers
	Applied  group.Position    // Probe: the voter's, which the asker need then not wait to hear is stable
	Newest   group.Position    // Probe
	Groups   []plan.Descriptor // Moved
	Result   *kv.Result        // Delegate
	Status   *GroupStatus      // Inspect
}

// GroupStatus is a group as its leader sees it.
type GroupStatus struct {
	Descriptor  plan.Descriptor
	Plan        plan.Plan
	Pending     *plan.Plan // a later one, if the leader's log has one that is not yet applied
	Leader      plan.NodeID
	Live        plan.Nodes // the replicas that the leader hears from, and knows to hold the data
	Switching   bool       // the plan has not reached its goal
	InForce     bool       // it has, or lacks only readers on nodes that are quarantined
	Usage       Usage
	Latencies   Latencies
	Comparison  group.Comparison
	Blocker     plan.Blocker
	Explanation *Explanation    // if it was asked for
	Partner     *decide.Partner // likewise
}

// Spares reports whether the group is shown to work without a node, and without those that a membership has
// removed. Its leader must have lost touch with that node, or it could still give it a prepare record.
func (s *GroupStatus) Spares(node plan.NodeID, r *membership.View) bool {
	live := slices.DeleteFunc(slices.Clone(s.Live), r.Removed)
	return !s.Live.Has(node) && s.Plan.Works(live) && (s.Pending == nil || s.Pending.Works(live))
}

// Usage is about how much a group holds.
type Usage struct{ LiveBytes, LiveKeys, TotalBytes int64 }

func only(key string) kv.Footprint { return kv.Footprint{All: keys.Set{keys.Point(key)}} }

// Footprint implements Body.
func (b *Propose) Footprint() kv.Footprint { return b.Request.Footprint() }

// Footprint implements Body.
func (b *Read) Footprint() kv.Footprint { return b.Txn.Footprint() }

// Footprint implements Body.
func (b *Confirm) Footprint() kv.Footprint { return kv.Footprint{All: b.Keys} }

// Footprint implements Body.
func (b *StatusQuery) Footprint() kv.Footprint { return kv.Footprint{All: b.Keys} }

// Footprint implements Body.
func (b *Await) Footprint() kv.Footprint { return kv.Footprint{All: b.Keys} }

// Footprint implements Body.
func (b *Ping) Footprint() kv.Footprint { return kv.Footprint{All: b.Keys} }

// Footprint implements Body.
func (b *Vouch) Footprint() kv.Footprint { return only(b.Proof.Start) }

// Footprint implements Body.
func (b *Truce) Footprint() kv.Footprint { return kv.Footprint{All: b.Keys} }

// Footprint implements Body.
func (b *ReadAt) Footprint() kv.Footprint { return b.Txn.Footprint() }

// Footprint implements Body. Replaying writes nothing.
func (b *Replay) Footprint() kv.Footprint { return kv.Footprint{All: b.Txn.Footprint().All} }

// Footprint implements Body.
func (b *Delegate) Footprint() kv.Footprint { return b.Txn.Footprint() }

// Footprint implements Body.
func (b *Probe) Footprint() kv.Footprint { return kv.Footprint{All: b.Keys} }

// Footprint implements Body.
func (b *Inspect) Footprint() kv.Footprint { return only(b.Key) }

// Footprint implements Body.
func (b *Split) Footprint() kv.Footprint { return only(b.Key) }

// Footprint implements Body.
func (b *Merge) Footprint() kv.Footprint { return only(b.Key) }

// Footprint implements Body.
func (b *Absorb) Footprint() kv.Footprint { return only(b.Key) }

// Size returns about how many bytes of values the request carries.
func (m *Request) Size() int {
	if propose, ok := m.Body.(*Propose); ok {
		return group.Size(propose.Request)
	}
	return 0
}

// Reads returns the transaction whose answers the request asks a replica for, or nil.
func (m *Request) Reads() *kv.Txn {
	switch body := m.Body.(type) {
	case *Read:
		return body.Txn
	case *ReadAt:
		return body.Txn
	case *Replay:
		return body.Txn
	}
	return nil
}

// Timeout returns how long to wait for the reply, given what is usual. A large answer takes a while to
// cross, and asking again meanwhile would only have it sent twice.
func (m *Request) Timeout(usual time.Duration) time.Duration {
	if txn := m.Reads(); txn != nil && txn.Large() {
		return 4 * usual
	}
	return usual
}

// Size returns about how much memory the reply's records take.
func (m *Reply) Size() int { return m.Answers.Size() + m.Result.Size() }
