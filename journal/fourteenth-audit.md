# The fourteenth audit

**Summary.** A model that had written none of the code checked a record of clients' requests at 87ac63d7 against the 191 promises of [the thirteenth](thirteenth-audit.md). It found 157 kept and 11 broken, and did not test 23. Many that it calls kept were checked in part.
No get, put, transaction, range or watch gave a wrong answer. The worst new bug was that [a restore gave a held lock to its waiters](bug-restore-loses-order.md).
It also saw five of 30 groups, each written every 2 to 3 s, [switch about a minute after their neighbours](bug-late-neighbours.md).

It had four cores, and counted a limit of time as kept if it held when they were not starved. It left out the full scale, thin links, packet loss, S3 and upgrades from older formats.

Five more models each tested one part, for half an hour to an hour:

| part | at | new bugs |
| --- | --- | --- |
| disks, power cuts and clocks | 87ac63d7 | 5 |
| Auth, locks and proxies; it could not install clients in Python or Java | 87ac63d7 | 1 |
| the fix to warm restarts, and rolling upgrades | after c73cc0e9 | 1 |
| the fixes to leases, locks and Auth | after 052615fd | 5, of which one fix had caused 4 |
| the fixes to restores, policies and certificates | after 2c58541d | 3 |

[The table of bugs](bugs.md#since-74f1ac49) says which have been fixed. The fixes for the last two's finds, and those to admission, have had no tester.
