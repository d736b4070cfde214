package sim

import (
	"fmt"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// tracePacket tells of a packet as it is sent (->) or taken in (<-). A line starts with the node that
// acts, and names a group as g2, so that grep can follow either.
func (w *world) tracePacket(from plan.NodeID, arrow string, to plan.NodeID, packet *wire.Packet) {
	if w.trace == nil {
		return
	}
	if arrow == "<-" {
		from, to = to, from
	}
	var way string
	if d := packet.Detour; d != nil {
		way = fmt.Sprintf("(n%d to n%d) ", d.From, d.To)
	}
	for _, message := range packet.Messages {
		w.tracef("n%d %s n%d %s%s", from, arrow, to, way, describe(message))
	}
}

// describe returns one line on a message, a request's body or a command.
func describe(thing any) string {
	switch m := thing.(type) {
	case nil:
		return "nothing"
	case *wire.Raft:
		return fmt.Sprintf("g%d %v term %d, entry {%d %d} +%d, commit %d, reject %v %d", m.Group,
			raftpb.MessageType(m.Type), m.Term, m.LogTerm, m.Index, len(m.Entries), m.Commit, m.Reject, m.RejectHint)
	case *wire.Relayed:
		return fmt.Sprintf("%s, for n%d", describe(&m.Append), m.Leader)
	case wire.ToGroup:
		return fmt.Sprintf("g%d %s", m.GroupID(), fields(m))
	case *wire.Request:
		return fmt.Sprintf("call %d from n%d, hop %d: %s", m.ID, m.Origin, m.Hops, describe(m.Body))
	case *wire.Reply:
		return fmt.Sprintf("call %d answered: disposition %d, failure %d, %+v, newest %v, groups %v",
			m.ID, m.Disposition, m.Failure, m.Outcome, m.Newest, m.Groups)
	case *wire.Propose:
		return describe(m.Request)
	case *wire.Read, *wire.Replay:
		return fmt.Sprintf("%s %v", name(m), m.(wire.Body).Footprint().All)
	case *wire.Offer:
		state := new(group.State)
		_ = codec.Unmarshal(m.State, state) // a host has just coded it
		return fmt.Sprintf("Offer %d in term %d of %s", m.Transfer, m.Term, describeState(state))
	case *wire.Chunk:
		return fmt.Sprintf("Chunk %d of %d, last %v", m.Seq, m.Transfer, m.Last)
	case *group.Write:
		return fmt.Sprintf("Write %v, op %d", m.Ticket, operationOf(m.Txn))
	case *group.Prepare:
		return fmt.Sprintf("Prepare %v, op %d, %v", m.Ticket, operationOf(m.Txn), m.Footprint().All)
	case *group.Replan:
		return "Replan " + describePlan(m.Plan)
	}
	return fields(thing)
}

func name(thing any) string {
	_, name, _ := strings.Cut(fmt.Sprintf("%T", thing), ".")
	return name
}

func fields(thing any) string {
	text := strings.TrimPrefix(fmt.Sprintf("%+v", thing), "&")
	return name(thing) + " " + strings.Trim(fmt.Sprintf("%q", text), `"`)
}

func describeState(s *group.State) string {
	return fmt.Sprintf("g%d %v at %v, frozen %v, %d locks, %s",
		s.ID, s.Span, s.Applied, s.Frozen(), len(s.Locks()), describePlan(s.Plan))
}

func describePlan(p *plan.Plan) string {
	return fmt.Sprintf("epoch %d, replicas %v, voters %v%v, readers %v, goal %v",
		p.Epoch, p.Replicas, p.Voters, p.Outgoing, p.Readers, p.Goal)
}

func describeReplica(r *replica.Replica) string {
	l := r.Log()
	return fmt.Sprintf("%s, leader n%d, log %v to %v %+v",
		describeState(r.State()), r.Leader(), l.Base(), l.Last(), l.Header())
}
