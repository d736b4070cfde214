package group

import (
	"fmt"
	"testing"
	"unicode"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// compareOf reads one checksum for each replica, from node 1 on. A dash is a replica that did not answer.
// A capital is the same checksum from a secondhand replica, and a ! follows the one that is trusted.
// A * follows one that is damaged.
func compareOf(sums string) *Compare {
	c := &Compare{Span: keys.Users}
	for _, sum := range sums {
		last := plan.NodeID(len(c.Replicas))
		if sum == '!' {
			c.Trusted = last
			continue
		}
		if sum == '*' {
			c.Sums[len(c.Sums)-1].Damaged = true
			continue
		}
		c.Replicas = c.Replicas.With(last + 1)
		if sum != '-' {
			c.Sums = append(c.Sums, Sum{Node: last + 1, Value: uint64(unicode.ToLower(sum)), Secondhand: unicode.IsUpper(sum)})
		}
	}
	return c
}

func TestWhatChecksumsShow(t *testing.T) {
	for _, c := range []struct {
		checks []string
		want   string // the outvoted, and the disputed
	}{
		{[]string{"aaa"}, "[] []"},
		{[]string{"a--"}, "[] []"},
		{[]string{"baa"}, "[1] []"},
		{[]string{"abaca"}, "[2 4] []"},
		{[]string{"ab"}, "[] [1 2]"},
		{[]string{"abc"}, "[] [1 2 3]"},
		{[]string{"aabb"}, "[] [1 2 3 4]"},
		{[]string{"aab--"}, "[] [1 2 3]"}, // most of those that answered are no majority
		{[]string{"abA"}, "[] [1 2 3]"},
		{[]string{"ab!A"}, "[1 3] []"},
		{[]string{"b!aa"}, "[1] []"}, // trust overrules no majority
		{[]string{"ab-!"}, "[] [1 2]"},
		{[]string{"aab", "aa-"}, "[3] []"},
		{[]string{"aab", "--a"}, "[3] []"},
		{[]string{"aab", "a-a"}, "[] []"},
		{[]string{"ab-", "a-a"}, "[2] []"}, // a party that is absent when it is settled is rebuilt
		{[]string{"abc", "a!b-"}, "[2 3] []"},
		{[]string{"ab-", "a!b-"}, "[2 3] []"}, // so is one that no check has seen, which may be a copy of a party
		{[]string{"ab-", "aba"}, "[2] []"},
		{[]string{"ab-", "a-A"}, "[] [1 2]"}, // a copy clears nobody
		{[]string{"ab-", "aAA"}, "[] [1 2]"},
		{[]string{"ab-", "a!AA"}, "[] []"},
		{[]string{"ab*"}, "[2] []"},
		{[]string{"ab*-"}, "[2] []"},
		{[]string{"ab*c*"}, "[2 3] []"},
		{[]string{"ab*b*"}, "[2 3] []"}, // a majority that is known to be wrong outvotes nobody
		{[]string{"acb*b*b*"}, "[] [1 2 3 4 5]"},
		{[]string{"acb*"}, "[] [1 2 3]"},
		{[]string{"Ab*-"}, "[] [1 2]"},
		{[]string{"b*b*b*"}, "[] []"},
		{[]string{"b*c*-", "b*c*a"}, "[1 2] []"},
	} {
		s := New(plan.FirstGroup, keys.Users, plan.Quorum, 1)
		for _, sums := range c.checks {
			s.Plan.Replicas = compareOf(sums).Replicas
			if err := s.Apply(nil, Entry{Command: compareOf(sums)}, kv.Footprint{}); err != nil {
				t.Fatal(err)
			}
		}
		if got := fmt.Sprint(s.Comparison.Outvoted, s.Comparison.Disputed); got != c.want {
			t.Errorf("%v: got %s, want %s", c.checks, got, c.want)
		}
	}
}

func TestDivergenceFollowsTheKeys(t *testing.T) {
	left := New(plan.FirstGroup, keys.Users, plan.Quorum, 1)
	left.Diverged = true
	right := left.Split(&Split{Key: keys.User("m"), Right: 3}, 0)
	if !right.Diverged || left.Heeds(compareOf("aab")) {
		t.Error("both halves should have diverged, and neither should heed a check of the whole")
	}
	left.Diverged = false
	if left.Absorb(right, 0); !left.Diverged {
		t.Error("a merge has hidden the divergence")
	}
}
