# An overloaded cluster served almost no client with a short timeout

**Mostly fixed where the loops are the limit, and open where the disks are.** Found by a model reading the admission queue, and shown in the simulation.

**How it showed.** Five nodes that carry about 1,500 puts a second were offered 4,000, by clients that wait for 1 s. After 4 s none was served, and none was refused.

**The cause.** A request could wait in its line for 1 to 4 s, whatever its deadline. The line is served in order, so it started only requests whose clients were about to leave.

**The fix.** While the window is pressed, a waiting request is refused once it has less left than twice the window's target (`FairQueue.Limit`). It may always wait for an eighth of its time.
The deadline is the call's `grpc-timeout`, or the node's own 8 s if that is sooner.

| 3,500 offered, with a timeout of 1.5 s | served a second | timed out, in 8 s |
| --- | --- | --- |
| before | 310 | 13,741 |
| after | 1,477 | 943 |

With 4,000 and 1 s, between 670 and 1,220 a second were served.

**What is left.** The windows do not follow deadlines. Under overload an admitted request takes about 0.7 s, or 2 s and more if it [waits for disks](bug-slow-disk-collapse.md), and a client that allows less times out. Giving each request a target of a third of its timeout is the next thing to try.

**Tests.** `sim.TestClientsWithShortTimeoutsAreServedInAnOverload` fails without the fix. `sim.TestClientsWithShortTimeoutsAreServedWhileTheDisksAreOverloaded` is marked as expected to fail.
So is `TestClientsWithShortTimeoutsAreServedOnOtherSeeds`: the first test [passes narrowly](suite-failures.md), and on other seeds too many puts time out as the load falls. That was not traced.
