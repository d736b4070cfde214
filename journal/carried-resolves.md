# Resolves that ride in other entries

**Summary.** A transaction across groups took two entries in each, and its second was also a request with a reply. A commit's resolve now goes to the leader as one
message, and rides in the next entry that the leader logs. A batch of four keys in eight groups takes 3.6 entries where it took 6.6, and 217 allocations where it took 276.
No lock is held longer. **It did not lower the nodes' CPU measurably:** loops that have less to do iterate more often. A batch over many groups still costs more than four puts.

## The problem

On five real nodes at night, a batch of four keys cost 843 µs of CPU, 7.4 entries and 490 allocations, where four puts cost 536 µs. Prepares and resolves were 54% of the entries.
Making resolves free, unsafely, saved 3% of the CPU, or 6% on a loop that was paced, and let a leader carry a quarter more.

## Options

| design | why not |
| --- | --- |
| The coordinator puts a resolve in its own next request to that group | One node has a request for a group only every few milliseconds, and it goes by way of the site's replica. The leader has an entry 15 times as often. |
| The leader holds resolves for 5 ms, and logs them together | Watches and other sites' reads would wait for that. |
| A command that lists many resolves | It is still an entry whenever there is one resolve, which is the usual case. |
| Carried resolves apply before the entry's command | A writer that waits for the lock could then carry its release. But comparisons that a worker has made ahead of time would be stale, and so would a recovery's rehearsal. |
| **They apply after it, and are held only while proposals are being gathered anyway** | |

Only the last was built. [An earlier entry](night-steps.md) had found nothing to batch without a timer, but it looked only at one coordinator's resolves.

## The design

- The coordinator sends each leader a `wire.Carry`. There is no job, call or retry. If a leader declines, seems lost or takes 900 ms, the whole transaction is resolved by requests, as before.
- Aborts, transactions of 64 KiB and more, puts that keep a value, and those over more than 32 groups always use requests. So recovery's distrust of aborts, and the budgets that count entries, are unchanged.
- The leader holds the resolve until its next write or prepare. If none comes before its proposals are due to be sent, an `Advance` carries it. It leaves when an entry of its own would have.
- A writer that wants the keys has the resolve logged at once, and follows it. A read at the leader takes the outcome from the message, so it ends sooner than before.
- The leader sends a receipt once its applied state shows the keys resolved. That waits to share a packet. It cannot be left out: a group may forget a commit only when all the others have applied it.
  So the count of messages is what it was, but half of them are a few bytes.

`spec/commit.pml` has two rules for receipts. Seeds 53, 3 and 25 caught the planted bugs `receipt-before-applying`, `first-receipt-suffices` and `carried-when-frozen`.
Sixty seeds missed `receipt-for-moved-keys`, and a hundred missed `recover-misses-carried`. Scripts catch those, and `carrier-stamped-below` and `carried-not-recent`.

## Measured

`BenchmarkRequest` in `host`, for all five hosts, with carrying off and on. The counts repeat exactly. The times are three runs each on a busy machine, where the same code's put took from 37 to 47 µs.

| | entries | allocations | messages | µs |
| --- | --- | --- | --- | --- |
| four keys, 8 groups | 6.6 → 3.6 | 276 → 217 | 15.4 | 314, 328, 358 → 282, 326, 396 |
| four keys, 2 groups | 3.6 → 1.9 | 180 → 141 | 6.8 | 176, 179, 204 → 158, 176, 206 |
| four puts | 4 | 121 | 7.0 | 148 to 188 |
| the night's mix | 1.41 → 1.10 | 73 → 67 | 4.9 | 66, 70, 87 → 67, 81, 82 |

So a batch is about as cheap as four puts over two groups, and costs nearly twice as much over eight. Each part is a prepare, whose record and lock every replica makes, keeps and forgets. Only fewer parts can close that gap.

The night at its full rate, on 15 nodes and 32 cores, with the data in memory and 11 to 14 groups. Four settings took turns every 3 s within each of three runs, which gave nine windows each. Each row adds to the one above.

| | cores: mean (range) | latency, ms: mean (range) |
| --- | --- | --- |
| resolves as requests | 20.27 (19.3 to 21.3) | 86.8 (83.7 to 95.7) |
| carried | 20.21 (19.6 to 20.9) | 85.2 (83.5 to 88.9) |
| [reads straight to the reader](reads-past-the-site.md) | 20.16 (19.4 to 21.2) | 85.0 (83.4 to 86.5) |
| the leader's replies wait for a packet (reverted) | 20.02 (19.7 to 20.5) | 84.2 (83.2 to 85.2) |

The first window of the first run was slow, and it was of the first row. Without it that row's mean is 85.7. No one step is outside the noise. A leader's capacity was not measured.

Under contention nothing changed. In `BenchmarkContention`, 200 transfers a second among 50 accounts had a median of 230 ms and now 228, and held locks for 207 ms and now 205.

## Scans that grew with a group

- **Recent changes.** Each read went through all the writes that its leader had stamped ahead of the clock. It now uses an index past 16. With 100 such writes, four writes and a read took 2.6 µs and take 0.8. With 1,000 they took 37 and take 0.9.
  The list's bound rose from 1,024 to 8,192, or a busy group would have forgotten its last 300 ms, and sent reads into a second round.
- **Releasing a lock** searched and shifted the list of all. It now swaps with the last, and a permit follows the list by place. That was not timed by itself.
- **Ties** were on the list, wrongly. There are at most 32, and their 0.7% of the CPU is the first touch of keys that have left the cache. They were left alone.

## Smaller things

- **The decoder reads one tag ahead,** so an absent field costs one comparison. The best of twelve runs went from 963 to 795 ns for an entry, and fell by 2 to 11% for packets. It gave the old decoder's results on a million mutated inputs.
- A prepare's buffer had no room for its list of keys, so its values were copied twice. `TestAValueIsCopiedNoMoreOftenThanItMustBe` now holds a value to five copies on the network, five in logs, and one in new memory.
- Four allocations in each iteration or packet are gone. None was timed.
- **The leader's reply to a direct write as a rider: lost.** The writer's replica usually has the outcome first, and the reply is a packet of its own. But an overloaded replica applies late, and needs the reply:
  in a simulated flood the slowest renewal went from 0.64 s to 0.94. The commit is "serve: let the leader's reply to a direct write wait for a packet".

## What is left

In that night's profile, system calls are 23% and `futex` 4.6%. All of `txn` and `route` are 4.5%, taking requests in `serve` 5%, coding packets 5.7%, decoding entries 3%, and applying them, less the store, 3%.
We had guessed that a fifth fewer entries would show as 3% of the CPU. It cannot while a loop that has finished early simply wakes again: see [wake-ups](wake-ups.md).

**In the history.** Letting the leader's reply wait for a packet is 124ff6ab. It lost, and f208410e took it out.
