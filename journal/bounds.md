# Two seconds on keys that everybody wants

**Summary.** On heavily contended keys some requests were still over 2 s late, mostly reads across groups that never
found their keys quiet. We tried pausing writers for longer, pausing whole groups, and shortening the quiet that a read
needs. The last won: such a read asks the leaders directly and overlaps its rounds, and holds writers back only briefly.
In simulation, with switches and faults, the late requests among about 100,000 fell from 145 to none, while the median
put rose from 206 to 277 ms. On real processes a few requests around a failover still broke the bound.

The reads described here have since been replaced by [snapshots](snapshot-reads.md).

[contention.md](contention.md) stopped hot keys from collapsing, and left a tail: at the default rate of `shapeshift chaos`,
some requests were still more than 2 s late, with or without a fault. This is where that time went, and what removed most of it.
It took three passes. [The second](#the-second-pass) has the design of truces, and [the third](#the-third-pass) the present numbers, and what is left.

Unless said otherwise, numbers are on virtual time, from eight seeds of 30 s at 400 tasks a second (85,000 to 100,000 requests):

    go test ./lab/sim -run XXX -bench 'Contention/.*-400' -benchtime 1x -seeds 8

A request is *late* if it is 2 s over the median of its kind. Late ones come in clusters, so their count is noisy, and
designs were compared by how many were 1 s and 1.5 s over.

## Where the time went

- **Writers alone were fine.** With truces switched off, the slowest put took 1.5 s, through crashes too. But 11% of the
  scans were late, and 1% never finished.
- **A slow scan spent 11 to 15 rounds failing.** It waited up to 1.2 s for its truce to begin, and then up to 1 s more for the
  backlog of the last truce to drain.
- **Writers could afford no more truces.** Stopping every leader for 250 ms in 600 made 12 puts late, and 450 in 900 made 131.

So the thing to shrink was the quiet that a read needs. A write was ambiguous to a reader for about 400 ms: while it was in
flight, and then until a whole round had ended and the next had too. A busy shelf has 22 writes a second.

## The design

**Ask the leaders** (`serve/firsthand.go`). A leader is the first to know what is stable, except for direct entries. So while
some keys are read *firsthand*, their writes are not direct, and to the leader each takes effect at one instant. Writes of
other keys stay direct, unless they would reveal one of those. A read goes firsthand once it has met a lock or failed a round,
and if its leaders share a site, it moves there. A leader with no lease answers at once, and names an entry that it has yet to
make. Only the answers that are finally relied on wait for that *proof* to be stable.

**Overlap the rounds** (`txn/survey.go`). One begins whenever there is news, and otherwise at each tick. Leaders list the locks
that are still in flight, so their votes are asked about early. A write is then ambiguous for about one round trip to its leader,
which is nothing in the leader's site. A node's reads share 500 such rounds a second, and are answered from a short list of
recent changes. Searching the store for each had saturated the readers' pool, and failed a tenth of the scans.

**Let leaders collect the votes** (`serve/pursuit.go`). Giving up direct entries took the mean lock from 231 ms to 335. But the
votes alone decide, so a leader whose keys are wanted asks the other groups itself, and unlocks without the coordinator: 230 ms.
If its own vote is the last, one entry both votes and commits. Such a writer takes no lock, so it need not queue either.

**Truces remain, as a short last step.** One starts 150 ms after a read of busy keys, and lapses if the read is itself held up by a
failover. It holds no writer that is 1.1 s old.

**Failovers are shorter.** A node that could send but not hear went on renewing its lease until it was evicted, which stopped
its groups for 1.65 s. Its lease is now left to run out. And requests again travel with the vote: see the wrong guesses.

A transaction that meets no other pays for none of this, but for a few bytes in its messages.

## Results

Requests that were over their median by 1 s, by 1.5 s and by 2 s:

| | switching | crashing | switching, and a crash, cut or pause every 10 s |
| --- | --- | --- | --- |
| before | 1,087, 71, **4** | 1,739, 232, **26** | 3,188, 641, **145**, and 6 failed |
| firsthand, overlapping, no truce at all | 574, 114, **32** | 566, 92, **15** | |
| with truces | 111, 4, **0** | 273, 19, **0** | |
| with the rest, and truces after 300 ms | 45, 1, **0** | 188, 5, **0** | 258, 17, **2** |
| final: after 150 ms, and proofs wait out a failover | 27, 0, **0** | 225, 14, **0** | 358, 22, **0** |

The last two rows differ by little more than noise. The last two changes were made when `TestHotKeysHoldNobodyUp` found a late
read. On sixteen other seeds, the earlier truce took the last column from 814, 79 and 2 to 727, 44 and 0.

The price is in the median put on these keys, which rose from 206 ms to 277. The median scan fell from 401 to 296.

On real processes: `shapeshift chaos` at its defaults, on virtual machines of eight cores, whose speeds vary. No answer was wrong.

| | away from faults: late, of how many, worst | around faults |
| --- | --- | --- |
| before, 2 minutes with no faults | 12 of 60,415; 3.14 s | |
| with firsthand reads, the same | 0 of 60,446; 1.96 s | |
| with firsthand reads, three runs of 4 or 5 minutes | 0 of 49,022; 1.51 s | 13 of 284,051; 2.75 s |
| halfway, two runs of 6 minutes | 6 of 42,819; 2.05 s | 181 of 266,518; 3.82 s |
| with truces after 300 ms, three runs of 6 minutes | 0 of 61,241; 1.50 s | 31 of 399,524; 2.74 s |
| with truces after 150 ms, three runs of 5 minutes | 0 of 56,780; 1.38 s | 3 of 333,914; 2.73 s |

The counts of the fourth row include 21 errors, such as "too many requests", which is why a queue must now be long, as well as old, to turn anyone away.

## What was left after the first pass

**Switches alone now keep the bound, with half a second to spare. Faults do not always**, on these keys: each of the last three
runs had one late request. No key that others were not writing was delayed by more than 1.53 s. The causes that are known:

1. *A read that was already slow meets a failover.* 0.7 s of trying, 1.0 s of waiting, and 0.5 s to finish among the writes
   that waited too.
2. *A backlog outlasts a long outage.* A cut of two sites can stop a group for as long as it lasts. The unconditional transactions
   that gathered then hold some keys while they wait for others, and took up to 5 s to drain, into the next fault. That was 26 of
   the 31 above, on the busiest machine. The simulation drains them in 2 s, and why real processes can be slower is not known.
3. *A crash during a merge, and a handover back soon after.* With truces after 300 ms, all 7,519 timed seeds among the first
   40,000 passed, the slowest at 1.83 s. Seed 6746 then failed at 2.27 s, and has been mended, as has a proof that was lost in a
   handover ([bugs.md](bugs.md)). With both, 24 seeds of switching through faults have one late request in 257,000, at 2.47 s.

`TestHotKeysHoldNobodyUp` holds the simulation to the bound at the full rate. `TestShortRun` stays at a quarter of it: the full
rate needs about four cores, and would sometimes fail.

## Goodput on hot accounts

`shapeshift bench workloads/hot-accounts.yaml`: 200 transfers a second with a skew of 0.9, each tried again until it succeeds or
10 s have passed, beside 5,000 reads a second of other keys. Fifteen nodes and the load shared a virtual machine of eight cores.
Such machines vary in speed by up to a factor of two, and the later build has others' work in it too. Transfers that succeeded,
for each second of their phase:

| | 500,000 accounts, evenly | skewed | 5,000 | 50 | p99 of the other reads, at 50 |
| --- | --- | --- | --- | --- | --- |
| before | 201 | 200 | 176 | 12 | 1,434 ms |
| after, on the same machine | 201 | 200 | 183 | 79 | 20 ms |
| after, on two others | 201, 201 | 200, 201 | 177, 187 | 50, 78 | 90 and 17 ms |
| with truces after 150 ms, on the same three | 201 each | 201, 200, 200 | 181, 180, 183 | 57, 51, 60 | 15, 101 and 16 ms |

"After" is with truces after 300 ms, so the bound was bought with some goodput. No answer was wrong. Fifty accounts cannot take 200 transfers a second across oceans, so most of those fail; but what is left no
longer collapses. Waking a queue used to start every waiter again, and each searched the queue: with some 2,000 clients
retrying, that was half of all the CPU time. It now passes over those that are still behind its head.

## What was tried, and lost

| idea | result |
| --- | --- |
| A truce that holds older writers too, from 800 ms (before the rest) | 173 late while crashing, against 26 |
| The same from 700 or 900 ms, on top of the new design | no gain for reads, and more late writers |
| Aborting a waiting transaction for the sake of one that needs no lock | those aborted starved: 7 late after long outages, against 0 |
| Sparing conditional writers for the first 400 ms of a truce | goodput on 50 accounts rose from 27 to 33 a second, but a third more requests were 1.5 s over |
| Turning away a transaction if one of its groups has no majority (commit "Turn away a transaction across groups if one of them has no majority, before it locks the others") | on real processes under cuts alone, 33 late in 77,180, against 1 in 77,349 |
| Suspecting a deadlock at once | no clear difference |

Rejected on paper, since each needs either a bound on how far clocks differ or a wait in every write: commit wait as in Spanner,
and holding back only the *answers* of writers that a read has left out. Ordering blind writes by Skeen's algorithm would drain
a backlog in two rounds, where locks take one for each link of the longest chain.

## Wrong guesses

- *Sending requests along with the vote cost goodput.* It did not. `TestGoodputLevelsOff` compared two numbers whose means were
  nearly equal, and failed for two seeds in eight. The test is unchanged, and the system now gives it room: over eight seeds,
  77 to 96 transfers under the light load, and 107 to 166 under the heavy one.
- *The first version was right, since 300 seeds passed.* It had two ways to give a stale answer, one found by a seed and one by
  the model check, each within minutes. See [bugs.md](bugs.md) and [model-check.md](model-check.md).

## The second pass

Every request over 1.2 s was traced, on real processes and in the simulation, with the life of each call at each copy. The late ones
had nearly all begun *before* the fault, and were 0.4 to 1.2 s old when it came. So the sum had to shrink in all three of its terms.
Much of the time went on plain waste and on bugs, which no tuning would have found: [failover.md](failover.md) and [bugs.md](bugs.md).

Designs were compared on a harsher variant of `failing-400`, which is not kept: a whole site fails every 8 s, and groups also split and merge.

**A truce older than 1.1 s did nothing but delay.** Writers then left it at the rate at which they had come, each 1.1 s late, so
the keys were as busy as ever, and a writer that met a failover next had no time left. Writers now leave in **convoys**, twice a second,
at the same readings of the clock in every group. The quiet between two serves every read, and no writer waits for more than one
or two. A read that is 1.1 s old stops the convoys of much younger writers, and keeps its truce through a failover.

**Reads waited for nothing.** Each one-key part of a wider read sat out a lock for 300 ms, though the survey needs none to go.
A read that was tried again gave up the entry that it had nearly got, for newer ones. Answers were fetched only after the proof.

**A backlog is shed, not drained.** A transaction that is 2.5 s old and still queues for a lock is turned away, safe to retry. In 38 cuts
of two sites, a request sent as the cut ended then took at most 2.1 s; before, 3 of 13 cuts made it over 3 s. It is not always enough:
a later cut, on a saturated machine, made it 4.4 s. Skeen's ordering was not built. It would change when a transaction takes effect, on which the survey's proof rests.

Requests over their median by 1 s, 1.5 s, 1.75 s and 2 s:

| | seeds | requests | 1 s | 1.5 s | 1.75 s | 2 s | mean wait, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 1 to 30 | 499,000 | 2,949 | 197 | 53 | **16** | 307 |
| after | 1 to 30 | 501,000 | 788 | 32 | 9 | **2** | 271 |
| after | 31 to 90 | 1,002,000 | 1,355 | 32 | 0 | **0** | 269 |
| the same, but no read stops a convoy | 31 to 90 | 1,004,000 | 1,312 | 51 | 11 | 2 | 269 |

On `failing-400` itself, with 24 seeds, the slowest request fell from 2.23 s to 1.88 s, its median included, and a put's p99 from 1,115 ms to 849.
Goodput on hot accounts was as before with 50 of them, and a tenth better with 10. With 10, a few transfers are now late or turned away while
the accounts do not exist yet, since a comparison with an absent key cannot be refuted early.

Here is every run of `shapeshift chaos` at the default rate in this pass, but for the one of cuts alone. Each had a virtual machine of eight
cores, and none gave a wrong answer. All but the last four rows were builds with tracing, and some had only the harder kinds of fault.

| build | runs | requests | late | worst |
| --- | --- | --- | --- | --- |
| before | 3 of 4 min | 373,000 | 4 | 2.41 s |
| convoys and shorter failovers, uncommitted; broke promise 4 | 2 of 6 min | 362,000 | 0 | 1.85 s |
| with that mended; from here a slow disk excuses nobody | 4 of 6 or 8 min | 847,000 | 1 | 2.20 s |
| with shedding, on machines that were saturated | 3 of 12 min | 1,072,000 | 33 | 4.21 s |
| with a slow leader's handover mended; disk faults alone | 2 of 5 min | 307,000 | 0 | 1.59 s |
| the same, untraced, and interrupted for the next build | 2 of 2 min | 82,000 | 0 | 1.63 s |
| with old reads stopping convoys, all faults, on a host that was short of processors | 21 min | 618,000 | 98 | 6.54 s |
| the same on another such machine, which **collapsed** after 10 minutes | 16 min of 21 | 414,000 | 58,000 | timed out |
| final but for one line; cuts and losses of sites alone | 4 min | 117,000 | 1 | 2.02 s |

### What lost

| idea | result |
| --- | --- |
| No truce: leaders make nothing stable for 200 ms in every 500 | 157 over 1.5 s in 166,000, eight times as many as with truces. Each burst brought new locks to ask about |
| The same only for old reads, beside convoys | 78 in 333,000, against 18 |
| Old reads stop older writers too | 86 in 266,000, against 56 |
| Truces from 0, 400, 600 or 1,000 ms; writers exempt from 700 or 1,600 ms; four times the rounds | nothing beyond the noise, or worse |

### What is left

**The bound is ten times better kept in the simulation.** [long-runs.md](long-runs.md) has the later runs on real processes. At this point:

1. *With processors to spare*, about one request in a million is late: it was slow already, and then met a failover.
2. *On a busy machine it is far worse.* The load needs five or six of these eight cores, and the host took away a tenth and more of the last two long runs' time.
   One had 98 late, 96 of them in two clusters that were not traced. The other became overloaded after a `kill-all`, and stayed so for five minutes,
   until a rebuild timed out and ended the run. It also refused a minority late, 33 times. Its answers were right. The store's own reads
   kept it down, and that has been mended since: see [overload.md](overload.md#a-storm-of-reads).

In the simulation, all of 7,763 timed seeds from 300,001 pass on the final build, and 5,000 seeds of all kinds from 350,001 on the commit before.
All 24 planted bugs were caught at about that commit.

## The third pass

The slowest requests were traced again, on real processes and on the harsher variant. A profile of `chaos` put under a quarter of its CPU
in the loops, and most in sockets and the scheduler, so there was no work of the protocol's to save. **The margin is now wider with no fault, and on keys that are
overloaded. Around a fault it is only a little wider, and a run of `chaos` on the result still broke the bound.**

What the slowest waited for, and what was done:

- **Their truce.** A read asked for one only after its first round, which a failover holds up. One whose delegate had died began from nothing. A read
  that is known to be of busy keys now asks at once. One whose proof is held up by a failure is tried again beside it.
- **One voluntary stop after another**: a freeze, a handover and a freeze again made one read late half a second *after* its fault had ended. A leader now puts those off
  while a request in its hands is 0.5 s old, for at most 2 s. So a switch of busy keys can take that much longer to finish.
- **Three bugs**: a deaf heir, a younger transaction's lock, and a freeze with no leader. See [bugs.md](bugs.md#found-in-a-third-pass-at-the-bound).
  In 120 handovers whose heir went deaf, the longest stall fell from 2,368 ms to 1,158, and the median from 1,075 to 877.

Requests over their median by 1 s, 1.25 s, 1.5 s and 2 s, on virtual time:

| | seeds | requests | 1 s | 1.25 s | 1.5 s | 2 s | worst, ms | mean wait, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| faults, before | 1 to 48 | 801,000 | 1,338 | 260 | 51 | 0 | 1,987 | 273 |
| faults, after | the same, which were traced | 800,000 | 910 | 139 | 21 | 0 | 1,797 | 276 |
| faults, before | 101 to 148 | 800,000 | 1,183 | 213 | 26 | 0 | 1,786 | 272 |
| **faults, after** | **the same, never looked at** | 801,000 | 1,029 | 174 | 22 | 0 | 1,775 | 272 |
| switches alone, before | 201 to 212 | 118,000 | 26 | 1 | 0 | 0 | 1,330 | 262 |
| switches alone, after | the same | 119,000 | 6 | 0 | 0 | 0 | 1,193 | 250 |

The first two rows flatter it: they are of the seeds that the changes were made for, and detours came in between. The fair comparison is the next two,
and its gain is not much more than the noise. The changes were measured in batches, so the second attempt beside a proof has no number of its own.

### Can a read across groups have a bounded number of rounds?

Not without stopping writers. A strict read needs one instant at which it knows every group. Leaders could hold their keys still for it, but that takes a round trip of
each group's time, and a busy shelf has nine scans a second. A snapshot at a revision is bounded, and not strict. So the bound is on time, and is bought from the writers.

At three times the rate, writers queue for over a second, so all are old enough to pass any truce. Reads failed for 3 s, and then joined those same queues for locks.
A read whose rounds have failed for 1.5 s now says that it *starves*. That stops writers of any age, but for half a second in every one and a half. Locks remain, from 5 s.
Six seeds of 15 s at 1,200 tasks a second, with switches and no faults, and 111,000 requests:

| | late | worst, over its median | failed, nearly all as "too many requests" |
| --- | --- | --- | --- |
| before | 769 | 7.5 s | 853 |
| locks after 1.2 s | 770 | 7.5 s | 1,190 |
| a read of 1.1 s stops all writers between convoys; locks after 3 s | 179 | 7.5 s | 724 |
| a read of 1.1 s stops them for 1 s in 1.5; no locks | 94 | 2.8 s | 618 |
| **the same from 1.5 s of failed rounds; locks after 5 s** | **148** | **2.9 s** | **441** |

The fourth row would also strike after every failover, when old writers have no time to spare. The mean wait rose from 618 ms to 636. Such keys are still late, and this was not run on real processes.

### What lost

| idea | result |
| --- | --- |
| A new leader starts truces first, then plain writes, then prepares by age; and a read gives up its delegate at the first doubt | 186 over 1.25 s, against 171 |
| Reads stop convoys from 0.8 s | 140 against 139, and two were late |

### What is left

All of 751 fresh timed seeds pass, the slowest at 1.42 s. `shapeshift chaos --seed 1` ran once before these changes and once after, on six cores of a shared machine:

| | lasted | requests | worst away from faults | around faults |
| --- | --- | --- | --- | --- |
| before, with tracing | 3 min | 92,000 | 1.45 s | none late; 1.83 s |
| after, with cuts of links among the faults | 3.5 min | 106,000 | 0.91 s | **2 late; 2.46 s** |

The worst was a scan of two groups led from Singapore, whose writers were already waiting up to 1.6 s. It was 0.9 s old when Singapore was cut off. The failover took 0.75 s.
Then the writers that had gathered, all too old for a truce to hold, went through their locks in turn for 0.8 s, and every waiting scan ended 0.15 to 0.3 s later.
**That backlog is what remains.** The read and the writers have both used up their time, and one of them must go second. Ordering blind writes without locks would shorten it. That has not been built.
