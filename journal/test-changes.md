# A review of the changes to tests

**Summary.** When a fault test fails, the system is what must change. So models that had made none of the changes read
each change to a test or checker, and judged whether it made the test weaker. None hides a wrong answer or a lost write.
A few limits were looser than their reasons, and were narrowed. Two scripts changed because the store now waits where it
used to serve, and one workload is still easier than it was written. Each simulated run does less of each older fault,
but all 41 deliberately planted bugs are still caught. There were no options to weigh.

## Weaker

**A pin's 27 s.** `chaos` gave a pin 27 s more if any fault struck the site that it named. The reason given was the rest of a node that
*keeps* failing, but one failure costs a rest of 1 to 3 s. No run had failed without the allowance. It now needs a node that flapped, or an
earlier fault in that site within 57 s (`TestAPinMayWaitOnlyForASiteThatKeepsFailing`). A run of 11 faults and 94 changes kept the narrower limit.

**A cut in place of a restart,** in `missSplit` and `TestAVoterThatSkippedASplitStillVotes`. As they were, four of those six scripts fail: with one of three
voters down and another restarted, the group stops. That is [a cost that was chosen](old-disks.md), and the promises say so. To see whether the scripts
still pin their bugs, the fixes were taken out:

| taken out | scripts that fail at 15a2309 | and now |
| --- | --- | --- |
| A replica stays for a split in its log, though it was removed | 2 | the same 2 |
| The same, though it is offered a snapshot | 1 | the same 1 |
| Both, and applying the last split before a snapshot | 4 | the same 4 |
| A node with no replica votes | not run | `TestAVoterThatSkippedASplitStillVotes`, and one more |

The restart is back as `TestARestartedVoterThatSkippedASplitWaitsOnlyForTheVoterThatIsDown`. It requires the wait, and a write once that voter returns.

**Thinner seeds.** A seed draws from 27 faults where it drew from 22, sets policies in place of some pins, and has requests refused.
The number of seeds has not grown. In the first 400:

| | 15a2309 | 738c1f6 |
| --- | --- | --- |
| operations answered | 297,556 | 256,470 |
| crashes | 1,913 | 1,314 |
| empty disks, and old ones | 149 | 107, and 50 that few nodes can notice |
| pins | 4,372 | 2,501 |
| last votes | 1,239 | 559 |
| steps of switches and moves | 51,646 | 51,673 |

That followed no failure. Making it up takes about a quarter more seeds, and `TestSeeds` has since been given those.
Seeds 1,401 to 1,720 were run once, and passed. The planted bugs of 15a2309 are found about as soon as they were: the slowest by seed 160.

## As strict, or stricter

| change | why |
| --- | --- |
| The simulation's retention is 16 s, not 1 | Nodes had always raised it to 16. |
| `canLose` counts forged checksums and unseen old disks as lost; forging starts after founding | These limit only the new faults, to the minority that is promised. |
| Seeds draw small bounds and refusals | Timed seeds do not, and no check on answers depends on them. |
| Refused rosters are skipped, and forbidden goals replaced | A goal is replaced only if it breaks the policy and its leader says that it is blocked. |
| `countVotes`, `least` and the history's check excuse things after a recovery | Only seeds with a disaster, where the loss is checked against what was announced. |
| A refused write may appear after a recovery (seed 3462) | That check was wrong: no survivor can know of the refusal. The promises now say so. |
| The witness accepts a put that a recovery commits below the horizon | That check was wrong too. The put must still be one that the recovery applied, at that very revision. |
| `lacks` also looks in the store | A replica that a snapshot is replacing does have the data. |
| `TestProbationEndsBesideASiteWithAnEmptyDisk` was deleted | So was [the behaviour](review-of-restarts.md), which 15a2309 never had. |
| The lease tests call `RefusalsRecovered` | Their disks forget nothing. A new test and a planted bug cover one that does. |
| `TestAVoterThatIsDownIsKeptIfItsReplacementIsRemoved` is a script | It fails with the rule for voters taken out. |
| `chaos` waits 180 s for a change, not 20 | A timeout used to be ignored. Now 10 s with no fault in force fails the run. |
| `chaos` retries a drain | Each attempt is recorded and judged. |
| `chaos` reads no revision older than 4 minutes | "Compacted" is now never excused. It picks among the last 1,024 writes, so the cap seldom applies. |
| `TestSameName` stops the holder first | A holder that answers is now kept, which `TestANodeThatIsBackWithItsDiskIsNotReplaced` checks. |
| Node tests found clusters by `init`; the census's tests moved; a write that is too large has a new error | The interface changed, and the assertions did not otherwise. |
| `awaitSpread`, `settled` and the lab wait for groups that are down | The listing used to fail for those. |
| `TestAgainstModel` draws two more sizes | Nothing was taken away. |

## The checks that were to be restored

| check | how we know that it is |
| --- | --- |
| Two replicas in one site, in timed seeds | The exclusion is gone. With a site allowed two votes, a script fails, and so does one timed seed in 249. As it is, over 1,000 timed seeds passed. |
| "Future" for an acknowledged revision | `future-by-silence` is caught by seed 262. |
| Old revisions, for the whole retention | `collect-early` is caught by seed 44. |
| Hot keys | Four seeds, each judged alone. All passed. |
| Failed changes, untested rows, and cuts of two sites in `chaos` | Each has a test of the checker. The run above judged 94 changes, 25 switches, and 1,849 requests in such cuts. |
| Production's bounds | `abort-on-busy` is caught, but only by seed 860 of the usual 1,400. |

## A second review

Another model checked the first one's own changes, and one that came later.

| change | verdict |
| --- | --- |
| The replicas of a deposed leader's proposal are not judged (seeds 4312 and 8012) | As strict. A leader proposes a plan only after applying an entry of its own term, so the exception needs a later term to have committed already. In 600 seeds it skipped 120 proposals, and none was ever applied. The three planted bugs of the rule are caught by seeds 5, 1 and 1. |
| Two cases of `TestChanges` became `TestAPinMayWaitOnlyForASiteThatKeepsFailing` | The checker is stricter, but its test had lost a case: it passed with a fault in *any* site excusing the pin. That case is back, as "another site flapped". |
| The body of `TestAVoterThatSkippedASplitStillVotes` became a helper | As strict: the same steps, limits and assertions, in the same order. |

**A new lab waits for every site's vote** before a test begins ([why](founding.md#a-lab-was-ready-before-every-site-voted)). A reader who had not made
that change found no test weakened, and no promise hidden. The drawing of two more bounds, and full disks in a quarter of the untimed seeds, only add to what seeds do.
A later reader found that those full disks displace some 7% of the other faults in untimed seeds, which the larger number of seeds makes up for.
That number was rounded down too soon, to 54 from 56 under the race detector, and then became 72 there and 1,800 otherwise. It grows with the kinds of fault.
The lab's wait has since gone: it [did hide a bug](bug-writes-on-one-disk.md), and `init` now does the waiting.

## The changes that came with thin links

A model that had made none of them read every change to a test, checker or fault model from 654249d to d1b28c8, and every later change to a new one.
None hides a wrong answer or a lost write. Four were looser than they needed to be, and are narrowed. Two workloads were made easier, and one still is.
Nothing changed in `lab/chaos`, `lab/history`, `.ci` or bench's checking of answers. The runs below are simulated, at c46af44 unless another commit is named.

### Weaker

| change | what was done |
| --- | --- |
| The nightfall of `TestLeadersGatherNoFurtherThanASiteCanCarry` fell from 1.2 to 1.15 times a node's capacity, and its lower limit from 0.75 to 0.7 | Both are restored, and it passes. Its load is now in utilization, as the controller's is. |
| `TestAnEstimateLastsInProportionToItsEvidence` gave 30 s of evidence, not 10 | Restored, and it passes. |
| `TestPressureRisesWhileALinkIsCrowded` waited 1.6 s for the pressure to go, not 1 | Pressure now falls gradually by design, so 1 s fails. It waits 1.2 s. |
| The simulation dropped any backup whose node had been replaced (seed 1481) | It keeps one that had been witnessed before that. Seeds 1 to 600 pass, and meet neither case. |

**Seed 1481 was the test's fault.** Its trace was read on the tree where it failed. The disk was copied 60 ms before its node was recalled, and no peer
remembered a later state of it. Besides, the copy had an ID that had since been removed. A real transport refuses such a node, and the simulated
network does not. It refused all five requests that it got. So the seeds say nothing of a removed node that comes back; only tests of real nodes can.

**Two workloads were eased** by 468d9a8, just after the store had collapsed on them. The thin site's reads of others' rows fell from 500 a second to 50
in `outpost-survey`, and from 400 to 150 in `middle-voter`. The reason given was that no store could catch up within 15 s. That holds for the first,
with 135 MB to fetch at 5 MB/s. It is not shown for the second, with 100 MB at 7.5 MB/s. Nor does it cover `upload`, which is a surge and was eased too.
With so few reads, "recovered" no longer means that the site has caught up. `middle-voter` and the surge of `outpost-survey` have since been
restored, and the failures below were [a bug, now fixed](link-capacity.md#what-failed). The quiet phases of `outpost-survey` stay eased. Before that, with seed 1:

| | scale | failed | mean of `upload`, ms | back at the quiet level after each surge |
| --- | --- | --- | --- | --- |
| `outpost-survey` as it is | 0.1 | 101 | 549 | at once; never |
| as first written | 0.1 | 4,244 | 1,483 | never; never |
| as first written | 0.2 | 0 | 169 | never; never |
| `middle-voter` as first written | 0.1 | 0 | | at once; 20 s |

### As strict

| change | why |
| --- | --- |
| The model of pacing, after congested seed 826 failed | The model was wrong. It now has the arithmetic and the three constants of `transport/pacer.go`, and no limit moved. It paces only connections that cross a cap, so it cannot show the harm of a pace that was set for a link with none. |
| Seeds draw `AssumeThin`, and put replicas in the background | Whether a seed is timed is drawn first, and with other dice, so as many are timed as before. But no timed seed has either: the two-second bound is not tried with a relay or a voter in the background. |
| `TestGroupsThatShareTransactionsMeetWhereNoSiteIsCentral` was deleted | So was its mechanism. The same ring is in `TestGroupsThatShareRequestsSuitThemHoweverManyTheyAre`, which fails if partners say nothing: 147.5 ms against a limit of 141.1. |
| `TestALinkThatHasHadALongQueueIsRememberedAsThin` was deleted | So was `Gauge.Thin`. Package `capacity` tests the same three things: a queue is remembered, a busy node is no thin link, and an estimate expires. |
| The controller's sketch | A read across groups now costs two rounds or a trip, a merge takes effect a moment later, and a group's nodes know their distances, as real ones do. No older limit moved. |
| `window_test.go` | Round trips and limits are as they were. The old cases put all their noise on the way out, where the window now looks. |
| `TestAThinHubDoesNotCollapse` | It is byte for byte what was written before the cure, and passes at 6c986bb. It has one seed, which the cure was developed against. |
| The simulation's costs of work, and runs at full size | Older seeds have no costs, and keep the witness. |

### Open

Seed 67 of `TestCutLinks` failed once, on a tree between two commits: [a read across groups took 2.135 s](reservations.md#not-known). It now passes,
with a longest delay of 1.501 s, but nothing was aimed at it. Other changes moved the seed's timing, so **the miss should be taken to be still there**.

## The changes that came with snapshot reads

A model that had made none of them read the changes to existing tests and checkers from d1b28c8 to "election: decline an offer of leadership from before a pause".
None hides a wrong answer or a lost write. One excuse was wider than its reason, one fault had been thinned, two scripts had been eased, and six cases
had been lost in moves. All are put right, and no failure came of that. The commits that only rename were compared by their numbers and operators,
and the packages' rewritten scripts mostly by the rules that they state, not line by line.

### Skew beyond the bound

This was reviewed first, and by itself. The simulation excuses an operation only if the run has made wall clocks wrong, on several sites or from a boot,
*and* its node's cluster time was more than ε behind one that had given an answer. Skew that the store causes by itself excuses nothing.
An excused operation must still be the snapshot at its header, write in the order of revisions, and miss nothing that was known of its own keys.

| seeds 1 to 400 | played | with wild clocks | operations excused | with no commit wait | with a read that is not raised |
| --- | --- | --- | --- | --- | --- |
| `TestSeeds` | 400 | 142 | 14,421 of 409,102, or 3.5% | fails at seed 2 | not run |
| `TestWrongClocks` | 185 | 185 | 10,081 of 186,039, or 5.4% | fails at seed 2 | a stale read, at seed 2 |

- **The excuse was too wide.** Such an operation could be ordered before all that had ever happened on other keys. It must now follow everything
  that was answered before any clock was ε ahead of its own. The table is of the narrower rule.
- **Four in five seeds with drift had lost their wall clocks of ±1 s.** Better clocks are needed to check the order, but the five promises must hold
  with the bad ones. `TestWrongClocks` plays those seeds as they were. Of seeds 1 to 1,800 with the old clocks, only 1045 failed, as it did without them:
  a group elected no leader. The election has since been mended, and the seed passes.

### Weakened, and put right

| change | what was done |
| --- | --- |
| `TestAHandoverWaitsForAnOldWriteButNotForLong` and `TestASaturatedLeaderDoesNotWaitForAQuietMoment` pressed the leader for 0.3 s beforehand, not 2 | Restored, and both pass. A queued write does the pressing, since truces are gone. |
| `liveness`'s tests became scripts, without hiccups that repeat, peers that fall silent in turn, or a heartbeat that waits out a pause | All three are back, and pass. |
| `host`'s test of tombstones under a comparison was deleted | It is back, in `readpool`. |
| `TestBestPlans` had 54 reads to 46 writes, not 51 to 49 | The commit wait makes `owner` best at 51. Both mixes are now checked. |
| `TestLoadThatIsSlowToArriveStaysReserved` sees the message, and no longer the node's book | A test of the book is added. |

### Weaker, with reason

| change | why |
| --- | --- |
| `chaos` no longer holds a pinned group to 2 s on the word of a listing that was out of date | The group had no majority. Only a later epoch that was applied inside the cut shows that, and the group is still judged if it takes a write. The rule has 15 cases. |
| A read may have shown a prepared transaction that a recovery gave up | Only before the recovery, only if that loss was announced, and only if the transaction was the latest on one of the read's keys. |
| A run that never finished skips reads of a key's last version | They may show a lock. Such a run has failed already. |
| Ten planted bugs of leases and quorum reads are now sought by `TestLagging` | Good clocks hide them from the other seeds, **and from `chaos`**. Its reads are excused the order between keys, and 5 s of the retention, which is how far they lag. Three of the ten were tried here, and are caught. |
| A backup may save a group that has lost two of three replicas | The last can serve a closed revision. The group must be whole or listed, and the old assertions apply to the loss of all three. |
| The tests, models, knobs and two planted bugs of the survey, truces, firsthand reads and `mvcc.Changed` were deleted | So were the mechanisms. |
| Cases in the scripts of `election`, `flow`, `reconfig` and `upkeep` went or changed | So did their heuristics. No limit in the simulation moved. |
| Two of `replica`'s scripts give a new leader 500 ms | It must now learn its predecessor's bound. Neither checks a time. |
| A packet that is cut between two fields now decodes, and nesting is refused at 2,000 levels, not 1,000 | Fields are numbered, and may be absent. A cut inside a field is still refused. |

### As strict, or stricter

| change | why |
| --- | --- |
| The scripts of a deposed leader, a merge, a storm and the window use plain reads | They put the same dangers. A change of leader may now start no read again, where it could start half. |
| The sketch checks that the home site reads, and not that two sites do | That is what its message always said. Two readers did not show it, and one can. |
| `settled` waits for the voters, and the backup's outage finds its victims afresh | Both set-ups made a different fault from the one meant. The assertions are the same. |
| The test of removing a spared site crowds the link; the model's tests of fitting have a link twice as wide | The rules changed by design. The assertions are the same, and the old link is checked to be too thin. |
| `TestARetainedRevisionWaitsForTheReplicaThatHasIt` sends node 2 no history | It had relied on a bug to take that away. |
| The fuzz tests start from a real value of each type | They used to guess at inputs. The bounds and the round trip are the same. |
| `liveness`'s quarantines end 25 ms later, and `snapshot` asks about lost offers | Only what is printed changed, with the fixes. |
| The other deleted tests of `host`, `admission` and `liveness`, of a node with no replica, and of a site's grants | Each is a script of the package that now has the rule. |
| `lab/history`'s older cases ignore the new check of headers | Their reads have no true headers. It has cases of its own. |
| `TestAThinHubDoesNotCollapse` | It failed for a while, and was not touched. |

## The changes that came with the fixes in `bug-*.md`

Each was read by a model that had not made it. The bug's own file has those that are as strict. These are looser:

| change | why |
| --- | --- |
| `good_clocks` holds a lone node to its wall clock for 18 s, and not for a minute | It now [stops trusting that clock](bug-one-wrong-clock.md) after 20 s out of touch. |
| `TestHidingEveryDiskAtOnceEndsInAWait` expects a wait | [A name is no longer taken over](bug-names-taken-over.md) on the word of empty disks. |
| The seeds give up a removed voter that is still awaited, and settle a forged dispute after 30 s | Both [now wait for an operator](bug-removed-voter.md), by design. |
| `power-cut-empty` passes if the empty node asks for a recovery, is refused, and joins by itself | The wait can end between the advice and the command. [A unit test](bug-needless-recovery-advice.md) guards the advice. |
| `TestAVoterStaysInTheForegroundUntilAnotherHasCaughtUp` has a new limit on a voter's lag, which was raised from 1 s to 1.5 s after it had failed | It used to require a state that [is now avoided](bug-background-voter.md). Its fault, load and bound on writes are the same, and it catches its original bug. |
| The check of the seeds' shapes passes over an entry that a read of the past has failed as too large | Such a read [now fails only the branch that it is in](bug-rehearsal.md). A write by that entry would show in later reads. |
| `TestRecoverFromOneNodeThatLacksSomeGroups` chooses its survivor afresh if a replica moves meanwhile | Its set-up raced with the evening out of a site. The assertions are the same, but its kill no longer overlaps a move by chance. That this caused its one failure is not proven. |
| The tests of `collapse_test.go` do not check learners' snapshots, as their nodes have never restarted | [With that check](bug-skipped-split.md) two of them failed on their seeds. |
| `TestAFloodOfRequestsThatAreNotQuiteWideHoldsUpNobody/gets` is marked as one that may fail | It does on a crowded machine. The mark would let a longer stall pass too. |
| `TestOperatorsSeeAndSaveWhatIsLeftInAnOutage` makes its outage again if a replica was moving at the kill, and gives the surviving site 5 s to notice before it runs `groups` | It failed by chance in two ways. It expected `groups` to name a learner, which nobody waits for (two runs of three, if the kill is made to fall in a move). And it expected a surviving leader to know of the kill before its failure detector could (one run of twelve). The assertions are the same, and it passed 32 runs of 32 on a crowded machine. [The census's early answer](bug-census-early-answer.md) now has only its unit test. |

Eight tests of floods, which give a bystander one second, run in a step of their own. On a crowded machine they failed now and then.

`.ci/run` gives each package 30 minutes in place of Go's ten, since `lab/sim` has more scripts. That package's own limits are in virtual time.

## Tests that failed by chance

`TestValuesThatAreNotReturnedTakeNoMemory` allowed its node a peak of 512 MiB, and failed in 12 runs of 25. A new node has 830 MB of heap that it has not touched, mostly its
cache. Once it is busy, `hugepages` touches all that and a quarter more, unless the pages come slowly, and the test's own put was enough to start it. The test raced with that, and
it was no part of the request. Now the request may allocate 256 MiB in all, garbage included, and the peak must be within the node's limit. If the values are fetched, it fails with 11,700 MiB.

## A second reading of all the changes since eb287c6

A model that had made none of them read every line that was removed from, or changed in, a test, script, checker or fault that existed at eb287c6.
No seed, load or limit had been eased but those in this file, and no test is skipped that used to run. One set-up had been eased for no reason: a case of `flow/testdata/background`
had its voter leaving. It is restored, and passes. These were told only in the bug's own file, or nowhere, and do accept something that used to fail:

| change | why |
| --- | --- |
| Four tests, and `power-cut-empty`, run `recover` where they used to need no operator | [An empty disk no longer excuses one of three voters](bug-empty-disk-excuse.md#the-tests). They now require the wait, and the old outcome is a known issue. |
| The seeds allow a recovery to lose a version that a survivor had logged, if it is listed as dropped | [Unconfirmed writes are dropped](bug-recover-torn-transactions.md), by design. They no longer excuse a refused write that appears, unless the operator asked for those. |
| The tests of `recover` in `test/faults` take exit status 3 for success, and give `--they-are-off` | [Both](bug-recover-torn-transactions.md) are [new](bug-recover-takes-a-cut-for-a-loss.md). They check the keys as before, but none requires status 0. |
| The simulation holds a read whose comparison fails to the versions that it compared, and not to its header | [The check was wrong](bug-checker-failed-read-header.md). A seed had failed it. |
| `lab/history` lets a recovery lose a delete of unknown outcome | [That check was wrong too](bug-checker-excuses.md). A run had failed it. Three other excuses were narrowed. |
| `TestAnOperatorSettlesADispute` and `TestAReplicaMadeDuringADisputeDoesNotSettleIt` expect no answer in a dispute | [Such a group now waits](bug-disputes.md). |
| `TestANewSiteWaitsForAnOperator` gives `--force`, and other tests run `site add` | [`init` refuses more](bug-init-founds-a-second-cluster.md). The refusal is checked first. |
| `TestSlotsSurviveARecoveryThatLosesTheRecords` expects a new slot | [A lost node's is never given again](bug-revisions-after-recovery.md). |
| The older tests of short history withhold its pages | A replica would now [fetch them](bug-history-on-one-replica.md), and the case would not arise. The assertions are the same. |

## Later changes that are looser

Each was read by a model that had not made it.

| change | why |
| --- | --- |
| `TestValuesThatAreNotReturnedTakeNoMemory` allows a peak of 2,048 MiB, and not 512 | See above. The new limit on what the request allocates is the stricter test of its bug. |
| `TestAMergeInACutNamesTheNodeThatItNeeds` wants the command to name the node within 5 s, and not to end by then | [A merge waits out a short outage](bug-merge-in-a-cut.md), by design. The test was marked as failing. It now also wants the keys served, and the merge to end after the cut. |
| `TestAReadOfThePastInALongCutHasAHeaderOfThePresent` pins the revision that it reads | That had expired, and the read raced with its collection. With the pin it still fails on the code of its bug, with the same header. |
| `TestALeaderThatLeavesAFullLinkHoldsNoWriteForLong` offers 55% of the link for 4 s, and not two thirds for 12 s | The old load broke the bound with no change of leader, which is now a failure that the mark does not excuse. The bound is the same, and it is [still expected to fail](bug-far-leader.md). No test now has the old load. |
| In `txn/testdata/turns-full` a second connection's request waits for one of the first's, and not for none | [A large request is no longer overtaken](bug-one-client-stalls.md) once its turn has come. Service in order of arrival would still fail it. |
| `TestAFloodOfPutsHasNoOtherClientsRefused` fails for want of throttling only if it has sent 20,000 puts in 20 s | A slow machine never closes the throttle, and there the test proves little. What it asks for the bystander is the same. |
| In `snapshot/testdata/refill` the pinned groups that may not share a place have 32,000 bytes, and not 2,000 | Smaller ones [now share in proportion](bug-refill-burst.md), by design. |
| `TestFetchedHistoryIsDurableBeforeItsSourceIsGivenUp` kills the node that fetches the second copy, and not the first | [Two copies now stay](bug-history-on-one-replica.md). It passes even if history counts before it is flushed. `TestFetchedHistoryIsNoCopyUntilItIsFlushed` does not. |
| The dashboard's tests give the browser as long to start as any other step | It was slow to start on a crowded machine. No limit on the store has changed. |
| The disaster seeds allow "compacted" for a retained revision, in a window that the recovery has announced | Those revisions [may be lost](bug-backup-across-recovery.md) or [rolled back](bug-rolled-back-revisions.md). The seeds used to accept another answer there, which was the bug. |
| In the seeds, an operator gives up an old disk that lapsed nodes wait for | [They cannot tell it from a survivor's](bug-given-up-nodes-serve.md), and waiting prevents a wrong answer. That wait breaks P10, is open, and has a marked test; seed 266 of `TestSeeds` had stopped recovering. The operator acts some 10 s after all faults, and only if no lapse names another node. It does not check that the disk was first found after the lapse, so only a script guards that. No check of answers has changed, and `TestUnaided` has no operator. |
| `chaos` allows "compacted" for a read of the past, in the keys and revisions that a recovery has announced | The same change made it fail after nearly every recovery, and `TestOperators` with it. Any other rejection still fails: `history.TestARecoveryExcusesOnlyTheRejectionsThatItAnnounced`. Round rolled-back transactions it allows one window, where the store has one for each group. `partial` ones widened that at first, which the second reader mended (`chaos.TestOnlyTransactionsThatAreUndoneAnnounceRefusals`). Such a refusal is no failed request for the rows on time either, but must still come within the bound. |
| The test of a revision that a recovery rolls back hides the survivors' outcomes from it | [Such a transaction is now kept](bug-read-since-loss.md), so the case would not arise. The assertions are the same. |
| `TestExcessIsRefusedWithoutWaitingForTheLoop` lets a queued request be refused once the loop has run again for 500 ms, or time out after 8 s | An overloaded node sheds such requests by design. Under the race detector the test failed so in 12 runs of 12 that shared one core, and by the timeout with 28. It now also checks that the queue is full, that no more than the excess was refused at once, and that some of the rest are served. |

## With the cluster version and the simulation's verbs

| change | why |
| --- | --- |
| `sim.TestALeaderThatWakesProposesNoVotersThatItsPolicyForbids` is a script, and has no mark. The seeds judge a proposal by the membership that the host is using, and not the one on its disk | [The check was wrong](bug-woken-leader-voters.md): it held a leader to a view that it had not been given. |
| `sim.TestAReplicaWithAVerySlowDiskIsSentNoMoreThanTwoSnapshots` is `TestAReplicaWithAVerySlowDiskIsSentOneSnapshot`, with no mark. `TestAReplicaThatIsInstallingASnapshotAsksForNoOther` runs five seeds | [The store is fixed](bug-resent-snapshots.md). Both allow one snapshot, where they allowed two. |
| `sim.TestReplicasMoveAFewAtATime` runs four seeds | It passed on 3 of 12 until [the store was fixed](bug-refill-burst.md). Its limits are the same. |
| The scripts of `serve` and `replica` step their own clock by 25 ms, and `serve`'s print no times | A host's tick of 20 ms failed twelve of them, and now none. Each outcome is still pinned to its step, by the input. |
| `upgrade.TestFiveRegionsAreUpgradedOneNodeAtATimeUnderLoad` repeats its last `check` if a replica only took no part | It failed once so: the logs show a group's replicas being moved during both of the command's attempts. Any difference fails at once, and a check with every replica is still required. |
| `transport.TestAnotherVersionIsRefused` sends wire format 9, and not one above its own | Later releases keep the greeting's format, and differ in their ranges: `TestARaisedFloorCutsOffAnOlderBuild`. |

A second model read these against 376ec710. The tests of snapshots and moves are stricter, and keep their old seed. The verbs drop the same messages as the code that they replace.
The rewritten scripts of `serve` lost only their times, and print nothing as early. The checker is looser, with need: it no longer blames a leader for a view that is still in its queue.
The woken leader's script has no deposed leader, as its seed had, but a deposed one can commit nothing. `TestAnotherVersionIsRefused` had lost the higher format without need, and now sends both.

## With the founding note and new stores

The new `TestNoClientOfEitherEarlierStoreReachesASecondNewOne` failed when a node died before its new port had reached the survivor, which then accepted that port for
itself. For a while it waited until the survivor listed the port. A second model found that **weaker**: it moved the kill past the moment at which the store failed, in 4 runs of 4.
The two nodes were in touch, so the survivor could have known. [`listen` was then fixed](new-store.md#a-port-that-only-a-lost-node-knew-of), and the test is again exactly as it was.

| change | why |
| --- | --- |
| Every test that ran plain `init` gives `--sites`, except the two that are about its refusal. So does the audit's `init` | Plain `init` is refused, so their refusals would pass for the wrong reason. |
| `TestInitWithoutSitesRemembersAMembersCall`, `TestInitWithoutSitesWaitsForANodeThatOnlyACallerKnowsOf`, `TestAMistypedSiteGetsNoVoteAfterInitWithoutSites` and `TestInitWithoutSitesAcknowledgesNoWriteOnOneDisk` are now `TestInitRemembersAMembersCall`, `TestInitWaitsForANodeThatOnlyACallerKnowsOf`, `TestAMistypedSiteGetsNoVoteAfterInit` and `TestInitWithTooFewSitesAcknowledgesNoWriteOnOneDisk` | The same. Each lists the sites that plain `init` used to find. |
| The tests of `init`'s older checks, and `TestASecondClusterAnswersNobodyOnceTheFirstIsBack`, delete the notes with the data | The note would refuse first, and those checks would go untested. |
| `TestNodesThatWereGivenUpServeNothingWhenTheyWakeBehindACut`, `TestNodesThatWereGivenUpServeNothingWhenTheyRestartBesideOneThatRanOn`, `TestNodesThatWereGivenUpServeNothingWhenTheyRunOnBehindACut` and `TestNodesThatWereGivenUpServeNothingBesideASurvivorWhoseDiskIsOld` have `AreAnotherStore` for `ServeNothing` | **Weaker, by [the trade](new-store.md):** the old store may answer its own clients. The faults are the same. They now want a new cluster ID, no old address to lead to the new store, the old store to keep its own writes, and it to stop when the cut heals. The last wants the old disk refused. |
| `TestNodesThatCouldBeServingAreGivenUpOnlyOnTheOperatorsWord` is replaced by `TestOnlyTheLossOfTheSystemGroupFoundsANewStoreAndOnlyOnTheOperatorsWord` | Sites are no longer counted. In place, the membership lease stops the lost nodes, and needs nobody's word. |
| Tests that use a store after `recover --they-are-off`, and the clients of `chaos`, call its new ports | The old ones are closed. |
| `TestARecoveryGivesOutNoRevisionBelowALostOne` has the checker forget what the lost nodes had closed in the system group | That group is now rebuilt first, so its lower revisions ended the run before a client's key showed them. The faults and the mark's symptom are the same. It and the frozen reader's test keep their marks, as the limits of the fault model. |

Another model read the change to `TestARecoveryGivesOutNoRevisionBelowALostOne`: it excuses only the system group, and shows its old symptom.

A second model read the other rows against 376ec710. The faults, limits and workloads are the same, and the tests are as strict, except as the table says and in these ways:

- `allowRemoved` let a node of any test exit because it took its disk for an old copy. Only the one test that gives it such a disk now allows that.
- `TestAMistypedSiteThatIsUpAtInitWithoutSitesGetsNoVote` passed only because plain `init` is refused. It now also wants the stray kept out after `init --sites`.
- So did the check in the audit's `tls` that a client cannot found a cluster. It now gives `--sites`, and has not been run since.
- `TestInitFoundsNoSecondClusterWhileEverySiteIsUnmounted` and `TestNodesThatWereGivenUpAreAnotherStoreBesideASurvivorWhoseDiskIsOld` rest on the note. They say nothing of a fault that takes the state directory too.

It also read three corrections to the operators' audit, and found them sound. `erase` accepts a line from before the kill, and still searches the disks; but its kill can come after the erasure has ended.
`mixups` deletes the notes, and then checks what it did. The kit runs `listen` only after `--they-are-off`, and only for a node that asks.
Every test function of 376ec710 that is gone is named in this file.

That model changed `TestAnInterruptedFoundingResumesAndTakesInNoOldDisk`, which skipped a check unless `a` happened to leave first. It now kills whichever survivor has the lower ID, and goes on only if the two disks are in different stores.

## With the membership lease

Scripts used to leave the system group on node 1. They now spread it as the controller would, since [every node depends on it](membership-lease.md).

| change | why |
| --- | --- |
| The survivors have the system group's majority in `TestGivenUp`, `TestAnAnswerFromBeforeARecoveryLetsNoRestartedNodeServe`, `TestALostNodeThatWatchesNoSurvivorBringsNoOtherBack`, `TestLostNodesThatWatchNoSurvivorServeNoKeysThatCameBackEmpty`, `TestSpareNodesThatRunOnBringNoLostVoterBack`, `TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsNotMounted`, `TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsOld` and `TestLostNodesDoNotServeBecauseASurvivorOnceHadAnOldDisk` | Otherwise they found a new store, which does not stop the old. The faults and the silence are the same. `TestGivenUp` now also has lost nodes that run on or are frozen, and a survivor's old disk on their side. Findings about a disk are told to the lost nodes unasked. |
| So they have in `TestGivenUpNodesThatAllRestartServeNoKeysThatCameBackEmpty` and `TestLostNodesThatRestartDoNotServeBesideASurvivorWhoseDiskIsOld`, which lose their marks | They hold within one store. With the system group's majority on the lost side, the old store serves. |
| `TestAnAnswerFromBeforeARecoveryBeginsNoProbationThatOutlastsIt` is `TestAnAnswerFromBeforeARecoveryBeginsNoLeaseThatOutlastsIt`, in the same way | There is no probation. |
| `TestAMajorityThatHasLapsedWaitsForTheLastSite` and `TestNodesThatHaveLapsedWaitForAMemberThatTheyDidNotWatch` are removed | They required the wait. `TestAMajorityServesUnaidedAfterALongOutage` and `TestAHundredNodesBesideADeadOneServeAfterAnyOutage` have their faults. |
| `TestVotersThatHaveAllRestartedWaitForTheirLearners` is `TestVotersThatHaveAllRestartedDoNotWaitForTheirLearners`; `TestAnOldDiskNeedsAnOperatorOnlyAfterALapse` is `TestAnOldDiskNeedsNoOperatorAfterAnOutage`; `TestRestartedVotersNameTheDeadNodeThatALapsedVoterWaitsFor` is `TestRestartedVotersWaitForNoDeadSpareNode`; `faults.TestAMajorityThatHasLapsedSaysWhomItWaitsFor` is `TestAMajorityServesUnaidedAfterItsLeasesHaveEnded` | The same faults must now end with no operator. |
| `TestALapseDoesNotSlowTheCensusOfManyGroups` is `TestTheEndOfALeaseDoesNotSlowTheCensusOfManyGroups`; `TestAnOldDiskThatWasFoundBeforeALapseNeedsNoOperator` is `TestAnOldDiskThatWasFoundBeforeAnOutageNeedsNoOperator` | Only the names. |
| Two cases of `rollback/testdata/enough` are removed | They were of the wait for learners. |
| **Looser:** the system group is put where it survives, in two stories of `TestLongOutagesNeedNoOperator` (most of one site down; two sites not back from a power cut), `TestTheOnlyVoterOfTwoNodesDoesNotStallWhileTheOtherIsDown` and `TestAGroupThatWaitsOnAPolicyReplacesAFailedVoter` | With the usual layout these faults stop the system group, and so every group. That is the rule's cost. |
| It is kept on one node, or off the node that is counted or removed, in `repeatFault`, `silentOnceElected`, `failOverInAChangeOfVoters`, `TestARemovedNodesRequestsAreForgotten`, `TestAnAbsenceThatHasBeenMadeUpForExcusesNoFlood`, `TestARestartJustAfterARecoveryRepeatsNoStamp`, `TestALeaderForgetsAReplicaThatWasDroppedWhileItWasDown`, `TestGivingUpAnEmptyDiskEndsTheWaitForItsCeiling`, `TestAnOldDiskThatSkipsASplitElectsNobodyWhoLacksAWrite`, `TestAnOldDiskThatSkipsASplitAndRestartsElectsNobodyWhoLacksAWrite` and `TestASnapshotFromBeforeItsPromotionLetsNoOldDiskElectOneWhoLacksAWrite` | They drop or count the messages and replicas of every group, and were written for that layout. With it spread, a deaf leader's failover takes 828 ms in the mean of 400 runs; on one node, 803 ms, and 805 ms before. |
| `TestAnEmptyDiskIsExcusedOnlyIfAnOldOneCouldDoNoHarm` and `TestAGroupServesUnaidedWhenOneVoterIsWipedAndAnotherRestarts` send their last put once the node serves | A node without a lease refuses it. The limit is the same, and includes that wait. |
| `TestAnOldDiskCatchesUpUnderTheLeaderThatItAcknowledged` boots 100 ms later, and `TestARevisionThatARecoveryHasLostIsNotAnsweredOtherwise` pins after its first put | A packet in flight could expose the old disk. The pin had expired from the start. |
| `backup.TestOperatorsSeeAndSaveWhatIsLeftInAnOutage` kills five of its nine nodes | That is now what it takes to stop the system group. |
| `TestALeaderThatHasToldItsBoundClosesNothingMore` and `TestAPowerCutForgetsNoCeilingThatWasGranted` start at ten points between heartbeats | They had caught their planted bugs only by the timing of the start. |
| The seeds' operator gives up a removed voter while nodes wait for the system group's disk check, and no longer gives up old disks. `TestUnaided` no longer caps outages at 6 s | The first ran only while every node served. The others made up for the lapse. |

A second model read these, and found the faults, limits and seeds as listed. It also planted eight bugs in the defences against old disks, in this code and in 376ec710, and compared which scripts failed.
**Some scripts that had not been edited had become weaker.** Their restarted node got no lease, so they passed with the data groups' rollback check removed, and none noticed a data group that excused every missing disk.

| change | why |
| --- | --- |
| `TestAnOldDiskBesideAnEmptyOneLosesNoWrite`, `TestOneOldDiskLosesNoWriteAfterAnotherVoterWasRemoved`, `TestAnOldDiskCatchesUpUnderTheLeaderThatItAcknowledged`, `TestAnOldDiskRenewsNoLeaseThatItHelpedToEnd`, `TestAnOldDiskThatNobodyPresentCanCheckIsWaitedOut`, `TestAnEmptyDiskIsExcusedOnlyIfAnOldOneCouldDoNoHarm` and `TestCleanStops` are played a second time, with leases that any peer grants | The first four catch those bugs again. Without the check, 14 of 20 seeds of `TestCleanStops` fail, and 8 did in 376ec710. |
| `TestAnOldDiskThatSkipsASplitElectsNobodyWhoLacksAWrite` and `TestAnOldDiskThatSkipsASplitAndRestartsElectsNobodyWhoLacksAWrite` read the end of node 2's log, where they had a constant | They also lost node 2's pre-votes, and so caught a wrong vote only by chance. |

## With keys in doubt

`TestThePrepareOfACommittedTransactionIsKept` now requires the key of its unconfirmed prepare to be in doubt, accepts it, and then makes its old checks.

[Keys that may lack their part of a transaction](keys-in-doubt.md) are refused until accepted, and suspects are no longer listed. No fault, seed or limit has changed, but as said here.

| test | change, and why |
| --- | --- |
| `sim.TestARecoveryLeavesNoTransactionInPart` | Unmarked. Its read of both keys had to succeed, which only discarding the surviving half allows. It may now fail as in doubt. The surviving half must be served, the other key refused, and its neighbours served. |
| `sim.TestARecoveryLeavesNoTransactionInPartUnnamed` | It wanted the surviving half among the suspects. It wants exactly the key that lacks its part in doubt, in both runs, and sees the half only after an accept. |
| `sim.TestARecoveryIdentifiesAConfinedTransactionThatItLeavesInPart` | Unmarked. It wanted the surviving key or the revision named. It wants exactly the key that lacks its part named and refused, and accepts it before its read. |
| `sim.TestARecoveryKeepsATransactionThatASurvivorShowedBeforeItRestarted` | Unmarked, and otherwise unchanged. |
| `sim.TestARevisionThatARecoveryHasRolledBackInAHealthyGroupIsNotAnsweredOtherwise` | A follower shows the transaction, since a leader would now keep it. The fate is `in-doubt`, and the old value must not be served before the accept. The later revision that it reads is from after the accept, and not the recovery. |
| `recovery.TestWhatAScanCannotListItOwnsUpTo` | Removed with the scan. |
| `recovery.TestATransactionIsKeptWholeOrNamed`, `recovery/testdata/transactions` | A lost vote gives `in-doubt`, and not `rolled-back`. The case of a working group with no record is two: with a tie, and without. Each case also checks the keys in doubt. |
| `faults.TestRecoverFromOneNodeThatLacksSomeGroups` | It wanted status 3, since any write was a suspect. It writes only single keys, so it now wants 0. |
| `sim.TestDisasters` | Stricter: being listed no longer excuses a torn transaction. Each key that lacks its part must have refused a read and a write. The operator then accepts all. |
| `chaos`, `recover-group` and `recover-cluster` | They accept all after the recovery. Looser: until then, a request for a key that the recovery listed may be refused as in doubt. Revisions up to then may be unreadable on a withheld write's keys. |
| the operators' audit, `recover*` | They accept all before reading everything. Stricter: every missing key of a torn transaction must be in doubt, in a range that was lost altogether too. |
| `sim.TestARecoveryAppliesNothingThatWasRefused` | No survivor can tell its transaction from one that was read, so the key must now be refused until it is accepted. Its read follows that, and must still find nothing. |
| `sim.TestDisasters`, `recovery.TestATransactionIsKeptWholeOrNamed` | Stricter: nothing is excused as rolled back. The two cases of a new store are gone, since they are now the same as two others. |
| `sim.TestARecoveryKeepsATransactionThatHasBeenReadSinceTheLoss/committed` | It wanted a key served at once from an unconfirmed prepare, which [can give a wrong version](keys-in-doubt.md#what-went-wrong). It now requires that key to be refused, accepts it, and makes its old checks. The faults are the same. |
| the simulation's `countVotes` | It judges a change when it is first applied, and not again in a replay. Seed 7210939 of `TestDisasters` replayed a step from one voter to two, after both had been destroyed. |

A second model traced seeds 21 and 34 of `TestUnaided` to replays too, and came to the same change of `countVotes` by itself. Every change of voters is still judged, when it is proposed and when it is first applied.

A third model read the change to `TestARecoveryAppliesNothingThatWasRefused`: it first requires the key to be refused, and after the accept makes its old check. It is as strict.

Another model read the change to `TestThePrepareOfACommittedTransactionIsKept`, and found it sound. It no longer wants the key served at once, which the new rule forbids. It requires a read and a write of it
to be refused, accepts that key alone, and makes its old checks of both keys. Its faults and limits are the same.

## With history on every voter

These tests of `lab/sim` began by giving a voter a gap, which [can no longer be done](whole-voters.md). Their replacements add voters over thin links in the same way, and keep the faults and the reads of
retained revisions. They no longer expect a replica to stay, or a split to wait, for its history. In the row of hastened fetches, writes no longer cross the thin link meanwhile, since the receivers do not yet vote.

| removed | replaced by |
| --- | --- |
| `TestTheLastReplicaWithARetainedRevisionStays`, `TestTheLastReplicaWithARetainedRevisionStaysWhileItIsDown`, `TestTheLastReplicaWithARetainedRevisionStaysThoughItsDiskIsFull`, `TestTheLastReplicaWithARetainedRevisionStaysThroughASnapshot`, `TestTheLastReplicaWithARetainedRevisionStaysThroughASplitThatItMissed`, `TestTheLastReplicaWithARetainedRevisionKeepsItIfItCrashesAsTheGroupSplits`, `TestTheLastReplicaWithARetainedRevisionGoesWhenThatExpiresAlthoughItIsDown`, `TestTheLastReplicaWithARetainedRevisionStaysThroughAStepOfAllClocks`, `TestTheLastReplicaWithARetainedRevisionStaysThroughAStepThatItsLeaderMissed`, `TestTheLastReplicaWithARetainedRevisionStaysThroughAStepThatNoNodeSaw`, `TestTheLastReplicaWithARetainedRevisionStaysThroughAStepThatNoRunningNodeSaw`, `TestTheLastReplicaWithARetainedRevisionStaysWhileItIsDownAfterAStepThatOnlyItSaw`, `TestALeaderThatMissedAStepOfAllClocksAsksAgainForARetainedRevision`, `TestANodeThatMissedAStepOfAllClocksIsToldWhatIsRetained`, `TestASplitWaitsForTheLastReplicaWithARetainedRevision`, `TestFetchedHistoryIsDurableBeforeItsSourceIsGivenUp`, `TestFetchedHistoryIsNoCopyUntilItIsFlushed`, `TestAReplicaThatMissedASplitKeepsTheHistoryOfTheRightHalf`, `TestAReplicaThatMissedASplitAndWasRemovedKeepsItsHistoryThroughAnAbsence`, `TestAReplicaThatMissedASplitKeepsItsHistoryInASiteThatIsBarred`, `TestTheLastCopyBehindASplitStaysInABarredSite`, `TestAnEmptyNodeInABarredSiteIsSentNoSnapshotWhileItStaysForHistory`, `TestHistoryBelowAGapIsFetchedFromABarredSite`, `TestAReplicaKeepsItsHistoryThroughASnapshotThatHasNone` | `TestHistoryOutlivesTheOneReplicaThatItWasWrittenOn` |
| `TestTheLastReplicaWithARetainedRevisionStaysWhileItIsDownBesideALearner`, `TestOfTwoReplicasThatAreDownTheOneWithTheHistoryStays`, `TestOfTwoReplicasThatAreDownTheOneWithTheHistoryStaysUnderANewLeader`, `TestReplicasThatStayWhileTheyAreDownLetNoFailureStopWrites`, `TestARetainedRevisionOutlivesTwoDrainsAndTheLossOfADisk`, `TestASecondReplicaOfFiveThatMissedASplitKeepsItsHistory`, `TestASecondReplicaOfFiveThatMissedASplitCatchesUpOnceItsVoteIsNeeded`, `TestAReplicaThatMissedASplitWaitsForNoHistoryThatOthersHaveKept` | `TestHistoryOutlivesTwoVotersOfFive` |
| `TestASiteThatKeepsHistoryIsNotGivenAThirdReplica`, `TestARetainedRevisionOutlivesTwoMovesAndTheLossOfASite` | `TestHistoryOutlivesTwoMovesWithinASite` |
| `TestASplitWaitsForTheSecondReplicaWithARetainedRevision`, `TestASplitWaitsForASecondReplicaWithARetainedRevisionThatLags`, `TestASecondReplicaThatMissedASplitStandsInForAVoterThatIsLost` | `TestASecondReplicaWithARetainedRevisionKeepsItIfItCrashesAsTheGroupSplits` |
| `TestAReplicaThatMissedASplitKeepsTheHistoryOfARightHalfThatItHasNotHeardFrom` | `TestAVoterThatMissedASplitKeepsTheHistoryOfARightHalfThatIsDown` |
| `TestARetainedRevisionOutlivesTheOnlyReplicaThatHasIt`, `TestARetainedRevisionOutlivesAMoveAndTheLossOfADisk` | `TestARetainedRevisionOutlivesAReplicaThatCouldNotSendIt` |
| `TestTheOnlyNodeWithTheHistoryOfBothHalvesKeepsItIfItFallsBehindAsTheyMerge`, `TestTheOnlyNodeWithTheHistoryOfBothHalvesKeepsItIfItMissesAMergeIntoAnIdleGroup`, `TestTheLastCopyOfSomeHistoryOutlivesAMissedMergeAndSplit` | `TestHistoryOutlivesAMissedMerge` |
| `TestAMergeWaitsForItsLeaderToHaveTheLeftHalf`, `TestAMergeLosesNoHistoryToASnapshotThatComesAfterItsFreeze` | `TestAMergeOfHalvesThatEachLackHistoryLosesNone`, `TestAMergeGivesNoVoterAGap` |
| `TestTheLastReplicaWithARetainedRevisionKeepsItUnderASnapshotWithLittleRoom`, `TestHistoryIsFetchedFromAReplicaWhoseSnapshotWaitsForThat`, `TestAGroupWhoseWritesWaitForRoomToKeepHistorySaysSo` | `TestWritesGoOnWhileAVoterIsDownAndAnotherHasNoRoomToKeepItsHistory` |
| `TestHistoryThatIsShortOfCopiesIsFetchedInTheForeground`, `TestAHastenedFetchOfLargeValuesHoldsUpNoWrite`, `TestAHastenedFetchStaysInPiecesOnALinkThatIsNotKnownToBeThin`, `TestAHastenedFetchOverALinkOfUnknownCapacityHoldsUpNoWrite`, `TestAHastenedFetchOverALinkOfOutdatedCapacityHoldsUpNoWrite`, `TestALinkThatTurnsThinDuringAHastenedFetchHoldsUpNoWrite` | `TestGapsAreClosedOverThinLinksWithoutHoldingUpWrites` |
| `TestABackfillOutlastsWhatInterruptsIt`, `TestAMoveEndsWhenAFollowerHasFetchedTheHistory` | `TestALearnerVotesOnlyOnceItsGapHasClosed`, `TestAReaderWithAGapIsMadeAVoterWhileWritesGoOn` |
| `TestACompactionEndsABackfill` | `TestACompactionClosesAGap` |
| `TestALeaderWithShortHistoryAsksTheOtherReplicas` | `TestALearnerWithShortHistoryAsksTheOtherReplicas` |
| `TestANewLeaderThatLacksHistoryIsPromptWithASnapshotThatItsWritesNeed` | `TestANewLeaderIsPromptWithASnapshotThatItsWritesNeed` |

Changed:

- **Weaker.** `TestAVoterThatIsNeededCatchesUpAsFastAsItsLinkCarriesTheData` is now `TestAVoterThatIsNeededCatchesUpAsFastAsItsLinkCarriesTheDataAndItsHistory`. Its limit is still twice the link's time for what must cross,
  which is now five times as much: 42 s, from 8.4. It takes 29.2 s. That is the rule's price, and no fault of the old test.
- `TestWritesDoNotWaitForTheHistoryInAVotersSnapshot` stays marked. It now also fails when the link is known to be thin, so the mark names that symptom.
- `TestAReadThatLosesItsSnapshotBetweenItsRoundsHasNoThird` is now `TestAReadThatLosesItsReplicaBetweenItsRoundsHasNoThird`. After the same faults the read must succeed, at its revision.
- In `TestARetainedRevisionWaitsForTheReplicaThatHasIt`, `TestARetainedRevisionIsNotCalledCompactedDuringASplit`, `TestARetainedRevisionIsNotCalledCompactedDuringAMerge`, `TestAMergeThatWaitsForHistorySaysSo` and
  `TestAMergeOfHalvesThatEachLackHistoryLosesNone`, the replica with the gap is now a learner.
- Unmarked: `TestARetainedRevisionOutlivesAReplicaThatCouldNotSendIt`, `TestAVoterThatMissedASplitKeepsTheHistoryOfARightHalfThatIsDown`, `TestASecondReplicaWithARetainedRevisionKeepsItIfItCrashesAsTheGroupSplits`, `TestWritesGoOnWhileAVoterIsDownAndAnotherHasNoRoomToKeepItsHistory`, `TestABarredSiteHandsOverHistoryThatEndsBeforeTheOthersBegins`.
  They no longer drop the messages of backfill, or check first that a voter lacks history.

Removed with the code that they tested:

- `sim`: `TestABackfillTakesLittleOfAThinLinkAndOnlyAfterTheSnapshots`, `TestABackfillThatIsNeverFinishedLeavesNoGarbage`, `TestABackfillWaitsForRoomOnTheDisk`, `TestNoHistoryIsFetchedIntoABarredSite`, `TestAFloodDoesNotPutOffASplitThatWaitsForHistory`, `TestGroupsDoNotDiscardEachOthersPiecesOfHistory`.
- `group`: `TestAMergedGroupIsReadableWhereBothHalvesWere`, `TestASnapshotInheritsTheHistoryThatIsRetainedAndTrustworthy`, `TestAGroupThatSplitsOffWhereAnotherWasMergedInheritsItsHistory`, `TestASnapshotOfAMergeInheritsOnlyWhatBothHalvesHave`.
- `mvcc`: `TestABackfillFromBelowAGapRestoresHistory`, `TestABackfillOfManyKeysIsBounded`, `TestABackfillRestoresHistory`, `TestAWrongBackfillChangesNothingThatWasReadable`, `TestAnImportKeepsOlderHistory`.
- `snapshot`: `TestAReplicaThatMissedASplitGivesHistoryUnlessARecoveryHasUndoneWrites`, `TestHistoryIsGivenFromBelowAGapButNotAcrossOne`, `TestOnlyASoundReplicaOfTheSameEraGivesHistory`, `TestKeptHistoryHidesNoWriteOfAPreparedTransaction`, `TestNoHistoryIsKeptAboveALock`.

A second model compared the replaced scripts of `lab/sim` with 376ec710's. The check of every voter's history, which runs in all of them, is stricter than their reads were. These were weaker:

| what was lost | now |
| --- | --- |
| The limit of twice the data for a needed voter | That is inherent in the rule. The old test is back under its own name, marked. |
| Writes that cross the thin link while history does | They take up to 8 s, where five of the old tests allowed 0.5 to 2 s and passed. That is not inherent. `TestGapsAreClosedOverThinLinksWithoutHoldingUpOtherGroups` shows it, marked. |
| A step of the clocks during restarts, on a replica with a gap and with no pin | Restored: `TestAStepOfAllClocksDuringARestartClosesNoGap`. |
| In `TestARetainedRevisionIsNotCalledCompactedDuringAMerge`, other voters answered for the one that is behind | Restored: they get no reads meanwhile. |
| A thin voter's snapshot that is outrun; the readers' return after a new leader drops two voters; the second key in a missed merge | Restored in the three `TestHistoryOutlives` tests that replaced them. |

**Weaker, for time.** `TestADeleteOverThousandsOfGroupsSucceedsAndStallsNobody` took 517 s of CPU: 449 in the checks that scan every replica after each iteration, 83 of those in the new one, and 20 in the store.
It now makes its 4,000 groups without those three scans. They run from the delete on, and in every other test that makes many groups. On busy cores it takes 115 s, from 560.

Another model read the change to `TestADeleteOverThousandsOfGroupsSucceedsAndStallsNobody`. Its set-up's 4,000 splits are no longer scanned, which is looser; its story and limits are checked as before.

## With Watch

- `etcdapi.TestMissingServicesSaySo` no longer expects Watch to be unimplemented.
- Seed 114 of `sim.TestWatches` failed while the limit on one revision's events was half of `FeedHeldBytes`, which seeds shrink to 8 KiB: a put of 15 KB ended a
  watcher, as that rule says. The limit is now a knob of its own, which seeds leave alone, and the check is unchanged. `TestARevisionThatIsTooLargeEndsAFeed` covers the rule.
- A second model read these two, and found no check weaker. It then changed `etcd.TestWatchesAreTheSameAsEtcds`, which took the store to be empty only from the header of its
  first read, and so refused a watch that was created just below that. The empty store now begins a second earlier. Headers are compared with writes as before.

Another model read the changes to `TestWatchesAreTheSameAsEtcds` and `TestARecoveryKeepsATransactionThatHasBeenReadSinceTheLoss`. The first widens only the revisions at which the store was empty. The second makes all its old checks, after an accept that the new rule needs.

## With Auth

## With the operators' faults

No test was removed. `certs.TestANodeWhoseClockGoesBackAcceptsAPeerWithALaterCertificate` passes, and has lost its mark.
`certs.TestWhoMayConnectWhere` makes its foreign and anonymous diallers another way, since a dialler now asks for its files at each handshake. Its cases are the same.
A second model read these against 376ec710, and found them as strict.

## With the cheaper write

No test was removed, and no limit changed. `host.BenchmarkRequest` now measures five hosts with many requests at once, and not three with one.
The planted bug `ack-before-sync` follows its line, and does the same as before.

A second model compared them. The tests of `replica`, `outbox` and `host` are as strict: only their calls and stand-ins follow the code.

## With forked steps

No test was removed or replaced. Each seed now also draws 1 to 4 threads, with dice of its own, so its scenario, faults and limits are as they were.
The simulation's clients submit through `Host.SubmitSoon`, as the real loop does.

A second model compared them, and found them as strict. A quarter of the seeds never fork, so the path of a quiet node is still played whole.

## With reads off the loop

No test or checker was removed or replaced.

- In the simulation, a client's plain get now tries a permit first, as in the server. So every seed plays differently. The verb `request` still goes straight to the loop.
- `skew.go` is unchanged, but `Host.Reading`, by which it excuses operations under wild clocks, now includes the readings that gets have taken.
- Five planted bugs follow their code: `lease-never-lapses`, `read-while-removed`, `commit-wait-without-epsilon`, `member-lease-never-ends` and `member-lease-by-one-clock`. Each now breaks both paths.
- `TestAgainstModel` in `mvcc` makes the puts at even revisions with `Update`, and gives two thirds of all a lease.

A second model compared the tests of `mvcc` with their earlier forms, and found them as strict.

`permit.TestTheLoopLearnsWhatAGetHasShown` later came to expect that a get which finds nothing, below its group's last write, is declined and not raised.
A second model found that as strict. Its input is the same, it still allows one outcome, and an answer below that write still fails it.

## With the HTTP/2 server

Nothing in `test/limits` has changed. Three unit tests of `server/memory` reached into its work-arounds for grpc-go, which are gone.

| test | what became of it |
| --- | --- |
| `TestAFloodLeavesFewGoroutinesReadyToRun` | moved to `network/rpc`, with the same 8,000 calls and limit of 500, now over a real connection |
| `TestOnlyAFewRequestsAreInflatedAtOnce` | moved to `network/rpc`, over a real connection; it also sends a message that inflates too far |
| `TestARequestThatExpiresWhileItsReaderGivesWayIsNotCounted` | removed with the count of announced requests; `TestADeadlineEndsACallInAnyState` and both fuzzers check that nothing stays counted |

`TestThousandsOfRequestsOfManyOperationsWaitForEachOtherAlone` now calls `awaitTurn` itself, with the same numbers. The tests of `etcdapi` that start a server give it a `Queue`, as a node does.

A second model read these. The two that moved are as strict, and the one that was removed has nothing left to test. The test of thousands of requests
no longer showed that a request reaches `awaitTurn`, and such requests now take `TryAdmit`, so `TestLightRequestsWaitOnceTheirConnectionHasItsWeight` was added.

## With many groups

Trends have gone, since [runs](runs.md) pool the evidence that they stood in for.

- `TestATrendHastensTheGroupsThatShareItAndNoOthers` in `control/decide` is replaced by `TestThinGroupsSwitchTogetherAndUnlikeOnesStay` in `lab/sketch`. That has the same
  400 written and 100 read groups at the same rates. It allows 6 s in place of 25, and 10 stragglers in place of 40.
  It is weaker in one way: the three read groups at each edge may go along, where none might before.
- The two `trend` cases of `control/decide/testdata/evidence` went with their verb.

A second model found it weaker in a second way: it looked at the read groups once, after 6 s, where the old test watched them for 25. It now looks every second for 25, and by then the edges must be back too.
The old test also showed that groups are slower alone. The new one has no such control, but it fails with runs turned off: none of the 400 switches in time.

## With one key list for a transaction

No test was removed.

- The simulation's witness learns a transaction's keys from all its prepares, since the first may have no list. Until it has seen the list, it counts the home as missing.
- A quarter of the seeds that draw their own bounds set `MaxListings` to 0, which draws no number. They no longer reach early resolution or a last prepare, except at the home. The others do.
- `kvtest.Run` cuts with a `Cutter`, as the coordinator does. `TestGroupsAgree` still checks `Clip`, and `TestPartsAgreeWithTheWhole` checks a clip of a part.
- `serve`'s scripts say in a replay whether its transaction wrote, and `group`'s give `Concede` a record. Their outputs are the same.
- `TestTheDeepestTransactionThatIsAcceptedDecodes` runs with the highest `--max-txn-ops`.

A second model read the changes to the witness, `MaxListings` and `kvtest`. They are as strict: the witness cannot count the home as prepared without learning the whole list.

## With clean restarts

No checker changed, and no limit, timing, workload or seed. Every restart in an existing test is still a reboot, in the simulation and through `labtest`, but for the first two rows.

| test | change | why |
| --- | --- | --- |
| `operating.TestACrashWhileAnotherVoterIsDownStopsNoGroup`, `TestACleanRestartWhileAnotherVoterIsDownStopsNoGroup` | Unmarked, and their restarts are warm. | They are about a process that restarts. After a reboot the group still waits: `TestAnOutageIsNotHiddenByALeaderThatKeepsItsPlace`. |
| `chaos`, and the operators' audit | Kills are reboots and warm restarts by turns, with no new random draw. The audit's are warm unless `REBOOT=1`. Power cuts are reboots in both. | Both ways must be played. |
| `replica.TestAPausedCandidateDoesNotWinOnOldVotes`, `TestAFrozenCandidateDoesNotWinOnOldVotes`, and one case each in `election/testdata/campaign` and `slow-disks` | Removed. | They tested the expiry of votes, which is gone. `sim.TestACandidateThatIsFrozenWithItsMonotonicClockCountsNoOldVote` and `TestACandidateThatIsFrozenWithBothItsClocksCountsNoOldVote` keep the fault, and check the answers. |
| `sim.TestAFrozenCandidateCountsNoOldVoteThatIsGuarded` | Removed. | Every vote is now guarded, so it had become the first of those two. |
| `sim.TestALeaderSaysWhoseWordOnCeilingsItAwaits` | It also drops answers to the pre-votes of all but node 1. Its checks are the same. | Its story has node 1 elected, which with five voters was luck. Node 4 came to win, and rightly named the awaited voter. |
| `clock.TestSlotsDivideAllRevisions`, `TestAStampIsTheLeastThatIsFree`, `TestNoStampIsHandedOutAgain` | Restated for fixed shares and a pool. The second's clock runs 2.5 times as fast, and it allows 20 words for two bitmaps. | A fixed share is half as large. |

A second model read the rows on votes. The expiry was needless: guarded votes never expired, and `spec/restart.pml` has none. The two frozen candidates keep their faults, timing and checks, and a pause is the same to a rule
that reads no clock. The planted bug `vote-on-an-old-request` shows that the first of them fails without that rule.

`sim.TestWritesDoNotWaitWithoutBoundOnASmallSlot` still asked for the old share, 1,900 writes a second, though the slot now has 2,861. A second model raised that to 2,850.

Tests, `chaos` and the operators' audit now give `--they-are-off` where `recover` [waives the system group's check](bug-waived-copy.md), and expect it in the advice. Their faults and other checks are the same.
A second model compared those of `test/faults` and `test/operating` with 8b6d3583, and found them as strict. The flag also permits a new store, but each goes on to read through the old client ports, which a new store closes.
The refusal without it has a test of its own.

## With Lease and the gateway

- `etcdapi.TestAMissingStreamIsRefusedOnlyOnceItsRequestHasBeenSent` is removed, with the code that it tested: `LeaseKeepAlive` was the last stream of requests that was not served.
- `etcdapi.TestMissingServicesSaySo` no longer expects `Grant` and `KeepAliveOnce` to be refused.
- `layers.TestTheBinaryLinksNothingMeantForTests` lets the binary link `v3lock` and `v3election`. They are in the module of etcd's server, but import only its client. The rest of that module is still barred.
- `etcd.TestSameAsEtcdInMemory` gives its server a lessor, since a put that names a lease is now refused by the store. Its requests are the same.

A second model read the changes in `etcdapi` and `test/etcd`. Only the refusals of what is now served have gone.

## With the fix for a new group's two voters

- `sim.TestAPutKeepsTheBoundOnSeed27025284` was removed: its seed no longer reached the bug. Seed 89 of `TestLagging` did, and `monitor/testdata/conditions` scripts the cause.

A second model saw that script fail without the fix. It put the seed's test back, unmarked, since a test that starts to pass is kept.
It also checked that this file names every test function that has been removed since 8b6d3583.

## With the race detector beside the linters

- `etcd.TestTheGatewayIsBounded` outlasted its stream's deadline on a full machine. Race-built, it now makes three rounds and not five, which still passes a request's allowance of 64 KiB. The ordinary run is unchanged.

A second model read it. The race-built run is a little lighter, with reason, and loses no check: it pads the stream with 90,000 bytes, and one leaked answer would fail it.

## With pledges

No earlier test was removed. Simulated clusters now start at the latest version, and not the oldest. Three new tests were wrong at first, and were changed after they failed.

- `sim.TestPledges`, seed 1098, set every wall clock 6 ms ahead in a run that checks the cluster time against true time to 1 ms. Runs with oscillators now keep their own clocks.
- `sim.TestAWriteWaitsForOneTripUntilItsReaderFallsBack` allowed 120 ms of a round trip of 200, and a leader's pace alone could take that. It now wakes the group first, and allows 133.
- `sim.TestAPausedReadersPledgesRunOut` wanted 50 writes to be shown before the reader had them, which depended on that pace. It now wants 20 within the pause.

A second model read the three. The first is right: of the families that `TestPledges` plays, only the oscillators lose the spread, and they draw wrong clocks of their own.
The second was weaker than it need be, now that a leader keeps a pledged plan's pace, so its limit is 120 ms again. The third only shows that the script reaches its case, and the planted `pledge-no-horizon` still fails it.

`faults.TestAFarReaderKeepsItsPledges` failed for a fault in the store, and passed unchanged once that was mended. It then gained writers, so that the controller chooses pledges sooner, and a slow drift.

## With pauses after a loop has read its clocks

`skew.begins` changed after seed 97 of the new `sim.TestStalls` failed: see [bug-get-puts-clock-ahead.md](bug-get-puts-clock-ahead.md). A second model read that, and `permit.Table.CatchUp`, and found both right.
A read begins at the loop's reading, so its skew should be judged by that. The change applies only under wild clocks and after the new pause, so no earlier seed is judged less strictly.
It excuses slightly more than it need, if a packet among the resumed inputs moves the loop's clock on before the read is taken in.

## With reaches and the quicker controller

No test was removed. In `control`'s `TestScripts/switch`, the switch to `owner` now comes at 0.5 s and not 0.7.
In `decide`'s `TestScripts/swings`, the first swing is followed at 1.0 s and not 1.6, and later ones are refused from 0.6 s and not 1.2. The outcomes are the same.

## With one admission scheme

See [one-admission.md](one-admission.md). The tests of floods and bystanders in `test/limits` and `lab/sim` keep their loads and limits.

- **The throttle is gone,** and with it `admission`'s `TestThrottleFollowsWhatIsServed`, `TestThrottleSparesASenderWhoseRequestsAreServed`, `TestThrottleHoldsBackManySmallSenders`, `TestThrottleOpensAgainForRequestsThatComeInBursts`, `TestThrottleHoldsBackSendersThatNeverStayToBeBlamed`, and `etcdapi`'s `TestOnlyOverloadShutsOutOtherKeys` and `TestAFloodOfJSONIsThrottled`.
  `etcdapi.TestAFloodOfPutsHasNoOtherClientsRefused` still checks the bystander, and no longer that the flood is refused unread. `admission.TestTheWindowHoldsLatencyAtAnyCapacity` and the two tests in `sim/overload_test.go` check what it was for.
- `sim.TestOneGroupsBacklogIsNoSignOfANodesOverload` and `TestABacklogOnABusyNodeIsASignOfOverload` checked which error the throttle was shown. `TestOneGroupsBacklogRefusesNothingInAnother` has the same load, idle and busy, and checks the other group itself.
- **The queues for wide and broad requests are gone,** and with them the scripts `broad`, `broad-history`, `broad-passing`, `turns`, `turns-full`, `turns-held`, `turns-large` and `turns-overdue` of `txn`, and the first four cases of `admission`'s `origin`.
  The tests in `admission/fair_test.go` and the end of `txn`'s script `wide` cover turns, a full queue, large requests and reads of the past.
- `sim.TestATrickleOfWideReadsDoesNotKeepOutAWiderOne` and `TestWideRequestsTakeTurnsAndNarrowOnesDoNot` name the knob `Headroom`, with the value that `MaxWideParts` had. Seeds draw it in place of the two old knobs.
- `admission`'s scripts `overload` and `queue` have the new lateness of 800 ms, and a part that is never refused for it. They and `serve`'s `overload` print the new reasons. `replica` loses the bound of eight costly writes, which is gone.
- Requests that weigh 8 to 32 KiB now wait in the fair queue, and not at the door. So `memory.TestThousandsOfRequestsOfManyOperationsWaitForEachOtherAlone` is gone, and `etcdapi.TestLightRequestsWaitOnceTheirConnectionHasItsWeight` is
  `TestHeavyRequestsWaitOnceTheirConnectionHasItsWeight`, with 64 operations and not 60. The floods of 60 gets in `test/limits`, which that rule was for, are unchanged.
- `limits.TestAFloodOfBroadRequestsHoldsUpNoOtherClientsBroadOne` and `TestAFloodOfRequestsThatAreNotQuiteWideHoldsUpNobody/gets` lose their marks, and must pass.

A second model read these, and found the floods' loads and limits unchanged. `TestAFloodOfBroadRequestsHoldsUpNoOtherClientsBroadOne` still ran beside other packages, and now runs alone as the other floods do.
On four cores the bystanders of it and `TestAFloodOfRequestsThatAreNotQuiteWideHoldsUpNobody` waited 0.17 to 0.49 s, and 0.20 to 0.56 with 5bc627cc4. At the lowest priority on a crowded machine they waited up to 2.9 s.

## With the link scheduler

- Eight tests in `sim` lost their marks, and are otherwise unchanged: `TestASnapshotOverALinkOfUnknownCapacityHoldsUpNoOtherGroup`, `TestGapsAreClosedOverThinLinksWithoutHoldingUpOtherGroups`,
  `TestWritesAreNotPacedForAStuckConnectionOverAThinLink`, `TestWritesThatFitALinkAreNotPacedByALeaderThatMissedTheAbsence`, `TestALeaderIsPinnedToASiteWhoseLinkSetsTheRateOfWrites`,
  `TestADrainBehindAThinLinkEndsWhileInsertsTakeMostOfIt`, `TestALinkIsNotHeldToBeFullOnceItsNodeHasCoresAgain` and `TestALeaderLeavesAnUplinkOfUnderOneMegabit`.
- Snapshots moved from the Log lane to Large. So the faults that stopped Log and Bulk in `snapshots_test.go`, `behind_test.go` and `retries_test.go` stop Large too, as does the seeds' `blockLane` when it stops Log.
  They would otherwise miss the snapshots.
- The cases of `flow/testdata/reserve` that gave the shares of the old allowance went with it. `flow/testdata/throttle` has the same faults: a slow disk, a node that is down, a snapshot and a stuck connection.

A second model found these as strict, but for one case: no script says any more that a large write holds back the next for 2 s at most. It now does until it is acknowledged.

## With bulk loads and faster moves

- `Gate.Bulk` and `Leader.Outruns` are gone, and with them two cases of `admission/testdata/replica` and three of `flow/testdata/backpressure`. `flow/testdata/outrun` has the same followers: late, down, degraded, dropped, and in need of a snapshot.
- In `place/testdata/balance`, the node with far more bytes now gives its whole budget of 320 MiB, where it stopped at 150.
- In `readpool/testdata/entries`, an entry whose keys are 250 ms late gets a job, where the loop read for it. The later jobs' numbers are one higher.
- A follower's window is now 32 MiB, which left a case of `flow/testdata/lanes` short of it. A second model gave that case entries four times as large, and its old output. It found the first two changes sound.

## With parallel backups

- `backup.TestABatchAndItsGuardArePermittedInTheSameSites` went with the guard for each policy that it tested. A guard now sits beside its page's first key, and transactions hide confined keys by padding.
  `TestARestoreWritesNoKeyToASiteThatItsPolicyBars` still looks at the barred sites' disks, and now does so for a directory too.
  A second model read this, and found it weaker: no batch there had keys of two policies. Now one has.
- The operators' scenario `restore` wanted a second run of an interrupted restore refused. It now wants that to finish, and compares every key.
  A second model read this. It is as strict for the same backup, but nothing tested that another is still refused. `TestAnInterruptedRestoreResumesAndOverwritesNoClient` now does.
- The tests of `test/backup` pass their file to `backup.Restore` in `RestoreOptions`, and are otherwise unchanged.

## With writes that share an entry

## With fewer wake-ups

## With memory sized to the machine

- `labtest.Start` gives each node 2048 MiB, unless the test sizes it. That was the default, which now depends on the machine.
- `TestSettingsMeanWhatWasMeantOrAreRefused` expects `cache-mib: null` to give 0, and not 512. That is the new default, and stands for a share of the memory.

A second model read both, and found them as strict. The limits of `test/limits` are unchanged.

## With a clock that is not slewed

- `TestASlewBreaksAPledgeOnlyBeyondTheMonotonicBound` is now `TestASlowOscillatorBreaksAPledgeOnlyBeyondTheMonotonicBound`, with the same faults and checks, since a slew no longer has that effect.
  `TestNoSlewOfTheWallClockBreaksAPledge` runs the same script with what a slew does now.

A second model read these, and found them as strict. `TestWallClocksThatAreSlewedHardStopNoRequest` first allowed 5 ms, failed, and was given 25 before it was committed. The promises allow a wrong clock to cost that,
but the stricter limit is kept in `TestClusterTimesAgreeWhileAnOutvotedClockIsSlewedBack`, which now passes, and in the marked `TestClusterTimesAgreeWhileAGoodClockIsSlewedAway`.

## With a shorter CI

`TestAFarLeaderLeavesOnEverySeed` and `TestABloatedHubKeepsItsMeansOnAnotherSeed` ran for a time only with `-repeats`. Both were marked with `MayFail`, so they could only log. Both run again, and the second has lost its mark.
Each repeats on other seeds a test that still runs: `TestAFarLeaderLeavesBeforeAnythingFails` and `TestAThinHubDoesNotCollapse`. Each bug keeps another marked test. See [test-time](test-time.md).
`TestAFarLeaderLeavesOnEverySeed` has two more seeds, since its sixteen no longer showed its bug.

A second model read these, and found that CI fails on all that it did before. It no longer logs whether those two bugs show on more seeds.
The simulation's three scans run after the same iterations, on the same replicas, and its agenda keeps the same order. `.ci/run` still runs every package, and fails if the simulation does.

## With a marked test for each known issue

- `TestTheKnownIssuesNameRealTests` is now `TestTheKnownIssuesNameExactlyTheMarkedTests`, which checks both directions.
- `TestALinkIsNotHeldToBeFullOnceItsNodeHasCoresAgain` and `TestASnapshotOverALinkOfUnknownCapacityHoldsUpNoOtherGroup` each share their script with a marked test. Their faults and limits are unchanged.

A second model read these. The first is stricter, and the other two keep their delay, writer and limits.

`TestAFarLeaderLeavesOnEverySeed` has two more seeds, since its sixteen no longer showed its bug.

## With a rollback to a store that was replaced

`chaos`'s `rollback` may put back a disk that was saved for an earlier fault. If `recover-cluster` has founded a new store since, the node refuses to start on it, as `test/operating` requires.
`chaos` took that for a node that had exited by itself, and [ended an hour's run](hour-of-chaos.md) after 29 minutes.

It still puts that disk back, after the same random draws. The node must now exit and give that reason, and is then wiped and must join again. No limit or checker changed, and the other nodes' requests are judged as in any rollback.
`TestARunGoesOnAfterARollbackToAStoreThatWasReplaced` is new.

A second model read and ran this, and found it as strict. Only a disk that was saved before a `recover-cluster` may be refused, and a node that runs on with one now fails the run.

## With loads that are dealt early, and small changes

A second model read each of these, and found none weaker.

- `TestALoadInOrderIsSpreadAsItGoes` and `TestALoadAtRandomEndsEven` must be within a fifth of even as the load ends, where they had 40 s more. That implies the first one's looser check, which is gone. Their loads and seeds are unchanged.
- `TestAWarmRestartOfAnIncomingVoterServesBesideADeadOne` has lost its mark, and nothing else.
- `TestOnlyNodesConnectOverTLS` passes `dial` one more argument, and `TestEnablingAuthWaitsOutAPausedNode` gives another duration when `-short` skips it.
- On Linux, `test/limits` and `test/operating` now fail where they skipped, if a node reports no memory.

## With a queue for watches that are catching up

`TestAFeedThatIsCurrentDoesNotQueueBehindThoseThatAreCatchingUp` has lost its mark, and nothing else.

## With the twelfth audit

[Two scenarios](twelfth-audit.md#failures-of-the-kit) of `test/audit/operators` were corrected, with their limits and checks unchanged. `invariant` plants two of its faults in the successors of functions that are no longer called. `mirror` waits for its copy to begin before it writes.

A second model read both, and found them as strict. `mirror` still compares every key and value, in both directions.

## With a race in etcd's notices

`TestWatchCorners/notice/etcd` is gone. It ran the case on etcd itself, which once failed it: a notice of revision 78 came between a watch's confirmation and its events from revision 2.
etcd queues confirmations apart from notices, so one can overtake a notice that was made before its watch existed. `TestWatchCorners/notice/ours` is unchanged.

A second model read this against etcd 3.7.4, and agrees. `sendLoop` selects between the two queues, and never holds back a notice for all watches. `progressIfSync` makes none while a watch is behind, so the notice was older than the watch. The race was not reproduced.
The case, its checker and its limits are as strict on this store. That cannot have the race: one goroutine adds watches, and sends each notice as it makes it, from the lowest cursor of all that the stream then has.

## With the fixes to locks, restores and recovery

A model that made none of the changes read each. No test was removed, and no limit of time or range of seeds changed. Three were looser than their reasons, and were narrowed.

| test | change | verdict |
| --- | --- | --- |
| `TestDisasters`, in `serveFromSurvivors` | A key that [its sites cannot keep](bug-recovered-in-barred-site.md) must answer a get, where it had to take a put. | **Looser, with reason, and narrowed.** The put was the bug. But any lost node in those sites, and any report, excused it. The test now counts the survivors itself, and goes by the last report. That excuses keys only in seeds 40, 59, 95 and 193 of 200. Every key must still take a write once the lost nodes are replaced. |
| `TestRandomRestoresAgreeWithTheHistory`, which is new | A client revoked up to eight leases, and then only two. An interrupted last request now always arrives, and the faults are drawn in another order. | **Looser, and narrowed.** A restore starts its leases three times, and then reports that some keys are gone. That bounds only the revocations after the first start. There are up to eight again, and at most one of them after that. |
| `putWhileStalled` | It waits for the count of bytes to be zero, and no longer reads it again. | As strict: a leak never reaches zero. The count includes frames that are being written. In 8 of 40 trials it went from zero to 17 or 18 bytes, and each time back. |
| `TestAFarNodesPolicyIsSetWhileThoseWithinItChange` | It has lost its mark. The near node runs beside the far one, four times as fast. | As strict as it can be. Each far trip used to wait for a near change to commit, so the near node could never be made to wait. The limit is still 20 trips. It passed 200 times, and fails without turns. |
| `TestAnInterruptedRestoreResumesAndOverwritesNoClient` | It interrupts after none, one and both of the pages, where it did so in each of two rounds. | As strict. There is one round now. It catches `restore-overwrites`. |
| `TestAPrefixIsRestoredIntoALiveClusterAsOfAnyMoment` | A revoked lease's key must have another lease. | As strict. It had required [a bug](bug-restored-leases.md). The TTL, the key and the number of leases are checked as before. |
| `TestALateTaskOfARestoreUndoesNothing` | The task has its new form, with as many leases, and must leave a receipt. | As strict. It still catches its planted bug. |
| `TestAGuardThatIsInDoubtIsNotPutAgain` | It fails the transaction that stakes the claim, which was a put. | As strict. That must still be sent only once. |
| `TestNoGuardIsRaisedAfterItsRestore` | It looks after each late request. | Stricter. It catches both its planted bugs. |
| `TestNoPathOfTheGatewayServesAKeyToAStranger` | `Observe` must be refused, where it had to end with no message. | Stricter. |
| `TestLostRulesAreNotTakenForNone`, which is new | A spare is not believed beside a missing or empty first file. | Stricter about who is let in. The spare may be stale. |
| `TestAReadOfThePastThatIsNotTakenLeavesRoomForAWritesAnswer` | It has lost its mark, and puts another key. | As strict. The put is not in the history, so with the old key the witness fails it for being applied. |
| `TestAPutWithALargePrevKvIsAnsweredOrRefusedBesideSlowReaders`, `TestAWipedNodeRejoinsThoughItsJoinSpellsARetiredAddressOtherwise`, `TestAMemberServesNoOtherClusterThanItHasNoted` | Each has lost its mark, and checks more. | Stricter. |
| `TestAWriteWhoseAnswerGrowsAfterItsRehearsalIsAnsweredOrRefused`, the two tests of a new ID that is fenced, and one case of `TestASecondWarmRestartServesThoughAnotherGroupWasNotRejoined` | Each has lost its mark, and checks the same. | Stricter. |
| `TestAUsersOwnConfinedKeyEndsNoClearance`, which is new | It has lost its mark, and attaches the key with the user's rights. | As strict. The old case still fails, and is marked as `TestAnAllowedConfinedKeyOfAnotherUserEndsNoClearance`. |
| `mountLate` | It deletes the node's note before each restart. | As strict. With its note the node refuses to start, which another test requires. The mount, the pauses and the last read are unchanged. |
| `TestSwappedAndForeignDisksAreRefused` | The note must refuse a foreign disk. Without the note, the old refusal must follow. | Stricter. |
| `lapseInAnOutage`, which is new | It had three fifths of its leases, and each failure takes 50 ms longer. | **Looser, and put back:** it passes with all the leases. The 50 ms seem to hide nothing. It passed 30 times without them, and 28 with random delays of up to 300 ms. |
| `TestAUserWithManyRangesIsNotFailedByItsOwnPuts`, which is new | The competing puts are the user's own, where they were another's. | **Looser,** as the fix became narrower. Another user's puts were [a bug](bug-revoke-unchecked.md), since fixed. |
| `TestNoClientOfEitherEarlierStoreReachesASecondNewOne` | It opens its watch before the majority is killed. | As strict. The watch is still open through the recovery. |
| `TestFiveRegionsAreUpgradedOneNodeAtATimeUnderLoad` | It accepts a previous release of the same cluster version, and then expects `finalize` to shut out no build. | As strict. It could not run with one before, and its other runs are unchanged. |
| `chaos`'s listing of groups | A group of leases' records is placed after the clients' keys, by its start as by its end. | As strict. No limit changed. |
| The planted `restore-step-unfenced`, which is new | A direct test is to catch it, in place of the random one. | As strict. The bug is the same. |
| The simulation's checkers | Headers are compared in every seed. No loss at or below `kept_up_to` is excused, nor a feed that is out of order after a recovery. | Stricter. |
| The simulation's gets | One begins a new pass after a fetch, as a real one does. | As strict. |
| The planted `forget-refusals` | It takes out two rules, since either now prevents the harm. | An easier bug to catch, with reason. Taking out either rule alone fails a test of `lease`. |
| The planted `ttl-ends-early`, `version-sent-to-old`, `fence-not-outlasted`, `feed-at-threshold`, `step-reshapes` and `restore-guard-unfenced` | Each follows its code. | As strict. All were planted and caught, as was `forget-refusals`. |
| The models `ttl` and `forgotten` | They have more rules, assertions and runs. | Stricter. With one old disk, `spared` is as it was. |
| `TestTheKnownIssuesNameExactlyTheMarkedTests` | It reads the README, where the list now is. | As strict. |
| Fixtures in `rpc`, `transport`, `lease`, `ttl`, `etcdapi`, `node`, `datadir`, `mvcc`, `kvtest`, `labtest`, `sim`, `test/etcd` and `test/backup` | They follow changed calls, and nodes get a state directory of their own. | As strict. No assertion changed. |
| `TestWatchCorners/large/etcd` | It is left out of the race build, where etcd's quadratic `sendFragments` [ran out of time](suite-failures.md). | As strict, by reading. The subtest reaches only etcd, and CI's plain build still tries the expectation there. `large/ours` runs in both builds with the same assertions and limit, and no later case needs the keys. |

## With vouching, and further fixes to leases and restores

A model that made none of the changes read their diffs.

| test | change | verdict |
| --- | --- | --- |
| The model `restore` | Users could be added only under the run's claim. Now they may be until the restore has ended. | **Looser, and narrowed.** The old rule assumed a step that is not atomic. But nothing set `ended`, so that check could not fail. It is set now, and the model holds. Its check of deleted keys is stricter. |
| `TestAThinHubDoesNotCollapse`, on a bloated link | The first phase's mean and the quiet level were judged only in the marked `TestABloatedHubIsQuickJustAfterItsImport`. | **Looser, after a failure, and the test was not wrong.** The bug showed on 3 seeds of 12, and then on 7. [It has since been fixed](bug-import-escapes.md), and **both limits are back.** |
| `restartOnlyMember` | It fails on the message of a wait, and not after 10 s. | As strict about the wait, and looser about the time to launch, which it does not test. |
| `TestNoLeaseEndsBeforeItsIndexIsRepaired`, which is new | It lost the case of a key whose group is down for 10.5 s. | **Looser,** since the repair no longer waits for that group. That reopened [a bug](bug-revoke-before-repair.md), since fixed. Its test now has both the revocation and the expiry. |
| `TestCatchingUpThroughADeepQueueHoldsUpNoRequest`, which is new | It was removed when its fix was undone. | **Looser, and put back** with [a new fix](bug-deep-queue.md). `TestScansBehindADeepQueueFailNoRequest` changed a seed at the time of the removal. Neither is marked now. |
| `TestNodesThatStartedTogetherSaveTheirMarksInTurn`, which is new | It became `TestTheStoredMarksOfManyNodesTellAgesToASecondOrTwo`. | As strict. It checks the stored marks, which the turns were for. |
| `heldByPolicy`, in `TestDisasters` | It goes by the survivors' newest policy, and counts no node that is being drained. | Looser, with reason. It changed after four seeds failed. No survivor can know a lost policy. The recovery must still name the key. |
| The audit's `recover*` and `leaseFence` | They remove the policy of `t/` after the recovery. | Looser, with reason: two of its three sites are lost. `recover-random` also removes it when they are not, without need. |
| `TestByWhatTimeANodeChecksCertificates` | An outvoted node goes by the majority's time, and an expired one loads. The authority is older. | Looser, with reason. Both cases contradicted marked tests, which a node cannot tell from them. One that has the time refuses what it did. |
| `TestOperatorsSeeAndSaveWhatIsLeftInAnOutage` | Its two backups run at once, and the earlier `.partial` is a stand-in. | Looser in timing, with reason: in turn they outlasted the membership lease on a crowded machine. None now begins late in the outage. The checks are the same. |
| `TestNoMoreSitesAreNeededThanAPolicyLists`, `upkeep/testdata/pins` | They expect two voters for three, and a collection that stops one revision sooner. | As strict. Each still allows one outcome, and the old one was the bug. |
| `TestNoCleanUpOutlastsAnOutageAmongOtherReleases` | It is now `TestNoCleanUpTakesTheFirstKeyAmongOtherReleases`. | As strict. A first key must stay. Any other cannot have been granted, and must go. |
| `TestAUsersOwnConfinedKeyEndsNoClearance`, `TestAnAllowedConfinedKeyOfAnotherUserEndsNoClearance`, and three cases of `TestARevocationDeletesNoKeyThatWasNotVetted` | They went with the writers' marks. | As strict. `TestPutsOfAllowedKeysStarveNoRestrictedUser` has both writers, with steady puts. |
| `TestAPeersLanesShareOneHedgeUntilOneConnects` | It went with its code, for two tests over real connections. | Another bound: 25 extra dials a second for a node, and not 5 for each peer. That is stricter above five peers. |
| `TestAChangeOutlastsALeaseWhileBothClocksAreSlewedAsFarAsLinuxAllows` | Only the holder's clock is slewed. | As strict, given that a change now waits by a clock that is not. |
| `TestAMovedDiskLetsNoWriteInBelowARead` | Node 3 also loses `MemberQuery`. | As strict. That would now tell it of the copy. |
| `TestAFloodOfLoginsDelaysOthersByAFewHashes`, `TestACallThatARevocationOvertakesShowsNothing`, `restoreConfinedKeys` | The guesses differ, the revocation runs beside the call, and the policy is set by the API. | As strict. Each keeps its case from being bypassed by the fix. |
| `TestAClustersOnlyMemberServesUnaidedAfterARestart`, `TestAnOnlySurvivorsInterruptedRecoveryCanBeRunAgain` | A warm restart and a reboot are now separate. | As strict. The reboots keep the old checks, the first in the marked `TestAClustersOnlyMemberServesUnaidedAfterAReboot`. The warm restart has since been undone: see the next section. |
| Tests that lost their marks, and the two that needed `-repeats` | They must pass, or now run. | Stricter. |
| The models `lock`, `sites` and `ttl`; planted bugs and fixtures | They follow the code. | As strict, by reading. The models have more assertions. |

The diff of 4e877c5c was read too. The sections from "With a clock that is not slewed" to "With the twelfth audit" describe it rightly, but omit three things.
The model `warm` resumes across one more change of voters, with the same assertion and one more run. Planted bugs share a build. The simulation runs beside the other packages. None is looser.

## With cluster version 13

A model that made none of the changes read every one since d7c60b98. The verdicts are from reading: it planted no bug, and replayed no seed.

| test | change | verdict |
| --- | --- | --- |
| The simulation's `stepClock` | A step back becomes a step forward if any of its machines is frozen. Seed 3100087 of `TestPledgedReads` had failed. | **Looser, after a failure, and by more than its reason.** A freeze of both clocks is [a known bug](bug-frozen-reader.md) with a marked script, and the promises except it. But the step also turns for machines that are not frozen, and under `quorum`, which must withstand it. **It has been undone.** The checker now [excuses only the reads under that machine's old lease](bug-frozen-reader.md#a-wall-clock-that-steps-back-during-a-freeze). |
| `TestAClustersOnlyMemberServesUnaidedAfterARestart` | It is marked again. | **Looser, with reason.** Its fix [let an old disk answer](bug-only-members-original.md), and was undone. A new test requires the wait. |
| `TestARevocationLeavesNoKeyInAGroupThatTheRepairFoundDown` | Unmarked. It deletes orphans before it reads, as a node does. | Looser about what is stored, with reason: nothing can delete from a group that is down. Stricter in that the lease must end, by expiry too. A test in `etcdapi` checks real requests. |
| `TestARevocationOutlastsTheWritesOfASilentNode` | Unmarked. It checks the last revision that the write may have, and no longer wants a wait of 6 s. | As strict, with `warrant_test.go` and a real paused node. The old wait contradicted the promise of 3.2 s. |
| `TestAVitalMessagePassesTheCallsThatWereQueuedBeforeIt` | Unmarked. It blocks the calls' processing, and not their admission. It has 500 calls of 4 KiB for 1,000 empty ones. | Looser, with reason: headers must be read in order. It covers only a flood, but the message must pass most of the calls, and they must keep their order. |
| `grantLeasesFreely` | Its reports have no lineage and no hearsay. | Looser, with reason: no boot could announce itself to its made-up voters. Its scripts skip that rule, which `hearsay_test.go` tries with real leases. |
| `TestAReplicaThatIsAddedAgainIsSentNoBarredKeyFromBeforeASplit` | After a failure, it looks for the barred value, and not for any 300 spaces. | As strict. The test was wrong: a permitted put is padded at random. |
| `TestARestoreThatLeavesKeysOutEndsAndSaysSo` | A client deletes the key first. | As strict. Otherwise the key now comes back, which a new test requires. |
| `TestARestoreDoesNotCountOnTheKeysOfAnEndedLease` | Its stand-in key has another name. | As strict. The restore goes by the number of keys, which is the same. The old name required a client's deletion to be undone. |
| `TestALongLeaseEndsWithinSecondsOfItsTTL` | Unmarked. Its store has a cluster time. | Stricter: 1.5 s in 1,000 for 3 s in 300, no early end, and seven kinds of clock. |
| `TestAThinHubDoesNotCollapse`, `TestABloatedHubIsQuickJustAfterItsImport` | The first has both its limits back, so the second is gone. | Stricter. |
| `TestAProcessKeepsRestartingAmidReshapesAndALoss` | It starts a lost node that a group needs, where it skipped the seed. | Stricter. |
| `TestAnOnlySurvivorsInterruptedRecoveryCanBeRunAgain` | A killed node must wait, where it could also serve. | Stricter. |
| `TestWithoutTLSAStrangerCannotJoinAProtectedCluster` | Unmarked. It expects the refusal. | Stricter. It could not pass before. |
| `TestANodeThatHasOnlyJustJoinedAsksForThePassword` | Its new node has `--user`. | As strict. Joining now needs that. |
| `eraseAName` | A fifth node coordinates. The idle case is unmarked. | Stricter. A third case stops the coordinator. |
| `TestALockedIndexHoldsUpNoOtherLeaseOfItsGroup`, `lessor`'s `farNode`, `expectOutvoted` | The whole index is locked, a call ends with its context, and a node that is down is not asked. | As strict. No limit changed. |
| The gateway's tests, and `mvcc`'s random one | They also try HTTP/2, and old versions. | Stricter. |
| Other tests that lost their marks | They must pass, and some check more. `TestABloatedHubKeepsItsMeansOnAnotherSeed` is skipped under `-short`, which CI does not use. | Stricter. |
| `TestFiveRegionsAreUpgradedOneNodeAtATimeUnderLoad` | With `-previous`, it reads the old version, where it assumed the last or this one. | As strict. Its checks and its other runs are unchanged. |
| Seven planted bugs, fixtures, and tests that moved | They follow the code. | As strict. No existing model changed. |
| `TestAnOldDiskReusesNoRequestID` | A run whose old disk is noticed has only its answers checked, and does not count. Five must go unnoticed, of up to ten delays that begin with the old five. | As strict. The test was wrong: a noticed disk gets another node ID, so it cannot reuse a request's. Five runs still have every check and limit. That a peer had saved the boot is inferred, and not checked. |
| `eraseAName`, again | It waited for the name to go, for fear of a failure that was never seen. | **Looser, and so undone.** The node now logs `erased the barred keys` only once the name has gone, and the test stops it there, as before. The case of a stopped coordinator waits for the two log lines in turn. A second reader found it **as strict as before it was eased.** All three cases stop the node at its first `erased the barred keys`, and search every file once. The stopped coordinator's is stricter: it fails if that line comes while the name is still there. |
| `ttl`'s two tests that call `DeleteOrphans` | They call it on a `Screen`. | As strict. They follow the code, and a new test counts the scans. |
| `TestALanesOwnQueueIsNotTakenForALongerRoute` | It needs 90% of the link's rate, for 70%. | Stricter. The queue's limit is the same. |
| `etcdapi`'s `recoveredNode` | It says that it is not cut off. | As strict. No check changed. |

## With cluster version 14

A model that made none of the changes read every one since 4579a0be. The verdicts are its own.

| test | change | verdict |
| --- | --- | --- |
| The simulation's check of recoveries (`loss.go`) | A torn transaction must be named only if a survivor's record of its commit has its keys. | Looser, with reason. Every such record had them before. One that [has only its outcome](bug-names-in-ties.md#a-coordinator-that-is-down) counts as forgotten, so `recover` names fewer. The keys must still be held. |
| `stepClock` | It steps a frozen machine's wall clock back again. | Stricter. That undoes an easing. |
| The checks of stale reads and of pledges (`freeze.go`) | They excuse a lease from before [such a freeze](bug-frozen-reader.md#a-wall-clock-that-steps-back-during-a-freeze), for 0.7 s. That also applies to `skewSite`, which had no excuse. | Looser, with reason: the promise needs a right wall clock after a freeze. Any step back counts, even one that the node could notice. The read must still be the snapshot at its header, and no write is excused. |
| `ttl`'s two tests of a locked row (`meets`) | The fake lock lets by a read that has `PassesLocks`, and the fake doubt one that has `Salvage`. One test is unmarked. | The fake is looser, with reason: the store does the same. No limit changed. `TestLeasesEndInTimeBesideARevocationThatCannotFinish` has a real lock. |
| `TestABarredKeysNameLeavesOnceItsCoordinatorIsBack` | It waits for either line about an erasure. | Looser, with reason: the names may now go in the first. It still searches every file. `TestALeasedKeysNameLeavesItsBarredSiteThoughThatRestarts` always reaches the second. |
| The same | The coordinator writes 20 times on its return. | That showed [another bug](bug-names-in-a-saved-state.md). Those writes have the record forgotten, so `TestABarredKeysNameLeavesOnceItsCoordinatorIsBackAndIdle` tests a coordinator that returns idle. |
| `TestALeapOfTheClusterTimeDoesNotAgeAToken` | Its second node has an ID of its own. | With one ID, either node's list of tokens replaced the other's, and it failed 54 of 150 runs. The checks are the same. This has had no second reader. |
| `backup/forgotten_test.go` | One test is unmarked, and its restore must also fail. The backup no longer keeps an hour's history. | Stricter. The old tests still compact at the same point. |
| `serve/testdata/overload` | A write whose forward has not left is twice said to be pending. | As strict. That is [the fix](bug-excess-waits.md). Every sending and answer is the same. |
| `TestWritesThatExceedALinkWaitOnlyThreeSeconds` | Unmarked, and through each of three nodes. | Stricter, with the same 3.5 s. The new test of a leader that moves allows 5 s, which is more than is promised. |
| `TestALeaderIsPinnedBehindADeepBufferThatWritesFill` | Unmarked. A new test with larger values is marked. | Stricter. Its load and limits are the same. |
| `TestALeaderNeedsACeilingFromTheVotersInItsTail` | Five more runs must reach its case. | Stricter. The old run stays. |
| The tests of a nearly full disk, of slow disks and of a stranger's node; `outbox/testdata/calls`, `upkeep/testdata/size` | They have more steps or checks. | Stricter. None was removed. |
| The stories of `group/parties_test.go` | An orphan that has no list is forgotten without a round of resolves. | As strict. Leaders do that, and the checks are the same. |
| `TestWritesThatExceedALinkWaitOnlyThreeSeconds`, `TestAnExcessWritesWaitsDoNotAddUpWhenItsLeaderMoves`, `serve/testdata/overload` | The two are marked, with the same limits. The script is as it was before 57c204d6. | [Their fix was undone](bug-excess-waits.md), and with it two rows above. This has had no second reader. |
| `TestALeasedKeysNameLeavesItsBarredSiteThoughThatRestarts` | Marked as one that may fail. | Looser, for [an open bug](bug-names-in-the-lease-index.md). It no longer guards its own fix. This has had no second reader. |
| The lab's start | It goes on without a node that stops because it was removed. | Looser, with [reason](bug-lab-resume.md). Any other exit still fails it, and `WaitReady` excuses none. |
| `spec/rewrite.pml` | A client may create and delete the absent key. A restore may leave a key out if history went unread. | Stricter on safety, with two more rules. Looser on completeness, with reason: the restore then [fails, and undoes no deletion](bug-restore-rewrites-deleted-key.md). Without any one of its eight rules it fails. |
| `spec/orphans.pml`, `spec/doubt.pml`, `spec/check` | They add a restore, and records that have only an outcome. | Stricter. No assertion, rule or bound was removed. |
| The planted bug `read-ignores-locks`, and fixtures | They follow the code. | As strict. That bug still ignores every lock. |

## When live upgrades from before version 14 were dropped

No node of a build before version 14 can now run beside this one. The tests below played such a node.

| removed | what it checked | what stands in its place | second reader |
| --- | --- | --- | --- |
| `TestALateCleanUpByAnEarlierReleaseLeavesTheKeyOfARetry` (marked), `TestNoCleanUpTakesTheFirstKeyAmongOtherReleases` | A lock beside a node of v0.2.0. | `TestANodeWaitsBesideAnOlderClusterAndChangesNothing` shows that the two never run together. `TestACallThatCannotGiveUpItsPlaceSaysSoAndKeepsTrying` has the same outage with one release. | Rightly removed: no such node can run. The promise of a live upgrade is narrower, as the changelog says. |
| `TestARevocationOutlastsTheWritesOfAnEarlierRelease` (marked), `TestARevocationOutlastsTheLeaseOfAnEarlierRelease` | A revocation beside a node of v0.2.0, or one with a term of 3 s. | The same test of waiting. The other tests of revocations are unchanged. | Rightly removed. `TestUntilFinalizeARevocationWaitsAWholeTermForASilentNode` has a node of version 14. |
| `TestAnEarlierReleasesTokenLastsWhileItIsUsed` | The one lasting token of each user, which was issued before version 13. | Such a token is refused, which the changelog says. | Rightly removed. |
| `TestARepairWaitsForNoNodeOfAnEarlierRelease` | A repair of leases beside nodes of version 11. | The same test of waiting. | Rightly removed. |
| `TestAMemberOfAnEarlierReleaseIsAskedWhatItHasHeard` | `policy set` beside nodes that answer a roll call without waiting for the policy. | The same test of waiting. | Rightly removed. |
| The case "an old cluster version" of `pledge_test.go`; two checks in the audit's `upgrade-mixed` | That pledges, and backups to a directory, wait for version 11. | No cluster is below 14. | Those checks would now be false. But the audit was left with none that anything waits for `finalize`. It now requires that of a restore, and passed from 1b7a7205. |
| The text of the planted bug `vouch-ignores-queries`; the format that `TestWrongDirectories` spoils | | Both follow the code, and are as strict. | As strict. |
| `TestAnUnversionedReleaseIsUpgradedAllAtOnce`, and the stand-in for 376ec710 in `TestWhatEachReleaseWroteOpensWhole` | A node waits beside a release that has no version. | `TestAnOlderReleaseIsUpgradedAllAtOnce` and the test of waiting check the same, for more releases. Each recorded store is now also finalized, and checked again. | Stricter. |

## Strict versions of tests that were eased since 376ec710

| eased | state |
| --- | --- |
| Given-up nodes may serve as another store, or lack the system group's majority | **Marked:** `TestAGivenUpMajorityThatWakesBehindACutServesNothing`, and now `TestAGivenUpMajorityThatRestartsOrRunsOnServesNothing`. The cases with a survivor's old or empty disk have no version of their own. |
| Two stories of `TestLongOutagesNeedNoOperator` | **Marked:** `TestLongOutagesThatStopTheSystemGroupStopNoOther`. |
| The only voter of two nodes, and the group that waits on a policy | **Back, and pass** with the system group spread as usual. |
| Eleven tests and helpers that kept the system group aside | **Seven are played both ways, and pass,** but for one caller of `repeatFault`. A deaf leader's failover averages 826 ms, against a limit of 820, and 817 with the group aside. That is marked: `TestADeafLeaderOfTheSystemGroupTooIsReplacedAsSoon`. |
| The other four | **Not back.** With the group spread, they do not reach their cases. In the two of an old disk that skips a split, the first put is not answered: where that was traced, the disk had been noticed, and the group waited for an operator. The snapshot from before a promotion misleads nobody. The restart after a recovery gets neither of its two puts applied. |
| A needed voter's 8.4 s | **Marked** already. |
| The 4,000 splits without scans | **Not back.** The scans took 449 s of CPU, and run in every other test of splits. |
| A large write holds back the next for 2 s at most | **Not back.** A script with 1 MiB behind 100 KB/s held up no write for over 44 ms. It was not shown to reach the throttle, and so was not kept. |
| Keys in doubt may be refused | **Not back.** An answer would show a torn transaction. |
| 50 writes past a paused reader; one `check` after an upgrade; the gateway's five rounds | The first shows only that its script reaches its case, and a horizon has room for 25. The second still needs a check with every replica. The third has five rounds in the plain build. |

## Since 1b7a7205: the oracle, and a watch's start

| test | change | second reader |
| --- | --- | --- |
| The oracle's tests | They used a log of four writes, to make it forget. It now forgets nothing, so they use the real one, and `TestAnUnknownWriteMayLandMuchLaterButOnce` lets 4.4 million writes pass. | Stricter, and exact. Every first read and every acknowledgement is compared with the write's one revision. Nothing that is wrong and was refused now passes, and a late acknowledgement or refusal is now judged too. |
| `TestAFeedOfThePresentMissesNoLaterWriteThoughItsClockIsAhead` | It has the same fault. It required a start within 5 ms from a node that could tell nobody, which only the shortcut gave. It now puts every 5 ms until the start is known, and each put that begins after that must be above it. | As strict on order: a start at the node's own clock still fails it, and so does no start. Looser on time, 100 puts for 5 ms, since a creation now costs a read. |
| `TestClientsWithShortTimeoutsAreServedOnOtherSeeds` | Seeds 2 to 7 pass now, so it goes on to seed 8, which still shows the bug. | Stricter. |
| The simulation's starved processors | Work in hand speeds up when the fault ends: [why](bug-starved-past-its-end.md). | The harness was wrong: the limit ran while the fault still did. No check, limit or seed has changed. A node can still stall for the whole of its fault, but no longer beyond it. |
| `TestTheLoopLearnsWhatAGetHasShown` | The table no longer keeps the newest revealed version, so the test looks at the answer's. | As strict. It checks the same two values. |

## Since 1b7a7205: cordons

| test | change | second reader |
| --- | --- | --- |
| `spec/restore.pml` and `spec/rewrite.pml` | Removed with the guards, receipts and graves that they modelled. `spec/cordon.pml` keeps their overlapping runs, late requests, and clients' puts and deletions, and adds a recovery. It has no users or leases: the rules on notes and on the users' fence now have only tests and planted bugs. | As strict, now that the new `restore.pml` has the users, the notes and the leases again. |
| The new `TestRestores` | As first landed it gave tenants to warm seeds, of which one in eight has a disaster. Five of 500 failed the tenants' check, which allows for no lost lease; all five were of that kind, and the one that was traced had lost every copy of its leases. Tenants now join the lagging seeds instead. | **Looser:** the seeds that failed were no longer played, so none had a restore, leases and a disaster together. **Put back,** beside the lagging ones. All nine such seeds of the first 500 pass, with the excuses below. |
| `loss.undone` in `lab/sim` | It skips a transaction that is not the workload's, such as one on a restorer's keys. It crashed on those, and no earlier seed with a disaster had any. | As strict. `visitors.go` judges those keys. |
| `TestAReplicaThatIsAddedAgainIsSentNoBarredKeyFromBeforeASplit` | Its story is unchanged, and is now played with a load too. | Stricter. |

## Since 1b7a7205: the ends of leases

| test | change | second reader |
| --- | --- | --- |
| `TestTheHistoryHasNoKeyAfterItsLeaseHasEnded` | It has the same fault, and no mark. It read the bare store, whose past cannot change. It now reads as a client does, through the screen, and must be refused at the lease's end, and answered just before that and after the repair. | **Looser than the marked test,** which wanted an answer without the key. No wrong answer passes, and the refusal must be exact. |
| `TestLeasesEndInTimeWhileTwoOfFiveSitesAreDown`, `TestALeaseGrantedBetweenSlowPollsEndsInTime` | Only their marks are gone. What is left of the second has a new marked test, `TestALeaseNextToALockedOneEndsInTimeThoughPollsAreSlow`. | Stricter. |
| `kvtest.Memory`, and the feed of package `ttl`'s tests | They search sorted keys, where they went through all, so that a test can have 28,000. Their answers are the same. | As strict. |
| `peer.Failing` in `ttl/keeper_test.go` | A member that the test never starts is failing. No reaper used to ask about it. | As strict. |

## Since 1b7a7205: a checksum for each row

| test | change | second reader |
| --- | --- | --- |
| `TestADamagedReplicaAnswersNothingWrongBeforeItIsChecked` | It has lost its mark, and moved to `damage_test.go`. Its fault now also empties the cache. | Stricter. Without emptying the cache it would not meet the damage. |
| The scripts of `lab/sim/checksums_test.go`, three others that used its `damage`, and `test/operating/check_test.go` | They changed a row's value, which its sum would now show at the first read. They now also drop that sum, so the comparison of replicas is still all that can find it. Their assertions are the same. | As strict. |
| The simulation's witness | It compares records without their sums. Where rows are damaged on purpose, it reads a value as it was before, and ignores a replica that has diverged. | As strict where nothing is damaged, but for the sums themselves, which every read checks. What clients see is judged as before. |
| `TestBadMemory`, which is new | After its first run, the machine with bad memory was counted as lost when a seed decides whether it may destroy a disk, as one with forged checksums is. Two of its three failures had such a loss. The store was changed for all three too. | **Looser than first written:** a seed no longer destroys a disk if the majority that is left needs the bad machine. `TestOneSoundReplicaMendsTheDamagedOnes` has one such case. |

## Since 1b7a7205: a renewal is a read

| test | change | second reader |
| --- | --- | --- |
| `TestALongLeaseEndsWithinSecondsOfItsTTL`, `TestALongLeaseEndsOnTimeWhileTheClusterTimeHasALead` | **Eased on purpose.** Both are now `TestALongLeaseEndsWithinFivePercentAfterItsTTL`, with the same clocks. A lease must still last its TTL, but may end 5% later. | **Looser, as the promise is:** 51.5 s late for 1,000 s, where it was 1.5. One case had also gone, a fast clock together with a lead. That is **put back,** and passes. |
| `TestALeaseKeepsItsAgeWhenAnObstacleComesAndGoes` | Likewise, its lease of 40 s has 1.5 s more. The reads that watch for outages do not count as polls. | Looser by just the new margin. |
| `TestALongLeaseLastsItsTTLThoughAllClocksRunFast`, `TestARenewalDoesNotWaitForAScanOfOtherUsersConfinedKeys` | No longer marked. The second's cluster is now finalized, since the filter needs that. | Stricter. Before `finalize` the second's bug remains. |
| `TestRenewalsShareWritesAndPassAGroupThatIsDown` | **Eased:** 200 renewals may take 12 transactions, where it was 4, since each reads before it writes. Its limits of time are the same. | **Looser.** They take 10, and a lease of over a minute does need the read. |
| `TestASlowGroupsBatchesAreNotDivided` | Now `TestRenewalsStillShareTransactionsInASlowGroup`, with the same fault and bound. Its lessor runs, so it counts only the renewals' transactions. | As strict. |
| `TestALockedRowHoldsUpNoOtherLeasesRenewal` | It no longer looks for lanes that are left. | As strict. |
| `TestOneConnectionsChecksLeaveRoomForAnothersToSkipAdmission` | **Removed** with the counter that it tested. Every check now skips admission, which `TestRenewalsWhoseChecksAreSlowAreNotRefusedInAnOverload` requires. | As strict for a light client. No test now bounds how many checks may skip admission. |
| `TestALockedIndexHoldsUpNoOtherLeaseOfItsGroup` | Its lock lasts 8 s, as in the store, since a check now outlives its stream. | As strict. The lock outlasts the time that each stream is given. |
| `TestAFloodOnManyConnectionsHoldsUpNoRenewals` | Its 1,000 renewals are separate calls, within the same limit. | Stricter: each renewal's result is now checked. |
| `TestAFloodOfBatchesEndsNoRenewedLeaseOnNodesWithOneCore` | **Split, after it failed** in three of eight runs. It still allows no lease to end, but its client now goes on renewing one that it has given up. That it gives none up is `TestEtcdsClientGivesUpNoShortLeaseInAFloodOnNodesWithOneCore`, which is **marked**. | **Looser.** Only the marked half has a client as users run it, and a lease that such a client gives up does end, with its keys. The known issue now says so. No run has yet taken a lease up again. |
| The tenants of the seeds and of `chaos` | They renew several times at one node, so `TestTenants` plays other histories from the same seeds. Overlapping renewals promise the latest of their times. | Stricter, without a disaster. See the excuses below. |

## Since 1b7a7205: restores on cordons

| test | its fault | what replaces it | second reader |
| --- | --- | --- | --- |
| `TestARestoreUndoesNoClientsDeletion`, `TestARestoreKeepsAClientsPutOfAnEarlierValue`, `TestARestoreUndoesNoDeletionOfAKeyWhoseLeaseEnds`, `TestARestoreUndoesNoDeletionWhoseHistoryHasGone`, `TestARestoreUndoesNoDeletionOfAKeyThatWasMadeAnew`, `TestADeletionThatARestoreHasSeenIsKeptWithoutTheHistory`, `TestARestoreBringsBackNoValueThatAClientReplaced`, `TestTheEndOfAKeysFirstLeaseExcusesNoLaterDeletion`, `TestAKeyThatAClientCreatesAndDeletesIsNotWrittenAgain`, `TestAKeyThatAClientCreatesAndDeletesStaysAwayWithoutTheHistory`, and the second half of `TestAnInterruptedRestoreResumesAndOverwritesNoClient` | A client puts, deletes or remakes a key during a restore, and perhaps its lease ends and the history goes. | `TestNoClientUsesTheKeysOfAnUnfinishedRestore`: each such request is refused. The lease then ends, the history goes, and the resumed restore must have every key. | As strict. A client that is refused has nothing to be undone, and the seeds' visitors check that through faults. |
| `TestRandomRestoresAgreeWithTheHistory` | Lost, late and interrupted requests, beside a client. | The same seeds and checks. Its client writes only when it can read, and revokes at most two live leases, during loads. It revoked up to eight, spares included. | **Looser without need:** two revocations cannot reach the third round, and no spare was revoked. Its writers now make one or two writes in 10 of their 15 seeds, all after the opening. **Put back:** up to eight revocations, spares included. After three, the restore may give up on leased keys, but on no others. |
| `TestARestoreThatLeavesKeysOutEndsAndSaysSo` | A restore lacks a leased key. | `TestARestoreThatLosesKeysAtItsLastStepEndsAndSaysSo`, the one interruption that can still cause that. | As strict. |
| `TestARestoreDoesNotCountOnTheKeysOfAnEndedLease`; `TestARestoreWhoseLeasesKeepEndingSucceedsOnlyWithItsKeys` | Leases end after their keys are written. | The latter, with a revocation after each load. Two must cost no key, and three must be reported. It used to survive five that came before the leases were started. | **Looser, as the store is:** it must outlast two ends, where it outlasted five. Five are **put back** as `TestARestoreOutlastsFiveEndsOfItsLeases`, which is marked. |
| `TestAResumedRestoreBringsBackTheKeysOfLeasesThatEndedMeanwhile`; the last case of `TestTheHistoryThatARestoreHidesCostsItNoKey` | A lease ends after the restore has started it. | The keys are open by then, so the end stands. `TestARestoreThatResumesAfterItsKeysWereOpenedSucceedsOnlyWithThem`: the command must not report success. | **Looser, as the store is.** Such a resumed restore used to succeed with the key, and now fails with "not empty". That is truthful, and the lease ended in the clients' sight. |
| `TestNoGuardIsRaisedAfterItsRestore`, `TestALateWriteOfARestoreUndoesNothing`, `TestALateTaskOfARestoreUndoesNothing` | Writes arrive again after the end. | `TestNoLateRequestClosesOrLoadsKeysAfterItsRestore` and the other two, which send the new requests again. | Stricter. Every request is sent again, and the keys are checked after each. |
| `TestAGuardThatIsInDoubtIsNotPutAgain` | The stake's outcome is unknown. | `TestAStakeThatIsInDoubtIsRepeatedAndCannotComeBack`. | Stricter. The restore must now succeed either way. |
| `TestABackupDuringARestoreNeitherStopsItNorPassesForWhole`, `TestAKeyThatIsNamedLikeAGuardIsRestored` | A backup is made during a restore. | The former now needs the incremental backup to fail, and the full one to be partial. `TestABackupOfAnEarlierReleasesUnfinishedRestoreIsPartial` has the old keys. | **Looser, as the store is:** the incremental backup used to succeed, and to be whole for other prefixes. The last `--check` had gone without need, and is **put back**. |
| Tests that gave up by deleting keys, or revoked a lease during a restore; `TestOfTwoRestoresThatOverlapOnlyOneGoesAhead` | Unchanged. | They abandon, allow a revocation's outcome to be unknown, and read the keys once the first restore has ended. | As strict, but that a revocation may now time out until the restore ends. |
| `TestARestoreWritesNothingToAnotherStore`, `TestABackupAndARestoreWaitForLockedKeys`, `TestARestoreOutlastsADiskThatIsFullForAMoment` | Unchanged. | The fault is now on the way to the admin API, which carries a file's records. A refusal reaches the command there as any failed request does. | The first two are as strict. **The third was looser without need:** the relay turned its refusal into a 504, but a node reports a full disk in its answer, which has a path of its own. **Put back:** the relay now answers as a node does. |
| `TestOnlyRootMayNameACreateRevision`, `TestARestoreHasExtraRoomOnlyForItsConditions`, `TestWithoutAnOrderNoTwoKeysOfALockShareABatch`, `TestAClientsDeletionIsToldFromALeasesEnd`, `TestAGraveCountsOnlyIfAllTheHistorySinceShowsNoDeletion`, `TestANodeThatIsOvertakenVoidsNoGrave`, `TestTendingNoGravesWritesNothing` | Misuse or faults of the deleted mechanisms. | Nothing: etcd's API has no call for restores any more. | Rightly removed. |
| `TestKeysKeepTheirOrderInBoundedMemory` | It allowed ties. | `TestKeysKeepBothOrdersInBoundedMemory` allows none. | Stricter. |
| `TestALeaseThatIsSealedIsNeitherBoundNorRestarted`, `TestAFullDiskStopsNoEndOfARestoresLease`, `TestAMomentAfterAPartialBackupHasItsUsers` | Unchanged. | A sealed lease's keys get a spare; held leases are discarded; the later backup keeps its users, so that none counts as revoked. | As strict. |
| The audit's `restore` and `backup-directory` | They struck once a key was visible. | They strike once the keys are closed, which may be before the first load. | Looser: a fault may now come before any key is loaded. The seeds and `test/backup` strike later. |
| `spec/rewrite.pml`, the old `spec/restore.pml`, and 16 planted bugs | The deleted mechanisms. | `cordon.pml`, the new `restore.pml`, and the planted bugs of cordons, rounds, ranks and stakes. | As strict. Each deleted bug was in deleted code. |

## Since 1b7a7205: revocations

| test | change | second reader |
| --- | --- | --- |
| `TestARevocationDuringAFailoverTakesNoLongerThanWasPromised`, `TestAWholeRevocationBesideASilentNodeTakesNoLongerThanWasPromised` | The first is unmarked. Their limits and delays are the same. The stand-in voters now say that the other node fell silent as the revocation began, which is the latest that it can have. | As strict, and the first is stricter. |
| `TestANodeThatMissedARevocationShowsThatUserNoStatus` | Unmarked. It also checks that an operator is still answered. | Stricter. |
| `TestAPauseIsNotTakenForALeap` | The pause falls after the voters' answer, and not after a read, since that is now where the cluster time is noted. | As strict. |
| `TestRevocations` | It has the same changes, faults and verdicts, with real polls, more faults, wrong clocks and writes. A stall now holds up a poll, and not a read. One node, at which the user writes, is never removed. | Stricter in what it checks. A restart, a join and a removal are each drawn half as often, but a fault may now strike during each change too. No seed is of a cluster before `finalize`. |
| The planted bug `auth-removed-renews`, and the rule `members_only` of `spec/auth.pml` | A revocation no longer counts on a removed node's being refused. It waits for that node as for a silent one, which `auth-removed-not-awaited` and `await_the_removed` check. | Stricter. The model holds with one rule fewer. |
| The planted bug `auth-lease-from-answer` | Twenty-four of the new seeds miss it, so `TestALeaseCountsFromWhenItWasAskedFor` catches it. | The seeds are weaker here, and the new test makes up for it. |
| `spec/warrant.pml` | It had one cluster time, and checked only logging. It now has one for each node, and checks what reads see. | Stricter, but with smaller bounds: `TERM=1 TOP=4`, where they were 2 and 7. |

## Since 1b7a7205: withheld writes

| test | change | second reader |
| --- | --- | --- |
| The checker of `TestDisasters` | It excused a write that was listed as dropped, and in a third of the seeds a refused write that took effect. Both excuses are gone, and a prepare in a surviving log now counts too. Those seeds run `doubt accept --apply` instead. | Stricter. |
| The same checker, and `lab/chaos` | Reads of the past may be refused on the keys of an announced unconfirmed write until its accept, as on those of a transaction in doubt. In the simulation so may those of a transaction that was announced as committed, since a kept prepare can be withheld too. | **Looser:** in the simulation, refusals are excused on all keys of any announced transaction, even if none of it was withheld. No wrong answer is excused. |
| `TestAnUnconfirmedWriteIsKeptOrListed` | It is now `TestAnUnconfirmedWriteIsKeptOrWithheld`, and requires the key to be in doubt. Its case for `--apply-unconfirmed` is replaced by `TestWithheldWritesAreAppliedAsClientsSawThem`. | Stricter. |
| `TestAKeptTransactionIsNotServedWithAnotherVersion` | Its third case, which was the second with `--apply-unconfirmed`, went with that flag. | As strict. |
| `TestGivenUp` | Its first put can now be withheld. It accepts the keys in doubt before its last put, after the lost nodes have been silent as before. | As strict on the lost nodes. Its last put now needs an operator first. |

## Since 1b7a7205: changes that their authors had not listed

A model that wrote none of the changes read them all, and gave the verdicts above. Every test that was removed is listed there.

| test | change | second reader |
| --- | --- | --- |
| The excuses in `lab/sim/tenants.go` | With a disaster, a lease that was asked for before the lost machines were replaced may end early, lose keys, and share the lock. The last must end 120 s later than in other seeds. | No older seed had tenants and a disaster, so none is looser. But the tenants stopped as the machines were replaced, so hardly any lease was judged after a disaster. **Narrowed:** the excuse ends once the survivors serve, and the tenants go on for 5 s more. The 20 seeds now judge 130 such leases, and pass. It still covers older leases that lost nothing. |
| `TestTheKnownIssuesNameExactlyTheMarkedTests` | A marked test may be named in `docs/limits.md`. | As strict. |
| `TestNoTieNamesALeasedKeyInASiteThatIsBarredFromIt`, `TestALeasedKeysNameLeavesItsBarredSiteThoughThatRestarts`, `TestAFeedOfThePresentStartsAfterWhatAnotherNodeHasAnswered`, `TestRestoredKeysKeepTheOrderOfTheirLastWrites`, `TestARestoreResumesWithItsConfinedKeysWithoutTheHistory` | Their marks are gone. | Stricter. |
| `TestALateTaskOfARestoreUndoesNothing` | It no longer sends the task of an attempt that another has overtaken. | As strict. Within a round such a task loads the same records, and the seeds repeat loads late. |
| `TestARestoreResumesWithAllItsKeysAfterItsHistoryHasGone`, `TestAFullDiskDoesNotRefuseARestoresLastStep`, `TestARenewalFindsAHeldLeaseAlive`, `TestWhatKeepsAnUnconfirmedWrite`, and fixtures that now have a cluster version | They follow the code. | As strict. |
| `spec/lock.pml`, `doubt.pml`, `orphans.pml`, `forgotten.pml` | They add a late `Unlock`, withheld parts, reads of the past, and away notes. | Stricter. Every older run is kept, with its bounds. |
| The planted bug `feed-starts-at-the-clock`, and `spec/polls.pml` | The first now takes the clock from before the read. The second follows a change to what a voter records. | As strict. No assertion has gone. |
| `TestARenewalDoesNotPassByACheckThatBeganBeforeIt`, `TestARenewedLeaseOutlastsAnOutageOfItsChecksThoughItsClientMoves` | The first waits a second after its check. The second has lost its mark. | As strict, and stricter. |
| `spec/restart.pml` | It adds a joint plan, and a new voter that leads. | Stricter. With `JOINT=0` its rules are the old ones, and every older run is kept. |
| Seeds 100519 and 200899 of `TestDisasters` | They had failed in a longer run, and had no marked test. | Each now has a marked script: `TestAnInterruptedRecoveryStillNamesATornTransaction` and `TestARecoveredGroupLeavesABarredNodeThatIsBeingDrained`. |
| The planted bugs whose text changed | They follow the code. | As strict. Each breaks the same rule. |

## Since 1b7a7205: the audit

| test | change | second reader |
| --- | --- | --- |
| The audit's `bad-memory` | It damaged one row in two replicas of three, and expected a dispute for `check --trust`. The rows' checksums now tell which replica is sound. So the same fault must now be mended with no operator, and every node must read the right value. `test/operating/check_test.go` still has a dispute. | Stricter on that fault. The audit no longer tries `check --trust`. |

## Since 1b7a7205: restores and applied writes in `chaos`

| test | change | second reader |
| --- | --- | --- |
| Those that use `checkRunOn` | A restorer runs beside the load, and every other recovery ends with `--apply`. | Stricter, with one exception. If `--apply` leaves keys in doubt, the total of an audit that covers an applied account is not checked. The other recoveries are judged as before. I read the changes to the older files, but not `lab/history/withheld.go`. |
| `TestChaosDoesNotMissStaleReaders` | It shares its set-up with a new test, and turns the restorer off. | As strict. Its bug, seed, duration and assertions are the same. |

## Since 1b7a7205: a metric that comes after its log line

| test | the change | second reader |
| --- | --- | --- |
| `TestABackupThroughADamagedNodeHasTheSoundValueAndMendsTheNode` | It waits for `damaged_reads_total`, as it does for the log. It read the metrics once, and a node publishes them every 100 ms. | As strict. The count must still rise, and no time was promised for it. |

## Since 1b7a7205: renewals in a flood

| test | the change | second reader |
| --- | --- | --- |
| `TestEtcdsClientGivesUpNoShortLeaseInAFloodOnNodesWithOneCore`, which was marked | It is now a benchmark of that name, which fails if one lease is given up. CI does not run it, since a machine that stalls for a second would fail it. `sim.TestNoFloodOfBatchesDelaysARenewalUntilItsClientGivesUp` and its twin under `quorum` hold every renewal to two thirds of the client's limit, in virtual time. They have no Auth, and no Go scheduler. | **Looser in reach.** The marked test could not fail CI for a lease that was given up, and the simulated ones can. But nothing in CI now holds real nodes, with Auth, to the client's limit. `TestAFloodOfBatchesEndsNoRenewedLeaseOnNodesWithOneCore` still shows that no lease ends there. |
| `TestNoReaperRepeatsTheWorkOfOneThatIsBehind` | It gains a second round trip, and keeps its exact count. | Stricter. |
| `TestRenewalsShareWritesAndPassAGroupThatIsDown` | Its bound falls from 12 to 10. It cannot be 4: a renewal that writes must first read the TTL, to know whether to name a keeper. The new `TestTheLaterRenewalsOfShortLeasesTakeTwoReadsForEachGroup` allows 4. | Stricter than 12. |
| The simulation's check of refused reads | A transaction that was not in doubt excuses them only on keys that a new group has withheld. | Stricter. The excuse covered all of a transaction's keys, and now only keys that are withheld. |
| The totals of `chaos` after `--apply` | One is excused only if it covers an applied half of a transfer whose other account was left in doubt. That total is truly wrong. | Stricter. Any key left in doubt used to excuse a total over any applied account. `TestATotalIsExcusedOnlyIfATransferWasAppliedInPart` has both cases. |
| `TestARestoreOutlastsFiveEndsOfItsLeases`, `TestRandomRestoresAgreeWithTheHistory` | The first is unmarked, and the second no longer lets a restore give up. `TestARestoreWhoseLeasesKeepEndingSucceedsOnlyWithItsKeys` needs ten ends to see one do so, where it needed three. | Stricter. With ten ends the last test still requires the error, and the key that has no lease. |
| `spec/warrant.pml` | Not put back. With `TERM=2 TOP=7` it found nothing in 15 million states, and had not ended after five minutes: it now has three cluster times, where it had one. | Unchanged, so its bounds are still smaller than they were. A search that did not end proves nothing. |
| `TestBadMemory` | Not put back. If the damaged replica stops beside a lost disk, one sound voter of three is left. The store must then wait for an operator, and those seeds have none. This is from reading, and no such seed was run. | Unchanged, so **still looser than first written.** The reason is plausible, but untested. |

## Since 1b7a7205: away notes

| test | change | second reader |
| --- | --- | --- |
| `TestAGroupServesUnaidedWhenAVoterRebootsBesideADeadOne` | It passes, and has lost its mark. `TestAGroupServesUnaidedWhenAVoterDiesAsAnotherReboots` is marked for the case that remains. | Stricter. Its faults and its 3 s are the same, and it must now pass. |
| The model of `TestShapes`, `TestRehearsals` and the seeds of `TestWatches` that use it | It leaves out the system group's entries. It took every committed write for a client's, and nodes now write their stays there. No client can write in that group. | As strict for clients' keys, which are all that it modelled. |
| The check of applied writes in the seeds with a recovery (`checkNotDropped`) | It no longer takes a withheld deletion for a later deletion of that key, with other versions between the two. That gave a false alarm in one seed of `TestAbsences`, where no survivor had the later one. What counts as dropped is unchanged. | As strict. The checker was wrong: it expected `--apply` to make a deletion that no survivor had. A deletion's lock keeps other writes out, so its own record still matches. |
| `spec/away.pml`, `awayjoint.pml` | A voter that is away now takes entries and gives votes, which are not counted, as in the code. `awayjoint` keeps its run, and has a new one in which the stay rises. | Stricter, since the voter can do more. Each older rule is still taken out in turn. Read, and not run. |
| `spec/forgotten.pml` | `note_is_in_the_lead` is renamed `note_in_last_plan`, and a run is added. | Stricter. Read, and not run. |

## Since 1b7a7205: shared locks

| test | the change | second reader |
| --- | --- | --- |
| The simulation's witness | A put to a shared key gets its version when its row is written, which a later entry may do (`parked.go`). After a recovery such a put may have a lower `version`, if a share below it is in doubt. It then counts as lost and made again, and requests on that key from before the recovery are excused, as for any lost version. | **Looser after a recovery.** At first `outlastsShares` excused any put whose row had the right value at the right revision, so a recovery that gave a row a wrong `version` would have passed. It was narrowed: a row may differ only by a lower `version`, and only if its key is in doubt. The seeds pass with that. `forcedShares` also excuses requests back to the oldest pending share. Without a recovery it is as strict. |
| The check of `--apply` in `TestDisasters` | A withheld share that lies below a key's newest version must leave that value, where any other withheld put must replace it. | As strict on the value, which is what shares change. |
| `TestALongQueueForLocksIsNoSignOfOverload` | Each transaction puts its keys twice, so that it cannot share them. With single puts there is no queue any more: none of 10,058 was refused. The assertions are the same. | As strict. It has the queue that it had, and the same limits. |
| `TestWaitsForLocksDoNotAddUpWhileALinkIsCut` | It passes, and has lost its mark. A marked twin sends writes that cannot share. | Stricter. Its load, fault and limit are the same. |
| The recipe `counter`, and the example in `TestClientsWhileGroupsSwitch` | They book by an add, and not by STM. Both now sell out exactly. `testSTM` still covers STM. | As strict. Both follow the examples, and now check a repeat and the last place. The example no longer prints the room that is left, so the last three steps pin that. |

## Since 1b7a7205: resolves that ride in other entries

| test | change | second reader |
| --- | --- | --- |
| The scripts of `lab/sim` that lose or count requests to resolve | They are unchanged. A censor is now shown a `wire.Carry` as the request that it stands for, so the same resolves are lost. | As strict. |
| The simulation's witness | It gives each version that a carried resolve has made to that transaction, at its revision, and judges the rest of the entry as before. | As strict. A change that no carried resolve explains is still charged to the entry's command. |
| The nemesis's cue of a resolve | A `wire.Carry` or its receipt gives it too. | As strict. Without it, few faults would meet a resolve. |
| `host/testdata/txn` | It expects "carried resolve" where it expected "resolve". | As strict. |
| `TestRequestsKeepToTheirBudgetsOfAllocations` | Every budget is lower. | Stricter. |

## Since 1b7a7205: ranges

| test | change | second reader |
| --- | --- | --- |
| `rebalance/testdata/threads` | A loop that is 95% busy was expected to split a group for its threads. One that is 90% busy must now split nothing, and one that is saturated must split it. | As strict. It follows the rule, and has a case on each side of it. |
| `control/testdata/resize`, "large together" | Two idle groups of 40 MiB stayed apart. They may now merge, so the case has two of 80 MiB. The idle merge before it comes at 60.1 s, where it came at 75.1. | As strict. It follows the new size for a merge, and the refusal is still tested. |
| The tests of `cut.Ahead` | They pass the size of a cell, which was a constant of the same value. | As strict. |

## Since 1b7a7205: queueing delay

| test | change | second reader |
| --- | --- | --- |
| `TestClientsWithShortTimeoutsAreServedWhileTheDisksAreOverloaded`, `TestClientsWithShortTimeoutsAreServedOnOtherSeeds` | They pass, and have lost their marks. Their loads, limits and seeds are the same. | Stricter. |
| The tests and scripts that say that a loop is saturated, in `lab/sim`, `host` and `admission` | They also report a delay of 10 ms, since being busy is no longer enough. They expect the same. | As strict. A busy loop with no queue is another case now, which `rebalance/testdata/threads` has. |
| `rebalance/testdata/threads` | Its saturated loops report a delay of 3 ms. The one that only looks busy is now 97% busy, and not 90%, with a delay of 0.5 ms. It expects the same. | As strict. |

## Since 1b7a7205: more changes that their authors had not listed

| test | the change | second reader |
| --- | --- | --- |
| `TestARenewedLeaseOutlastsAnOutageOfItsChecksThoughItsUserGainsARight` | It passes, and has lost its mark. `TestALeaseIsRenewedInAnOutageByARightThatIsNewerThanItsConfinedKey` is marked for the case that remains. | Stricter. |
| The simulation's loop (`cpu.go`) | It reports the wait of its packets, and counts a large batch as several requests. | As strict. It follows the real loop. |
| The checks of `bench` (`exchange.go`) | They are rewritten to need no goroutine. | As strict. Each answer meets the same checks, against floors that are taken before its request is sent. |
| `TestShortRun`, `TestOperators` and the others that use `checkRunOn` | Sailings are sold out beside the load. `TestOperators` has two more faults. | Stricter. |
| `TestWhichGroupsHaveYetToReplaceALostDisk`, `TestTheLayoutOfASuffixNeverChanges`, `TestWhatDeclinesAGet`, `TestWhyANodeFallsBack`, `TestHeartbeatsAreTakenDuringALongRoundOfPacketsAndTheRoundEnds` | They follow functions that were renamed, or that take other arguments. | As strict. Their cases and limits are the same. |
| The nodes of `lab/sketch` | A left neighbour answers with its whole status, a round trip later. | As strict. No expectation has changed. |
| `rebalance/testdata/spill`, whose case is new | A node keeps its leaders if the others' queues are half as long as its own, where they were first as long. | It follows the rule, and is as strict. |
| `TestRanges` and the scripts of `ranges_test.go`, which are new | The first plays half the seeds that it first did. The scripts' links now all have a delay of 40 ms. | Fewer seeds than first written, for CI's time. The scripts' assertions are the same. |
| The planted bugs `recover-frees-locks`, `pass-outlasts-check` and `pledge-ignores-error` | They follow the code. | As strict. Each breaks the same rule. |
| `spec/commit.pml`, `shares.pml` | A record is forgotten only once every group has given a receipt. A share may be acknowledged before its resolve. | Stricter. Read, and not run. |

## Since 1b7a7205: holds on history

| test | the change | a second model |
| --- | --- | --- |
| `TestCompactionFailsABackup` | A backup's hold now stops a `Compact`, which `TestABackupOutlastsACompaction` checks. `TestCompactionFailsABackupWhoseHoldIsReleased` has the old check, after releasing the hold. | As strict. The old assertion is unchanged, and the pair differ only in the release. The promise has changed: a `Compact` no longer ends a backup. |
| `TestADamagedMissingOrForeignFileIsNamed` | It releases the destination's hold before the `Compact` that is to end its chain. | As strict. It still requires the same refusal. |
| The command `retains` of `upkeep`'s scripts | Its state has a span, since a hold is for some keys. No expectation has changed. | As strict. A state with no span would now be under no hold. |
| `TestAWatchReadsHistoryAsFastAsItWasWritten` | Its values are random, and it shares its steps with a benchmark. It is still marked. | As strict. The rows, rounds and comparison are the same. The time for writing gains one put and the making of 1 MiB of noise. |
| `test/layers` | Packages of `internal/server` may import the generated code in `api`. | **Looser,** by one exception that the new service needs. Nothing checks its premise, that `api` imports nothing of ours, though that is so today. |
| The planted bugs `collect-early`, `gap-is-hidden`, `gap-expires-early` and `feed-at-threshold` | They follow the code. | As strict. Each breaks the same rule. Read, and not run. |
| `TestHolds`, which is new | Its first run failed 17 seeds, in which a watcher of every key met a restore. In the seeds with restorers, such a watcher now keeps to the witnessed keys. | **Narrower than first written,** and no older seed loses anything: none had both. The watchers' check takes any cordon for a failure, so it was wrong for these. The restorers check their own keys' feeds. No seed has one watch over both restored keys and others. |
| The other checks of `TestHolds` | A full disk or a disaster anywhere in a seed excuses the breach of any hold in it. | New, and coarse: such a seed would pass a hold that was broken for no reason. It must still be listed as broken. |
| The checks of the watchers, and of a replica's history | A held span may not end as compacted. Each key is checked from its own threshold. | Stricter. Without holds they are the same. |
| `TestNoPinTakesAnothersPlace`, `TestADestinationsPinNeverGoesBack` | They have moved to `holds_test.go`. | As strict. Only names have changed. |

## Since 1b7a7205: batch work

| test | the change | a second model |
| --- | --- | --- |
| The seeds | In one in five, half of the operations are batch work, at a least pace of 0.25 a second. | No check has changed. Those seeds have **a different workload:** fewer of their operations overlap, since some wait or are refused. |
| `chaos` | One small request in eight is batch work. | As strict. Those have the same deadline and checks, though such a get is no longer answered off the loop. |
| `test/layers` | It places package `hot`. | As strict. |

## Since 1b7a7205: what `--apply` serves

`--apply` now [leaves more keys in doubt](bug-lost-part-reopened.md).

| test | the change | a second model |
| --- | --- | --- |
| `TestApplyingLeavesInDoubtAKeyThatHasLostItsPart` | It passes, and has lost its mark. | Stricter. Its script and assertions are the same. |
| `TestNoPartOfATransactionIsAppliedWithoutTheRest` | It expected the keys whose prepare is lost to be served. They must now stay in doubt too, and after a plain accept no key may have a value. | Stricter. It still names the exact keys that are left, and now reads them. |
| `TestAWithheldWriteIsNotAppliedOverALaterOneThatWasKept` | Its key must stay in doubt, so a plain accept comes before the same check of its value. | As strict. A write that `--apply` had made would outlast the plain accept, and fail the same check. |
| `TestRecoverDropsNoWriteThatASurvivorHasLogged` | It expected status 3 only if a write was partial. It now expects that exactly if a key is left in doubt, and still if a write was partial. Each whole put must be made, as before. | As strict on the writes. **Looser on what is served:** the store's own export now gives the status to expect, so an `--apply` that served no key would pass. Two scripts of `lab/sim` still require it to leave none. This test cannot require that a key is served: in one run with such a check, `--apply` made all 30 whole puts and left all of `credit/` in doubt, as the manual allows. |
| The checker of the disaster seeds | A key that `--apply` serves may lack no part of a transaction. | Stricter. It gains a check, which excuses only a put that was itself among the whole writes. |
| The checker of `chaos` | It excused the withheld writes of every key that `--apply` left in doubt. It now excuses only keys with writes in a second export, and requires the keys of a `partial` transaction to stay in doubt. | Stricter. It excuses fewer keys, and gains a check. |
| `TestSilentVotersAreAskedNoMoreByALargeClusterThanByASmallOne` | It let a voter get 960 heartbeats a second, and required each node to begin some, to find a detour. It now allows none, and counts the polls about the rules against the same limit on queries. `sim.TestALargeClusterAsksLittleOfAnyNode` requires the detour, within 5 s where it was 25. | Stricter on heartbeats and queries. The detour is now required of 60 nodes, where it was of 380. |

## Since 1b7a7205: reading back a benchmark's rows

| test | the change | a second model |
| --- | --- | --- |
| `bench --audit-written` | It had 256 reads in flight, which [overloaded small machines](rehearsals.md). It now has 32 to 1,024, within 4 MiB, and goes on past up to 256 rows that it cannot read. Each read has the same deadline and check, and one unread row still fails the run. | As strict about what is read. It loads the store less, which was never its purpose. |

## Since 1b7a7205: counts that are kept

| test | the change | a second model |
| --- | --- | --- |
| `limits.TestScansEndWhenTheirClientLeaves` | It queued 1,000 counts of one range. Those are now answered from a kept count, so nothing queued and it gave up. It now asks for the newest key of that range, which passes every key each time. Its sizes, waits and limit are the same. It fails if a call is not told that its client has left. It passes if only the pool of reads ignores withdrawals; the old form was not tried against that. | As strict: the same sizes and limit, for a scan that costs at least as much. |

## Since 1b7a7205: a full loop

| test | the change | a second model |
| --- | --- | --- |
| `TestASortedBacklogKeepsTheLastWriteOfARow`, the tests of `loop`'s helpers, and that of `permit`'s marks | They follow a renamed field and new arguments. Their assertions are the same. | Not read. |
| The benchmarks of `mvcc` | Each put has a value of its own, since a store now keeps the one that it is given. That adds a copy to their times. | Not read. |

## Since 1b7a7205: a margin for new replicas

| test | the change | a second model |
| --- | --- | --- |
| `upkeep/testdata/space` | A new replica may have a 24th of the disk less, so 50M is now 8M and 650M is 608M. The inputs are the same. | As strict: exact figures, of a rule that now keeps more room. |

## Since 0b4a8d48

A second model, which wrote none of them, read every change to a test, script, checker, model or planted bug that 0b4a8d48 had. None hides a wrong answer or a lost write that
no other test would catch. The models were read, and not run. Each checker was changed apart from the store. Three commits changed the store together with
the simulation's drivers, and none of its checks: d99d041c, 0edb901e and dc2d1292.

### Looser

| test | change | reason | verdict |
| --- | --- | --- | --- |
| What the disaster seeds ask of `--apply` | A write may be left if it is an add, follows or has compared one that is left, or has a rival. A transaction that is made in part, or left for no reason, fails. | `--apply` chooses by transaction. | Stricter on what is made. **Coarse on what is left:** an add needs no reason, and the store's word is taken for rivals. Such keys must stay in doubt. |
| `TestAnUnfinishedRestoreHoldsUpNoEventOutsideItsPrefix` | It lost its mark. It waits 10 s more than the restore had run, where it waited 5 s. | A restore gives way after as long as it had run. | **Looser,** by the design. It first waited 2 minutes, and was narrowed. A restore that is still running has a marked test. |
| `TestANodeThatWaitsIsNotCalledDown` | It awaits the status for 10 s, where it read it once. | The node may not yet have polled the system group. | **Looser,** since the one read was a race. It first waited 90 s, and was narrowed. Wrong advice before the right one would pass. |
| `chaos`'s `TestCutLinks` | It runs alone. | It excuses no delay, and shared its cores with three packages' clusters. | Its limits, load and faults are the same, but **its machine is quieter.** A delay that needs busy cores would not show, and [the failure that led to this](suite-failures.md#since-0b4a8d48) was not traced. |
| `TestTLS` | It awaits `/readyz`. | A new member is ready only once it has its replicas. | **Looser** on when that is, by the design. Each path must give the same status. |
| `TestANodeTakesOnlySoManyWaiters` | One connection gets exactly 4,096, and another is then served. The total may be 4,681. | It required that some clients can take every place. | Stricter on fairness. The total is **a seventh looser,** by the design. It opens 256 calls at a time, as at 0b4a8d48: a burst of 4,100 was tried, and timed out under the race detector. |
| Five planted bugs about holds | Tests of their own rules catch them, where the seeds of `TestHolds` were to. | The hunts [were stopped with no verdict](planted-bugs.md). | All five were run, and are caught. **The seeds are not shown to catch any.** |
| `TestARestoreEndsTheClaimsOnItsLeases`, `TestARestoreEndsThePassesOfItsLeases`, both renamed | Only a key that the writer may not write ends them, or a late join. The list's head may stay. | Ending them all cost leases that were being renewed. | **Narrower,** by the design. Both sides of the new rule are checked. |
| `TestALostLeaseComesBackOnlyIfNobodyWasToldOfItsEnd` | A renewal, put or `LeaseTimeToLive` must not end the lease, where it had to be answered at once. | That answer was what ended it. | Stricter on leases, and **looser on answers** while a group is down. A new test has the lease that ends after the recovery. |
| `spec/restore.pml` | No reported loss is excused. `opening_is_final` is gone, and `index_before_load` is spare. An unload is one step. | Rounds are new, and `round.pml` has them. | A stricter claim, of **a coarser model.** It relies on `round.pml` for an opening that races with a new round. |

### Looser without need, and put right

| test | change | reason | verdict |
| --- | --- | --- | --- |
| The checker of the disaster seeds | A key had only to get the newest withheld write that its `Accept` names. | `--apply` chooses by transaction. | A key could be served though a write of it was left: with that bug planted, seeds 1 to 80 passed. That is checked again, and seed 18 catches it. |
| `flow`'s `dispensable`, `TestANewLeaderKeepsTheLogForAReplicaThatItHasYetToHearFrom` | They trim by their own copy of the rule. | The rule moved to `upkeep`. | With the store's rule taken out, that test and all of `upkeep` passed. A new case of `outweighs` fails. |
| `reconfig`'s `install` and `remove*` | Less is cleared, or nothing. | Those keys are now remnants. | No script had the old clearing, which runs until `finalize`. Two cases are back, in `remnants`. |
| `TestWorkThatWritesLittleBringsACheckpoint`, which is new | It sent up to 500 transactions, not 300. | A third case needed them. | The two older cases have 300 again. |

### As strict, or stricter

| test | change | reason | verdict |
| --- | --- | --- | --- |
| A tester's scripts, `take-says-no-room-and-takes.py` and `once-drops-a-bounded-add.py` | `TestRecipes` ("late attempt", "broken bound") and `TestWhatTakeReturnsUnderCutsIsWhatWasStored` replace them. | They spell out the old recipes, so no fix could pass them. | Stricter. All three call the real recipes, fail with the old ones, and pass with the new. The manual must show that code. |
| The checkers of restores, in `lab/history` and `lab/sim`; `TestRestoresAreJudged`; `TestACordonRefusesClientsAtOnceAndServesTheKeysBesideIt` | A read of the past must have exactly the records up to its revision, where it had all or was "compacted". | [Restored keys are ordinary writes](restores-as-ordinary-writes.md). | As strict, of a changed promise: the past may show a part. Reads of the present are judged as before. |
| `chaos`'s checker of `--apply` | It excuses single writes, not keys, and no total. A transaction that is made in part fails. | Such a transaction was a bug. | Stricter. `TestATotalIsExcusedOnlyIfATransferWasAppliedInPart` went with its excuse. |
| The restorers of `TestRestores` | They attach their leased key as the command does, and give up some rounds. | The protocol changed. | The same checks, of more kinds of step. |
| `TestAWatchThatBeginsAfterARestoreIsNotRefusedByAReplicaThatLags`, renamed | It requires the exact events of a watch from before the opening, and of one from after. | Such a watch waits, and is not refused. | Stricter. |
| `TestARestoreThatLosesKeysAtItsLastStepEndsAndSaysSo`, renamed; `TestARestoreWhoseLeasesKeepEndingSucceedsOnlyWithItsKeys` | No key may be lost. The second has 20 rounds, not 10, and then resumes. | They expected the loss. | Stricter. |
| `TestASoleReplicaThatCannotMakeAComparisonWaitsForARecovery` | Deleted. | It required the group to stop. | Stricter. Two new tests have its trigger and its recovery. |
| `TestAWithheldAddMovesThePresentValueIfItsBoundStillHolds` | The add that fits is made. | The choice is by transaction. | As strict: an exact value, and the key stays in doubt. |
| `TestAChangeWaitsForTheWritesThatItForbidsAndNoOthers` | Its write lasts 1.4 s, not 72, and names revisions. | Waiting for a write that cannot be applied was the bug. | As strict, with the new test of a write that never ends. Each catches its planted bug. |
| `TestFloodsOfRenewalsAreMadeToWaitLongBeforeAnyIsRefused` | None of 2,100 streams may be refused, and the lessor must keep half its room. | It took refusals as the sign of a bound. | Stricter. |
| `TestTheWaitForReplicasToCountEnds` | With no progress it must never end, where it ended after 60 s. | The timer called a node ready that was not. | Stricter. |
| Two scripts of catching up; every third seed | They have [an archive](log-archive.md). | Production has one, in place of the favoured log. | The same loads and limits. The archive is in memory, so no fault of a disk reaches it. |
| `upkeep`'s `budget` and `outweighs` | The archive's cases replace the favoured log's. A snapshot is weighed with its history, on larger inputs. | The rules changed. | As strict: each has a case on both sides of its limit. |
| `TestAFollowerDoesTheSameWithoutTheLibrary` | Its peers count as healthy. | Otherwise no leader could replace an entry. | As strict. The new rule comes before both of the paths that it compares. |
| `TestOnlyAChangeThatTakesNoRightAwayIsMarkedAsAGrant` | It runs at version 15. | Nothing is marked at 16, which a new test checks. | As strict. |
| `chaos`'s orders | They go through the commands' client. | `recover` now needs the node's secret. | As strict now. At first a refusal with no text was recorded as a success, which `TestAChangeMustBeSeenInForce` caught and this reading had missed. |
| `control`'s `resize`; `TestAGroupIsProtectedOnlyOnceItsOldVotersHaveGone`, which is new | The first expects the leases to be split off. The second's group has none, but for a new case. | A stronger policy gives them a group. | As strict. A merge would still fail the first. |
| `TestLargestPackets` | It counts drops from after its probes. | A probe may be dropped while it waits for a connection. | As strict: exactly one of its two packets. |
| `test/upgrade` | The new store of 0b4a8d48 was recorded again. | The first recording had no transaction that was committed and unanswered. | As strict. The test refused that recording as too easy, and is unchanged. |
| `TestSettingsMeanWhatWasMeantOrAreRefused` | A blank `certs` is refused. | It turned TLS off in silence. | Stricter. |
| `TestNoMemoryIsLeftWritableAndExecutable`, now `TestNoMoreMemoryIsMadeExecutable`, and the other test of `hugepages` | It keeps its check, and executable memory may not grow. A column went with its span. | Constants were made executable. | Stricter. |
| `test/etcd`'s real etcd | It is awaited until it has raised its storage version. | It does that in the background. | As strict. Only the reference waits. |
| `TestAStoreOfOneNodeRefusesItsDamagedRowsUntilTheyAreReplaced`, `TestRecoverDropsNoWriteThatASurvivorHasLogged`, `TestAWriteInALogThatIsNotChosenIsWithheld`, and others | Each gains a check or a case: `check` must fail, `--apply` must serve every key if there are no leases, the source still leads. Three more lose their marks. | Fixes. | Stricter. |
| `spec/lost.pml`, `orphans.pml`, `withheld.pml` | Each gains a rule and an assertion. | Fixes. | Stricter. |
| The planted `sum-damage-copied` and `away-before-commit` | Each has a new test. | The first's timer is gone. The second's script could not reach it. | As strict. Both were run, and are caught. Their old tests stay. |
| The planted `restore-ignores-ended` | It has a new test. | A lease's end now spoils a round by itself, which hid it from the old one. | As strict. It was run, and is caught. |
| The other planted bugs | They follow the code. `cordon-shows-the-load`, `cordon-lingers-for-feeds` and `restore-detaches-nothing` went with theirs. | The code moved. | As strict. Ten that changed were run, and are caught. |
| `mvcc`'s random test (`listed` is now `reach`), `test/layers`, and tests of `fastget`, `lessor`, `watch`, `ttl`, `recovery`, `etcdapi`, `admin` and `datadir` | They follow names, arguments and new packages. Two of `ttl` count one more row. | The code moved. | As strict. |

### The benchmark's pacer

**[A dispatcher for each site](bug-one-pacer.md) hides none of the store's delay.** A latency, a deadline and a stall still count from when the operation was due, and the same operations are sent.
A wait in the dispatcher counts in full, and shows as the generator's lateness. Each operation has one more handover between goroutines, so new figures may be slightly higher than old ones.

The old pacer could only add delay, in a process that played several sites while one was failing many requests. So these are upper bounds:

- In the README, v0.2.1's slowest run: 1,070 ms, and 671,855 failures. Perhaps also the [nights that collapsed](night-settings.md#settings-of-the-night). Its table is not affected, since nothing failed.
- In [the results](results.md), each run with thousands of failures: that one, 376ec710's three, `baseline`'s, the overloads at the full rate and above, and etcd's at 0.8 of the rate. **Gains over those runs may be overstated.**
- The other sites' figures beside `cut:rotterdam`, which met their limit all the same.

## Since 2befe177

A second model, which wrote none of them, read every change up to 5c71dc3e to an existing test, script, model or planted bug, and to `.ci/run`. It ran nothing.
None hides a wrong answer or a lost write. No checker of histories changed, and no limit, fault or seed of a fault test: the thin hub's tests are as they were. Three failures were answered with a quieter machine or a lighter load, and not by a change to the store.
One commit, 5d9e8785, changed a model together with the store, and only added to it. The controller's scripts changed with the rules that they pin.

### Looser

| test | change | reason | verdict |
| --- | --- | --- | --- |
| `TestAFullNodeThatIsKilledWhileFreeingRoomStillFreesIt`, `TestAFullNodeThatIsKilledBeforeFreeingRoomStillFreesIt` | Race-built, they fill the disk with values of 2,000 bytes, not 200. | Such a node [took 5.6 s to count the keys of their delete](bug-crowded-race-tests.md). | The plain run and every limit are the same. Race-built, it is **another workload:** far fewer keys, and values of 256 bytes or more are kept apart from their rows. So these no longer sweep rows that hold their values under the race detector. |
| `.ci/run` | Race-built packages without clusters run first, eight at a time. Those with clusters follow, three at a time, not four, with 12 tests at a time in each, not 32. | The same. With four and 16, [`TestAWriteOnItsWayIsNotMissed` had a request refused](suite-failures.md#since-2befe177). | The same packages run, with the same limits, and a failure of either step fails CI. But **their machine is quieter,** so a race that needs starved threads is less likely to show. That the refusal came of too few cores is inferred, and was not reproduced. |
| `TestSlowReadersOfLargeRangesHoldUpNoNewClientsRange` | It gets the machine to itself, where it ran alone only within its package. | Its bystander [once waited 3.1 s](suite-failures.md#since-2befe177) on a crowded machine. | Its flood and its limit are the same, but **its machine is quieter.** Its sibling and ten other such tests already ran so. 2befe177 was timed beside this build, and is no faster. |
| `rebalance`'s `spill`, a node that refuses | It must keep its leaders with a queue of 5 ms, and send nine to Singapore with one of 50. It sent two for refusing alone. | [A spill must pay for itself](short-of-cores.md). | A changed rule, with a case on each side. **Less is promised:** refusing no longer makes a node spill at any cost. |
| `controltest`'s and `lab/sketch`'s clusters | They have the latest version, where they had the oldest. | Writes are reported only after `finalize`. | No expectation changed, and the new rules now meet the old cases. But **only one script still runs as before `finalize`,** in `rebalance`'s `writes`. |
| `TestASlowMachineHoldsUpNoOtherSite`, which is new | Its case of a slow reader was dropped. | It passed without the fix. | The leader's case is unchanged. The other pinned no bug, but it was the test's **only slow node that leads nothing.** |
| `TestNoPutBuildsOnDamageThatASnapshotHasCopiedToAMajority`, which is new | Its case of a comparison was dropped, and it was renamed. | That passed without [the fix](bug-majority-with-one-damage.md), for a reason that was not traced. | The put's case is unchanged. **Looser without need:** the other still required a refusal. That half of the fix now rests on seed 32 of `TestBadMemory`, which any change to the protocol may move. |
| `test/faults`'s `expectValue`, in facbb126, which a second model read later | Each try looks the node's address up, dials anew, and has 15 s of the same 90. It had one client, and no deadline. | [A test hung](suite-failures.md#since-2befe177). That fits the nodes' goroutines: only the node that joined last had no client's connection. When the lab changed its address is inferred. | The same nodes must give the same value, a wrong answer is never retried, and the 90 s now bind. But **a read that a node never answers is now tried again,** where it hung the test. `put` and `clusterAt` still dial once with no deadline, so they **can hang likewise** just after a recovery founds a new store. `expectInDoubt` has no deadline either, but its ports do not change. |

### As strict, or stricter

| test | change | reason | verdict |
| --- | --- | --- | --- |
| `TestAComparisonOrADeletionThatIsDamagedInOneReplicasLogIsNotActedOn` | It lost its mark. | [The digest is back](bug-unsummed-damage.md). | Stricter. Its three cases are unchanged. |
| `test/upgrade`'s stand-in for the next release | Its trailer follows the digest. | It is stripped from the end of each entry. | As strict. Every write's entry still has it, and an edit that matches nothing fails the test. |
| `capacity`'s `estimate`, the presumed downlink | Its 3.2 MB/s a site are all foreground. The old input is a new case, and learns the capacity. | [Background that levels off there proves it](bug-catching-up-evicts.md). | As strict, of a changed rule. The presumption still outlasts that rate, and still ends at 5. A new case's pace later went from 0.2 to 0.1, with the rule for paused flows. |
| `rebalance`'s `room` | A node that refuses grants no CPU only if its own loop queues, and an idle one must grant. A slight gain must leave 0.26, not 0.12. | The old case [was the bug](bug-saturated-leader.md). | As strict. The first now has a loop that is 85% busy, which by reading would still have room for the request without the rule. |
| `rebalance`'s `shed`, the idle replicas | The neighbour reports 12,000 writes. | It would seem to have none. | As strict. The same two moves must come at the same second. |
| `place`'s `writes`, which is new | A node must have been lopsided for 40 s, where it had to be steady for 20. | Dealt parts now outlast a passing rise. | As strict: the same moves, and a case on each side of 30 s. |
| `TestANodeOfALargeClusterDealsToFewOthersAtOnce`, which is new | It deals five times as many groups, and splits them first. A node counts as new until it votes. | Its splits paced the moves, so it did not show its rule. | Stricter. The limit is still 16. |
| `TestRingIsNeverStale` | It also forgets spans, in place of some of its writes. | An entry is now compared with each span only once. | Stricter. |
| `spec/step.pml` | It gains a rule and an assertion, for a reply to a call that was cancelled. | Replies now wait in inboxes. | Stricter. No step or rule was taken out, and `spec/check` must see it fail without the new one. |
| The planted `receipt-before-applying` and `taint-not-followed` | They follow the code. | It moved. | As strict. The second takes out the same check, and leaves the digest's. |
| `test/layers`, `envtest`, `serve`'s fake node, the simulation's slowdowns, and the drivers of the scripts of `control`, `cut`, `liveness`, `place`, `rebalance` and `reconfig` | They gain a package, methods, commands and options. | New code, and new cases. | As strict. `links`, `middle`, `resize`, `switch` and `history-learner` only gain cases. |

### The benchmark

Its requests, its timing and its checks of answers are unchanged. But `--groups` now [deals groups out, led from their rows' homes](bug-splitting-a-large-cluster.md), where the store had to spread them, and the loader fills 24 at once, not 8.
So **such a run starts from a better placement,** and its figures do not compare with earlier ones. Above 32 nodes the watcher lists the groups less often, and a listing that fails leaves a gap with no second try.

## Since c66b8847

A second model, which wrote none of them, read every change up to 0334e7dd to an existing test, script, checker, mark or planted bug, the new Go tests, and the known issues and promises. It ran nothing, and did not read most of the new scripts.
None hides a wrong answer or a lost write, though two marks would not report one. No model in `spec` changed, and `docs/promises.md` only promises more. No older test of the simulation or of real nodes has another limit, fault or seed. **One new test was eased until it passed.**

### Looser

| test | change | reason | verdict |
| --- | --- | --- | --- |
| `TestWhatAnOverloadAcceptsIsAnsweredWithinASecond`, which is new | It offers twice the peak and waits 10 s. As first written, it offered 2.25 times and waited 6. | By its author's account that failed: 89% of the peak was served where 90 are asked, and 1.5% were slow behind disks where 1 is allowed. | **Its workload was chosen to fit.** The first should come back as a marked case. [Real nodes miss the aim too](bug-overload-delays.md#on-real-nodes). |
| `TestValuesThatTakeASecondToCrossADeepQueueFailNoRequest` | `Fails` became `MayFail`. | It [fails a few requests or none](bounding-deep-buffers.md#measured), by small changes. | **It can no longer fail,** even by a panic or another symptom. Nothing holds it to a few, where 201 failed. |
| `TestASiteThatReadsMoreThanADeepLinkCarriesFailsNoRequest`, which is new | It is `MayFail`. | Which seeds fail changes. | **Looser without need.** It is deterministic, its seed failed 3,617 requests, and so did some on each of the other three. It should be `Fails`. |
| `TestAQueueAtAFewNodesOfALargeSiteIsNotOnItsLink` | It asks for the verdict after a minute, not the blame at once. The late nodes are the site's last, not its first. | [The rule moved](bug-late-nodes-fill-a-link.md). | The four cases are the same. **Looser without need:** it no longer checks that no uplink is blamed, and the node that judges is late only if all are. |
| `TestTheWindowHoldsLatencyAtAnyCapacity` | A fourfold load must have nothing refused for 2 s, not 4. | [A flood is refused sooner](bug-overload-delays.md). | A changed rule, and **less is promised.** The changelog says so. A new test guards a stall of 2 s and a burst of 0.5. |
| `admission`'s `replica` | A costly comparison is held for 3 s in all, not 1 at its leader. | [One patience](patience.md). | A changed rule, with a case on each side. Its refusal **can come 2 s later.** |
| `TestAWriteUnderManyWatchesTakesNoNoteForEachPairAndLosesNoEvent`, which is new | Its watches have 5,000 steps to catch up, not 1,000. | It gained a case with little memory. | Every event is still checked. The older case got the longer limit too. |
| `TestALateNodeIsNotWatchedByEverybody`, which is new | For the 9 s of trouble it only logs slow and failed reads. | It counts heartbeats and probes. | It pins the cause, but **not the failed requests** of the known issue that it ended. |
| The simulated network (`acks.go`) | Behind a deep buffer, connections run the transport's own bound. | The store has it now. | Fair, and the link is the same. But **seeds meet long queues less often,** the model never loses an acknowledgement, and three marks came off on it alone. No cluster is played without the bound, as beside v0.3.0. |

### As strict, or stricter

| test | change | reason | verdict |
| --- | --- | --- | --- |
| The witness | It counts no abort for a resolve whose keys its group no longer holds. | Seed 37 of `TestBookings`. | As strict: that check was wrong. `State.apply` ignores the entry on the same condition, and the lock stays on the witness's books. |
| Thirteen marked tests | They lost their marks. | Their bugs were fixed. | Stricter. Their limits and workloads are the same. The sold-out counter's now checks every grant and refusal too. |
| `TestNoWriteBuildsOnDamageThatASnapshotHasCopiedToAMajority` | It has its comparison back, two more cases, and two planted bugs. | The last review. | Stricter. |
| `test/faults`'s `put`, `clusterAt` and `expectInDoubt` | Each call has 90 s. | They could hang. | Stricter. |
| `TestOnlyABloatedLinkDelaysAQuietConnection` | It turns the bound off. | It tests the link alone. | As strict. A new test has the bound on. |
| `control`'s `bounds`, `admission`'s `origin`, and `serve`'s new `last` | A lost replica stays for one more step. A window is no longer asked when it has room. A deferred prepare is no longer refused after 2.5 s. | The rules changed. | As strict. The repair ends at the same moment, and the window's 4 s are the same. |
| The planted `hold-misses-compact`, `feed`'s tests, `test/layers`, the fakes and the scripts' drivers | They follow the code, or gain commands. | It moved. | As strict. |

### Known issues

Most that were removed have a fix in the journal and a test. These now say less than is known:

- **A busy site that is taken for a full link** is gone. The test that now passes has [a guess at the cause](bug-stuck-switch.md), and a site of one late node [is still mistaken](bug-late-nodes-fill-a-link.md#what-is-left).
- **Excess writes that time out** are gone. But with faults and a deep buffer, a model testing 4b1afbf2 on real nodes saw 28 to 40% of them time out. That build had the one patience, and not the transport's bound. We found no later run.
- **A site that reads more than a deep link carries** is listed with "a few requests". It failed [up to 8,033 of 55,000](bounding-deep-buffers.md#what-failed).
- **A slow machine** no longer has its own site's failures, or a verdict that comes and goes. [Both remain](slow-machine.md#what-is-left), though neither showed under a quota.
- **Two issues of clusters of hundreds** were fixed in the simulation alone, and only after `finalize`. **The writes of 13 s** have [a likely explanation](real-clients-under-faults.md), and no fix.

### What was then undone

The overload as first written is back, as the marked `TestWhatAHeavierOverloadAcceptsIsSoonAnsweredWithinASecond`. The large site's test again checks that no uplink is blamed. The README says what the list above has, but for the writes of 13 s.

The transport's bound [was reverted](bug-longer-route-throttles.md), and with it the simulated acknowledgements and the bound's own tests. Three of the thirteen marks are back, and both of the new `MayFail` marks are `Fails`. The second model did not read that.
