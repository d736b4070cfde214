# Keys in doubt

**Superseded in part:** unconfirmed writes are now [withheld](withheld-writes.md), and `--apply-unconfirmed` has been deleted.

**Decision.** After `recover`, every key that may lack its part of a transaction is refused to clients until an operator accepts it. Normal running
gains no message and no wait: each group keeps at most 32 *ties*, which sum up the transactions that it has forgotten. The main job's simulated
latency is unchanged, to the last digit.

## The problem

`recover` [served transactions in part](bug-recover-torn-transactions.md), and [undid some that had been read](bug-read-since-loss.md). It listed them, but a
client could use half a transfer before anybody had read the list. When every disk with one part is gone, no store can complete the transaction.
It can only undo the other parts, or not serve the keys.

## Options

Only the last was built. The first two were tried in a separate model of three groups in five sites, over 30,000 random runs, and with the rule
imitated in the simulation.

| option | gain | why not |
| --- | --- | --- |
| Resolve only once every prepare is in a majority of sites, and forget only once every resolve is | With two sites lost, torn runs fall from 86 to 0; to 10 with the first half alone. | Under `owner`, locks last 15 to 75 ms longer, and reads that meet one wait too. Under `--survive node` a lock took 105 ms, not 6. In three ordinary outages the majority is never reached, so the wait needs a bound, and keys must be held after all when that is passed. With three sites lost it tears 320 runs. |
| Cut every group at the least resolved revision | No torn run. A cut at the closed revision tears 12,547. | It discards writes that survived, and that clients have read: in 79% of the runs that lose two sites. An idle group's saved revision was 474 s old after 480 s, so nodes would have to save their closings, and hold back garbage collection. |
| Hold the surviving halves, which the old scan for suspects found | Nothing is added to normal running. | Those are the keys that are right. They are in healthy groups, and include every write since the loss. The key that lacks its part would be served. |
| Hold every group that may have lost a write | The simplest. | It holds at least 60 times as many keys, in the table below. |
| Make an outcome durable before a read shows it | No transaction that was read is ever in doubt. | A flush in each read that meets a committed lock. It does nothing for torn transactions. |
| **Hold the keys that may lack a part, found by records and ties** | One rule, however many sites are lost. Nothing that survived is discarded. | An operator must accept those keys. |

## The rule

[`recovery/settle.go`](../internal/protocol/recovery/settle.go) states it, and [`spec/doubt.pml`](../spec/doubt.pml) checks it.

- **Some survivor has a record.** That names the keys, so only those are held. A prefix with `--sites` is named by its group's bounds, and is held so.
- **The outcome is lost.** The rebuilt group answers *in doubt*, which is a third outcome. The ordinary `Resolve` takes it to the healthy groups, which turn the
  lock into held keys and keep its writes for export. Leaving the lock would have stopped the whole group's garbage collection and watches.
- **Every survivor has forgotten it.** On forgetting a record, a group raises a tie: a span of the other keys, and the highest revision. A rebuilt group
  holds the spans that are tied above what it has kept. Past 32, the two ties with the longest common prefix are joined, which keeps tables apart.
- **A split** ties each half to the other, at the last write of more than one key. The halves may come from different survivors, which tears
  even a transaction within one group.

The rule is the same in a new store. It also holds the keys of a transaction that the lost nodes refused, if no survivor knows of that. Nothing of it
is applied (`TestARecoveryAppliesNothingThatWasRefused`).

## What it costs

**Latency: nothing.** `TestPlay -workload harbourline -time-scale 0.25`, seed 1, before and after, gave the same table: 729,837 operations, none failed.

| mean, ms | day | port closure | night | morning | all |
| --- | --- | --- | --- | --- | --- |
| before | 7.5 | 9.3 | 73.5 | 16.9 | 22.7 |
| after | 7.5 | 9.3 | 73.5 | 16.9 | 22.7 |

That run charges nothing for work. In its profile, noting ties took 0.6% of the CPU. One note takes 0.4 µs (`BenchmarkForgettingATransaction`).
A state grows by up to 1.9 KB in this workload, and under 5 KB in any. Ties are left out of checksums, since a state from an older release
starts with ties to all other keys, at a different entry on each replica.

**Availability.** The same workload ran at 3% of its rows and rates, on 15 nodes. Sites were destroyed, clients went on through the others for 8 s, and
the recovery's plan was taken. Each row is one run, with 30,450 keys.

| when | sites lost | keys in groups that may have lost writes | keys in doubt |
| --- | --- | --- | --- |
| day | 2 | 3,000 | 0 |
| the start of the night | 2 | 10,800 | 174 |
| night | 2 | 15,000 | 12 |
| night | 3 | 30,450 | 0 |

That is the best case: about 20 groups, and no survivor far behind. A joined tie covers keys that no transaction used, and rises with any that it covers.
For the worst case, `Ties` alone was given 3.6 million transactions, each on two of 40 million keys chosen evenly. A fifth of the groups were lost, and about 330 transactions torn.

| groups | keys of the lost groups that are in doubt | time to combine the ties |
| --- | --- | --- |
| 20 | 100% | 3 ms |
| 1,500 | over 99.9% | 0.1 s |
| 15,000 | over 99.9% | 0.8 s |

So under such traffic, ties do no better than holding every group that may have lost a write, in the tables that it uses. Forgetting only once each
resolve is in a majority of sites would narrow it, at no cost in latency; it was not built.

**Names.** A tie's bounds are the starts of keys. They outlast a deletion, and a later `--sites` policy: on real nodes, a key's name was in a barred site's store 50 s after the policy, when
that of a key with no transaction had been erased. Widening ties before an erasure would not be enough, since unforgotten prepare records and other sites' snapshots bring names back.

**Code.** The scan for suspects is gone, and so are the notices of rolled-back revisions that each replica was given outside its log. The files of
`recover` went from 3,412 lines to 3,189. Ties and held keys add 357 lines, and the command `doubt` 291, so the whole has grown.

## How we know

`TestDisasters` passed 1,500 seeds, in which 352 keys were in doubt, and 118 torn transactions were held by a tie alone. Its seeds catch five of the
nine planted bugs about doubt; the two about ties take some 200 seeds. Scripts catch the other four.

Another 1,500 ran once with harsher faults, which were not kept: survivors fell behind in each group at a different time, and half the rounds of forcing rebuilt only one group.
1,809 keys were in doubt, and none was served in part. Two seeds failed, on the wrong `version` that is described below.

On real processes, the operators' audit tore 582 transactions in `recover-torn` and 327 in `recover-empty`, and every key that lacked its part was in doubt.
`faults.TestRecoverServesNoTransactionInPart` fails on the code before, which serves the key.

## What went wrong

- The model was written after the first code, and found a bug that 200 seeds had not. A second run looked for locks. If the first had been interrupted after
  every lock was resolved as in doubt, a group that was still down came back serving. `doubt_is_final` is the mend.
- The code then differed from the model. A later run gave the outcome only to groups that had lost their record, and left another's lock to ask for it. A third group, which had applied
  and forgotten the transaction, could answer first, and that counts as a refusal. So it was served in part. Seeds missed it; a second model's script did not
  (`TestARecoveryThatIsInterruptedBetweenTwoGroupsServesNoTransactionInPart`).
- At first a new store rolled back a transaction that held only locks, so as not to refuse the keys of one that had failed. That undid transactions which a survivor had shown, in any
  recovery of three sites from one (`TestANewStoreUndoesNoTransactionThatWasRead`). In 1,500 seeds, that fate was announced 171 times, and `in-doubt` 161.
- A deposed leader asked about its lock, was told "refused" by a group that had applied and forgotten the transaction, and logged an abort. The recovery applied that, below the revision
  that it said was kept, so no tie held the key. One seed in 5,500 found it. Such an abort now lowers that revision (`TestAnAbortInADeposedLeadersLogLeavesNoTransactionInPart`).
- A working group was judged by the replica that had applied the most. While it has no leader, another's log may have a committed prepare (`TestAPrepareInTheBestLogOfAWorkingGroupCounts`).
- A leader knew from its own reads that a lock had committed, and still asked the other groups, one of which was down. It now resolves the lock at once.
  Such a transaction is then never in doubt there, and its keys are free while the other group is down.
- Reads can show a lock's writes until it is resolved, which may be after the recovery. So the revisions that can no longer be read end at the accept.
- A transaction that was known to have committed was kept from an unconfirmed prepare, and served with version 1 and a new create revision, where clients had seen version 2.
  An earlier put of the key had been dropped. Holding only the keys of dropped writes is not enough: a deposed leader can have the prepare, while the next leader logs a put and then
  the same prepare, so that no survivor has seen the put. Every key that such a prepare writes is now in doubt, with `--apply-unconfirmed` too
  (`TestAKeptTransactionIsNotServedWithAnotherVersion`, and the planted `recover-trusts-tails`). The model has one transaction and no versions, so it does not check this rule.
