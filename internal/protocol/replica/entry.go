package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// An Entry is a log entry, decoded.
type Entry struct {
	group.Position
	group.Entry
	// Footprint.Writes is the keys whose reads the entry holds up: those that it writes, locks for
	// writing, or takes out of the group.
	Footprint kv.Footprint
	At        clock.Instant // when this replica got it
	Size      int
	Places    kv.Whereabouts // where the store has its last key, if the host has said
	// Fetched is set once a job of its own has had its keys cached.
	Fetched bool

	arrears int    // the room that it takes, if a tight disk has been sent it after it was committed
	offset  int    // the bytes that the tail had taken in before it
	earlier *Entry // the one before it for the same request, which may have left the tail
}

// A proposal is an entry for Raft, which gives it a term and an index.
type proposal struct {
	kind raftpb.EntryType
	data []byte
}

// encode returns an entry for Raft, to follow a plan. A change of voters or learners rides in Raft's own kind.
func encode(content *group.Entry, inForce *plan.Plan) proposal {
	entry := proposal{data: codec.Append(make([]byte, 0, content.CodedSize()), content)}
	if replan, ok := content.Command.(*group.Replan); ok {
		if change := confChange(inForce, replan.Plan); change != nil {
			change.Context = entry.data
			entry.kind = raftpb.EntryConfChangeV2
			entry.data, _ = proto.Marshal(change) // a failure leaves an entry that does not decode
		}
	}
	return entry
}

// decode is the only source of the commands that are applied, at the leader too, so that every replica
// applies the same ones.
func decode(e *raftpb.Entry) (*Entry, error) { return proposal{e.GetType(), e.Data}.decode() }

// decode returns an entry with its content, footprint and size. After an error it has no command.
func (p proposal) decode() (*Entry, error) {
	e, err := p.decodeContent()
	if err != nil {
		e = new(Entry)
	}
	e.Footprint, e.Size = footprintOf(e.Command), len(p.data)
	return e, err
}

func (p proposal) decodeContent() (*Entry, error) {
	switch p.kind {
	case raftpb.EntryNormal:
		if len(p.data) == 0 {
			return new(Entry), nil // a new leader's first entry
		}
		e := newEntry(group.KindOf(p.data))
		return e, codec.Unmarshal(p.data, &e.Entry)
	case raftpb.EntryConfChangeV2:
		change, err := decodeConfChange(p.data)
		if err != nil {
			return nil, err
		}
		e := new(Entry)
		err = codec.Unmarshal(change.Context, &e.Entry)
		if _, replans := e.Command.(*group.Replan); err == nil && !replans {
			return nil, fmt.Errorf("%w: it changes the voters with no plan", codec.ErrMalformed)
		}
		return e, err
	}
	return nil, fmt.Errorf("%w: its type is %v", codec.ErrMalformed, p.kind)
}

// newEntry returns an entry to decode a kind of command into. The common kinds share its allocation. By the time that
// it is applied it has left the processor's cache, and each part that lay elsewhere would be another miss.
func newEntry(kind group.Command) *Entry {
	switch kind.(type) {
	case *group.Write:
		return entryWith[group.WriteBox]()
	case *group.Prepare:
		return entryWith[group.PrepareBox]()
	case *group.Resolve:
		return entryWith[group.ResolveBox]()
	}
	return new(Entry)
}

func entryWith[B any, P interface {
	*B
	group.Box
}]() *Entry {
	both := new(struct {
		entry Entry
		box   B
	})
	both.entry.Command = P(&both.box).Command()
	return &both.entry
}

func decodeConfChange(data []byte) (*raftpb.ConfChangeV2, error) {
	change := new(raftpb.ConfChangeV2)
	if err := proto.Unmarshal(data, change); err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
	}
	return change, nil
}

func footprintOf(command group.Command) kv.Footprint {
	moved := func(from string) kv.Footprint {
		set := keys.Set{{Start: from, End: keys.Users.End}}
		return kv.Footprint{All: set, Writes: set}
	}
	switch c := command.(type) {
	case group.Request:
		return c.Footprint()
	case *group.Split:
		return moved(c.Key)
	case *group.Freeze:
		return moved("")
	}
	return kv.Footprint{}
}

// confState returns Raft's view of a plan.
func confState(p *plan.Plan) *raftpb.ConfState {
	conf := &raftpb.ConfState{}
	for _, id := range p.Replicas {
		incoming, outgoing := p.Voters.Has(id), p.Outgoing.Has(id)
		switch {
		case incoming:
			conf.Voters = append(conf.Voters, uint64(id))
		case outgoing:
			conf.LearnersNext = append(conf.LearnersNext, uint64(id))
		default:
			conf.Learners = append(conf.Learners, uint64(id))
		}
		if outgoing {
			conf.VotersOutgoing = append(conf.VotersOutgoing, uint64(id))
		}
	}
	return conf
}

// confChange returns what takes Raft from one plan to the next, or nil if Raft need not know.
func confChange(from, to *plan.Plan) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if len(from.Outgoing) > 0 && len(to.Outgoing) == 0 {
		return change // an empty change leaves the joint configuration
	}
	add := func(kind raftpb.ConfChangeType, id plan.NodeID) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(id))})
	}
	for _, id := range to.Replicas {
		switch voted, votes := from.Voters.Has(id), to.Voters.Has(id); {
		case votes && !voted:
			add(raftpb.ConfChangeAddNode, id)
		case voted && !votes, !from.Replicas.Has(id):
			add(raftpb.ConfChangeAddLearnerNode, id)
		}
	}
	for _, id := range from.Replicas {
		if !to.Replicas.Has(id) {
			add(raftpb.ConfChangeRemoveNode, id)
		}
	}
	if len(change.Changes) == 0 {
		return nil
	}
	if len(to.Outgoing) > 0 {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}
