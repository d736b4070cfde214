package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// An outpost is node 4, which is alone in a site that can receive outpostRate. It has missed the writing of some
// groups, each of outpostRows rows that have been written three times. Nodes 1 to 3 vote, and node 1 leads.
type outpost struct {
	*script
	bytes    int            // of the chunks that have reached it
	begun    int            // the transfers of which a chunk has
	finished []plan.GroupID // in order
	lose     func(*wire.Chunk) bool
}

const outpostRate, outpostRows, outpostValue = 1e6, 256, 16 << 10

func newOutpost(t *testing.T, groups int) *outpost {
	o := &outpost{script: newScript(t, 1, 1, 1, 1), lose: func(*wire.Chunk) bool { return false }}
	o.own(0, 1, 2, 3, 4)
	for key := 1; key < groups; key++ {
		o.cutAt(key)
	}
	o.expect(5*time.Second, o.settled)
	o.crash(o.byID[4])
	for i := range 3 * outpostRows {
		for key := range groups {
			o.writeRow(key, i%outpostRows)
		}
		o.sleep(5 * time.Millisecond)
	}
	o.sleep(5 * time.Second)
	o.tuning.knobs.AssumeThin = 1 << 4
	o.network.capacity.limit(3, outpostRate, 0)
	groupOf := make(map[uint64]plan.GroupID)
	o.network.censor(func(_ *machine, message wire.Message) bool {
		switch m := message.(type) {
		case *wire.Offer:
			state := new(group.State)
			_ = codec.Unmarshal(m.State, state)
			groupOf[m.Transfer] = state.ID
		case *wire.Chunk:
			if o.bytes += len(m.Data); m.Seq == 0 {
				o.begun++
			}
			if m.Last {
				o.finished = append(o.finished, groupOf[m.Transfer])
			}
			return o.lose(m)
		}
		return false
	})
	o.boot(o.byID[4], false)
	return o
}

func (o *outpost) writeRow(key, row int) {
	put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(key), row)), Value: make([]byte, outpostValue)}
	p := o.byID[1].process
	p.request(&kv.Txn{Then: []kv.Op{put}}, func(kv.Result, error) {})
}

func (o *outpost) caughtUp() error {
	behind := func(r *replica.Replica) bool {
		_, caughtUp := r.Leadership().Lag(o.machines[3].disk.id)
		return !caughtUp
	}
	if slices.ContainsFunc(o.byID[1].process.hosted(), func(r *replica.Replica) bool {
		return r.State().ID != plan.SystemGroup && behind(r)
	}) {
		return errors.New("the outpost has not caught up")
	}
	return nil
}

// expectCost waits for the outpost to catch up, on no more than so many times a group's live data.
func (o *outpost) expectCost(limit time.Duration, most float64) {
	o.t.Helper()
	began := o.now
	o.expect(limit, o.caughtUp)
	cost := float64(o.bytes) / (outpostRows * outpostValue)
	if o.t.Logf("%v, %d transfers, %.2f times a group's data", o.now-began, o.begun, cost); cost > most {
		o.t.Fail()
	}
}

func TestSnapshotsCrossAThinLinkInTurnWithoutHistoryAndMostReadFirst(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 4)
	for range 200 {
		o.read(4, 2)
		o.sleep(50 * time.Millisecond)
	}
	wanted := o.leaders()[keyName(2)].State().ID
	if !slices.Contains(o.finished, wanted) {
		t.Errorf("after 10 s, in which two fit, it has %v and not %v", o.finished, wanted)
	}
	o.expectCost(2*time.Minute, 4.1)
}

func TestASnapshotOutlastsAStallAndALoss(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 1)
	o.sleep(3 * time.Second)
	stall := &linkFault{holds: true}
	stall.lanes[wire.Log], stall.lanes[wire.Bulk], stall.lanes[wire.Large] = true, true, true
	mend := o.network.disturb(stall, func(_, to int) bool { return to == 3 })
	o.sleep(time.Minute)
	lost := false
	o.lose = func(*wire.Chunk) bool {
		first := !lost
		lost = true
		return first
	}
	mend()
	o.expectCost(time.Minute, 1.5)
	if !lost || o.begun != 1 {
		t.Error("the transfer did not carry on from where it was")
	}
}

func TestNoSnapshotIsSentWhileTheWritesOutrunIt(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 1)
	for i := range 6000 { // three times the link, for 30 s
		o.writeRow(0, i%outpostRows)
		o.sleep(5 * time.Millisecond)
	}
	o.expectCost(8*time.Second, 1.7)
}

func TestALeaderWithAThinUplinkHasAnotherSiteSendTheSnapshot(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 1)
	o.tuning.knobs.AssumeThin |= 1 << 1
	o.network.capacity.limit(0, 0, outpostRate/20)
	o.expectCost(10*time.Second, 1.1)
}

// Only the leader's large packets reach the outpost, as if the other paths dropped those of full size.
func TestASupplierThatCannotDeliverIsReplaced(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 3 * time.Second} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			o := newOutpost(t, 1)
			o.tuning.knobs.AssumeThin |= 1 << 1
			o.sleep(after)
			hole := &linkFault{loss: 1}
			hole.lanes[wire.Log], hole.lanes[wire.Bulk], hole.lanes[wire.Large] = true, true, true
			o.network.disturb(hole, func(from, to int) bool { return from != 0 && to == 3 })
			o.expectCost(40*time.Second, 2)
		})
	}
}

// A full link leaves a snapshot in the background 2% of its capacity. The next leader needs the outpost's vote.
func TestAVoterDoesNotWaitForAnOldLeadersSnapshotInTheBackground(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 1)
	o.sleep(2 * time.Second)
	o.network.capacity.limit(3, 0, 0)
	o.network.links[0][3].rate = outpostRate / 50
	all := plan.Nodes{1, 2, 3, 4}
	for _, voters := range []plan.Nodes{all[:3], all[1:]} {
		o.aim(keyName(0), plan.Layout{Protocol: plan.Owner, Leader: 2, Readers: plan.Nodes{2}, Replicas: all, Voters: voters})
		o.sleep(time.Second)
	}
	o.expect(15*time.Second, o.inPlace)
}

// The outpost has lost its disk, and comes back as node 5. Its old ID stays in the plan until the new one has caught up.
func TestAReplacedNodeBehindAThinLinkIsSentNoHistory(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 1)
	m := o.byID[4]
	o.crash(m)
	o.enrol(m)
	o.tuning.knobs.AssumeThin = 1 << 5
	o.boot(m, false)
	o.sleep(time.Second)
	o.aim(keyName(0), plan.Layout{
		Protocol: plan.Owner, Leader: 1, Readers: plan.Nodes{1}, Voters: plan.Nodes{1, 2, 3}, Replicas: plan.Nodes{1, 2, 3, 5},
	})
	o.expectCost(time.Minute, 1.1)
}

func TestASnapshotDropsItsHistoryOnceTheLinkIsKnownToBeThin(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 1)
	o.crash(o.byID[4])
	o.tuning.knobs.AssumeThin = 0
	o.sleep(5 * time.Second)
	o.boot(o.byID[4], false)
	o.expect(5*time.Second, func() error {
		if o.begun == 0 {
			return errors.New("no snapshot has begun")
		}
		return nil
	})
	o.tuning.knobs.AssumeThin = 1 << 4
	o.expectCost(time.Minute, 2)
}
