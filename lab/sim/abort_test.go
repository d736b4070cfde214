package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// These are the ways in which a write that took effect was taken for one that had not: see journal/aborts.md.

// A delete over 256 groups. Its first replies are lost, one group splits, and one busy node refuses a resent prepare.
func TestAWideTransactionIsSeenAndThenAborted(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 1, 1)
	s.tuning.knobs.PrepareWindow = 256 // so that the split leaves one half waiting for room
	s.move(0, 1, 3, 4)
	for key := range 4 {
		s.put(1, key, bound)
	}
	leader := s.byID[1].process
	for i := range 255 { // a | 254 empty groups | ... b c d
		s.order(func(done func(error)) { leader.host.Split(fmt.Sprint(keyName(0), 100+i), done) })
	}
	s.expect(10*time.Second, s.settled)
	all := step{kind: kv.OpRange, from: 0, to: 4, ranged: true}
	s.start(2, func(*operation) []step { return []step{all} }) // node 2 learns where they are
	s.expect(10*time.Second, s.clients.idle)

	began := s.now
	var first, resent uint64
	s.network.censor(func(to *machine, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Request:
			if p, ok := m.Body.(*wire.Propose); ok && m.Hops == 0 && is[*group.Prepare](p.Request) {
				if start := p.Request.Footprint().All[0].Start; start == keyName(0) {
					first = m.ID
				} else if start == keyName(2) && resent == 0 {
					resent = m.ID
				}
			}
		case *wire.Reply:
			if to.disk.id == 2 && resent != 0 && m.ID == resent {
				*m = wire.Reply{ID: m.ID, Disposition: wire.Busy} // as admission control would
			}
			// Replies to node 2 are lost for 1.5 s, but for the second from the first group.
			since := s.now - began
			return to.disk.id == 2 && since < 1500*time.Millisecond && !(m.ID == first && since > 800*time.Millisecond)
		}
		return false
	})
	all.kind, all.previous = kv.OpDelete, true
	wide := s.start(2, func(*operation) []step { return []step{all} })
	s.sleep(200 * time.Millisecond)
	s.cutAt(2)
	s.sleep(began + time.Second - s.now)
	read := s.start(1, func(*operation) []step { return []step{s.clients.workload.get(0)} })
	s.expect(10*time.Second, s.clients.idle)
	s.sleep(2 * time.Second)
	again := s.start(3, func(*operation) []step { return []step{{kind: kv.OpRange, from: 0, to: 4, ranged: true}} })
	s.expect(10*time.Second, s.clients.idle)
	t.Logf("\n%v\n%v\n%v", wide, read, again)
	if f := checkHistory(s.clients.history, s.witness.versions, true); f != nil {
		t.Error(f)
	}
}

// A node is removed while its write is in doubt. The groups then forget that the write took effect.
func TestARemovedCoordinatorIsNotToldThatItsWriteWasRefused(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 1, 1)
	s.move(0, 1, 3, 4)
	s.put(2, 0, bound)
	hear := s.drop(anyOf(replies, groupLocations), 2)
	s.drop(membershipViews, 2)
	attempts := s.swallow(proposes[*group.Prepare])
	write := s.startPuts(2, 0, 3)
	s.sleep(200 * time.Millisecond)
	s.cutAt(2)
	next := s.nextMembership()
	next.Members[1].Standing = membership.Removed
	s.byID[1].process.learn(next)
	s.expect(6*time.Second, func() error {
		if !s.leaders()[keys.Users.Start].State().Dismissed(group.RequestID{Node: 2}) {
			return errors.New("node 2 has not been dismissed")
		}
		return nil
	})
	hear()
	s.expect(10*time.Second, s.clients.idle)
	if *attempts > 0 || !write.unknown() {
		t.Errorf("%v, and %d prepares were sent for a write that had taken effect", write, *attempts)
	}
}
