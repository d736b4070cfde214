package liveness

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Node 1 was the voter, then node 2, and now node 1 again. Only node 2 would know of a copy that ran in between.
func TestEveryGenerationOfVotersMustVouchForADisk(t *testing.T) {
	for _, secondKnows := range []bool{false, true} {
		var c clock.Clock
		c.Advance(clock.Instant(time.Hour), time.Time{})
		l := &New(6, wire.Boot{Nonce: 1}, &c, nil).Lease
		l.system = wire.System{Epoch: 5, Generation: 3, Voters: plan.Nodes{1}}
		for i, voter := range []plan.NodeID{1, 2, 1} {
			l.LearnRolls(wire.Roll{Generation: uint64(i + 1), Voters: plan.Nodes{voter}})
		}
		l.AwaitVouching(1)
		l.answers[1] = answer{current: wire.MemberQuery{Sent: c.Now()}, knows: true}
		l.answers[2] = answer{knows: secondKnows}
		if vouched := l.Vouch(0); vouched != secondKnows {
			t.Errorf("node 2 knows the disk's lineage: %v; it is vouched for: %v", secondKnows, vouched)
		}
	}
}
