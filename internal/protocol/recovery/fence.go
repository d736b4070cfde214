package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
)

// This file stops the lost nodes, before any data group is rebuilt.
//
// While the system group works, no membership has a fence until that group has committed it. So a lost node's
// membership lease ends within its term of when any survivor first had the fence.

const (
	// quiesce outlasts any read lease that a survivor granted to a lost node, and any attempt at a transaction
	// that had a lost node's prepare record. The groups that have kept their majority settle meanwhile.
	quiesce = readlease.MaxTerm + knobs.DefaultTimeout
	// outlast is a lost node's membership lease, by a clock that is as slow as any may be.
	outlast = liveness.MemberLeaseTerm + liveness.MemberLeaseTerm/16
)

// systemWorks reports whether the survivors' system group carries on by itself.
func (s *survey) systemWorks() bool { return s.layOut()[0].working }

// fence returns nil once every survivor has durably fenced every other node that anything still counts on. If the system
// group works, it has then committed that too.
func (r *run) fence(s *survey, systemWorks bool) error {
	next := r.Membership.Fence(slices.Concat(r.Lost, s.named()))
	if !systemWorks {
		r.rebuildsSystem, r.committed = true, nil
	} else if !slices.Equal(r.committed, next.Fenced) {
		if err := r.commit(s, next.Fenced); err != nil {
			return err
		}
		r.committed = next.Fenced
	}
	r.Membership = next
	behind := func(report *Report) bool { return !report.Membership.Fences(next.Fenced) }
	if r.fenced && !slices.ContainsFunc(s.reports, behind) {
		return nil
	}
	err := r.tellAll(Request{Fence: next})
	r.fenced, r.quiesced, r.since = err == nil, false, 0
	return cmp.Or(err, errProgress)
}

// planWaiver asks for the operator's word if the system group has a majority only with survivors whose checks wait for
// the nodes to be fenced. One of those may run on a copy of its disk, whose original makes a majority with them.
func (r *run) planWaiver(s *survey) error {
	checked := func(id plan.NodeID) bool {
		return slices.ContainsFunc(s.reports, func(report *Report) bool { return report.Node == id && !report.Unchecked })
	}
	awaited := func(id plan.NodeID) bool { return !s.survivors.Has(id) && !r.Membership.Fenced.Has(id) }
	unproven := func(voters plan.Nodes) bool {
		return slices.ContainsFunc(voters, awaited) && !plan.MajorityOf(voters).Met(checked)
	}
	best := s.groups[plan.SystemGroup].replicas[0]
	if !slices.ContainsFunc(best.Plans[best.InForce:], func(p plan.Plan) bool { return unproven(p.Voters) || unproven(p.Outgoing) }) {
		return nil
	}
	return r.needOff("the system group needs a voter that has restarted, and only the lost nodes could check that its disk is not " +
		"a copy. With the original they could serve as a second cluster, if they still have their disks")
}

// commit has the system group record a fence. Its voters may have restarted, and be waiting for the lost ones to check
// their disks, so that is waived first.
func (r *run) commit(s *survey, fenced plan.Nodes) error {
	if err := r.planWaiver(s); err != nil {
		return err
	}
	if err := r.tellAll(Request{Waive: fenced}); err != nil {
		return err
	}
	i := slices.IndexFunc(s.reports, func(report *Report) bool { return report.Ready && report.Leased })
	if i < 0 {
		return errors.New("no survivor has heard from a majority of the system group")
	}
	return r.callAll([]*Call{r.call(s.reports[i].Node, Request{Commit: fenced})})
}

func (r *run) tellAll(request Request) error {
	var calls []*Call
	for _, id := range r.Survivors {
		calls = append(calls, r.call(id, request))
	}
	return r.callAll(calls)
}

// checkReady returns an error unless every survivor has passed its rollback check and, if that is asked, holds a lease.
// Data groups are judged only then, since none elects a leader or settles a transaction before.
func (r *run) checkReady(s *survey, leased bool) error {
	for _, report := range s.reports {
		switch {
		case !report.Ready:
			return fmt.Errorf("%s has not heard from the other survivors", r.name(report.Node))
		case leased && !report.Leased:
			return fmt.Errorf("%s has not heard from a majority of the system group", r.name(report.Node))
		}
	}
	return nil
}

// quietAfter returns how long after a survey, which found every survivor to have the fence, the lost nodes can have no
// more effect.
func (r *run) quietAfter(s *survey) time.Duration { return max(quiesce, r.leasesLast(s)) }

// leasesLast returns how long after such a survey they may hold leases. No wait ends those of a system group that was not told.
func (r *run) leasesLast(s *survey) time.Duration {
	if r.rebuildsSystem || len(r.Membership.Fenced) == 0 {
		return 0
	}
	first := slices.MaxFunc(s.reports, func(a, b *Report) int { return cmp.Compare(a.FencedFor, b.FencedFor) })
	return max(0, outlast-first.FencedFor)
}

// outlastLeases ends a run that has had no other reason to wait for them. A lost node may answer reads of the past till then.
func (r *run) outlastLeases(s *survey) error {
	if !r.Apply || r.quiesced || r.leasesLast(s) == 0 {
		return nil
	}
	if err := r.Sleep(r.leasesLast(s)); err != nil {
		return fmt.Errorf("the recovery was stopped (%w) before the lost nodes' leases had ended; run it again", err)
	}
	return nil
}
