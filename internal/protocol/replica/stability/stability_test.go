package stability

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// known is a leader's knowledge. A reader is excused under some plans and not others, since it is each plan's own
// replicas that must have ended its session.
type known struct {
	Tally
	excused map[*plan.Plan]plan.Nodes
}

func (k *known) Acknowledged(id plan.NodeID) uint64 { return k.Of(id) }

func (k *known) Excused(r plan.Reader, p *plan.Plan) bool { return k.excused[p].Has(r.Node) }

const nodes, entries = 5, 12

func someNodes(random *rand.Rand, oneIn int) (some plan.Nodes) {
	for id := range plan.NodeID(nodes) {
		if random.IntN(oneIn) == 0 {
			some = some.With(id + 1)
		}
	}
	return some
}

func (k *known) somePlan(random *rand.Rand) *plan.Plan {
	p := &plan.Plan{Voters: someNodes(random, 2).With(1)}
	for _, id := range someNodes(random, 3) {
		p.Readers = append(p.Readers, plan.Reader{Node: id})
	}
	k.excused[p] = someNodes(random, 4)
	return p
}

func someKnowledge(random *rand.Rand) *known {
	k := &known{excused: make(map[*plan.Plan]plan.Nodes)}
	for range 3 * nodes {
		k.Add(plan.NodeID(1+random.IntN(nodes)), random.Uint64N(entries+1))
	}
	return k
}

// The package comment is restated here one entry at a time, with no shortcuts.
func TestAdvanceIsTheRuleOfThePackageComment(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 20_000 {
		k := someKnowledge(random)
		before := []*plan.Plan{1: k.somePlan(random)} // the plan in force before each entry
		var changes []Change
		for index := uint64(1); index <= entries; index++ {
			if before = append(before, before[index]); random.IntN(5) == 0 {
				before[index+1] = k.somePlan(random)
				changes = append(changes, Change{index, before[index+1]})
			}
		}
		committed := random.Uint64N(entries + 1)
		stable := random.Uint64N(committed + 1)
		want := stable
		for ; want < committed; want++ {
			p := before[want+1]
			lacks := func(r plan.Reader) bool { return k.Of(r.Node) <= want && !k.Excused(r, p) }
			if slices.ContainsFunc(p.Readers, lacks) {
				break
			}
		}
		if got := Advance(stable, committed, before[1], changes, k); got != want {
			t.Fatalf("round %d: from %d, with %d committed, it found %d stable and not %d", round, stable, committed, got, want)
		}
	}
}

func TestATallyNeedsAMajorityAndEveryReader(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for round := range 20_000 {
		k := someKnowledge(random)
		p := k.somePlan(random)
		var want uint64
		for index := range uint64(entries + 1) {
			lacks := func(id plan.NodeID) bool { return k.Of(id) < index }
			holders := slices.DeleteFunc(slices.Clone(p.Voters), lacks)
			if 2*len(holders) > len(p.Voters) && !slices.ContainsFunc(p.ReaderNodes(), lacks) {
				want = index
			}
		}
		if got := k.Held(p); got != want {
			t.Fatalf("round %d: %v hold %d under %+v, not %d", round, k.acks, want, p, got)
		}
		if p.Outgoing = p.Voters; k.Held(p) != 0 {
			t.Fatal("it drew a conclusion while the voters were changing")
		}
	}
}

func TestALateAcknowledgementTakesNothingBack(t *testing.T) {
	var tally Tally
	tally.Add(2, 9)
	if tally.Add(2, 4); tally.Of(2) != 9 {
		t.Errorf("node 2 is taken to hold %d", tally.Of(2))
	}
}
