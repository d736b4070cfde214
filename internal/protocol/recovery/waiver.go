package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

// This file is the recovery that removes nobody and rebuilds nothing.
//
// A voter that has rebooted waits for the others only in case its disk is an old copy, or some other voter's is. If an
// operator knows that none is, the checks can do without the silent nodes, and what remains is plain Raft. The groups then
// note those nodes as away, so that later reboots need no such word.

// waive has every node that answers stop waiting for those that do not. It returns once each group that has a majority
// has a leader, and lists the others in the result.
func (r *run) waive() error {
	s, err := r.musterOnce()
	if err != nil {
		return err
	}
	for surveys := 0; ; surveys++ {
		if err == nil {
			err = r.waiveStep(s)
		}
		switch {
		case err == nil || errors.As(err, new(Refusal)):
			return err
		case surveys == mostSurveys:
			return fmt.Errorf("not every group is back: %w; see `shapeshift groups`", err)
		}
		if stopped := r.Sleep(betweenSurveys); stopped != nil {
			return fmt.Errorf("it was stopped (%w): %w; run it again", stopped, err)
		}
		s, err = r.survey()
	}
}

// musterOnce surveys the members that answer a first call. It is no harm to take a slow one for silent, since a waiver
// ends as soon as its node is heard from.
func (r *run) musterOnce() (*survey, error) {
	var calls []*Call
	for _, m := range r.Membership.Members {
		if m.Standing != membership.Removed {
			calls = append(calls, &Call{To: m, Request: Request{From: everything.End}, Timeout: musterTimeout})
		}
	}
	r.Call(calls)
	for _, call := range calls {
		if call.Err != nil {
			r.Lost = r.Lost.With(call.To.ID)
		} else {
			r.Membership = membership.Merge(r.Membership, call.Report.Membership)
		}
	}
	s, err := r.survey()
	if err != nil {
		return nil, err
	}
	return s, r.admit(s)
}

// waiveStep sends the waiver, which is renewed for as long as it may be needed, and returns nil if the groups are back.
func (r *run) waiveStep(s *survey) error {
	if s.needsNewStore() {
		return Refusal("the nodes that answer are no majority of the system group, and no word about disks can mend that; " +
			"start more nodes, or if they are gone for good, run `shapeshift recover` without this flag")
	}
	silent := r.Lost
	for _, id := range s.counted() { // a removed voter is waited for until its groups have logged that
		if !r.Survivors.Has(id) {
			silent = silent.With(id)
		}
	}
	if len(silent) > 0 {
		if err := r.tellAll(Request{Waive: silent}); err != nil {
			return err
		}
	}
	if err := r.checkReady(s, true); err != nil {
		return err
	}
	pieces := s.layOut()
	leaderless := func(p *piece) bool { return p.working && !s.groups[p.id].led() }
	if i := slices.IndexFunc(pieces, leaderless); i >= 0 {
		return fmt.Errorf("group %d has no leader yet", pieces[i].id)
	}
	r.Waived, r.Lost = silent, nil
	for _, p := range pieces {
		if !p.working {
			r.WithoutMajority = append(r.WithoutMajority, p.span)
		}
	}
	return nil
}
