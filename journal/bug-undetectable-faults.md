# Faults that no node can see

**Open.** A model that listed the known bugs objected that these wrong answers had only been moved out of the fault model. This entry says which cannot be fixed, and why.
Each argument gives two runs that look the same to every node. The store must serve in the first, so it serves in the second.

## Old disks on a majority

One of three voters is cut off, and the other two lose power. In the first run they then start again. In the second their disks are copied at that moment, and they start, acknowledge a write, and get the copies back.
Every disk and every memory is then the same in both runs. Only the client knows of the write. Memory that is rolled back with its disk is the same case, with no restart to set off a check.

The evidence would have to be outside that majority. Writes could wait for every voter, but then no failure is survived. Each sync could raise a counter in hardware that cannot be set back, which most machines lack.

Two old disks beside an empty one, of five, are such a majority too. They look like a power cut that cost one disk. The group could wait for an operator in both, but it is promised to recover from the second by itself.

`sim.TestOldDisksOnAMajorityLoseNoWrite` is marked.

**One case is a choice.** A system group of 9 or 15 voters [does without a silent one](membership-lease.md#one-silent-voter-of-fifteen), and meanwhile tolerates one old disk fewer. The alternative stops every key after a power cut beside one dead node.

## A frozen machine

[A reader that is frozen with both its clocks](bug-frozen-reader.md#what-no-lease-can-do) has the argument, and the marked test. It holds for pledges too.

The membership lease misses a wall clock's step back that is followed by a freeze. That looks like a clock which flaps. Ending the lease in both was tried, and [such a node then answered nobody](membership-lease.md#wrong-guesses).

## Silent damage

If bad memory or a bug changes a value before its checksum is made, the replica holds what it would hold had a client written that value. A replica that answers alone must then give it.
Only comparing every answer with another replica's rules that out, and local reads would then be gone.

This entry first took that to cover all damage, which was wrong. [A checksum now goes with each row](row-checksums.md) from the node that takes the write, so only damage before then is of this kind.
What those checksums do not cover could be found sooner, and none of this has been tried:

- Comparisons could cover locked keys and caches, as they now do [old versions](bug-unchecked-old-versions.md). The danger is a false alarm, which stops a sound replica or its group.
  After a crash a store can be ahead of its state.
- `recover` could be told which side of [a dispute](bug-disputes.md) to keep.
