package closing_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/closing"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// grants has a ceiling for each of two sessions and three sets of voters, which go by their last nodes. Counting a
// doubtful boot raises it.
type grants struct {
	ceilings [2][3]kv.Revision
	asked    int
}

func (g *grants) Ceiling(session plan.Session, voters plan.Nodes, counted ...uint32) kv.Revision {
	g.asked++
	return g.ceilings[session%2][voters[len(voters)-1]%3] + kv.Revision(len(counted))*clock.Revisions(40*time.Millisecond)
}

func anyPromise(rng *rand.Rand) closing.Promise {
	terms := &closing.Terms{Session: plan.Session(1 + rng.IntN(2)), Audience: plan.Nodes{follower}}
	terms.Counted = make([]uint32, rng.IntN(2))
	for range 1 + rng.IntN(2) {
		terms.Quorums = append(terms.Quorums, plan.Nodes{1, 2, plan.NodeID(3 + rng.IntN(3))})
	}
	ahead := time.Duration(rng.IntN(150)) * time.Millisecond
	return closing.Promise{Last: group.Position{Term: 1, Index: 1}, Running: true, Ahead: ahead, Terms: terms}
}

func TestEachGroupIsClosedUpToItsOwnCeilingAndNoFurther(t *testing.T) {
	for seed := range uint64(100) {
		l, rng, g := newLink(), rand.New(rand.NewPCG(seed, 2)), new(grants)
		publisher, promises := closing.NewPublisher(&l.clock, g, 1), make(map[plan.GroupID]closing.Promise)
		told := make(map[plan.GroupID]wire.Closing)
		for range 400 {
			l.advance(time.Duration(rng.IntN(20)) * time.Millisecond)
			g.ceilings[rng.IntN(2)][rng.IntN(3)] = l.clock.Reading() + clock.Revisions(300*time.Millisecond)
			if id := plan.GroupID(rng.IntN(60)); id < 12 {
				promises[id] = anyPromise(rng)
				publisher.Promise(id, promises[id])
			}
			publisher.Advance(0)
			m := publisher.For(follower)
			for _, c := range m.Changed {
				told[c.Group] = c
			}
			for id, promise := range promises {
				want := min(l.clock.Reading()+clock.Revisions(promise.Ahead), promise.Terms.Ceiling(g))
				got := told[id].Fixed
				if told[id].Running {
					got = m.Base + clock.Revisions(told[id].Ahead)
				}
				if got != want {
					t.Fatalf("seed %d: group %d is closed to %d, want %d", seed, id, got, want)
				}
			}
		}
	}
}

func TestAReviewOfCeilingsDoesNotLookAtEachGroup(t *testing.T) {
	l, rng, g := newLink(), rand.New(rand.NewPCG(1, 2)), new(grants)
	far := [3]kv.Revision{clock.MaxReading, clock.MaxReading, clock.MaxReading}
	g.ceilings = [2][3]kv.Revision{far, far}
	publisher := closing.NewPublisher(&l.clock, g, 1)
	for id := range plan.GroupID(5000) {
		publisher.Promise(id, anyPromise(rng))
	}
	publisher.Advance(0)
	g.asked = 0
	l.advance(100 * time.Millisecond)
	if publisher.Advance(0); g.asked > 100 {
		t.Errorf("it asked for %d ceilings", g.asked)
	}
}
