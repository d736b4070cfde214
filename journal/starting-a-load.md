# What a load loses at each new group

**Summary.** Learners began each group of a load with a slow start, a file was restored through one node, and the balancer chased the front of a load. Mending the first two raised one site's load from 69 to 106 MB/s, and a restore's steady rate from 330 to 470.
**Whole runs of 2 GB still miss their aims,** because their first seconds go on making and moving groups.

## What each change gains

Single runs in five regions, with files in memory. On eight cores the nodes, the lab and the client shared those.

| what held it back | change | before | after | on |
| --- | --- | --- | --- | --- |
| A learner's window began at 256 KiB in each group, and again whenever it caught up. It took 0.8 s to open, and a cell lasts 1.5. | While a load's credit paces it, the window is that credit, unless its link may be thin. | 69 and 67 MB/s | 106 and 88 | 2 GB from Rotterdam, and from Singapore; 15 nodes on eight cores, which were then full |
| A file's pages went through one node, a group at a time, and all waited whenever the claim was renewed. | Each goes to its leader, four groups at once, and none waits for the claim. | 329 MB/s | 470 | the steady rate of a restore, 15 nodes on 32 cores |
| New groups were moved to even out the nodes, just before they were scattered. | They wait, and each is scattered as soon as it is cut. | about 7 s | 3.9 | placing a restore's groups, ten nodes on eight cores |
| Groups that were placed around a site were led from another, and the loader wrote to one at a time. | They are led from home, and it writes to eight. | 266 MB/s | 340 | 4.9 GB with three copies, split first; 15 nodes on eight cores |
| Filled groups were moved to nodes that the load had yet to reach. On 40 machines that copied half of all that ten writers loaded. | No data crosses a gap that the load could close in 30 s, between nodes with about as many replicas. | 113 MB copied | none | 672 MB in the simulation |
| The cells ahead kept the leader's site of the group that they were cut from. | They follow the front's. | 30 switches in 4.9 GB | 5 to 9 in 2 GB | 15 nodes on 32 cores; no gain in rate was shown |

We found the first by printing, at each refusal of the throttle, which follower it was for and that one's window. We had suspected the credit itself.

## On 32 cores

Fifteen nodes, with nothing split beforehand. Rates are in MB/s. [The earlier figures](moving-bytes.md#on-32-cores) for documents and rows were of larger loads, so they do not compare.

| | aim | whole command, three runs | best 2 s of each | snapshots, GB |
| --- | --- | --- | --- | --- |
| 2 GB of documents | 300 | 175, 210, 253 | 301, 324, 353 | 3.0, 5.0, 0.9 |
| 1.6 GB of 1 kB rows | 150 | 120, 130, 116 | 150, 179, 180 | 2.8, 2.1, 2.5 |
| a restore of 2 GB | 300 | 155, 163, 169 | about 470 | none |

One run of 4.9 GB of documents, without the last change above, took 236 with a best of 444. One of 2.5 GB of rows took 138.

A restore spends 4.5 s loading. Before that come 0.8 s of checking, 4.7 of placing, and 1.3 of steps that each cross an ocean, and after it 0.8 more. Only the check grows in proportion to the data. By arithmetic it would reach 300 MB/s at about 9 GB, which was not run.

A node in Singapore was wiped under the day's 100,000 operations a second. No request failed.

| nodes | to copy, GiB | gone by, s after its start | rate that `nodes --wait` last showed | longest request, s |
| --- | --- | --- | --- | --- |
| 15 | 1.4 | 7 | 492 | 1.0 |
| 10 | 1.4 | 9 | 541 | 1.1 |
| 10 | 2.3 | 9 | 461 | 1.0 |

So copying passes the aim of 400 MB/s, and the whole does not: it is 170 to 280. Copying begins 2 to 3 s after the start, once the new node has joined.

## What failed

Both are in d32bfe62, and were taken out again.

- **Leaving in place the cells that several loads have reached.** Documents took 214 and 209 MB/s, with 2.4 and 4.0 GB of snapshots, and rows 151, with 3.1. The moves had begun before the load came.
  A first version moved no cell at all, by mistake, and took 234 to 262 for documents and 105 to 122 for rows.
- **A fifth as many groups for a restore.** It was no quicker, and its nodes ended 19% from even in place of 9%. The three runs above had this; one run without it took 160.

## What is left

- Cells are cut from the far end, one in 0.2 s, so the nearest are the last to move and are filled meanwhile. We think that is most of the snapshots. Cutting the nearest first was not tried.
- A short load ends uneven. Three nodes of one site had 1.2, 2.0 and 3.8 GB, 12 s after a load of five tables.
- On machines of 2 cores, refilling a node with 16 GB took 7 minutes. Its replicas went first to its neighbours, and from there to it. The progress of `nodes --wait` jumped meanwhile, and once showed 5,909 MB/s.
