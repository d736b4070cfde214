# One lease's trouble ended the other renewals of its stream

**Fixed.** etcd's client renews all its leases on one stream. In etcd they fail together, but here each has its own groups.

**Who found it.** Models reading the code, for the first three. A model testing the clean stop saw the last fail `KeepAliveOnce` in rolling restarts.

| cause | fix |
| --- | --- |
| Under Auth, the keys were checked on the stream's only goroutine, by reads that overload could refuse. | Each group of the index is checked apart. Up to 32 checks at once skip admission. |
| A renewal that failed at once, as on a full disk, ended the stream before the others were answered. | They have a second to be answered. |
| A group that was down ended the stream with `no leader`, on which the client gives up every lease that requires a leader. | That is said only if the whole node is not serving. |
| A clean stop ended every stream at once. | A stream first answers what it has taken. A new one still takes its first request. |

**Cost.** A failed renewal may be reported a second later. Leaving it unanswered would keep the stream open, but `KeepAliveOnce` would then hang.

**Tests.** `etcdapi.TestOneFailingGroupStopsNoOtherRenewalsOfAStream` and `TestAStopAnswersTheRenewalOfANewStream`.
