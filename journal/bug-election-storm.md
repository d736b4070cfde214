# The failover of many groups fed on itself when processors were short

**Fixed in part.** A failover now takes time in proportion to its work, which can still be over 2 s.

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

**Still open.** Work in proportion can be more than
2 s: `limits.TestEveryKeyIsServedInTimeWhenANodeWithThousandsOfGroupsFails` passes unless the machine is very crowded.

**Tests.** In `lab/sim`: `TestElectionsTakeNoLongerThanTheirWork`, `TestAFailoverOfManyGroupsUnderLoadFailsNoWrite`, `TestAQuickNodeDoesNotSwampTheVoterThatItNeeds` and the seeds of
`TestManyGroups` fail without the fix. `TestLoopsThatAreAlwaysLateDoNotRationAFailover` guards against its doing harm.

## A voter that is far slower

A failover still never ended if a needed voter was 24 times slower. We had blamed its new sessions, but a count of messages showed otherwise.
Its iterations took a second. After each it sent a heartbeat, and looked well for a quarter of a second. In that time every group sent to it again, which filled its next iteration.

Those heartbeats answered ones that were a second old. A voter now counts towards the majority that a replica hears only if it has answered a recent one (`liveness.View.KeepsUp`).
The quick node also found itself in a minority, and handed the slow one 464 leaderships at once. A degraded leader now hands over only to a node that keeps up.

| the voter is slower by | before | after, on three seeds |
| --- | --- | --- |
| 12 times | 4.6 s | 3.9 to 4.8 s |
| 24 | over 22 s | 4.7 s |
| 48 | not run | 13 to 31 s |
| 96 | not run | 9 to 32 s |

Allowing a strained peer more silence after each false alarm was tried first. It was worse: 6.3 to 7.4 s at 12 times, and over 41 s at 48, since silence is what slows the other node down.
`sim.TestAQuickNodeDoesNotSwampAVoterThatIsFarSlower` fails without the fix.
