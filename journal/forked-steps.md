# Several threads in a node: forked steps

**The problem.** At the night's full rate every node's one loop was 85 to 98% busy while a fifth of the machine was idle. With one node in each
site, 28% of the night's requests failed. [node-and-shard](node-and-shard.md) lists what tied the replicas to that thread.

**The decision.** A busy node forks the long steps of an iteration, and joins before it does anything else (`shard/step.go`). No thread owns a group.

## Options

| option | result |
| --- | --- |
| Stages: store, codec and I/O on other threads | Not built. They are 35 to 40% of a busy loop, so the gain was put at 1.5 to 1.7 times. |
| Loops that each own some groups, and send the node messages | Not built. Four lone nodes in one process took 140,000 puts a second on 7 cores where one took 49,000, which bounds it. It needs a stream of closings for each loop, a published copy of the node's view, a hand-over before each merge, an arbiter of spans, a checkpoint across loops, and a round trip for whatever ends a right early. Each is a new safety rule. The coordinator would still be one. |
| The same loops under locks, all parked for anything rare | Not built. Heartbeats, closings and ticks all change what replicas read, hundreds of times a second, so it is a fork and join with more ways to be wrong. |
| Fork and join, each thread with its own groups | Not built. Load is uneven, so every step would wait for its slowest share, and for any thread that had no core. |
| **Fork and join, each thread taking the next replica** | Chosen. Replicas shared nothing already, and left what they wanted in outputs. The loop takes tasks too, so a helper that wakes late delays nothing. |

The traps of the earlier design do not arise. There is one set of replicas, so `election.Absent` cannot vote twice, and a checkpoint sees every log.
The wire format is as it was.

## The rules

`spec/step.pml` has six. It is a small model, and checks the order of events; that replicas share no memory is for the race detector.

| rule | planted bug | caught by |
| --- | --- | --- |
| Every output is drained at the join | `step-loses-promise` | seed 1: an entry at a closed revision |
| A read is made before the replica's next call | `step-reads-at-join` | seed 2, by an invariant. Without that, 60 seeds passed: a read at a revision gets the same answer later. |
| A replica stops before a split, a merge or a new plan | `step-reshapes` | seed 1, by an invariant |
| An input is dropped if its sender has restarted meanwhile | `step-trusts-old-boot` | a test of package `host` |
| A replica stops once its promise changes in more than its last entry | none | Nothing: 300 seeds passed without it. The harm needs a leader to close further ahead, serve a read up there and be deposed, all in one step. |
| The loop waits for every task | none | a test of package `loop` checks it |

Some budgets were charged only when an output was drained, so every replica in a step would have taken the same room: a lane's queue, the disk's room for
copies and the rates of bulk writes and retries, and the pacer's turns. They are now charged at once, and can be overdrawn by one request for each thread.

**Finding shared memory.** The simulation runs a step's tasks one after another, in a seeded order. Under the race detector each has a goroutine, and they
take turns by a counter that the detector cannot see. So it treats them as concurrent, and the seed still replays. On the store as it was, with a cache for
one thread, ten seeds gave races in twelve functions. A lock or atomic that both tasks use can still hide a race between them.

## Measurements

**The first two steps, by themselves.** The night alone for 45 s from cold plans, on 32 cores. There was one run of each, with a profile taken for 5 s of it.

| | mean, ms | failed | µs an operation |
| --- | --- | --- | --- |
| 5 nodes, 0.6 of the rate | 112 → 99 | 0 → 0 | 425 → 489 |
| 5 nodes, full rate | 3,044 → 123 | 691,197 → 0 | 284 → 367; the first counts what it refused |
| 15 nodes, full rate, on a host that took much of the CPU | 5,956 → 2,560 | 543,480 → 124,525 | 472 → 437 |

So helpers cost 15% more CPU where one loop would just have done. They began at 50% busy then, and now begin at 70%.

**What is not forked.** In profiles of a lone node's puts on four cores, that was 13% of the process's CPU, and the steps 34%. With seven threads that
bounds the node at about five cores. Starting and continuing transactions was nearly half of the 13%, so the coordinator became a task beside the replicas.
On 15 nodes at night 40% of the loops' work was not forked, so packets' encoding and handlers' ticks were forked too. Neither change was timed by itself.
What remains is the outbox's calls, finding each request's replica, publishing permits, and encoding the log.

**With all of that,** and with permits, the new client port and cheaper writes. Harbourline at a fifth of its length, on 32 cores, one run of each.

| | mean, ms | night, ms | failed | µs an operation |
| --- | --- | --- | --- | --- |
| 15 nodes, built never to fork; its host took ten times as much CPU from it as from the next | 275 | 1,285 | 109,849 | 204 |
| 15 nodes | 30.1 | 99 | 0 | 201 |
| 5 nodes at 1.5 times the rate, with the default 2 GB each, which they filled | 621 | 1,698 | 456,668 | 96 |
| the same, with the memory and cache of three nodes each | 46.1 | 183 | 0 | 88 |

We took the last row to show that memory was the limit. But [a second run](full-rate.md#later-shorter-runs) collapsed with either amount.

**A lone node's puts do not rise threefold.** From 2 cores to 8 they go from 73,000 a second to 101,000. The node does use six cores, but a put's CPU rises from 25 µs
to 60, and the cause has not been found. Before the coordinator was forked, another run gave 111,000, so that change has shown no gain. Locks that every
thread takes (the store's backlog, the stamper), replicas moving between cores' caches, compactions and the collector are the things to measure next.
[A later run](front-end.md#one-node-beside-etcd-37) gave 69,000 and 107,000.

**Faults.** Two runs of `chaos`, of 5 and 10 nodes and 27 faults, kept every promise and showed no race. The nodes were built with the race detector,
and made to fork every step on four threads. So were those of one `bench`. The simulation's short scripts were run once with four threads forced: of 442, one failed that
fails on one thread too, one is a marked seed whose timing has changed, and one had a mean failover just over its limit of 820 ms.

## Wrong guesses

- **That a loop with helpers would look less busy.** It stayed at 95%: iterations get shorter until their steps are too small to share. The controller and
  admission control took that for saturation. The loop now reports its time less what its unused threads would have saved.
- **That inputs and applying were all the parallel work.** Leaders that had gathered proposals logged and sent them outside both, which was 13% of the loop.
  Counting requests for the controller was a tenth of what remained on a lone node, all in cache misses. Both are now in the steps.
- **That there would be groups enough.** A lone node with 100 MB has one, since groups were split for load only to even out a site's nodes.
  A pressed node now splits until none has more than half of a thread's share.

- **That the outbox lists each queue once.** One that filled a packet and was then used again was listed twice, which was harmless on one thread. Forked,
  two threads sent and cleared it, and nodes crashed while loading rows. No seed or run of `chaos` had filled a packet under the race detector. `bench` does.

## What it costs

- Heartbeats, leases and the controller still wait for the iteration. That is bounded as before, but for starting up to 128 reads and 128 writes for each thread.
- A helper that loses its core in the middle of a task holds up the join, as the loop's own thread would.
- One group's work is on one thread, and the unforked part of an iteration bounds the gain. Hence the limit of 8.
