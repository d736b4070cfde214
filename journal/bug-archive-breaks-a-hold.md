# The log that was kept for an absent node broke a hold

**Fixed.** Found by a model testing the operator's tools.

**How it showed.** Three nodes had disks of 2,000 MiB, and a hold kept 6 MB. One node was stopped while 450 MB of other keys were put. The hold was broken for good, though the data filled 38% of the disks.

**Cause.** Two rules met. [The archive](log-archive.md) could take half of the room above the reserve, and costly holds are given up once that room is less than the reserve.

**Fix.** While there is any hold, the archive takes only half of the room above that second mark. A snapshot can replace the archive, and nothing can replace a hold's history.

**Test.** `TestASnapshotStandsInForAnArchive`, in the case "whose disk would be tight for a hold".

**Cost.** On a disk that is that full, a returning node is sent a snapshot.
