package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Key 0 is put, and then written by a transaction that key 3's group knows to have committed. Key 0's only surviving replica
// has that prepare, unconfirmed. The put is either unconfirmed there too, or was logged by a later leader.
func TestAKeptTransactionIsNotServedWithAnotherVersion(t *testing.T) {
	t.Parallel()
	for name, deposed := range map[string]bool{"withheld put": false, "unseen put": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 1, 1, 1, 1, 1)
			s.quorum(1, 2, 3)
			s.cutAt(2)
			healthy := plan.Nodes{1, 4, 5}
			s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 4, Replicas: healthy, Voters: healthy})
			s.sleep(5 * time.Second)
			var survivor *replica.Replica
			for _, r := range s.byID[1].process.host.Replicas() {
				if r.State().ID == plan.FirstGroup {
					survivor = r
				}
			}
			release := s.network.censor(func(to *machine, m wire.Message) bool { // node 1 gets no acknowledgement
				return (to.disk.id == 1 || deposed && to.disk.id <= 3) && !is[*wire.Request](m)
			})
			if !deposed {
				s.startPuts(1, 0)
			}
			transfer := s.startPuts(5, 0, 3)
			s.expect(bound, logged[*group.Prepare](survivor))
			mend := s.sever(1)
			s.sleep(50 * time.Millisecond)
			if release(); deposed { // the same prepare reaches the next leader after the put
				release = s.network.censor(func(_ *machine, m wire.Message) bool {
					request, ok := m.(*wire.Request)
					return ok && (proposes[*group.Prepare](request.Body) || proposes[*group.Refuse](request.Body))
				})
				put := s.startPuts(2, 0)
				for put.endedAt == 0 {
					s.sleep(10 * time.Millisecond)
				}
				release()
			}
			s.expect(10*time.Second, s.clients.idle)
			seen := s.do(2, kv.Op{Span: keys.Point(keyName(0))}).Records
			if transfer.err != nil || len(seen) != 1 || seen[0].Modified != transfer.result.Revision || seen[0].Version != 2 {
				t.Fatalf("%v, and key 0 is %+v", transfer, seen)
			}
			s.destroy(2, 3)
			mend()

			options := s.givingUp()
			for _, options.Apply = range []bool{false, true, true} { // the plan, the recovery, and a later run
				if result := s.runWith(options, nil); !slices.Equal(result.InDoubt, keys.Set{keys.Point(keyName(0))}) {
					t.Errorf("%v is in doubt, after %+v", result.InDoubt, result.Transactions)
				}
			}
			read := s.start(1, func(*operation) []step { return []step{s.clients.workload.get(0)} })
			if s.expect(10*time.Second, s.clients.idle); !errors.Is(read.err, kv.ErrInDoubt) {
				t.Fatalf("clients saw %+v, and now %v: %+v", seen, read, read.result)
			}
			s.accept(1, 0)
			if err := errors.Join(s.shows(1, 0, seen[0].Modified), s.shows(1, 3, seen[0].Modified)); err != nil {
				t.Error(err)
			}
		})
	}
}

// logged returns a check that a replica has an entry with a command of some type.
func logged[C group.Command](r *replica.Replica) func() error {
	return func() error {
		if !slices.ContainsFunc(r.Tail().Entries(), func(e *replica.Entry) bool { return is[C](e.Command) }) {
			return errors.New("the entry has not been logged")
		}
		return nil
	}
}
