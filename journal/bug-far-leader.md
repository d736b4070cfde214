# A leader behind a full link left it too slowly, and its site's writes timed out

**Fixed in part.** Four causes are mended. A second leader transfer just after the first can still fail some requests.

**How it showed.** In the far leader's workload of `collapse_test.go`, Perth begins to write two thirds of what its link carries, while its group is led from there. With no fault, seeds 14 and 15 of the first
16 failed 7 and 362 requests. In seven more the slowest request took over 7 s of its 10, so any change of timing moved the failures to other seeds.

| cause | fix | script that fails without it |
| --- | --- | --- |
| The old leader was left with about 3 s of writes to forward. Then it fell behind, and sent new requests elsewhere. The site's other two nodes took most of the link, so the backlog hardly moved. A client of that node waited 4 s, was refused, and one time in three met the same queue again. | A replica that begins to redirect also turns back the forwards that have not left its node (`Handler.Recall`). All three nodes then share them. | `serve/testdata/recall`, and `sim.TestAReplicaThatFallsFarBehindTurnsBackItsUnsentForwards` |
| The offer lapsed behind the 64 KB that each socket held. The leader led on, and let the flood in for 2 s more. | If the target has acknowledged entries since the step began, the leader goes on draining or renews its offer, for up to 3 s. | `replica/testdata/escape-slowly` |
| The goal's entry committed while the target was syncing its own vote. News of any plan ended a campaign, though only one with other members need do so. The group had no leader for 2 s, and then the old one won. | A plan with the same members ends none. | `replica/testdata/escape-commit` |
| The next leader sent the lead straight back: once as the link's limit had just been forgotten, and once as the queue had been laid to its own site. Those runs failed 3,015 and 970 requests. | The switch's record names the site that was fled, and no leader is moved there for 10 s. | `control/testdata/links` |

The first mattered most: it took the usual slowest request from over 8 s to about 3. Each of the others was seen in one or two seeds. The fixes to [imports](bug-stranded-by-a-move.md) bring the
leader to Perth in more seeds than before, and a build with those and the second fix, but not the others, failed 3 seeds of 16. With all four, none of the first 16 does, and 1 of the first 36.

**What it cost.** An escape can hold a group's writes for 3.7 s, where it held them for 1.5 s and then began again. Each renewal is logged and counted as a transfer. `wire.Switch` has a new field, which older
nodes ignore. Nothing was run on real nodes.

**What failed.** None of these was kept.

- Leaving before any queue shows. The offer then goes with no draining, and lapses.
- Not waiting for a moment at which no request is short of time. It made no difference.
- Counting the time that a request has spent at the old leader against its 4 s in the window. The same seeds failed.
- Remembering an unsure capacity for as long again as it has held the background. The leader left a second sooner, but 5 seeds of 18 failed, for the causes above. It was not needed once they were mended.

**A quicker controller added a fifth cause.** Seed 2 failed 15 requests. Under a second into the surge the group began a switch from rowaa to a subset, still led from Perth. The link's limit was known
at 1.9 s, and the leader chose to leave at 2.1 s. But it could log that goal only when both entries of the change of voters had crossed the queue, and it left at 5.7 s. Now a switch for latency that keeps the leader's site
waits while every other voter has entries yet to be sent (`control/testdata/links`). A group that queues so for another reason keeps its plan for as long, unless a link is relieved or the leader moves. That cost was not measured.

| slowest request in seconds, on seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before, in a build whose timing failed none | 8.4 | 8.4 | 4.2 | 2.1 | 1.9 | 4.3 | 8.2 | 7.9 |
| after | 4.7 | 4.3 | 4.0 | 2.1 | 1.9 | 5.3 | 3.9 | 3.5 |

The first guess was that admission hid the surge from the controller. It does not, and making a leader leave any crowded uplink that it mostly fills changed nothing on four seeds.

**A sixth cause** was a goal that [kept naming a leader in a spared site](bug-stuck-on-a-spared-leader.md).

**What is left.** The hold breaks the 2 s bound on a switch. In `sim.TestALeaderThatLeavesAFullLinkHoldsNoWriteForLong`, which is expected to fail, another site's small writes take 1.4 s
if the leader stays behind its full link, and 3.5 s if it leaves. The target must have the whole log, and that crosses the full link.
Two fixes were tried, and it took 3.4 s with either and without. One was to forward no write until the target is elected, which was kept for [another bug](bug-pin-behind-deep-buffer.md).
The other was to give up an escape after 1.2 s, not 3. `TestALeaderLeavesAnUplinkOfUnderOneMegabit` then failed 233 and 404 writes.

On seed 22 the group moves within Dublin a second after it has arrived. Writes that had waited 3 s for the link reach the node that it has left, come back, and wait 3 s more: 105 time out.
`sim.TestAFarLeaderLeavesOnEverySeed` plays seeds 1 to 16, and stays marked since a change of timing can bring that about in any of them. A capacity that only an import has shown is still forgotten
about 17 s afterwards, and takes 1.6 s of the surge to learn again.
