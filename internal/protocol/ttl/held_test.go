package ttl

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

func TestHeldLeasesStartOnceNoClaimIsLeft(t *testing.T) {
	s := newStore(t)
	s.view.Policies = policy.Table{{Prefix: "eu/", Sites: []plan.Site{"a"}}}
	claims := []string{keys.User("claim"), keys.User("eu/person/claim")}
	for _, claim := range claims {
		staked, err := s.Do(&kv.Txn{Then: []kv.Op{put(keys.Point(claim), nil)}})
		s.must(err)
		s.must(Enlist(s, claim, staked.Revision))
	}
	for _, row := range s.read(keys.Leases) {
		if bytes.Contains(row.Value, []byte("person")) {
			t.Error("a row names a confined key")
		}
	}
	held := make([]Lease, pageRows+1)
	for i := range held {
		held[i] = Lease{int64(i + 1), 10}
	}
	s.must(Hold(s, held))
	s.grant(Lease{-1, 10}, "eu/other") // so that a page ends among one lease's rows
	for _, claim := range claims {
		s.must(startAbandoned(s))
		s.expect(keys.Prefix(leaseTable), 2*len(held)+3)
		s.must(doAll(s, []kv.Op{remove(keys.Point(claim))}))
	}
	running := s.read(rowOf(-1, timerRow))[0].Modified
	s.must(startAbandoned(s))
	s.expect(keys.Prefix(leaseTable), 3*len(held)+3)
	if s.expect(keys.Prefix(holderTable), 0); s.read(rowOf(-1, timerRow))[0].Modified != running {
		t.Error("a lease that was running has been renewed")
	}
}

func TestALeaseThatIsSealedIsNeitherBoundNorRestarted(t *testing.T) {
	s, saved := newStore(t), []Lease{{7, 10}}
	s.grant(saved[0], "key")
	alive, err := Binding{}.Bind(s, saved)
	s.must(err)
	s.must(doAll(s, []kv.Op{seal(7, exists(rowOf(7, headerRow)))}))
	isOver := func() {
		t.Helper()
		if ended, err := Restart(s, alive); err != nil || ended != 1 {
			t.Errorf("%d leases had ended: %v", ended, err)
		}
		s.expect(rowOf(7, timerRow), 0)
	}
	isOver()
	again, err := Binding{}.Bind(s, saved)
	if s.must(err); again[0].Lease != saved[0] || again[0].Granted <= alive[0].Granted {
		t.Errorf("after %+v, it is bound to %+v", alive, again)
	}
	s.expect(keys.Clients, 0)
	isOver()
}

func TestAClientsDeletionIsToldFromALeasesEnd(t *testing.T) {
	s := newStore(t)
	names := make([]string, atomicBytes/4000+1)
	for i := range names {
		names[i] = fmt.Sprintf("%04000d", i)
	}
	s.grant(Lease{7, 10}, "open", "sealed", "left")
	s.grant(Lease{8, 10}, names...)
	check := func(when string, id int64, deleted kv.Revision, want bool) {
		t.Helper()
		if got, err := WasEnding(s, id, deleted); got != want || err != nil {
			t.Errorf("%s, the lease was ending: %v, %v", when, got, err)
		}
	}
	deletes := func(key string) kv.Revision {
		result, err := s.Do(&kv.Txn{Then: []kv.Op{remove(keys.Point(keys.User(key)))}})
		s.must(err)
		return result.Revision
	}
	check("while it was open", 7, deletes("open"), false)
	s.must(doAll(s, []kv.Op{seal(7, exists(rowOf(7, gateRow))), seal(8, exists(rowOf(8, gateRow)))}))
	check("while it was sealed", 7, deletes("sealed"), false)
	check("with too many keys for one transaction", 8, deletes(names[0]), true)
	finished, err := Finish(s, 7)
	s.must(err)
	check("as it was finished", 7, finished, true)
}
