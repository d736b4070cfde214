# Where the CPU goes

**Summary.** Fifteen nodes and their load share 32 cores in the benchmark, so CPU time shows up as latency. Over three
rounds of profiling we tried batching, moving storage work off the event loop, huge pages and several counts of threads.
There was no single cause. The clearest savings were batching proposals for up to 4 ms, which took a leader's loop from
80 to 50 µs an operation, and prefetching keys, which took it from 95 to 77. Huge pages did harm as first used. The
limit that remains is that every replica applies every write on its node's one loop.

Fifteen nodes, the delaying network and the load generator share 32 virtual cores. At half rate they use
about 24 of them, so CPU is not only a cost: it is several milliseconds of every wait.

## One loop for a node

All of a node's protocol runs on one goroutine, which is what lets the same code run in simulation, and
lets splits and merges be plain function calls. The price is a ceiling for each node. With five hosts on one
thread, a night's operation cost the leader's loop 86 µs and each other copy's 45 µs, on a machine whose
memory was slow (a pointer chase through 64 MB took 200 to 350 ns a step). No one function was much of that.

## What was changed

| change | why |
| --- | --- |
| versions go into Pebble off the loop | finding a row's place in the memtable was 15% of the loops' time |
| the key cache is larger, and survives snapshots | a miss was a third of the leader's loop, and each install emptied it |
| standbys get entries once a tick, or with one of their own site's | most of their packets and syncs bought nothing |
| a busy far link writes at most 80 times a round trip | a write costs both ends and the network more than the work in it |
| huge pages for the heap | not measured by itself |

## Measured on an idle machine

`harbourline.yaml` at `--rate-scale 0.5 --time-scale 0.14`, three runs each. Shortened like this, the
time to adapt is a large part of the mean.

| build | mean wait, ms | failed | node CPU, µs an operation |
| --- | --- | --- | --- |
| `baseline` | 1893, 3410, 2265 | 363,115 to 675,283 | 487 to 563 |
| with [bounded overload](overload.md) and [three hops](three-hops.md) | 509, 839, 33.9 | 0 to 48,289 | 408 to 428 |
| with the changes above, 4 threads a node | 777, 378, 31.9 | 0 to 19,528 | 406 to 427 |
| **the same, 2 threads a node** | **32.0, 32.1, 31.2** | **0** | **358 to 369** |

The first two rows were timed alternately, and so were the last two.

The changes in the first table did not show in the total, and none was timed alone. What did show was the
one that was expected to hurt. With spare threads, Go wakes one for nearly every hand-over between
goroutines, and in a virtual machine each wake-up is dear: by day, system calls and the scheduler were half
of a node's profile.

## The second round

Loop times below are from five hosts on one thread and virtual time, under the night's mix, in µs an operation for the
leader and for a voter. The machine's speed varied by half from minute to minute, so each pair was run at the same time, except
where it says not.

| change | leader | voter | kept |
| --- | --- | --- | --- |
| a busy leader gathers proposals for up to 4 ms (not at the same time) | 80 to 50 | 43 to 30 | yes |
| keys are looked up off the loop, with a cold cache | 95 to 77 | 57 to 42 | yes |
| huge pages, already touched | 55 to 46 | 31 to 26 | where they come quickly |

- **Gathering.** Half of all allocations were Raft's, for messages about one entry each. All of a node's groups now propose on
  one grid of instants, whose step grows with the loop's load and is nothing below 15%. Messages fell from 10.4 to 6.5 an
  operation and allocations from 412 to 289, and the mean wait rose by 0.2 ms.
- **Prefetching.** Even a blind put needs its key's last version, for etcd's `version` and `create_revision`. A moved copy
  starts with a cold cache, and the day moves most of them, so night fell on loops that went to Pebble for every key. An entry is
  known a round trip before it is applied, and its keys are now fetched meanwhile. Having the leader send the versions
  would save the work and not only move it, but makes every copy's state depend on the leader's word. It was not built.
- **Sockets.** The runtime's monitor thread took 1.05 of the nodes' 14.8 cores by day, woken by system calls that cannot block.
  With `internal/network/socket` it took 0.54. Both runs were on a busy machine.

### Huge pages were a mistake as first made

They went in unmeasured. On a virtual machine whose host takes back free memory, touching 2 GB for the first time took 1.5 s in
small pages, and **19.7 s in huge ones, with 116 ms for the worst**. The loop paid that whenever the heap grew, and it grows when the
node falls behind. In one collapse 3.6 cores were clearing pages. That machine is the one on which the day collapsed.

Touching them ahead of the heap on another thread was no better there: the load took 55 s in place of 24. So `internal/server/hugepages`
does that only while pages come quickly.

### A collection that took a minute

Overloaded, the generator would stop dead for seconds, and once for 64. The profile was all `runtime.adjustsudogs`. Since Go 1.26 a
goroutine that waits for a mutex is linked to all those behind it, and shrinking its stack walks them, so 30,000 waiters are
half a billion steps. A node's gRPC handlers can queue in the same way. The program now runs with shrinking off (`cmd/shapeshift/reexec.go`).

### Threads again

`harbourline.yaml` at `--time-scale 0.25`, one run each, before prefetching, on a 32-core machine that ran nothing else:

| threads a node | half rate: failed | full rate: failed | full rate: the closure's mean, ms |
| --- | --- | --- | --- |
| 1 | 286,333 | | |
| 2 | 50,518, while the host took 114 s of CPU away | 565,253 | 212 |
| 3 | 0 | 336,298 | 21.5 |
| 4 | | 70,792 | 24.0 |

A sync or a compaction keeps one of Go's threads, and with two the loop queues behind them. Four cost about 410 µs an operation
at half rate against 364, nearly all of it in waking, but they leave room for a peak. The lab now gives a node twice its share of the cores.

## The third round

The night settled some 12 ms above what its plans allow. We expected one cause, and found a dozen of about a millisecond. Median
waits at night on 32 cores at half rate, less the distance, in one short run:

| from | a read | a put | what the put adds |
| --- | --- | --- | --- |
| the leader's site | 4.6 | 14 | gathering, a voter's two turns and its sync, one more crossing |
| Singapore | 8.7 | 16 | the same |

**It is the machine that is full, and not the leader's loop.** With one node a site on 14 cores, at 14% more than a node's share of
the *full* rate, the leader's loop was 93% busy and the night settled at 86 ms. Fifteen nodes at half rate, each with less
than half of that load, settle at 91. Their 200 links and 15 logs wake threads 200,000 times a second even at 6% of the rate, and
on these virtual machines every turn starts on a cold core: an idle node's read costs its loop 100 µs, and a busy one's write 37.

| change | result | kept |
| --- | --- | --- |
| [values of moved copies are separated](versions.md#its-values-stayed-in-the-tree) | about 7% of the night's CPU | yes |
| [no echo that would come too late](three-hops.md#echoes-that-bring-no-news) | a fifth fewer busy links | yes |
| a copy indexes its tail only when asked | 8% of a standby's loop, by profile | yes |
| long queues are searched less often | that was 15% of an overloaded loop, where 5% was meant | yes |
| [the lab's network keeps better time](delaying-network.md#under-a-real-load-it-was-later-than-that) | a millisecond a crossing, for any store | yes |
| each lab node held to two cores | local reads' p50 1.2 ms, against 1.3 to 1.7; within the noise of two threads unpinned | no |
| one thread for a node | 18% less CPU, and a p99 of 31 ms for local reads against 9 | no |
| not caching values at a copy that does not read | would save 0.3 cores all night, and cost 4 as the morning begins (by arithmetic) | not built |

The leader's profile is flat. Of its loop, applying is 27%, admitting and proposing 15%, Raft 10%, allocation 10%, and
cache misses in maps and the key cache 22%, spread over all of those.

Two designs are left. *Placing copies in columns*, so that a node shares its groups with one node of each other site, would
leave a third of the busy links. *Resolving several transactions in one entry* would remove a sixth of the night's entries.

A fourth round, on the order of work within a turn, is in [turn-order.md](turn-order.md).

## What is left

The bare prototype needed about 75 µs for a read and 255 µs for a write. Over the day a node uses about 410 µs an operation at half rate and
215 at the full rate: **the same 20 cores at either**. By day a node's loop is 30% busy and the rest is threads being woken, so
the cost for each operation says little. What limits the full rate is the night, when every copy's loop applies every write: they were
mostly 80 to 98% busy in all five sites, before prefetching. The next step is to take applying off the loop, or to give a node more than one.

A node that is already saturated was also slow to give groups away. [Placement](placement.md#the-third-round-a-node-that-is-saturated) has what was done about that.
