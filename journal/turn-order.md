# What a turn does first

**Summary.** Under load a write took 12 to 19 ms longer than its distance explains, partly because each iteration of the
event loop applied entries before it synced and sent anything. We measured eleven changes to ordering, batching and
scheduling, running two builds at once on the same cores to cancel the noise. Only one was kept: sync and send what is
ready, and then apply. It gains nothing on a calm machine, and up to 5 ms of a write's latency on a crowded one. Longer
and shorter batches were both no better.

## The problem

At night a write waits some 12 to 19 ms longer than its distance explains, and passes through a loop seven times on the way. In the
third round of [cpu.md](cpu.md) no one stage was much of that. But the kernel's own counts showed that a node's threads spend as long
*waiting* for a processor as running on one, and up to three times as long, while a quarter of the machine is idle. So a turn takes
twice its CPU time, and whatever is at the end of a turn waits for all of it.

Everything was at the end. A turn took in its inputs, logged entries, applied the stable ones, and only then began the next sync and sent its
packets. Applying is a third of the loop's time, and only one of a write's seven passes needs it.

## Measuring in pairs

Runs of one build, one after another, gave 71 to 98 ms for a night's put, which hid every change that we tried. **So two builds now run
at the same time, each in its own lab on the same cores**, and suffer the same noise. That shows a difference of about 1 ms. It cannot show what
a build gains by leaving the machine emptier, since both get that.

Most pairs had three sites (20, 135 and 150 ms apart) of one node each, on 12 cores, with the load that a node has at half of Harbourline's rate.
The rest of the machine was busy. Cells are the mean wait of a put in the settled night, in ms, without the change and with it. The distance allows 58.

| change | each pair | CPU | kept |
| --- | --- | --- | --- |
| **sync and send what is ready, then apply** | 76.1, 73.1 · 68.8, 68.8 · 78.6, 77.1 · 87.4, 83.9 · 88.8, 83.9 | 0 to +2% | **yes** |
| also send acknowledgements before taking in packets | 84.4, 82.9 · 72.0, 72.1 | 0 to +9% | no |
| apply a third of the backlog in each turn | 79.4, 81.3 · 87.7, 90.6 | +1 to +9% | no |
| turns and writes on the goroutine that has the input | 99.4, 99.7 · 74.1, 78.6 | −3% | no |
| building with a profile (PGO), at a lighter load | 67.7, 67.8 | +1% | no |
| no gathering of proposals | 67.3, 68.5 · 73.1, 74.1 · 79.3, 81.7 | +4 to +11% | no |
| gathering for up to 8 ms, not 4 | 85.6, 84.5 · 71.2, 72.6 | −5 to −7% | no |
| far links write at once | 76.0, 77.9 · 76.2, 80.6 | +4 to +6% | no |
| far links wait twice as long | 74.7, 74.9 · 71.4, 72.3 | −4 to −10% | no |
| no spacing of syncs | 74.2, 75.9 · 66.2, 66.0 | −6 to +3% | no |
| syncs 3 ms apart, not 1 | 66.1, 68.2 · 78.7, 80.6 | −4 to −5% | no |

The first row gains nothing on a calm machine, and up to 5 ms on a crowded one. (Its first three pairs were of a prototype, and in the second and third the other
build had unrelated changes too.) It costs a second round of packets, so a turn does it only when
it has four entries or more to apply. It needs no new argument for safety: to the others it is a turn that applied nothing, and then another.

The last six rows say that the batching is at a flat optimum. We had expected that at least one of those waits was too long.

## Wrong guesses

- **That Go's scheduler was the cost to cut.** It is a seventh of the busy time by day, and the runtime's monitor thread makes a fifth of all context switches. So
  we let a packet's reader take the turn itself, let the turn write to idle sockets, and gave the monitor 2 ms of timer slack ("Try taking turns
  and writing packets on whichever goroutine has the input"). At light loads those saved up to 9% of the CPU in a pair; at a real one 3%, and no waiting.
  A write from the turn could also have blocked it, and the slack needs a privilege.
- **That placing copies in columns would thin the links.** With every move taking all five copies along, nine nodes used the same CPU and switched context as often.
  That run had no day before its night, so the copies may have been in columns anyway. It is not settled.
- **That the kernel could be asked for better.** Slices of 100 µs made local reads slower (1.48 ms against 1.09, one run each). `SCHED_BATCH` was lost in the noise.
- **That the controller was late.** By arithmetic on one full day's record, all its leader moves cost 0.1 ms of the mean, and nightfall as a whole 0.3.
