# An empty directory excused a voter, and one old disk then lost writes

**Fixed.** A voter with an empty disk is now excused from the others' rollback checks only if one more old disk could do no harm. The price is a wait for an operator, which is still open.

## How it showed

Virginia and Ohio acknowledge a write while Sydney is down. The power fails, Ohio's disk is put back, and Virginia boots before its
volume is mounted. Ohio and Sydney served the old value, and went on doing so once the real volume was there.

The empty machine did not even have to be a voter. One that had been drained, removed and wiped excused itself in the plan that an old disk
remembered, so a single old disk among the present voters lost the write.

## The cause

A [restarted voter](old-disks.md) waits for every other voter's report. It called the address of one that was silent, and took "I have no
disk" for a report. But an unmounted disk looks like a wiped one, and an old disk like a good one, so that silent voter may be the only witness.

## The fix

`rollback.Check` tells two things apart. A disk is *lost* if its machine has that very ID's files and they have been found old. Nobody waits for it.
It is only *missing* if the machine is empty. Missing voters are excused only while they, the lost ones and the replica that is checking are no majority of
the voters, incoming or outgoing. Every majority then has a voter that reports. That excuses one of four or five, and none of three.

The message of the wait ends with the command that gives the disk up. The waiting nodes pass it to the empty one, whose log and `/readyz` used to
advise `shapeshift init`. They do so only [once the wait has lasted](bug-needless-recovery-advice.md).

## The tests

`TestAnOldDiskBesideAnUnmountedOneLosesNoWrite` and `TestOneOldDiskLosesNoWriteAfterAnotherVoterWasRetired` run real processes.
The simulation has `TestAnOldDiskBesideAnEmptyOneLosesNoWrite`. Its seeds used to start no wrong mount while an old disk was about, and now aim one at that
disk's witnesses. With the old rule 20 of 495 fail. In `spec/restart.pml` the rule is `excuse_a_minority`.

These asserted the old behaviour. Each now checks the wait as well, gives the disk up, and goes on to the same end:

| was | is |
| --- | --- |
| `TestAPowerCutThatCostsOneDiskNeedsNoOperator` | `TestAPowerCutThatCostsOneDiskNeedsOneCommand`, and `TestAPowerCutThatCostsOneOfFiveVotersItsDiskNeedsNoOperator` |
| `TestAFounderWithAnEmptyDiskFoundsNoSecondCluster` | the same, with `recover` |
| `TestNobodyWaitsForAnEmptyDisk` | `TestAnEmptyDiskIsExcusedOnlyIfAnOldOneCouldDoNoHarm` |
| `TestAVoterThatSkippedASplitVotesBesideAnEmptyDisk` | `TestAVoterThatSkippedASplitVotesOnceAnEmptyDiskIsGivenUp` |
| the fault `power-cut-empty` | runs `recover` if the empty node asks for it, and excuses no write |

## What it cost

Availability. If one of three voters loses its disk and another restarts before the first has been replaced, the group is down until
`shapeshift recover --lost NODE`. That rebuilds nothing. A wiped node among running peers still rejoins by itself.

No power cut is needed. In a run on five sites, one wipe overlapped plain restarts of two other nodes, and 9 of 46 groups stayed down for the four minutes that remained.
The voter that never stopped is no help, since it may not have been in the majority that took the last write.
`TestAGroupServesUnaidedWhenOneVoterIsWipedAndAnotherRestarts` is expected to fail.

The call that asks a machine about a disk has a new format. Between versions it fails, which excuses nobody.

## Why a leader that never stopped cannot vouch

It is tempting to end that wait if the third voter has led throughout, in a term that the restarted voter's does not exceed. That loses a write:

1. A leads in term 1, and is cut off. Nothing deposes it meanwhile.
2. B votes for C in term 2, and those two commit a write.
3. C comes back with its volume unmounted. B comes back with a copy of its disk from term 1, and the cut heals.
4. A has led throughout, and has heard of no later term. It vouches for B, and they commit over the write.

A and B know exactly what they would if B and C had only been switched off. Being the leader proves nothing about a time in which both others were silent, and in this wait there always is one: B's restart.
With that rule added to `spec/restart.pml`, and `NODES=3 TERMS=2 OLD=1 IMAGES=1 ANY=1 MISSING=1`, Spin finds such a run in ten steps. It is also what taking out the rule `hear_half` allows, which `spec/check` shows to fail.

What would be proof is that B had stopped dealing with C before it restarted, and A knew it. That is what a committed [`Gone`](bug-removed-voter.md) is, and a wiped node among running peers has it logged
within a few seconds. It is not logged while any other group is down, since the takeover waits for them all. To log it group by group would narrow the wait, and has not been tried.

## What was not done

A disk that is found old still excuses its voter, so that a power cut with one restored disk needs no operator. A second old disk among the same three
voters, which nobody notices, can then lose a write. That is a majority of old disks, and no rule covers it. Nor does any cover two old disks among five voters, if a third is empty.

An empty learner is still excused. Learners are asked only so that voters which a recovery gave up cannot serve among themselves, and the operator has
said that those stay off. If they are started all the same, while every surviving replica is unmounted, they do serve.

In [a later audit](fifth-audit.md) a wipe also stopped four groups none of whose listed voters had restarted. They were in [a change of voters](bug-outgoing-voters-unlisted.md) with a node that had.
