# Checksums, and entries that do not decode

**Summary.** Replicas could diverge in silence: a follower skipped any log entry that it could not decode, and nothing
compared their data. A node now stops on such an entry, and a leader applies only what it has decoded itself. Replicas
also compare checksums through their log. For one that has diverged from the majority, we could rebuild its node, remove
it and add it again, or replace only its state with a snapshot. We chose the last by reasoning, since it keeps its log
and vote, and no voter changes. Checking without pause cost an idle node 0.012 of a core.

## An entry that does not decode

**How it showed.** By reading: `decode` returned an empty entry on any error, "as every other copy will". But the leader never
decoded its own entries. It applied the command that it had in memory, so followers would have skipped a write that the leader
had acknowledged. No input was known to cause it, and nothing would have noticed.

Stopping the follower is half a fix. If a client could get such an entry logged, it would stop every follower of the group.

| option for the leader | |
| --- | --- |
| Have the encoder check the decoder's conditions | Nearly free, but blind to a field that the encoding leaves out. |
| **Decode the entry, and apply that** | 0.8 µs and 6 allocations for a put of 1 KB. A request that fails is refused. |

The second was built, since it makes the two agree by construction. `TestAnEntryThatDoesNotDecodeStopsAFollower` and
`TestALeaderAppliesWhatItsFollowersDecode` both failed before. The search for siblings found these:

- A garbled change of voters was decoded with its error dropped, and an unknown type of entry was taken for a normal one.
- A command with no case in `State.Apply` did nothing. That is now an assertion.
- Raft replaces a change of voters that it dislikes by an empty entry, and tells nobody, while the leader's tail keeps the plan.
  Our own rules should keep that from happening. That they do is now asserted.
- Snapshots that do not decode were dropped in silence. They change nothing, so they are logged and refused.
- Nesting is a client's only way towards a bound of the codec. The API allows 128 levels and the codec 256, and a test holds them so.

## What is hashed

As in CockroachDB, a log entry tells each replica to hash itself, from a snapshot of its store. It hashes the replicated state,
and each key as a read at the group's revision finds it. History is left out: each replica collects it in its own time, and
snapshots drop some. Keys that are locked for writing are left out too, because after a crash the store may already hold the
version that the lock is for. Hashing at the settled revision would not need that exception, but after a merge that revision can
be below the other half's horizon. With the exception removed, 250 seeds raised no false alarm, so it rests on the argument and on
`TestOnlyWhatMustBeTheSameIsHashed`.

A second entry records the checksums. So the verdict is replayed after a crash, and the time of the last check outlasts
leaders, which matters when a pass takes hours. A check across a split or merge is void, and the groups stay due.

## What becomes of a replica that differs

| option | |
| --- | --- |
| Stop the node, or retire its ID as for an old disk | The least code. But it rebuilds 100 GB for one group. And two nodes that each have one bad replica would take the majority of every group that has both among three voters. |
| Remove the replica, and add it again | Needs a leader, and two changes of voters, during which the group is a voter short of its policy. |
| **Keep the log, and replace the state** | It is the installation of a snapshot, which already keeps the entries that follow it. |

Only the last was built. Dropping the log as well would be the natural mistake: the replica may have acknowledged entries after the
verdict, before it learnt that that was stable. `TestARebuiltReplicaKeepsTheEntriesThatItAcknowledged` fails if the log is dropped.

A quarantined replica does not vote, so its group may have no leader to send it a snapshot. It therefore asks the others itself. It
takes no snapshot that is older than its own state, which its log might not reach back to. The price is that if every sound replica
that has the verdict's entry is lost, the group needs `shapeshift recover`. A seed did just that, with one disk lost and one replica
quarantined out of three. That is two failures, and the simulation now counts it so.

With no majority, all replicas go on serving. Stopping them would also stop the log, through which a third replica could break the tie.
[They have since been made to wait](bug-disputes.md), with the log running, and copies to count as one.

## What went wrong

- **A copy broke the tie.** The first test of a dispute let the third replica return and settle it, and passed. But that replica
  had caught up by a snapshot from the leader, so it would have sided with a damaged leader just as well. A replica made during a
  dispute now counts towards no majority (`TestAReplicaMadeDuringADisputeDoesNotSettleIt`), and `check --trust` was added, since
  such a dispute no longer ends by itself. Snapshots sent before the damage is found can still make a wrong majority.
- **A seed left a group with no leader for good,** by two faults together. The only sound replica with the verdict in its log was a
  candidate, and candidates put off applying, so its snapshot was too old. Nor could it win: a restarted voter ignored its requests
  for a term in which it may not vote, so it never learnt to ask for a later one. `replica/quarantine_test.go` has a test of each.
- **The first test passed with quarantined replicas still taking requests.** Current reads went round them anyway. Reads at a past
  revision did not, and the test now makes those too.
- **The first scripted damage healed itself,** when a restart replayed the put over it.

## Cost

A leader's node starts one check at a time, and then rests for as long as all the replicas' bytes would take at 4 MiB/s, and 250 ms
at least. A node hashes at 32 MiB/s at most, and down to an eighth of that as its loop gets busy. A key counts as 256 more bytes. In
those units one core hashes 250 to 400 MB/s, for values from 16 bytes to 50 KB (`BenchmarkHasher`, in memory).

Five nodes in five regions held 150 MB in 31 groups, on a shared machine, with the interval at 1 s so that only the budget held the
checks back. One run each, summed over the nodes:

| | seconds | hashed | CPU | in the loops |
| --- | --- | --- | --- | --- |
| idle, no checks | 30 | 0 | 8.1 s | 1.1 s |
| idle, checking without pause | 30 | 326 MB | 9.9 s | 1.4 s |
| `shapeshift check` | 13 | 1,040 MB | 7.2 s | 0.9 s |

Before that the cluster had been loaded, and had served 960 operations a second for a minute, through 38 switches and 71 checks, with
no mismatch and no failure. The effect on latency was not measured, nor was a large cluster. By the budget, 100 GB a node takes 7 to
9 hours if leaders are spread evenly, and longer if they gather in one site.

Half of the simulation's seeds check every 1 or 3 s, all check at the end, and a mismatch fails the seed. The other half stay
silent, because a check's entries would mend, and so hide, what an idle group has lost. Some seeds forge one node's checksums, which
quarantines sound replicas amid every other fault while all answers must stay right. In a run of 1,500 seeds that all checked
every second, and forged wherever they could, replicas applied 373,000 comparisons and were quarantined 10,000 times, with no false alarm.
On real processes, `TestAnAlteredStoreIsFoundInTheBackground` changes a value in a stopped node's store. Before this work the node went on with it.
