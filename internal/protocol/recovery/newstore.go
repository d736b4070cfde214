package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

// Survivors that lack the system group's majority cannot stop the lost nodes, which may have it. So they do not rebuild
// that group in its store. They found a new one, in two rounds:
//
//  1. Each durably takes a new cluster ID, and restarts under it. It then exchanges nothing with the old store.
//  2. Once all have, each closes the IDs that they have left. From then on a disk with one of those is never taken in.
//
// Nothing else changes before both have ended. A run rebuilds the system group only under an ID that was drawn while it
// ran, and for its own survivors, so no ID ever has two. A run that resumes another's may thus draw a second ID.
// spec/newstore.pml models this.

const (
	// A survivor that restarts is silent only until it has bound its ports and found its peers, but may take minutes to open its store.
	mostSilentSurveys, mostStartingSurveys = 10, 750
)

// origins returns each survivor's.
func (s *survey) origins() (all []membership.Origin) {
	for _, report := range s.reports {
		all = append(all, report.Origin)
	}
	return all
}

// mixed reports whether some survivors have left the store that others are in.
func (s *survey) mixed() bool {
	return slices.ContainsFunc(s.reports, func(r *Report) bool { return r.Origin.Cluster != s.reports[0].Origin.Cluster })
}

func (s *survey) unfinished() bool {
	return slices.ContainsFunc(s.origins(), membership.Origin.Unfinished)
}

func (s *survey) needsNewStore() bool { return s.mixed() || !s.systemWorks() }

// noteOrigins takes in which store each survivor is in.
func (r *run) noteOrigins(s *survey) error {
	origins := s.origins()
	for i := range origins {
		if !origins[0].Related(origins[:i+1]...) {
			return Refusal(fmt.Sprintf("%s and %s are in different stores since an earlier recovery; stop the one whose disk "+
				"is of the old store, and add it to --lost", r.name(s.reports[0].Node), r.name(s.reports[i].Node)))
		}
	}
	if r.priorIDs == nil {
		for _, o := range origins {
			r.priorIDs = union(r.priorIDs, o.Open())
		}
	}
	r.Origin, r.NeedPorts = origins[0], nil
	for _, report := range s.reports {
		if report.Origin.Refuses(report.Ports...) {
			r.NeedPorts = r.NeedPorts.With(report.Node)
		}
	}
	return nil
}

// planNewStore says in the result that a new store is needed, and refuses to found it without the operator's word.
func (r *run) planNewStore(s *survey) error {
	r.NewStore = true
	if !r.Apply {
		r.Origin.OldPorts = r.successor(s).OldPorts
	}
	return r.needOff("the system group cannot carry on among the survivors, so they can only found a new store, with new " +
		"client ports. The old one serves on if the other nodes are only cut off, or wake")
}

// needOff says in the result that the lost nodes must be off, and refuses to go ahead without the operator's word for it.
func (r *run) needOff(why string) error {
	r.MustBeOff = true
	var names []string
	for _, id := range r.Lost {
		if !r.Membership.Removed(id) {
			names = append(names, r.name(id))
		}
	}
	if named := len(r.Named) > 0 || len(names) == 0; !r.Apply || r.TheyAreOff && named {
		return nil
	}
	flags := "--they-are-off"
	if len(names) > 0 {
		flags = fmt.Sprintf("--lost %s %s", strings.Join(union(names), ","), flags)
	}
	return Refusal(why + "; make sure that they are off and stay off, and then give " + flags)
}

// leaveStore returns nil once the survivors are in a store in which this run may go on. It comes first in every step.
func (r *run) leaveStore(s *survey) error {
	origins := s.origins()
	next := origins[0]
	switch {
	case s.needsNewStore() && !r.mayRebuildIn(next, origins):
		if err := r.planNewStore(s); err != nil {
			return err
		}
		next = r.successor(s)
	case s.mixed():
	case s.unfinished():
		for _, o := range origins {
			next.Left = union(next.Left, o.Left, o.Leaving)
		}
		next.Leaving = nil
		return cmp.Or(r.tellAll(Request{Leave: &next}), errProgress)
	default:
		return nil
	}
	var calls []*Call
	for _, report := range s.reports {
		next.Leaving = report.Origin.Open()
		if report.Origin.Cluster != next.Cluster {
			calls = append(calls, r.call(report.Node, Request{Leave: new(next)}))
		}
	}
	// Runs at once all go by the first survivor's ID, so the others are told only when a survey has shown that.
	if calls[0].To.ID == s.survivors[0] {
		calls = calls[:1]
	}
	r.Call(calls) // an answer can be lost in the restart, and the survey shows who has left
	r.committed, r.fenced, r.quiesced = nil, false, false
	_, err := r.surveyRestarting()
	return cmp.Or(err, errProgress)
}

// mayRebuildIn reports whether a store was founded during this run, for its survivors, and none has left it since.
func (r *run) mayRebuildIn(store membership.Origin, origins []membership.Origin) bool {
	hasLeft := func(o membership.Origin) bool { return slices.Contains(o.Leaving, store.Cluster) }
	return !slices.Contains(r.priorIDs, store.Cluster) && slices.Equal(store.Founders, r.Survivors) &&
		!slices.ContainsFunc(origins, hasLeft)
}

// successor returns the origin of a new store of the survivors.
func (r *run) successor(s *survey) membership.Origin {
	id := fnv.New64a()
	fmt.Fprint(id, r.Nonce, r.Survivors, s.origins())
	next := membership.Origin{Cluster: id.Sum64() | 1, Founders: r.Survivors}
	for _, report := range s.reports {
		next.Left = union(next.Left, report.Origin.Left)
		next.OldPorts = union(next.OldPorts, report.Origin.OldPorts, report.Ports)
	}
	for _, m := range r.Membership.Members {
		next.OldPorts = union(next.OldPorts, membership.Ports(m.Client))
	}
	return next
}

// surveyRestarting is survey, and waits for survivors that are restarting under a new ID.
func (r *run) surveyRestarting() (*survey, error) {
	for tries, silent := 0, 0; ; tries++ {
		s, err := r.survey()
		silent++
		if !errors.Is(err, ErrSilent) {
			silent = 0
		}
		exhausted := silent == mostSilentSurveys || tries == mostStartingSurveys
		if err == nil || errors.As(err, new(Refusal)) || exhausted || r.Sleep(betweenSurveys) != nil {
			return s, err
		}
	}
}

// Check returns an error if a node of that origin must not carry a request out. An order is only for the store in which
// it was worked out. A report may be asked of any, and Origin.Follow judges a Leave.
func (r *Request) Check(origin membership.Origin) error {
	if r.Cluster != 0 && r.Cluster != origin.Cluster && r.Leave == nil {
		return errors.New("it has moved to another store since it was surveyed")
	}
	return nil
}

func union[T cmp.Ordered](sets ...[]T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(sets...))))
}
