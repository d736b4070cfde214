# One scheduler for each link

**Summary.** Nine known issues were about thin links, and we hoped to replace the windows, allowances and relays behind them with one scheduler.
We built its core, an end-to-end window, and did not keep it. Most of the nine had causes that no scheduler removes. Six smaller changes
make eight marked tests pass. They add about 70 lines in all, so the aim of less code was missed too.

## Why requests failed

`thin-hub-filing` failed nothing on the old build: in the simulation at a tenth of its rate (684,901 requests), or on real processes at 0.15
and half its length (514,308). It was not run at its full rate. Three new workloads are in `lab/sim/testdata`. `clinic-scans` and `ferry-bookings` were written before any change.

| where | failed | cause |
| --- | --- | --- |
| `straits-settlement`, real | 440 of 143,029 | To relieve one link, four groups moved their leaders at once to a thinner one, whose limit was not known then. In the simulation, refused offers of snapshots also took up to 19% of that link. |
| `clinic-scans`, one deep queue | 1,224 of 69,959 | Entries keep the queue full, since the sender cannot see it. The window of requests goes by delay, so it seems to shrink to nothing. |
| `after-overwrites` | about 550 of 14,400 | A whole snapshot must cross while reads need more than the link. |

## The scheduler

The design was one queue towards each site, with one delay-based window and senders that are pulled. These parts could not go into it:

- **The site's pace.** A link that serves connections in turn shows each sender only its own queue. One node's background cannot yield to another's replies by delay ([link-capacity](link-capacity.md#what-failed)).
- **The transport's window.** It keeps a queue of 5 ms with writes of 256 bytes. The loop ticks every 25 ms, sends whole messages, and stalls when cores are busy. We did not measure a build without it.
- **Relays and the throttle.** They lower the bytes, and a scheduler only orders them.

The rest is on the branch `link-window`. Markers follow the entries, chunks and large requests of a thin lane, and the time that they take sets its limit, as in TCP Vegas.
The first form changed the limit at each marker. The second does so once a round, by the quickest, so that a busy node is not taken for a queue.
Each cell is the mean in ms, and any failures: simulated, seed 1, two nodes a site, rate 0.15, time 0.5, rows and batches 0.1. One seed is noisy behind a deep queue.

| build | `clinic-scans`, fair | deep queue | `ferry-bookings`, fair | deep queue |
| --- | --- | --- | --- | --- |
| before | 10.9 | 412; 1,224 | 21.8 | 26.9 |
| changes 1 to 4, as first written | 12.6 | 597; 1,622 | 21.8 | 162 |
| those and the first window | 14.0 | 61.9 | 21.7 | 23.5 |
| changes 1 to 4 and the second window | 12.2 | 58.3 | 21.0 | 103; 1 |
| changes 1 to 6, and rescues that end | 11.6 | 157; 95 | 21.5 | 24.8 |

So the window helps behind deep queues, and not on fair links. It adds about 130 lines and deletes none. It made no marked test pass: the write after an import
took 0.78 s in place of 2.3, against a limit of 0.5. The first form broke two tests of catching up, and the second `TestALeaderLeavesAnUplinkOfUnderOneMegabit` (22 writes failed).
The branch has one later fix, which was not run. Take it up again if real links prove to have deep queues in spite of BBR.

## What was kept

1. **Writes spend credit that acknowledgements earn** (`flow/throttle.go`), at 0.8 a byte. Before, they got half of a lane, so a voter that had been away needed a time of grace, which leaders had to inherit.
   That is gone. This ends the tests of the stuck connection, the leader that missed an absence, and the pin. At first it applied only in the foreground, and a moment in the background let in all the writes that were held.
   *Cost:* writes that take 80 to 100% of a link are slowed sooner after an absence.
2. **Snapshots in the foreground take the Large lane.** Another group's write took 3.7 s, and takes 47 ms. With even shares a needed voter took 43 s to catch up, so a backlog of entries now gets half of the snapshots' rate.
   *Cost:* that voter takes 32.9 s, where it took 28.8. The lane may first have to connect.
3. **A new replica behind a thin link is fed from its own site,** so each entry crosses once. This ends the test of the drain.
4. **Only a queue of 100 ms reveals a limit,** and the least capacity is 32 KiB/s in place of 128. This ends two tests. *Cost:* a slight overload is learned later. Longer delays on crowded cores can still be taken for a limit.
5. **A refused offer rests** for 200 times as long as it took the link, up to 3 s. Offers fell from 19% of the link to at most 5%. *Cost:* the link may idle meanwhile, and a group with a large state may lose its turn to one that is read less.
6. **Relief moves no leader that is not behind the crowded link.** `control/testdata/links` fails without this.

Changes 5 and 6 were measured only together, on a build in which rescues also ended (see below). This is `straits-settlement` on real processes, with one node a site on three cores of a busy machine, at rate 0.15, time 0.5 and rows 0.1.

| build | seed | failed | mean, ms | p99 | switches | most for a group |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1 | 440 | 238 | 4,489 | 67 | 8 |
| before | 2 | 25 | 215 | 3,097 | 37 | 9 |
| after | 1 | 0 | 150 | 1,597 | 58 | 11 |
| after | 2 | 0 | 127 | 954 | 33 | 7 |

In the simulation its mean fell from 124 to 82.5 ms, and its failures from 10 to none. Groups still switch too often there.

## Tried, and not kept

- **Rescues that end,** on the branch `link-rescue-ends`. A replica that gets the foreground because its site's reads do not fit keeps it once they do, and takes half of the link from them.
  Sending it back cut the last phase of `tide-tables` from 131 ms to 18 on one seed of two. But in that build `after-overwrites` failed 1,185 and 1,007 requests, and without it 512 and 586.
- **Presuming an uplink thin although it has carried slightly more than the downlink.** One real run laid a thin site's queue to its only receiver. The change also presumed a limit for a link that was carrying far more.

## What is left

- An unsure capacity is forgotten while sparing hides it, and found again 16 s later by a flood. On real processes that did not delay a request of `tide-tables` by over 0.8 s.
- `after-overwrites` needs a snapshot of only the keys that have changed.
- A voter that has just returned, a voter's history, a value that takes 6 s to cross and a pinned leader all wait for bytes that must cross. No order of sending helps.
