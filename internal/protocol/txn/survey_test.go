package txn

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

var (
	left, right = keys.Span{Start: "a", End: "m"}, keys.Span{Start: "m", End: "x"}
	request     = group.RequestID{Node: 1, Boot: 1, Seq: 7}

	noRecordYet = &group.Outcome{}
	prepared    = &group.Outcome{Status: group.Prepared, Revision: 130}
	refused     = &group.Outcome{Status: group.Refused}
)

const floor = 100

func points(names ...string) (set keys.Set) {
	for _, name := range names {
		set = append(set, keys.Point(name))
	}
	return set
}

func seen(span keys.Span, status group.Status, locks ...wire.Lock) part {
	return part{span, &wire.Reply{Outcome: group.Outcome{Status: status}, Closed: floor, Locks: locks}}
}

func still(span keys.Span, locks ...wire.Lock) part { return seen(span, group.Done, locks...) }
func moved(span keys.Span, locks ...wire.Lock) part { return seen(span, group.Refused, locks...) }

func lock(key string, revision kv.Revision, everywhere ...string) wire.Lock {
	on := points(key)
	return wire.Lock{Request: request, Revision: revision, Keys: on, Writes: on, Everywhere: points(everywhere...)}
}

// A script is what the groups say in a round, and what the status query of the transaction's other keys does.
type script struct {
	got  parts
	vote *group.Outcome
}

// A surveyCase must end with its last round and no sooner, and then read key c at the revision given.
type surveyCase struct {
	rounds []script
	at     kv.Revision
}

func surveyCases() map[string]surveyCase {
	outside := lock("c", 90, "c", "z")
	near, far := lock("c", 90, "c", "p"), lock("p", 120, "c", "p")
	crowded := part{right, &wire.Reply{Outcome: group.Outcome{Status: group.Done}}}
	resolved := moved(right)
	resolved.reply.Commits = []wire.Commit{{Request: request, Revision: 125}}

	return map[string]surveyCase{
		"two groups need a second round": {at: floor, rounds: []script{
			{got: parts{still(left), still(right)}},
			{got: parts{still(left), still(right)}},
		}},
		"one group may move if the others stand still on both sides of it": {at: floor, rounds: []script{
			{got: parts{still(left), still(right)}},
			{got: parts{still(left), moved(right)}},
			{got: parts{still(left), moved(right)}},
		}},
		"two groups may not": {at: floor, rounds: []script{
			{got: parts{still(left), still(right)}},
			{got: parts{moved(left), moved(right)}},
			{got: parts{still(left), moved(right)}},
			{got: parts{moved(left), still(right)}},
			{got: parts{still(left), still(right)}},
		}},
		"a transaction that is short of a vote is left out": {at: 89, rounds: []script{
			{got: parts{moved(left, outside), still(right)}},
			{got: parts{still(left, outside), still(right)}, vote: noRecordYet},
		}},
		"and so is one that was refused": {at: 89, rounds: []script{
			{got: parts{moved(left, outside), still(right)}},
			{got: parts{still(left, outside), still(right)}, vote: refused},
		}},
		"one that has just been found to commit may have done so after the instant": {at: 130, rounds: []script{
			{got: parts{moved(left, outside), still(right)}},
			{got: parts{still(left, outside), still(right)}, vote: prepared},
			{got: parts{still(left, outside), still(right)}},
		}},
		"a canvass with no answer shows nothing": {at: 89, rounds: []script{
			{got: parts{moved(left, outside), still(right)}},
			{got: parts{still(left, outside), still(right)}},
			{got: parts{still(left, outside), still(right)}, vote: noRecordYet},
		}},
		"a new lock must be canvassed": {at: 89, rounds: []script{
			{got: parts{still(left), still(right)}},
			{got: parts{still(left, outside), still(right)}},
			{got: parts{still(left, outside), still(right)}, vote: noRecordYet},
		}},
		"locks on all its keys show that it committed": {at: 120, rounds: []script{
			{got: parts{moved(left, near), moved(right, far)}},
			{got: parts{still(left, near), still(right, far)}},
		}},
		"so does a group that has resolved it": {at: 125, rounds: []script{
			{got: parts{moved(left, near), resolved}},
			{got: parts{still(left, near), still(right)}},
		}},
		"a lone group need not stand still": {at: 89, rounds: []script{
			{got: parts{moved(left, outside)}},
			{got: parts{moved(left, outside)}, vote: noRecordYet},
		}},
		"locks that were not listed are in the way": {at: floor, rounds: []script{
			{got: parts{still(left), still(right)}},
			{got: parts{still(left), crowded}},
			{got: parts{still(left), still(right)}},
		}},
	}
}

func TestSurvey(t *testing.T) {
	for name, test := range surveyCases() {
		t.Run(name, func(t *testing.T) {
			s := newSurvey()
			var found *finding
			for i, played := range test.rounds {
				r := s.begin()
				if played.vote != nil {
					statusQuery(s, r, played.vote)
				}
				found = answer(s, r, played.got...)
				if (found != nil) != (i == len(test.rounds)-1) {
					t.Fatalf("round %d: found %v", i+1, found)
				}
			}
			pieces := s.pieces(found.state[0].part, found.round)
			i := slices.IndexFunc(pieces, func(p wire.Piece) bool { return p.Span.Contains("c") })
			if pieces[i].At != test.at || pieces[0].At != floor || pieces[len(pieces)-1].Span.End != left.End {
				t.Errorf("got %v, want c at %d and the rest at the floor", pieces, test.at)
			}
		})
	}
}

func newSurvey() *survey {
	return &survey{all: keys.Set{{Start: "a", End: "x"}}, kept: knobs.Default().KeptRounds}
}

func answer(s *survey, r *round, got ...part) *finding {
	for _, p := range got {
		s.see(r, p)
	}
	s.end(r)
	return s.find()
}

func statusQuery(s *survey, r *round, record *group.Outcome) {
	x := s.byRequest[request]
	s.hear(r, x, x.unheard, part{reply: &wire.Reply{Outcome: *record}})
}

func TestARoundShowsNothingOfWhatWasSeenAfterItBegan(t *testing.T) {
	s := newSurvey()
	answer(s, s.begin(), still(left), still(right))
	second, third := s.begin(), s.begin()
	if answer(s, second, moved(left), moved(right)) != nil || answer(s, third, moved(left), moved(right)) != nil {
		t.Fatal("both groups had changed")
	}
	if answer(s, s.begin(), still(left), still(right)) == nil {
		t.Error("nothing had changed since before the round began")
	}
}

func TestALaterCanvassMakesARoundGood(t *testing.T) {
	outside := lock("c", 90, "c", "z")
	s := newSurvey()
	answer(s, s.begin(), moved(left, outside), still(right))
	second, third, fourth := s.begin(), s.begin(), s.begin()
	if answer(s, third, still(left, outside), still(right)) != nil {
		t.Fatal("the lock had not been canvassed")
	}
	statusQuery(s, second, noRecordYet)
	if s.find() != nil {
		t.Fatal("that canvass may have been answered before the round began")
	}
	statusQuery(s, fourth, noRecordYet)
	if s.find() == nil {
		t.Error("the vote was lacking after the round began")
	}
}

func TestACommitThatARoundTookForGrantedIsAChange(t *testing.T) {
	outside := lock("c", 90, "c", "z")
	s := newSurvey()
	answer(s, s.begin(), moved(left, outside), still(right))
	second := s.begin()
	answer(s, second, still(left, outside), moved(right))
	statusQuery(s, second, prepared)
	if answer(s, s.begin(), still(left), moved(right)) != nil {
		t.Error("the transaction may have committed after the right group was seen")
	}
}
