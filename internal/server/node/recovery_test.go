package node

import (
	"context"
	"log/slog"
	"strings"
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
	l := newIncarnation(&process{Config: config, dir: dir})
	answers := func(cluster uint64, to plan.NodeID) bool {
		_, err := l.answerRecovery(t.Context(), codec.Marshal(&recoveryCall{Cluster: cluster, To: to}))
		return err == nil
	}
	members := registry.Founding(membership.Member{Name: "a", Site: "genoa"}, policy.Policy{})
	id := members.Members[0].ID
	err = l.entrance.begin(registry.Admission{Cluster: cluster, ID: id, Membership: members}, func(store *mvcc.Store) error {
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

// A cue is a log that calls a function when a line has some text.
type cue struct {
	text string
	then func()
}

func (c cue) Write(line []byte) (int, error) {
	if strings.Contains(string(line), c.text) {
		c.then()
	}
	return len(line), nil
}

// A recovery finds a new ID silent while the answer that grants it is held up. That answer arrives before the fence, of
// which the node hears from the first member that it dials. It has taken no part under that ID, so it can ask for another.
func TestANodeWhoseNewIDIsFencedJustAfterItIsGrantedAsksForAnother(t *testing.T) {
	fenceNewID(t, false)
}

func TestANodeThatRestartsBeforeItUsesAFencedIDAsksForAnother(t *testing.T) {
	fenceNewID(t, true)
}

func fenceNewID(t *testing.T, restarts bool) {
	const cluster = 42
	for _, refusal := range []error{errReplaced, registry.ErrFenced} {
		dir, err := datadir.Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer dir.Close()
		ctx, applies := context.WithCancel(t.Context())
		defer applies()
		self := membership.Member{Name: "a", Site: "genoa", Peer: "a.invalid:1"}
		members := registry.Founding(membership.Member{Name: "b", Site: "genoa", Peer: "b.invalid:1"}, policy.Policy{})
		logger := slog.New(slog.NewTextHandler(cue{"asking for a new ID", applies}, nil))
		p := &process{Config: Config{Name: "a", Site: "genoa", CacheMiB: 8, Logger: logger}, dir: dir}
		l := newIncarnation(p)
		l.self = self
		newcomer := self
		newcomer.ID, newcomer.Standing = members.Members[0].ID+1, membership.Active
		members.Members = append(members.Members, newcomer)

		if _, err := l.answerRecovery(ctx, codec.Marshal(&recoveryCall{Cluster: cluster, To: newcomer.ID})); err == nil {
			return // so no recovery gives it up
		}
		if err := l.entrance.begin(registry.Admission{Cluster: cluster, ID: newcomer.ID, Membership: members}, (*mvcc.Store).Flush); err != nil {
			t.Fatal(err)
		}
		if err := dir.Retire(refusal.Error()); err != nil { // as live does, before the next incarnation
			t.Fatal(err)
		}
		if restarts {
			p = &process{Config: p.Config, dir: dir}
		}
		next := newIncarnation(p)
		next.self = self
		if err := next.startTransport(); err != nil {
			t.Fatal(err)
		}
		defer next.peers.Close()
		if _, err := next.entrance.enter(ctx); ctx.Err() == nil {
			t.Fatalf("it exits: %v", err)
		}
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
	err = newIncarnation(p).entrance.begin(registry.Admission{Cluster: cluster, ID: id, Membership: members}, (*mvcc.Store).Flush)
	if err != nil {
		t.Fatal(err)
	}

	l, call := newIncarnation(p), codec.Marshal(&recoveryCall{Cluster: cluster, To: id})
	if _, err := l.answerRecovery(t.Context(), call); err != nil {
		t.Error("it is silent while it starts:", err)
	}
	l.entrance.applying.Store(true)
	if _, err := l.answerRecovery(t.Context(), call); err == nil {
		t.Error("it answers for the ID that it has given up")
	}
}
