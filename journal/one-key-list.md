# One list of keys for a transaction

**Decision.** Each group is sent only its own operations. Over more than 12 groups, only one prepare record lists the keys, and the others point to it.
With 1,000 groups, batches of 128 keys went from 9,600 keys a second to 38,200, which is as fast as batches of 4, and no longer collapse when more are in flight.
There is still one request for each group: joining those for a node could save 2% at most.

## The problem

A key took 401 bytes of log in a batch of 4, and 3,500 in one of 128. With n groups, these grew with n²:

| cost | now |
| --- | --- |
| Every prepare listed every key, and every replica decoded that. | Only the home's does ([`group/home.go`](../internal/protocol/group/home.go)). |
| Forgetting a record raised a tie for every key. | It raises the cover, which has at most four spans. |
| Every part kept the whole tree of operations, and so did every answer of a read. | [`kv.Cutter`](../internal/base/kv/cut.go) leaves out the others', and counts their verdicts. |
| Every record and resolve had a byte for every guard. | They are coded as runs. |
| The router copied the remaining keys for each group. | `Set.Within` copies nothing. |
| A read that met a lock asked every other group. | It asks the home, whose replica in that site asks once for all such reads. |
| A writer that met a lock did too. | It waits for the resolve. |
| Admission charged n + n²/16. | At most 1.75n. |

A guarded put of 100 bytes now takes 324 bytes of requests among 4 keys, and 326 among 200 (`TestATransactionsBytesAreInProportionToItsKeys`).

What is left: every part carries the puts that need their key to exist, and the range comparisons that fail on no keys. Verdicts that alternate take a byte each.
Each node that wounds a transaction, or finds it abandoned, asks all its groups once.

## What it gained

15 nodes in five regions on 32 cores, with 1,000 groups. A closed loop put 100-byte values on random keys of 40 million. Three runs each, alternately.
The host kept the first old run waiting for 35 core-seconds, the first new one for 12, and the others for under 5.

| keys a second | before | after |
| --- | --- | --- |
| batches of 4, 3,840 in flight | 28,821; 33,330; 29,389 | 34,994; 37,115; 35,857 |
| batches of 128, 120 in flight | 2,741; 9,600; 9,739 | 36,736; 38,592; 38,219 |
| batches of 128, 960 in flight | 85; 60; 913 | 37,837; 37,948; 38,400 |
| the slowest get beside those, s | 6.9; 10.9; 4.4 | 0.3; 0.4; 0.4 |

The aims were 0.7 of the rate in batches of 4, and five times the old rate. It is 1.07, and four times. A key now costs what it does in a small batch: two entries on five
replicas, in a group that is otherwise idle. The profile is flat.

Each step by itself, with five nodes on three cores of a busy machine. One run each; CPU varied by some 15% between like runs.

| for each key, on all nodes: µs, allocations, kB | before | parts | parts and home |
| --- | --- | --- | --- |
| 1,000 groups, 4 keys | 1,724, 1,421, 145 | 1,373, 1,396, 134 | 1,473, 1,407, 138 |
| 16 keys | 1,429, 1,354, 151 | 1,640, 1,452, 145 | 1,138, 1,222, 124 |
| 128 keys | 2,306, 2,271, 535 | 2,379, 2,333, 250 | 1,177, 1,218, 123 |
| 20 groups, 1,000 batches of 4 a second | 597, 438, 43 | | 596, 355, 33 |
| 1,000 transfers of 2 keys a second | 1,189, 707, 69 | | 1,156, 655, 60 |
| 5,000 puts a second | 465, 266, 23 | | 457, 276, 24 |

Both new columns include smaller savings in the coordinator and the table of records. Small transactions allocate 7 to 19% less. No change in their CPU shows at
a fixed rate, nor any in a put's cost.

The main job's simulated latency (`TestPlay -workload harbourline -time-scale 0.25`, which charges nothing for work) is 22.9 ms before and after, and 73.4 at night.
The morning went from 16.8 to 17.2, with one group switching later.

## Options

| option | why not |
| --- | --- |
| A home for every transaction | Reads that meet a lock take one more hop, and no group but the home resolves early. With 16-key batches on 2,000 rows in 64 groups under `rowaa`, a batch took 221 ms with a home and 210 without, and a get 1.96 and 1.85 (one run each). At 16 keys the lists already cost more CPU than that, so the bound is 12. |
| One message for all the parts that go to a node | They share a packet already. The coordinator, the router, the outbox's calls and the coding of requests and replies are together 2.3% of a node's profile in batches of 128. Each part is retried, forwarded and answered by itself, and a joint message would have to be taken apart for that. Not built. |
| A read fetches the list, and asks the rest itself | That is still n questions for each lock that is met. Not built. |
| A waiting writer awaits the home's outcome | That comes after the home has logged it, so later than the coordinator's resolve. Not built. |
| No cover: with the list lost, hold every rebuilt span | It would hold tables that the transaction never used, and ties need some keys anyway. Not built. |
| Make `Clip` itself drop the others' operations | A split clips its locks. Replicas that applied one entry before and after an upgrade would then differ. |

## What it costs

- **Contention,** as above. If a live coordinator's prepare is lost, writers of the other keys may wait for it to be sent again, after 0.9 s. With lists, a leader refuses it after 0.3 s.
- **Availability.** While the home's group is down, another of the locks can be ended only by the coordinator, or by what reads have already found.
  With lists, one working group's refusal or commit was enough.
- **After a disaster,** the cover stands for the list in ties, and wherever the home's record is lost. So one wide transaction can put in doubt every key that the rebuilt groups
  have in its tables. [Joined ties](keys-in-doubt.md) did nearly that already. A partial backup may likewise leave out the keys of an overdue lock that does not wait for the group that is down.

## How we know

[`spec/commit.pml`](../spec/commit.pml) and [`spec/doubt.pml`](../spec/doubt.pml) have two more rules each, and fail without any of them. A quarter of the seeds that draw their own bounds give every transaction a home.
700 new seeds of `TestDisasters` passed with a home for every transaction. Seeds 2, 3 and 91 caught five of the seven planted bugs. 250 seeds of `TestDisasters` missed the two about the cover, so
`TestARecoveryThatHasLostATransactionsListServesItNowhereInPart` scripts them. The scripts about locks and recovery also passed once with a home for every transaction.
A record with the whole list means what it did, so those that 376ec710 stored resolve as before (`test/upgrade`).

On three processes 40 ms apart, etcd's client settled 500 guarded accounts in 500 groups in about 100 ms (`TestASettlementOf500AccountsIn500GroupsIsOneTransaction`).

A second model found nothing wrong. With a home for every transaction, it ran 100 new seeds each of `TestSeeds`, `TestWatches` and `TestTenants`. It scripted 90 timings of a home that splits and merges
while prepares or resolves are lost, and two disasters in a row, with a group left down between them. A prepare that is withheld for over 2 s fails its transaction, as not applied.
A lock taken after a recovery's survey would be missing from the list that it makes. No script could take one: the recovery lasted 38 s, and the coordinator had long given up.

## Wrong guesses

- The tree in every part looked like the larger cost. Dropping it halved the bytes allocated, and saved no CPU. The list did.
- A conceded record at a lost home was first to have no list. It would then be forgotten at once, and a working group's lock would be aborted. So the recovery makes
  it a list, of the keys that have records or may have lost them (`relist_every_record`).
- The bound on what all the parts repeat first left out the home's key, which may have a megabyte, and the nesting around a range.
- The collapse was put down to admission, which sheds single parts. It went with the square. Parts can still be shed, by a leader that is late for any reason.
