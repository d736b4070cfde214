package recovery

import (
	"errors"
	"strings"
	"testing"
)

var newStore = Options{Named: []string{"B"}, TheyAreOff: true, Apply: true}

func TestNoStoreIsFoundedWithoutKnowingWhetherAuthWasOn(t *testing.T) {
	c, known := newStillCluster()
	c.reports[0].RulesLost, c.reports[1].RulesLost = true, true
	_, err := Run(c, known, newStore)
	if !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), "no survivor has the users and roles") || c.changes > 0 {
		t.Errorf("it made %d changes, and ended with %v", c.changes, err)
	}
}

// A rulesCluster carries out fences, seals and the sharing of rules, and ends the run at the first Force.
type rulesCluster struct{ *stillCluster }

const errForced = Refusal("forced")

func (c rulesCluster) Call(calls []*Call) {
	c.stillCluster.Call(calls)
	for _, call := range calls {
		if call.Err != nil {
			continue
		}
		switch r, node := call.Request, c.reports[call.To.ID-1]; {
		case r.Fence != nil:
			node.Membership = r.Fence
		case len(r.Seal) > 0:
			node.Absent = []Absent{{Group: r.Seal[0].Group, Term: r.Seal[0].Term}}
		case r.WantRules:
			call.Report = &Report{Rules: []byte{byte(node.RuleChanges)}}
		case len(r.Rules) > 0:
			node.RuleChanges, node.RulesLost = uint64(r.Rules[0]), false
		case len(r.Force) > 0:
			call.Err = errForced
		}
	}
}

func TestEverySurvivorHasTheNewestRulesBeforeTheSystemGroupIsRebuilt(t *testing.T) {
	for _, first := range []Report{{RuleChanges: 6}, {}, {RulesLost: true}} {
		c, known := newStillCluster()
		behind := c.reports[0]
		behind.RuleChanges, behind.RulesLost, c.reports[1].RuleChanges = first.RuleChanges, first.RulesLost, 7
		if _, err := Run(rulesCluster{c}, known, newStore); !errors.Is(err, errForced) || behind.RuleChanges != 7 {
			t.Errorf("it ended with %v, and a survivor had %d changes of 7", err, behind.RuleChanges)
		}
	}
}
