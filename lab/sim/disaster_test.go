package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
)

// recoverFrom runs a recovery, in which the given machines are lost, and returns the spans that it rebuilt.
func (s *script) recoverFrom(lost ...*machine) []recovery.Span {
	s.t.Helper()
	if s.loss == nil {
		s.loss = newLoss(s.clients)
	}
	for _, m := range lost {
		s.crash(m)
		m.disk.lost = true
	}
	s.loss.spans = nil
	if newNemesis(s.operator, s.clients).recoverAsOperators(recovery.Options{Apply: true}, 1); s.failure != nil {
		s.t.Fatal(s.failure)
	}
	return s.loss.spans
}

func TestARecoveryEndsTheWaitForASiteThatNeverReturnsFromAPowerCut(t *testing.T) {
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.put(1, 0, bound)
	for _, m := range s.machines {
		s.crash(m)
	}
	s.boot(s.byID[1], false)
	s.boot(s.byID[2], false)
	s.sleep(10 * time.Second)
	if leader, _ := s.leaderOf(keyName(0)); leader != nil {
		t.Fatal("the restarted voters did not wait for the third")
	}
	if spans := s.recoverFrom(s.byID[3]); len(spans) > 0 {
		t.Errorf("the groups had their majorities, and yet %+v were rebuilt", spans)
	}
	s.put(2, 0, bound)
}

func TestAGroupIsRecoveredTwice(t *testing.T) {
	s := newScript(t, 1, 1, 1, 1, 1)
	s.move(0, 1, 2, 3, 4, 5)
	s.put(5, 0, bound)
	s.recoverFrom(s.byID[1], s.byID[2], s.byID[3])
	s.put(4, 1, bound)
	s.sleep(2 * time.Second)
	s.recoverFrom(s.byID[4])
	s.put(5, 2, bound)
	for key, k := range s.loss.keys {
		if len(k.lost) > 0 {
			t.Errorf("key %d has lost %v", key, k.lost)
		}
	}
}
