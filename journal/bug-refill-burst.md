# A refill starts hundreds of moves at once, and a pin waits behind them

**Open.** After a wipe, a drain or a recovery, a change of plan can take over 10 s, and on a small machine requests were late by up to 4.4 s.

**How it shows.** Pins took 10.0 to 11.0 s on real processes with idle cores, so `chaos` fails; no hour of it has passed. `sim.TestAPinIsInForceInTimeDuringARefill`
refills 300 empty groups, and its pin takes 17 s. The late requests ([long-runs.md](long-runs.md)) have no test: they did not recur on twelve cores, and the simulation's
model of a disk does not produce them.

**The cause.** A change of membership evaluates every group at once (`control/planner.go`). Snapshots are limited by count, to 6 for a sender and 3 for a pair, and each takes two
round trips or more. A group that is pinned, or short of voters, has no priority, and about 100 optional moves start meanwhile. By reading, each
install also flushes the memtable (`mvcc/import.go`), which would explain 100 MB/s of writes for tiny groups.

**A fix,** not tried. Let groups that are short of voters, or switching, go first in the sender's `waitlist`. Let snapshots of one chunk share a place. Start no optional move while
anything waits, and at most 16 new replicas for each leader. Share one flush among installs, or accept about 20 a second unless the replica votes.

Two smaller things, by reading: a delegate that is only queueing does not confirm, so after 5 s the leader sends the snapshot itself, over the WAN; and a node that was
lost and has returned is given no replica for up to two minutes, for which one drain waited 88 s.
