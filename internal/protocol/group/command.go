package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/hashmap"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A RequestID names one attempt at a request, so that it takes effect once however often it is sent.
type RequestID struct {
	Node plan.NodeID
	Boot plan.Session // the incarnation of the process that made it, which rises with each boot
	Seq  uint64
}

// Code implements codec.Value.
func (id *RequestID) Code(c *codec.Coder) {
	codec.Uint(c, 1, &id.Node)
	codec.Uint(c, 2, &id.Boot)
	codec.Uint(c, 3, &id.Seq)
}

// Hash implements hashmap.Key.
func (id RequestID) Hash() uint32 {
	return hashmap.Mix(id.Seq ^ uint64(id.Node)<<40 ^ uint64(id.Boot)<<24)
}

// A Ticket is a request's ID, and says which of its sender's earlier requests the group may forget.
type Ticket struct {
	RequestID
	LowWater     uint64 // the sender waits for no request below this; LowWater <= Seq
	ResolvedFrom uint64 // each request from this up to LowWater has been resolved in all its groups
}

// Code implements codec.Value.
func (t *Ticket) Code(c *codec.Coder) {
	codec.Struct(c, 1, &t.RequestID)
	codec.Uint(c, 2, &t.LowWater)
	codec.Uint(c, 3, &t.ResolvedFrom)
}

// An Age orders transactions that want the same keys. It is kept from one attempt to the next, so
// every transaction becomes the oldest in the end, unless it is Overdue first.
type Age struct {
	Born kv.Revision
	Node plan.NodeID
}

// Overdue is the age from which a transaction across groups is refused, rather than left to wait for locks.
const Overdue = 2500 * time.Millisecond

// Compare is negative if a is the older.
func (a Age) Compare(b Age) int {
	return cmp.Or(cmp.Compare(a.Born, b.Born), cmp.Compare(a.Node, b.Node))
}

// Code implements codec.Value.
func (a *Age) Code(c *codec.Coder) {
	codec.Int(c, 1, &a.Born)
	codec.Uint(c, 2, &a.Node)
}

// A Closer is a leader that may close revisions without logging them: a session of one boot of a node.
type Closer struct {
	Node    plan.NodeID
	Nonce   uint32
	Session plan.Session
}

// A Command is what a log entry holds.
type Command interface{ codec.Value }

// A Request is a command that another node may send, and wait for the outcome of.
type Request interface {
	Command
	ID() RequestID
	// Footprint gives the keys that must lie in the group, and those that the command may change.
	Footprint() kv.Footprint
}

type (
	// Write runs a transaction whose keys are all in the group. A Put is one of these.
	Write struct {
		Ticket Ticket
		Age    Age
		Txn    *kv.Txn
		Shares bool     // it passes the pending shares of its keys, if it can; see shares.go
		Waited LockWait // at the leader; it has no effect
		User   string   // who sent it, for a recovery that withholds it. It needs version.Release4
	}
	// Prepare asks the group to lock its part of a cross-group transaction, and to record whether it could.
	Prepare struct {
		Ticket     Ticket
		Age        Age
		Attempt    uint8
		Txn        *kv.Txn  // cut to this part
		Everywhere keys.Set // the keys of all parts, so that anyone can finish the job
		Home       *Home    // in place of Everywhere, if another part has that
		Turn       uint16   // with Home, the admission.ImportTurn of the first of those keys; it needs version.Release4
		// Others combines the prepare records of all the other keys, if the leader has heard of them all. This
		// one then decides, and the entry resolves the transaction here as well.
		Others *Outcome
		// Padded is this part of Everywhere, if that has been padded to hide the keys (see txn/padding.go). The group's
		// record is then for all of it, though it locks no more than it would have.
		Padded keys.Set
		// Shares has it share the locks of all the keys that it can; see shares.go. It needs version.RowChecksums.
		Shares bool
		Waited LockWait // these two are as in a Write
		User   string
		// CommitsElse has it prepare although it is refuted, so that Else is read at the transaction's own revision. It needs
		// version.Release4.
		CommitsElse bool
	}
	// Refuse makes sure that a request never takes effect on Keys, unless it already has. It is two-phase commit's vote
	// of no, and anybody may ask for it. It does nothing to keys that are already prepared, which keep their vote.
	Refuse struct {
		Request RequestID
		Keys    keys.Set
		// Ticket is set if the request's own coordinator asks. A group that rejects all its writes
		// would otherwise never learn which refusals it may forget.
		Ticket *Ticket
		// WantsList asks that the reply list the transaction's keys, if the group's record does.
		WantsList bool
	}
	// Resolve ends a prepared transaction, and releases its locks. With a Revision it commits, and without one it aborts.
	Resolve struct {
		Request  RequestID
		Keys     keys.Set
		Revision kv.Revision
		Verdicts kv.Verdicts
		InDoubt  bool // it aborts, and puts the keys that it would have written in doubt
		Whole    bool // as in an Outcome that is InDoubt
		Shared   bool // as in an Outcome
		// Withheld is the revision that a transaction which is Whole and Shared would have taken.
		Withheld kv.Revision
	}
	// Compact gives up the history below Revision.
	Compact struct {
		Request  RequestID
		Keys     keys.Set
		Revision kv.Revision
	}

	// Forget drops the prepare record of a committed transaction that all its groups have resolved. If the request is still
	// open, it drops only the other groups' keys.
	Forget struct{ Request RequestID }
	// Dismiss closes every request of a node that has been removed, which will never close its own.
	Dismiss struct{ Node plan.NodeID }
	// Advance does nothing but close its entry's stamp, as any entry does.
	Advance struct{}
	// Lead names who may close revisions without logging them, from this entry on. Its stamp is above all that anybody
	// closed before. The zero value names nobody.
	Lead struct{ Closer Closer }
	// Replan puts a new plan in force.
	Replan struct{ Plan *plan.Plan }
	// Split gives the keys from Key onwards to a new group, whose first leader is FirstLeader.
	Split struct {
		Key         string
		Right       plan.GroupID
		FirstLeader plan.NodeID
		Closed      kv.Revision // for the new group, whose readers cannot be sent closings at first
	}
	// Freeze stops the group, so that its left neighbour can Merge or Decline it.
	Freeze struct{}
	// Thaw restarts a frozen group that was declined.
	Thaw struct{}
	// Merge takes over the right neighbour, as it was when it froze.
	Merge struct {
		Right    plan.GroupID
		FrozenAt Position
		Closed   kv.Revision // of the neighbour
	}
	// Decline rules out for ever a merge with Right as frozen in Epoch, if it is still the neighbour.
	Decline struct {
		Right plan.GroupID
		Epoch plan.Epoch
	}
)

// ID implements Request.
func (w *Write) ID() RequestID { return w.Ticket.RequestID }

// ID implements Request.
func (p *Prepare) ID() RequestID { return p.Ticket.RequestID }

// ID implements Request.
func (r *Refuse) ID() RequestID { return r.Request }

// ID implements Request.
func (r *Resolve) ID() RequestID { return r.Request }

// ID implements Request.
func (m *Compact) ID() RequestID { return m.Request }

// Footprint implements Request.
func (w *Write) Footprint() kv.Footprint { return w.Txn.Footprint() }

// Footprint implements Request.
func (p *Prepare) Footprint() kv.Footprint {
	f := p.Txn.Footprint()
	if f.Padding = p.Padded.Without(f.All); len(f.Padding) > 0 {
		f.All = keys.NewSet(slices.Concat(f.All, f.Padding)...)
	}
	return f
}

// Footprint implements Request.
func (r *Refuse) Footprint() kv.Footprint { return kv.Footprint{All: r.Keys} }

// Footprint implements Request. Its writes are left out: the lock already holds readers back.
func (r *Resolve) Footprint() kv.Footprint { return kv.Footprint{All: r.Keys} }

// Footprint implements Request.
func (m *Compact) Footprint() kv.Footprint { return kv.Footprint{All: m.Keys} }

// Size returns about how many bytes of keys and values a request carries.
func Size(request Request) int {
	if txn := TxnOf(request); txn != nil {
		return txn.Size()
	}
	if load, ok := request.(*Load); ok {
		return load.Size()
	}
	return 0
}

// TxnOf returns the transaction that a command carries, or nil.
func TxnOf(command Command) *kv.Txn {
	switch c := command.(type) {
	case *Write:
		return c.Txn
	case *Prepare:
		return c.Txn
	}
	return nil
}

// Closes returns the revision that applying a command closes, besides its entry's stamp. The stamp must be above it.
func Closes(command Command) kv.Revision {
	switch c := command.(type) {
	case *Prepare:
		if c.Others != nil {
			return c.Others.Revision
		}
	case *Resolve:
		return c.Revision
	case *Compact:
		return c.Revision
	case *Merge:
		return c.Closed
	case *CordonStep:
		if c.Action == Unload {
			return max(c.Cordon.ID.Began, c.Cordon.Base)
		}
		return c.Cordon.ID.Began
	case *Load:
		_, highest := c.Revisions()
		return highest
	}
	return 0
}

// Reshapes reports whether a command changes the group's plan or span, or may lead to that. A
// leader proposes one only when none is in flight, and so can check each against the applied state.
// The exception is Decline, which checks for itself.
func Reshapes(command Command) bool {
	switch command.(type) {
	case *Replan, *Split, *Freeze, *Thaw, *Merge, *Decline:
		return true
	}
	return false
}

// An Entry is the content of a log entry.
type Entry struct {
	Stamp   kv.Revision // a write's revision, and the least that a prepared transaction may take; they rise along the log
	Direct  plan.NodeID // if set, the replica that is to learn straight from the others that the entry is stable
	Command Command     // nil in a new leader's first entry
	// Copies is the most bytes of stored values that the command's puts may copy, as its leader has worked out, and
	// of its own values if a disk is tight. It has no bearing on what the entry does: it tells each replica how much room
	// that takes.
	Copies int
	// Carried has the resolves of committed transactions that ride in this entry (carry.go). It needs version.RowChecksums.
	Carried []Resolve
	// Digests are of the entry as its leader decoded it (digest.go). An older node ignores them.
	Digests Digests

	// Checked is not in the log. A replica may set it to what kv.CheckEntry gives for the command's
	// transaction in the state just before this entry, so that Apply need not scan.
	Checked kv.Verdicts
	// Stored is not in the log either. A replica sets it if it has put the records of a Load already, or retracted those of a CordonStep.
	Stored bool
	// Nor is Where, which a replica may set for one of the command's keys. A lock keeps it, to have that memory loaded in time.
	Where *kv.Whereabouts
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	codec.Int(c, 1, &e.Stamp)
	codec.Uint(c, 2, &e.Direct)
	c.Require(Commands.Code(c, commandField, &e.Command)) // skipping a command would make this replica diverge
	codec.Int(c, 4, &e.Copies)
	e.codeCarried(c, 5)
	e.Digests.Code(c)
}

// CodedSize returns about how many bytes the entry takes, and seldom too few. A buffer that had to grow would copy its values again.
func (e *Entry) CodedSize() int {
	const fixed, perSpan, perResolve = 110, 8, 48
	size := fixed + perResolve*len(e.Carried)
	if request, ok := e.Command.(Request); ok {
		size += Size(request)
	}
	if prepare, ok := e.Command.(*Prepare); ok {
		for _, span := range prepare.Everywhere {
			size += perSpan + len(span.End)
		}
	}
	return size
}

// KindOf returns a command of the type that a coded Entry holds, or nil, without the cost of decoding it.
func KindOf(entry []byte) Command { return Commands.Peek(entry, commandField) }

// IsMerge reports whether a coded Entry holds a Merge.
func IsMerge(entry []byte) bool {
	_, merges := KindOf(entry).(*Merge)
	return merges
}

const commandField = 3

// Commands codes any command.
var Commands = codec.NewUnion(map[codec.Number]Command{
	1:  &Write{},
	2:  &Prepare{},
	3:  &Refuse{},
	4:  &Resolve{},
	5:  &Compact{},
	6:  &Forget{},
	7:  &Advance{},
	8:  &Replan{},
	9:  &Split{},
	10: &Freeze{},
	11: &Thaw{},
	12: &Merge{},
	13: &Decline{},
	14: &Dismiss{},
	15: &Check{},
	16: &Compare{},
	17: &Lead{},
	70: &Accept{},
	80: &CordonStep{},
	81: &Load{},
})

// Code implements codec.Value.
func (w *Write) Code(c *codec.Coder) {
	codec.Struct(c, 1, &w.Ticket)
	codec.Struct(c, 2, &w.Age)
	codec.Required(c, 3, &w.Txn)
	codec.Bool(c, 190, &w.Shares)
	codec.Uint(c, 271, &w.Waited)
	codec.String(c, 300, &w.User)
}

// Code implements codec.Value.
func (p *Prepare) Code(c *codec.Coder) {
	codec.Struct(c, 1, &p.Ticket)
	codec.Struct(c, 2, &p.Age)
	// A release that skipped Padded would make another record, and diverge. This ninth bit makes it refuse to decode.
	attempt := uint16(p.Attempt) | uint16(min(len(p.Padded), 1))<<8
	if codec.Uint(c, 3, &attempt); c.Decoding() {
		c.Require(attempt < 1<<9)
		p.Attempt = uint8(attempt)
	}
	codec.Required(c, 4, &p.Txn)
	if c.Decoding() {
		p.Everywhere = make(keys.Set, 0, 4) // it has at least two spans, if any
	}
	codec.Struct(c, 5, &p.Everywhere)
	codec.Optional(c, 6, &p.Others)
	codec.Struct(c, 7, &p.Padded)
	codec.Optional(c, 150, &p.Home)
	codec.Bool(c, 190, &p.Shares)
	codec.Uint(c, 271, &p.Waited)
	codec.String(c, 300, &p.User)
	codec.Bool(c, 340, &p.CommitsElse)
	codec.Uint(c, 375, &p.Turn)
}

// Code implements codec.Value.
func (r *Refuse) Code(c *codec.Coder) {
	codec.Struct(c, 1, &r.Request)
	codec.Struct(c, 2, &r.Keys)
	codec.Optional(c, 3, &r.Ticket)
	codec.Bool(c, 150, &r.WantsList)
}

// Code implements codec.Value.
func (r *Resolve) Code(c *codec.Coder) {
	codec.Struct(c, 1, &r.Request)
	codec.Struct(c, 2, &r.Keys)
	codec.Int(c, 3, &r.Revision)
	packed := r.Verdicts.CodePlain(c, 4)
	codec.Bool(c, 70, &r.InDoubt)
	r.Verdicts.CodePacked(c, 150, packed)
	codec.Bool(c, 180, &r.Whole)
	codec.Bool(c, 190, &r.Shared)
	codec.Int(c, 191, &r.Withheld)
}

// Code implements codec.Value.
func (m *Compact) Code(c *codec.Coder) {
	codec.Struct(c, 1, &m.Request)
	codec.Struct(c, 2, &m.Keys)
	codec.Int(c, 3, &m.Revision)
}

// Code implements codec.Value.
func (f *Forget) Code(c *codec.Coder) { codec.Struct(c, 1, &f.Request) }

// Code implements codec.Value.
func (d *Dismiss) Code(c *codec.Coder) { codec.Uint(c, 1, &d.Node) }

// Code implements codec.Value.
func (*Advance) Code(*codec.Coder) {}

// Code implements codec.Value.
func (l *Lead) Code(c *codec.Coder) { codec.Struct(c, 1, &l.Closer) }

// Code implements codec.Value.
func (k *Closer) Code(c *codec.Coder) {
	codec.Uint(c, 1, &k.Node)
	codec.Uint(c, 2, &k.Nonce)
	codec.Uint(c, 3, &k.Session)
}

// Code implements codec.Value.
func (r *Replan) Code(c *codec.Coder) { codec.Required(c, 1, &r.Plan) }

// Code implements codec.Value.
func (s *Split) Code(c *codec.Coder) {
	codec.String(c, 1, &s.Key)
	codec.Uint(c, 2, &s.Right)
	codec.Uint(c, 3, &s.FirstLeader)
	codec.Int(c, 4, &s.Closed)
}

// Code implements codec.Value.
func (*Freeze) Code(*codec.Coder) {}

// Code implements codec.Value.
func (*Thaw) Code(*codec.Coder) {}

// Code implements codec.Value.
func (m *Merge) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Right)
	codec.Struct(c, 2, &m.FrozenAt)
	codec.Int(c, 3, &m.Closed)
}

// Code implements codec.Value.
func (d *Decline) Code(c *codec.Coder) {
	codec.Uint(c, 1, &d.Right)
	codec.Uint(c, 2, &d.Epoch)
}
