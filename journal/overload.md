# Why a busy node collapsed, and what bounds it now

## How it showed

The first run of the night at half rate served 12,000 operations a second, then 1,500, and never
recovered. The machine was shared and noisy, which is what set it off, but a store should come back.

## What the profiles said, in order

1. **Queues that get slower as they get longer.** On one node 85% of the loop was spent comparing each
   request with every entry in the log's tail and every lock. A filter in front of those lists had been
   meant to skip the search, but under a backlog some key always matches. The tail, the locks and the
   parked calls are now indexed by key, and votes are kept in order.
2. **Retries of what is merely late.** On another, 46% went on looking for overdue calls and starting them
   again, each with its value and its quorum read. TCP seldom loses anything, so retries on a timer are
   now rationed (500 a second, after a burst of 2,048). Those that follow a known event, such as a new
   leader, are not. Searches for overdue work are spaced by the length of the queue.
3. **Nothing was refused until 40,000 requests were waiting.** A node now sheds new work, but never the
   work that finishes a transaction, and never an operator's.

## When to shed

| rule | result |
| --- | --- |
| the loop has been 95% busy for half a second | refused 632,000 requests of a closed-loop test that had only 2,100 in flight. A busy loop is not a long queue: it just makes larger batches |
| **busy, and requests arrive over 150 ms later than their distance explains** | kept |

Refusing a 1 KB write at the leader costs it nearly as much as serving one, so each node also holds
back its own clients' requests in proportion to the refusals that come back.

## Wrong guesses

- *The loop is short of CPU because of our code.* Partly. A trace showed it "running" for 83% of the time
  while the profile gave it 18% of a core: the kernel had it waiting for a processor. Hours could have gone
  on that. Only runs on an otherwise idle machine decide anything about waits.
- *More threads give a busy node room.* See [cpu.md](cpu.md).

## Not solved

Past saturation, goodput still dips to about a third before it recovers, and the controller moves leaders
while it lasts, which adds to the load. That was seen with one node leading most of the night's groups on a
busy machine. It has not been measured on an idle one since the last of these changes.
