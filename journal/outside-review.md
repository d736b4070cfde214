# What an outside review of 15a2309 found

**Summary.** An outside review found 17 defects in a store that had passed 10,000 simulated runs and two audits. Five
lost data or gave a wrong answer. Nearly all lay where the tests never went: in what operators do, in limits that a
small cluster never reaches, and in restored disks that no peer has seen. Sixteen are fixed, each with a test that fails
on the old code; the linked entries give the options. The main benchmark's latency is the same within the noise, and its
CPU about 2% higher. The store now waits in places where it used to guess.

| defect | entry | test |
| --- | --- | --- |
| A change of `--sites` in an outage left one voter | [changing-voters](changing-voters.md) | `TestAPolicyThatNamesSitesWhichAreDownWaitsForThem` |
| One old disk lost a write | [old-disks](old-disks.md) | `TestAnOldDiskWaitsForTheOnlyNodeThatKnowsBetter` |
| A transaction was applied in part, and reported as not applied | [aborts](aborts.md) | `TestAWideTransactionIsSeenAndThenAborted` |
| The founder could found a second cluster | [founding](founding.md) | `TestANodeThatOthersCouldJoinNeedsJoin` |
| Two boots with empty disks lost a group | [changing-voters](changing-voters.md) | `TestTwoVotersThatBootWithEmptyDisksKeepTheirIDs` |
| `--survive node` did not | [changing-voters](changing-voters.md) | `TestThreeNodesInTwoSitesSurviveANode` |
| Nothing recovered a lost majority, or listed groups meanwhile | [recovery](recovery.md), [outages](outages.md) | `TestRecoverFromLearnersWhenThreeOfFiveSitesAreGone`, `TestOperatorsSeeAndSaveWhatIsLeftInAnOutage` |
| Followers skipped an entry that did not decode | [checksums](checksums.md) | `TestAnEntryThatDoesNotDecodeStopsAFollower` |
| One `Txn` of comparisons stopped every node | [limits](limits.md) | `TestACostlyTransactionIsRefusedInEveryGroup` |
| A queue's range deletes were quadratic | [range-deletes](range-deletes.md) | `TestOverlappingDeletesTakeLinearSpace` |
| Answers were not counted against memory | [limits](limits.md) | `TestUnreadAnswersStayWithinMemory` |
| A dead group froze keys in healthy ones | [preflight](preflight.md) | `TestNoTransactionLocksAHealthyKeyForAGroupThatIsDown` |
| Paging was quadratic, wide deletes failed, and keys had no limit | [paging](paging.md), [preflight](preflight.md) | `TestPagingIsLinear`, `TestADeleteOverThousandsOfGroupsSucceedsAndStallsNobody`, `TestKeysHaveALimit` |
| An old disk behind a stale detour was never told | [old-disks](old-disks.md) | `TestAnOldDiskBehindStaleDetoursIsTold` |
| "Compacted" came within the retention | [retention](retention.md) | `TestAReplicaRebuiltBySnapshotLeadsWithTheHistory` |
| One wild wall clock moves all revisions for good | **not fixed**; it needs revisions to be designed afresh | |
| SIGHUP killed a node, and a mistyped site got a vote | [founding](founding.md) | `TestNoSignalEndsANodeWithoutAWord`, `TestANewSiteWaitsForAnOperator` |

The fixes were then read by people who had not written them. That found two more lost writes and three outages in
[the handling of restarts](review-of-restarts.md), and nine holes in [the limits](review-of-limits.md), none of which the seeds had met.

## 20,000 seeds

With operators, unseen old disks and [drawn bounds](knobs.md), on afa1166: 215 hours of virtual time. No answer was wrong and no write lost. Four seeds failed.

| seed | what it showed | what was done |
| --- | --- | --- |
| 13427 | A replica was dropped and added again at once. The leader still had its record, took it for caught up, and dropped the one that it was to replace. | The record is forgotten. `TestAReplicaThatIsAddedAgainMustCatchUpAgain` |
| 14418 | A scan took 2.4 s. A merged group knew from one part of a transaction that it had committed, and left the other part locked. | Such a lock is resolved at once. `TestAMergedGroupUnlocksTheSecondPartOfACommittedTransaction` |
| 4312, 8012 | A leader that had been deposed unawares proposed a change which could never commit. | The check was wrong, and was [changed and reviewed](test-changes.md). |

Our first two guesses at 14418 were about the leader's early resolution of locks, and changed nothing. The cause was that the group no longer
counted the lock as undecided.

Of 1,500 seeds that cut links, one had a scan of contended keys take 2.5 s, in round after round of confirming that nothing had changed. That is
[the known gap](bounds.md), and is not fixed. Of 1,500 seeds with a recovery, one raised a false alarm in the check.

After those and the audit's fixes, on bd0e177, seeds 1 to 20,000 all pass (the longest bounded delay was 1.82 s), as do the first 1,500
that cut links and the first 1,500 with a recovery. Every change moves what a seed does, so that does not show the late scan to be gone.

`TestSeeds` now plays about 1,800 seeds, where it played 1,400, so that the new faults do not crowd out the old.

## What it cost the main job

`harbourline.yaml` at half its rate and a quarter of its length, on a 32-core machine that ran nothing else, in turn, with a new seed for each run.
No operation failed. The host took some processor time from every run, and most from the first and third of 15a2309.

| | mean, ms | p99, ms | nodes' CPU for an operation, us |
| --- | --- | --- | --- |
| 15a2309 | 29.2, 26.8, 27.4 | 224, 216, 216 | 391, 404, 400 |
| a8afe16, with all but the last fixes | 27.5, 25.7, 26.5 | 218, 214, 218 | 407, 411, 408 |

So the latency is the same within the noise, and the CPU about 2% higher.
