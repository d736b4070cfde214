package recovery

import (
	"cmp"
	"slices"
)

// The system group holds the users and roles, and a rebuilt one may have old ones, or none. A node puts back its own copy
// if that is newer, but one that has missed a revocation would serve without it until another had. So before that group
// is rebuilt, every survivor is given the newest copy.

// checkRules refuses to rebuild the system group if nothing that survives says whether Auth was on.
func (s *survey) checkRules() error {
	if s.layOut()[0].source != nil || slices.ContainsFunc(s.reports, func(r *Report) bool { return !r.RulesLost }) {
		return nil
	}
	return Refusal("no survivor has the users and roles, so the store would be open to anybody; restart one with a lost " +
		"node's current/auth, or to go on with Auth off, first create the file current/auth-off in its data directory")
}

// shareRules returns nil once each survivor has durably adopted the newest copy that any has.
func (r *run) shareRules(s *survey) error {
	kept := slices.DeleteFunc(slices.Clone(s.reports), func(report *Report) bool { return report.RulesLost })
	if len(kept) == 0 {
		return s.checkRules()
	}
	newest := slices.MaxFunc(kept, func(a, b *Report) int { return cmp.Compare(a.RuleChanges, b.RuleChanges) })
	behind := slices.DeleteFunc(slices.Clone(s.reports), func(report *Report) bool { return report.RuleChanges == newest.RuleChanges })
	if len(behind) == 0 {
		return nil
	}
	fetch := r.call(newest.Node, Request{From: everything.End, WantRules: true})
	if err := r.callAll([]*Call{fetch}); err != nil {
		return err
	}
	var calls []*Call
	for _, report := range behind {
		calls = append(calls, r.call(report.Node, Request{From: everything.End, Rules: fetch.Report.Rules}))
	}
	return r.callAll(calls)
}
