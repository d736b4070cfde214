package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func well(NodeID) Condition { return Condition{Site: "a", Alive: true, CaughtUp: true, Session: 1} }

func settled(l Layout) *Plan {
	p := &Plan{Epoch: 1, Replicas: l.Replicas, Voters: l.Voters, Goal: l}
	for _, id := range l.Readers {
		p.Readers = append(p.Readers, Reader{id, 1, 1})
	}
	return p
}

// walk takes steps until there are none, and describes each.
func walk(t *testing.T, p *Plan, leader NodeID, condition func(NodeID) Condition) (*Plan, NodeID, []string) {
	var steps []string
	for step := Next(p, leader, Need{}, condition); step != (Step{}); step = Next(p, leader, Need{}, condition) {
		if len(steps) > 30 {
			t.Fatalf("no end to the steps:\n%s", strings.Join(steps, "\n"))
		}
		if step.Plan == nil {
			leader = step.Handover
			steps = append(steps, fmt.Sprint("hand over to ", leader))
			continue
		}
		next := step.Plan
		strays := slices.ContainsFunc(slices.Concat(next.Voters, next.Outgoing, next.ReaderNodes()), func(id NodeID) bool {
			return !next.Replicas.Has(id) || !p.Replicas.Has(id)
		})
		jumps := !slices.Equal(next.Voters, p.Voters) && !slices.Equal(next.Outgoing, p.Voters)
		if strays || jumps || !next.Votes(leader) || next.Epoch != p.Epoch+1 {
			t.Fatalf("unsafe step from %+v to %+v under leader %d", *p, *next, leader)
		}
		p = next
		steps = append(steps, fmt.Sprintf("voters %v outgoing %v readers %v", p.Voters, p.Outgoing, p.ReaderNodes()))
	}
	return p, leader, steps
}

var five = Nodes{1, 2, 3, 4, 5}

func TestAnOwnerMovesAcrossTheWorld(t *testing.T) {
	p := settled(Layout{Owner, 1, five, Nodes{1, 2, 3}, Nodes{1}, Timing{}, nil})
	p.Goal = Layout{Owner, 5, five, Nodes{2, 4, 5}, Nodes{5}, Timing{}, nil}
	_, _, steps := walk(t, p, 1, well)
	want := []string{
		"voters [2 4 5] outgoing [1 2 3] readers [1 5]",
		"hand over to 5",
		"voters [2 4 5] outgoing [] readers [5]",
	}
	if !slices.Equal(steps, want) {
		t.Errorf("steps:\n%s", strings.Join(steps, "\n"))
	}
}

func TestRowaaDropsAReaderAndTakesItBack(t *testing.T) {
	p, _, _ := walk(t, settled(Layout{Rowaa, 1, five, five, five, Timing{}, nil}), 1, func(id NodeID) Condition {
		if id == 4 {
			return Condition{Site: "a", Dropped: true}
		}
		return well(id)
	})
	if readers := p.ReaderNodes(); !slices.Equal(readers, Nodes{1, 2, 3, 5}) {
		t.Fatalf("readers %v while 4 is down", readers)
	}
	p, leader, _ := walk(t, p, 1, well)
	if reader, _ := p.Reader(4); !p.Reached(leader) || reader.Since != p.Epoch {
		t.Errorf("4 has not come back as a new reader: %+v", *p)
	}
}

func TestAnyLayoutIsReachedFromAnyOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	some := func(among Nodes, always NodeID) Nodes {
		return slices.DeleteFunc(slices.Clone(among), func(id NodeID) bool { return id != always && random.IntN(3) == 0 })
	}
	layout := func() Layout {
		l := Layout{Protocol: Protocols[random.IntN(len(Protocols))], Leader: 1 + NodeID(random.IntN(7))}
		l.Replicas = some(Nodes{1, 2, 3, 4, 5, 6, 7}, l.Leader)
		l.Voters = some(l.Replicas, l.Leader)
		if l.Protocol != Quorum {
			l.Readers = some(l.Replicas, l.Leader)
		}
		return l
	}
	for range 5000 {
		from, to := layout(), layout()
		p := settled(from)
		p.Goal = to
		if end, leader, steps := walk(t, p, from.Leader, well); !end.Reached(leader) {
			t.Fatalf("from %+v to %+v stops short:\n%s", from, to, strings.Join(steps, "\n"))
		}
	}
}

func TestAMoveThatIsOvertakenLeavesNoSiteWithMostOfTheReplicas(t *testing.T) {
	sites := map[NodeID]Site{1: "a", 2: "b", 3: "c", 4: "c", 5: "c"}
	condition := func(id NodeID) Condition {
		return Condition{Site: sites[id], Alive: true, CaughtUp: true, Session: 1}
	}
	p := settled(Layout{Quorum, 1, Nodes{1, 2, 3, 4}, Nodes{1, 2, 3}, nil, Timing{}, nil})
	p.Goal = Layout{Quorum, 1, Nodes{1, 2, 5}, Nodes{1, 2, 5}, nil, Timing{}, nil}
	for !p.Reached(1) {
		p = Next(p, 1, Need{}, condition).Plan
		if len(p.Replicas) > 4 {
			t.Fatalf("the replicas are %v", p.Replicas)
		}
	}
}
