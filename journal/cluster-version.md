# Upgrading without stopping

The guards for versions before 14 [have been deleted](oldest-version.md).

**The problem.** The handshake demanded one wire format, and the directory one disk format. So a change of the first stopped all five regions, and one of the second needed a backup and a restore.
Nor did anything enforce `codec`'s rule that a field is not used until every node knows it: eb287c6 opened the files of 376ec710, and then refused writes.

**The choice.** One number covers both formats. A node offers a range, from its directory's floor to its build's latest, and records that in the membership. `shapeshift finalize` records a target;
each member marks its directory and records the new floor; the system group's leader then makes the version active. Features ask `View.Active`.

| option | result |
| --- | --- |
| Activate at once, when every member's record shows the new build | Fails in `spec/upgrade.pml` (`activate_after_floors`). A record can be out of date, as when the old binary is being put back. |
| Two steps, with the floor checked only in the handshake | Fails (`send_checks_floor`). An old build on an old disk keeps a connection from before its peer's floor rose. The check is now one atomic load for each write to a socket. |
| Let an old disk learn the floor from the membership alone | Fails (`listener_takes_floor`): new entries can reach it first, and the old build would then open it. A listener now marks its directory before it takes packets from a higher floor. |
| The node that is asked calls each member to raise its floor | Not built. The records need no new call, and finalizing goes on if that node dies. |
| Finalize automatically | Not built. The way back would close as the last node restarted, before anybody had watched the new release. |
| Separate numbers for wire and disk | Not built. A log entry is both sent and stored, so most changes would raise both. |

**A node that is down** makes `finalize` refuse, since that is the last moment at which nothing has changed. Safety does not rest on that check. One that fails later holds up only the activation.
**A node that joins** is admitted on the condition that the version's record is unchanged, and makes its directory at the target.

**From 376ec710.** That release refuses any other wire format, so every node must stop. The first thought was to mark the directory at the start. An operator who upgraded one node would then have had a node that could
neither talk to its cluster nor go back. It now shakes hands with the members first, and waits while any answers with format 9. It cannot see an old node that is cut off from it, and then marks its directory.

**What it costs.** No request waits for it. A node writes its record when its release or floor changes, so an upgrade of 100 nodes is about 200 small transactions, each spreading a membership.

**What is left.** A disk that was set back during the finalizing itself could take new entries before it was marked again. That has been [fixed](bug-old-disk-during-finalize.md).
The simulation runs neither the registry nor the transport, so it is their own tests that catch the three planted bugs, `version-*`.

**The tests** are in `test/upgrade`. The store of 376ec710 is 384 KB, and was killed with 60 transactions in flight; this build commits 12 and aborts 48, each whole. Its nodes advertise names, since
a membership with ports in it would have them dial whatever has those ports later. The rolling test has ten nodes, and takes about 80 s on four cores. Its second build is this tree with a version that changes
each write's log entry, in a way that the first cannot decode.
