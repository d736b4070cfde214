# Failures of the test suite since 74f1ac49

**Summary.** This is a record and not a decision. It lists each test that failed unexpectedly, and why.

| test | when | cause |
| --- | --- | --- |
| `TestARollingRestartFailsNoWriteOfAClientWithEveryEndpoint` | once, in one put of 1,664 | [A bug in the clean stop](bug-stop-closes-greeted.md). |
| `chaos.TestShortRun` | once | [A bug in the checker](bug-chaos-lease-group.md). |
| `TestOperatorsSeeAndSaveWhatIsLeftInAnOutage` | once, race-built, at a load of over 100 on 32 cores | Its two backups must end in the 30 s for which groups outlast the system group. [A fix](bug-policy-between-backups.md) had added 2 s to each. The test still races that limit. |
| `TestNoClientOfEitherEarlierStoreReachesASecondNewOne` | hung once, under load | It created its watch after the majority had been killed. |
| `TestWatchCorners/large/etcd` | once, race-built | etcd's own `sendFragments` is quadratic. The case took 0.7 s in the plain build and 15 s race-built, against a limit of 30. It now runs on etcd only in the plain build. |
| those that use `putWhileStalled` | once | It read a count again that includes frames being written. |
| the two `TestAVolumeThatIsMounted...` | always, after a fix | A lone node now refuses to start without its volume. |
| `TestSameAsEtcdInMemory` | always, after a fix | Its stand-in for a node could not read the store. |
| `TestWhatEachReleaseWroteOpensWhole` | always, after a fix | [The node rewrote the identity of a store of format 5 too soon](bug-lost-rules.md). |
| `TestAMomentBetweenBackupsIsProtectedAsInEither` | always, after a fix | A restore gave its two refusals in another order. |
| `chaos.TestCutLinks`, `TestShortRun`, `TestOperators`; `faults.TestTwoSitesAreLostAtOnceUnderThatPolicy`, `TestARollingRestartFailsNothingAndDelaysLittle` | in one run, on 24 cores that other clusters shared, at a load of over 100 | Only limits of time were missed, and the recorder itself stalled for up to 0.4 s. They passed in the next run, with nothing else on the machine. |
| `TestAnOnlySurvivorsInterruptedRecoveryCanBeRunAgain` | once | Its restart was sometimes warm, and [an only member then no longer waits](bug-join-nodes-gone.md). It now plays a reboot too. |
| `TestAClustersOnlyMemberServesUnaidedAfterARestart` | once, race-built | It guessed that a node launches in 10 s. It now waits for the log. |
| `sim.TestALeaderLeavesAnUplinkOfUnderOneMegabit`, `TestFourTimesTheLoadKeepsItsGoodputAndThenPasses` | always, after a fix | [The window for writes](bug-slow-disk-collapse.md) closed before it had learned the goodput. The second was not traced, and passed once that was mended. |
| `sim.TestASiteThatAsksForTooMuchStillGetsWhatItsLinkCanCarry` | always, after a change of timing | A window of requests overshot its target. |
| `sim.TestAThinHubDoesNotCollapse/bloated` | always, after the fixes | [An open bug](bug-eased-tests.md), now on its seed too. That part is marked. |
| `sim.TestDisasters`, `TestWatches` | on 3 of 2,850 new seeds: 150 from 5,200,000 in each of 19 families | The test went by a policy that no survivor had, and counted a draining node. One seed also showed [a bug](bug-held-by-a-neighbour.md). |
| `sim.TestRevocations` | had not ended in 17 minutes, after a fix | The lease on the rules now reads the machine's raw clock, which the test's virtual time did not replace. |
| `sim.TestPermits`, `TestPledgedReads` | on 2 of 3,020 new seeds, from 3,100,000 in 18 families | [A bug](bug-tied-clocks.md); and a wall clock that stepped back during a freeze, which is [an open one](bug-frozen-reader.md). |
| `sim.TestAReplicaThatIsAddedAgainIsSentNoBarredKeyFromBeforeASplit` | always, after a change of timing | It took another put's random padding for the barred value. |
| `sim.TestAFarLeaderLeavesBeforeAnythingFails` | on one build | Three uploads failed, as they do [on some seeds](bug-thin-site.md). It passed after later fixes to links, perhaps by chance. |
| `sim.TestDisksThatAreSlowHoweverLittleTheyWriteHaveNothingRefused` | on the same build | It refused 43 requests in 1,000. On a later build 1 seed of 30 failed, by [a bug](bug-prefetch-convoy.md). |
| `sim.TestClientsWithShortTimeoutsAreServedInAnOverload` | always, after [a fix](bug-prefetch-convoy.md) that has since been narrowed | It passes by chance: 96 puts time out as the load falls, and 100 may. Before that fix too it failed on five of six other seeds. That was not traced. |
| `TestALeaseExpiresAtOneRevisionOnceItIsNotRenewed` | once, race-built, on 17 shared cores at a load of 140 | The starved nodes kept taking each other for dead, and the leases' groups changed leaders twice in 5 s. Its lease has 3 s. |
| `TestRevisionsAreUniqueAndFollowRealTime` | once, in the same run | The nodes' logs end with 47 losses of health, and contended writes were refused. On six free cores its locks changed hands as often as before the fixes. |
| `sim.TestAnOldDiskReusesNoRequestID` | always, after a change of timing | In one of its five plays the write took 34 ms, and a peer saved the boot meanwhile. The old disk was then noticed, which after a power cut is [an open bug](bug-empty-disk-excuse.md). It now plays on until five go unnoticed. |
| the rolling upgrade from 74f1ac49 | always, with cluster version 13 | The test took the earlier release to be one version behind. |
| `docs.TestTheKnownIssuesNameExactlyTheMarkedTests` | always, between two merges | A test's mark was merged before its line in the README. |
| `ttl.TestALongLeaseEndsOnTimeWhileTheClusterTimeHasALead` | race-built | The test's fake store had an unguarded field. |
| `auth.TestALeapOfTheClusterTimeDoesNotAgeAToken` | in 54 of 150 runs | Its two nodes had one ID. |
| `TestALeasedKeysNameLeavesItsBarredSiteThoughThatRestarts` | once, race-built | Probably [an open bug](bug-names-in-the-lease-index.md). It is marked. |

[A second reader](test-changes.md) judged each change to a test.

## The stage without the simulation, run again and again

A fresh clone of 1b7a7205 had failed once in this stage, and the test's name was lost. `.ci/run` now ends with the names. Each run below had the simulation beside it, as in CI.

| commit | what failed | the cause |
| --- | --- | --- |
| 1b7a7205 | nothing | |
| 1b7a7205 | `chaos.TestCutLinks` | Only limits of time, with the recorder itself stalled for 9.6 s while other builds crowded the machine. It was not traced further. |
| 167bf589 | `operating.TestARestartIsWarmThoughItsTokenWasOnceDeleted` | [A bug](bug-lone-member-cold.md), which 1b7a7205 has too. It may be the failure whose name was lost. |
| eb3c348d | nothing | |
| eb3c348d | `operating.TestABackupThroughADamagedNodeHasTheSoundValueAndMendsTheNode` | The test read a count within 100 ms of its event, before the node had published it. |
| eb3c348d | `ttl.TestNoReaperRepeatsTheWorkOfOneThatIsBehind`, in the same run | A bug: a reaper took another's progress for a stop, and repeated its seals. |
| 252689ef | nothing | |
| 11f224c3 | `chaos.TestWrongDisks`, `TestShortRun`, `TestOperators` | Only limits of time. The recorder itself stalled for 11 to 14 s, and minutes later the host was taking 25 to 33% of the processors. Alone on a calm host they passed, with no stall. The host is the likely cause, but that is not proven. |

## Since 0b4a8d48

| test | when | cause |
| --- | --- | --- |
| `TestANodeThatWaitsIsNotCalledDown` | once, at 0b4a8d48, beside other work | It read a node's status once, as soon as that was listed. A node learns what it waits for from its first poll, about 1.7 s after its start. That is inferred from the timeline, and was not reproduced. |
| `chaos.TestCutLinks` | once, at 0b4a8d48, beside other work | A read was 2.02 s late while the recorder stalled. **Not traced.** It now runs with no other cluster beside it, and its limits are as they were. |
| `TestTLS` | always, after a fix | A new member is [ready only once it has its replicas](bug-ready-too-soon.md). |
| `chaos.TestOperators` | always, after a fix | `recover` now asks for the node's secret, which the fault injector's own client did not show. |
| `chaos.TestAChangeMustBeSeenInForce` | always, after the fix for that | The commands' client made an error with no text of an empty refusal, and the record took it for a success. |
| `control`'s `resize`, `TestAGroupIsProtectedOnlyOnceItsOldVotersHaveGone` | always, after a fix | A stronger policy now [splits the leases off](bug-leases-outside-the-policy.md). |
| `TestFiveRegionsAreUpgradedOneNodeAtATimeUnderLoad` | always, after a fix | Its stand-in for the next release strips a trailer from each entry, which [a digest](bug-unsummed-damage.md) had come to follow. |
| `TestWhatEachReleaseWroteOpensWhole/0b4a8d48` | always, on the first recording | No transaction had been committed and unanswered when it was made, on two busy cores. The code of 0b4a8d48 found the same in it. |
| `sim.TestBadMemory` | on seed 49, after a fix | [A bug in that fix](bug-catching-up-spreads-damage.md). |
| `transport.TestLargestPackets` | once, race-built, at a load of 90; not in 48 repeats | It counted two dropped packets where it sends one that is too large. The count included its probes, which are dropped if they wait a second for a connection. That is by reading. It now counts from after them. |
| `share.TestAFloodPutsOnlyItsWidthAheadOfOthers` | race-built | The test read a map before its goroutines had parked. |
| `etcd.TestANodeTakesOnlySoManyWaiters` | once, race-built, at a load of 90 | Its rewrite had sent all 4,100 calls at once, where it used to send 256. Their first reads took over 8 s, and one was told `no leader` by a node that was only short of cores. It sends 256 at a time again. **The wrong word stays:** a model testing transactions got it too, for a read of 4,096 ranges on a busy host. |
| `sim.TestAThinHubDoesNotCollapse/fair`, `TestABloatedHubKeepsItsMeansOnAnotherSeed` | always, with that digest | A mean of 25 ms against a limit of 22.2. [Three bugs](bug-catching-up-evicts.md), which other seeds showed without the digest too. |
| `sim.TestLagging` | on seed 14, once seeds had moved | [An old bug](bug-wait-for-repeats.md). |

## Since 2befe177

| test | when | cause |
| --- | --- | --- |
| `operating.TestAFullNodeThatIsKilledWhileFreeingRoomStillFreesIt` | once, race-built, at 2befe177 | [Its delete took most of a request's time](bug-crowded-race-tests.md) under the race detector. |
| `limits.TestSlowReadersOfLargeRangesHoldUpNoNewClientsRange` | once, beside three other packages and 21 GB of stray simulations | The bystander waited 3.1 s, and had taken 291 ms before the flood, where 45 to 75 is usual. In four runs each, this build took 0.36 to 0.64 s and 2befe177 0.37 to 0.65. The test is marked as needing the machine, but had been left out of the list of those that get it. |
| `revisions.TestAWriteOnItsWayIsNotMissed/calm` | once, race-built, beside three other packages | Its nodes kept missing each other's heartbeats for 7 s, and one refused a request. Another test's cluster had requests of 4 s that ended in the same second, so the machine had stalled. That it was short of cores is inferred from a load of 70. The package takes 5.4 cores by itself, and passed so. [Fewer such packages now run at once](bug-crowded-race-tests.md). |
| `sim.TestBadMemory` | on seed 32, once seeds had moved | [An old bug](bug-majority-with-one-damage.md). |
| `faults.TestRecoverFromOneNodeThatLacksSomeGroups` | hung once, for 16 minutes, on a healthy cluster | Its last reads took every node's address as soon as each site had its replicas. One wiped node joined the new store a second after the others, and got its new port 2 s later. The test dialled the old one, with no deadline. Each try now looks the address up, and has 15 s of the same 90. The race was not reproduced. |

## Since c66b8847

| test | when | cause |
| --- | --- | --- |
| `chaos.TestWrongDisks`, `TestShortRun`, `TestOperators` | once, at 0334e7dd, beside a tester's clusters and other test runs, at a load of 90 to 150 | Only limits of time, in the reports that were read all within the same minute, with the recorders themselves stalled for 22 to 26 s. The first two passed at f2e9a2fc at a load of 50 to 60. That commit also reverts the bound on deep buffers, so **the crowding is the likely cause, and not a proven one.** |
| `limits.TestAFloodOfAnyMethodHoldsUpNoOtherUser/Lease.LeaseGrant` | once, in the same run | [A bug](bug-new-leader-and-a-long-lock-queue.md). |
| `sim.TestCongested` | on seed 24 and others, after a fix | A panic, from the first version of the change to how arrears are paid back. |
| `sim.TestRanges` | on seed 57, once seeds had moved | [A bug](bug-split-awaits-its-voter.md). |
| `sketch.TestNewNodesGetTheirShareOfLeaders` | after a fix | [A bug](bug-uneven-leaders.md). |
| `sim.TestBookings` | on seed 37 | The checker, which was changed in a commit of its own. |
