# A leader that was paused for 0.3 s stalled its keys for 3 s

**Fixed.** Groups stayed without a leader for 2 s after their leader woke, just as it was being replaced.

**How it showed.** On real processes, in 5 of 30 pauses of 0.28 to 0.36 s: uncontended keys took up to 3.05 s, and contended ones 3.5. Longer pauses and kills never did it.

**Causes.**
1. A replica took every term that began while it followed a leader for a leader transfer, and gave the candidate up to 2 s. The woken leader's appends made the voters follow it again and refuse
   the candidate, so those who could win were the ones who waited.
2. The woken leader has the longest log, and stood at once. Those who had just voted for its successor gave it pre-votes, so it deposed the winner, and was then refused their votes.

**Fix.** A replica that has not voted does not take the term for a transfer, and stands after half a round. One that has just voted answers no other's pre-vote for a round trip. Only timing changes.
All three parts are needed: the first alone left 54 of 390 cases over 1.4 s, and the first two one of 1,920 over 2 s.

**Tests.** In `lab/sim`: `TestALeaderDoesNotWaitLongForATargetThatItHasRefused`, `TestALeaderThatWakesDoesNotDeposeItsSuccessor`, and two sweeps over the length of the pause,
`TestALeaderWakesAsItIsBeingReplaced` and `TestANodeWakesInALeaderTransfer`. One expected line of `election/testdata/campaign` changed with the rule.

**Cost.** After a split vote a better candidate can wait a round trip more for its pre-votes. If the winner crashes as its votes arrive, the woken leader no longer takes over at once: over 60 simulated
runs with five voters, that pair of faults took 1.07 s on average and 2.07 s at worst, against 0.96 and 1.79 s before. No format changed.

**What is left.** One hiccup counts as lateness for 10 s or more, so a real transfer whose votes are lost is tried again only after up to 1.35 s.
