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

// A history is the logs of a few groups, whose leaders keep their promises and no more than that.
type history struct {
	*link
	rng    *rand.Rand
	acks   []*wire.Closings
	stamps [3][]kv.Revision // of each group's entries
	floors [3]kv.Revision   // what each group's stamps must pass, besides any promise that is running
	ahead  [3]time.Duration // of that promise; zero if there is none
}

func (h *history) stop(g int) {
	if h.ahead[g] > 0 {
		h.floors[g] = max(h.floors[g], h.clock.Reading()+clock.Revisions(h.ahead[g]))
	}
	h.ahead[g] = 0
}

func (h *history) write(g int, audience plan.Nodes) {
	h.stop(g)
	h.floors[g]++
	h.stamps[g], h.ahead[g] = append(h.stamps[g], h.floors[g]), time.Duration(1+h.rng.IntN(2))*40*time.Millisecond
	last := group.Position{Term: 1, Index: uint64(len(h.stamps[g]))}
	h.promise(plan.GroupID(g), closing.Promise{Last: last, Running: true, Ahead: h.ahead[g]}, closing.Terms{Audience: audience})
}

// recentOf picks one of the last few, and now and then any.
func recentOf(rng *rand.Rand, n int) int {
	if rng.IntN(20) == 0 {
		return rng.IntN(n)
	}
	return n - 1 - rng.IntN(min(n, 3))
}

func (h *history) step() {
	switch g, n := h.rng.IntN(len(h.stamps)), h.rng.IntN(100); {
	case n < 15:
		h.write(g, plan.Nodes{follower})
	case n < 18:
		h.write(g, plan.Nodes{3})
	case n < 21:
		h.stop(g)
		h.publisher.Promise(plan.GroupID(g), closing.Promise{})
	case n < 22:
		h.restart(follower)
	case n < 23:
		for g := range h.stamps {
			h.stop(g)
		}
		h.restart(leader)
	case n < 25:
		h.advance(4 * time.Second)
	case n < 40:
		h.advance(time.Duration(h.rng.IntN(60)) * time.Millisecond)
	case n < 46:
		h.ceiling = h.clock.Reading() + clock.Revisions(200*time.Millisecond)
	case n < 65:
		h.send()
	case n < 85 && len(h.sent) > 0:
		h.table.Receive(leader, &h.sent[recentOf(h.rng, len(h.sent))])
	default:
		h.acks = append(h.acks, h.acknowledgement())
		h.publisher.Acknowledged(follower, h.acks[recentOf(h.rng, len(h.acks))])
	}
}

// Messages are lost, repeated and reordered, and either node restarts. No closing is ever false, or above the ceiling,
// and once the link works the table catches up.
func TestClosingsAreTrueOnAnyLink(t *testing.T) {
	for seed := range uint64(1000) {
		h := &history{link: newLink(), rng: rand.New(rand.NewPCG(seed, 1))}
		h.ceiling = h.clock.Reading()
		for step := range 300 {
			h.step()
			for g, stamps := range h.stamps {
				for end := max(len(stamps)-4, 0); end <= len(stamps); end++ {
					closed := h.table.Best(plan.GroupID(g), logUpTo(end)).Revision
					if closed > h.ceiling || end < len(stamps) && closed >= stamps[end] {
						t.Fatalf("seed %d, step %d: group %d is closed to %d after entry %d of %v, with a ceiling of %d",
							seed, step, g, closed, end, stamps, h.ceiling)
					}
				}
			}
		}
		h.ceiling = clock.MaxReading
		h.write(0, plan.Nodes{follower})
		for range 3 {
			h.advance(100 * time.Millisecond)
			h.table.Receive(leader, h.send())
			h.publisher.Acknowledged(follower, h.acknowledgement())
		}
		if closed := h.table.Best(0, logUpTo(len(h.stamps[0]))).Revision; closed < h.clock.Reading() {
			t.Fatalf("seed %d: the table is still %v behind", seed, h.clock.Age(closed))
		}
	}
}
