# Nearly full disks

**Summary.** A node whose disk filled used to stop, and since every site holds all the data, the others would soon
follow. We could raise one alarm for the whole cluster as etcd does, treat a full node as down, or have each leader
refuse puts while one of its replicas is full. We chose the last by reasoning, since deletes then still reach the full
node. It keeps a reserve, and gives its replicas to its neighbours. On a disk of 256 MB, deleting was the real danger:
it left 4 MB free until collection went piece by piece, and then 56 MB.

## Who refuses

A follower's disk is filled by writes that arrive elsewhere, so refusing its own clients would achieve nothing.

| Option | |
| --- | --- |
| One alarm for the cluster, as in etcd | One small disk among a hundred stops all writes. |
| Treat a full node as down, and stop feeding it | It then misses the deletes that would free it. Once most voters are full, which is the usual case, no delete can commit. |
| **Each leader refuses puts while a replica that it feeds is full** | The full replica stays current, so deletes reach it. Moving it away ends the refusals. |

Only the last was built. The refusal is an ordinary "busy" with a reason, so it is reported as not applied by the same argument.
A transaction across groups is withdrawn by logged refusals. A group that applies no writes would never have learnt that it could forget
those, so the coordinator's now carry its ticket (`TestRefusedTransactionsLeaveNothingInAFullGroup`).

Leaders cannot hold back what was written while a node was away. So with half its reserve gone, a replica declines puts that were
committed without it, and its group carries on. A snapshot states its size. A new replica must fit above the reserve. One that
replaces the node's own may have half of what is free, since after deletes that is how the node gets smaller.

## A put that is sent twice

With one disk full and switches every 2 s, a few puts in each switch hung for 8 s and ended with an unknown outcome. Each had been passed
to the old leader and then to the new. One "busy" does not prove that such a put has had no effect, so the replica that passed it on
kept the answer to itself and tried again, as did the router after a second sending. That suits overload, which passes. A disk stays full.

Now the replica reports that the put was turned away but is in doubt, and the coordinator has a refusal logged, as it does after a split.
The client gets "no space" if the refusal comes first in the log, and its success if the put did. So ["not applied"](aborts.md) still
rests on the log, at the cost of one small entry for each put that was sent twice.

`TestAPutThatMeetsAHandoverIsToldThatADiskIsFull` had 6 of its 900 puts time out before. `TestAPutThatIsSentAgainIsToldThatADiskIsFull`
has the router's case, and `TestAPutThatWasRefusedForSpaceIsNotAppliedLater` delivers the first sending late.

## On a real small disk

One node on a tmpfs of 256 MB, whose reserve is 64, filled as fast as 8 or 16 clients could.

| | what we saw | what we changed |
| --- | --- | --- |
| Values of 500 KB | Puts stopped at 120 MB of data. With every key deleted, 107 MB was still in use. | The log had grown while a paced flush ran, and kept those files as spares. On a small disk flushes are not paced, and outsize spares go. Puts then stopped at 192 MB. |
| Values of 150 bytes, all deleted | **Freeing them took all but 4 MB of the disk.** Each dropped row is a Pebble tombstone until it is compacted, and compacting copies it. | Collection goes piece by piece, and compacts each. The least free was then 56 MB. With 8-byte values on 128 MB, it was 26 of 32. |

We had guessed that the danger was in the filling, and sized the log's segments and Pebble's levels by the disk for that. It was in the emptying.

Puts resumed 17 s after a delete and a `Compact`, of which 16 is the history that is kept for transactions under way. A kill while full lost nothing.
In three sites, a follower on a tmpfs of 200 MB stopped the puts at 156 MB. They resumed 3.4 s after a second node was started in its site,
and the full node fell to 20 MB.

`TestAFollowersQuotaRefusesPutsUntilDeletesFreeIt` does the like with `--max-disk-mib`, and `lab/sim/space_test.go` has the protocol's cases.

## What is left

- No file holds the reserve, so another program can take it. The node then stops, as before.
- With one node in a site, every group has a replica there, so a full one stops all puts until an operator acts.
- The reserve of 2 GiB on a large disk is an estimate from the sizes of the log, the memtables and the compactions. No large disk was filled.
- `chaos` and the timed seeds do not make disks nearly full. One untimed seed in four may: 2,000 seeds did so 2,080 times, refused
  23,976 operations for it, and passed. So only scripts hold the refusal to the two-second bound.
