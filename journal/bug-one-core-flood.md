# A flood of batches delays a light client of a node with one core

**Superseded in part:** the delay remains. Since [renewals became reads](lease-keepers.md) a lease ends only if its client gives it up, as etcd's Go client can at a TTL of 2 s.

**Open.** Found by [the twelfth audit](twelfth-audit.md#what-was-broken), whose scenario `overload` keeps 16,000 batches open at such a node, and later kills another.

These runs of it were on four cores that other work shared, in this order.

| build | a light client's slowest: flood at one node | at all three | through the kill | the killed node is ready after |
| --- | --- | --- | --- | --- |
| with the fixes to [dials](bug-redial-storm.md), [pacing](bug-election-storm.md#a-voter-that-is-far-slower) and [admission](bug-slow-disk-collapse.md) | 3.0 s | 1.8 s | 1.9 s | 5 s |
| 87ac63d7, without them | 1.0 s | 1.6 s | 5.8 s, and 24 failed | 59 s |
| with them | 1.0 s | 1.9 s | 3.1 s, and 26 failed | 13 s |

So the slow restart did not show with those fixes. We did not find which one helped, and the build had others too. The delay is no better.

**The cause** is long iterations. We had guessed that it was the loop's one queue of requests, but in two traced runs that held under 300 at each long iteration.
Those took 150 to 230 ms, and a light put took up to 0.55 s, most of it after that queue. An iteration's limits count requests and entries, whatever their size, and it shares a thread with the decoding of the flood.

The fixes for [a flood of leased puts](bug-leased-flood.md) do not help. The test's light client waited 0.9 s before them, and 0.65 to 1.5 s in five runs with them. Under Auth, renewals beside such a flood took up to 2.9 s.

**It ends short leases.** 18,000 workers of a restricted user sent batches of 64 puts to three nodes of one core. That ended 29 of 90 renewed leases of 2 s, and none of 5 s, in one run of each.

**What we tried.** An iteration took requests of at most 2,048 operations, and a replica applied at most 512 keys at a time. In two runs, 30 and none of those leases ended, and the slowest renewals took 2.1 and 1.3 s.
But the batches that succeeded fell from 45,000 to 36,000 and 29,000, and a light client's slowest put rose from 1.3 s to 2.8 and 4.2 s. So we dropped it.

**Where a renewal at its keeper still waits.** We traced two runs of `TestEtcdsClientGivesUpNoShortLeaseInAFloodOnNodesWithOneCore`, in which the client gave no lease up. Of 3,625 renewals, 76 took over 0.7 s, and the slowest 1.3 s.
Those spent 47 ms on their check, on average, and 1,040 ms on the read of their timer. No write of a timer took over 88 ms. That read missed the fast path 669 times: 528 because a pass could not begin, as when the loop is over 50 ms late,
126 for want of a permit, and 15 for the cache. It then goes through the loop. All but one of the slow reads were at one node, within two seconds. A late loop may have been paused, so the miss is needed.
We changed nothing. To try the fast path again while the read waits might help, but no get took it at that node in those seconds.

**Test.** `limits.TestAFloodOfBatchesHoldsUpNoLightClientOfANodeWithOneCore` is marked. Its light client waited 1.04, 1.3 and 4.7 s in three runs, where 1 s is allowed, so it may pass on a quick machine. It shows the delay, and has no leases.
