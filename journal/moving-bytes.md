# Moving bytes as fast as the links allow

**Summary.** Loads, restores and rebuilds across five regions each waited for round trips, behind a different window. A restore now loads 330 MB/s, where it did 90, and an ocean's rebuild goes twice as fast.
**Loads missed their aims of 300 MB/s of documents and 150 of rows,** over a whole run of 20 s: they took 217 to 244, and 133 to 144. A rebuild under the full day went at 280, against an aim of 400.

Every figure is one run, with files in memory unless it says otherwise. Five copies of 300 MB/s do not fit one disk. "Six cores" were shared by the nodes, the lab and the client, while other work shared the machine.

## What each change gains

| what held it back | change | before | after | on |
| --- | --- | --- | --- | --- |
| A snapshot had 8 MiB in flight, or 50 MB/s across an ocean. | Its chunks grow up to fourfold with its rate. No message changes. | 200 MB/s | about 420 | a wiped node in Singapore, five nodes on six cores, 4,600 operations a second |
| A restore of a file had eight pages in flight. | The window grows while answers are prompt. | 90 | 150 | five nodes on six cores, which were then full |
| Each page took two calls, one for its last few records, and a node takes 16 at once. | A page goes in one. | 178 | 274 | three sites on six cores |
| Each group at the front of a load renumbered the cells ahead from its own place. They went from node to node until they were full. | A cell's turn follows from its keys. | 3.9 GB of snapshots for a load of 3.2 | 0.6 | nine nodes on six cores |
| Acknowledgements come in bursts, and a load's credit could not hold what they earned. | Its bound rises with the bytes that have been acknowledged promptly. | 113 MB/s | 156 | one front, three sites on six cores |
| `bench` had 32 batches in flight for each site. | It uses the restore's window. | 201 | 200 | documents, three sites on six cores; rows were not timed alone |

## On 32 cores

Fifteen nodes in five regions. The steady rate is that of the best 6 s. CPU is the nodes' own, for all five copies.

| | build | whole run, MB/s | steady | CPU, s a GB | snapshots, GB |
| --- | --- | --- | --- | --- | --- |
| 4.9 GB of documents | 5ead2c58 | 200 | 255 | 76 | 13.1 |
| | without the credit's change | 244 | 312 | 42 | 1.8 |
| | now | 217 | 285 | 48 | 4.3 |
| 1.2 GB of 1 kB rows | 5ead2c58 | 109 | 132 | 130 | 2.1 |
| 2.5 GB of them | without the credit's change | 144 | 190 | 110 | 1.8 |
| | now | 133 | 195 | 112 | 1.1 |
| a restore of 2 GB | now | 113 | 329 | 49 | none |

So the credit's change shows no gain here. The last build also has an hour of other work, which evens out nodes more eagerly. A load's first seconds go on splitting and on moving leaders, and its last on the slowest site.
A restore spends 11 of its 17 s before and after the loading, most of that in placing empty groups.

Under the day's 100,000 operations a second, a wiped node was sent 1.3 GiB at about 280 MB/s. No request failed, and the longest took 1.1 s. That is too little data to show a steady rate.

On the real disk, five nodes on six cores loaded 2 GB of documents at 161 MB/s. That is short enough for their values to stay in the log.

On six cores the limit is CPU: 4 s a GB for each copy of a document, and 13 for rows. A third of the first is system calls, and a quarter copying.

## TCP taken for a full link

On separate machines, sites with no cap declared their links full at 120 to 330 Mbit/s. That is one connection's buffer of 3 or 4 MB over a round trip. The lab's relays hide it, since they end TCP on each side.

The sender now asks its kernel. If a connection is in slow start or is held by a buffer, with no loss and no rise in its round trip, its packets say that their delay is excused. They already could, for retransmissions.

We tried that on three nodes, over a TUN device that delayed packets by 75 ms each way. With default buffers both builds loaded 18 MB/s. The old one declared a link full at 301 Mbit/s, and the new one did not. With the buffers of [sizing.md](../docs/sizing.md) the same load took 10 s, and not 45.

**It is not a whole cure.** With one node behind a real cap of 48 Mbit/s, another was still declared full at 120 to 150: in two runs of three, and in one of two with the old build. Why was not traced.
The real cap was learned after 10 s, against 7, with a deep buffer. With a shallow one both builds misjudged it, and loaded 2 to 3 MB/s.

## What failed

- **Starting the credit at twice the rate** (e3f27f7b). It gained less than the change above, and doubles the burst that a slow node must take. We reverted it for a test that [was failing for another reason](bug-ignored-append.md).
- We expected the loader's window to matter most. For documents it gained nothing.

## What is left

[False limits](false-limits.md) and [the rates](starting-a-load.md) have since been worked on again.

- A site can still declare a false limit when its machines are short of CPU, or beside another site's real one.
- A pressed node still sends and stores snapshots at 64 MiB/s.
- A file is restored through one node, whose 16 calls allow about 330 MB/s over 150 ms.
- One connection carries each lane, so without larger buffers two nodes exchange about 20 MB/s across an ocean.
