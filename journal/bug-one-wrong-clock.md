# One wrong wall clock moved the cluster's time, and a restore left it apart

**Fixed.** The ways that were found for one wall clock to move the cluster time are closed, a cluster that is ahead of its wall clocks keeps its nodes together, and a node that cannot tell the time answers no client.

**How it showed.** Headers fell below acknowledged writes to other keys. No read was stale.

| | the cause | the fix |
| --- | --- | --- |
| An outvoted clock is believed again, when its link queues and a peer restarts (seed 800011 of `TestCongested`). | The new bounds were as wide as the queue, and their midpoint was taken as evidence. | Width beyond a peer's narrowest is doubt, and is resolved towards the present target. The narrowest ages by 0.1 ms a second, for routes that grow. |
| A step of 3 s in a pause of a minute moves everybody 3 s. | Up to 1/16 of a gap was put down to the monotonic clock's drift. | A node measures that clock's rate, and allows only 0.01% beyond it. |
| A clock gains 0.05% in a cut of ten minutes, and moves the others by 224 ms. | Its node followed it unchecked, and every reading is heard. | With no majority in touch, a node drops its target once the wall clock has gained 3.5 ms on the monotonic one, and after 20 s in any case. It then runs slow. |
| Both of a node's clocks gain 0.09% in a cut of 15 s, and move the others by 12 ms. | It must follow them for so long, since they may be right. | While it is out of touch, it tells the others a reading that is less by 0.5% of that time (`clock.Earliest`), and its commit wait goes by that too. Once it has been checked, it runs slow to meet them. |
| After a restore from a cluster that was an hour ahead, the nodes stay a trip apart for 16 hours. | Each ran slow by its own monotonic clock, from when it heard of the jump. | They share the time at which the lead will end, and work out their readings from that and their wall clocks (`clustertime/lead.go`). |

A node that has dropped its target is behind, which would be as bad. So it holds its clients' requests until it has another, and reports its last target to a recovery.

At first it held them for a second at most. That was not enough in a single site, where a node that is cut off still takes requests. A read that outlasted a cut of a minute
had a header 2 s in the past (`TestAReadThatOutlastsALongCutIsOfThePresent`), and so had a read at a given revision (`TestAReadOfThePastInALongCutHasAHeaderOfThePresent`).
Each was mended by a further read, whose replies were to put the clock right. But no reply does that for an empty transaction, or in a group whose only voter is the node itself, where
writes took low revisions too. And a node that had *booted* with no target was not held at all, and was behind by as long as it had been down.

So now a node with no target starts no client's request. It refuses with "no leader" after 2 s, and says why in its log and on `/readyz`. Requests for the cluster's own records go on, so `recover` works.
The one exception is a node that is the only voter for every key, since no other can then acknowledge a write (`TestTheOnlyVoterOfTwoNodesDoesNotStallWhileTheOtherIsDown`).
`Status`, `MemberList` and `Alarm` must answer in any case, so there the header goes by the wall clock. `TestWhatANodeAnswersAloneInALongCutIsOfThePresent` and
`TestNoAnswerOfANodeWhoseClockIsUncheckedIsBehind` failed before. `operating.TestANodeWhoseClockIsUncheckedSaysSoUntilItIsRecovered` has the wait and its end on real processes.

That let a wall clock keep its node from serving. A step in a pause of over 50 ms drops the target, and the search for another began afresh at each one. So a saturated node whose wall clock had stopped, or ran 10% fast,
never had a target, and refused every request. A step in a pause of up to a second now leaves that search to go on (`TestABusyNodeWhoseWallClockHasStoppedServes`). Each request to such a node still waits for a heartbeat's answer.

A node that heard the others, but was not heard by them, never dropped its target: it took each repetition of an old answer for a new check. An answer that is over a second old is
now none (`TestAnOscillatorThatDriftsInAOneWayCutMovesNothing`).

At first a node that booted into a lead made up its own from the reading that it had heard. With a wall clock 0.2 s slow, each restart moved everybody 50 ms further ahead. It now takes a peer's
first (`TestASlowClockThatRestartsDoesNotLengthenALead`).

**Tests.** Each of these failed before: `TestASteppedClockStaysOutvotedBehindAQueue`, `TestASmallStepDuringALongPauseMovesNothing` and its like for a short one,
`TestAClockThatDriftsWhileItsSiteIsCutOffMovesNothing` and its like for an oscillator, `TestAClusterTimeThatIsAheadKeepsItsNodesTogether`, and on real processes
`TestARestoreFromAClusterThatWasAheadKeepsHeadersInOrder`; and `TestAnOscillatorThatDriftsInAShortCutMovesNothing`.
`TestANodeThatReturnsAheadKeepsRevisionsInOrder` fails if commit wait goes by the reading. `TestANodeThatReturnsWithoutATargetReadsAtThePresent` fails without the holding of requests.
The script `good_clocks` used to expect a lone node to follow its wall clock for a minute. It now expects that for 18 s, and the right time again after the next vote.

**Cost.** Requests to a node that returns after 20 s wait for its heartbeats to be answered. In a single site, a node that no other has answered for 20 s, or since it booted, refuses even the keys of which it
is the only voter, unless that is all of them, until another is back or `recover` has given them up.
From 1 s out of touch, until 0.5 s after its return (4 s at most), a node's answers wait for up to 0.1 s more. A minority's revisions and ages run 6% slow. A heartbeat has one more field while
the cluster is ahead. An older node ignores it, and is a trip behind as before.

**What failed.** These were dropped on paper.

- *Not hearing a reading that is too far ahead.* Its node would stay ahead, for 16 times as long, and stamp and answer there. Only the node itself knows to wait.
- *Adding the trip to each reading that is heard,* or sharing any lead. Two wall clocks that disagree by more than a trip then push each other ahead without limit.

**The limit.** A machine whose two clocks gain over 0.5% together in a short cut, or over 0.1% in one of a second, can still move the others by what they gain beyond a trip. NTP slews by 0.05% at most.
Allowing for more would lengthen the commit wait in proportion. [failures.md](../docs/failures.md#a-wall-clock-is-wrong) lists the other ways to exceed ε.
