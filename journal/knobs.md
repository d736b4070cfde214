# Seeds that draw their own bounds

**Summary.** Tens of thousands of simulated runs missed a bug that needed a full window of 256 requests, because
simulated clusters never reach production's limits. We could use package variables, a second build, larger simulations,
or one struct of limits in each node's configuration. We chose the struct, and many runs now shrink limits and timeouts
and refuse requests at random, as FoundationDB's do. That alone caught the bug in 0 of 1,500 runs; with a fault aimed at
commits, 3 of 1,000 caught it. Four checks that had been weakened were also restored, and two of them showed defects.

## The problem

A transaction was [applied in part](aborts.md) when the router's window of 256 was full. Tens of thousands of seeds had passed,
because none has more than 24 groups. The same goes for every bound that is sized for production.

## How the values get there

| option | trouble |
| --- | --- |
| Package variables, set by the seed | Seeds run side by side in one process |
| A second build with small constants | One set of values for all seeds, and timed seeds could not keep production's |
| Larger seeds | A script with 4,000 groups takes 6 s, and a seed half a second |
| **One struct in the host's `Config`** | A load from memory in place of a constant |

Only the last was built. Package `knobs` has the values of production, and `lab/sim/knobs.go` what a seed may draw instead.
Nothing that safety rests on is a knob, so any wrong answer under any draw is a bug.

- **Refusals need no code in the server.** In a share of a node's turns the simulation gives it an intake of length zero, so
  the refusal comes from the code that would give it under overload. It also reaches requests that cross no network.
- **No check was relaxed.** Timed seeds keep production's values throughout. The others get them back when the faults end, since a
  request with a timeout of one second may fail in a healthy cluster.
- **Each seed shrinks only some**: none, or about 15, 30 or 60% of them. The bounds that refuse work are drawn less often.

## Does it find the bug?

`go run ./lab/sim/plant abort-on-busy` puts it back. I expected a window of 2 and random refusals to be enough.

| simulation | seeds that caught it |
| --- | --- |
| Small bounds and refusals | 0 of 1,500 |
| A fault that loses 70% of replies to wide writes while groups split at random | 0 of 2,000 |
| The witness also fails any abort of a transaction that has every vote, whether or not somebody has applied it | 0 of 1,000 |
| The fault splits the very keys that are being written | 0 of 1,500 |
| The same, with that fault, a window of 2 and refusals forced on every untimed seed | 1 of 200 |
| **The fault picks a coordinator with no replica of the keys, and has nodes refuse just as it sends again** | 3 of 1,000. A few commits later the first was seed 860 |

Most coordinators in a small cluster have a replica of their own, whose replies cannot be lost, and steady refusals end a
transaction before all its groups have voted. So small bounds make the code reachable, but a bug that needs four things at
once still needs a fault that brings them together. That fault (`lab/sim/commits.go`) was written with this bug in mind, which
says little about the next one. The small values have found no new bug so far: not in some 5,000 seeds, nor in 1,500 more that shrank
half or nine tenths of them under a heavier mix of transactions.

## The checks that had been weakened

**Two replicas in one site.** These layouts were taken out of timed seeds because a site with two of four voters was lost, and no
promise covers a lost majority. But the policy was to survive a site, and the store had accepted a goal that did not. With such
layouts made common, 7 of 268 timed seeds failed: three lost their majority with a site, and four could not merge a group whose
extra voter had no counterpart in its neighbour. Where a policy needs three sites, the rule for changes of voters now gives no site
a second vote (`TestASiteIsNotGivenTwoOfFourVotes`). Timed seeds add a second replica to a site on purpose, and those among the first 3,000 passed.

**"Future" for a revision that had been acknowledged.** The simulation excused it. A node gave that answer after 400 ms without
hearing of the revision, or a little longer if a peer had just fallen silent. That had been patched twice, and silence can never prove it: the only
nodes that know may be down. Serving every revision up to the clock was considered, but etcd's clients expect the next revision to be refused,
and a clock that has jumped elsewhere would bring the error back. So the node now makes a linearizable read of every group first, one at a time for
all its clients, and says "no leader" if some group is down. Any "future" now fails a seed. `TestARevisionThatOnlyFailedNodesKnowIsNotFuture`
pins it, and the plant `future-by-silence` is caught by a seed.

**Old revisions** were checked for 3 s of a retention of 16. They are now checked for all of it, by the fastest clock. No seed failed, and the plant
`collect-early`, which collects after 12 s, is caught.

**Hot keys** ran one seed. The test now runs four, each judged by its own median. Seeds 1 to 20 of all five scripts passed, with no change to the store.
