# A review of restarts, policies and founding

**Summary.** A model that had written none of it read [the check for restored disks](old-disks.md), the rule for
changing voters and [the founding of a cluster](founding.md), and wrote a test for each suspicion. Five were real. Two
lost an acknowledged write after one disk was restored from an old copy, and three left a cluster waiting for ever with
every machine up. All are fixed; there was no deciding number. The simulation had found none of them. Both lost writes
need a crash within one window of 100 ms, and the simulation runs neither `init` nor the group that stores the
membership.

## A request ID was used twice

A boot numbered its requests under its first session, which is the disk's count of syncs. A node boots and makes a write, the power
fails, and its disk is put back to before that boot. The next boot has the same count, so its first write has the same ID. The group
took it for a repeat, and **acknowledged it without applying it**. The check of each replica's log has nothing to say about that.

The ID's incarnation is now the session, followed by 20 bits of the time. That adds about three bytes to a request. Random bits
would have come out lower half of the time, and groups refuse a lower incarnation until the node restarts. The time does so only if
the clock has gone back, or the bits have wrapped, which they do every three days. Test: `TestAnOldDiskReusesNoRequestID`.

## An old disk skipped a split, and voted in the other half

A node votes, as an empty log would, in a group that it has never had. It did so once all its replicas had passed their checks,
because a group that it had forgotten would be born again from one of those. But a snapshot skips the split. The node then **elected
a leader that lacked a write which it had itself acknowledged**. The first script for this passed, since the candidate had restarted
too, and its own check held it back.

Now the disk is trusted only when every key that it had at boot is in a replica that has passed, or in a group that the node is no
part of. Until then, a vote in a missing group follows a rollback check of its own (`replica/absent.go`). That also replaces the
exception for replicas that were merged away. Test: `TestAnOldDiskThatSkipsASplitElectsNobodyWhoLacksAWrite`.

`TestAVoterThatSkippedASplitStillVotes` now cuts its third node off, where it used to restart it. A restarted node that skips a split
cannot tell that story from this one, so it waits for the voter that is away, as any restarted voter does.

What is left: the keys in doubt are kept in memory, so a second restart, between the snapshot and the other half's arrival, forgets them.
And a group whose only trace on the node, from its first snapshot on, fell within the forgotten 100 ms is not in doubt at all.
Both have since been reproduced, and [fixed](bug-skipped-split.md).

## Such a vote waited for an empty disk

The same vote needed the word of every peer, and one that had lost its disk never gave it. The group stayed down, so that node could
not take over its name either. The new check excuses an empty disk, as a replica's does. Our first fix excused it from probation as
well. That helped no cluster that could serve anyway, and weakened the recovery of leases, so it went again.
Test: `TestAVoterThatSkippedASplitVotesBesideAnEmptyDisk`.

## The `--join` nodes asked each other for ever

Five real nodes all named the first two in `--join`, and those two lost their disks. Each told the other to run `init`, while the three
members called them ten times a second. A node now follows such a call once every `--join` address has answered that it has no cluster.
`init` always listens for 1.2 s after a boot, and no longer only when `--join` names nobody else.
Test: `TestNodesThatNameOnlyEachOtherFindTheirCluster`.

## `--survive node` in two sites, of two nodes and one

The policy was accepted, and the users' groups got three voters. But the system group has one in each of two sites, and no node serves
without a majority of the sites. After a power cut in which the lone node lost its disk, the cluster never served again. The policy is
now refused there. A cluster that grows from one site still passes through that shape when its second site has one node.
