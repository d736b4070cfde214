package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// stepsOf returns the cluster's policies after each of a restore's steps.
func stepsOf(t *testing.T, s *settings, prefix string, saved ...policy.Policy) (tables []policy.Table) {
	t.Helper()
	var listed []admin.Policy
	for _, p := range saved {
		listed = append(listed, admin.DescribePolicy(p))
	}
	tables = append(tables, s.table)
	if err := s.addPolicies(prefix, listed); err != nil {
		t.Fatal(err)
	}
	for _, step := range s.policies {
		p, err := step.Parse()
		if err != nil {
			t.Fatal(err)
		}
		tables = append(tables, tables[len(tables)-1].With(p))
	}
	return tables
}

func TestNoStepAfterARestoreIsGivenUpWidensItsSites(t *testing.T) {
	var first settings
	stepsOf(t, &first, "", policy.Policy{Prefix: "eu/", Sites: []plan.Site{"a", "b", "c"}}, policy.Policy{Prefix: "old/", Pin: plan.Quorum})
	wider := policy.Policy{Prefix: "eu/x/", Sites: []plan.Site{"a", "b", "c", "d"}}
	second := settings{note: first.note, table: first.table}
	for i, interrupted := range stepsOf(t, &second, "", wider) {
		tables := stepsOf(t, &settings{note: second.note, table: interrupted}, "", wider)
		for _, table := range tables {
			if table.For(keys.User("eu/key")).Permits("d") || table.For(keys.User("eu/x/key")).Permits("d") {
				t.Errorf("resumed after %d steps, the policies come to be %+v", i, table)
			}
		}
		if left := tables[len(tables)-1].Get("old/"); left.Pin != 0 {
			t.Errorf("resumed after %d steps, it leaves %+v", i, left)
		}
	}
}

func TestAPrefixSurvivesWhatItDidInTheBackup(t *testing.T) {
	for _, parent := range []policy.Policy{
		{Prefix: "p/", Survive: policy.SurviveTwoSites},
		{Prefix: "p/", Survive: policy.SurviveNode, Sites: []plan.Site{"a"}},
	} {
		var s settings
		stepsOf(t, &s, "p/x/", parent)
		if got := s.table.For(keys.User("p/x/key")); fmt.Sprint(got.Survive, got.Sites) != fmt.Sprint(parent.Survive, parent.Sites) {
			t.Errorf("under %+v, the prefix gets %+v", parent, got)
		}
	}
}

func TestARestoreKeepsTheClustersStrongerPolicyAndNamesWhatItChanges(t *testing.T) {
	twoSites, quorum := policy.Policy{Survive: policy.SurviveTwoSites}, []plan.Protocol{plan.Quorum}
	for name, c := range map[string]struct {
		prefix           string
		own, saved, want policy.Policy
		remark           string
	}{
		"weaker":   {"", twoSites, policy.Policy{Survive: policy.SurviveSite}, twoSites, "does not have the backup's [survive]"},
		"stronger": {"", policy.Policy{Survive: policy.SurviveSite}, twoSites, twoSites, "no longer has the cluster's [survive]"},
		"the same": {"", twoSites, twoSites, twoSites, ""},
		"unset": {"", policy.Policy{Survive: twoSites.Survive, Protocols: quorum}, policy.Policy{Copies: 5},
			policy.Policy{Survive: twoSites.Survive, Protocols: quorum, Copies: 5}, ""},
		"an exception": {"p/", twoSites, policy.Policy{Prefix: "p/", Survive: policy.SurviveNode},
			policy.Policy{Prefix: "p/", Survive: policy.SurviveNode}, "no longer has the cluster's [survive]"},
	} {
		s := settings{table: policy.Table{c.own}}
		stepsOf(t, &s, c.prefix, c.saved)
		got, said := s.table.Get(c.prefix), strings.Join(s.remarks, "\n")
		if !got.Same(c.want) || !strings.Contains(said, c.remark) || c.remark == "" && said != "" {
			t.Errorf("%s: the policy is %+v, and the restore says %q", name, got, said)
		}
	}
}
