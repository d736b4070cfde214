# A get off the loop could put its node's cluster time ahead

**Fixed.** An iteration that adopts a get's reading now also takes the instant at which that get read the clocks.

**How it showed.** In an audit of ten real nodes on busy cores, one get of about 300,000 had a header 19 ms ahead of the wall clock when it was answered. Three later reads
through other nodes had headers 7 to 15 ms lower, where 5 is promised. No value was wrong. The first guess was a stamp or closing that a new leader had inherited, since
the node had just won a transfer. That was of another group, and no header is given out before the node's own clock has reached it. So the clock itself was ahead.

**The cause.** The loop adopts the highest reading that any [get off the loop](permits.md) has taken, so that a node's headers never fall. It read the clocks at T, and was descheduled
for d. A get took the reading of T + d, and the loop adopted that as the reading of T. From then on d was counted twice, and running slow took 16 d to lose it.
Gets go on for 50 ms without an iteration, which bounds one such gain. The same happened in mid-iteration whenever a packet moved the clock on, by however little.

A node that is ahead also cuts its commit waits short. So layer C could break with perfect wall clocks: in the simulation, reads had headers below acknowledged writes to other keys.
The audit's record has no case of that. Nor does it show the pause itself, so that this was its cause is inferred.

| option | verdict |
|---|---|
| Adopt nothing | A node's headers could fall between the two paths. |
| Take the time since T off the get's reading | Readings do not run at quite the monotonic clock's pace, so the result could be below an earlier get's. |
| Fetch the highest reading before the clocks are read | Exact, but every caller of `Advance` would have one more order to keep. |
| **Begin the iteration at the get's instant, if that is later** | Exact. It is as if the loop had read the clocks then, which is still after its inputs were collected. |

Only the last was built. In mid-iteration the loop now shares its reading and adopts none, since any later get is concurrent with the iteration's requests.

**The cost.** A batch of gets makes one comparison and two stores, under a lock that it already held. An iteration takes that lock once more. We did not time these.

**Why the seeds missed it.** The simulation read the clocks, called `Advance` and fed the inputs in one event, and paused a loop only after that. So no get could come between them.
Its checker also held a header only to the versions that earlier answers had shown, and not to within ε of their headers.

**The tests.** `TestAGetDuringAnIterationDoesNotPutTheClockAhead` has both ways in. `TestStalls` is seeds with such pauses, and with the check on headers.
Before the fix 13 of its first 20 failed, and 6 even without that check. The planted bug is `permit-puts-clock-ahead`. The other kinds of seed do not have the check yet.

Seed 97 of `TestStalls` first failed after the fix too. Its wall clocks are 39 ms apart and the read began 26 ms behind, which `skew.go` excuses. But that went by the node's highest
reading, which a get had raised during the pause, and not by the loop's, at which the read began. It now goes by the loop's after these pauses, and is otherwise unchanged.

The check on headers has since been given to every seed and script that checks its answers, and not only to `TestStalls`.
