package node

import (
	"log/slog"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// Making a new ID's files can take seconds. A recovery that names the node, for its last ID, must not find the new one silent.
func TestANodeThatIsMakingItsFilesIsNotTakenForLost(t *testing.T) {
	const cluster, former = 42, 7
	dir, err := datadir.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	config := Config{Name: "a", Site: "genoa", CacheMiB: 8, Logger: slog.New(slog.DiscardHandler)}
	l := &incarnation{process: &process{Config: config, dir: dir}}
	answers := func(cluster uint64, to plan.NodeID) bool {
		_, err := l.answerRecovery(t.Context(), codec.Marshal(&recoveryCall{Cluster: cluster, To: to}))
		return err == nil
	}
	members := registry.Founding(membership.Member{Name: "a", Site: "genoa"}, policy.Policy{})
	id := members.Members[0].ID
	err = l.begin(registry.Admission{Cluster: cluster, ID: id, Membership: members}, func(store *mvcc.Store) error {
		if !answers(cluster, id) {
			t.Error("its new ID is silent")
		}
		if answers(cluster, id+former) || answers(cluster+1, id) {
			t.Error("it answers for another")
		}
		return store.Flush()
	})
	if err != nil {
		t.Fatal(err)
	}
}

// Files that have less than their witnesses say are not marked as retired, but the node has given them up all the same.
// If the others wait for them, its own advice is to name it in `recover --lost`, which refuses a node that answers.
func TestANodeThatAsksForANewIDDoesNotAnswerForItsOldOne(t *testing.T) {
	const cluster = 42
	dir, err := datadir.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	config := Config{Name: "a", Site: "genoa", CacheMiB: 8, Logger: slog.New(slog.DiscardHandler)}
	p := &process{Config: config, dir: dir}
	members := registry.Founding(membership.Member{Name: "a", Site: "genoa"}, policy.Policy{})
	id := members.Members[0].ID
	err = (&incarnation{process: p}).begin(registry.Admission{Cluster: cluster, ID: id, Membership: members}, (*mvcc.Store).Flush)
	if err != nil {
		t.Fatal(err)
	}

	l, call := &incarnation{process: p}, codec.Marshal(&recoveryCall{Cluster: cluster, To: id})
	if _, err := l.answerRecovery(t.Context(), call); err != nil {
		t.Error("it is silent while it starts:", err)
	}
	l.applying.Store(true)
	if _, err := l.answerRecovery(t.Context(), call); err == nil {
		t.Error("it answers for the ID that it has given up")
	}
}
