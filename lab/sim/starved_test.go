package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Nodes that are short of CPU carry their groups and a few writes with ease, until all the groups switch at once.
// Slow processors stand in for more groups, as in TestElectionsTakeNoLongerThanTheirWork.
func TestASwitchOfManyGroupsHoldsUpNoWriteOnSlowProcessors(t *testing.T) {
	t.Parallel()
	const groups = 200
	s := withEmptyGroups(t, *firstFlag, groups, 1, 1, 1)
	s.sleep(5 * time.Second)
	s.scenario.cpuCost = 500
	var longest time.Duration
	failed := 0
	write := func(puts int) {
		for range puts {
			put, sent := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), 10000+s.IntN(groups)))}, s.now
			pick(s.world, s.machines...).process.submit(&kv.Txn{Then: []kv.Op{put}}, 0, func() {}, func(_ kv.Result, err error) {
				if longest = max(longest, s.now-sent); err != nil {
					failed++
				}
			})
			s.sleep(200 * time.Millisecond)
		}
		if s.failure != nil {
			t.Fatal(s.failure)
		}
	}
	write(50)
	usual := longest
	if usual > bound/2 || failed > 0 {
		t.Fatalf("with no switch a write took %v, and %d failed", usual, failed)
	}
	s.tell(func(next *membership.View) {
		next.Policies = next.Policies.With(policy.Policy{Prefix: keys.Bare(keys.Users.Start), Pin: plan.Quorum, PinLeader: "C"})
	})
	if write(100); longest > usual+bound || failed > 0 {
		t.Errorf("during the switch a write took %v, and %d failed; before it the slowest took %v", longest, failed, usual)
	}
}

// A node is offered more writes than it can take. Its watch should keep up with those that it accepts.
// Large values stand in for the thousands of writes in a real iteration.
func TestAWatchKeepsUpWithTheWritesThatAnOverloadedNodeAccepts(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "cost-of-watches.md", `in an overload the watch fell`) {
		return
	}
	behind := func(perSecond int) time.Duration {
		s := newScript(t, 1)
		s.scenario.fullSize = true
		f := s.follow(1, keys.Users, -1)
		s.scenario.cpuCost = 100
		var acknowledged []time.Duration
		for i := range 20 * perSecond {
			put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), i)), Value: make([]byte, 8000)}
			s.byID[1].process.submit(&kv.Txn{Then: []kv.Op{put}}, 0, func() {}, func(_ kv.Result, err error) {
				if err == nil {
					acknowledged = append(acknowledged, s.now)
				}
			})
			s.sleep(time.Second / time.Duration(perSecond))
		}
		if s.failure != nil || f.last.Err != nil || len(acknowledged) == 0 {
			t.Fatalf("%d writes were acknowledged: %v, %v", len(acknowledged), s.failure, f.last.Err)
		}
		t.Logf("%d writes were acknowledged, and the watch has had %d", len(acknowledged), len(f.events))
		if len(f.events) >= len(acknowledged) {
			return 0
		}
		return s.now - acknowledged[len(f.events)]
	}
	if lag := behind(100); lag > bound/4 {
		t.Fatalf("with no overload the watch was %v behind", lag)
	}
	if lag := behind(600); lag > bound {
		t.Errorf("in an overload the watch fell %v behind", lag)
	}
}
