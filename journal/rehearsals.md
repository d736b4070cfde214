# Rehearsing for 2 TB

**Summary.** Both rehearsals **failed**, so do not start the run of 2 TB before they have been repeated. 40 nodes took 640 GB and gave no wrong answer, but loaded at a third of the aim, and two ran out of disk.
[380 nodes did not form a cluster](bug-lease-stampede.md) in three tries. [The questions](where-the-time-goes.md#what-one-machine-cannot-answer) were written first.

## 40 nodes with 16 GB each

c06a8821, on machines of 2 cores with 24 GB of free disk, and ten generators. Some hosts withheld half of a machine's time. Documents had three copies, and the rate was a tenth. It is one run, of about 65 core-hours. One core a node was not tried.

| | measured | aim |
| --- | --- | --- |
| loading, for each node | **10.5 MB/s:** 835 s in Rotterdam, 1,530 in Singapore | 30 |
| disks after the load: least, median, most | **17.5, 21.3, 23.4 GB** | within 10% of even |
| bytes of disk for each of data | **1.30,** and 1.24 at the end | 1.15 |
| snapshots during the load | **541 GB** | |
| day; closure; night; morning | 60; 110; 1,846; 156 ms | |
| failed | **90,421** of 4.1 million; 32,127 for full disks | none outside the faults |
| a machine destroyed at 20 s, and replaced at 70 s | The new node had 8.7 GB after 100 s. | |
| Genoa cut off at 247 s, for 30 s | Other sites failed requests too, but had begun to before the cut. | |

The cut came earlier than planned, while three nodes were being refilled, so it does not show the loss of a site by itself.

**Reading back was partial.** Each generator reads the rows that it wrote. Seven of ten read all their documents, five all their shipments, and eight all their accounts, and the accounts' total held. Nothing was wrong.
Two had given up on a full disk after loading, and so forgot their rows; they now keep trying. One had a read time out, and we stopped three for lack of time.

**What broke.** The fixes for the first three came after this run, and have not met these machines.

- Finished groups were moved in order to merge them, placed groups were cut and dealt again, and a node that was slow for 20 s was rebuilt as if lost. Together those were most of the moves.
- Two nodes filled their disks, through the reserve, and stopped. One had 9.4 GB of snapshots' segments, and wrote 2.8 GB of blob files in its last 20 s. Both could be started again as they were. See [garbage](garbage.md).
- The file system had 258 GB, of which only 24 could be had. Budgets go by the total, so give `--max-disk-mib`.
- Sites took their links to be full 610 times, although none was capped.

## The recipe

Use [`lab/fleet/run`](../docs/bench.md#large-clusters), with the delays of `five-regions.yaml`, chrony, and the settings for TCP in [the sizing guide](../docs/sizing.md). Give every machine each command, and wait for all before the next.

    run start --max-disk-mib 24000
    run found
    run admin policy set --prefix doc/ --copies 3
    run split workloads/harbourline-2tb.yaml --rows-scale 0.105 --groups 200
    run play big workloads/harbourline-2tb.yaml --rows-scale 0.105 --rate-scale 0.1 --time-scale 1.4 --seed 41 --audit-written

For 2 TB, leave out the scales of rows and rate, and use 76 nodes a site, `--groups 1900`, and about 20 generators a site. That split has never been tried.

- Time the faults from the first line with `ops/s` in a generator's log. Destroy a node at once, and `run start` its replacement. Cut a site only when `shapeshift nodes --wait` returns, and heal it before the end.
- Keep the generators off the machines that will be destroyed. Only they know what was written.
- Reading back shows no progress. It took five minutes for 21 GB a generator.
- A generator that exits leaves the others waiting to start. Start its share again with `--skip-load`.
- Look at "withheld by the host" in a short run first. Above about 10%, latencies say little.

## The second rehearsals

These questions were written before the runs. One machine has neither the disks nor the cores for them.

1. **With the fixes for moves and garbage, do 40 nodes take 640 GB** at 30 MB/s each, and end within 10% of even and at 1.15 bytes a byte? If not, what limits the load? Do they then serve through a destroyed machine and a site that is cut off, within 1.25 times the mean of the small data set?
2. **Do 15 machines of 8 cores hold three times the rate** with a cheaper loop? What holds requests for seconds when Rotterdam is lost at night?
3. **Do 380 nodes form a cluster and stay up** for ten minutes, once the voters' load is bounded? Can they then split their empty tables into the 1,900 groups of the full run?
