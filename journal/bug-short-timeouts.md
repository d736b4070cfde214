# An overloaded cluster served almost no client with a short timeout

**Fixed.** What this entry calls left was mended by [going by queueing delay](queueing-delay.md#overload), and its tests have lost their marks. Found by a model reading the admission queue, and shown in the simulation.

**How it showed.** Five nodes that carry about 1,500 puts a second were offered 4,000, by clients that wait for 1 s. After 4 s none was served, and none was refused.

**The cause.** A request could wait in its line for 1 to 4 s, whatever its deadline. The line is served in order, so it started only requests whose clients were about to leave.

**The fix.** While the window is pressed, a waiting request is refused once it has less left than twice the window's target (`FairQueue.Limit`). It may always wait for an eighth of its time.
The deadline is the call's `grpc-timeout`, or the node's own 8 s if that is sooner.

| 3,500 offered, with a timeout of 1.5 s | served a second | timed out, in 8 s |
| --- | --- | --- |
| before | 310 | 13,741 |
| after | 1,477 | 943 |

With 4,000 and 1 s, between 670 and 1,220 a second were served.

**A line that stands.** That limit left a request 0.85 s to run, and the line always stood at it, so a tenth of those admitted timed out. Seed 1 passed by luck, and failed once rows had checksums.
The queue already cut the wait in a long line that had stood for half of the node's own timeout. That rule now goes by each client's timeout too (`FairQueue.stands`), so such a request waits for an eighth of its time.

| 3,500 offered, seeds 1 to 8 | served a second | mean, ms | timed out, in 8 s | timed out as the load falls (limit 100) | seeds that pass |
| --- | --- | --- | --- | --- | --- |
| before | 1,415 to 1,546 | 1,150 to 1,190 | 173 to 1,314 | 34 to 413 | 4 |
| after | 1,506 to 1,602 | 920 to 1,010 | 29 to 560 | 0 to 105 | 7 |

Seeds 9 to 16 all pass. We guessed that the rest came of the window's not being pressed for moments, but to remember that for each line changed no figure at all.

**What is left.** The windows do not follow deadlines. Under overload an admitted request takes about 0.7 s, or 2 s and more if it [waits for disks](bug-slow-disk-collapse.md), and a client that allows less times out. Giving each request a target of a third of its timeout is the next thing to try.

**Tests.** `sim.TestClientsWithShortTimeoutsAreServedInAnOverload` fails without the fix. `sim.TestClientsWithShortTimeoutsAreServedWhileTheDisksAreOverloaded` is marked as expected to fail.
So is `TestClientsWithShortTimeoutsAreServedOnOtherSeeds`: on seed 8, a few too many puts time out as the load falls.
