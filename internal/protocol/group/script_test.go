package group_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group/grouptest"
)

// The scripts apply entries to a group. Each of grouptest's commands is an entry with stamp=, and prints the outcome
// that the state then has for it. Besides those:
//
//	advance, lead node=N, forget txn=t, dismiss node=N, freeze, thaw, decline epoch=N    other entries
//	split key=k [rev=N], merge make a second group, which any command with the argument "right" is for, and end it
//	concede txn=t keys=a rev=N    what a recovery does
//	status txn=t keys=a, doomed ..., state, data    questions
//
// Each entry is encoded and decoded, and the state is saved and restored after each command. So the scripts also show
// that their encodings lose nothing.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &script{left: group.New(plan.FirstGroup, keys.Users, plan.Rowaa, 1)}
		datadriven.RunTest(t, path, s.run)
	})
}

type script struct {
	grouptest.Script
	store       kvtest.Memory
	left, right *group.State
}

func (s *script) run(t *testing.T, d *datadriven.TestData) string {
	state := s.left
	if d.HasArg("right") {
		state = s.right
	}
	output := s.command(t, d, state)
	restored := new(group.State)
	if err := codec.Unmarshal(codec.Marshal(state), restored); err != nil {
		t.Fatal(err)
	}
	*state = *restored
	return output
}

func (s *script) command(t *testing.T, d *datadriven.TestData, state *group.State) string {
	id, rev := s.ID(t, d, "txn"), kv.Revision(grouptest.Int(t, d, "rev", 0))
	stamp := kv.Revision(grouptest.Int(t, d, "stamp", 0))
	others := map[string]group.Command{
		"advance": &group.Advance{}, "forget": &group.Forget{Request: id},
		"dismiss": &group.Dismiss{Node: plan.NodeID(grouptest.Int(t, d, "node", 1))},
		"lead":    &group.Lead{Closer: group.Closer{Node: plan.NodeID(grouptest.Int(t, d, "node", 0))}},
		"freeze":  &group.Freeze{}, "thaw": &group.Thaw{},
		"decline": &group.Decline{Right: 3, Epoch: plan.Epoch(grouptest.Int(t, d, "epoch", 0))},
	}
	switch d.Cmd {
	case "state":
	case "data":
		return s.data()
	case "split":
		s.right = state.Split(&group.Split{Key: grouptest.Keys(d, "key")[0].Start, Right: 3, Closed: rev}, stamp)
		return s.describe(state) + s.describe(s.right)
	case "merge":
		state.Absorb(s.right, stamp)
	case "concede":
		all, done := grouptest.Keys(d, "keys"), group.Outcome{Status: group.Done, Revision: rev}
		record := &group.PrepareRecord{Request: id, Keys: all.Within(state.Span), Outcome: done, Everywhere: all}
		if err := state.Concede(&s.store, record); err != nil {
			t.Fatal(err)
		}
	case "status":
		if outcome, known := state.QueryStatus(id, grouptest.Keys(d, "keys")); known {
			return grouptest.ShowOutcome(outcome)
		}
		return "forgotten"
	case "doomed":
		return fmt.Sprint(state.Doomed(&s.store, s.Request(t, d, "prepare", 0).(*group.Prepare)))
	default:
		if command := others[d.Cmd]; command != nil {
			s.apply(t, d, state, command, kv.Footprint{})
			break
		}
		request := s.Request(t, d, d.Cmd, 0)
		s.apply(t, d, state, request, request.Footprint())
		if outcome, decided := state.Outcome(request, request.Footprint().All); decided {
			return grouptest.ShowOutcome(outcome)
		}
		return "undecided"
	}
	return s.describe(state)
}

func (s *script) apply(t *testing.T, d *datadriven.TestData, state *group.State, c group.Command, f kv.Footprint) {
	state.Applied.Index++
	e := group.Entry{Stamp: kv.Revision(grouptest.Int(t, d, "stamp", 0)), Command: c}
	if err := state.Apply(&s.store, *kvtest.Send(&e), f); err != nil {
		t.Fatal(err)
	}
}

func (s *script) describe(state *group.State) string {
	var b strings.Builder
	fmt.Fprintf(&b, "[%s] epoch=%d closed=%d resolved=%d", grouptest.ShowKeys(keys.Set{state.Span}), state.Plan.Epoch,
		state.Closed, state.Resolved())
	if state.Compacted != 0 {
		fmt.Fprintf(&b, " compacted=%d", state.Compacted)
	}
	if state.Declined != 0 {
		fmt.Fprintf(&b, " declined=%d", state.Declined)
	}
	if state.Closer.Node != 0 {
		fmt.Fprintf(&b, " closer=%d", state.Closer.Node)
	}
	if state.Frozen() {
		b.WriteString(" frozen")
	}
	for record := range state.PrepareRecords() {
		fmt.Fprintf(&b, "\n  %s on %s: %s", s.Name(record.Request), grouptest.ShowKeys(record.Keys),
			grouptest.ShowOutcome(record.Outcome))
		if slices.Contains(state.Orphans(), record) {
			b.WriteString(", orphaned")
		}
	}
	return b.String() + "\n"
}

func (s *script) data() string {
	var b strings.Builder
	for _, r := range s.store.Records(keys.Users, 1<<40) {
		key := grouptest.ShowKeys(keys.Set{keys.Point(r.Key)})
		fmt.Fprintf(&b, "%s=%s at %d, version %d\n", key, r.Value, r.Modified, r.Version)
	}
	return b.String()
}
