# A process that restarts needs only a majority

**Summary.** Every restart used to be treated as [a return from an old disk](old-disks.md), so one restart beside a dead voter needed an operator. A *restart token* in tmpfs now names the log's last sync.
A boot whose log matches it is *warm*, and each of its replicas resumes on reports from a majority of its voters. A copy of the disk on another machine is told apart by *lineages*, which those voters remember.
A reboot is checked as before.

## The problem

In 13 of 21 pairs of ordinary faults, each of which left a majority running with its disks, the store stayed down until somebody ran `recover`. etcd served within 3 s. [The membership lease](membership-lease.md) cured
the partitions and pauses. What remained was a crash or a clean restart beside a dead or wiped node, and a kill of all. [An earlier fix](bug-restart-outage.md) for clean stops could lose writes, and was undone.

A machine's memory outlives a process, and no image of a disk has it. So a token there proves that a disk is the last that ran *on this machine*. It cannot prove that a copy has not run on another since.

## Options

Only the last was built. The first four failed in models or in the simulation, during the design.

| option | result |
| --- | --- |
| The token excuses every replica. | An old disk restarts twice, and is trusted. So each replica's log records that it has counted, and in which lineage. |
| The token, and no lineage. | A node moves, its first machine starts again, and a term has two leaders. |
| A peer ignores a warm boot of any lineage but the last that it reported to. | A voter that was promoted after the move has never heard of it. |
| Neighbours vouch for a node's count of syncs. | A site that is restored whole vouches for itself. |
| A cold boot commits its lineage in the system group, whose own replicas resume by a majority. | A move waits 32 s. So would every reboot, unless hardware had an ID that no disk has. It needs two mechanisms. |
| **Every group resumes by a majority.** | It is one more way for the existing check to have heard enough. It needs no new message, no commit and no timer. |

Three more designs would also have covered some reboots beside a dead voter. None was built.

| option | result |
| --- | --- |
| A voter that is silent for 20 s becomes a learner, down to two voters. | Imitated in the simulation. Later power cuts were served. But if a second voter died just as the first returned, the group stopped, where it now serves. |
| Each log batch also goes to a *twin* in the same site, which reports for its voter if that dies. | In a model it served whatever plain Raft does, after three drafts had failed. It doubles the log's writes, needs several nodes in a site, and was put at 900 lines. Replacing a twin was not modelled. |
| Learners, or flexible quorums, as evidence. | A node is evidence only if writes wait for it. A third site adds 15 to 75 ms to each write under `owner`. |

`replica/rollback/warm.go` has the rule, and `spec/warm.pml` checks it: 100,351 states for three voters, 1.3 million for a change of voters, and 3.3 million for two moved disks among five.
The last two take copies only at the start, and the last fixes the order of the reports. With fewer restrictions they passed 13 to 44 million states without finishing, so two moves *amid* a change of voters are left to the coarser `spec/vouch.pml`.

**Ceilings** needed a rule of their own, which [has since been tightened](bug-disk-older-than-its-group.md#with-a-warm-restart) and modelled. A warm boot must be as sure of its grants as the last was, or a leader's restart beside a dead voter stops the group. But a copy could
grant ceilings without passing any check. So a leader now uses a doubtful boot's grants only once that has acknowledged an entry in the group. `TestAMovedDiskLetsNoWriteInBelowARead` fails without that.

## Wrong guesses

- A disk that was left behind, and then caught up by the full check, looked as good as any. The model showed it vouching for the old lineage of a second node that had moved. Inherited lineages now hold only where a replica has resumed.
- The first seeds with moved disks left no voter behind before a move, so they seldom had a write at stake. As rewritten, `TestMovedDisks` catches three planted bugs within 60 seeds.
- A long partition looked cured. On three cores, 15 nodes never reconnected after one of 40 s: every lane to every peer dialled five times a second, the lab's proxy ran out of files, and each handshake outlasted its 1.5 s.
  After 10 s a peer's lanes now share one such attempt, until one connects.

## What it costs

A write sends nothing more, and waits for no more syncs. Each sync is followed by one `pwrite` of some 70 bytes to tmpfs. A heartbeat is 7 bytes longer.
After a restart beside a dead voter, each idle group logs one entry.

A voter that has rebooted and is still waiting no longer keeps its leader's reads going by its ceilings. That group's writes were stopped already.
After a cut of over 10 s, all but one lane to a peer reconnect up to 0.2 s and a handshake later.

## What it gains

These are the seconds from the last fault until every key was served, on real processes under load, with no operator. Two clusters shared three cores. No acknowledged write was lost.

| | five sites of one node | five sites of three | three nodes |
| --- | --- | --- | --- |
| One node is dead, and a second crashes | 2.6 | 3.6 | 1.8 |
| One site is down, and the rest restart in turn (the worst) | 3.0 | 4.0 | 2.5 |
| One is dead, and all are killed for 5 s | 3.6 | 4.1 | 2.6 |
| The same, for 40 s | 2.8 | 3.8 | 2.5 |
| One is dead, and all sites are apart for 40 s | 1.7 | 5.7 | 0.8 |
| One is wiped, and a second crashes | 6.9 | 5.0 | 3.2 |
| One site is down, and another is paused for 40 s | 2.4 | 4.3 | 2.1 |

The 5.7 and the 5.0 are from second attempts. The first ones played no fault, since the controller chose `subset` where the script waits for `owner`.
In an earlier pass, before the fix to dialling, the first of those never recovered. The second ran beside it, and took 17.4 s.

In the simulation, with 40 ms between sites, a put succeeds within 2 s of a warm boot beside a dead voter.

## What remains

- **A reboot beside a dead voter** no longer waits, given [away notes](away-notes.md). One at the same moment does, and so does a power cut that costs one of three voters its disk (P10, P17, P35). The survivors cannot tell that from an old disk. `sim.TestAGroupServesUnaidedWhenAVoterDiesAsAnotherReboots` is marked.
- Groups that split or changed their voters meanwhile are now covered by [vouching](vouching.md), and a new voter of the system group by [hearsay](bug-warm-strangers.md).
- **A cluster's only member** [waits after a reboot](bug-join-nodes-gone.md) (P18).
- If copies of a *majority* have run, the first machines vouch for each other. So does one first machine with a voter of the system group [whose word `recover` waived](bug-waived-copy.md) for the copy. Each looks exactly like a kill of all beside a dead node.
  Before, both waited. [The promises](../docs/promises.md#warm-restarts) exclude them.

### Why a reboot must wait

The voters are A, B and C, and C is cut off for a moment. In one run A dies, and B reboots. In another, A and B first acknowledge a write, and B then comes back with a copy of its disk from just before.
B and C have the same disks, memories and messages in both. To serve in the first is to lose the write in the second, with one old disk of three, which the promises rule out.

It does not help that A has long been silent, or that C leads. B may have elected A, and acknowledged that write, in the time that looked like its reboot.
Only a commit that takes A's vote away closes that, and the first of the three designs above shows its price.

If B is in the system group, [other groups stop too](membership-lease.md#what-it-costs). There the forgotten write may be a fence. So B and C cannot even grant leases: they might be serving nodes that a recovery has given up.

## Size

The full check stays, so this added source. It made one timer needless, the expiry of votes, and a warm boot no longer waits 1.5 s for a peer that is down. These are lines of whole files under `internal`, without tests:

| | 376ec710 | now |
| --- | --- | --- |
| founding | 980 | 1,163 |
| history | 1,438 | 252 |
| the membership lease, and continuity before it | 212 | 379 |
| restarts | 1,071 | 1,840 |
| `recover`, with new stores and keys in doubt | 3,276 | 4,524 |
| all | 6,977 | 8,158 |
