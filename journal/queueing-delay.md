# Going by queueing delay

**Superseded in part:** spilling now goes by [the queue that stands out](short-of-cores.md), and a slight gain no longer fills a node.

**Summary.** A loop that looks full may have half of its capacity to spare, so the node now measures how long its inputs wait. Admission and the splitting of groups for threads go by that delay,
and a node whose queue costs more than the way to another site passes some leaders there. The log has such a delay too, by which writes are held back when a disk is the limit.
Behind full disks, simulated writes take 2.1 s where they took 4.3, and none times out. The spreading of leaders has shown no gain on real nodes, and now acts only on a queue that stands out.

## The problem

An iteration takes whatever has gathered, so a loop with time to spare makes more and smaller iterations. Leaders' loops read 97% busy at half of the rate that they could carry.
That one share said when a node was saturated, strained and in need of more groups. It also could not say what a queue cost: the model's formula gave at most 1.9 ms.

## The loop's delay

It is the mean time from a packet's arrival in the inbox until its iteration begins (`shapeshift_loop_delay_seconds`). Packets always come, if only heartbeats, so it needs no timer.

| real nodes | busy | delay, ms |
| --- | --- | --- |
| 15 on 32 cores, by day | 24 to 31% | 0.2 |
| 5 on five cores, a light night: the leader | 63% | 0.4 |
| 15 on 32 cores, a night that waited for its disk: the three busiest | 82 to 90% | 2.8 to 10 |
| there, four of the next five | 66 to 70% | 0.7 to 2.0 |

The first and the last two rows are the waits of clients' requests, which we measured first. From them we took 2 ms as the point at which a busy loop is saturated.
Evening out the nodes of one site still goes by the share, which is the better measure of how much work would move.

## Spreading leaders

Rotterdam and Genoa are almost equally central, and a write waits about four times its leader's delay. So 1 ms of queue outweighs the difference.

- **Pricing every site's queue in the model: not built.** All of a node's groups would see the same gain, and leave together. [A charge for being busy](placement.md) lost in that way.
- **Chosen: the model charges for a longer queue, and rewards no shorter one.** The node itself lets a tenth of its time go every 4 s, and only groups that gain (`rebalance/spill.go`).
  A delay counts beyond 1 ms and twice the sites' median, and for at most 8 ms.

In the simulation, with 15 nodes, a tenth of the rate and one seed, the night's mean in ms for each 5 s from dusk:

| `-cpu-cost` | before | after |
| --- | --- | --- |
| 1.4 | 123, 99, 85, 84, 84 | 103, 87, 84, 82, 84 |
| 1.8, which is more than one node can carry | 296, 258, 431, 514; 16 failed | 1,291, 1,253, 966, 396; 1,960 failed |

The loads had left the two with different groups, and a different node was overloaded in each, so neither row proves much. The second was run before the bound of 8 ms, and is why we added it:
without one, a long queue at the best site could keep leaders in the worst.

**We first took only the first millisecond for noise.** In one night of 15 real nodes on 32 cores, the eight busiest loops were all 77 to 88% busy and waited 2 to 7 ms. Leaders spilled over 30 times, to and fro among three sites, and the night took
115 to 140 ms, where an earlier build had taken 85. Other changes lay between those too. In a second night, with three loops that stood out, one leader spilled. What all the sites have in common is now left out, as it is for links. That has not been timed.

## Overload

Five simulated nodes were offered two to four times what they could carry, by clients that wait for 10 s. Figures are for the steady state.

| limit | change | served a second | mean | longest | timed out |
| --- | --- | --- | --- | --- | --- |
| disks | none | 512 | 4.3 s | 8.0 s | 416 in 12 s |
| | a backlogged disk strains its node, as a full loop does | 694 | 3.8 | 6.4 | 0 |
| | **instead, it gives the window for writes the short target** | 649 | 2.1 | 3.1 | 0 |
| | and a standing line waits for 250 ms, and not 1 s | 656 | 1.2 | 2.2 | 0 |
| loops | **none** | 1,600 to 1,670 | 1.6 | 2.3 | 0 |
| | a standing line waits for 250 ms, and not 1 s | 1,570 to 1,640 | 1.6 to 1.9 | 3.2 | 0 |
| | and goes on standing while it is refused | 1,630 | 0.9 | 1.7 | 0 |

**A disk is backlogged** when over 100 ms of a sync is due to its bytes (`admission/disk.go`). Holding back writes would only harm a disk that stalls, or is slow however little it writes.
So the sync must be that much longer than a small one, and its bytes must need that long at the best rate of late. Heartbeats spread the news, and nodes of version 14 ignore it.

**Strain was not enough,** because the main window forgets a request after 0.9 s, and so let in as much as the disks took. The window for writes forgets none while it is pressed.

**We expected the shorter wait to do it alone.** But refusals then emptied the line, the next counted as a burst, and that may wait for 4 s. A mark on the whole queue mended the loops' case only,
since a line of 128 or fewer never stood, and at these rates that is half a second. The mark is now on the line.

**The mark was kept, and the 250 ms were not** ("admission: let a standing line wait for an eighth of the timeout again"). Five real nodes on five cores were given a little more than they could carry for 22 s, by the benchmark's client, which has a budget of retries.
With 1 s, 27,000 and 9,000 of 910,000 operations failed, and the medians were 1.1 and 0.6 s. With 250 ms, alternately, 126,000 and 45,000 failed, at 0.7 and 0.5 s. A hard dusk is such an overload, and should fail as little as it can.

A client with a short timeout waits for an eighth of that, and it is those that the mark helps. With 1.5 s and full loops, 0 to 141 requests timed out in 8 s on eight seeds, with the mark on the queue, where 29 to 560 had.
With full disks, 545 to 668 a second are served on six seeds, where next to none were.

**A swamped line waits for 125 ms.** That is one that stands and has lost over a quarter of its last 256 requests, so a slight overload keeps its second. Behind the simulation's full disks the mean went from 2.1 s to 1.2, and 630 a second were served for 649.
Fifteen real nodes played the night on a disk [held to 170 MB/s](cost-of-moves.md), which is half of what it needs. These are two stretches of one run each, from the nodes' histograms, which count refusals too:

| | writes served a second | answers after over 1 s, for each 100 served | after over 2 s |
| --- | --- | --- | --- |
| before | 18,400, 18,900 | 182, 182 | 11, 21 |
| with this, and [a window that is patient for longer](cost-of-moves.md#what-each-change-gains) | 15,200, 19,500 | 27, 28 | 4, 5 |

**What was left,** until [a later fix](bug-overload-delays.md). The aim was a 99th percentile under 1 s, and that is missed. The window's own target is a mean of 450 ms, and the first 4 s of an overload count as a burst.

**In the history.** The short wait in a standing line came with c0102212. It lost, and 3057fe40 took it out.
