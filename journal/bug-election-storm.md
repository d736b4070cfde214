# The failover of many groups fed on itself when processors were short

**Fixed in part.** A failover now takes time in proportion to its work, unless a voter that is needed is some twenty times slower than the others.

**How it showed.** In the simulation 1,000 groups failed over in 1.6 s, and at a quarter of the speed were not done after 60 s. 2 TB is over 10,000 groups.
No answer was wrong. The collapse of a starved cluster in [scale.md](scale.md) may be the same, and has not been run again.

**The cause.** Every repeat ran on a fixed timer, whatever the queues, and 384 replicas were ticked every 25 ms. Once a hop took longer than a round, the
repeats were the whole load. There were four such loops:

1. Campaigns, whose votes were thrown away after 1.35 s.
2. The same from a quick node to a slow one, which the quick node's own loop gives no sign of.
3. Long iterations had a live node suspected. Every leader then resent to it, dropped its reader and added it again, which made more long iterations.
4. Under load, each late group sent a release every tick, a redirect every 150 ms, nudges and asks: nearly half of all messages.

**The fix.** For the first three, replicas that are between leaders or plans take turns (`host/pacer.go`, `replica/unrest.go`), those with no leader first. So does a change of
readers. The turns in a tick fall when the loop is later than usual, or when voters fall silent while they are being asked. Replicas that hear no majority have one turn a tick
between them. Messages, leases, the timers of requests, and the ticks of a led group that has requests never wait. For the fourth, a saturated node waits longer
before it repeats those (`env.Node.Patience`). No timer that safety rests on has changed.

| until every group has a leader | before | after |
| --- | --- | --- |
| simulation, 1,000 groups, CPU cost 30 | 1.6 s | 1.4 s |
| cost 120 | over 60 s | 5.0 s |
| cost 240 | over 40 s | 8.1 s |
| cost 30, with 60% of each loop taken by clients | 24 s, and 8,296 writes failed | 2.3 s, and none |
| cost 30, and 90% | 15 s, and 4,051 | 9.2 s, and 306 |
| three nodes, one of them 12 times slower | over 40 s | 3.5 s |
| real processes, 8,000 groups, four survivors on one core: until 40 keys are written | 5.5 s | 3.4 s |
| the same, 400 keys; one run each, on a shared machine | 18 s, and 45 writes failed | 3.2 s, and none |

**Cost.** After a failure, idle groups drop and add readers later than they did. A node that is cut off gives up its groups' leaders at 40 a second. On a saturated node, a
lost message that no broken connection explains is repeated up to four times later. No format or protocol has changed.

**Tried.** Longer rounds, or no retry while saturated, or rationing campaigns alone: over 30 s. One bound on all ticks, by the loop's lateness, would starve a node that
clients saturate, and cannot see 2. Turns alone left 4, and thousands of failed writes.

**Still open.** A node that is suspected loses its session, and logs the new one in all the groups that it leads. If it is so slow that this has it suspected again, and the
groups cannot do without it, that can go on. `sim.TestAQuickNodeDoesNotSwampAVoterThatIsFarSlower` is marked as expected to fail. And work in proportion can still be more than
2 s: `limits.TestEveryKeyIsServedInTimeWhenANodeWithThousandsOfGroupsFails` passes unless the machine is very crowded.

**Tests.** In `lab/sim`: `TestElectionsTakeNoLongerThanTheirWork`, `TestAFailoverOfManyGroupsUnderLoadFailsNoWrite`, `TestAQuickNodeDoesNotSwampTheVoterThatItNeeds` and the seeds of
`TestManyGroups` fail without the fix. `TestLoopsThatAreAlwaysLateDoNotRationAFailover` guards against its doing harm.
