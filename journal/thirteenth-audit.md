# The thirteenth audit

**Summary.** A model that had written none of the code checked a record of clients' requests at 442e9e60 against 191 promises, drawn from the manual. It found 107 kept and 33 broken, and did not test 51.
No get, put or transaction gave a wrong answer. Most breaches were bugs that were known by then, and ten were new, mostly in leases. [The table of bugs](bugs.md#since-74f1ac49) says which have been fixed since.

The faults were kills, pauses, cuts, reboots, and wiped or old disks. Most scenarios shared five cores, so they say little about limits of time.
It left out the full scale, wrong clocks, thin links, packet loss, S3 and upgrades from older formats.

Five more models each tested one part, for half an hour to an hour:

| part | at | new bugs |
| --- | --- | --- |
| the changes since 74f1ac49, and a rolling upgrade under load, which lost nothing | 442e9e60 | 6 |
| operators' tools | 442e9e60 | 6 |
| the fixes to backups and restores | before a1a288a6 | 9 |
| the fixes to locks, leases and large answers | a1a288a6 | 9 |
| the fixes to recovery and read leases | before a1a288a6 | 4 |
