# An old disk that skipped a split, and restarted, voted too early

**Fixed.** Every boot now doubts every key, and not only those that its disk has.

## How it showed

In the simulation. A node comes back with a disk from before a split, and catches up with the left half by snapshot. It restarts once more,
votes in the right half as if it had never had it, and elects a leader that lacks a write which it had itself acknowledged. One old disk was enough.

So did a copy from before the node's first replica, or its first boot, if no peer could tell it from the disk that it replaced.

## The cause

A node checks the groups that it lacks until it has [accounted for](review-of-restarts.md) the keys that it had at boot. The second boot no longer had the
right half's keys, and the early copies had none.

## The fix

`rollback.Boot` starts from all keys. A first boot is no exception, since a copy that was taken before it looks the same. The node looks up
the groups that it does not hold, and checks each new replica and each vote until it has every group that names it.

## What failed on the way

The first version looked up a missing key at every tick. The router makes one search in a tick, so while one group was wholly down, restarted nodes
could not find the healthy ones: 9 of 33 refused requests. A search for the same key is now repeated every 200 ms.

The change moved the timing of `TestALeaderNeedsACeilingFromTheVotersInItsTail`, and it failed. It did so in 3 of 30 other worlds without the change. A
leader that has been deposed unawares finds its followers far behind, and tells them to send their requests to it. They obeyed, though they knew a later
term, and those requests timed out. Such a notice is now ignored, and all 30 pass.

## The tests

`TestAnOldDiskThatSkipsASplitAndRestartsElectsNobodyWhoLacksAWrite`, `TestAnOldDiskThatHasNoTraceOfAGroupElectsNobodyWhoLacksAWrite` and, for the searches,
`TestAGroupThatCannotBeFoundKeepsNoRestartedNodeFromTheOthers`. In the seeds, half of the old disks that nobody notices now restart a second time.

## What it cost

A node looks up every group once after a boot, up to 256 in an answer. That was not measured in a large cluster. A replica that arrives before it has done so
takes a round trip longer to count. While some group cannot be found, the node votes in groups that it lacks only as a restarted voter would.

## A stale answer

The answers to those searches come from other nodes' directories. One from before the node joined a group says that it is no part of it. An old disk with no
trace of the group believed that, voted unchecked, and a committed entry was overwritten: `TestAStaleDirectoryLetsNoOldDiskElectOneWhoLacksAWrite`.

But a node is a learner before it is a voter. So it now votes unchecked in a group that it lacks only if this boot has had the group's first key, in a
replica that had passed its check. The same goes for a snapshot in which it is already a voter. A request for a vote carries that key, in a new field.

## A stale snapshot

A node that had been misled like that still did not check a snapshot in which it was only a learner. A leader that had been deposed unawares sent it one from
before its own promotion. It then voted with that log, and a committed entry was overwritten: `TestASnapshotFromBeforeItsPromotionLetsNoOldDiskElectOneWhoLacksAWrite`.

Now every snapshot of keys that this boot has never had is checked. So a new replica takes a round trip to half of the voters before it acknowledges anything.
Only a process that was itself given its ID is spared that, as it can have had no earlier boot. Without that exception, two tests of thin links that depend on timing
(`TestAThinHubDoesNotCollapse` and `TestAFarLeaderLeavesBeforeAnythingFails`) passed on some versions of the code and failed on another.

So those tests do not cover a node that has restarted, as most will have. With the exception taken out, operations failed on 9 of 24 seeds of the second test's workload, and with it
on 5. That is [the open bug of thin sites](bug-thin-site.md), and too few seeds to show whether the check makes it worse. A restarted node 250 ms away replaces a voter that is down
in 1.2 to 1.3 s, where a new one takes 0.9.
