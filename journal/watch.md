# Watch, on a feed of changes

**Summary.** A feed subscribes to keys, not groups, at the nearest replicas, with one leg for each node. Its source notes changes as
they are written, and finds them again in the store if it has dropped the notes. It releases a revision once every replica has resolved it.
An event of one key comes 0.1 ms after its put's acknowledgement. 100,000 watches raised the mean by 3%, which is less than the runs varied.
One watch kept up with 50,000 events a second. A watch of the whole store runs 76 ms behind (p99 400 ms), where etcd's does not lag.
[Later runs](cost-of-watches.md), with prefixes and leases and on fuller cores, cost much more.

## The problem

etcd has one log, so its watch is that log. Here a range has many logs, a transaction across groups is written below later entries of
each, and an idle group logs nothing. A client resumes after the last revision that it was told, so a revision may be told only once
nothing more can appear at or below it, in any group of the range.

## The rule

For some keys at a replica, a revision is resolved if it is closed, is below every entry that is not yet applied, and is below every lock
that may write those keys. `State.Resolved` would not do: it stands still in an idle group, and one lock holds back all keys.
`spec/feed.pml` checks the rule with lagging replicas, collection, snapshots and legs that move. It fails without any one of its eight parts.

It costs time. An event waits for the slowest group of its watch, and for the resolve of any earlier transaction on the watched keys. Reads get
past a lock by asking the other groups; a feed could too, for a query about each transaction, but that was not built. While one group is down, the
watches that cover it get nothing. Others do not notice.

## The design

These were weighed, and not built:

| option | why not |
| --- | --- |
| Read the Raft logs | They are truncated and skipped by snapshots, and hold commands and not effects. |
| An index by revision in the store | Every write would pay for it, with no watcher. Pebble's filter on each block's revisions is there already. |
| One feed of everything at each node | Each write would go to all 20 nodes of a site, to sites that a policy bars too, and one group that is down would stop every watch. |
| A subscription for each group | The whole store would need 15,000 reports of progress for each event. |
| Poll with ordinary requests | Each idle watch would be a request in progress, with its retries. |

So a leg is all the keys of a feed that one node serves, and all legs between two nodes share a session. Progress is sent when a feed waits for it, and otherwise
every 5 s. Splits and merges need no code, since the tap is on the store.

History is in order of key, so a scan lists up to 3 MiB of the earliest changes, without values, and those are then fetched in order. A feed that is far behind on many
keys therefore scans them many times. That has [since been replaced](catching-up-a-watch.md) for long history.

## What failed

- **Reading every event from the store.** One path served all, and I guessed 2 to 5 µs an event. It took about 30, so a watch of the whole store
  gave 23,000 events a second and fell 10 s behind. With each put's version kept in its note, it keeps up with 50,000. Deletes, `prev_kv` and catching up still have
  the lower rate, for each leg. So a leg that has lost its notes cannot catch up while it is written faster than that. The night gives a node of 100 about 2,500 a second.
  Later, on three cores, history with `prev_kv` was read at 180,000 events a second if its keys had been written in order, and at 38,000 if not, where 86,000 were written.
  Reading each page in order of key gave 39,000 to 42,000, and was not kept. `limits.TestAWatchReadsHistoryAsFastAsItWasWritten` is marked as failing. Several workers for one leg were not tried.
- **Starting at the node's clock.** A node ahead of a leader would miss a write that began after its watch was created.
- **Waiting for the groups to resolve that start.** That is right, but a learner hears of closings a heartbeat and a trip late, and etcd's client creates watches one
  at a time: 100 streams of 1,000 took 92 s. Keys in one group now start from what their replica has closed, if it knows of no later write to them: 3 to 11 s, and etcd takes 3.8.
- **Capping the pause between polls at 16 ms.** I guessed 0.1 µs to look at a replica, and a profile suggests about 1.5, in cache misses. With 15,000 groups on *one* node, a watch
  of them all took half the loop, and the mean of 200 puts a second went from 8 to 91 ms. With a pause in proportion it is 21 ms, and that node's events are 0.2 s late. Only a
  bound that closings keep up for all idle groups at once would end that.
- **Letting a learner say "compacted".** Seeds 74, 125 and 430 cancelled watchers, or overstated where they could resume, from a lean snapshot's threshold. Only a whole voter says so now.
- **One notice of progress for a stream.** Its watches advance apart, and a notice below an event that one has had would make its client resume too early. Holding
  the others back would let a dead group stall them, so each then gets its own.
- **Trusting that replica alone.** One that was a moment behind started a watch below a write that the same node had acknowledged, so a put and then a watch showed the put. Remembering
  the keys of the last 1,024 answers cured that, but the creation's header could still be below a write to other keys. The start must now be at or above all that the node has
  answered. So a node that answers many writes starts its watches at learners the slow way again. That was not timed anew.
- **Moving a watch's cursor only when it was served.** One that had long been quiet and then fell off its log was cancelled, for history that it did not need.
- **Guessing from revisions alone that a watch starts in the future.** A request for progress went unanswered if it had queued for over a second, or if a watch had joined a feed that was behind it.
- **Letting every whole voter say "compacted".** A `Compact` makes a lean replica whole (seed 71154). For `MinHistory` such a voter now leaves a running feed to the others.

Seed 89 of `TestWatches` also found a transaction that took 2.035 s, with no feed on its node. The router had been directed across a cut link to a node that it had no heartbeats
with, and waited 0.9 s to try another. It now waits three round trips and 200 ms, and that request takes 1.87 s.

## Figures

From `lab/watchbench`. Everything shared three cores of a busy machine, so only large differences mean much. Delays are from a put's acknowledgement to
its event at the same node, as median and p99 in ms. The time from an event's being resolved to its arrival was not measured by itself; the rows with one site bound it.

Five regions, one node in each:

| | Shapeshift | etcd 3.7 |
| --- | --- | --- |
| idle: one key | 0.0, 1.4 | 0.0, 0.4 |
| idle: 5,000 watches of one key | 10, 28 | 4, 37 |
| harbourline at 1.5% of its rate: the mean with no watch | 25.3, 26.1, 26.6, 27.0, 31.9, 34.3 | 241.5 |
| the mean with a watch on each of the 100,000 shipments | 27.6, 27.7, 26.2, 27.2, 36.7, 29.6 | 241.3 |
| one key, beside those | 0.1, 5 to 15 | 0.0, 1.4 |
| the mean with one watch of the whole store | 26.1, 27.6 | 242.9 |
| that watch, in two runs | 76, 399 and 77, 457 | 0.0, 4.0 |

The medians of the six runs are 26.8 and 27.6 ms. The first three of each are from before notes kept values. A node there has 20 times the watches that it would have among 100, at 1.2 KB each.

One node, and one watch of the whole store:

| | the writes' mean, without and with it | the watch |
| --- | --- | --- |
| 1,000 transactions a second, of 50 values of 1 KB | 11.2, 13.7 | 1.2, 109 |
| the same on etcd | not run, 483 | 0.0, 7.3 |
| 200 puts a second in 750 groups, a node's share of 15,000 | 3.7, 3.5 | 7.8, 13 |
| the same in 15,000 groups | 8.5, 21.5 | 171, 264 |

With no subscription, a write pays two comparisons with nil. Among 100,000, finding its key takes 0.5 µs if they are single keys, and 5 µs if they are prefixes.

## Tests

`TestWatches` plays seeds of the other kinds with watchers that are slow, start in the past and move between nodes, and compares their events with the witness's versions.
It caught each of nine planted bugs by seed 80. The seeds drive feeds, and not package `watch`, which has goroutines. That is played at random against a model, and is covered by
`test/etcd` beside real etcd, and by `chaos`.
