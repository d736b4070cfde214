# A flood of batches delays a light client of a node with one core

**Fixed in part.** A flood [no longer ends a short lease](#renewals). The light client's delay remains.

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

**Where a renewal at its keeper waited.** We traced two runs of the flood in `test/limits/renewals_test.go`, in which the client gave no lease up. Of 3,625 renewals, 76 took over 0.7 s, and the slowest 1.3 s.
Those spent 47 ms on their check, on average, and 1,040 ms on the read of their timer. No write of a timer took over 88 ms. That read missed the fast path 669 times: 528 because a pass could not begin, as when the loop is over 50 ms late,
126 for want of a permit, and 15 for the cache. It then goes through the loop. All but one of the slow reads were at one node, within two seconds. We took the miss to be needed, since a late loop may have been paused.

**Test.** `limits.TestAFloodOfBatchesHoldsUpNoLightClientOfANodeWithOneCore` is marked. Its light client waited 1.04, 1.3 and 4.7 s in three runs, where 1 s is allowed, so it may pass on a quick machine. It shows the delay, and has no leases.

## Renewals

etcd's Go client renews a lease of 2 s up to 1.17 s after an answer, and may give it up 2 s after that answer. So a renewal has 0.83 s. Three things made its wait grow with a flood.

| cause | change |
| --- | --- |
| A loop that was 50 ms late stopped every get off the loop. But a pause matters only after seconds, and the leases are checked by the clocks. | A renewal's get may go by a loop that is 500 ms late. The two clocks may part no further than before. |
| On the loop, the read waited for the present to be closed, behind the group's whole backlog. | It begins a minute in the past, and is raised to its key's version, like any read by a slow clock (`kv.Txn.Newest`). |
| Iterations of 500 ms used only 45 to 70 ms of the processor. Go has no priorities, and after each time slice the loop waited for every flooded connection's reader, and the handlers that it started. Read leases then lapsed. | Those readers stand in line, so only half as many as there are threads are ready to run. |

We had blamed the size of an iteration's work, which is why smaller iterations did not help. The loop's own processor time showed the third cause.

These runs had three nodes, the flood and the test on three cores, with tracing on.

| code | leases that the client gave up, by run | the slowest renewal, by run |
| --- | --- | --- |
| before | 0 | 1.38 s |
| the first two changes | 16, 0, 0, 1, and 85 with the loop locked to a thread for measuring | 1.8, 1.0, 1.5, 1.2, 3.2 s |
| all three | 0, 0, and without tracing 0, 0, 0, 0 | 0.49, 0.63 s |

In the simulation, which has neither Go's scheduler nor this use of permits, the second change alone takes the slowest renewal from 1.38 to 0.64 s.

**At a node that is no reader,** as under `quorum`, the read needs other nodes, and so about four iterations of loops that are saturated. An iteration took 256 requests and applied 256 entries, whatever their size.
Each now counts once more for every 16 keys (`admission.Work`), so small transactions are as before. These runs are of the simulation, with 3,000 workers for 8 s.

| an iteration's requests, and entries | the slowest renewal | batches written |
| --- | --- | --- |
| 256, 256 | 1.44 s | 8,766 |
| 51, 256 | 0.77 s | 9,548 |
| **51, 51** | 0.50 s | 9,247 |
| 28, 28 | 0.35 s | 9,179 |

A group for the leases alone would get readers, but their read leases lapse in long iterations too. A keeper could answer from memory for a while, but every revocation would then have to reach it or wait for it. Neither was built.
Few keys with large values still count as one, and so does a request that starts from the fair queue. No real node was flooded under `quorum`.

We also saw that a heavy request is decoded twice, once by its connection's reader and once by its handler. That was 16% of a node's time as the flood began.

**Tests.** `sim.TestNoFloodOfBatchesDelaysARenewalUntilItsClientGivesUp`, and `TestNoFloodOfBatchesDelaysARenewalAtANodeThatIsNoReader`; `permit.TestALateLoopDeclinesNoGetThatNeedsNoClosing`; `rpc.TestTheLoopsShareDoesNotFallWithTheNumberOfFloods`.
With real nodes and etcd's client: `go test ./test/limits -run NONE -bench GivesUpNoShortLease`.
