package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// In these tests nodes 1 and 2 survive, and 3, 4 and 5 are lost.
var (
	all      = plan.Nodes{1, 2, 3, 4, 5}
	mostLost = plan.Plan{Replicas: all, Voters: all}
	mostLeft = plan.Plan{Replicas: all, Voters: plan.Nodes{1, 2, 3}}
)

// span reads "a-m". Either end may be left out.
func span(text string) keys.Span {
	start, end, _ := strings.Cut(text, "-")
	if end == "" {
		return keys.Span{Start: keys.User(start), End: keys.Users.End}
	}
	return keys.Span{Start: keys.User(start), End: keys.User(end)}
}

func at(term, index uint64) group.Position { return group.Position{Term: term, Index: index} }

// surviving returns a replica that has applied entry 10 of term 2, as changed by some edits.
func surviving(node plan.NodeID, id plan.GroupID, keys string, epoch plan.Epoch, edits ...func(*Replica)) Replica {
	r := Replica{
		Node: node, Group: id, Span: span(keys), Epoch: epoch, Term: 2, Applied: at(2, 10), Committed: at(2, 10),
		Plans: []plan.Plan{mostLost}, Revision: 100,
	}
	for _, edit := range edits {
		edit(&r)
	}
	return r
}

func under(plans ...plan.Plan) func(*Replica)       { return func(r *Replica) { r.Plans = plans } }
func logging(ends ...group.Position) func(*Replica) { return func(r *Replica) { r.Terms = ends } }
func before(right plan.GroupID) func(*Replica)      { return func(r *Replica) { r.Right = right } }
func frozenIn(epoch plan.Epoch) func(*Replica)      { return func(r *Replica) { r.FrozenIn = epoch } }
func voting(records ...PrepareRecord) func(*Replica) {
	return func(r *Replica) { r.PrepareRecords = records }
}

func applied(p group.Position) func(*Replica) {
	return func(r *Replica) { r.Applied, r.Committed = p, p }
}

func reportsOf(replicas ...Replica) []*Report {
	reports := []*Report{{Node: 1, Ready: true}, {Node: 2, Ready: true}}
	for _, r := range replicas {
		reports[r.Node-1].Replicas = append(reports[r.Node-1].Replicas, r)
	}
	return reports
}

// describe lists the pieces of the users' keys.
func describe(pieces []*piece) string {
	var texts []string
	for _, p := range pieces[1:] {
		text := fmt.Sprintf("%s-%s g%d", keys.Bare(p.span.Start), keys.Bare(p.span.End), p.id)
		switch {
		case p.working:
			text += " works"
		case p.source == nil:
			text += " has no replica"
		case p.complete:
			text += fmt.Sprintf(" whole from n%d", p.source.Node)
		default:
			text += fmt.Sprintf(" from n%d", p.source.Node)
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, ", ")
}

func TestEachKeyComesFromItsBestReplica(t *testing.T) {
	learners := under(plan.Plan{Replicas: all, Voters: plan.Nodes{2, 3, 4}})
	joint := plan.Plan{Replicas: all, Voters: plan.Nodes{3, 4, 5}, Outgoing: mostLeft.Voters}
	lostReader := mostLeft
	lostReader.Readers = []plan.Reader{{Node: 3}}
	for name, test := range map[string]struct {
		replicas []Replica
		want     string
	}{
		"a majority survives": {
			[]Replica{surviving(1, 2, "-", 1, under(mostLeft)), surviving(2, 2, "-", 1, under(mostLeft))},
			"- g2 works",
		},
		"but too few replicas to end a lost reader's lease": {
			[]Replica{surviving(1, 2, "-", 1, under(lostReader), logging(at(2, 11))), surviving(2, 2, "-", 1, under(lostReader))},
			"- g2 whole from n1",
		},
		"but not of the voters that it is changing to": {
			[]Replica{surviving(1, 2, "-", 1, under(mostLeft)), surviving(2, 2, "-", 1, under(mostLeft, joint), logging(at(2, 11)))},
			"- g2 from n2",
		},
		"a learner is ahead of a voter": {
			[]Replica{surviving(1, 2, "-", 1, learners, logging(at(2, 12))), surviving(2, 2, "-", 1, learners)},
			"- g2 from n1",
		},
		"a later term beats a longer log": {
			[]Replica{surviving(1, 2, "-", 1, logging(at(2, 50))), surviving(2, 2, "-", 1, logging(at(3, 11)))},
			"- g2 from n2",
		},
		"but not an entry that was committed over it": {
			[]Replica{surviving(1, 2, "-", 1, applied(at(2, 11))), surviving(2, 2, "-", 1, logging(at(3, 11)))},
			"- g2 from n1",
		},
		"a damaged replica is the last resort": {
			[]Replica{surviving(1, 2, "-", 1), surviving(2, 2, "-", 1, applied(at(2, 20)), func(r *Replica) { r.Diverged = true })},
			"- g2 from n1",
		},
		"only one has applied a split": {
			[]Replica{surviving(1, 2, "-m", 2, applied(at(2, 11))), surviving(1, 7, "m-", 2), surviving(2, 2, "-", 1)},
			"-m g2 from n1, m- g7 from n1",
		},
		"and it lacks the right half": {
			[]Replica{surviving(1, 2, "-m", 2, applied(at(2, 11)), before(7)), surviving(2, 2, "-", 1)},
			"-m g2 from n1, m- g7 from n2",
		},
		"only one has applied a merge": {
			[]Replica{surviving(1, 2, "-m", 2), surviving(1, 7, "m-", 3), surviving(2, 2, "-", 4, applied(at(2, 11)))},
			"- g2 from n2",
		},
		"a merge may be in the lost part of a neighbour's log": {
			[]Replica{surviving(1, 2, "-m", 2, before(7)), surviving(1, 7, "m-", 3, under(mostLeft), frozenIn(3))},
			"-m g2 from n1, m- g7 from n1",
		},
		"nobody has some keys": {
			[]Replica{surviving(1, 2, "-f", 2, before(6)), surviving(2, 7, "m-", 2, under(mostLeft))},
			"-f g2 from n1, f-m g6 has no replica, m- g7 works",
		},
	} {
		if got := describe(newSurvey(reportsOf(test.replicas...)).layOut()); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestAVoterThatHasDroppedItsReplicaDoesNotCount(t *testing.T) {
	reports := reportsOf(surviving(1, 2, "-", 1, under(mostLeft)))
	reports[1].Absent = []Absent{{Group: 2, Term: 2, Dropped: true}}
	if got := describe(newSurvey(reports).layOut()); got != "- g2 from n1" {
		t.Error(got)
	}
}

func TestAnInterruptedSealIsCarriedThrough(t *testing.T) {
	reports := reportsOf(surviving(1, 2, "-", 1, under(mostLeft)))
	reports[1].Absent = []Absent{{Group: 2, Term: group.NextEra(2)}}
	if seals := decide(newSurvey(reports), false).seals(); !slices.Contains(seals, Seal{2, group.NextEra(2)}) {
		t.Errorf("the seals are %v", seals)
	}
}

func TestAnOldReplicaIsForcedBeforeOneThatWouldReplaceIt(t *testing.T) {
	reports := reportsOf(surviving(1, 2, "-m", 2, applied(at(2, 11)), before(7)), surviving(2, 2, "-", 1))
	reports[0].Epoch, reports[1].Reading = 1_500_000, 5000
	first := decide(newSurvey(reports), false).forcings(new(settlement), func(*piece) []group.Loss { return nil })[0]
	if first.node != 2 || first.Parts[0].Group != 7 || first.Parts[0].Span != span("m-") {
		t.Errorf("the first is %+v", first)
	}
	if first.Epoch < 1_500_000+epochLeap || first.Closed <= 5000 || group.Era(first.Start.Term) == 0 {
		t.Errorf("%+v does not leap far enough", first.Force)
	}
}

// A stillCluster answers surveys, always alike, and takes note of anything else.
type stillCluster struct {
	reports []*Report
	changes int
}

func (c *stillCluster) Sleep(time.Duration) error { return nil }
func (c *stillCluster) Announce(*Result)          {}

func (c *stillCluster) Call(calls []*Call) {
	for _, call := range calls {
		switch r := call.Request; {
		case int(call.To.ID) > len(c.reports):
			call.Err = ErrSilent
		case r.Leave != nil:
			c.changes++
			c.reports[call.To.ID-1].Origin = c.reports[call.To.ID-1].Origin.Follow(*r.Leave)
		case r.Fence != nil || len(r.Seal)+len(r.Exhaust)+len(r.Force) > 0:
			c.changes++
		default:
			call.Report = c.reports[call.To.ID-1]
		}
	}
}

func newStillCluster() (*stillCluster, *membership.View) {
	known := &membership.View{Revision: 5}
	for _, id := range all {
		known.Members = append(known.Members, membership.Member{ID: id, Name: fmt.Sprint("n", id), Site: plan.Site(rune('A' + id/3))})
	}
	c := &stillCluster{reports: reportsOf(surviving(1, 2, "-", 1))}
	c.reports[0].Membership, c.reports[1].Membership = known, known
	return c, known
}

func TestNothingChangesUnlessTheSilentNodesAreTheLostOnes(t *testing.T) {
	for named, want := range map[string]string{
		"B,n2":  "n2 still answers",
		"n3,n4": "n5 does not answer",
		"B,n9":  `no node or site is named "n9"`,
	} {
		c, known := newStillCluster()
		_, err := Run(c, known, Options{Named: strings.Split(named, ","), Apply: true})
		if !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), want) || c.changes > 0 {
			t.Errorf("--lost %s made %d changes, and ended with %v", named, c.changes, err)
		}
	}
	c, known := newStillCluster()
	if result, err := Run(c, known, Options{}); err != nil || c.changes > 0 || !slices.Equal(result.Lost, all[2:]) {
		t.Errorf("showing the plan made %d changes, and gave %+v, %v", c.changes, result, err)
	}
}

func TestAFenceThatReachedOnlySomeSurvivorsIsFinished(t *testing.T) {
	c, known := newStillCluster()
	c.reports[1].Membership = known.Fence(all[2:])
	if result, err := Run(c, known, Options{}); err != nil || !slices.Equal(result.Lost, all[2:]) {
		t.Errorf("got %+v, %v", result, err)
	}
}

func TestANodeThatASurvivorHearsIsNotGivenUp(t *testing.T) {
	c, known := newStillCluster()
	c.reports[1].Hears = plan.Nodes{1, 4}
	_, err := Run(c, known, Options{Named: []string{"B"}, TheyAreOff: true, Apply: true})
	if !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), "n2 still hears from n4") || c.changes > 0 {
		t.Errorf("it made %d changes, and ended with %v", c.changes, err)
	}
}

// The lost nodes may have committed the change of voters, and carried on without the survivors.
func TestAGroupDoesNotBecomeCompleteByBeingExhausted(t *testing.T) {
	reports := reportsOf(surviving(1, 2, "-", 1, under(mostLeft), applied(at(2, 11)), func(r *Replica) { r.Exhausted = new(group.Exhaustion) }))
	if got := describe(newSurvey(reports).layOut()); got != "- g2 from n1" {
		t.Error(got)
	}
}

// The run that sealed it may have rebuilt it on a learner, which has been lost since.
func TestAGroupThatAnotherRunHasSealedIsNotComplete(t *testing.T) {
	c, known := newStillCluster()
	sealed := func(r *Replica) { r.Term = group.NextEra(2) }
	for _, report := range c.reports {
		report.Replicas = []Replica{surviving(report.Node, 2, "-", 1, under(mostLeft), sealed)}
		report.Membership = known.Fence(all[2:])
	}
	if result, err := Run(c, known, Options{}); err != nil || result.Spans[1].Complete {
		t.Errorf("got %+v, %v", result, err)
	}
}

// Node 3 has been removed, and node 2 has its name now. The group has not logged the removal.
func TestARemovedVoterIsToldFromTheHolderOfItsName(t *testing.T) {
	voters := plan.Nodes{1, 2, 3}
	counting := under(plan.Plan{Replicas: voters, Voters: voters})
	c, known := newStillCluster()
	c.reports = reportsOf(surviving(1, 2, "-", 1, counting), surviving(2, 2, "-", 1, counting))
	c.reports[0].Membership, c.reports[1].Membership = known, known
	known.Members = known.Members[:3]
	removed := &known.Members[2]
	removed.Name, removed.Standing = "n2", membership.Removed

	if _, err := Run(c, known, Options{Named: []string{"n2"}}); !errors.As(err, new(Refusal)) {
		t.Errorf("--lost n2 ended with %v", err)
	}
	for _, named := range [][]string{nil, {"n2#3"}, {FullName(*removed)}} {
		if result, err := Run(c, known, Options{Named: named}); err != nil || !slices.Equal(result.Lost, plan.Nodes{3}) {
			t.Errorf("--lost %v gave %+v, %v", named, result, err)
		}
	}
}

func TestNoBarredSiteIsGivenKeysThatAnotherCouldHave(t *testing.T) {
	moved := under(plan.Plan{Replicas: plan.Nodes{2, 3, 4}, Voters: plan.Nodes{2, 3, 4}})
	for name, replicas := range map[string][]Replica{
		"no survivor has them":             nil,
		"it has yet to drop an older copy": {surviving(1, 2, "-", 1), surviving(2, 2, "-", 2, moved, applied(at(2, 20)))},
	} {
		s := newSurvey(reportsOf(replicas...))
		s.members = &membership.View{
			Members: []membership.Member{{ID: 1, Site: "barred"}, {ID: 2, Site: "home"}}, Policies: policy.Table{{Sites: []plan.Site{"home"}}},
		}
		users := decide(s, true).forcings(new(settlement), func(*piece) []group.Loss { return nil })[1]
		if users.node != 2 || len(users.Parts[0].Learners) > 0 {
			t.Errorf("%s: they go to node %d, and %v", name, users.node, users.Parts[0].Learners)
		}
	}
}

func TestAConfirmedPlanGivesUpNoNodeThatHasSinceFallenSilent(t *testing.T) {
	c, known := newStillCluster()
	_, err := Run(c, known, Options{OnlyNamed: true, Apply: true})
	if !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), "n3 does not answer") || c.changes > 0 {
		t.Errorf("it made %d changes, and ended with %v", c.changes, err)
	}
}
