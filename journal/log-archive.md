# Catching up from a log that is kept on disk

**The problem.** Under heavy writes a node that had been away for seconds did not catch up for minutes, and a voter's return stopped the other sites' writes.
[bug-outrun-snapshots.md](bug-outrun-snapshots.md) and [bug-returning-voter.md](bug-returning-voter.md) have the runs. Both came from one choice: the log for a replica that is behind lived only in 192 MiB
of memory. At 30 MB/s that is six seconds. After it came a snapshot with five minutes of history, and a set of rules that tried to keep the log behind that snapshot small.

**The design.** The log is the cheapest thing to send, since it is just what the node lacks. So keep it.

- Beyond the budget, applied entries go to files of 1 MiB, one group to a file (`raftlog/archive.go`). They are read back off the loop, a few pages ahead of the follower, within 24 MiB.
- Every replica does that, as each keeps what its leader keeps. A new leader therefore has the log too.
- A leader gives up the log for each follower by itself, when it outweighs the snapshot that this follower would be sent (`upkeep/retain.go`). That has all the history, unless it is for a learner behind a thin link.
- The log behind a snapshot is not weighed at all. Only a lean snapshot over a thin link is ever begun again, and that now allows for the round trips before the first receipt.
- A log that is seven eighths of its snapshot, as in a bulk load, is not archived unless somebody is using it. The store has those bytes already.
- The archive takes at most half of the room above the disk's reserve, counts towards `--max-disk-mib`, and goes at once when the node lacks room for a replica. The logs behind snapshots go last.
- A node with 48 MiB of entries to apply says so in its heartbeats, and is then sent 16 KiB of each archive at a time. Memory used to be bounded by what the leaders had.
- An erasure under `--sites` empties the archive, and keeps the entries that are in memory out of it for good. Entries from before a split have the other half's keys.
- A page's checksum is kept in memory. A page that fails it, or cannot be written or read, costs a snapshot.
- A node that has just applied a split declines a snapshot of the new half if the leader's log reaches back to the split. The leader had been offering one all along, since the node had no replica.

**Deleted:** the one favoured group whose log was outside the budget, by up to 768 MiB; `SnapshotToLog`; and the slowing of writes for a snapshot over a link with no known limit.

**Measured.** Five sites of one node on eight cores of a busy machine, with the night's mix on a fifth of its rows. Genoa has no clients. It is killed at 40 s for 4 s, and at 70 s for 30 s, so there are only 100 s of history.
A node has caught up when no snapshot follows and the others' logs are back to their usual size. The times include its start. No request failed in any run.

| Operations a second | Build | After 4 s away | After 30 s | Snapshots for that, MB | Others' slowest request, ms |
| --- | --- | --- | --- | --- | --- |
| 13,100 | v0.3.0 | 2.6 s | 6.2 s | 1,291 | 683 |
| | with the archive, two runs | 4.0, 3.0 | 7.8, 4.6 | 43, 0 | 793, 654 |
| 10,500, `--survive two-sites` | v0.3.0 | 3.9 | 4.7 | 838 | 764 |
| | with the archive | 4.0 | 5.5 | 0 | 767 |

At this rate the old design copes, so these runs show only that the archive is no worse and sends less: it held 205 to 275 MB. The one snapshot was of the accounts, whose transfers log far more than they store.
The gain shows at 30 MB/s in one group, in the two bugs' own runs. The full night, and five minutes away, have not been run.

**Options that were not built.**

| | For | Against |
| --- | --- | --- |
| Keep the node's own log files, and index them | no second write | They interleave all groups, so a follower's reads are small and scattered, or read everything once for each group. The index costs every write. One group would pin all the others' entries, and any erasure would end all catching up. |
| A larger budget in memory | simple; an imitation with 2 GiB sent no snapshot | 70 s at 30 MB/s, for 2 GiB on every node |
| Keep the archive across a restart | a leader that restarts during another's absence sends no snapshot | The entries between the archive and the last checkpoint are only in memory, so each checkpoint would have to sync them. A snapshot now finishes and slows nobody, so little is gained. |
| Never slow writes for a voter that the majority can do without | one rule fewer | A voter behind a thin link is promised to be kept within half a second, so that one more failure does not stop writes. That rule stays, for links that are known or seen to be full. |

**What it costs.** With no replica behind, one comparison for each staging of a log, and one call for each iteration. While a node is away and the budget is used up, each node that shares its groups writes their log a second time.

**Wrong guesses.** The archive first had a directory of its own. After a crash and a return to the older release nothing deleted that, not even an erasure, as a model testing this change showed.
It is now within the store's directory for imports, which every release empties as it starts.

Slowing writes for a voter in reserve only over a link of *known* capacity was tried, and lost: after a flood the first write following a crash took 5.4 s (`TestAFloodLeavesNoVoterInReserveFarBehind`).

The first version left the followers' files behind in a group that had gone idle, since they hear how much to keep only in notices of new entries. A follower with pages now asks every 5 s.

**Open: a restart loses the archive.** The others still have theirs, but trim them to the restarted node's log once that leads again. `TestANodeCatchesUpFromTheArchiveOfALeaderThatHasRestarted` is expected to fail.
Two more ways were weighed, and not built. To write the rest of the log and an index at a graceful stop would not help after a crash, and an erasure would have to reach files that no log has yet. To keep the lead from that node for the whole absence would slow every write, and break a `pin`.
