# A review of the changes to tests

**Summary.** When a fault test fails, the system is what must change. So somebody who had made none of them read every change to a
test or checker since 15a2309, and every later loosening of a new one. None hides a wrong answer or a lost write. One limit was looser
than its reason, and is narrowed. Two scripts were changed because the store now waits where it used to serve; they still catch their bugs,
and the wait has a script of its own. Each seed now does less of each older thing, but all 41 planted bugs are caught.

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

Somebody else again checked the first reviewer's own changes, and one that came later.

| change | verdict |
| --- | --- |
| The replicas of a deposed leader's proposal are not judged (seeds 4312 and 8012) | As strict. A leader proposes a plan only after applying an entry of its own term, so the exception needs a later term to have committed already. In 600 seeds it skipped 120 proposals, and none was ever applied. The three planted bugs of the rule are caught by seeds 5, 1 and 1. |
| Two cases of `TestChanges` became `TestAPinMayWaitOnlyForASiteThatKeepsFailing` | The checker is stricter, but its test had lost a case: it passed with a fault in *any* site excusing the pin. That case is back, as "another site flapped". |
| The body of `TestAVoterThatSkippedASplitStillVotes` became a helper | As strict: the same steps, limits and assertions, in the same order. |

**A new lab waits for every site's vote** before a test begins ([why](founding.md#a-lab-was-ready-before-every-site-voted)). A reader who had not made
that change found no test weakened, and no promise hidden. The drawing of two more bounds, and full disks in a quarter of the untimed seeds, only add to what seeds do.
A later reader found that those full disks displace some 7% of the other faults in untimed seeds, which the larger number of seeds makes up for.
That number was rounded down too soon, to 54 from 56 under the race detector, and is now 72 there and 1,800 otherwise.
