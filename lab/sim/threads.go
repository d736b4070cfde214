package sim

import (
	"math/rand/v2"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// threading is how a cluster's nodes spread their replicas over threads. A seed has too little load to make them, so
// they do it in all or some of their iterations.
type threading struct {
	threads int
	always  bool
	dice    *world // apart from the world's, so that they change no seed's scenario
}

func drawThreading(seed uint64) threading {
	dice := &world{Rand: rand.New(rand.NewPCG(seed, 125))}
	return threading{threads: 1 + dice.IntN(4), always: dice.chance(0.7), dice: dice}
}

// spread sets the threads of one iteration.
func (p *process) spread() {
	threads := 1
	if t := p.threading; t.threads > 1 && (t.always || t.dice.chance(0.5)) {
		threads = t.threads
	}
	p.host.SetThreads(threads)
}

// Fork implements host.Env. The tasks run one at a time, in an order that the seed chooses.
func (p *process) Fork(_, tasks int, run func(task int)) {
	p.forked = true
	runUnordered(p.threading.dice.Perm(tasks), run)
	p.forked = false
}

// submitSoon submits a client's transaction as package loop does.
func (p *process) submitSoon(t *kv.Txn, waited time.Duration, done func(kv.Result, error)) {
	p.host.SubmitSoon(1, func() {
		p.host.SubmitLate(nil, t, waited, func(result kv.Result, err error) {
			if p.forked { // a refusal comes at once
				p.observing.Lock()
				defer p.observing.Unlock()
			}
			done(result, err)
		})
	})
}

// onLoop fails if a task of a forked step has reached the world outside its host.
func (p *process) onLoop() {
	if p.forked {
		p.fail(Crashed, "node %d used its Env in a forked step", p.id)
	}
}
