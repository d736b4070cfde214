# Half of the revisions are a pool

**Summary.** Slots divided the revisions for 1,360 members, however many a cluster had. So the 81st member could stamp 7,629 writes a second, and no node more than 122,070.
Half of the revisions now go to a pool, which is divided among the slots that have been given. A node learns its part by one read of the system group every 5 s. There is no new message and no write.

## The limit

Revisions stay below 2^53 until 2062, which leaves 7.8 million a second for a whole cluster: 78,000 for each of 100 nodes, or 5,744 for each of 1,360. [The tiers](cluster-time.md#a-revision-for-every-transaction) kept 76% of
that for absent members in a cluster of 15, and 48% in one of 100. No run had reached either limit. They were found by reading, and several threads in a node bring the upper one within reach.

## Options

Only the last was built. The figures are arithmetic, in stamps a second for the worst member.

| option | 5 nodes | 15 | 100 | 500 | why not |
| --- | --- | --- | --- | --- | --- |
| The tiers | 122,070 | 122,070 | 7,629 | 1,907 | |
| Other fixed tiers: 16 of 1/32, 112 of 1/384, and the rest | 244,140 | 244,140 | 20,345 | 1,321 | Members 17 to 80, and all past 128, get less than before. |
| A finer unit | no limit | | | | JavaScript clients would round revisions. |
| Shares leased by load | up to all | | | | A write for each renewal, a policy, and a lag behind each burst. |
| Lend the slots that nobody has | 1.5 million | 400,000 | 30,000 | | A newcomer could stamp nothing until the loans of its slot had ended. |
| **A fixed half, and a pool** | 549,316 | 305,175 | 34,332 | 8,583 | |

## The rule

A read at revision *r* shows the highest slot that has ever been given. The node divides the pool by that, rounded up to a power of two, and uses its part up to *r* + 30 s.
A slot uses no part until 30 s after the revision at which it was first given. So whoever has not heard of it has stopped by then. Both bounds are revisions, and so no clock, pause or cut can make two parts overlap.
The pool always has eight parts at least, so a small cluster never waits.

A fixed share is its slot's old share in every other block of 4,096 revisions. After an upgrade, a node's stamps are above the ceiling on its disk, as after any restart.

`TestLoansNeverOverlapWhileMembersJoin` checks the rule, and catches a planted bug that halves the wait. `spec/pool.pml` checks it too. The simulation runs no registry, so its nodes all have the smallest part, for good.

## What it costs

- A stamp took 84 and 144 ns in two runs on busy cores, against 53 and 56 before. It searches two bitmaps.
- Without a loan a node has half of its old rate, and a stamp can be 0.5 ms further ahead. That is so in the first 30 s of a slot above 8, and from a boot until the node's first read.
- With over 32 members, the first 16 gain nothing, and with over 64 they lose: 91,552 a second in a cluster of 100. The placement of leaders never knew of their larger shares.
- Past 512 slots the last members have under 7,629 again. No division could give each of 1,025 members that much.
- The highest slot never falls, so a cluster that has shrunk keeps the smaller parts.
