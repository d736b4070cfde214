package group_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A cordoner takes one group's cordons through their steps.
type cordoner struct {
	t     *testing.T
	state *group.State
	store *mvcc.Store
}

func newCordoner(t *testing.T) cordoner {
	store, err := mvcc.Open("store", mvcc.Options{FS: vfs.NewMem(), Small: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	return cordoner{t, group.New(plan.FirstGroup, keys.Users, plan.Quorum, 1), store}
}

func (c cordoner) cordon(prefix string) group.Cordon {
	return group.Cordon{ID: group.CordonID{Began: c.state.Closed + 1}, Keys: keys.Set{keys.Prefix(keys.User(prefix))}}
}

// take returns the answer to the last of some steps.
func (c cordoner) take(cordon group.Cordon, actions ...group.Action) (votes group.Votes, failure kv.Failure) {
	for _, action := range actions {
		step := &group.CordonStep{Action: action, Keys: cordon.Keys, Cordon: cordon}
		if err := c.state.Apply(c.store, group.Entry{Stamp: c.state.Closed + 2, Command: step}, step.Footprint()); err != nil {
			c.t.Fatal(err)
		}
		var outcome group.Outcome
		outcome, failure = step.Answer(c.state)
		votes = group.VotesIn(outcome)
	}
	return votes, failure
}

func TestAGroupForgetsOldCordonsAndRaisesNoneOfThemAgain(t *testing.T) {
	c := newCordoner(t)
	first := c.cordon("first")
	c.take(first, group.Raise, group.VoteFull, group.Open)
	for range 200 {
		c.take(c.cordon(strings.Repeat("long", 250)), group.Raise, group.VoteFull, group.Open)
	}
	if bytes := len(codec.Marshal(c.state)); bytes > 70<<10 {
		t.Errorf("the state has grown to %d bytes", bytes)
	}
	if _, failure := c.take(first, group.Raise); failure != kv.CordonEnded {
		t.Errorf("a forgotten cordon is raised with %v", failure.Err())
	}
	forgotten, _ := c.take(first, group.VoteVoid)
	full, _ := c.take(c.cordon("full"), group.Raise, group.VoteFull)
	if end, torn := (forgotten | full).Tally(); end != group.OpenInDoubt || !torn {
		t.Errorf("beside a part that may have been opened or wiped, the end is %v, and torn is %v", end, torn)
	}
}

// Each of these follows a recovery that has lost a part's vote.
func TestATornCordonIsSaidToBe(t *testing.T) {
	c := newCordoner(t)
	opened, _ := c.take(c.cordon("opened"), group.Raise, group.VoteFull, group.Open)
	wiped, _ := c.take(c.cordon("wiped"), group.Raise, group.VoteFull, group.Wipe, group.Open)
	if opened.Contradict(group.Open) || !wiped.Contradict(group.Open) || !opened.Contradict(group.Wipe) {
		t.Errorf("the endings %b and %b are misjudged", opened, wiped)
	}

	spoiled := c.cordon("spoiled")
	c.take(spoiled, group.Raise)
	c.state.Cordons.Spoil()
	void, _ := c.take(spoiled, group.VoteFull)
	if end, torn := (void | opened).Tally(); end != group.Open || !torn {
		t.Errorf("with one part open and one void, the end is %v, and torn is %v", end, torn)
	}
	if ending, _ := c.take(spoiled, group.Open); !ending.Contradict(group.Open) || !c.state.InDoubt(spoiled.Keys) {
		t.Errorf("a void part has been opened as %b, with %v in doubt", ending, c.state.Doubt.Keys)
	}
}
