# Letting batch work yield

**Summary.** Batch work waits at its coordinator, and starts at a pace that follows the queueing delay of the nodes that it needs. On 32 cores, bookings beside a batch went from 3.3 to 5.4 times their quiet mean to 1.15 to 1.22 times.
**The aim was missed in two of its three parts.** Their 99th percentile is 1.6 to 1.8 times its quiet value, where the aim was 1.25, and the batch keeps 43 to 52% of its rate, where the aim was 70%.

## The problem

A model trying the store as a new user found that 22,000 puts a second, on other keys, took bookings from 23 ms to 319. Admission is fair between connections, but its window aims at 250 ms in the queues, and everybody shares those.

`lab/classbench` repeats that with etcd's client on `five-regions.yaml`. Bookings are transactions of two puts from Rotterdam, at random times, in a group of their own that is pinned to `owner` there. They take 21 ms, so 1.25 times leaves 5 ms.
The batch keeps a fixed number of requests under way at every site. On four cores, single puts took the bookings' mean to 80 ms, and transactions of 50 puts took it to 457.

## The design

- **One pace, in front of the existing queues.** It is a `FairQueue` that goes by a token bucket and not by a window, so fairness between connections, eviction and deadlines came with it. Nothing at a replica knows of classes, so nothing is held back once it has a lock.
- **Every tenth of a second** the pace rises by up to 6%, or falls by up to 18%, by how far the longest delay is from 400 µs. Heartbeats carry each node's delay.
- **Nobody pays who does not use it.** A node measures and sends its delay only while a peer says that it has batch work.
- **It yields even in a quiet cluster.** Gets off the loop are not seen by admission, so a node cannot tell that nobody needs the room.
- **A user's rate is for each node.** A rate for the cluster would need the nodes to share it out, and to take it back from one that has died.
- **`quota set USER`,** and not `--user`, since that flag is the operator's own login.

## What was measured

**32 cores, one disk, one run of each.** Bookings came at 400 a second, and each figure is from 4 to 7 s. The targets followed each other in one run, so the store had more to compact at the later ones.

| | five nodes, 50 puts in each request: mean, p99 | batch's rate | 15 nodes, single puts: mean, p99 | batch's rate |
| --- | --- | --- | --- | --- |
| quiet | 21.4, 21.9 ms | | 21.6, 22.3 ms | |
| not marked | 116, 172 | 6,200 a second | 70, 144 | 108,000 a second |
| **400 µs** | 24.6, 35.9 | 43% | 26.3, 39.1 | 52% |
| 800 µs | 27.9, 42.9 | 62% | 28.8, 63.5 | 58% |
| 1,600 µs | 28.6, 47.4 | 61%, and rising | 34.0, 79.6 | 78% |

**Four cores for everything, on a busy host, one run of each.** Bookings came at 200 a second, and their client had a higher priority than the batch's. Each request of the batch had 50 puts.

| signal | mean, p99 | batch's rate |
| --- | --- | --- |
| the loop's delay, with a target of 200 µs | 29, 153 ms | 37% |
| the same, 1,000 µs | 43, 230 | 57% |
| **400 µs, of that or twice the wait for a core** | 24.3, 51 | 49% |
| or six times the wait for a core | 21.9, 33 | 29% |
| no pace, and a client that sends at a fixed rate | 21.7, 26.5 | 22% |
| likewise | 22.6, 36.5 | 44% |
| likewise | 88, 447 | 56%, of 66% offered |

**We expected the loop's delay to be enough** (24b50ddb, replaced by 05fdcfb5). A trace in quarters of a second showed that bookings were slow exactly when under about 15% of the cores were idle, mostly during garbage collection and compaction. The loop's delay often read under 30 µs then: a packet reaches the inbox only once a thread has had a core.
So nodes now also read their threads' waits from `/proc`. Elsewhere than on Linux they go by the loop alone.

**We let a long line of batch work stand,** as any other does, which refuses its requests after 1 s. That failed 5,039 requests in 27 s, of workers that were willing to wait. Such a line now never stands.

## Why the aim was missed

The last three rows show that no pace could meet it on those four cores: a steady rate keeps the 99th percentile only up to about a quarter of the peak. A node is most efficient when its queues are long, so 70% of that peak takes well over 70% of its time.
And once batch work is in a log, every replica applies, flushes and compacts it with the priority of a booking. Meeting all three parts probably needs priorities there, for the loop's entries and for the store's background threads. That was not tried.

In the simulation, where each node has its own processor and nothing is compacted, bookings take 42.5 ms beside batch work, 41.8 alone and 209 beside the same load unmarked. The batch keeps 45% (`TestBatchWorkYieldsToAnotherNodeThatItNeeds`).

## What it costs those who do not use it

`lab/peak` ran one node on two cores, with values of 200 bytes, for 3 s a load, before and after alternately. The host was busy. No difference shows, but one of under 5% could not.

| CPU for each, µs | before | after |
| --- | --- | --- |
| put | 30.3, 28.9, 30.3 | 30.3, 31.8, 29.8 |
| get | 5.6, 6.0, 5.8 | 6.2, 6.0, 5.6 |

## Finding the cause

- **`top` samples only while it is asked.** A table that is always kept would cost every request, and would hold keys' names in barred sites. The sample halves its share of the requests after each 2,048 notes, so a million requests leave under 20,000 names.
- **A lock's wait rides in the log entry,** if it is over 20 ms. The replica that answers a write sees only the entry, and not the leader's reply. Older nodes skip the field, and it has no effect on the state.
  We first put the leader's other waits there too (2a409c3e), and took them out (a556fd76): they are mostly waits for a full link, where [bytes matter](bug-unknown-downlink.md).
- **The saving is one prediction less another,** so that the model's error mostly cancels. It has a label for each fixed protocol, since the best for the cluster is not the best for each node.

## Paying afterwards

A model that was testing classes found three faults by reading.

- A request's turn came after others had had its cost, and a retry began again. So at the least pace, a put of 1 MiB never started beside four busy connections.
- A scan's answer was charged to the pace but not to its line, so small puts alternated with it one for one.
- A scan that was run again for a larger answer waited in the queue a second time, with its memory reserved.

One rule mends the first two: a batch line pays for its work afterwards, as in start-time fair queueing, and a refusal keeps its place. Only a query's first attempt now waits.
A lone worker that awaits each answer still gets one turn for each of a scan's, since the queue never idles for it.

## What is left

A coordinator hears only of the nodes that it exchanges heartbeats with. In a large cluster that need not be every replica of the batch's keys. A full link does not slow the pace, and watches have no class. None of that was measured.
