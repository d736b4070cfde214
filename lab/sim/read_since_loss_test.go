package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// readSinceLoss writes keys 0 and 3 in a transaction that nobody resolves, and destroys the majority of key 0's group. Node 4
// has found that it committed, and still shows it after that. If logged, node 3 has the prepare of key 0, unconfirmed.
func readSinceLoss(t *testing.T, logged bool) (s *script, shown kv.Revision) {
	s = newScript(t, 1, 1, 1, 1, 1)
	s.retainAll()
	s.quorum(1, 2, 3)
	s.cutAt(2)
	healthy := plan.Nodes{1, 4, 5}
	s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 4, Replicas: healthy, Voters: healthy})
	s.sleep(5 * time.Second)
	s.put(1, 3, bound)
	s.sleep(time.Second)
	cutOff := !logged
	release := s.network.censor(func(to *machine, m wire.Message) bool {
		if to == s.byID[3] {
			for _, r := range to.process.host.Replicas() {
				for _, e := range r.Tail().Entries() {
					cutOff = cutOff || is[*group.Prepare](e.Command)
				}
			}
			if cutOff {
				return true
			}
		}
		request, ok := m.(*wire.Request)
		return ok && (proposes[*group.Resolve](request.Body) || proposes[*group.Refuse](request.Body) || is[*wire.Await](request.Body))
	})
	transfer := s.startPuts(1, 0, 3)
	s.expect(bound, s.clients.idle)
	shown = transfer.result.Revision
	s.expectVersion(s.startReadAt(4, 3, shown))
	s.destroy(1, 2)
	release()
	s.sleep(3 * time.Second)
	if err := s.shows(4, 3, shown); err != nil {
		t.Fatal(err)
	}
	return s, shown
}

// shows reads a key's present version.
func (s *script) shows(through plan.NodeID, key int, revision kv.Revision) error {
	s.t.Helper()
	if records := s.do(through, kv.Op{Span: keys.Point(keyName(key))}).Records; len(records) != 1 || records[0].Modified != revision {
		return fmt.Errorf("node %d has %v for key %d, and not the write at %d", through, records, key, revision)
	}
	return nil
}

func TestARecoveryKeepsATransactionThatHasBeenReadSinceTheLoss(t *testing.T) {
	t.Parallel()
	for fate, kept := range map[recovery.Fate][]int{recovery.Partial: {3}, recovery.Committed: {0, 3}} {
		t.Run(string(fate), func(t *testing.T) {
			s, shown := readSinceLoss(t, fate == recovery.Committed)
			if result := s.runRecovery(nil); len(result.Transactions) != 1 || result.Transactions[0].Fate != fate {
				t.Errorf("the recovery said %+v", result.Transactions)
			}
			s.sleep(5 * time.Second)
			if fate == recovery.Committed { // its prepare is unconfirmed, so key 0 may lack an earlier write
				s.expectInDoubt(3, 0)
				s.accept(3, 0)
			}
			for _, key := range kept {
				for _, through := range []plan.NodeID{3, 4, 5} {
					if err := s.shows(through, key, shown); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
}

func TestARecoveryKeepsATransactionThatASurvivorShowedBeforeItRestarted(t *testing.T) {
	t.Parallel()
	s, shown := readSinceLoss(t, false)
	s.crash(s.byID[4])
	s.bootAll(4)
	s.sleep(time.Second)
	s.runRecovery(nil)
	s.sleep(10 * time.Second)
	if err := s.shows(4, 3, shown); err != nil {
		t.Error(err)
	}
}
