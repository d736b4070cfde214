# A flood that filled the links ended other clients' leases

**Superseded in part:** the batches of renewals were deleted when [renewals became reads](lease-keepers.md).

**Fixed.**

**Who found it.** A model testing clients.

**How it showed.** Three sites each received 1 MB/s, and 600 workers put values of 20 KB. Renewals took 5 to 18 s, and 60 to 90 of 90 leases of 5 s ended.

**The cause.** Renewals skipped admission at their coordinator and their leader, but no queue between those. They waited behind the flood in five places:

| where | the fix |
| --- | --- |
| the window of a thin link, and a replica's queues | They carry the waiver `kv.SkipsQueues`. So do their reads, and their checks of permissions. |
| before being forwarded, while 2 MiB were queued | The same waiver. |
| the Client lane, which a burst fills before the link is known to be thin | They and their replies go as acknowledgements do, on Control. |
| their group's log, if that also had the flood's keys | With several sites, leases' rows have groups of their own from the first grant on. |
| the Log lane, which one large value holds for seconds | Those groups send up to 32 KiB of entries on Control, while Log has a queue. |

**What else we tried.** Skipping the window alone, as the finder suggested, still lost 60 leases of 90, and all of them with values of 500 KB. With all five, no renewal took 2 s at either size.

**What it cost.** With several sites, a put with a lease always spans two groups. It did already, unless its key was in the last group. Requests have a new field, which earlier releases ignore and no log keeps.
A batch of over 32 KiB, which is some hundreds of renewals, still takes the ordinary lanes. A deep buffer delays every lane alike.

**Test.** `sim.TestAFloodThatFillsTheLinksHoldsUpNoRenewals`, which failed before.
