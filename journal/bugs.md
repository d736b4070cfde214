# Every bug found

**Summary.** This is a record and not a decision, so it has no options and no deciding number. It lists each bug with
how it showed, its cause, and the test that now catches it, if there is one. They were found by the deterministic
simulation, by model checking, by faults on real clusters and by reading. Most stopped a group or delayed requests, and
a few could lose data or give a wrong answer. Many needed a split, a merge or a snapshot to coincide with a failure.
Those that were not mended are under [Open](#open), or say so.

A new bug gets [a file of its own](#one-file-each). Those that
[an outside review](outside-review.md) found are listed there.

## Since 0b4a8d48

Each file names its tests. Older entries that these fixes changed say so themselves.

| bug | state |
| --- | --- |
| [An add after a delete to the end of the keys brought the number back](bug-add-after-a-delete.md) | fixed |
| [`doubt accept --apply` tore transactions, and applied writes of former users](bug-apply-tears-transactions.md) | fixed |
| [The log that was kept for an absent node broke a hold](bug-archive-breaks-a-hold.md) | fixed |
| [After a recovery, asking about a lost lease ended it](bug-asking-ends-a-lost-lease.md) | fixed |
| [Catching up over a thin link drove the site's own readers off it](bug-catching-up-evicts.md) | fixed |
| [Catching up replaced the last sound copy of a row with a damaged one](bug-catching-up-spreads-damage.md) | fixed |
| [`check` passed a store in which it had found a damaged row](bug-check-passes-damage.md) | fixed |
| [The periodic comparison of replicas filled disks](bug-checks-fill-disks.md) | its cause is fixed; the long run has not been repeated |
| [A paused node answered gets by a clock that it had read before they were sent](bug-clock-before-arrival.md) | fixed |
| [Race-built clusters were crowded past a request's ten seconds](bug-crowded-race-tests.md) | fixed |
| [In a large cluster, a node that is late is watched by everybody](bug-everybody-watches.md) | fixed in the simulation, after `finalize` |
| [Evidence ignored the quota](bug-evidence-outside-the-quota.md) | fixed |
| [A waiting `Lock` could be told that its session had expired](bug-expired-waiter.md) | one cause is fixed |
| [A read that ran out of time on a starved node was told "no leader"](bug-false-no-leader.md) | fixed in part |
| [Nine faults beside the first restores that left ordinary history](bug-first-ordinary-restores.md) | fixed |
| [The gateway refused gzip](bug-gateway-gzip.md) | fixed |
| [Starting a node for a recovery deleted the last copy](bug-hearsay-drops-the-last-copy.md) | fixed |
| [Damage to a held version spread to every replica](bug-held-damage.md) | fixed |
| [After a recovery, a held read of leased keys could fail as compacted](bug-held-read-of-leased-keys.md) | fixed |
| [A hold ended early if the wall clocks jumped, or its renewals were refused](bug-hold-and-wall-clocks.md) | fixed after `finalize` |
| [A reader's hold had others' puts refused](bug-hold-fills-disk.md) | fixed |
| [One user's calls about holds ended others' leases and holds](bug-hold-flood.md) | fixed |
| [A deleted user's holds passed to a new user of its name](bug-holds-of-a-deleted-user.md) | fixed after `finalize` |
| [One new hold made every renewal of a hold time out](bug-holds-queue-for-a-lock.md) | fixed |
| [One header of over 16 KiB ended its whole connection](bug-large-header.md) | fixed up to 64 KiB |
| [Late nodes passed for a full link, and a large site could not measure a real one](bug-late-nodes-fill-a-link.md) | fixed in the simulation, after `finalize` |
| [`--survive two-sites` on a prefix did not cover its leases](bug-leases-outside-the-policy.md) | fixed |
| [Error correction stayed off after a route got longer](bug-longer-route.md) | fixed |
| [A longer route held every connection to 30 kB/s](bug-longer-route-throttles.md) | fixed, by undoing the change that caused it |
| [A leader whose large packets were lost stopped every site's writes](bug-lost-large-packets.md) | fixed on Linux |
| [Once a listed site had gone, any bound was accepted for its prefix](bug-lost-site-excuses-policies.md) | fixed |
| [One machine's damage stopped a group, after a snapshot had copied it](bug-majority-with-one-damage.md) | fixed in part; marked |
| [After a damaged row was put again, every incremental backup failed](bug-mended-row-stops-incrementals.md) | fixed |
| [A merge kept a group on a goal that it could not reach](bug-merge-keeps-a-short-goal.md) | fixed |
| [The benchmark blamed the store for its own delay when a site was cut off](bug-one-pacer.md) | fixed |
| [One client's scans filled the queue that all share](bug-one-queue-of-scans.md) | fixed |
| [One user could take all of a node's watches, places for locks, or memory](bug-one-user-takes-all.md) | fixed |
| [One watch could stop or delay others](bug-one-watch-delays-others.md) | open for a client that reconnects; marked |
| [One write under many watches froze a node](bug-one-write-freezes-watches.md) | fixed |
| [A returning learner never caught up while heavy writes lasted](bug-outrun-snapshots.md) | fixed |
| [Quotas missed some writes, and refused `Proclaim`](bug-outside-quotas.md) | fixed |
| [An overload delayed the requests that it accepted](bug-overload-delays.md) | fixed in part |
| [A cut-off leader overwrote a survivor's last copy of a write](bug-overwritten-before-the-seal.md) | fixed |
| [A small page was refused because of values that were not in it](bug-page-beside-large-values.md) | fixed |
| [Catching up erased the node's own copy of keys that had yet to be sent](bug-piece-erases-the-rest.md) | fixed |
| [`policy set`, `nodes --wait` and `/readyz` succeeded before they were true](bug-ready-too-soon.md) | fixed |
| [A reboot beside a dead site stops every key](bug-reboot-beside-a-dead-site.md) | open; marked |
| [`recover` dropped an acknowledged new user, and made changes that had been refused](bug-recover-drops-changes.md) | fixed |
| [For one rotten bit, `recover` chose a stale replica](bug-recover-passes-over-a-damaged-replica.md) | fixed |
| [Refused calls kept root from revoking their sender](bug-refused-changes.md) | fixed |
| [Renewals of leases that do not exist ended another user's](bug-renewals-of-ended-leases.md) | fixed |
| [A connection that only renewed leases was closed](bug-renewing-stranger.md) | fixed |
| [A node that came back was rebuilt on its neighbours all the same](bug-repair-outlives-return.md) | fixed |
| [A repair filled a lost node's neighbours while its empty replacement waited](bug-repair-skips-the-replacement.md) | fixed for a replacement of the same name |
| [A replay over a damaged row lost acknowledged writes](bug-replay-loses-write.md) | fixed; the group can still need `recover` |
| [A restore dropped some settings, and said nothing](bug-restore-drops-fields.md) | fixed |
| [A restored lease ended while it was being renewed](bug-restore-ends-renewed-lease.md) | fixed |
| [A restore could end without its leased keys](bug-restore-loses-leased-keys.md) | fixed |
| [A restore lowered the cluster's `--survive` in silence](bug-restore-lowers-survive.md) | fixed |
| [A successful restore took history from others](bug-restore-takes-history.md) | fixed |
| [A recovery could lose part of a restore, and serve the rest](bug-restore-torn-by-recovery.md) | fixed |
| [A node that returned to a full disk ran out of room, or never became ready](bug-return-to-a-full-disk.md) | fixed |
| [A voter's return stopped the other sites' writes](bug-returning-voter.md) | fixed |
| [A call's waits added up to more than its timeout](bug-rules-add-to-timeout.md) | fixed, but for holds, `Lock` and `Campaign` |
| [A saturated leader could not be relieved](bug-saturated-leader.md) | fixed |
| [A change of leader had a whole snapshot sent twice](bug-second-snapshot.md) | fixed |
| [The shipped image could not be built, restore, or reach S3](bug-shipped-image.md) | fixed, but for a pod's `CAP_SYS_NICE` |
| [A short file of values, or a damaged place, stopped the node](bug-short-values-file.md) | fixed |
| [A blank `certs:` meant no TLS, and a damaged authority was skipped](bug-silent-certificates.md) | fixed |
| [A restart after a crash took 55 s, or 1.3 times the node's memory](bug-slow-replay.md) | fixed |
| [A node that was killed at night took 7 to 11 s to open its store](bug-slow-restart.md) | fixed |
| [A sold-out counter with cancellations was slow, and refused bookings](bug-sold-out-counter.md) | fixed, but for two such counters in different groups; marked |
| [A voter's snapshot waited for a split that needed that voter](bug-split-awaits-its-voter.md) | fixed |
| [Splitting empty tables overloaded a large cluster](bug-splitting-a-large-cluster.md) | fixed for groups that are scattered |
| [A clean stop cut off an answer on a slow link](bug-stop-cuts-an-answer.md) | fixed |
| [`groups` said "switching" for as long as a site was down](bug-switching-in-an-outage.md) | fixed |
| [Writes were slowed to replace a learner's disk behind a thin link](bug-thin-learner-replacement.md) | fixed |
| [`LeaseTimeToLive` said too little behind a cut link, and after an outage](bug-time-to-live.md) | fixed |
| [New nodes got their share of leaders only by chance](bug-uneven-leaders.md) | fixed for idle nodes |
| [A new leader stalled on a long queue for one lock](bug-new-leader-and-a-long-lock-queue.md) | fixed |
| [The manual's recipes said "no room" and then booked, or "done" with nothing applied](bug-unfenced-refusal.md) | fixed |
| [Damage that no row's checksum shows](bug-unsummed-damage.md) | fixed for logged transactions and their outcomes; the rest is marked |
| [A replica that was added again got no snapshot for over a minute](bug-wait-for-repeats.md) | fixed |
| [After a recovery, a write could act on a key whose lease had just ended](bug-write-meets-an-orphan.md) | fixed |
| [A user's waiting writes put off its own revocation](bug-writes-delay-revocation.md) | fixed |

## Since 74f1ac49

Each file says what was tried. The other [known issues](../README.md#known-issues) have had no new attempt: above all most of those of time, busy machines and full links.

| bug | state | test |
| --- | --- | --- |
| [`recover` dropped acknowledged writes that a survivor had, and exited with 0](withheld-writes.md) | fixed | `TestRecoverDropsNoWriteThatASurvivorHasLogged`; `TestDisasters` |
| [A group kept a goal whose leader could not catch up behind its full link](bug-stuck-on-a-spared-leader.md) | fixed | `TestAFarLeaderLeavesBeforeAnythingFails`, `control/testdata/links` |
| [A recovered group cannot leave a barred node that is being drained](bug-draining-survivor.md) | open, and now reported | `TestARecoverySaysThatABarredNodeWhichIsBeingDrainedHoldsWrites`; `TestARecoveredGroupLeavesABarredNodeThatIsBeingDrained`, marked |
| [A recovery that is run again can leave a torn transaction out of its report](bug-unnamed-transaction.md) | fixed | `TestAnInterruptedRecoveryStillNamesATornTransaction` |
| [An old disk passed its check without hearing a new voter that led, and a committed write was lost](bug-unheard-incoming-voter.md) | fixed | `TestAnOldDiskLosesNoWriteOfANewVoterThatLeads` |
| [`doubt accept --apply` reopens a key that has lost its part of a transaction](bug-lost-part-reopened.md) | fixed | `TestApplyingLeavesInDoubtAKeyThatHasLostItsPart` |
| [`doubt accept --apply` counted an add beside its retry](bug-lost-part-reopened.md#an-add-counted-twice) | fixed | `TestAnAddThatMayHaveBeenRepeatedIsNotApplied` |
| [A recovery made a grant that had been refused](bug-refused-grant.md) | fixed | `TestARecoveryMakesNoGrantThatMayHaveBeenRefused` |
| [A recovery missed an add whose resolve was carried, and `--apply` made it twice](bug-carried-add-counts-twice.md) | fixed | `TestAnUnconfirmedAddIsWithheldOnceAndNeverMade` |
| [A group's failure makes keys unavailable that have lost nothing](bug-bystanders.md) | open | `TestAKeyIsNotHeldByATransactionWithAGroupThatIsDown`, marked; `TestARecoveryPutsNoKeyInDoubtThatNoTransactionUsed`, marked |
| [Scans for confined keys end a restricted user's renewed leases](bug-renewal-scans.md) | fixed | `TestARenewalDoesNotWaitForAScanOfOtherUsersConfinedKeys`, `TestARenewedLeaseOutlastsAnOutageOfItsChecks` |
| [An outage ended leases that were being renewed](lease-keepers.md) | fixed | `TestAnOutageDoesNotCountAgainstALease`, `TestRenewedLeasesLastThroughFaults` |
| [After a recovery, time in doubt ended renewed leases](bug-doubt-ends-leases.md) | fixed | `TestALeaseCanStillBeRenewedWhenItsRowsHaveBeenInDoubt` |
| [A restricted user's lease ended if its client moved while its check could not be made](bug-first-check-in-an-outage.md) | fixed in part | `TestARenewedLeaseOutlastsAnOutageOfItsChecksThoughItsClientMoves`, `TestAnOutageOfItsIndexAloneDoesNotCountAgainstALease`; `TestALeaseIsRenewedInAnOutageByARightThatIsNewerThanItsConfinedKey`, marked |
| [An unfinished restore holds up locks, watches and backups outside its prefix](bug-beside-a-restore.md) | fixed, but for a restore that is running | `TestAnUnfinishedRestoreHoldsNoLockOutsideItsPrefix`, `TestAnUnfinishedRestoreHoldsUpNoEventOutsideItsPrefix`, `TestAnAbandonedRestoreBreaksNoChainOfBackups` |
| [The client's own Mutex and Election can have two holders](bug-client-recipes.md) | open | `TestAClientsMutexThatHasLostItsPlaceDoesNotPassOthers`, marked |
| [Writes that exceed a slow link can wait 4 to 8 s, where 3 are promised](bug-excess-waits.md) | fixed | `TestWritesThatExceedALinkWaitOnlyThreeSeconds`; `TestAnExcessWritesWaitsDoNotAddUpWhenItsLeaderMoves` |
| [On slow disks a replica fell seconds behind its own log, and writes were refused](bug-prefetch-convoy.md) | fixed | `TestDisksThatAreSlowHoweverLittleTheyWriteHaveNothingRefused` |
| [Waits for locks add up along chains of transactions](bug-lock-backlog.md) | fixed for chains, and open for queues | `TestWaitsForExclusiveLocksDoNotAddUpWhileALinkIsCut`; `TestHotKeysHoldNobodyUpThoughCommitsAreSlow`, marked |
| [A flood of batches delays a light client of a node with one core](bug-one-core-flood.md) | open; fixed for renewals | `TestNoFloodOfBatchesDelaysARenewalUntilItsClientGivesUp`, `TestNoFloodOfBatchesDelaysARenewalAtANodeThatIsNoReader`; `TestAFloodOfBatchesHoldsUpNoLightClientOfANodeWithOneCore`, marked |
| [A reaper took another's progress for a stop, and repeated its work](ending-leases.md#a-reaper-took-anothers-progress-for-a-stop) | fixed | `TestNoReaperRepeatsTheWorkOfOneThatIsBehind` |
| [Packet loss costs a lightly used link over 1.7 times the bytes](bug-parity-on-a-light-link.md) | open | `TestLossCostsALightLinkNoMoreThanABusyOne`, marked |
| [A leader's pin to a site behind a deep buffer did not finish while writes filled the link](bug-pin-behind-deep-buffer.md) | fixed in part | `TestALeaderIsPinnedBehindADeepBufferThatWritesFill`; `TestALeaderIsPinnedBehindADeepBufferThatLargeValuesFill`, marked |
| [A restart after a crash took 71 s](store-tuning.md#a-restarts-work) | fixed | `upkeep`'s script `checkpoint` |
| [History never expired on a node that restarted often](store-tuning.md#history-across-restarts) | fixed | `upkeep`'s script `restarts` |
| [A refill of small replicas keeps rewriting the store](bug-refill-compactions.md) | open | `TestARefillOfSmallReplicasDoesNotKeepRewritingTheStore`, marked |
| [A flood of unread `RangeStream` calls takes a node past its memory limit](bug-stream-flood-memory.md) | fixed in part | `TestEveryUnreadMessageOfARangeStreamIsCounted`, `TestEveryUnreadFragmentOfAWatchIsCounted` |
| [Faults that no node can see](bug-undetectable-faults.md) | open | `TestOldDisksOnAMajorityLoseNoWrite`, marked |
| [A damaged replica answered wrongly](row-checksums.md) | fixed | `TestADamagedReplicaAnswersNothingWrongBeforeItIsChecked`, `TestBadMemory` |
| [The header of a watch's creation can be below an acknowledged write](bug-watch-creation-header.md) | fixed | `TestAFeedOfThePresentStartsAfterWhatAnotherNodeHasAnswered` |
| [After `recover`, a barred learner holds up two other groups](bug-barred-learner-after-recovery.md) | fixed | `TestARecoveredGroupDropsALearnerThatItMayNotFill` |
| [A late Unlock ends the next grant](bug-late-unlock.md) | fixed | `TestALateReleaseLeavesTheNextGrant` |
| [A write with a very large answer was applied, and answered as unknown](bug-answer-of-a-write.md) | fixed in part | `TestAWriteWhoseAnswerGrowsAfterItsRehearsalIsAnsweredOrRefused`; `TestAWriteThatWaitsLongForMemoryIsAnsweredOrRefused`, marked |
| [Without TLS, anybody could join a protected cluster](bug-auth-without-tls.md) | fixed in part | `TestWithoutTLSAStrangerCannotJoinAProtectedCluster`; `TestWithoutTLSAProtectedNodeTakesNoStrangerForAPeer`, marked |
| [Behind a deep queue, requests fail although the traffic fits the link](bug-deep-queue.md) | fixed in part | `TestScansBehindADeepQueueFailNoRequest`; `TestValuesThatTakeASecondToCrossADeepQueueFailNoRequest`, marked |
| [The failover of many groups fed on itself when processors were short](bug-election-storm.md) | fixed in part | `TestElectionsTakeNoLongerThanTheirWork`; `TestEveryKeyIsServedInTimeWhenANodeWithThousandsOfGroupsFails`, marked |
| [One row that could not be read stopped other leases from expiring](bug-expiry-stalls.md) | fixed in part | `TestLeasesEndInTimeBesideARevocationThatCannotFinish`; `TestALeaseGrantedBetweenSlowPollsEndsInTime`; `TestALeaseNextToALockedOneEndsInTimeThoughPollsAreSlow` |
| [Leases end late while sites are down](bug-dead-sites-turns.md) | fixed | `TestLeasesEndInTimeWhileTwoOfFiveSitesAreDown` |
| [A node that could send but not hear delayed a revocation](bug-deaf-revocation.md) | fixed | `TestANodeThatHearsNoAnswerSeemsToTakeNoLaterLease`; `TestAChangeWaitsNoLongerThanWasPromisedForANodeThatCannotHear` |
| [The end of a lease of 200,000 keys stalled every node, and ended renewed leases](ending-leases.md) | fixed | `TestALargePrepareIsFoundOnceByAWriteOfTheSameKeys`, `TestOneReaperDeletesALargeLeaseInPieces` |
| [A second cluster served after a restart, or at a new address](bug-second-cluster-serves-on.md) | fixed | `TestASecondClusterAtNewAddressesRefusesEvenAfterARestart` |
| [A lab could not be resumed once a node had been removed](bug-lab-resume.md) | fixed | `TestALabResumesWithoutANodeThatHasBeenRemoved` |
| [Nodes waited for ever for `join` nodes that had been removed](bug-join-nodes-gone.md) | fixed in part | `TestAWipedNodeRejoinsOnceItsJoinNodesAreRetired`; `TestAClustersOnlyMemberServesUnaidedAfterAReboot`, marked; `TestAClustersOnlyMemberServesUnaidedAfterARestart`, marked |
| [Leases in a group that was down cost a client its healthy ones](bug-renewals-beside-outage.md) | fixed | `TestALeaseWhoseConfinedKeysAreDownDelaysNoOtherRenewal` |
| [A restricted user's flood of leased puts ended others' leases](bug-leased-flood.md) | fixed | `TestVettingMeetsNoLockOfAnAllowedKey`, `TestRenewalsWhoseChecksAreSlowAreNotRefusedInAnOverload` |
| [A flood of wrong passwords refused right ones](bug-login-flood.md) | fixed in part | `TestGuessersThatKeepReconnectingTryFewerPasswordsThanOnEtcd`; `TestAThousandNewGuessersRefuseNoLogin`, marked; `TestGuessersThatKeepReconnectingRefuseNoLogin`, marked |
| [Leases that lapsed together ended late](bug-mass-expiry.md) | fixed, up to a limit | `TestACrowdOfLeasesDelaysNoOther`; `TestLeasesThatLapseTogetherAllEndInTime`, marked |
| [A flood of puts under one lease stalls across a split](bug-one-lease-across-a-split.md) | fixed | `TestAnUnlockLeavesACrowdThatOnlyComparesItsKeyUntilTheNextTick` |
| [A watch that was catching up could end with "out of order"](bug-watch-repeats-a-change.md) | fixed | `TestAScanThatGoesOnInAFileRepeatsNoChangeThatWasSentFromItsNote` |
| [`recover` went by one node's old users and roles](bug-old-rules.md) | fixed in part | `TestARecoveryGoesByTheNewestRulesOfAnySurvivor`; `TestANodeThatMissedARevocationShowsThatUserNoStatus` |
| [One client stalls the others for 2 to 25 s](bug-one-client-stalls.md) | fixed in part | `TestAFloodOfCompactionsHoldsUpNobody`; `TestSlowReadersHoldUpNoNewClientsRangeOfTheSameSize`, marked |
| [An overloaded cluster served almost no client with a short timeout](bug-short-timeouts.md) | fixed | `TestClientsWithShortTimeoutsAreServedInAnOverload`; `TestClientsWithShortTimeoutsAreServedWhileTheDisksAreOverloaded`; `TestClientsWithShortTimeoutsAreServedOnOtherSeeds` |
| [A time service could slew the clock that times leases](bug-slewed-clock.md) | fixed in part | `TestClusterTimesAgreeSoonAfterASlew`; `TestClusterTimesAgreeWhileAGoodClockIsSlewedAway`, marked |
| [Leaders moved behind a slow link for a slight gain, and fled at the next surge](bug-slight-gain-behind-a-link.md) | fixed in part | `TestValuesThatTakeASecondToCrossADeepQueueFailNoRequest`, marked |
| [No leader was elected while every disk was slow](bug-slow-disk-elections.md) | fixed in part | `TestVotersWhoseDisksAreAllSlowElectALeader`; `TestAFailoverKeepsTheBoundWhileEveryDiskIsSlow`, marked |
| [A revocation beside a paused node took over 3.2 s](bug-slow-revocation.md) | fixed | `TestAWholeRevocationBesideASilentNodeTakesNoLongerThanWasPromised`; `TestARevocationDuringAFailoverTakesNoLongerThanWasPromised` |
| [A call that had been given up deleted a holder's key](bug-two-holders.md) | fixed | `TestALateCleanUpLeavesTheKeyOfARetry` |
| [A warm restart waits if a needed voter of the system group has not met it](bug-warm-strangers.md) | fixed in part | `TestAWarmRestartServesBesideADeadVoterThoughTheOtherIsNew`; `TestTwoWarmRestartsServeBesideDeadVotersThoughOneMissedTheOthersReboot`, marked |
| [A watch from the very revision of a Compact was cancelled](bug-watch-at-compact.md) | fixed in part | `TestAFeedFromTheRevisionOfACompactIsServed`; `TestAFeedFromACompactAtALargeDeletionIsServed`, marked |
| [A restore that was given up left its users and leases](bug-abandoned-restore.md) | fixed | `TestARestoreThatIsGivenUpLeavesNothingToTheNext` |
| [A backup to a directory failed if the nodes had their own user](bug-backup-by-another-user.md) | fixed | `TestANewDirectorySuitsThoseWhoMayWriteInItsParent` |
| [A backup during a restore stopped it from resuming, and passed for whole](bug-backup-during-restore.md) | fixed | `TestABackupDuringARestoreNeitherStopsItNorPassesForWhole` |
| [`backup` saved a second cluster through a node that refused all clients](bug-backup-of-a-second-cluster.md) | fixed | `TestABackupThroughANodeOfASecondClusterIsRefused` |
| [Confined values reached a barred site in another group's log](bug-barred-log.md) | fixed | `TestAReplicaThatIsAddedAgainIsSentNoBarredKeyFromBeforeASplit` |
| [With certificates, a wrong wall clock kept a node from starting](bug-certificate-clock.md) | fixed | `TestAWrongWallClockDoesNotKeepANodeWithCertificatesFromServing` |
| [`chaos` took a group of leases' records to hold clients' keys](bug-chaos-lease-group.md) | fixed | `TestAGroupOfLeasesHoldsNoClientsKey` |
| [A deleted restart token made the next restart cold, with no warning](bug-deleted-token.md) | fixed | `TestARestartIsWarmThoughItsTokenWasOnceDeleted` |
| [A lone member that was killed during a sync restarted as if its machine had rebooted](bug-lone-member-cold.md) | fixed | `TestABatchFromAfterTheOpeningDoesNotDecideWhetherALogMatches` |
| [A disk from before its cluster grew served beside empty ones](bug-disk-from-before-growth.md) | fixed | `TestADiskFromBeforeItsClusterGrewServesNothingBesideEmptyOnes` |
| [A disk from before its node joined a group gave wrong answers](bug-disk-older-than-its-group.md) | fixed | `TestADiskOlderThanItsGroupRenewsNoLeaseThatItEnded` |
| [`doubt` could not name the records of leases that it listed](bug-doubt-names-leases.md) | fixed | `TestKeysInDoubtAreChosenAsTheyAreListed` |
| [A member served an earlier cluster that lay under its mount point](bug-earlier-cluster-under-mount.md) | fixed | `TestAMemberServesNoOtherClusterThanItHasNoted` |
| [After "lease not found", the lease's keys were still there](bug-ended-yet-there.md) | fixed | `TestALeaseIsGoneOnceAClientHearsOfItsEnd` |
| [A write could wait for ever for its answer's memory](bug-endless-reread.md) | fixed | `TestAWriteWhoseAnswerNeverGetsMemoryEndsAndSaysThatItWasApplied` |
| [`doubt export` left out leases](bug-export-without-leases.md) | fixed | `TestAnExportHasWhatAWithheldPutDoesToALease` |
| [`finalize` went by the builds that nodes had run before](bug-finalize-by-old-records.md) | fixed | `TestFinalizingGoesByTheBuildsThatRun` |
| [A quiet watch's first progress notice came after 10 s](bug-first-notice.md) | fixed | `TestAQuietWatchGetsItsFirstNotice` |
| [Leaders fled one full link to a thinner one](bug-flight-to-a-thin-site.md) | fixed | `control/testdata/links` |
| [A nearly full disk refused the writes that end a lease](bug-full-disk-refuses-ends.md) | fixed | `TestANearlyFullDiskRefusesNoWriteThatEndsSomething` |
| [Unread JSON answers were not counted against memory](bug-gateway-memory.md) | fixed | `TestAJSONAnswerIsCountedUntilItHasBeenWritten` |
| [A given-up node answered reads of the past after `recover` had ended](bug-given-up-node-reads-the-past.md) | fixed | `TestAGivenUpNodeReadsNoPastOnceARecoveryThatRebuildsNothingHasEnded` |
| [After a recovery, a prefix took no write because its neighbour's sites were lost](bug-held-by-a-neighbour.md) | fixed | `TestARecoveredPrefixDoesNotWaitForTheLostSitesOfItsNeighbour` |
| [A rebuilt group held its writes with all its nodes back](bug-held-for-good.md) | fixed | `TestNoMoreSitesAreNeededThanAPolicyLists` |
| [Behind a deep queue, an import stopped waiting for the site that it had flooded](bug-import-escapes.md) | fixed | `TestAThinHubDoesNotCollapse` |
| [An only survivor's interrupted recovery could not be resumed](bug-interrupted-only-survivor.md) | fixed | `TestAnOnlySurvivorsInterruptedRecoveryCanBeRunAgain` |
| [`recover` said that it had kept writes which it withheld](bug-kept-up-to.md) | fixed | `TestNoWithheldWriteIsSaidToBeKept` |
| [Tokens never expired, and connections outlived their authority](bug-lasting-tokens.md) | fixed | `TestNoConnectionOutlivesItsAuthority` |
| [Groups with little traffic switched a minute after their neighbours](bug-late-neighbours.md) | fixed | `TestGroupsWithLittleTrafficSwitchWithTheirNeighbours` |
| [A paused node could make a restore's change after its end](bug-late-restore-step.md) | fixed | `TestAPausedNodeChangesNoSettingAfterItsRestore` |
| [A moment between two backups had the wrong leases](bug-lease-between-backups.md) | fixed | `TestAMomentBetweenBackupsHasItsOwnLeases` |
| [Long leases could end early](bug-lease-ends-early.md) | fixed | `TestALongLeaseLastsItsTTLByAFastClock`, `TestALongLeaseLastsItsTTLThoughAllClocksRunFast` |
| [Lists of leases, and of their keys, were of no one moment](bug-lease-snapshots.md) | fixed | `TestWhatIsSaidOfLeasesIsOneSnapshot` |
| [A lone node on an unmounted volume served an empty store](bug-lone-node-unmounted.md) | fixed | `TestALoneNodeServesOnlyTheStoreThatItHasNoted` |
| [A damaged copy of the users and roles meant that Auth was off](bug-lost-rules.md) | fixed | `TestDamagedRulesOpenNoAdminPort` |
| [A restart made a barred node forget its second erasure](bug-forgotten-erasure.md) | fixed in part | `TestALeasedKeysNameLeavesItsBarredSiteThoughThatRestarts`; `TestNoTieNamesALeasedKeyInASiteThatIsBarredFromIt`, marked |
| [An erasure copied a name that a replica had forgotten](bug-names-in-a-saved-state.md) | fixed | `TestABarredKeysNameLeavesAStateThatWasSavedEarlier` |
| [A barred site kept the names of leased keys](bug-names-in-the-lease-index.md) | fixed in part | `TestALeasedKeysNameLeavesTheTiesAndRecordsOfOtherGroups`; `TestAnOutcomeThatIsKeptForItsCoordinatorNamesNoLeasedKey`, marked |
| [A barred site kept values in `previous/` and `evidence/`](erasing-everywhere.md) | fixed | `TestBarredDataLeavesWhatANodeHasSetAside` |
| [An erasure left keys' names in Pebble's manifest](bug-names-in-the-manifest.md) | fixed | `TestErasedKeysNamesAreInNoFile` |
| [A barred site keeps the names of some keys](bug-names-in-ties.md) | fixed | `TestABarredKeysNameLeavesEveryFileOfItsSite` |
| [A restore of a prefix into a new store could revive a revoked lease](bug-new-store-revives-lease.md) | fixed | `TestANewStoreKnowsTheLeasesOfTheOneThatItLeft` |
| [A recovery gave up a node that had just been let in](bug-newcomer-given-up.md) | fixed | `TestANodeThatIsMakingItsFilesIsNotTakenForLost` |
| [A restore silently took an older backup](bug-newest-backup.md) | fixed | `TestTheNewestBackupHasTheHighestRevision` |
| [With one node down in each site, some leases never expired](bug-no-reaper.md) | fixed | `TestOneNodeDoesTheDutiesOfAllThatAreDown` |
| [A new `Observe` waited for ever at a site that was cut off](bug-observe-waits.md) | fixed | `TestANewObserverIsRefusedInAnOutage` |
| [A disk that was set back during `finalize` could take new entries unmarked](bug-old-disk-during-finalize.md) | fixed | `TestAListenerThatIsConnectedAlreadyTakesARaisedFloorFirst` |
| [The original of an only member's moved disk served beside its copy](bug-only-members-original.md) | fixed | `TestTheOriginalOfAnOnlyMembersMovedDiskServesNothing` |
| [An outage ended the Go client's watches for good](bug-outage-ends-watches.md) | fixed | `TestAWatchOutlastsAnOutage` |
| [A node with an old disk had all its writes refused](bug-outranked-boot.md) | fixed | `TestANodeWritesThoughALostBootHadAHigherNumber` |
| [A moment between two backups put keys in a site that was always barred to them](bug-policy-between-backups.md) | fixed | `TestAMomentBetweenBackupsHasItsOwnPolicies` |
| [A write just after `policy set --sites` reached a barred site](bug-policy-returns-early.md) | fixed | `TestAWriteJustAfterPolicySetReachesNoBarredSite` |
| [A deleted user could read a restored prefix](bug-prefix-after-abandoned-restore.md) | fixed | `TestAPrefixIsClosedToTheDeletedUsersOfARestoreThatWasGivenUp` |
| [A recovered prefix confirmed writes on one disk in a barred site](bug-recovered-in-barred-site.md) | fixed | `TestARecoveredGroupAcknowledgesNoWriteThatItsSitesCannotKeep` |
| [An incremental backup took a key that was deleted and put at once for a new one](bug-recreated-key-in-backup.md) | fixed | `TestAnExportThatDoesNotReadNeverBlocksTheLoop` |
| [Nodes that are short of CPU can fail to reconnect](bug-redial-storm.md) | fixed | `TestManyUnansweredLanesDialNoMoreOftenThanAFew` |
| [380 nodes did not form a cluster](bug-lease-stampede.md) | fixed | `sim.TestALargeClusterAsksLittleOfAnyNode` |
| [The size of a transaction's answer was judged on something other than the transaction](bug-rehearsal.md) | fixed | `TestABranchThatIsNotTakenDoesNotMakeAnAnswerTooLarge` |
| [A flood that filled the links ended other clients' leases](bug-renewals-behind-a-full-link.md) | fixed | `TestAFloodThatFillsTheLinksHoldsUpNoRenewals` |
| [One locked lease ended the others that its node renewed](bug-renewals-held-by-one-lease.md) | fixed | `TestALockedRowHoldsUpNoOtherLeasesRenewal` |
| [A flood of large writes ended its client's leases](bug-renewals-shed.md) | fixed | `TestAConnectionThatHasNoRoomStillRenewsItsLeases` |
| [One key in doubt kept other keys from expiring](bug-repair-stops-at-doubt.md) | fixed | `TestAKeyInDoubtKeepsNoOtherLeaseFromExpiring` |
| [Rebuilding a lost node's replicas can fill its neighbours' disks](bug-repairs-fill-disks.md) | fixed | `TestRebuildingALostNodesReplicasFillsNoDiskWhileOthersHaveRoom` |
| [A restore revives a large lease that was half deleted](bug-restore-amid-a-leases-end.md) | fixed | `TestAMomentAmidTheEndOfALargeLeaseDoesNotReviveIt` |
| [A restore counted keys whose lease had ended](bug-restore-counts-doomed-keys.md) | fixed | `TestARestoreWhoseLeasesKeepEndingSucceedsOnlyWithItsKeys` |
| [A restored prefix lost the sites that it inherited](bug-restore-drops-inherited-sites.md) | fixed | `TestAPrefixKeepsItsInheritedSitesUnderAWiderPolicy` |
| [A restore dropped a client's key that was named like its own](bug-restore-drops-lookalike.md) | fixed | `TestAClientsKeyThatIsNamedLikeARestoresIsSelected` |
| [A restore gave a held lock to its waiters](bug-restore-loses-order.md) | fixed | `TestRestoredKeysKeepTheOrderOfTheirCreation`; `TestRestoredKeysKeepTheOrderOfTheirLastWrites` |
| [A restore wrote a deleted key again if its lease ended](bug-restore-rewrites-deleted-key.md) | fixed | `TestNoClientUsesTheKeysOfAnUnfinishedRestore`; `TestARestoreResumesWithItsConfinedKeysWithoutTheHistory` |
| [`restore --as-of` brought back revoked users](restore-into-a-cordon.md#users-and-roles-between-backups) | fixed | `TestAMomentBetweenBackupsHasItsOwnUsersAndRoles` |
| [A restore silently took an older backup than the newest](bug-restore-of-stale-newest.md) | fixed | `TestAResumedRestoreTakesTheNewestBackupOrNamesIt` |
| [A restore removed the operator's sites](bug-restore-takes-back-sites.md) | fixed | `TestNoSitesAreWidenedAfterARestoreIsGivenUp` |
| [A chain could not be restored, or brought deleted keys back](bug-restore-trusts-its-chain.md) | fixed | `TestAChainThatMisstatesWhatItReplacedIsRestored` |
| [A restore replaced a client's put, or undid its deletion](bug-restore-undoes-clients-writes.md) | fixed | `TestNoClientUsesTheKeysOfAnUnfinishedRestore` |
| [A restore overrode the cluster's own sites](bug-restore-widens-sites.md) | fixed | `TestARestorePermitsNoSiteThatTheClusterBars` |
| [A restore lost leased keys, and revived revoked leases](bug-restored-leases.md) | fixed | `TestARestoreThatResumesAfterItsKeysWereOpenedSucceedsOnlyWithThem` |
| [A resumed restore set no policies](bug-resumed-without-policies.md) | fixed | `TestARestoreThatSkippedItsPoliciesResumesOnlyWithoutThem` |
| [Just after a recovery, a revocation left a key](bug-revoke-before-repair.md) | fixed | `TestARevocationJustAfterARecoveryLeavesNoKey`, `TestNoHistoryShowsAKeyBeyondItsLease` |
| [After a recovery, a lease was said to be gone, and then came back](bug-lost-lease-comes-back.md) | fixed | `TestALostLeaseComesBackOnlyIfNobodyWasToldOfItsEnd` |
| [After a recovery, a restore brought back an ended lease and its key](bug-restore-revives-orphan.md) | fixed | `TestARestoreLeavesOutTheKeysThatHadOutlastedTheirLeases` |
| [A revocation deleted a key that its user could not write](bug-revoke-unchecked.md) | fixed | `TestAKeyThatIsAttachedAfterTheCheckIsCheckedToo` |
| [A restart just after a sweep left deleted data's room unfreed](bug-room-after-a-restart.md) | fixed | `TestWhatASweepHasDroppedIsReclaimedAfterARestart` |
| [Soon after a recovery, a site that was cut off held its requests](bug-screen-waits-in-a-cut.md) | fixed | `TestANodeThatIsCutOffAfterARecoveryRefusesAtOnce` |
| [A node that refused all clients still served watches and changed its users](bug-second-cluster-serves.md) | fixed | `TestEveryServiceOfASecondClusterRefuses` |
| [A prefix of another cluster's backup revived a revoked lease](bug-second-prefix-revives-lease.md) | fixed | `TestASecondPrefixFromAnotherClusterRevivesNoLease` |
| [Large values that came over a second apart were never paced](bug-seldom-writes-unpaced.md) | fixed | `TestLargeValuesThatComeSeldomArePacedToo` |
| [A backup silently ended another destination's history](bug-seventeenth-pin.md) | fixed | `TestNoPinTakesAnothersPlace` |
| [One lease's trouble ended the other renewals of its stream](bug-shared-renewals.md) | fixed | `TestOneFailingGroupStopsNoOtherRenewalsOfAStream` |
| [A large put crossed a slow link twice, or three times with Auth on](bug-slow-put-sent-twice.md) | fixed | `TestALeaderLogsASlowWriteAfterChangesThatTakeNoRightAway` |
| [Writes that the disks could not take all timed out, and none was refused](bug-slow-disk-collapse.md) | fixed | `TestWritesThatTheDisksCannotTakeAreRefused` |
| [A restart failed a standby that had waited for longer than the retention](bug-standby-compacted.md) | fixed | `TestAFeedOfAKeyThatHasNotChangedNeedsNoHistory` |
| [A far node's change of policy waits for as long as nearer nodes make others](bug-starved-policy-change.md) | fixed | `TestAFarNodesPolicyIsSetWhileUnrelatedOnesChange` |
| [A clean stop closed connections that it had greeted](bug-stop-closes-greeted.md) | fixed | `TestAConnectionThatAStopIsClosingIsNotServed` |
| [A clean stop cut answers short, and told streams "no leader"](bug-stop-cuts-answers.md) | fixed | `TestAStoppingNodeFinishesASlowAnswer` |
| [A wrong clock won a tie while a site was down](bug-tied-clocks.md) | fixed | `TestANodeThatBootsBesideAnOutvotedOneKeepsItsGoodClock` |
| [A restore as of a time included later writes](bug-time-of-a-slow-backup.md) | fixed | `TestATimeBeforeASlowBackupHasNoLaterWrite` |
| [gRPC through a proxy failed under TLS](bug-tls-proxy.md) | fixed | `TestAProxyThatOffersBothVersionsOfHTTPCanForwardGRPC` |
| [After a recovery, one lease's keys went at different revisions](bug-torn-lease.md) | fixed | `TestARepairDeletesNoPartOfASealedLease` |
| [Three rules that held only while other code was right](bug-trusted-peers.md) | fixed | `TestAReplyToAnotherRequestAnswersNoGet` |
| [After a recovery, a resumed restore's leased keys were deleted as orphans](bug-restored-keys-pass-for-orphans.md) | fixed | `TestNoLeaseIsBoundThatHasLeftATombstoneDuringTheRestore` |
| [A moment during a restore had only some of its keys](bug-moment-amid-a-restore.md) | fixed | `TestAMomentAmidARestoreHasNoneOfItsKeys` |
| [Two restores that began together both went ahead](bug-two-restores-at-once.md) | fixed | `TestOfTwoRestoresThatOverlapOnlyOneGoesAhead` |
| [A list of two sites left its group at two voters for good](bug-two-voters.md) | fixed | `TestAShortListLetsItsVotersFollowItsSitesNodes` |
| [No check found damage to an old version](bug-unchecked-old-versions.md) | fixed | `TestACheckFindsDamageToAnOldVersion` |
| [Typing `yes` could give up a node that the plan had not named](bug-unseen-lost-node.md) | fixed | `TestConfirmingAPlanThatLosesNoNodeAsksToLoseNone` |
| [Nodes sent S3 a header that their URL did not sign](bug-unsigned-checksum.md) | fixed | `TestALentPutSendsNoHeaderThatItsURLShouldSign` |
| [A warm restart waited if the node was being made a voter](bug-warm-incoming-voter.md) | fixed | `TestAWarmRestartOfAnIncomingVoterServesBesideADeadOne` |
| [A warm restart does not cover a split that a snapshot skips](bug-warm-skipped-split.md) | fixed | `TestWarmRestartsBesideDeadVoters` |
| [One group that a node has not rejoined can stop others at its next restart](bug-warm-unrejoined.md) | fixed | `TestASecondWarmRestartServesThoughAnotherGroupWasNotRejoined` |
| [A few wide watches took the CPU that refills needed](bug-wide-watch-polls.md) | fixed | `TestAWatchThatWaitsForOneReplicaLooksAtNoOther` |
| [Widening one prefix's sites copied another's values to barred sites, where they could stay](bug-widened-policy.md) | fixed | `TestWideningAPolicyCopiesNoKeyThatAnotherConfines` |
| [The window of requests over a thin link overshot its target](bug-window-overshoots.md) | fixed | `TestASiteThatAsksForTooMuchStillGetsWhatItsLinkCanCarry` |
| [A withheld write was applied over newer ones](bug-withheld-twice.md) | fixed | `TestAnAcceptedKeyThatIsInDoubtAgainGetsNoWriteThatWasWithheldBefore` |
| [A leap of the clocks made other nodes refuse a new token](bug-token-leap.md) | fixed | `TestALeapOfTheClusterTimeDoesNotAgeAToken` |
| [A write was applied after its revocation had returned](bug-write-after-revocation.md) | fixed | `TestARevocationOutlastsTheWritesOfASilentNode` |
| [A node that booted with a slow clock was not outvoted while a site was down](bug-boot-behind.md) | fixed for one clock that is over 105 ms slow | `clustertime/testdata/boot-behind` |
| [After most wall clocks went back, leases ended 5% late](bug-lease-late-in-a-lead.md) | now allowed, for every lease | `TestALongLeaseEndsWithinFivePercentAfterItsTTL` |
| [With cgo, the cache of blocks took far more memory than its size](bug-malloc-arenas.md) | fixed | `TestANodeHasOneArena` |

## One file each

The later bugs each have a file, which says how it showed, its cause, the fix, the test and the cost.

### Fixed

- [A starved processor stayed slow after its fault had ended](bug-starved-past-its-end.md)
- [A node that had restarted seemed empty](bug-restart-seems-empty.md)
- [`/api/advance` accepted a revision that broke the cluster time for good](bug-advance-too-far.md)
- [A get off the loop could put its node's cluster time ahead](bug-get-puts-clock-ahead.md)
- [Two threads flushed one queue](bug-flushed-twice.md)
- [A new leader and its diverged voter waited for each other](bug-leader-behind-diverged-voter.md)
- [A wait advised giving up nodes that were healthy](bug-advice-names-healthy-nodes.md)
- [A backup that ran across a recovery was torn, and replaced the last good one](bug-backup-across-recovery.md)
- [A backup failed if its node died as it began](bug-backup-loses-its-node.md)
- [`backup` saved another store's keys, and `restore` could write to one](bug-backup-of-another-store.md)
- [Reads that are cancelled leak the memory for answers](bug-cancelled-reads.md)
- [`groups` listed a group as working after its leader had said that it was down](bug-census-early-answer.md)
- [`chaos` passed a store that acknowledges writes without waiting for its readers](bug-chaos-stale-readers.md)
- [The checker of histories had one false alarm, and three excuses that were too wide](bug-checker-excuses.md)
- [The simulation held a read's header to more than is promised](bug-checker-failed-read-header.md)
- [One client takes a node past its memory limit](bug-client-memory.md)
- [A range comparison that was clipped to one key could leave a transaction in part](bug-clipped-range.md)
- [A retained revision was called "compacted" while a replica was behind on a split or a merge](bug-compacted-while-behind.md)
- [The advice for a damaged disk destroyed the only copy](bug-damage-advice.md)
- [A damaged large value hung a node, and a damaged blob file panicked it](bug-damaged-values.md)
- [A test of the dashboard failed now and then, as its lab stopped](bug-dashboard-teardown.md)
- [Replicas that were known to differ went on serving, and copies outvoted a sound one](bug-disputes.md)
- [An empty directory excused a voter, and one old disk then lost writes](bug-empty-disk-excuse.md)
- [A replica on an old disk never caught up under the leader that it had acknowledged](bug-forgotten-acknowledgement.md)
- [An old disk guessed at its ceilings, and a write landed below a read](bug-forgotten-ceiling.md)
- [A heartbeat that had waited out a cut let one wrong clock move the cluster time](bug-held-heartbeat.md)
- [In a total outage `groups` and `/readyz` said that all was well](bug-hidden-outage.md)
- [A node that missed a merge, and a split at the same key, lost the right half's history](bug-history-behind-a-merge-and-split.md)
- [A barred site could not hand over history that a snapshot had left below a gap](bug-history-below-a-gap.md)
- [A policy dropped the last copy of some history, on a node that had missed a split](bug-history-in-a-barred-site.md)
- [A replica that missed a split lost the right half's retained history](bug-history-behind-a-split.md)
- [A retained revision is lost with the only replicas that have it](bug-history-on-one-replica.md)
- [A later boot could have a lower request incarnation](bug-incarnation-wrap.md)
- [A sweep that a crash cut short was never finished](bug-interrupted-sweep.md)
- [Small puts with `ignore_value` filled every disk](bug-keep-value.md)
- [After a merge, a snapshot could hide a committed write on one replica](bug-kept-history.md)
- [`restore` and `merge` put keys in sites that their policy bars](bug-keys-in-barred-sites.md)
- [An old disk acknowledged an entry of a leader that it had helped to depose](bug-late-acknowledgement.md)
- [A volume that was mounted under a running node was overwritten](bug-late-mount.md)
- [A read's limit counted once for each group towards the size of its answer](bug-limit-in-each-group.md)
- [A log that had lost its end was taken for whole](bug-log-cut-short.md)
- [Keys that shared their first 256 bytes were never split](bug-long-prefix.md)
- [One bad bit in Pebble's manifest rolled the store back](bug-manifest-rollback.md)
- [Neighbours that merged together froze keys for as long as the chain took](bug-merge-chain.md)
- [A merge could chase a neighbour that kept moving](bug-merge-chases-a-move.md)
- [While a site was cut off, `merge` hung for 30 s in silence](bug-merge-in-a-cut.md)
- [A node's name was taken over too easily](bug-names-taken-over.md)
- [An empty node asked for a recovery that it did not need](bug-needless-recovery-advice.md)
- [One wrong wall clock moved the cluster's time, and a restore left it apart](bug-one-wrong-clock.md)
- [`groups` left out some of the voters of a group that was down](bug-outgoing-voters-unlisted.md)
- [A pin of the leader waited for a site that had long caught up](bug-pin-to-backlogged-site.md)
- [Two gaps in policies: a group that waited replaced no voter, and the system group ignored `two-sites`](bug-policy-waits.md)
- [Range deletes take memory without bound, and again at every start](bug-range-delete-memory.md)
- [`recover` took a cut for a loss](bug-recover-takes-a-cut-for-a-loss.md)
- [`recover` understated what it had lost](bug-recover-understates-loss.md)
- [A recovery waited for a group that was waiting for the recovery](bug-recovery-waits-for-itself.md)
- [A call to a missing streaming service sometimes ended with `EOF`, and no reason](bug-refused-stream.md)
- [`restore` refused two kinds of sound backup](bug-restore-refuses-sound-backups.md)
- [After `recover`, a healthy group answered an old revision otherwise](bug-rolled-back-revisions.md)
- [A new leader waited for ever for a voter whose disk had been found old](bug-silent-ceiling-wait.md)
- [Asking who has the right half's history stopped writes, or never ended](bug-silent-right-half.md)
- [An old disk that skipped a split, and restarted, voted too early](bug-skipped-split.md)
- [The tests of slots failed about once in 650 runs](bug-slot-test-flake.md)
- [`check` took 0.4 s for each group, however empty](bug-slow-check.md)
- [A node that waited for a silent voter could fail to stop gracefully](bug-slow-stop.md)
- [Writes waited without bound on a node with a small share of the revisions](bug-small-slot.md)
- [In one large site, nodes with no replica brought given-up voters back](bug-spare-nodes-share-continuity.md)
- [A stamp fell in a frozen group's log](bug-stamp-falls-in-frozen-group.md)
- [A restart just after a recovery and a split used a revision twice](bug-stamp-reused-after-a-split.md)
- [A move of replicas had a thin site sent data that it already had](bug-stranded-by-a-move.md)
- [Connections with no certificate could stop a node](bug-strangers.md)
- [Tests that start nodes by hand could be given each other's ports](bug-test-ports.md)
- [A read took more than two rounds](bug-third-round.md)
- [Contention on some keys made a node refuse others](bug-throttle-contention.md)
- [A reader whose release went unheard did not read again until the next write](bug-unheard-release.md)
- [One policy that was out of reach let others be broken](bug-unmet-policy-hides-others.md)
- [Two fixes to retained history waited for history that nobody needed](bug-waits-for-history-in-vain.md)
- [A leader that was paused for 0.3 s stalled its keys for 3 s](bug-waking-leader.md)
- [Writes were acknowledged on one disk, in a new cluster and after `recover`](bug-writes-on-one-disk.md)
- [`init` founded a second cluster beside a silent majority](bug-init-founds-a-second-cluster.md)
- [A replica behind a thin link ignored the entry that had silenced its leader](bug-ignored-append.md)
- [A new group had two voters for 2 s](bug-late-put.md)
- [A store that was older than its log went unnoticed](bug-store-behind-log.md)
- [A voter that had missed a change of voters never said whom it awaited](bug-stale-majority.md)
- [A voter needed one snapshot after another](bug-log-shed-after-snapshot.md)
- [A snapshot over a link of unknown capacity holds up other groups' entries](bug-snapshot-ahead-of-entries.md)
- [Watches that are catching up delay those that are current](bug-watches-catching-up.md)
- [A leader that woke from a pause proposed voters in too few sites](bug-woken-leader-voters.md)

### Fixed in part

- [A disk that was left behind could serve, once `recover` had waived its copy's check](bug-waived-copy.md)
- [After a flood behind a thin link, one failure stopped writes until a voter had caught up](bug-background-voter.md)
- [A leader behind a full link left it too slowly, and its site's writes timed out](bug-far-leader.md)
- [A load into 15,000 groups starved two batches, learned false limits, and ended uneven](bug-fleet-load.md)
- [A reader that was frozen with its clocks kept its lease](bug-frozen-reader.md)
- [Nodes that `recover` gave up could serve behind a cut](bug-given-up-nodes-serve.md)
- [A cut that healed made requests late everywhere](bug-heal-storm.md)
- [`recover` rolled back a transaction that clients had read since the loss](bug-read-since-loss.md)
- [`recover` left transactions in part without naming them, and applied one that was refused](bug-recover-torn-transactions.md)
- [A refill started hundreds of moves at once, and a pin waited behind them](bug-refill-burst.md)
- [A removed voter was excused in a plan that was out of date](bug-removed-voter.md)
- [A replica that moved far from its leader was sent one snapshot after another](bug-resent-snapshots.md)
- [A restart while another of three voters was down stopped the group](bug-restart-outage.md)
- [Revisions can go back after `recover`](bug-revisions-after-recovery.md)
- [The simulation's seeds seldom had many groups, and never timed a voter in the background](bug-seed-gaps.md)
- [A switch stuck for minutes, while a replica starved in the background](bug-stuck-switch.md)
- [After an import, a thin site's reads waited for seconds behind its own catching up](bug-unknown-downlink.md)

### Not fixed

- [The dashboard's test once could not start its browser](bug-browser-start.md)
- [The tests of thin links pass on an eased workload, and on chosen seeds](bug-eased-tests.md)
- [A pin of the leader waits for as long as writes fill its site's downlink](bug-pin-behind-full-link.md)
- [With no fault, a site behind a thin link fails thousands of requests](bug-thin-site.md)

## Found by the simulation

What a seed does changes with every change to the protocol, so a seed number here is only where the
bug was first seen. The tests named are in `lab/sim/script_test.go` unless another package is given.
Those in that file were each seen to fail with the fix taken out.

None of these gave a wrong answer; one that did is [further on](#found-while-finishing-the-handling-of-faults).
Numbers 1, 2, 4 and 7 could have cost data or lost a group for good.

### Groups that stopped

1. **Losing a site while a copy moved inside it stopped writes until the site came back.** Seeds
   843, 934 and 1009, as delays of 2.1 to 3.8 s that ended with the fault. During the move that site
   has two of the group's four copies. The voters kept their majority, but ending a dead reader's
   session took a majority of the copies, which is three. A session needs a majority to be *held*, so
   half are enough to end it. `TestASiteIsLostWhileItHasTwoOfFourCopies`.
2. **A voter without a copy would not vote.** Seeds 673, 771 and 784: no leader, ever. A node that
   catches up by snapshot skips the splits in between, and so is a voter of groups that it does not
   have. Only a leader can send it those, and after one more failure a leader needed its vote. A node
   that has never had a copy now votes as an empty log would. `TestAVoterThatSkippedASplitStillVotes`,
   and `replica.TestANodeThatNeverHadACopyVotesOnceInATerm`.
3. **Copies followed an heir that never took over.** Seed 138. The leader that proposed a split was
   deposed and skipped it by snapshot, but its node was alive, so a follower in the new group went on
   believing in it and refused every candidate. A follower now asks after a leader that has given it
   no entry, and every ask is answered. `replica.TestAnHeirThatNeverTakesOverIsGivenUp`.
4. **A copy acknowledged a merge that it could never apply.** Seed 606: it had been removed and added
   again, and caught up by the log across a merge made in its absence. The first fix, taking no entries
   past one's own removal, was too narrow. In seed 442 a snapshot displaced the right half while the
   left was being installed; three more merges queued behind that one, and the last belonged to a
   leader. Now a copy takes a merge into its log only if its node holds the other half's freeze, and
   otherwise asks for a snapshot. `replica.TestAMergeIsNotAcknowledgedWithoutItsOtherHalf`.
5. **Word of a later commit hid an earlier one.** By reading, while on number 2. A copy kept only the
   newest committed position that it had heard of. If that was of a later term it vouched for nothing,
   and a merge could not make its other half apply the freeze. Nor could it if that half led, and its
   followers had merged already. `replica.TestWordOfALaterTermDoesNotHideAnEarlierCommit`; no test
   for the leader's case.
6. **A snapshot could drop the right half of a split from a copy that had acknowledged it.** By
   reading, while on number 2. The keys might then be on one disk only. A copy now applies the
   group's last split, if it has it, before it takes a snapshot. That fix was too narrow: see the end.
7. **The controller dropped a draining voter that had no replacement.** Seed 1626. The site's other
   node was down, so the voters went from three sites to two, and a disk lost at that moment left the
   group without a majority for good. `TestADrainingVoterStaysUntilItIsReplaced`.
8. **A copy's removal could be forgotten.** By reading, against the model check's rules. The store
   could forget a copy before the log had its tombstone, and an old snapshot might then revive a
   voter without its entries. The store now waits for the log. No test.

### Work that never finished

9. **Removed copies stayed for ever.** Seeds 331, 367, 549 and 1196. The news of a removal was sent
   once, and a crash could also undo the discarding. Each node now asks a peer about one of its
   copies every 250 ms. `TestACopyThatMissedItsRemovalGoes`.
10. **A leader whose session had been ended never read again in its idle groups.** Seeds 322, 428
    and 1194. A peer's new session woke the groups shared with it, but the node's own woke none.
    `TestAnEvictedLeaderReadsAgainInItsIdleGroups`.
11. **Neighbours on different nodes of a site never merged.** Six of 500 seeds, once a healthy cluster
    was required to finish a merge. In `a, s = s[i], slices.Delete(s, i, i+1)` the deletion may run
    first, and it zeroes the element. `TestNeighboursOnDifferentNodesMerge`. The same code also followed
    a neighbour that was in mid-move onto two nodes of one site (seeds 748 and 1345), and could not
    finish a move of its own (seed 2382). Seeds alone catch those two.
12. **A copy could need snapshots for ever.** Seed 27638, with 1 KB of log in memory. The entries that
    follow a snapshot were shed before it arrived. A quarter of the budget is now spared for such a
    group. That fix was too narrow: see the end.

### Delays of more than two seconds

13. **The locks of a coordinator that had given up, but was alive, were left for 2.5 s.** Seeds 1116
    and 112. It had been cut off, and its prepares arrived when the cut healed. It now finishes its
    own attempts. `TestACoordinatorThatWasCutOffClearsItsLocks`.
14. **The fix for number 1 made every live coordinator look dead.** By reading, while on number 13.
    One caller passes no copies, and half of none is none. Locks were taken for abandoned after 0.45 s
    in place of 2.5 s, which cost retries only. No test.
15. **A failure during a freeze stopped the keys for 2.0 to 2.2 s.** Seeds 12094 and 12864. After the
    election came four rounds in a row: the neighbour's own change of plan, its refusal, the thaw,
    and the write. A refusal no longer waits its turn, and writes follow the thaw into the log.
16. **A delegated read was thrown away just before it finished.** Seed 7216, 2.6 s. It is now raced
    against the read that replaces it.
17. **A node with a stuck disk won an election.** Seed 29339, 2.2 s. Its peers' two votes were a
    majority without its own. Voters now refuse pre-votes to a node that they suspect.
18. **A new leader handed over at once, with the backlog unfinished.** Seed 21668, 2.005 s. After a
    failover it now stays for 1.2 s.
19. **A leader that had been cut off turned work away when it came back.** Seed 29562. It took the
    age of its queue for overload.

Timed seeds alone catch numbers 15 to 19.

### Crashes

20. **A leader removed its own copy, and panicked at its next proposal.** Seeds 1156 and 6244 of the
    first run of 10,000. It was elected under a joint configuration, committed the entry that took
    its vote, and then found itself an idle copy. `plan.TestALeaderNeverRemovesItself`.

## Found under contention

21. **Hot keys across groups made every wait grow, until requests failed.** `shapeshift chaos` with no
    faults. Reads of many keys starved behind locks and then took their own, and refused transactions
    kept their other locks and came straight back. [contention.md](contention.md) has the redesign,
    and what is left. `TestHotKeysHoldNobodyUp` and `TestGoodputLevelsOff` in `lab/sim/contention_test.go`.

## Open

The [known issues](../README.md#known-issues) list the open bugs that have [a file](#one-file-each). These older observations have none, and no test.

- **A large cluster that is starved of CPU can collapse.** 255 processes with a third of a core each lost their leaders at night.
  See [scale.md](scale.md#100-255-and-1000-processes).
- **`bench --groups` waits for minutes in a cluster of one site.** It seems to take several copies in a site for a move under way.
- **Some requests for hot keys are still over 2 s late around a fault.** See [bounds.md](bounds.md#the-third-pass).
- **`TestGroupsServeAndSwitchWhileTheSystemGroupIsDown` failed once, in eight runs at 8234305 or on the same server code.** Every write was served and the group did switch, but
  to `owner` at Long Beach, where the test waits for Singapore. For writes from Singapore alone the two tie at 120 ms, since its own acknowledgement completes
  Long Beach's majority. That is by arithmetic, and was not reproduced. Either a tie should go to the writer's site, or the test needs traffic with no tie. Neither has been changed.
- **One rollback in an hour of chaos made 215 requests late**, 47 of them on unshared keys, and was not traced. See [long-runs.md](long-runs.md).
- **Requests for hot keys can also be late while links are cut**: 11 in 405,000, and one seed in 2,000 of `TestCutLinks` (1007, at 8234305). See [cut-links.md](cut-links.md#what-is-left).

## Found after the simulation's long run

- **A voter one entry behind waited 3.1 s for a snapshot.** Seed 1108, with a stuck disk at the leader.
  Two causes: shedding the log had let go of every applied entry, so the next leader could not send that
  one; and a change made minutes before, to let a transfer finish although its sender no longer led, kept
  the stuck node's empty transfer and refused the new leader's. Shedding now keeps the newest entries, and
  only a transfer that has really got on is kept. No test but the seeds.
- **A split's right half could still be left on one disk.** Found by a review of number 6 by a model that
  had not written it, who then reproduced it three ways. One voter skips the split by snapshot. Another has
  acknowledged it, but is removed from the left half, or sent a snapshot from after a second split, before it
  hears that the first is stable. Losing the leader's disk then loses acknowledged keys. A copy with a split in
  its tail now stays until it knows where those keys are, and applies the split if they are its own.
  `lab/sim/split_test.go`; three of its five scripts failed before.
- **A deposed leader's stale answer could be vouched for.** Found by [modelling the proof](model-check.md); no seed had
  shown it. `replica.TestANewLeaderRevealsNothingBeforeItHasCommittedAnEntry`.
- **A crash during a snapshot could leave a merge that could never be applied.** Found by
  [modelling the merge](model-check.md). `host.TestARightCopyOutlivesTheLeftOneThatASnapshotReplaces`.
- **Two candidates split the vote round after round.** Seed 5249, where an operation took 2.32 s. The random
  part of the wait between campaigns is shorter than the round trip between distant voters, so chance did not
  part them. The worse of two candidates in one term now sits out the next round. No test but the seeds.

## Found while finishing the handling of faults

- **A slow disk was waited for, and a flapping node trusted again at once.** See [ailing.md](ailing.md), and
  `lab/sim/ailing_test.go` and `test/faults`.
- **A declined merge was tried again at once, for up to 30 s.** Seeds 42, 4901 and 9224, while slow disks were being routed
  around. The group was frozen nearly all the time, so reads waited over 2 s, and its own frozen neighbour was never answered.
  A group now serves for a second after a thaw. Seeds alone.
- **A copy still needed snapshots for ever if its group wrote over a quarter of the log's budget during each** (number 12).
  Catching up is possible only when the link outruns the writes, and then the backlog is smaller than the snapshot. So one
  group at a time may now keep a log of twice its data, outside the budget. Slowing the writers would have made clients wait
  for a copy that nobody needs. `TestACopyCatchesUpAlthoughItsGroupOutwritesTheLogBudget` took one snapshot, and never caught
  up before.
- **A removed node's last requests were remembered for ever**, by reading. Only a sender's next request lets a group forget
  its earlier ones. A leader now logs `Dismiss` for a removed sender, which is from then on given no answer, since "refused"
  might be false. `TestARemovedNodesRequestsAreForgotten`, and the check of recovery in every seed.
- **The lab lost a node's port while the node was down.** A long chaos run ended after six minutes with "address already in
  use", on a machine whose ephemeral ports begin at 16384. The lab now reads that range. No test.
- **A new leader took two more round trips to reach its followers than the simulation said.** On real processes, a rolling
  restart delayed some requests by up to 1.6 s, where 96 simulated ones never passed 0.7 s. Logs of each node's view showed
  Singapore hearing of the leader 375 ms after the election, and being dropped as a late reader for it. Connections were
  dialled on first use, and two followers have no use for the lane of entries until one of them leads. The lanes for entries
  and requests now open with the one for heartbeats. `transport.TestTheLanesOfAFailoverOpenWithTheHeartbeats`, and
  `TestARollingRestartFailsNothingAndDelaysLittle` in `test/faults`.
- **A batch whose sync had failed could be replayed, and never reach the disk.** By reading. Linux keeps such pages in its
  cache and takes them for clean, so the sync after a restart wrote nothing. The node would acknowledge those entries, and find
  its log damaged after the next loss of power. Recovery now writes the last batch again.
  `wal.TestABatchReplayedAfterAFailedSyncIsOnTheDisk`.
- **A scan during a merge missed an acknowledged write, and saw a later one.** Seed 173, and the first wrong answer that a seed
  has had from unplanted code; it was a few minutes old. A desk remembers which keys have lately changed, to confirm reads
  without a search, and must forget that at a merge. The frozen half's waiting calls were handed to it just before it was told.
  `TestAConfirmationThatWaitsOutAMergeSeesTheRightHalfsWrites`.
- **A disk took 2.5 s to be found slow, just after another had been stuck.** Seed 14994. Two of three nodes reported long syncs,
  so they were usual. A long sync is now soon forgotten once one has been quick. Seeds alone.
- **A node with an old disk stopped, saying that it had been removed.** Nine minutes into a `chaos` run, at a rollback. A node
  asks several members at once for its new ID. One read who held its name, the other then replaced that holder, and the first
  found the holder removed, which it took for an operator's doing. A refusal now stands only if the name has not changed hands
  meanwhile. `membership.TestARejoinThatOvertakesItselfIsNotTakenForARemoval`.
- **A leader outlived its group, and kept its node from ever having a copy of those keys.** Seed 7151. It was cut off just after
  proposing a split. The others made the split, and merged the left half away, so no copy was left to depose it. It knew that
  it must apply the split before it went, but a leader takes nobody's word for what is committed. It now steps down first.
  `TestALeaderThatWasCutOffInASplitOutlivesItsGroup`.
- **Reads multiplied while leaders came and went.** Seed 4940 passed, but took minutes and many gigabytes: with packets up to 3 s
  late, a handful of clients caused 480,000 probes in a second. Every copy on a read's way to the leader sent it again at each
  change of leader. Now only the first does. From the same state, the storm's busiest seconds had about a tenth as many, and no
  longer grew with each hop. No test, and no check would notice another such storm.
- **Two voters that had each been slow refused each other for 0.6 s.** Seed 7643, where a put took 2.001 s. Voters had just been
  taught to prefer a candidate that has not been away. One now refuses only if it would do better itself, and only once. Seeds alone.
- **Seed 26 did not replay.** Whether keys were prefetched depended on the cache, whose hash is seeded by chance. A simulated
  store now prefetches them all. `TestASeedReplaysExactly`.
- **Reads of several busy groups took more than 2 s**, across a failure in one timed seed in a thousand or two, and with no failure
  under `chaos`. They needed more quiet than the keys ever had. [bounds.md](bounds.md) has the redesign.
  `TestHotKeysHoldNobodyUp`, which now has the rate of `chaos`, and failures during switches.
- **A node that could send but not hear stopped its groups for 1.65 s.** It went on renewing its lease until a new leader had it
  evicted. The same test, among its one-way cuts.
- **A coordinator that had once been evicted looked dead for ever**, by reading, so its transactions were aborted after 0.45 s in
  any queue. Leaders now ask whether it has booted since. No test.
- **Waking a queue of writers took time that grew with its square.** `hot-accounts.yaml` fell to 12 transfers a second, and reads
  of other keys waited for 1.4 s. No test but that workload.
- **A scan saw half of a transaction.** Seed 28620, the one wrong answer in 15,500 seeds at d9c6550. Two groups merged between the
  transaction's votes, so one group had both. The last vote committed them together, but only its own keys were noted as lately
  changed, and the scan was told that the others stood still. That makes two wrong answers from the same shortcut,
  `serve/recent.go`, and both needed a merge. `serve.TestALastVoteChangesTheKeysOfEarlierVotesToo`.
- **A node that had missed many splits never caught up.** Seed 45186. It refuses the snapshots of the new groups until it has had
  that of the old one, which still covers their keys. But a leader sends a node three at a time, to whichever groups ask first,
  and a dozen refused offers kept all three places. One that has waited 2 s longer than another now goes first.
  `TestANodeThatMissedManySplitsCatchesUp`.
- **A node whose disk failed ended with a panic, and did not say why.** It ended the first long `chaos` run after 31 minutes. The
  sync that failed first was that of a blob file, after which Pebble 2.1.7 dereferences nil. Such an error now ends the process
  before Pebble sees it, with the usual line. `mvcc.TestAFailedSyncOfABlobFileEndsWithOneLine`.
- **A node that heard only two sites of five held up clients in all of them.** Found by accident in the audit on separate machines,
  with waits of up to 8.75 s. It refused its own clients, but to the nodes that it still heard it looked well, so they kept it as
  their leader and sent it their requests. It now says in its heartbeats that it is stranded, and counts as ailing.
  In `TestANodeThatHearsOnlyAMinorityIsRoutedAround`, writes took up to 2.6 s for as long as it lasted, and now 145 ms after the onset.
- **A leader that had missed a change of copies led for ever.** Its group's only other live voter was one that it had never heard
  of, so Raft ignored that copy's later term, and the leader would not vote. Seed 259 stayed down. A leader now steps down on any word
  of a committed entry of a later term.
- **An answer was thrown away because its request had just been sent again.** That made timed seed 6746 late. Routers and desks now
  take the first answer to any sending.
- **A leader handed over without making the entry that it had named as a read's proof.** The read waited out a failover to learn
  that, and began again: 2.4 s in `TestHotKeysHoldNobodyUp`.
- **A flapping node was taken back while it was silent again**, if its rest ran out before it was suspected. Its test had found that,
  and had been loosened to pass; a review put the limit back. A rest now ends only while the node is alive beyond doubt.

## Found in large clusters

- **A node could keep a stale route for ever.** At 250 nodes some reads took 3 s, and batches timed out. We had blamed the search
  for a key. A trace in the simulation showed each request trying all the group's old holders in turn, across oceans, and
  learning nothing: a descriptor was dropped whole if it overlapped any newer one. It is now taken key by key.
  `directory.TestNewerEpochsWinKeyByKey`, which had expected the bug.
- **A saturated node could not give a copy away**, because it lagged, and a copy that lagged was not moved.
  `control.TestASaturatedNodeIsRelievedThoughItLagsAndOthersRefuseWork`.
- **An overload at night could keep itself going in the morning.** Found by reading. An overloaded cluster added no readers, so the
  day's reads were all passed to the night's leaders, which overloaded them. `control.TestAnOverloadedClusterAddsTheReadersThatSaveWork`.
- **Each new leader flooded a thin link.** Singapore's reads took up to 6.5 s whenever a group split or changed leader. Traffic that
  yields had kept the link full with no queue, so it looked free, and the backlog went on the quick lane.
  `gauge.TestALinkThatHasHadALongQueueIsRememberedAsThin`.
- **A site behind a full link kept it full for good.** Its copies lost their leaders, so each node asked where they were 50 times a second, and
  every answer had up to 256 descriptors. Its clients were never served again. Such an answer now has one.
  `TestACopyThatHasLostItsLeaderIsToldOfItsOwnGroupOnly`.
- **Nodes with no copy stopped hearing who reads**, for a few commits, when we cut the directory's traffic. Found in review.
  `TestANodeWithNoCopyHearsWhoReads`.
- **1,000 starved processes came to watch each other**, with 2,500 connections a node, since nothing bounded the watches for late answers.
  `liveness.TestANodeWatchesFewOthersThoughEveryAnswerIsLate`, `transport.TestHeartbeatsOpenNoOtherLaneUntilAGroupIsShared`.
- **A bulk load filled two disks of a hundred, and starved nodes churned large groups.** Placement did not count bytes. The tests in `control/bulk_test.go`.
- **A node that had fallen behind looked up every key on its loop**, and fell further behind. Its entries were applied before their prefetch.
  `host.TestAnEntryWaitsForItsKeysButNotForLong`, `mvcc.TestOneTurnsPrefetchesBringAllItsKeysWhateverElseIsWritten`.

## Found by tracing late requests

The tests are in `lab/sim`. Each script failed before its fix.

- **One node could win the same term twice, and two copies then disagreed.** The only one here that could give a wrong answer; seed 883 showed it.
  Raft's library sends a candidate's requests before its term is on disk. One whose disk was stuck won on the others' votes, sent an entry,
  crashed, and won that term again with another log. Requests for votes now wait for the sync. `TestNobodyWinsATermThatItCouldForget`.
- **After most changes of leader, writes stopped again for up to three round trips.** The new leader's second append began among entries that
  echoes had already committed, and Raft drops such an append whole. `TestANewLeadersSecondAppendIsNotDropped`.
- **A node that came back from a pause or a cut could stop a group for 1.2 s.** It took up an old invitation to lead, or brought the term of a
  campaign that had failed, and so deposed a leader that it could not replace. Invitations now lapse by the cluster's clock, and such a
  leader stands again at once. `TestALeaderTransferDoesNotOutlastAPause`.
- **A write across two groups failed after 8 s if its node knew only the first.** It was taken for a write in one group, found to be scattered,
  and tried again, and nobody looked for the second. Seed 85283. `TestAWriteFindsASecondGroupThatItsNodeHasNotHeardOf`.
- **A merge waited up to 27 s for a node that had flapped**, because its group's goal gave that node a role. Seeds 26050, 88444 and 94932.
  A group now freezes once it has done what it can. `TestAMergeDoesNotWaitForAQuarantinedNode`.
- **A copy that was removed and added again could wait for ever for a snapshot.** The leader remembered that it had once had the log.
  Seed 495; no test but the seeds.
- **A site that could not reach a group's leader, though both reached most sites, waited 2 s for each read, and some requests failed.** Found by the audit.
  Its copy waited for entries that could not come. One that has long had no leader now passes its calls to another voter.
  `TestASiteThatCannotReachTheLeaderIsServedThroughAThird`.
- **A copy with a split in its tail that was never committed refused snapshots for good.** It was waiting to hear where those keys were, and
  another search always used up its turn to ask. An offered snapshot now tells it. Seed 210447; no test but the seeds.
- **A node that had just been cut off called an acknowledged revision "future"**, which no client tries again. Found by the audit.
  `TestANodeThatIsCutOffCallsNoRevisionFuture`.

## Found in the closing runs

- **Two candidates deposed each other for ever.** A deposed leader stood again at once, and so did its rival, each just after the other
  had won. Seed 4271 never recovered. Only a leader that has committed something now skips the random wait.
  `replica.TestOnlyALeaderThatHasCommittedStandsAgainAtOnce`.
- **A read at a revision waited 2.7 s for a lock whose coordinator had given up.** Only writers had a leader collect the other votes.
  Seed 4522. `TestAReadOfThePastDoesNotWaitLongForANeglectedLock`.
- **A starved cluster stayed down after it got its processors back.** See [overload.md](overload.md#a-storm-of-reads), which has the recipe.
  `lab/sim/storm_test.go` counts the messages, with a test for each of the cure's three parts.
- **With one link cut, a site waited 8 s or failed if a group's lead then passed to the other end of it.** Found by the audit. Its copy had every
  entry of the old leader's, so it never asked anything, and never heard of the handover. It therefore did not relay, and reads of busy keys waited
  for an entry that could not come. A copy with calls in hand now asks a quiet leader whether it still leads. In `BenchmarkContention/bridging-400`,
  of 410,000 requests on 32 seeds, 121 were late and 13 failed; now 4 are late, the slowest takes 2.56 s, and none fails.
  `TestACopyFindsOutThatTheLeadHasPassedBeyondItsReach`. Detours have since replaced that mend.
- **With one link cut, reads took 2 to 4.1 s, and a pin waited for the link.** Found by the audit. Requests had a way round, when another voter was
  fit to take them, and entries had none. Now every packet has: see [cut-links.md](cut-links.md). `TestASwitchCrossesACutLink`, and `TestCutLinks` in `lab/sim` and `lab/chaos`.
- **Cold groups never merged while leaders kept changing.** See [splitting.md](splitting.md). `control.TestColdGroupsMergeAlthoughTheirLeadersKeepChanging`.

## Found by tests that failed now and then

- **A read below a compaction was still answered just after it.** `TestSameAsEtcdAcrossSites` failed one time in three, once standbys
  were fed lazily: any copy serves the past, and this one had not applied the compaction yet. The data was right for its revision,
  but etcd refuses. Asking a reader first would have put a round trip into every page of a backup, so `Compact` pays instead, and
  waits for the live copies (`serve/compact.go`). Twelve runs in a row then passed.
- **The demo's dashboard showed an error when the site that served it was cut off.** `TestDashboard` failed 3 times in about 30 on
  a busy machine, with a 503 in the console. The demo moves to another site's node at a cut, but an explanation that the first had
  already been asked for was refused. It is now asked for again: that happened in 3 of the next 30 runs, and all passed.
  `demo.TestAReadOutlivesTheCutOfTheNodeThatItWasSentTo`.
- **The heavy packages' turns did not fit every machine.** Found by reading, after a run on two cores in which one package waited over 7
  of its 11 minutes. Turns were counted from the machine's cores and not a container's, a package could be passed over for ever,
  and the simulation took every core from the fault tests beside it. See `lab/labtest/turn.go`. No test.
- **On two cores, a rolling restart delayed three requests by just over its 1 s.** Two stories of `test/faults` were running at
  once, and a node took up to 1.2 s to start in place of 0.2 s. Alone on four cores, six runs' worst delays were 0.43 to 0.72 s.
  Each story now gets two cores; its limit, load and seed are as they were.
- **`chaos.TestShortRun` was late by 0.6 s in both fresh runs on two cores, and kept every limit in both runs by itself.** Its ten
  nodes need a core and a half, and `go test` was compiling the next packages beside it. On a small machine a package with a turn
  now waits until that has ended (`lab/labtest/calm.go`). The test is as it was, and passed in the next three fresh runs. This and the
  last stay on record as misses: the tests got a calmer machine, and the store does not keep its time limits on a starved one.
- **A capped link of the lab sometimes hid 40 KB more queue than it should.** `wan.TestBackPressure` failed 15 times in 240 on busy
  cores. The proxy answered a CONNECT before it shrank its buffer. With that turned round it failed once in 1,300, and that was
  the test's fault. It counted the sender's own buffer, which Linux overruns by one packet of 30 KB if an acknowledgement frees a little room just
  before the writer would block. In 15 such cases of 4,689, the sender held 268 to 278 KB of its 256, and the proxy its usual 15 to 25.
  The test now counts only what the proxy has taken, and passed 7,500 times in a row on busy cores, where the old one failed 16 times in 6,000.
  That was with a limit of 40 KB, which [a review](audit.md#reviews-of-changes-to-tests) has since lowered.
- **A damaged table was once reported in several lines.** `TestADamagedFileStopsOnlyItsNode` wants one. By reading, not by
  reproducing it: damage met while the store opens was reported with Pebble's joined error, and not its plain first report. `Open` now uses the latter.

## Found in a third pass at the bound

Each test was seen to fail without its fix. They are in `lab/sim`.

- **A merge waited 27 s for a disk that was quick again.** Seed 3354. The disk had been slow three times in a minute, so it rested for that long,
  and no group with a copy on it would freeze. We had guessed that this was the next bug, and it was not. A freeze now asks how long the disk's
  last syncs took. `TestAMergeDoesNotWaitForADiskThatIsQuickAgain`.
- **A merge waited for as long as its left neighbour had a spare copy**, which is 20 s if that is on a node that flaps. Seed 120324, which was
  not run again. After 3 s the group now follows its neighbour as it is. `TestAMergeDoesNotWaitLongForANeighboursSpareCopy`.
- **A pin waited up to 27 s for a node that was resting.** See [ailing.md](ailing.md#pins-and-merges). `TestAPinDoesNotWaitOutALongQuarantine`.
- **An heir that went deaf in a handover stopped its group for up to 2.4 s**, whether its keys were contended or not. The voters had voted for it,
  and stood aside each time that it asked again. Nobody now stands aside for a node that is out of touch, or goes on waiting for candidates that
  are all failing. `TestNobodyStandsAsideForATransferTargetThatHasGoneDeaf`.
- **A plain write that had sat out a failover then waited a second for a younger transaction's lock.** `TestAnOldWriteDoesNotWaitForAYoungerOnesLock`.
- **A group that was frozen when its leader failed stayed so for 0.35 s after the failover.** Only the new leader asked the neighbour to decline.
  `TestAFreezeIsDeclinedBeforeItsGroupHasANewLeader`.

## Found in the last long run of the simulation

- **A merge could leave a group with two voters, and then with no leader for good.** Seed 3393. To merge, a group first moves onto its neighbour's
  nodes, and each voter passes its vote to a twin in the same site. A voter that was leaving, where the newcomer was a standby already, got the site's
  first copy for a twin, and that voted too. So three voters became two, and in this seed one of those two had lost its disk. Nothing acknowledged was lost, but the
  group would have needed a restore. It takes several voters in one site, so not Harbourline's layout. No two voters now share a twin:
  `host.TestMovingOntoANeighbourKeepsEveryVote`.
- **A group could drop a voter that was only down, and be left with two.** Seed 9367, by a check that the last bug led to. Its goal named a replacement, which
  was then removed, and the site had no other node that was well. Placement looked only at the goal, and gave up the site. It now keeps the old voter:
  `sim.TestAVoterThatIsDownIsKeptIfItsReplacementIsRemoved`. [The rule](changing-voters.md) has since taken that over.
- **After a detour was found, a leader waited to be told which entries had been lost**, for a round trip of the longer way. Seed 449 of `TestCutLinks`, 2.21 s.
  It now sends them at once. This has no test of its own, and the late seeds went only from 2 in 2,000 to 1, which shows nothing.

That check fails a seed when a change leaves a group with under three voters, and fewer sound ones than before. It took three tries, each
[reviewed](audit.md#reviews-of-changes-to-tests). The first counted disks that were gone for good, and failed 20 of 3,000 seeds. The second took the swap of one
sound voter for another for a loss, in 2 of 10,000. The third still catches both bugs. At 8234305, seeds 1 to 10,000 pass.

## Found behind thin links

- **A load stalled for good when a site with a thin link led.** The transport dropped entries that had waited for 3 s, and so made useless all those behind them.
  See [retries.md](retries.md#the-load-that-stalled-for-good). `transport.TestOldEntriesAreSentButOldRequestsAreNot`.
- **Requests could be sent to a leader that was no node.** Seed 750. A replica that was told to stand, and that Raft would not let, went on naming the stand-in
  that had given the order. `replica.TestAReplicaThatCannotStandNamesNoLeader`.

## Found by reading the code that feeds followers

The tests are in `lab/sim/feed_test.go`, and the times are virtual. None of the bugs gave a wrong answer.

- **A voter's return stopped writes for 4.9 s.** While it was down, a voter in the background had stood in for it. The leader put that one
  back on Bulk as soon as the first answered heartbeats, ten seconds of entries behind, so the majority had to wait for one or the other. A voter
  now replaces another only once it is no longer late, and the longest write takes 0.14 s. `TestAVoterStaysInTheForegroundUntilAnotherHasCaughtUp`.
- **A leader never forgot a replica that had been dropped while it was down.** It keeps the record until it has sent a notice, and had come to
  send those only behind entries, which a dropped replica no longer gets. So it told that node several times a second, for the rest of the term,
  that it was far behind. `TestALeaderForgetsAReplicaThatWasDroppedWhileItWasDown`.
- **A damaged sole voter behind a full link stopped its group for good.** It applied the comparison that outvoted it and stepped down, with no room
  on its lanes to send that entry. No learner could then apply as much, so none could rebuild it. A lost packet or a crash would always have done the same.
  That entry now becomes stable only when a replica that it does not outvote holds it. `TestADamagedSoleVoterBehindAFullLinkIsRebuilt`.

**Not fixed: a voter in the background may be any distance behind, and a failure can make it needed.** Writes then wait until it has caught up.
With three voters, writes of 0.29 MB/s and a link of 1 MB/s, the first write after the leader's crash ended in 1.2, 2.0 and 4.9 s when that voter was
1, 5 and 15 s behind. Bounding its backlog would mean refusing writes, or crowding out its site's reads, while nothing has failed.

**The simulation took a backup for witnessed that was not.** Seed 1481 failed as "a node acted on an old disk". The copy was taken of a node that was
recalled 60 ms later for an earlier rollback, and so no peer ever heard from a later state of that disk. No peer can notice such a copy, which is the
case that `rollBackUnseen` tries. A backup is now dropped if its node has been replaced during the second that should witness it.
## Found by reading the code for retries, snapshots, datagrams and sparing

Each test was seen to fail without its fix. Times are virtual.

- **Removing a site crashed the leaders that were sparing it,** if any other link was thin. A group kept those sites by their numbers, which follow the order of
  the names, and the last was then past the end. `control.TestASiteIsRemovedWhileItIsSpared`.
- **A replica never caught up if its supplier's chunks were all lost,** as on one path that drops packets of full size. The supplier went on saying that it had taken
  the errand, and its questions on Control made the transfer look alive to the receiver. Both now go by chunks, and the leader takes over after about 20 s.
  `sim.TestASupplierThatCannotDeliverIsReplaced`.
- **A group waited for an old leader's snapshot in the background,** however much the new one needed that voter. At the 2% that a full link leaves, 2 MB take
  100 s. It now gives way to 2 s of offers in the foreground. `sim.TestAVoterDoesNotWaitForAnOldLeadersSnapshotInTheBackground`.
- **A revision that a client had been given was called "future" after a restart.** This is older than the rest. A read had taken it from the locks of a transaction
  across groups that changed no key, so only the nodes' memory had it. Each group's floor now counts too. The price is that no revision is refused which is below that
  of a write that changed nothing. `sim.TestTheRevisionOfATransactionThatWroteNothingIsNotFutureAfterARestart`.
- **A record far past the stream's end blocked its connection's reader for good,** even once the connection was closed. Only a faulty peer would send one. It is now
  malformed. `fec.FuzzReceiver` found it in two seconds, and keeps it as a seed.

The false "future" came from seed 477 of 730 that were run with a window of one request, refusal after 150 ms, thin links in every seed, no history in any snapshot, and an audit
of the windows' counts. They found no leak and no false Busy. Thirty-nine called a revision compacted, as they must once every replica has been rebuilt without history.
With the real rule for history, but no least size, 1 of 500 more did so (seed 2076), and 60 congested seeds passed. That is [the known limit](catching-up.md#what-is-left):
a replica that lacks history passes the lack on when no better one keeps up.
400 random sequences of thin links, lags, pins and changes of sites found no pin overridden; `control.TestSparingNeverOverridesAPolicy` runs eight.

## A replaced node behind a thin link seemed never to catch up

An audit wiped or rolled back the hub of `thin-hub`, at 20 Mbit/s, during or after a flood of overwrites. A minute after all load had ended, groups of 3 to 4 MiB were still
waiting for its new replica. We suspected a split, an idle leader and a stalled Bulk lane. The metrics showed otherwise: in about 95 s the hub took in 150 MB and the link
was busy. The snapshots carried the whole flood as history, which the reported size leaves out, and a fault could make one start again.

- **Replacing a removed node counted as moving a replica,** and a move [keeps history](catching-up.md#history). A removed node has none to lose, so it no longer counts.
  `sim.TestAReplacedNodeBehindAThinLinkIsSentNoHistory`: 3.0 times the live data before, and 1.0 now.
- **A snapshot that began before the link was known to be thin kept its history to the end.** A node with a new disk has forgotten its link, so its first snapshots can all be
  such. One now starts again without history, if less than half has been sent and the rest is over twice the live data.
  `sim.TestASnapshotDropsItsHistoryOnceTheLinkIsKnownToBeThin`: 3.1 times before, and 1.25 now.

A replica that is really being moved, or whose supplier itself lacks some history, is still sent all that the supplier has.

## Found by an audit of three sites with a thin link

- **A voter that a failure had made needed took 46 s to catch up.** Its snapshot was in the foreground, and so carried all the history, which after a flood was ten times
  the data. It had only one group's share of the lane, and its leader went on logging writes, which timed out and still had to cross. Such a snapshot now has no history
  and eight shares, and new writes are held back until it is in. In the simulation, with a flood of 1.6 times the link, every group had a majority again after 6 s. That is
  still over the bound of 2 s. Fixed in 4ccc56a. `sim.TestAVoterThatIsNeededCatchesUpAsFastAsItsLinkCarriesTheData`.
- **A snapshot without history could wipe out the last copy of it.** A snapshot replaced all that its receiver held, so reads well within the retention were answered
  "compacted". The import now merges in the receiver's older versions, and the group's state lists the revisions that they make readable. Fixed in 93111b2.
  `sim.TestAReplicaKeepsItsHistoryThroughASnapshotThatHasNone`. `TestARetainedRevisionWaitsForTheReplicaThatHasIt` had relied on this fault to take a node's
  history away. That node is now sent none in the first place.

## `check` blamed replicas that were added after the comparison

On an idle cluster with two nodes in each site, `check` sometimes said that no checksum had come from a running node. No message was lost. The report compares those that took
part with the group's replicas *now*, and the balancer had moved one since. On ten local nodes, just after 20 splits, two of ten runs failed, and every node that they named had
been given its replica during the run. A group in which a replica took no part is now checked a second time. It can still fail if it moves again meanwhile, or if the new replica is still
waiting for its snapshot. `admin.TestAGroupIsCheckedOnceMoreIfAReplicaTookNoPart`.

## A checkpoint during a recovery could stop the node

A rotation of the log file carries over the entries that follow each replica's saved state, so the host saves every replica first. The last step of a recovery takes the old
replica out of the set, and keeps its log open until the store has been flushed. A checkpoint in between missed that replica, and asked for entries that had been trimmed, which panicked.
No data was lost, and the recovery could be run again. The old replica's state is now saved before it goes, as it already was when a snapshot replaces one, and the rotation asserts this.
Seed 172 of `TestDisasters` found it, and the last case of `host/testdata/recovery` catches it.

## A leader could stand against its own transfer target, for ever

A leader that is deposed without having voted takes the candidate for a stale one, and stands at once. But if the target's route to the leader is slower than the way through a third
voter, the leader hears of the new term from that voter first. It then won the next term, tried the transfer again, and lost it the same way. The entry that ends its closings made
this likelier, since the voters answer it just as the target asks them. A leader that has offered a transfer now waits for the result. Seed 394 of `TestDisasters` found it, as a goal
that was never reached. `TestALeaderDoesNotStandAgainstItsTransferTarget`.

## A sole replica with a slow disk never elected itself

With nobody to hear from, a round of its campaign took no time, so it began a new one at every tick. If a sync took longer than that, its own vote was always for an earlier
round. A cluster of one node would not have served after a restart. After a disaster the recovery took the group for stuck, rebuilt it again, and then called it complete, which
is how seed 786 of `TestDisasters` found it. A sole voter now waits for its vote. `TestASoleVoterWithASlowDiskElectsItself`.

## A crash just after the cluster time had jumped stopped a group for as long as the jump

The cluster time is saved with the heartbeats, and an entry at once. If it jumped, by a restore or because most wall clocks stepped, and all the nodes that had heard crashed within
100 ms, they came back with the old time and an entry from the new. Every later write of that group was stamped above it, and its commit wait had no end. So it was with reads of
that key. One node is enough, if it is the whole cluster. A node that boots with a stamp more than 3.2 s ahead now moves its clock there. Found by reading.
`TestACrashJustAfterAJumpKeepsTheClusterTime`.

## A new node could serve before its cluster time was set

Peers time a node's heartbeats only once they know it for a member, but they answer at once. So a joiner could pass its rollback check and take clients a round of heartbeats before
its first vote on the time. Its reading was then only the highest that it had heard, 40 ms behind with perfect clocks, and a read got a header below an earlier answer's.
A boot now waits for that vote, for a second at most. Seed 424 of `TestSeeds` found it. `TestANewNodeServesOnlyOnceItsClockIsSet`.

## A read went on waiting for a lock that had been released

After a merge a group can hold two parts of one transaction, and the resolution of either unlocks both. Only the reads of the keys that it named were woken. The others waited for their
retry, 0.6 s later, since the answer to an inquiry about a released lock is ignored. Found by reading. The last case of `serve/testdata/locks`.

## Repeated closings filled a link, and kept it full

Each message of closings repeated every change that had not been acknowledged, as often as every 5 ms, and on the lane that carries heartbeats. When a node restarts, its peers
start new sessions, which changes every group that they lead. In the simulation, with 1,000 groups and an uplink of 1 MB/s, closings then asked for 1 to 2.9 MB/s. Heartbeats queued
behind them, so it began again: requests took up to 5.3 s, and it had not ended after seven. Even 500 writes a second over those groups cost 590 KB/s of closings, for 217 of entries.

A message may now repeat eight changes, and one more for each millisecond since the last that repeated any, and all of them after 0.4 s. Otherwise it has only the news. The same restart
costs at most 150 KB/s and 0.4 s, and the writes 76 KB/s. The price is that with many groups changing, a lost message can hold up reads for that 0.4 s. Found by reading. `closing/testdata/repeats`.

## A restart just after a recovery could give two writes one revision

A boot stamps above the ceiling on its disk. But a recovery starts all its groups at one revision, 1.6 s ahead, which is above that ceiling. A node that wrote to one of them,
crashed, and then wrote to another took the same stamp twice. A boot now also stamps above every stamp on its disk. Seed 2622 of `TestDisasters` found it.
`TestARestartJustAfterARecoveryRepeatsNoStamp`.

A sole voter begins no new campaign while one is under way. It judged that it was alone by its applied plan, while Raft counted votes by the
committed one, which was joint. After a power cut its first pre-vote went unanswered, and it never asked again. Seed 1045 of `TestSeeds` found it.

A leader abandons a transfer as soon as its target is down, which can be 300 ms before the offer expires. A target that woke in between deposed
the leader, and could not win itself. The third audit saw two reads take 2.0 and 2.07 s that way. A node now declines an offer from before a pause of its own.
`TestATargetThatWakesDoesNotDeposeALeaderThatHasGivenUp`.

## A read of the past ignored a slow replica's answers

A replica that has dropped a revision asks the others for it, and starts again after 0.6 s. It cancelled its questions when it did. In seed 92 of `TestCutLinks` only a node with a capped disk still had the revision,
and took 0.75 s to answer, so three answers were thrown away and the read took 2.06 s. An earlier attempt's answer is now taken, as that of a forward is. The read takes 0.75 s. `serve/testdata/slow_search` fails without that.
We first suspected that day's changes to detours, which had only moved the seed.
