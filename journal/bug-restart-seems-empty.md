# A node that had restarted seemed empty

**Fixed.** It was found on [100 machines](real-size.md), with 750 replicas and 12 GB on each.

## How it showed

All the nodes were restarted, a site at a time, to change the binary. The idle cluster then moved 1.1 GB/s. We first took that for the end of the load, which had left it uneven.
After the next such restart the logs showed 95 GB of snapshots inside the sites in one minute, and they leave many out. The benchmark that followed had a day of 84 ms, against 14 to 17.
Three disks filled, and 6,088 operations failed. Two nodes were down in that run, and the disks were 70% full before it.

## The cause

A replica's size is not stored. It is zero until the collector has swept it, one replica at a time, which takes minutes. Meanwhile the node reported few bytes, so its neighbours gave it replicas.
It also gave its own away, 128 at a time, since they seemed to cost nothing. With a few dozen groups the sweeps end in seconds, so no test had shown it. Every rolling upgrade of a large cluster would have.

## The options

| option | verdict |
| --- | --- |
| Store each size with the replica's state | Not built. It is the best, but changes a format. |
| Report the store's size on disk | Not built. That was 1.1 to 1.9 times the data, so the node would seem too full. |
| Guess from the replicas that have been measured | Not built. They ranged from 13 to 133 MB, and nodes are evened out to 18%. |
| **Offer no room, and give nothing away, until all but a sixteenth are measured, or all but eight** | Chosen. Older builds understand the report. |

A node that is saturated, or whose disk is full, still gives replicas away. Drains and repairs do not go by these reports.
`rebalance/testdata/restart` failed before.

In the 105 s from the start of such a restart, the logs had shown 135 GB of snapshots inside the sites. With the fix they showed 12 GB, and the moves had ended. That was another load of the same data, and the first period ended with 30 s of traffic.

## What it costs

Until its sweeps end, a restarted node takes no work from a busy neighbour. With 100 GB that may be tens of minutes, which was not measured.
