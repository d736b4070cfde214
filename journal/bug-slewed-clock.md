# A time service could slew the clock that times leases

Leases and pledges assume that monotonic clocks run within 5% of each other. Nodes read `CLOCK_BOOTTIME`, which Linux slews together with the wall clock.
chrony's default allows 8.3%, and the kernel 10%. So a default setting could give a stale read. A script showed it for a pledge, which was 5.9 ms short.
By the same arithmetic, one of etcd's leases could end early, and a revoked user could be served for a moment after the revocation had returned.

| option | verdict |
| --- | --- |
| Ask operators for `maxslewrate 1000` | The manual did, for one release. A default that is unsafe is not fixed by a note. |
| Widen every margin to 28% | Failovers would wait that much longer for leases, and pledges would gain less. |
| `CLOCK_MONOTONIC_RAW` alone | It stops while the machine is suspended, which stretches a lease. |
| **That, plus the time spent suspended** | Chosen. `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC` are slewed alike, so their difference is exactly that time. |

The two are not read at one moment. Reading `CLOCK_BOOTTIME` first makes each measurement a lower bound, so the greatest so far is kept, and the clock never goes back.
Package `monotonic` does that, for the loop, for gets that skip it, and for etcd's leases.

A second reading found that `recover` still outlasted the membership lease by Go's timers. At 8.3% its 31.9 s are 29.4, and the lease is 30. It now uses `monotonic.Sleep`.
No script got a wrong answer from the short wait, in 43 timings, presumably because the steps around it take up the difference.

**Auth first widened its margin instead,** from 6% to 30%, since each request checks that lease, and Go's own clock needs no system call. Beside a silent node a revocation then waited 3.9 s, and `auth enable` 47 s.
That broke a promise of 3.2 and 38. Now Go's clock is trusted for the first seven eighths of a term, which no slew can stretch to a whole one. Only the rest, and a change's wait, go by `monotonic`.
A lease is renewed long before that, so requests pay nothing. The tests are in `auth/lease_test.go`.

## What it costs

A reading takes two system calls where it took one: 1.0 µs for both, on a busy virtual machine. There is one for each pass of gets, and one for each request that goes through the loop.

## Cluster times stayed apart after a slew

Heartbeats bound a peer's offset by an interval, and a node follows the middle of that. It narrowed each interval by the earlier ones, as if wall clocks drifted by at most 0.1%.
In a faster slew the interval collapsed to one end, so a node that was outvoted was still out by a trip. It then took the true width for a queue, which is no reason to move.

An interval that would be 2 ms narrower than the quickest round trip now shows that a clock has slipped. The newest exchange then stands alone, and the width of the route is measured afresh.
Without that last step, 8.6 ms remained. Pledges still go by the least width that there has been, which errs on the safe side.

`TestClusterTimesAgreeSoonAfterASlew` slews one clock of three at 8.3% for 12 s, with trips of 30 to 60 ms. It failed before in the four of its six cases that end at a wrong time.

| greatest skew | before | now |
| --- | --- | --- |
| during the slew | 48 to 80 ms | 46 to 80 ms, until the next section's fix |
| from 3 s after it | up to 57 ms | up to 0.2 ms |

## Cluster times parted while a wrong clock was put right

That is the slew which chrony's default makes. A node reckons its target from its steady clock, which left out only the steps of over 1 ms. So it followed the slew, and each vote pulled it back a heartbeat late.
Once the clock was within a trip of the others it was believed, though still 60 ms out.

An outvoted wall clock has no claim to be believed over the monotonic one. So the steady clock now leaves out whatever that gains at over 0.05%, and the node follows the majority until a second after the slew.
Each second it keeps, of three rates, the one that the majority's time has borne out: the wall clock's, the last, and the monotonic clock's own. So a node that boots in a slew finds the true rate, and none keeps a false one.
Nothing changes for a wall clock that is followed.

| tried | result |
| --- | --- |
| Take the monotonic clock as it is until its rate is measured. | One that is 2.4% out failed three tests with no slew in them. |
| Prefer the wall clock's rate by 0.1%, and forget after a slew that the clock had stepped. | A slew of 0.25% left 9.3 ms. |
| Take the monotonic clock's own rate whenever it is nearest. | A target that settled after a boot looked like a slew, and left 7.1 ms. It must now be four times nearer. |

The greatest skew in a slew of 8.3% fell from 46 to 80 ms to under 2. `TestClusterTimesAgreeWhileAnOutvotedClockIsSlewedBack`, `TestAnOutvotedClockIsSlewedBackAmidTroubles` and `TestANodeThatBootsDuringASlewAgreesWithTheOthers` failed before.
The cost is a few multiplications in each iteration of an outvoted node's loop.

## What remains

**Cluster times still part while a good clock is slewed away,** since one that is out by less than a trip is believed. Only the order of unrelated keys' revisions rests on that.
`TestClusterTimesAgreeWhileAGoodClockIsSlewedAway` is marked. Until a heartbeat has been answered, a node cannot tell which of its clocks has changed its rate, and by then 8.3% has made over 5 ms.
For the same reason a node that boots in such a slew, or returns from a long cut, is out by up to 25 ms for some 3 s.

A node that is ahead by more than a trip takes the others along. In `TestWallClocksThatAreSlewedHardStopNoRequest` that moved them by 14 ms. With the monotonic clock slewed too, as before, it moved them by 209 ms.
We first expected less than 5 ms, and then that they followed only what the clock gained before it was outvoted. Both were wrong.

**Service goes on.** In 64 scripts, one to three of three clocks were slewed by 0.05% or 10% either way, with and without pledges and stalls. No request failed, or took over 0.6 s.

The unit tests model the kernel's clocks, since a test may not slew or suspend its machine.
