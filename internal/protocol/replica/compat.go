package replica

import (
	"iter"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// These stand in for the methods that have moved to a replica's parts, until their callers have been converted.

func (r *Replica) Propose(c group.Command, f kv.Footprint) group.Position {
	return r.lead.Propose(c, f)
}
func (r *Replica) ProposeFor(w plan.NodeID, c group.Command, f kv.Footprint) (group.Position, error) {
	return r.lead.ProposeFor(w, c, f)
}
func (r *Replica) Promise() group.Position                         { return r.lead.Promise() }
func (r *Replica) Owes() bool                                      { return r.lead != nil && r.lead.Owes() }
func (r *Replica) LaneTo(id plan.NodeID) wire.Lane                 { return r.lead.LaneTo(id) }
func (r *Replica) Lag(id plan.NodeID) (time.Duration, bool)        { return r.lead.Lag(id) }
func (r *Replica) Owed(id plan.NodeID) (int, bool)                 { return r.lead.Owed(id) }
func (r *Replica) Holds(id plan.NodeID, index uint64) bool         { return r.lead.Holds(id, index) }
func (r *Replica) Congested() bool                                 { return r.lead.Congested() }
func (r *Replica) Outruns() bool                                   { return r.lead.Outruns() }
func (r *Replica) OutrunsLink() bool                               { return r.lead.OutrunsLink() }
func (r *Replica) ForgoLog()                                       { r.lead.ForgoLog() }
func (r *Replica) FullReplicas() plan.Nodes                        { return r.lead.FullReplicas() }
func (r *Replica) Live() plan.Nodes                                { return r.lead.Live() }
func (r *Replica) HandingOver() bool                               { return r.lead != nil && !r.Leads() }
func (r *Replica) SetGoal(goal plan.Layout) bool                   { return r.steering.SetGoal(goal) }
func (r *Replica) Switch(goal plan.Layout)                         { r.steering.Switch(goal) }
func (r *Replica) Goal() plan.Layout                               { return r.steering.Goal() }
func (r *Replica) SetBackground(nodes plan.Nodes)                  { r.steering.SetBackground(nodes) }
func (r *Replica) Switching() bool                                 { return r.steering.Switching() }
func (r *Replica) InForce() bool                                   { return r.steering.InForce() }
func (r *Replica) Split(key string) bool                           { return r.steering.Split(key) }
func (r *Replica) Freeze() bool                                    { return r.steering.Freeze() }
func (r *Replica) FreezesIn() plan.Epoch                           { return r.steering.FreezesIn() }
func (r *Replica) Stopped() bool                                   { return r.steering.Stopped() }
func (r *Replica) Thaw(in plan.Epoch) bool                         { return r.steering.Thaw(in) }
func (r *Replica) Absorb(offer *wire.Absorb) bool                  { return r.steering.Absorb(offer) }
func (r *Replica) Unapplied() []*Entry                             { return r.tail.Entries() }
func (r *Replica) Writing(set keys.Set) bool                       { return r.tail.Writing(set) }
func (r *Replica) InFlight(id group.RequestID) iter.Seq[*Entry]    { return r.tail.InFlight(id) }
func (r *Replica) Preparing(set keys.Set) iter.Seq[*Entry]         { return r.tail.Preparing(set) }
func (r *Replica) Splits() iter.Seq2[group.Position, *group.Split] { return r.tail.Splits() }
func (r *Replica) LeaderWaitsFor(e *Entry) bool                    { return r.tail.LeaderWaitsFor(e) }
func (r *Replica) Backlog() (int, int)                             { return r.tail.Backlog() }
func (r *Replica) Overloaded() bool {
	return len(r.tail.entries) > r.node.Knobs.MaxTailEntries || r.tail.bytes > 64<<20
}
func (r *Replica) Sealed() bool   { return r.Status() == Sealed }
func (r *Replica) Diverged() bool { return r.state.Diverged }
func (r *Replica) Trusted() bool  { return r.check.Trusted() }
