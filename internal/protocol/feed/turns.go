package feed

import (
	"cmp"
	"slices"
)

// A turns has subscriptions that wait to be examined, in one queue for each party. Parties take turns, and the one that has
// gone longest without a read is asked first. So however many subscriptions one has, it puts about one read ahead of another.
type turns struct {
	queues  []*queue
	byParty map[uint32]*queue
	waiting int
	count   *uint64 // of the turns that have been taken, here or in the source's other queues
}

type queue struct {
	party uint32
	subs  []*subscription
	due   int    // how many of them this poll has yet to reach
	last  uint64 // its last turn
}

func (t *turns) push(sub *subscription) {
	q := t.byParty[sub.party]
	if q == nil {
		if t.byParty == nil {
			t.byParty = make(map[uint32]*queue)
		}
		q = &queue{party: sub.party, last: sub.turn}
		t.byParty[sub.party], t.queues = q, append(t.queues, q)
	}
	q.subs = append(q.subs, sub)
	t.waiting++
}

// serve takes out each subscription that is waiting now, for as long as there is time, and returns how many it has not reached.
// visit may push them again, and reports whether it has started a read.
func (t *turns) serve(hasTime func() bool, visit func(*subscription) (started bool)) (left int) {
	left = t.waiting
	slices.SortStableFunc(t.queues, func(a, b *queue) int { return cmp.Compare(a.last, b.last) })
	round := slices.Clone(t.queues)
	for _, q := range round {
		q.due = len(q.subs)
	}
	for first := true; len(round) > 0; first = false {
		for i, q := range round {
			if !hasTime() {
				if first { // those that can start nothing must not keep the rest from being asked
					t.sendBack(round[:i])
				}
				round = nil
				break
			}
			sub := q.subs[0]
			q.subs[0], q.subs, q.due = nil, q.subs[1:], q.due-1
			t.waiting, left = t.waiting-1, left-1
			if visit(sub) {
				t.sendBack(round[i : i+1])
				sub.turn = q.last
			}
		}
		round = slices.DeleteFunc(round, func(q *queue) bool { return q.due == 0 })
	}
	t.queues = slices.DeleteFunc(t.queues, func(q *queue) bool {
		if len(q.subs) == 0 {
			delete(t.byParty, q.party)
		}
		return len(q.subs) == 0
	})
	return left
}

func (t *turns) sendBack(queues []*queue) {
	for _, q := range queues {
		*t.count++
		q.last = *t.count
	}
}
