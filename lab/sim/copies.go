package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// RunCopies is Run for a seed in five or six sites, whose policies keep most keys in fewer. In most, a site that is down
// is soon replaced. The seeds take turns to have feeds, leases, restores, disasters, absences and small ranges.
func RunCopies(seed uint64, trace io.Writer) Report {
	with := []uint64{0, watched, leased, 0, restored, watched, 0}[seed%7]
	w := newWorld(seed|with, trace)
	s := newScenario(w)
	s.spread(w, pick(w, 5, 5, 6))
	s.controlled, s.sturdy, s.fewCopies = true, true, true
	s.repairAfter = pick(w, 0, time.Second, time.Second, 3*time.Second)
	switch seed % 5 {
	case 0:
		s.withDisaster(w)
	case 1:
		s.timed, s.rounds, s.round = false, min(s.rounds, 3), (*nemesis).besideAnAbsence
	case 2:
		s.timed, s.rangeBytes, s.logBytes, s.keys = false, pick[int64](w, 32, 128), 1<<10, max(s.keys, 8)
	}
	report := run(seed|with, w, s)
	report.Seed = seed
	return report
}

// limitCopies keeps every key in three sites.
func (o *operator) limitCopies() {
	o.publish(func(next *membership.View) { next.Policies = next.Policies.With(policy.Policy{Copies: 3}) })
	o.sleep(2 * time.Second)
}

// keepsItsCopies returns an error if a group is in more or fewer sites than its policy's number.
func keepsItsCopies(r *replica.Replica, known *membership.View) error {
	rule, permitted := known.Policies.For(r.State().Span.Start), 0
	for site := range known.Census() {
		if rule.Permits(site) {
			permitted++
		}
	}
	if has := strengthOf(r.State().Plan.Replicas, known).sites; rule.Copies > 0 && has != min(int(rule.Copies), permitted) {
		return fmt.Errorf("a group is in %d sites, under the policy %+v: %s", has, rule, describeReplica(r))
	}
	return nil
}
