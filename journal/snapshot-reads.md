# Every read is a snapshot

**Summary.** A read across busy groups had to find an instant at which none of its keys was changing. It retried and held writers off,
by ten mechanisms, and still took over 2 s at times. We could go on tuning that, or read at a timestamp, which makes the order between
unrelated keys rest on a bound on clock skew. We read at a timestamp. The five promises still need no such bound. Under contention and
faults at 400 tasks a second the slowest request is 1.3 s, and at 1,200 none of half a million is late.

## The problem

The first design asked for strict serializability with no use of clocks. Three passes of tuning followed ([contention](contention.md),
[bounds](bounds.md)): a survey in overlapping rounds, reads at the leaders, truces, and convoys of writers. On separate machines 27 of 622,164
contended requests still took over 2 s. And a header was only nearly a snapshot. Under a 200 ms stall, listing and then watching from it would
have lost a write in 29 tries of 30, and etcd's `Election` had two leaders in 16 rounds of 20.

## What we gave up, on purpose

That revisions follow real time between *unrelated* keys now needs cluster times within 5 ms of each other. Beyond that the history is still
serializable in revision order, and no read misses a write to its own keys. [docs/promises.md](../docs/promises.md) says so.
[cluster-time.md](cluster-time.md) has how the clocks are kept that close, and [closings.md](closings.md) how a replica knows that a snapshot is complete.

Reads also wait while a group has no leader. Under `rowaa` they did not.

## The design, and its choices

A read starts at its coordinator's clock reading, takes the plan's linearizable path, and is raised once to any later version of its keys.

| question | chosen | and not |
| --- | --- | --- |
| who asks about a lock | The replica, before it answers. The coordinator is then 25 lines. | The coordinator, which would need a third round to read the keys again. |
| how a committed lock is read | Its writes are laid over the store for that read (`kv.Overlay`). | Waiting for the resolution, which costs a WAN round trip, or a dead coordinator's timeout. |
| who raises the revision | Each replica, on the spot, however many groups the read has. | Only for reads of one group, which is a second path and saves little. |
| how later versions are found | The keys of the last 300 ms of writes, in memory. Beyond that it says "perhaps", which costs a round. | Scanning the store, which would make a page of a large range cost the whole range. |
| where the commit wait is | At the coordinator, once. | At each replica, where the waits of two rounds would add up. |

Only the chosen column was built. Gone are the survey, truces, convoys, firsthand reads and their proofs, delegated reads and their hedges,
and the gossip about the newest revision.

## Contention

`BenchmarkContention`, on virtual time. The slowest request in ms, over four seeds of 30 s:

| tasks a second | switching | before | a node crashing | before | any fault | before |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 560 | 1,013 | 839 | 1,362 | 976 | 1,383 |
| 200 | 714 | 1,212 | 1,377 | 1,513 | 1,018 | 1,480 |
| 300 | 794 | 1,341 | 1,094 | 1,663 | 1,037 | 1,604 |
| 400 | 1,116 | | 1,125 | | 1,320 | |

**At 1,200 that was not enough.** Reads were done in 1.3 s, but 18 of 257,000 requests were late and 5 failed, all writers. Each hot key was
locked about 70% of the time, and a third of the locks were on keys that a transaction only read. Such a key decides nothing, and its answer
can be read after the commit, from the snapshot just below. So a prepare now locks only what it writes or compares. It still waits for others'
write locks on the rest, or a wrong clock could make it miss an acknowledged write.

| with faults, at 1,200 | median of a read-write transaction | its p99 | slowest of all | late | failed |
| --- | --- | --- | --- | --- | --- |
| locking all its keys | 488 | 1,939 | 2,717 | 18 | 5 |
| locking what it writes or compares | 297 | 1,028 | 1,660 | 0 | 0 |

On 50 seeds each of switching, crashing and any fault, no request was late or failed, at either rate. Of 1.7 million at 400 the slowest took 1.37 s,
and of 5.1 million at 1,200, 1.97 s.

## On real processes

`harbourline.yaml` at half its rate and 0.3 of its length, alternately, on a 32-core machine that ran nothing else. Times are ms, by seed.

| | before | after |
| --- | --- | --- |
| mean | 26.5, 26.2, 31.8 | 26.1, 26.9, 26.2 |
| p99 | 214, 214, 239 | 210, 214, 214 |
| local reads by day, p99 | 15, 22, 58 | 12, 47, 31 |
| the port closure, mean | 11.0, 10.7, 12.9 | 11.4, 11.5, 11.7 |
| reads across groups at night, p99 | 305, 305, 313 | 157, 165, 163 |
| transfers at night, mean | 214, 210, 255 | 204, 197, 190 |

The host seems to have disturbed the third run of "before". Without it the two means are 26.3 and 26.4. Local reads' p99 varies too much between
such short runs to show 10%. **The port closure is about 0.7 ms slower.** Over a whole run 0.27% of operations waited for a closing, which adds
0.2 ms to the mean, and half of those were in that phase. Commit waits add 0.04 ms. About 20 reads in a run took a second round.

Transfers among 5,000 accounts with a skew of 0.9 succeeded 192, 198 and 192 times a second, against 190, 190 and 187.
`test/revisions` now passes with and without its stalls. [long-runs.md](long-runs.md) has the hour of `chaos`.

## A blind spot that this made

With good clocks, a read at the present revision is fresh even if the leases or the stability rule are broken. A planted bug in that rule passed
400 seeds. The simulation's `TestLagging` therefore starts reads 5 s in the past. **The tests of real processes have no such mode.**

## Wrong guesses

- That "future revision" could be decided by the clock alone. Within the first hundred seeds, a node that was behind called a revision future
  that another had handed out. It still asks every group first, and now waits for a revision that is within 1.6 s of its clock.
- That a reader whose closings are late should pass its reads to the leader. Behind a full uplink the answers took half of the link, and the
  leader could not even hand over.
