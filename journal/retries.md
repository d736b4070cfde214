# Not sending a request twice

**Summary.** Late requests were sent again on a timer, so behind a saturated link each value crossed 1.7 to 2.5 times
and the queue fed itself. We considered longer timeouts, the age of the local queue, timing earlier replies, asking the
receiver, and a marker that follows the request down its connection. We chose the marker: a retry waits while there is
evidence that the request is only queued. In simulation each value now crosses 1.00 to 1.02 times, and a lost request is
resent as soon as before. Requests also wait at their origin for a slow link, and a lagging site sends them straight to
the leader.

The numbers are from the simulation, in virtual time, unless they say otherwise. The tests are in `lab/sim/retries_test.go` and `behind_test.go`.

## The load that stalled for good

Loading `thin-hub-filing` stopped at a quarter of its rows. It did not happen again at the next try. The first 12 s gave it away:
12,000 rows a second of 220 bytes, four times over, is just the hub's uplink. So the hub had been leading. With the lead pinned there
first, and then unpinned, a real lab stalled in the same way, with 7 MB queued for each follower and hundreds of packets dropped.

The transport dropped what had waited for 3 s, "since its sender will have sent it again". A follower rejected all that came behind the gap,
Raft sent that again, and it waited as long. Nothing committed, not even the entries that would have moved the lead.
Entries are no longer dropped for their age. That alone gave about 800 rows a second. With the rest of the work on thin links, the
same load ends in under 90 s on four cores.

## Telling queued from lost

| Option | |
| --- | --- |
| Longer timeouts, or a timeout that follows the measured latency | Slows every failover, since answers are slow just after one. |
| The age of the local queue | Blind to the replies' queue, to the router's and to a leader whose entries queue. |
| Timing the replies to earlier requests | A forwarded write is usually cancelled before its reply, and a slow reply may only have met a lock. |
| Ask "do you have it?" in place of each retry | Exact, but adds a round trip to each loss, and needs an index of every request in hand. |
| **A marker down the lane, and word from the receiver** | Costs nothing until a request is nearly late. With no evidence, the timer runs as before. |

Only the last was built. A marker is sent a round trip and 150 ms before the timeout. If it is back by then, the way is clear and the
request is sent again. If it is not, but the peer is still answering others, the request is in a queue. A leader that holds a write, or a replica
whose own forwarding is queued, says `Pending` every 300 ms, which keeps the site's router quiet too.

For one second, three times what a way can carry:

| what queues | times that a value crossed, before | after | slowest operation, before | after |
| --- | --- | --- | --- | --- |
| requests | 2.46 | 1.02 | 2.7 s | 2.1 s |
| replies | 1.73 | 1.00 | 0.69 s | 0.70 s |
| the leader's entries | 2.45 | 1.01 | 2.1 s | 2.1 s |

**Wrong guesses.**

- *A late read should simply wait.* The slowest then took 2.07 s, where the old retry had taken 0.69 s: its quorum read had gone round the slow way.
  That moves no values, so it is kept, once for each read, unless the replica is far behind.
- *A way that is silent for 500 ms is dead.* One packet of 500 KB, or of many small writes, is silence for longer. Packets on Client are now cut at
  32 KB, and a way that is known to be thin may be silent for 3 s. And a marker that has queued behind a large write is back before the leader could say
  `Pending`, so a late marker earns one more wait. Six such writes had crossed 12 times; they cross 6.

## A window over thin links

With no duplicates, `island-sale` still failed a third of its operations. Its thin site asks for more replies than its link can carry, so 50 MB of them queued
and all came too late. Requests that start new work now wait in the outbox, in order, for a window. Markers size it by Little's law, for a queue of 200 ms.
What waits there can be cancelled, or sent to a new leader, at no cost. After 4 s it is refused.

At three times the link for 20 s, 566 reads were served, with 21 MB queued. Now over 1,000 are, which is the link's worth, with under 250 KB queued.

The window applies only where a capacity is known. Elsewhere one late marker, after a pause, would shrink it just when a burst is due.
A window that works hides the queue by which the capacity was learned, and once the estimate lapsed and the 50 MB came back. So a window also stays for as long as anything waits for it.

## A site that is far behind

Leaders already told a lagging replica who leads and reads. That did not help with keys that had split off since: the old replica took
them, and each request found its way by a chain of corrections. A signpost now carries the group's descriptor, and is taken in by a node that
lacks the group too. Such a node does not give requests to its replica at all. It tells its site's router where to go, which costs a hop within the site.
The replica that is reached counts the request under the client's site, so the right leader hears of that traffic.

After two minutes without entries, two splits and three changes of leader:

| | before, with round trips of 40 ms | round trips now |
| --- | --- | --- |
| a read of one key, of two, or of the past | 155 to 217 ms | 1 |
| a put, or a transfer across groups | 193 to 319 ms | 2, one of them the commit |
| a write that returns values | 382 to 482 ms | 3 |

## What is left

- A single reply that takes over a second to cross a link of unknown capacity is still asked for again.
- The timers that take a transaction's locks for abandoned know nothing of queues. They act only under contention.
- A site that asks for more than its link can carry leaves its own catching up only one connection's share of it, about a quarter in `island-sale`.
- A request that waits for the window is not taken back if its replica catches up meanwhile.
