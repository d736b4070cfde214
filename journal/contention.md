# Hot keys across groups

**Summary.** On hot keys that span groups, latency grew to 8 s and requests failed, because wide reads took locks and
refused transactions came straight back. We compared locking reads, pausing all writers at intervals, and pausing only
those younger than the read. Now reads across groups take no locks and validate in rounds, one that keeps failing
briefly holds back younger writers, and writers queue by age (wound-wait). In simulation that left 7 to 50 late
operations in 100,000, against 238 or more with pauses for all writers. On real processes, 857 late or failed operations
in about 15,000 became 4.

The reads described here have since been replaced by [snapshots](snapshot-reads.md).

*[bounds.md](bounds.md) carries on from here, and has the present timings of truces.*

## The problem

`shapeshift chaos --faults none` sends 400 tasks a second at 96 registers and 24 accounts, whose
leaders are oceans apart. A fifth of them read many keys. No answer was wrong, but waits grew to 8 s
and ended in errors, even for plain puts, and the cluster needed a minute and a half to recover.

The machine was too busy to measure on, so the load was rebuilt on virtual time, with every history
checked for strict serializability:

    go test ./lab/sim -run XXX -bench Contention -benchtime 1x [-seeds 8]

*Late* below means more than 2 s over the median of its kind, which is what `chaos` fails on. Each seed
is 30 s. *Switching* changes protocols and leaders all the time; *crashing* kills a node every 10 s.

There were three causes, which fed each other:

1. A read of many keys waited until none was locked, which for 24 busy keys is never. It then took
   locks of its own, for three rounds, and writers queued behind those.
2. A younger transaction was refused, but kept its other locks for a round trip, and came straight back.
   With 10 accounts and 25 transfers a second there were 44,692 refusals for 3,054 transfers.
3. A transaction whose comparison had already failed still queued, and with an `Else`, still locked.

## The design

**Reads take no locks and wait for none** (`txn/survey.go`). A transaction takes effect when its last
vote is stable. Each round of a read sees every group's floor and locks, and *canvasses* the votes of
the locks seen before. If no key changed between two rounds, and each lock's transaction was known to be
decided before them or still lacked a vote after, the state at the instant between them is known. The
answers are then read from those versions. One group may keep changing if the rest stand still on both
sides of it. No clock comes into this. With nothing in the way it is the same two rounds as before.

**A read that keeps failing asks for a truce** (`serve/truce.go`). The leaders keep younger writers off
its keys until it is done. That is in no log and promises nothing, so it cannot make an answer wrong.
Truces begin at multiples of 800 ms, so that many reads share one, and no writer is held once it is
1.5 s old. After 3 s a read still falls back on locks, so that it cannot starve.

**Writers queue by age, and nobody is refused** (`serve/locks.go`). An older transaction that has waited
100 ms for a younger one's lock has that one finished, which breaks any deadlock. A prepare that finds a
queue 2.5 s long is turned away with "too many requests".

**Losers leave at once.** A comparison with a revision that has been replaced is false for ever, so the
leader says so without a log entry, however long the queue. An `Else` that only reads is run as a read.

## What was tried

The first model of the load spread it evenly over six groups. Late operations, at 400 tasks a second:

| design | switching | crashing | of about |
| --- | --- | --- | --- |
| Locks after two failed confirmations | on real processes, 857 late or failed | | 14,690 |
| Re-read only the hot group; locked reads together, once a second | too slow to simulate: stopped unfinished | | |
| Survey; truce for 450 ms of each 700, for all writers | 3 | 15 | 50,000 |
| The same, 450 of 600 | 1 | 11 | 50,000 |
| and replies list the latest commits, which saves a round | 2 | 4 | 50,000 |
| and rounds timed to the truce | 1 | 19 | 50,000 |
| Truce by age, from the read's own start | 0 | 9 | 150,000 |
| Truce by age, from the next multiple of 800 ms | 0 | 1 | 150,000 |

The second row is commit "Let reads past one hot key, gather the reads that need locks, and keep the key
cache across installs", and the third "Read busy keys by survey and truce instead of locks, and queue
writers by age instead of refusing them".

That looked finished, and real processes said otherwise: 5 late in 14,885, and a median put of 409 ms
where the model had 176. The real load favours four shelves, splits them, and scans whole ones. With that
in the model its median put was 386 ms. Late operations in about 100,000, switching:

| truce | late | failed |
| --- | --- | --- |
| None before 2.5 s (half as many operations) | 262 | 0 |
| For all writers, 550 ms of each 1,100 | 917 | 106 |
| For all writers, 600 ms of each 1,200 | 238 | 0 |
| By age, with no limit on a writer's wait | 52 | 0 |
| By age; no writer held beyond 0.75 s | 134 | 0 |
| By age; beyond 1 s | 97 | 0 |
| By age; beyond 1.5 s (chosen) | 7, and 50 in the final build | 0 |

The last row shows how noisy these counts are. It is not clearly better than no limit, but a limit keeps
plain writes from depending on readers. Suspecting a deadlock after 600 ms and not 250 was worse (20 late
against 5, in the first model); 100 ms and 0 made no clear difference.

Rejected on paper:

- *A snapshot at the highest floor.* Cheap, but not strict: revisions of unrelated groups need not follow
  real time, and a leader's reads skip entries in flight.
- *Holding back only the answers of later writers.* Everything that can reveal a write would have to know,
  in other groups too, and locks would be held meanwhile.

## Results

| tasks a second | switching: late, longest | crashing: late, longest | operations in each |
| --- | --- | --- | --- |
| 100 | 0, 1.7 s | 0, 1.9 s | 12,850 and 10,662 |
| 200 | 0, 2.1 s | 0, 2.3 s | 51,253 and 43,306 |
| 300 | 0, 2.2 s | 8, 2.7 s | 76,175 and 63,468 |
| 400 | 50, 3.7 s | 36, 4.2 s | 101,917 and 85,037 |

None failed. At 800, which is more than these keys can take, 2% failed and the longest wait was 5.6 s.

Transfers that succeed each second, between accounts chosen with a skew of 0.9, each tried once:

| accounts | before, 25 offered | after, 25 offered | after, 200 offered |
| --- | --- | --- | --- |
| 120 | 17.5 | 17.6 | 41.3 |
| 50 | 14.2 | 14.1 | 16.7 |
| 10 | 4.4, with waits of 8 s | 5.7 | 5.0 |

On real processes, on a busy machine, the run that began all this has no errors, and no wait that grows.
**It still fails: 4 of 14,920 operations were late, the worst by 3.06 s**, a scan during a merge.
`TestEverySwitch` passes, with a longest delay of 1.35 s. `TestShortRun` failed by 73 ms with truces that
began earlier, and passed its one run since with 1.89 s across a fault, so it has little slack.

## What is left at 400 tasks a second

A lock lasts about 200 ms with no contention: the vote's way to the coordinator, and the outcome's way
back. Each of the twelve hottest registers is wanted by about 2.7 transactions across groups a second (2
of them the write-skew task's), so it is in use over half the time before anyone waits. Waiting in one
group while locked in another brings the mean lock to 340 ms, and so to about 90%, less what readers of a
key share and what losers skip. A busy shelf also gets 11 such writes and 9 scans a second, and a scan
needs about 300 ms in which none of those commits: by chance, one try in 30. So quiet must be made, and
each truce lengthens those locks. The late operations are the tail of a queue that is nearly full.

That is a limit of this design, and has not been shown to be a limit of every strict one. Not yet tried:

- Leaders that send their votes straight to each other, to take a hop off every lock.
- Blind writes that queue as versions, and so need no lock.
- Rounds that overlap, so that a read needs less quiet.
