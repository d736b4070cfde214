package recovery

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

func TestATransactionIsKeptWholeOrNamed(t *testing.T) {
	a, n := keys.Set{keys.Point(keys.User("a"))}, keys.Set{keys.Point(keys.User("n"))}
	both := slices.Concat(a, n)
	record := func(status group.Status, on keys.Set, revision kv.Revision) func(*Replica) {
		return voting(PrepareRecord{Keys: on, Outcome: group.Outcome{Status: status, Revision: revision}, Everywhere: both})
	}
	tied := func(to keys.Span, revision kv.Revision) func(*Replica) {
		return func(r *Replica) { r.Ties.Others = []group.Tie{{Span: to, Revision: revision}} }
	}
	none := voting()
	// Key a is in a group that works, unless bothLost. Key n is in one that may have lost what is above revision 100.
	for name, test := range map[string]struct {
		working, forced func(*Replica)
		bothLost        bool
		want            Fate
		conceded        bool
		inDoubt         keys.Set
	}{
		"prepared in both":           {working: record(group.Prepared, a, 150), forced: record(group.Prepared, n, 150), want: Committed},
		"the resolution is lost":     {working: record(group.Done, a, 150), forced: record(group.Prepared, n, 120), want: Committed, conceded: true},
		"the vote is lost":           {working: record(group.Prepared, a, 150), forced: none, want: InDoubt, conceded: true, inDoubt: both},
		"the vote is lost, too late": {working: record(group.Done, a, 150), forced: none, want: Partial, conceded: true, inDoubt: n},
		"a deposed leader's vote": {
			working: record(group.Done, a, 150), forced: record(group.Prepared, n, 170), want: Partial, conceded: true, inDoubt: n,
		},
		"applied, and forgotten":         {working: record(group.Done, a, 90), forced: none},
		"refused":                        {working: record(group.Refused, a, 0), forced: record(group.Prepared, n, 150)},
		"the other group never prepared": {working: tied(n[0], 89), forced: record(group.Prepared, n, 90)},
		"the other group has forgotten it": {
			working: tied(n[0], 90), forced: record(group.Prepared, n, 90), want: InDoubt, conceded: true, inDoubt: n,
		},
		"an earlier run has put its other part in doubt": {
			working: record(group.InDoubt, a, 90), forced: none, want: InDoubt, conceded: true, inDoubt: n,
		},
		"only a tie is left":       {working: tied(span("b-p"), 101), forced: none, inDoubt: keys.Set{span("m-p")}},
		"a tie to what was kept":   {working: tied(span("b-p"), 100), forced: none},
		"a tie to a working group": {working: none, forced: tied(a[0], 150)},
		"no group works": {
			working: record(group.Prepared, a, 90), forced: none, bothLost: true, want: InDoubt, conceded: true, inDoubt: both,
		},
	} {
		left := surviving(1, 2, "-m", 2, under(mostLeft), test.working)
		if test.bothLost {
			under(mostLost)(&left)
		}
		s := newSurvey(reportsOf(left, surviving(1, 7, "m-", 2, test.forced)))
		known, pieces := make(commits), s.layOut()
		known.learn(s)
		settled := settle(pieces, known, 1000)
		var got Fate
		if len(settled.caught) > 0 {
			got = settled.caught[0].Fate
		}
		if inDoubt := settled.inDoubt(pieces, nil); got != test.want || len(settled.owed) > 0 != test.conceded || !slices.Equal(inDoubt, test.inDoubt) {
			t.Errorf("%s: got %+v, with %v in doubt, and the outcomes %v to concede", name, settled.caught, inDoubt, settled.owed)
		}
	}
}

// A group that works may have no leader yet. Its next one has the best log, which need not be the most applied.
func TestAPrepareInTheBestLogOfAWorkingGroupCounts(t *testing.T) {
	a, n := keys.Point(keys.User("a")), keys.Point(keys.User("n"))
	applied := surviving(1, 2, "-m", 2, under(mostLeft))
	logged := surviving(2, 2, "-m", 2, under(mostLeft))
	last := group.Position{Term: applied.Applied.Term, Index: applied.Applied.Index + 1}
	logged.Applied.Index--
	logged.Committed, logged.Terms = logged.Applied, []group.Position{last}
	logged.PrepareRecords = []PrepareRecord{{
		Keys: keys.Set{a}, Outcome: group.Outcome{Status: group.Prepared, Revision: 150}, Everywhere: keys.Set{a, n}, Index: last.Index,
	}}
	pieces := newSurvey(reportsOf(applied, logged, surviving(1, 7, "m-", 2))).layOut()
	if inDoubt := settle(pieces, nil, 1000).inDoubt(pieces, nil); !pieces[1].working || !slices.Equal(inDoubt, keys.Set{a, n}) {
		t.Errorf("%v is in doubt, beside %+v", inDoubt, *pieces[1])
	}
}

// The group has closed revision 100, past a lock whose transaction the other group has applied and forgotten.
func TestNoWithheldWriteIsSaidToBeKept(t *testing.T) {
	a, n := keys.Point(keys.User("a")), keys.Point(keys.User("n"))
	lock := PrepareRecord{Keys: keys.Set{n}, Outcome: group.Outcome{Status: group.Prepared, Revision: 90}, Everywhere: keys.Set{a, n}}
	c, known := newStillCluster()
	c.reports[0].Replicas = []Replica{surviving(1, 2, "-m", 2), surviving(1, 7, "m-", 2, voting(lock))}
	c.reports[0].Replicas[0].Ties.Others = []group.Tie{{Span: n, Revision: 90}}
	result, err := Run(c, known, Options{})
	if err != nil || result.Transactions[0].Fate != InDoubt || result.Spans[1].Revision != 100 || result.Spans[2].Revision != 89 {
		t.Errorf("got %+v, %v", result, err)
	}
}

// A booking has its add locked in a group that works. The prepare of its marker is at the end of a surviving log.
func TestATransactionThatMayHaveBeenRetriedIsNotWhole(t *testing.T) {
	counter, marker := keys.Point(keys.User("a")), keys.Point(keys.User("n"))
	for name, test := range map[string]struct{ shared, contested, markerTied, whole bool }{
		"nothing says so":                    {shared: true, whole: true},
		"the best log lacks or aborts it":    {contested: true},
		"the marker may lack a later write":  {shared: true, markerTied: true},
		"a later one has waited for its end": {markerTied: true, whole: true},
	} {
		lock := PrepareRecord{
			Keys: keys.Set{counter}, Outcome: group.Outcome{Status: group.Prepared, Revision: 150, Shared: test.shared},
			Everywhere: keys.Set{counter, marker},
		}
		logged := lock
		logged.Keys, logged.Shared, logged.Withheld, logged.Contested = keys.Set{marker}, false, true, test.contested
		working := surviving(1, 2, "-m", 2, under(mostLeft), voting(lock))
		if test.markerTied {
			working.Ties.Others = []group.Tie{{Span: marker, Revision: 160}}
		}
		pieces := newSurvey(reportsOf(working, surviving(1, 7, "m-", 2, voting(logged)))).layOut()
		if fates := settle(pieces, nil, 1000).fates[pieces[2]]; len(fates) != 1 || fates[0].Whole != test.whole {
			t.Errorf("%s: the marker's group is told %+v", name, fates)
		}
	}
}
