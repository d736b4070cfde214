# Two terabytes on 380 machines

**Summary.** **380 nodes held 2 TB and gave no wrong answer, but did not serve the full rate.** The day took 23 ms and failed nothing. The closure and the night failed 1.2 and 1.5% of their requests, and the whole took 305 ms.
About 30 times a node fell behind, [had heartbeats with most of the cluster](bug-everybody-watches.md), and stayed behind for up to two minutes. The load needed help to finish, 0.3% of the documents were not read back, and the small data set was not run.
It is one run, of 768 core-hours. Its build was 2befe177 with [the fix for splitting](bug-splitting-a-large-cluster.md), so it lacked the later work on [slow machines](slow-machine.md), [writes](dealing-writes.md) and the loop.

## The questions

These were written before any machine was borrowed. One machine has neither the disks nor the cores for them, and [the rehearsals](rehearsals.md) had a tenth of the data and of the rate.

1. **Do 380 nodes of two cores split their empty tables into 2,300 groups,** now that [the halves move first](bug-splitting-a-large-cluster.md)?
2. **Do they load 2 TB that does not compress, and serve Harbourline's day on it at the full rate?** The aims are nothing wrong or lost, nothing failed, no switch that holds a key for 2 s, and a mean within 1.25 times that of the small data set on the same machines.
3. **Does that hold when a site is cut off at night, and when a machine is destroyed?** Every row is then read back.

With 24 GB of disk on a machine, and three copies of the documents, 380 is the fewest that hold the data.

## Method

Each site had 76 nodes and 20 generators, on virtual machines of two cores and 8 GB, with [the usual tunnel](real-size.md#method). Rotterdam's nodes had three cores, since in a trial with 15 nodes they used 1.3 at night, and the others 0.6 to 1.2.
Settings were the defaults, with `--max-disk-mib 24000`. Each pair of nodes exchanged a UDP packet every 20 s, because the tunnel closes quiet links. That cost 0.05 cores, and on the one node that we looked at a first packet was at most 30 ms late.

    run admin policy set --prefix doc/ --copies 3
    run split workloads/harbourline-2tb.yaml --load-tables doc --groups 1900    # and 304 for ship, 40 for acct, 20 for tariff
    run play big workloads/harbourline-2tb.yaml --seed 41 --audit-written

The workload had a second night and day added, for the faults. One node of Newark had been [stopped during the load](#a-load-waits-for-its-slowest-machine), and was being rebuilt during the first day.

| step | took | result |
| --- | --- | --- |
| joining, six nodes a second | 95 s | All served. |
| splitting | 146 s | 2,264 groups |
| loading | 17 minutes | Four fifths was in after 8. The best rate was 12 GB/s with copies, or 32 MB/s a node. |
| disks at night | | 15.9, 16.8 and 18.7 GB: least, median, most. That is 1.05 bytes for each of data, in 3,450 groups. |

## Where the time goes

Three figures in a cell are the median, the 90% and the last node. The limits are [those of the protocols](where-the-time-goes.md#one-machine). The tunnel adds about 6 ms to a local get.

| | day | closure | night | morning | whole day |
| --- | --- | --- | --- | --- | --- |
| **mean, ms** | **23.3** | **348** | **615** | **286** | **305** |
| limit | 5.4 | 7.8 | 75.3 | 5.4 | 19.3 |
| typical request; slowest 1% | 7.1; 241 | 13; 10,000 | 224; 10,000 | 19; 8,585 | |
| **failed** | **0** | **134,920** | **86,627** | **32,179** | **0.87%** |
| mean of the median site; of the last | 22; 36 | 373; 515 | 592; 729 | 259; 408 | |
| longest that a switch held a key, s | 1.2 | **11.7** | **12.2** | **11.9** | 91 of 3,279 over 2 |
| computing, cores | 0.25, 0.32, 0.41 | 0.26, 0.32, 0.49 | 0.34, 0.45, 0.62 | 0.31, 0.38, 0.60 | |
| in the kernel, cores | 0.16, 0.20, 0.26 | 0.16, 0.20, 0.28 | 0.19, 0.27, 0.33 | 0.18, 0.23, 0.35 | |
| the tunnel's process, cores | 0.35, 0.42, 0.46 | 0.42, 0.48, 0.63 | 0.47, 0.56, 0.66 | | |
| the median machine is idle, % | 45 | 36 | 16 | | |
| withheld by the host, % | 3, 12, 50 | 5, 17, 48 | 14, 22, 55 | 10, 20, 60 | |
| loop busy, % | 16, 27, 70 | 22, 44, 84 | 51, 77, 100 | 37, 57, 100 | |
| a packet waits for the loop, ms | 0.1, 0.5, 25 | 0.2, 2.7, **738** | 1.7, 13, **1,842** | | |
| one sync, ms | 1.4, 2.5, 13 | 1.7, 3.2, 12 | 2.3, 3.6, 16 | | |
| peers with heartbeats: median, most | 33, 110 | | 74, **348** | 54, **340** | |

An operation cost the nodes **2.1 ms of CPU,** against 0.16 on 15 nodes of one machine. At night the median node sent 860 heartbeats a second, and had 150 requests from clients. So it is packets that fill these machines, and not data: no store stalled.
The last nodes were last because they had [fallen behind and stayed there](bug-everybody-watches.md). In the closure those were eight of 380.

## The faults

| fault | what clients saw |
| --- | --- |
| Genoa cut off at night, for 30 s | 274,212 of its own requests failed. The other sites had been failing about 150 a second. They failed 29 in the first two seconds, and then **none,** and one generator in each saw means of 150 to 280 ms. Their failures began again within 5 s of the healing. |
| a machine of Newark destroyed by day | Newark failed 7 requests, and the others none. Singapore's slowest took 3.6 s, where it had just had slower ones, and the other three's under 1 s. |
| its replacement, started a minute later | It served after 6 s, and had 16 GB four minutes later, while everything was being read back. |

That the night was better without a site suggests that the stuck nodes were only just stuck. They had a fifth fewer requests and watchers then.

## Reading back

**Nothing that was read was wrong or missing, but the check is not whole.**

| table | present, and byte for byte a value that was written | also no older than its last acknowledged write |
| --- | --- | --- |
| accounts, tariffs | all; the total held | all |
| shipments | all 40 million | those of 98 generators, but for 9,819 reads that timed out |
| documents | 39,890,030 of 40 million | at most 16 million |

`--audit-written` read 100 to 800 documents a second on each generator, which would have taken far longer than we had. It keeps 4 MiB in flight, and we think that reads which met a slow node filled that.
A throwaway reader, which sent pages of ten rows straight to each group's leader, read about 290 MB/s a generator. We then cut the generators off for 66 s, so that they would give up their documents and go on to the shipments.
That probably caused the timeouts, and made the reader miss 10,150 rows. It had not reached 99,820 more when the budget ended.

The loaders had also been restarted, and then skipped the 25 million documents that they found. So for those, nobody still knew which write had been acknowledged. A row that was lost before that restart would have been written again, unseen.

## Hard cases

### A late node is watched by everybody

[It has its own entry](bug-everybody-watches.md), and is the first thing to mend.

### A load waits for its slowest machine

The last 5% of the load took seven minutes, and the slowest generators wrote 10 to 100 documents a second. Only about 15 machines were then full. At the end nearly all that was left was in groups on the same three.

    longbeach-258 "waiting: writes are held back until a replica that is far behind has caught up ...; waiting for newark-208"
    longbeach-258 "refused work because of overload" reason=link count=52

That node of Newark had 12 to 25% withheld, and its peers logged it worse 5,032 times. We stopped it, and its groups **fell to 3 documents a second.** Their leader then had no compaction debt, 2.8 GB of free disk, and refused for `link` and `backlog`.
Its one follower was in a site that took its link to be full. Two generators gave up after 120 s. The load ended within 90 s once we had split those groups at their last keys, and scattered the empty halves. **Why they were so slow was not traced.**

### Links that are not full

No link was capped. Nodes logged "this site's link has been full" 4,470 times, with limits as low as 14 Mbit/s: 692 times while the store was empty, 1,926 in the load, and 443 in the closure.
That caused 523 of the closure's switches, which is two thirds, and 896 transfers of leaders in the load. A site has 76 nodes, so nearly always some are late, and one of those may be enough. [The rule against false limits](bug-fleet-load.md#the-false-limits) was tried on 100 nodes at most.
[It has its own entry](bug-late-nodes-fill-a-link.md), with the causes and the fixes.

    newark-230 "this site's link has been full, so plans will be kept within it" direction=out mbit=53

Cutting Genoa off also made nodes log 713 times that a path "seems to lose large packets", which was false too.

### A fifth of the load was copied again

Snapshots moved 1,268 GB during the load, and placed groups were cut and scattered again 3,071 times. The balancer also gives bytes to a slow node because it has few. One had 11 GB when others had 16, and took in 7.5 GB more in the next twelve minutes, while it was often the latest in its site.

Part of that was the loader's fault. Each generator wrote its 19 groups eight at a time, and 76 is four times 19, so **all of them wrote to the same 32 nodes of each site.** After 160 s those had up to 9 GB, and others none. The loader now writes 24 groups at once. We restarted it with that after 200 s, and the best rate went from about 9 GB/s to 12.
Its window for a group can still stay at one batch, when answers take between 0.4 and 0.8 s. Raising that to ten did not help the last groups.

## For the next run

- Mend the watching, and the false limits. Both can be shown with far fewer machines.
- Give the nodes three or four cores, or send fewer packets. With two, the median machine had a sixth to spare at night.
- Have the generator read back in pages, from the leaders, and save what it knows, so that it can be restarted.
- Starting the machines took 120 core-hours before any node ran, and the load 300.
