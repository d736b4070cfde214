# Catching up over a thin link

**Summary.** After a surge of writes, replicas behind a low-bandwidth link never caught up. Their snapshots timed out,
began again, competed with each other and carried minutes of old versions. Now a transfer lasts for as long as both ends
answer, and a node takes one at a time. Of three rules for leaving out old versions, one sometimes lost them for good
and one took 85 s to catch up. We chose the third, which leaves them out only for a replica that nobody waits for. In
simulation the site catches up in 42 s, which is what its live data takes at that rate.

The numbers are from the simulation, in virtual time: `TestPlay` at a tenth of the rate and rows, with seed 1, and the tests in `lab/sim/snapshots_test.go`.
Those have groups of 4 MB that were written three times, behind 1 MB/s. None of this was measured on real machines.

| | before | after |
| --- | --- | --- |
| `thin-hub-filing`: caught up, after the surge | never | 42 s |
| its mean in the next phase that reads those rows, once settled | 27.8 ms | 13.0 ms |
| four groups: bytes sent, over their live data | 2.5 | 1.00 |
| four groups: all have caught up | 43 s | 18 s |
| four groups: the one that the site reads | not within 10 s | within 10 s |
| a minute's stall and a lost chunk: transfers, and bytes over the live data | 12, and 14.6 | 1, and 1.08 |
| after 30 s of writes at three times the link | not within 8 s | 5.6 s |
| from a leader that can send 50 KB/s | not within 10 s | 4.5 s |

Other changes to thin links landed between the two runs of the first two rows. The rest differ by this change alone.

## The rules

- **A transfer ends only when a peer falls silent, or says so.** The old timeouts guessed at how slow a yielding lane could be. The sender's fell from 32 s to 4 s at any
  instant when its queue was empty, and an abandoned transfer kept its place at the receiver for 32 s. The sender now asks once a second, on Control.
- **Lost chunks are sent again, and no others.** A second question follows the chunks down their lane. The sender keeps its window of chunks, at most 8 MB.
- **A snapshot takes its follower's lane,** and takes turns there with entries, in chunks of about 50 ms. That replaced three guesses at whether the link was full.
- **One at a time for each node.** Side by side, all are of use only at the end, and each is slow enough to be outrun. The receiver decides, since only it sees all
  the leaders. It prefers the group whose reads it has lately sent elsewhere most, for its size. One in the foreground waits for none in the background.
- **Log or snapshot, by bytes,** as before, but with a margin of 512 KB over a thin link in place of 4 MB. When memory is short, followers' logs go before leaders'.
- **One that was outrun waits** until the group's writes are slower than it was, or have halved, or 10 s have passed. The first is tried whatever the writes,
  since nobody knows what it will get.
- **A leader with a thin uplink has another replica send it,** the nearest to the receiver.

## History

[Retention](retention.md) had snapshots carry all of it unless one had been outrun. We tried three rules for thin links.

| leave it out | `thin-hub-filing` catches up in | 200 seeds |
| --- | --- | --- |
| over any thin link, unless replicas are moving | 42 s | 2 failed: every replica was rebuilt in turn, and a retained revision was called compacted |
| only for a learner, and only from a replica that has it all | about 85 s: the hub stays a voter, which the group does without | passed |
| **only for a replica in the background, and only from one that has it all** | 42 s | passed |

Less than 1 MB of history is always sent. The seeds seldom have so much, so they were run with that limit at zero. A leader that lacks history has another replica
send its snapshots, so that the lack does not spread. Replacing a removed node is [no move](bugs.md#a-replaced-node-behind-a-thin-link-seemed-never-to-catch-up).

## What is left

- History was lost early if every replica of a group was rebuilt within one retention. It is now [fetched afterwards](bug-history-on-one-replica.md).
- Groups that catch up from the log do so side by side, and in no order.
- The one log that is kept beyond the memory budget, for a snapshot under way, is still a special case.
- 42 s is not 15 s. The data cannot cross sooner, so meanwhile the site reads the rest remotely.
