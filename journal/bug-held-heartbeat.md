# A heartbeat that had waited out a cut let one wrong clock move the cluster time

**Fixed.** A node that has no target, and has gone unanswered, does without each peer's first answer.

**How it showed.** In 2 of the first 120 seeds of `TestOscillators`. A node's oscillator had gained 29 ms in a cut of 32 s. When the cut ended, the others were moved 27 ms ahead. In the second it had gained
155 ms, and they were moved by 9. No answer was wrong in either, as both had one site. With several, the nodes can then be a trip apart, and a header below a write to other keys.

**The cause.** After 20 s the node had [dropped its target](bug-one-wrong-clock.md), and all that it knew of its peers' clocks. Its connections survived the cut, and delivered the heartbeats that had
waited in them. The peers answered the last, which had waited for up to 0.1 s, so the first bounds were that wide. A wall clock that lay inside them was believed. For one outside, the node aimed at their middle.
The next answers put its target right, but a reading never goes back, and the others had heard it. A node that boots during a cut did the same.

**The fix** is `mayHaveWaited` in `clustertime`. The node measures only from the answer to a later heartbeat than the one that the peer answered first. That was sent once the connection had moved again.

**The test.** `sim.TestAHeartbeatThatWaitedOutACutVouchesForNoClock` failed in 7 of its 16 cases, by up to 19 ms.

**What it cost.** A node that has dropped its target, or had no answer in its first second, holds its clients' requests for one heartbeat more: 0.1 s. No format has changed.

**What is left.** A queue that lasts, on the way to every peer, widens the second bounds too. It counts as part of the trip, within which [a wrong clock is believed](../docs/failures.md#a-wall-clock-is-wrong).
