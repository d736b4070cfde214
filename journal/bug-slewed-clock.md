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
| during the slew | 48 to 80 ms | 46 to 80 ms |
| from 3 s after it | up to 57 ms | up to 0.2 ms |

## What remains

**Cluster times still part during a slew.** A clock that is out by less than a trip is believed, and a step is told apart only if it is over 1 ms at once. Only the order of unrelated keys' revisions rests on that.
`TestClusterTimesAgreeWhileAnOutvotedClockIsSlewedBack` is marked. A node could take any gain on its monotonic clock for a step. That was not built, since the fault model lets the monotonic clock be the one that is 5% out.

A node that is ahead by more than a trip takes the others along. In `TestWallClocksThatAreSlewedHardStopNoRequest` that moved them by 14 ms. With the monotonic clock slewed too, as before, it moved them by 209 ms.
We first expected less than 5 ms, and then that they followed only what the clock gained before it was outvoted. Both were wrong.

**Service goes on.** In 64 scripts, one to three of three clocks were slewed by 0.05% or 10% either way, with and without pledges and stalls. No request failed, or took over 0.6 s.

The unit tests model the kernel's clocks, since a test may not slew or suspend its machine.
