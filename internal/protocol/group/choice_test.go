package group_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A mender has two groups, which are split at m. The keys a, b, y and z start at 10.
type mender struct {
	*sharer
	halves []*group.State
}

func newMender(t *testing.T) *mender {
	m := &mender{sharer: &sharer{TB: t, state: group.New(plan.FirstGroup, keys.Users, plan.Quorum, 1)}}
	m.write(bounded(putTo(keys.User("a"), 10), putTo(keys.User("b"), 10), putTo(keys.User("y"), 10), putTo(keys.User("z"), 10)))
	return m
}

// withhold takes words such as a=1, which is a put, a-3, an add that must leave 0 or more, and a?, a comparison. The others say what else is so.
func (m *mender) withhold(text string) {
	w := group.Withheld{Request: m.ticket().RequestID, Revision: m.state.Closed + kv.Revision(m.requests), Txn: new(kv.Txn), Whole: true}
	var compared keys.Set
	for word := range strings.FieldsSeq(text) {
		switch key := keys.User(word[:1]); {
		case word == "partial", word == "stored":
			w.Whole, w.Stored = word != "partial", word == "stored"
		case word == "mallory":
			w.User = word
		case word[1] == '?':
			compared = compared.Add(keys.Point(key))
		case word[1] == '=':
			w.Txn.Then = append(w.Txn.Then, putTo(key, word[2:]))
		default:
			w.Txn.Then = append(w.Txn.Then, addTo(key, word[1:]+" min 0"))
		}
	}
	w.Txn.AddSums()
	w.Reach = keys.NewSet(slices.Concat(w.Writes(), compared)...)
	m.state.Withhold(w.Writes(), w)
	m.state.Entangle([]group.Reader{{Request: w.Request, Revision: w.Revision, Keys: compared}}, nil)
}

func (m *mender) accept(accept group.Accept) {
	accept.Request = m.ticket().RequestID
	for _, half := range m.halves {
		m.replay(half, *kvtest.Send(&group.Entry{Stamp: half.Closed + 1000, Command: &accept}))
	}
}

// choose sees only so many of the groups.
func (m *mender) choose(asked keys.Set, seen int) []group.Accept {
	var outlines []*group.Outline
	for _, half := range m.halves[:seen] {
		outlines = append(outlines, kvtest.Send(half.Outline(&m.store, 0)))
	}
	makes, serves, _ := group.Choose(outlines, asked, func(user string, _ keys.Set) bool { return user != "mallory" })
	return append(makes, serves...)
}

// String marks the keys that are in doubt.
func (m *mender) String() (text string) {
	for _, name := range []string{"a", "b", "y", "z"} {
		r, _, _ := m.store.Get(keys.User(name), math.MaxInt64)
		text += fmt.Sprintf(" %s=%s", name, r.Value)
		if key := (keys.Set{keys.Point(r.Key)}); m.halves[0].InDoubt(key) || m.halves[1].InDoubt(key) {
			text += "?"
		}
	}
	return text[1:]
}

func TestAWithheldTransactionIsMadeWholeOrLeftWhole(t *testing.T) {
	only := func(name string) keys.Set { return keys.Set{keys.Point(keys.User(name))} }
	for name, c := range map[string]struct {
		withheld, want   string
		asked, givenUp   keys.Set
		unseen, cutShort bool
		older            []int // the halves whose states version 15 has stored
	}{
		"before a partial one":  {withheld: "a=7 b=13; a=6 partial", want: "a=7? b=13 y=10 z=10"},
		"after a partial one":   {withheld: "a=6 partial; a=7 z=13", want: "a=7? b=10 y=10 z=13"},
		"with a failing add":    {withheld: "a=1 z-11", want: "a=10? b=10 y=10 z=10?"},
		"after one that's left": {withheld: "a=1 z-11; a=2 y=2; y=3 b=3", want: "a=10? b=10? y=10? z=10?"},
		"adds commute":          {withheld: "a-11 y=1; a-4 z=1; a-7; a-6", want: "a=0? b=10 y=10? z=1"},
		"an add after a put":    {withheld: "a=3; a-4 z=1; a-3 y=1", want: "a=0? b=10 y=1 z=10?"},
		"an add frees a place":  {withheld: "a+5 z-11; a-12 y=1", want: "a=10? b=10 y=10? z=10?"},
		"by a former user":      {withheld: "a=1 z=1 mallory; b=2", want: "a=10? b=2 y=10 z=10?"},
		"under a stored one":    {withheld: "z=1; y=2 a-11; y=10 z=10 stored", want: "a=10? b=10 y=10? z=10?"},
		"one key is named":      {withheld: "z=1 y=1; a=2 z=2; z=3; b=4", asked: only("a"), want: "a=2 b=10? y=1? z=2?"},
		"a stored one follows":  {withheld: "a=1 z=1; z=10 stored", asked: only("a"), want: "a=1 b=10 y=10 z=10?"},
		"a part is given up":    {withheld: "a=1 z=1; b=2 y=2", givenUp: only("z"), want: "a=10? b=2 y=2 z=10"},
		"it compared one left":  {withheld: "a=1 mallory; a? z=1; z? b=1; y=1", want: "a=10? b=10? y=1 z=10?"},
		"it compared before":    {withheld: "a? z=1; a=1 mallory", want: "a=10? b=10 y=10 z=1"},
		"it compared unnamed":   {withheld: "a=1; a? z=1; b=1", asked: only("z"), want: "a=1? b=10? y=10 z=1"},
		"it compared given up":  {withheld: "a? y=1; a=1; a? z=1", givenUp: only("a"), want: "a=10 b=10 y=1 z=10?"},
		"a group is down":       {withheld: "a=1 z=1; b=2", unseen: true, want: "a=10? b=2 y=10 z=10?"},
		"one key, in two runs":  {withheld: "a=1 z=1; y=1", asked: only("a"), cutShort: true, want: "a=1 b=10 y=10? z=1?"},
		"in two runs":           {withheld: "a-1 z-1; a-11 y=1", cutShort: true, want: "a=9? b=10 y=10? z=9"},
		"of an older release":   {withheld: "a=7 z=13", older: []int{0, 1}, asked: only("a"), want: "a=7 b=10 y=10 z=13?"},
		"older, with a bad add": {withheld: "a=7 z-11", older: []int{0, 1}, want: "a=10? b=10 y=10 z=10?"},
		"older, and given up":   {withheld: "a=7 z=13", older: []int{0, 1}, givenUp: only("z"), want: "a=10? b=10 y=10 z=10"},
		"older in this group":   {withheld: "a=7 z=13", older: []int{0}, asked: only("a"), want: "a=7 b=10 y=10 z=13?"},
		"older in the other":    {withheld: "a=7 z=13", older: []int{1}, asked: only("a"), want: "a=7 b=10 y=10 z=13?"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMender(t)
			for text := range strings.SplitSeq(c.withheld, ";") {
				m.withhold(text)
			}
			m.halves = []*group.State{m.state, kvtest.Send(m.state.Split(&group.Split{Key: keys.User("m"), Right: 9}, 0))}
			for _, i := range c.older {
				withheld := m.halves[i].Doubt.Withheld
				for j, w := range withheld {
					withheld[j] = *kvtest.Send(&group.Withheld{Revision: w.Revision, Txn: w.Txn, Whole: w.Whole})
				}
			}
			asked, seen := c.asked, 2
			if asked == nil {
				asked = keys.Set{keys.Users}
			}
			if c.unseen {
				seen = 1
			}
			if c.givenUp != nil {
				m.accept(group.Accept{Keys: c.givenUp})
			}
			if c.cutShort {
				m.accept(m.choose(asked, seen)[0])
			}
			for _, accept := range m.choose(asked, seen) {
				m.accept(accept)
			}
			if m.String() != c.want {
				t.Errorf("the keys are %v, want %s", m, c.want)
			}
		})
	}
}

func TestALockKeepsItsUserForARecovery(t *testing.T) {
	s := newSharer(t, 1)
	p := &group.Prepare{Ticket: s.ticket(), Txn: bounded(putTo(hotKeys[0], 2)), User: "ann"}
	prepared, _ := s.apply(p)
	s.state = kvtest.Send(s.state)
	s.inDoubt(p.ID(), prepared, prepared.Revision)
	if w := s.state.Doubt.Withheld; len(w) != 1 || w[0].User != "ann" || w[0].Request != p.ID() {
		t.Errorf("the group withholds %+v", w)
	}
}

func TestOnlyAContestedWriteThatMeetsAnotherLeadersComparisonIsARival(t *testing.T) {
	x, y := keys.User("x"), keys.User("y")
	ifX := func(key string) *kv.Txn {
		return &kv.Txn{If: []kv.Compare{{Span: keys.Point(x), Target: kv.TargetVersion}}, Then: []kv.Op{putTo(key, 1)}}
	}
	put := func(key string) *kv.Txn { return &kv.Txn{Then: []kv.Op{putTo(key, 1)}} }
	for name, c := range map[string]struct {
		contested, other *kv.Txn
		term             uint64
		rivals           int
	}{
		"it compares what the other writes": {ifX(y), put(x), 2, 1},
		"it writes what the other compares": {put(x), ifX(y), 2, 1},
		"both only write":                   {put(x), put(x), 2, 0},
		"both only compare":                 {ifX(y), ifX(y), 2, 0},
		"one leader has logged both":        {ifX(x), ifX(x), 1, 0},
	} {
		all := []group.Logged{
			{Request: group.RequestID{Seq: 1}, Entry: group.Position{Term: 1}, Txn: c.contested, Contested: true},
			{Request: group.RequestID{Seq: 2}, Entry: group.Position{Term: c.term}, Txn: c.other},
		}
		if rivals := group.Rivals(all); len(rivals) != c.rivals {
			t.Errorf("%s: the rivals are %v", name, rivals)
		}
	}
}
