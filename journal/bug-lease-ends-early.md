# Long leases could end early

**Superseded:** the steadied clock was deleted when [renewals became reads](lease-keepers.md). Every lease now has a margin of 5%, so what was left is fixed.

**Fixed in part.** There were two causes.

**A fast clock.** A model reading the design found that the margin for a clock that is 5% fast stopped at a second. So a lease of 300 s could end after 287 s, and its lock have a second holder.
The margin was made 5% of any TTL, so a lease of an hour ended three minutes late.

**An overflow.** A model checking the record of requests saw a lease of the greatest TTL end at once, on nodes whose clocks said that they had been up for four years.
That TTL is 285 of the 292 years that an instant can count. The sums now stop at the last instant, and a TTL that is read from a row is kept within its bounds.

## Then they ended late

We first argued that no fix was possible, since no node can tell a run in which all clocks are right from one in which all are 5% fast. But that is the only such run: any other has a clock that shows the error.

**The fix.** Reapers compare their monotonic clock with the cluster time every second, which sends no message (`ttl/steady.go`). They slow it by 5% unless the cluster time has kept up. A leap counts as not keeping up.
The margin is then at most 0.6 s. A lease of 1,000 s ends within 1.5 s after its TTL, with right clocks, or a fast monotonic clock, or that and leaps of the wall clocks together.

**Considered.** To require the timer's revision to be old enough would be simpler. One leap beside a fast clock would then end a lease early.

**Cost.** Suppose that a reaper's monotonic clock and the wall clocks of most sites all run fast, as on one machine with a bad oscillator and no time service.
A lease then lasts its TTL by those clocks, as on etcd, which is less in real time. A cluster time that runs slow after a step back [is allowed for](bug-lease-late-in-a-lead.md).
When all of a lease's reapers restart, [they take its age from marks](../internal/protocol/ttl/ages.go), which can be a thirty-second too low.

**Tests.** `ttl.TestALongLeaseLastsItsTTLByAFastClock`, `TestALongLeaseEndsWithinSecondsOfItsTTL` and `TestTheLongestLeaseLastsWhateverTheClockReads`.

## What is left

P96 wants a lease to last its TTL in real time, and P244 wants it to end within about a second after that. No design keeps both when a reaper's monotonic clock and most wall clocks run fast together.
Take such a run, and speed up real time until those clocks are right. The other clocks are then slow, within the 5% that is allowed, and messages take a little longer. Every node reads and hears just what it did before.
In the second run P244 ends a lease of 1,000 s by the reading 1,001. In the first, that reading comes after 953 s.

To keep P96 there, every long lease of every healthy cluster would have to end 5% late, as it once did. We keep P244, whose case takes no fault. `ttl.TestALongLeaseLastsItsTTLThoughAllClocksRunFast` is marked as failing.
