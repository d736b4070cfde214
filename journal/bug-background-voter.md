# After a flood behind a thin link, one failure stopped writes until a voter had caught up

**Fixed in part.** A voter that one more failure would make needed is kept within about half a second of its link, also while it is being replaced, and a wait for it is logged.
The allowances and times of grace below have since been replaced: see [link-scheduler](link-scheduler.md). Of what was left, the voter that has just returned and the flood of large values are still open.

**How it showed.** Three sites, one at 15 Mbit/s. After 15 s of writes at 40 Mbit/s and 4 s of quiet, one of the wide sites was killed. Writes to that range failed or
were late for 18 to 20 s, in both of two runs on real processes, and no node logged that it was waiting. No answer was wrong. It needed no thin link, only
[a verdict that there is one](bug-stuck-switch.md).

**The cause.** `needed` in `replica/flow/route.go` asked only whether the present majority can do without a voter in the background. And writes were held back only
for a majority's backlog, so even in the foreground the third voter could fall any distance behind.

**The fix** is `replica/flow/reserve.go`. A voter is *in reserve* if those ahead of it would be no majority after one more failure, or two under `--survive two-sites`.
One that the goal drops is not, provided that the goal has enough voters and the new ones have caught up. Of an even number of voters, one that is spared now gives up its vote (`place/arrange.go`): the rest survive as many failures.

- It leaves the background when it is 0.5 s later than the majority, or is owed more than its lane carries in that time. It returns 5 s after it last was. It may still be relayed.
- If it is owed that much in the foreground too, and its link is what it waits for, new writes are paced. Those over 1 KiB get half of what the lane carries, smaller ones
  a quarter, and the rest pays off the backlog. They are never stopped: that would turn each restart of a thin site into an outage. Nor are they paced for a node
  that is down, or is slow behind a link with no known limit.
- The leader reports `backlog` while it paces, and while a majority needs a voter that is over a second behind.

**The tests.** `sim.TestAFailureDoesNotWaitForAVoterInTheBackground` took 5.3 s for its first write. `sim.TestAFloodLeavesNoVoterInReserveFarBehind` has the controller and a real flood: a write
timed out, and now the first after the crash takes 1.1 s. `flow/testdata/reserve` has the rules. On real processes the first case's longest delay was 0.9, 0.6 and 0.7 s in three runs, and the
leader logged its wait 2 s into the flood. The build before, on the same busy machine, failed requests after 8 s.

**What it cost.** With three voters, a flood runs at the thin link's rate: 524 KB/s of the 2 MB/s offered in that test, on a link of 500. The excess waits, and is refused after 3 s.
The thin site's requests compete with those entries. `backlog` is a new kind of `Blocker`, which builds before wire format 9 cannot read.

**What failed.** At first the fourth of four voters was kept in reserve too. Its entries then took half of its link from its clients, and the far leader of `collapse_test.go` failed requests on 8 seeds of 8.
Without that it failed 4 of 16, as before. In those that were traced, no plan that moved the leader fitted its site's downlink, so it stayed behind its full uplink for up to 1.3 s more.
It now leaves regardless (`escape` in `control/links.go`). Seeds that fail, before and after all this: the far leader, 4 and 1 of 16; the import, 9 and 7 of 48; the thin hub, 3 and 1 of 16.

**What the fix broke.** A connection that carried no entries, to a voter whose heartbeats got through, was taken for a slow link. With no link thin, 1,425 of 2,000 writes were
refused (`sim.TestWritesAreNotPacedForAVoterThatGetsNothing`). Where no limit is known, writes are now paced only while the voter acknowledges entries.

And the return of a voter had writes refused that used only 40% of its link, because of what it had missed (`sim.TestWritesThatFitALinkAreNotPacedWhenItsVoterReturns`).
It now gets four times as long as it was down, up to ten minutes, before it sets the pace. A flood goes unpaced for that long too.

**A move never ended under a flood.** A voter that was being replaced was not kept in reserve. Its successor set the pace, at about 0.75 s behind, which is too far to be promoted. So the voter
got nothing for as long as the flood lasted, and after 20 s of that the first write after the leader's crash took 3.7 s (`sim.TestAVoterThatIsBeingReplacedIsNotLeftFarBehind`). Three changes mend it.

- The voter stays in reserve until it can be replaced. It is not enough to ask whether the goal's new voters have caught up: after 1.5 s the goal leaves a slow one out.
- Once writes are paced for a replica that a change awaits, they are until the change no longer does. The move in that test takes 5.5 s.
- The writes that were held back are then let in only as far as the voter may be behind. All 3 s of them came at once at first, and put the new voter 5 s behind.

So a flood runs at half of the link or less during such a change, and for up to 2 s after it. Both replicas are sent every entry meanwhile.

**A new leader paced writes that fitted.** Only the leader that saw a voter down gave it time to catch up. After a split or a transfer, writes that used 70% of the link were held for 3 s, and
refused (`sim.TestWritesThatFitALinkAreNotPacedByANewLeader`). Each node now remembers a peer's last absence (`liveness.View.LastAbsence`), and every leader counts from that.

At first that time was given even to a voter that had long since caught up, and to a new replica. So for up to ten minutes after an absence, a split or a transfer ended the pacing of a flood,
and no move ended under one. Now a leader gives it only to a replica that it began with, and that 1.5 s later still lacks some of what earlier leaders logged. Writes that fit
may be paced until then, which held them for up to 0.3 s.

**A new leader let in at once all the writes that the old one had held back,** which put the voter 3.7 s behind. For those 1.5 s it now lets them in only as far as a voter behind a link
with a known limit may lag. `sim.TestAnAbsenceThatHasBeenMadeUpForExcusesNoFlood` has both bugs.

**What is left.** A background that carries nothing at all lets the lag reach 1.2 s, since the change of lane takes time too. A failure at that moment held up a write for 0.8 s. The bound is not kept while the voter is down, and a failure before it has caught up again still waits, now with a line in the log
(`sim.TestAFailureDoesNotWaitForAVoterThatHasJustReturned`). It is for each group, with the lane
shared among those that are waiting for it, so a burst over many groups can pass it for a moment. Values that each take 1.5 s or more to cross outrun the link, as those of 1.5 MB do
at 8 Mbit/s, and a write after a failure then times out (`sim.TestAFloodOfLargeValuesLeavesNoVoterInReserveFarBehind`). No write is charged more than 2 s, but lifting that limit changed nothing, and the cause has not been traced.
A leader whose node did not see a voter down, as after its own restart, gives it no time to catch up, and so refuses writes that fit (`sim.TestWritesThatFitALinkAreNotPacedByALeaderThatMissedTheAbsence`).
Those three tests are expected to fail.
A drain behind a thin link had not ended after 100 s of writes that added new keys at four fifths of its rate, though none was refused. The new replica seems to get only what they leave, and falls ever further behind.
`sim.TestADrainBehindAThinLinkEndsWhileInsertsTakeMostOfIt` is expected to fail. It fails at 60% of the link too, and ends within a second at 45%, which suggests that each entry crosses the link once for each of the two replicas.
A stuck connection over a link with a known limit still slows writes: `sim.TestWritesAreNotPacedForAStuckConnectionOverAThinLink` is expected to fail.

**A later look, on paper only.** The two tests that are still marked ask for more than the link can carry. A voter that returns 10 MB behind 1 MB/s cannot have the log 3 s later, and a value that takes 6 s to cross must do so before the next leader commits anything.
No share of the link changes that. It would take a voter that acknowledges entries beyond a gap in its log.
