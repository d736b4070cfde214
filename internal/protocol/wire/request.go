package wire

import (
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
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
	// Connection tells the clients of Origin apart, well enough for their reads to take turns. It may be zero.
	Connection uint16
	// Waited is how much of its patience it has used. A node of an earlier release ignores it.
	Waited Waited
	// Partner is a key in one of the transaction's other groups, if it has any. It may be cut short.
	Partner string
	Body    Body
}

// Waited is the time that a request has been on its way, at all its hops. Its steps are so long that it is nearly always zero,
// and takes no bytes.
type Waited uint8

const waitedStep = 50 * time.Millisecond

// NewWaited rounds down.
func NewWaited(d time.Duration) Waited { return Waited(min(max(d, 0)/waitedStep, math.MaxUint8)) }

// Duration is the inverse of NewWaited.
func (w Waited) Duration() time.Duration { return time.Duration(w) * waitedStep }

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
	Propose struct {
		Request group.Request
		// Until, if set, is the last stamp that its entry may have. It is not logged.
		Until kv.Revision
		// Rules, if set, numbers the users and roles that permit it. See env.Node.Extend.
		Rules uint64
	}

	// Read evaluates a transaction on the snapshot at a revision. Its writes, if any, give only their verdicts.
	Read struct {
		Txn  *kv.Txn
		At   kv.Revision
		Mode ReadMode
		// Salvage lets it read keys that are in doubt.
		Salvage bool
	}
	// StatusQuery asks for a transaction's prepare record on Keys, without forcing one. If there is none, any that is
	// logged later will be above At. With Latest, there was none when the query began, either.
	StatusQuery struct {
		Request group.RequestID
		Keys    keys.Set
		At      kv.Revision
		Latest  bool
		Whole   bool // Keys is the transaction's home, which is to answer for all its keys
	}
	// Await asks for the prepare record on Keys, once there is one.
	Await struct {
		Request group.RequestID
		Keys    keys.Set
	}
	// Ping is answered once the group that holds Keys seems able to commit a write.
	Ping struct{ Keys keys.Set }
	// Replay asks for the values that a committed transaction returns to its client. It is only a read: Txn is evaluated
	// again on the snapshot just below its revision, and nothing is written. With no Request, it is of one
	// that was never logged, whose verdicts have been read from that snapshot.
	Replay struct {
		Txn     *kv.Txn
		Request group.RequestID
		Outcome group.Outcome
		Changed bool // the transaction has written something, in this group or another
	}
	// Probe asks a voter for the newest entry in its log that concerns Keys.
	Probe struct {
		Group plan.GroupID
		Keys  keys.Set
		Ahead bool // it is for a read that skips queues
	}

	// Inspect asks the leader of the group that holds Key for its GroupStatus.
	Inspect struct {
		Key     string
		Explain bool
		Partner bool
		Profile bool
		Check   CheckOrder
		Cordons bool // for all that it remembers of them
		Stay    bool // its right neighbour is to be merged into it, on the nodes that it has now
		// Withheld asks for one of the transactions that are withheld from the keys between Key and End, counting from 1.
		Withheld int
		End      string
		// Outline asks for the page of its doubt's outline that starts at this withheld write, counting from 1.
		Outline int
	}
	// Split asks that a group start at Key. With Scatter, it is then to go to the nodes whose Turn it is, if it is small.
	Split struct {
		Key     string
		Scatter bool
		Lead    plan.Site // with Scatter, the site to lead it from while it is empty, if that is not Home
		Placing bool      // it is one of many, and a Scatter will follow them
		Turn    uint32
		AnySize bool      // with Scatter, it is to go even if it is not small
		Home    plan.Site // with Scatter, the site to keep it around, if its policy limits its copies
	}
	// Merge asks that no group start at Key.
	Merge struct{ Key string }
	// Absorb tells the left neighbour of a frozen group, which holds Key, to merge or decline it.
	Absorb struct {
		Key      string
		Right    plan.Descriptor
		Voters   plan.Nodes     // of Right
		FrozenAt group.Position // zero if some replica may lack that entry, so that it must be declined
		Closed   kv.Revision    // of Right
		Gaps     plan.Nodes     // the replicas of Right that lack retained history
	}
)

// A ReadMode says what a Read's revision is.
type ReadMode uint8

// The modes.
const (
	// Latest is the first round of a read of the present. The replica raises the revision to any later version of the
	// keys, so that it misses no write that was acknowledged before, whatever the clocks say.
	Latest ReadMode = iota
	// Again is the second round, at the highest revision that the first found in any group.
	Again
	// Past is for a revision that the client has named, which may have been compacted.
	Past
)

var bodies = codec.NewUnion(map[codec.Number]Body{
	1:  &Propose{},
	2:  &Read{},
	5:  &Replay{},
	7:  &Probe{},
	8:  &Inspect{},
	9:  &Split{},
	10: &Merge{},
	11: &Absorb{},
	12: &StatusQuery{},
	15: &Await{},
	16: &Ping{},
	90: &FeedStart{},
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
	// Outcome answers Propose, and StatusQuery, whose Status is zero if there is no prepare record yet. A Read has the
	// revision of its snapshot here. The orders are Done or Refused.
	Outcome group.Outcome
	// Reveals is at least the revision of every version that a Read has seen, tombstones included, unless they
	// are all too old for a commit wait.
	Reveals kv.Revision
	Leader  plan.NodeID // Elsewhere. After a prepare it may say where to send the resolve
	Answers kv.Answers
	Applied group.Position    // Probe: the voter's, which the asker need then not wait to hear is stable
	Newest  group.Position    // Probe
	Groups  []plan.Descriptor // Moved
	Status  *GroupStatus      // Inspect

	Everywhere keys.Set // for a group.Refuse that WantsList
	// Outranked comes with a refusal, if the group has had requests from the same node with a higher RequestID.Boot.
	Outranked plan.Session
	// Reader is the replica that a Read was passed on to, if that has answered it at the first try.
	Reader plan.NodeID
	Waited group.LockWait
	// Stray comes with the outcome of a write of the system group, if a deposed leader may have logged it too.
	Stray bool
}

// GroupStatus is a group as its leader sees it.
type GroupStatus struct {
	Descriptor  plan.Descriptor
	Plan        plan.Plan
	Pending     *plan.Plan // a later one, if the leader's log has one that is not yet applied
	Decided     *plan.Plan // a later one, if the replica knows it to be committed and has not yet applied it
	Leader      plan.NodeID
	Live        plan.Nodes // the replicas that the leader hears from, and knows to hold the data
	Heard       plan.Nodes // all that it hears from
	Behind      plan.Nodes // those that it hears from, and that do not keep up with the log
	Background  plan.Nodes // those that it feeds only with the bandwidth that is left over
	Roomless    plan.Nodes // those whose nodes take no more data, for want of disk space
	Switching   bool       // the plan has not reached its goal
	InForce     bool       // it has, or lacks only readers on nodes that are quarantined
	Usage       Usage
	Latencies   Latencies
	Comparison  group.Comparison
	Blocker     plan.Blocker
	Explanation []byte             // an encoded advice.Explanation, if it was asked for
	Partner     []byte             // an encoded decide.Partner, likewise
	Profile     []byte             // an encoded cut.Profile, likewise
	Withheld    *group.Withheld    // if it was asked for
	Held        keys.Set           // the keys that a recovery has left in doubt
	Cordons     []group.CordonPart // those that stand
	AllCordons  *group.Cordons     // if they were asked for
	Outline     *group.Outline     // likewise
	// Unappliable is Held, if Withheld was asked for. It keeps a node of version 15 from applying writes key by key.
	Unappliable keys.Set
}

// Electing returns the plan by which votes are counted. A change of voters takes effect once it is committed, and a group
// that is down may never get to apply it.
func (s *GroupStatus) Electing() *plan.Plan {
	if s.Decided != nil {
		return s.Decided
	}
	return &s.Plan
}

// Spares reports whether the group is shown to work without a node, and without those that a membership has
// removed. Its leader must have lost touch with that node, or it could still give it a prepare record, or a vote.
func (s *GroupStatus) Spares(node plan.NodeID, r *membership.View) bool {
	live := slices.DeleteFunc(slices.Clone(s.Live), r.Removed)
	inTouch := s.Live.Has(node) || s.Heard.Has(node)
	return !inTouch && s.Plan.Works(live) && (s.Pending == nil || s.Pending.Works(live))
}

// Usage is about how much a group holds.
type Usage struct{ LiveBytes, LiveKeys, TotalBytes int64 }

// Weight returns a group's size for splitting, merging and copying. A voter's snapshot carries the history too, so that
// counts once it is most of the group.
func (u Usage) Weight() int64 { return max(u.LiveBytes, u.TotalBytes/4) }

func only(key string) kv.Footprint { return kv.Footprint{All: keys.Set{keys.Point(key)}} }

// Footprint implements Body.
func (b *Propose) Footprint() kv.Footprint { return b.Request.Footprint() }

// Footprint implements Body.
func (b *Read) Footprint() kv.Footprint { return kv.Footprint{All: b.Txn.Footprint().All} }

// Footprint implements Body.
func (b *StatusQuery) Footprint() kv.Footprint { return kv.Footprint{All: b.Keys} }

// Footprint implements Body.
func (b *Await) Footprint() kv.Footprint { return kv.Footprint{All: b.Keys} }

// Footprint implements Body.
func (b *Ping) Footprint() kv.Footprint { return kv.Footprint{All: b.Keys} }

// Footprint implements Body. Replaying writes nothing.
func (b *Replay) Footprint() kv.Footprint { return kv.Footprint{All: b.Txn.Footprint().All} }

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
func (m *Reply) Size() int { return m.Answers.Size() }
