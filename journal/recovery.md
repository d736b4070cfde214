# Recovering from the loss of a majority

**Summary.** A group that lost most of its voters for good stayed down, although other sites held its data. We could
edit the survivors' files offline, force an entry into their logs, or install a new state on one node. `shapeshift
recover` does the last, chosen by reasoning: it fences the lost nodes, and makes the best surviving replica the only
voter. It can be interrupted or run twice. It loses nothing that a survivor's log holds, and announces what else may be
lost. It cannot fence nodes that reach no survivor, or name transactions that all survivors have forgotten. It passed
2,500 simulated disasters. Since then it [withholds unconfirmed writes](withheld-writes.md), and [holds keys in doubt](keys-in-doubt.md).

## The problem

A group that had lost most of its voters stayed down for ever, though every other site held its data. Under `owner` that takes only two sites. The guide's
advice was to restore a backup into a new cluster. Since [restarted voters wait for each other](old-disks.md), one site that never returns from a power cut
can stop a cluster too, with the system group among those waiting, so that `remove` is no way out.

`TestRecoverFromLearnersWhenThreeOfFiveSitesAreGone` and `TestRecoverFromOneNodeThatLacksSomeGroups` in `test/faults` tell it on real processes. On the code before, both fail for want
of the command. CockroachDB's loss-of-quorum recovery and TiKV's online unsafe recovery have the same outline: collect reports, plan in one place, and force one replica.

## Choices

Only the chosen options were built. The others were dropped on paper, for the reasons given.

**How a group is forced.**

| option | |
| --- | --- |
| Edit the survivors' files while they are stopped | Stops the groups that still work, and needs a shell on every machine. |
| A forced entry in the log, which the other survivors follow | Sends no snapshots. But it cannot express a replica that is the newest for only some of its keys, and Raft's configuration would have to be reset on each follower. |
| **A new state on one node, installed as a snapshot is** | One path for whole replicas, trimmed ones, and empty spans. It costs a snapshot to each other survivor, which keeps its old replica until that arrives. |

**How the survivors are held still.** A surviving leader keeps appending, and a group that looks dead may not be: two voters that have yet to apply the split which made it can start it again between them.
So every survivor is sealed first, with a replica or without. A flag would have needed a place on disk and a rule for clearing it. Instead terms come in eras of 2^32, and a replica
whose term is from a later era than its last entry is sealed. That is durable, deposes the old leader, and ends by itself when the new era's snapshot arrives.

**Which entries count.** The whole of the best log is applied, since its uncommitted end may have been committed and acknowledged by the lost voters. Splits, merges and plans that no survivor knows to be
committed are skipped. The price is that a deposed leader's entry can come back. In seed 3462 a transaction that the lost majority had refused got its last vote that way. Nothing that survives could tell, so the guide says so.

**How the fence spreads.** The lost side can reach any revision of the roster, so no leap would be enough. The roster now lists the fenced nodes, and never gives way to one that lacks any of them. The next refresh writes it back to the
system group, which is also how that group is rebuilt if no replica of it survives. Every member either takes part or is fenced, so there is no third kind of node to reason about. Epochs leap by at least a million, and revision floors to 1.6 s past the fastest survivor's clock.

**Transactions.** The commit rule already finishes any transaction from its votes. It goes wrong in one case only: a group that has lost its vote would refuse a transaction that has committed elsewhere.
So just those outcomes are written into the new states, before they serve, and the ordinary rule does the rest. No driver has to outlive the recovery to finish them.

**The wait.** After the fence it waits 8.7 s, for leases and for every attempt that could have had a lost node's vote. That rests on argument alone: with the wait taken out, 500 seeds still passed.

## How we know

`TestDisasters` loses most of the machines in the middle of a storm, sometimes after cutting them off. One or two operators then run the production code as coroutines, while faults go on, survivors crash between steps,
and the operators are interrupted. The lost machines return with a newer roster, and are never told. `lab/sim/loss.go` has the checks.

| in 2,500 seeds, all of which passed | |
| --- | --- |
| recoveries finished; runs that failed or were interrupted first | 3,292; 1,599 |
| groups forced | 14,791 |
| versions lost, each one announced and held by no survivor | 12,642 |
| versions saved from logs that no replica had applied | 3,203 |
| announcements of a transaction as committed, rolled back, partial, in doubt | 468, 543, 367, 205 |
| transactions left in part and not named, as every survivor had forgotten them | 321 |

The last row is nearly as large as the named ones, because the seeds let survivors fall up to 4 s behind. Keeping records for longer would shrink it, at a cost to every transaction. That was not tried.

The seeds catch all six of `lab/sim/plant`'s `recover-` bugs. Two were missed at first, and each got a stricter check. Forcing a newer replica before an older one that it overlaps got through 500 seeds, so a unit test holds that order.

On real processes, on a shared machine: 2,049 groups came back on one node of three in 12.9 s, of which 8.7 are the wait and 2 the search for silent nodes. With three of five sites killed under
transactions across three groups, 30 were caught halfway, and all 486 that remained were whole.

## What went wrong

| how it showed | cause | test |
| --- | --- | --- |
| Seed 145: a survivor took a lost node's roster. | A run was interrupted between two fences. The next saw the node as removed already, and found nothing to do. | `TestAFenceThatReachedOnlySomeSurvivorsIsFinished` |
| Seed 2878: a span that ended before it began. | A sealed replica applied nothing, so after a crash it did not replay its splits, and the node dropped the logs of their right halves. My first guess was a skipped freeze. That was wrong here, but possible, so freezes are now applied. | `TestASealedReplicaStillReplaysItsSplitsAfterACrash` |
| By reading; 1,700 seeds had missed it. | A frozen group with a surviving majority was left alone, although its neighbour had merged it in the lost part of its log. Later writes to its keys were lost with no word. | `TestAFrozenGroupMayHaveBeenMergedByANeighbourThatIsLost` |
| By reading. | A fenced node asked its old fellows for a new ID, which the other lost nodes could have given it. | `TestRecoverFencesAMajorityThatWasOnlyCutOff` |
| On a real cluster, the plan named 13 transactions as in doubt, and all then committed. | It did not count votes that were logged but not yet applied. | none; it only affects what the plan shows |

## Lost nodes that come back together

An independent audit gave up on three sites, and then brought them back in two ways that the fence did not stop.

- **Resumed from a pause, with no cut.** For a quarter of a second, until a survivor's refusal arrived, they served the groups of which
  they were a majority: stale reads, and three acknowledged writes lost. A node that has been paused for over 5 s now takes no part in
  any group until every peer has answered it, or 1.5 s have passed (`TestVotersThatWakeTogetherLeaveTimeToBeRefused`).
- **Restarted behind a cut.** They checked each other's disks, found nothing wrong, and served for as long as the cut lasted. When all of a
  group's voters have restarted, they now wait for its learners too (`TestVotersThatHaveAllRestartedWaitForTheirLearners`). That costs
  little: after a power cut from which a site does not return, the system group was waiting for that site already.

A review found that the first of these had a bug of its own. A waking node ignored all of a heartbeat's lease part, and so confirmed a peer's boot
without telling it which sessions it refuses; nor did it adopt refusals after its own boot. An old disk could then have renewed a lease that it had helped to end.
Refusals are now exchanged regardless (`TestANodeThatHasJustWokenStillTellsABootWhatItRefuses`, which checks the heartbeat; no stale read was seen).

Nodes that keep running behind a cut still cannot be fenced. They are a majority, and cannot tell this from an ordinary partition.
