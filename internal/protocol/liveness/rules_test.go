package liveness_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestWhichReportsAnswerAQuestionAboutTheRules(t *testing.T) {
	for name, test := range map[string]struct {
		second   func(*wire.MemberReport)
		answered bool
	}{
		"a majority":                {func(*wire.MemberReport) {}, true},
		"one that is not current":   {func(r *wire.MemberReport) { r.Current = false }, false},
		"one to an earlier query":   {func(r *wire.MemberReport) { r.Query.Sent-- }, false},
		"one to an older question":  {func(r *wire.MemberReport) { r.Query.Waited++ }, false},
		"one that has not applied":  {func(r *wire.MemberReport) { r.Rules = 4 }, false},
		"one about other nodes":     {func(r *wire.MemberReport) { r.Query.Missing = plan.Nodes{6} }, false},
		"one that lacks its record": {func(r *wire.MemberReport) { r.LastPolls = nil }, false},
		"one for earlier voters":    {func(r *wire.MemberReport) { r.System = wire.System{Voters: plan.Nodes{1, 2}} }, false},
	} {
		h := newLeaseholder()
		h.Lease.Learn(threeVoters)
		var got *liveness.RulesAnswer
		question := liveness.RulesQuestion{Applied: 5, Missing: plan.Nodes{7}, Timeout: time.Second}
		h.Lease.AskRules(question, func(a liveness.RulesAnswer, _ error) { got = &a })
		query, _ := h.Lease.PollRules()
		report := func(rules, reading kv.Revision, last wire.LastPoll) *wire.MemberReport {
			return &wire.MemberReport{
				Query: *query, System: threeVoters, Current: true,
				Rules: rules, RulesPending: rules == 5, Reading: reading, LastPolls: []wire.LastPoll{last},
			}
		}
		h.hear(report(5, 30, wire.LastPoll{Ago: time.Second, Highest: 10, Word: wire.RulesWord{Changes: 2}}), 1, 1, 4)
		second := report(6, 20, wire.LastPoll{Ago: time.Minute, Highest: 11, Word: wire.RulesWord{Reading: 11}})
		test.second(second)
		h.hear(second, 2)
		want := &liveness.RulesAnswer{
			Rules: 6, Pending: true, Asked: h.clock.Reading(), Reached: 20, Present: h.clock.Reading(),
			LastPolls: []wire.LastPoll{{Ago: time.Second, Highest: 11, Word: wire.RulesWord{Changes: 2, Reading: 11}}},
		}
		if !test.answered {
			want = nil
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s gave %+v, want %+v", name, got, want)
		}
	}
}

func TestAnUnansweredQuestionIsRepeatedAndThenFails(t *testing.T) {
	h := newLeaseholder()
	h.Lease.Learn(threeVoters)
	var err error
	h.Lease.AskRules(liveness.RulesQuestion{Timeout: time.Second}, func(_ liveness.RulesAnswer, e error) { err = e })
	sendings := 0
	for range 30 {
		if query, _ := h.Lease.PollRules(); query != nil {
			sendings++
			plain := h.report(threeVoters) // to a query for the membership lease alone, of which the voter keeps no record
			plain.Reading = 1
			h.hear(plain, 1, 2, 3)
		}
		h.wait(liveness.Interval)
	}
	if sendings != 4 || err != kv.ErrUnavailable {
		t.Errorf("it was sent %d times, and gave %v", sendings, err)
	}
}

func TestAVoterTellsWhenItMayLastHaveAnsweredANode(t *testing.T) {
	h := newLeaseholder()
	h.Lease.Learn(threeVoters)
	expect := func(when string, ago time.Duration, highest kv.Revision) {
		t.Helper()
		report := &wire.MemberReport{Query: wire.MemberQuery{Missing: plan.Nodes{7}}}
		h.Lease.AnswerRules(8, report)
		if got := report.LastPolls[0]; got.Ago != ago || got.Highest != highest {
			t.Errorf("%s it said %+v, want %v ago and %d", when, got, ago, highest)
		}
	}
	booted := h.clock.Reading()
	expect("as it starts", 0, booted)
	h.wait(time.Minute)
	expect("later", time.Minute, booted)
	asked := booted + clock.Revisions(time.Second)
	h.Lease.AnswerRules(7, &wire.MemberReport{Query: wire.MemberQuery{Asked: asked}})
	h.wait(time.Second)
	expect("after a poll", time.Second, asked)
	h.Lease.Learn(jointVoters)
	expect("with other voters", 0, h.clock.Reading())
}

func TestANodeThatHearsNoAnswerSeemsToTakeNoLaterLease(t *testing.T) {
	deaf, voter := newLeaseholder(), newLeaseholder()
	deaf.Lease.Learn(threeVoters)
	voter.Lease.Learn(threeVoters)
	ago := func() time.Duration {
		report := &wire.MemberReport{Query: wire.MemberQuery{Missing: plan.Nodes{7}}}
		voter.Lease.AnswerRules(8, report)
		return report.LastPolls[0].Ago
	}
	ago()
	voter.wait(time.Minute)
	for range 2 { // a new question does ask for a later lease
		deaf.Lease.AskRules(liveness.RulesQuestion{Timeout: time.Minute}, func(liveness.RulesAnswer, error) {})
		for waited := time.Duration(0); waited < 2*time.Second; waited += liveness.Interval {
			if query, _ := deaf.Lease.PollRules(); query != nil {
				voter.Lease.AnswerRules(7, &wire.MemberReport{Query: *query})
			}
			if got := ago(); got != waited {
				t.Fatalf("the voter says that it asked %v ago, want %v", got, waited)
			}
			deaf.wait(liveness.Interval)
			voter.wait(liveness.Interval)
		}
	}
}
