package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/clustertime"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/node"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Status is a summary of a host.
type Status struct {
	CutOff     bool         // it reaches no majority of the sites, and so refuses clients at once
	Serving    bool         // it is past its rollback check, has a membership lease, and reaches a majority of the sites
	Waiting    plan.Blocker // what the node as a whole is waiting for, if anything
	Unchecked  bool         // it answers no client, until other nodes have checked its clock
	SlowDisk   bool
	FullDisk   bool
	Space      Space
	Reading    kv.Revision // of the cluster time
	Present    kv.Revision // the same, or a guess at the other nodes' if this one's may be behind
	Membership *membership.View
	Requests   int // that its clients are waiting for
	LogBytes   int // in memory
	Applied    int // log entries, since it booted
	Peers      []PeerStatus
	Partners   plan.Nodes // the nodes that it shares groups with
	Awaited    plan.Nodes // those whose word on its disk it is waiting for
	Link       model.Link // of its site
	Events     event.Counts
	Time       clustertime.Status
	Waits      Waits
	Census
	Counts
}

// Waits is what requests have waited for since the node booted, for the sake of their revisions.
type Waits struct {
	Closing      clock.Waits // reads at its replicas, for their revisions to be closed
	Commit       clock.Waits // its clients' answers, for its clock to pass their revisions
	SecondRounds int         // its clients' reads that asked their groups again, at a higher revision
}

// Counts is the work that a node has done since it booted for the cluster's sake, and not a client's.
type Counts struct {
	Heartbeats  int // sent
	Descriptors int // sent, unasked or in answer to a search
	Hashed      int // bytes, for consistency checks
}

// PeerStatus is what a node knows of one that it exchanges heartbeats with.
type PeerStatus = node.PeerStatus

// Serving reports whether the node takes clients' requests.
func (h *Host) Serving() bool {
	return h.node.Heartbeater.Active() && h.node.Peers.Leased() && h.node.Peers.Connected()
}

// Status returns a summary. On a node with very many replicas, their census may be a second or so old.
func (h *Host) Status() Status {
	n := h.node
	s := Status{
		CutOff:  !n.Peers.Connected(),
		Serving: h.Serving(), Reading: n.Clock.Reading(), Membership: n.Peers.Membership(), Census: h.replicas.census(),
		Requests: h.coordinator.Open(), LogBytes: n.Logs.Bytes(), Counts: Counts{Heartbeats: h.node.Heartbeater.Sent()}, SlowDisk: n.Peers.Disk(n.Self).Slow,
		Partners: h.partners, FullDisk: n.Peers.Disk(n.Self).Full, Space: n.Peers.OwnDisk.Space(), Link: h.node.Controller.View().Link(),
	}
	s.Applied, s.Descriptors, s.Hashed = h.applied, h.announcer.Sent, h.checker.Hashed
	s.Events, s.Time = n.Events(), h.node.Heartbeater.Time.Status()
	if s.Present = s.Reading; h.coordinator.Behind() {
		s.Present, s.Unchecked = h.node.Heartbeater.Time.Guess(), !n.Clock.Unsure()
	}
	s.Waits = Waits{Closing: h.closingWaits, Commit: h.coordinator.CommitWaits, SecondRounds: h.coordinator.SecondRounds}
	s.Awaited = h.witnessesAwaited(s.Blocked)
	if s.Waiting = h.node.Blocker(); s.Waiting.Kind != 0 && s.Replicas == 0 {
		s.Blocked = []Blocked{{Blocker: s.Waiting}}
	}
	s.Peers = n.PeerStatuses()
	return s
}

// A Census is a count of a node's replicas.
type Census struct {
	Replicas, Leaders, Readers, Leaderless int
	ByProtocol                             map[plan.Protocol]int // the groups that it leads; never modified
	LeadsSystem                            bool
	Founding                               bool // some are of a new cluster that does not serve clients yet
	Stranded                               bool // it has replicas of users' keys, and all of them are stuck
	Locks                                  int
	Blocked                                []Blocked // never modified
}

// census looks at every replica, so with very many it does so less often than it is asked.
func (s *replicaSet) census() Census {
	const many, restPerReplica = 256, 500 * time.Microsecond
	if n := len(s.All()); n > many && s.clock.Since(s.countedAt) < time.Duration(n)*restPerReplica {
		return s.counted
	}
	count := Census{Replicas: len(s.All()), ByProtocol: make(map[plan.Protocol]int)}
	stuck, working := 0, 0
	for _, rep := range s.All() {
		state := rep.state()
		switch {
		case state.Diverged:
		case rep.replica.Leader() == 0:
			count.Leaderless++
		case !rep.replica.Leads():
		case state.ID == plan.SystemGroup:
			count.LeadsSystem = true
		default:
			count.Leaders++
			count.ByProtocol[state.Plan.Goal.Protocol]++
		}
		if rep.replica.Reads() {
			count.Readers++
		}
		count.Founding = count.Founding || len(state.Plan.Expected) > 0
		count.Locks += len(state.Locks())
		b := rep.blocker()
		count.noteBlocker(b, state.ID)
		switch {
		case state.ID == plan.SystemGroup:
		case b.Kind.Stuck():
			stuck++
		default:
			working++
		}
	}
	count.Stranded = stuck > 0 && working == 0
	s.counted, s.countedAt = count, s.clock.Now()
	return count
}

// Replicas returns the node's replicas in key order, to be looked at and no more.
func (h *Host) Replicas() []*replica.Replica {
	replicas := make([]*replica.Replica, len(h.replicas.All()))
	for i, rep := range h.replicas.All() {
		replicas[i] = rep.replica
	}
	return replicas
}

// Switches returns the latest switches that this node has completed as leader, oldest first.
func (h *Host) Switches() []advice.Switch { return h.node.Controller.Switches() }

// Membership returns the view that the host is using.
func (h *Host) Membership() *membership.View { return h.node.Peers.Membership() }

// Led looks at up to limit of this node's replicas, starting at a key, and describes those that it
// leads. It also returns the key to go on from, or "" if there are no more.
func (h *Host) Led(from string, limit int) (led []wire.GroupStatus, next string) {
	replicas := h.replicas.From(from)
	if len(replicas) > limit {
		replicas, next = replicas[:limit], replicas[limit].state().Span.Start
	}
	for _, rep := range replicas {
		if rep.replica.Leads() {
			led = append(led, *rep.status())
		}
	}
	return led, next
}

// Directory returns what this node believes of the groups in span.
func (h *Host) Directory(span keys.Span) []plan.Descriptor {
	return h.router.Directory.Within(span, 1<<30)
}

func (rep *localReplica) status() *wire.GroupStatus {
	state := rep.state()
	rebuilding := slices.ContainsFunc(state.Plan.Replicas, rep.host.node.Peers.Membership().Removed)
	status := &wire.GroupStatus{
		Descriptor: state.Descriptor(), Plan: *state.Plan, Leader: rep.host.node.Self, Live: rep.replica.Leadership().Live(),
		Switching: rep.replica.Steering().Switching() || rebuilding, InForce: rep.replica.Steering().InForce() && !rebuilding,
		Usage: rep.size.Usage(), Latencies: rep.host.node.Controller.Latencies(state.ID), Comparison: state.Comparison, Blocker: rep.blocker(),
		Held: state.Doubt.Keys,
	}
	status.Heard, status.Decided = rep.replica.Leadership().Heard(), rep.replica.Decided()
	if newest := rep.replica.Newest(); newest != state.Plan {
		status.Pending = newest
	}
	return status
}
