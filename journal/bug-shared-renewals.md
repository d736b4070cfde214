# One lease's trouble ended the other renewals of its stream

**Superseded in part:** the lanes were deleted when [renewals became reads](lease-keepers.md).

**Fixed.** etcd's client renews all its leases on one stream. In etcd they fail together, but here each has its own groups.

**Who found it.** Models reading the code, for the first three. One checking the record of requests then lost 10 of 10 healthy leases to the first.
A model testing the clean stop saw the last fail `KeepAliveOnce` in rolling restarts.

| cause | fix |
| --- | --- |
| Under Auth, the keys were checked on the stream's only goroutine, by reads that overload could refuse. | Batches are checked in the background, and divided if they fail or take half a second. Up to 64 at once skip admission. |
| A renewal that failed at once, as on a full disk, ended the stream before the others were answered. | They have a second to be answered. |
| A group that was down ended the stream with `no leader`, on which the client gives up every lease that requires a leader. | That is said only if the whole node is not serving. |
| A clean stop ended every stream at once. | A stream first answers what it has taken. A new one still takes its first request. |

**What else was tried.** A lane for each group of the index, with no time limit, still lost 7 of 10 leases on real nodes. A read waits 8 s for a locked row before it fails.

**Cost.** A failed renewal may be reported a second later. Leaving it unanswered would keep the stream open, but `KeepAliveOnce` would then hang.

**Tests.** `etcdapi.TestOneFailingGroupStopsNoOtherRenewalsOfAStream`, `TestALockedIndexHoldsUpNoOtherLeaseOfItsGroup` and `TestAStopAnswersTheRenewalOfANewStream`.
