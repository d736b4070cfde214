# A node says "erased" only when no file has the keys

**The problem.** A site that `--sites` bars logged `erased the barred keys`, and still had them in three places. Each was reproduced on four or five real nodes before the fix.

| place | what stayed | how it showed |
| --- | --- | --- |
| Other groups' ties and records | A leased key's name, as its row in the index of leases | In two blob files, in 2 runs of 2 |
| `evidence/` | Names and values | In the file of a replica that had differed |
| `previous/` | Names and values | In the old log, and in a table |

The manual told the operator to delete the last two by hand. But the line was logged all the same, and an auditor goes by the line.

**The rule.** The line is the last step of an erasure, and is logged only if every earlier step has succeeded. No step may destroy the only copy of other data.

## Names

A tie now has all of a lease's rows or none, so it never has a key's name. Ties that were saved earlier are widened when a policy confines any keys.
A recovery may thus hold a whole lease's index in doubt where it held one row. A prepare record counts as naming a key if it lists that key's row, and is then shed as [other records are](bug-names-in-ties.md).
A node that has erased under an earlier disk format erases once more.

**Wrong guesses.** The first test passed without the fix. It wrote before leases had a group of their own, so no transaction crossed from the index to another group.
The first fix counted any bound among the named rows as a name. But each leased put of a restricted user compares ranges of those rows, whose bounds are the role's.
A barred site would have found such a "name" again and again, and rewritten its store each time. That was found by reading. Only single rows count.

[One case is left](bug-names-in-the-lease-index.md), in which the node waits and does not log the line.

## What is set aside

Evidence has a line for each version, so it is copied without the barred keys' lines. Its saved state loses the records and withheld writes that may name them. A file that does not parse is left, and counts as a failure.

`previous/` is a whole store and log. None of the options that lost was built.

| option | |
| --- | --- |
| Delete it | After a recovery it may have the only copy of acknowledged writes. |
| Open its store, erase there, and filter its log | It is often set aside because it is damaged. One entry can write barred keys and others. A store with holes would pass for a whole one, if somebody put it back. The barred keys' only copy would be lost too. |
| Encrypt it, and keep the key in the permitted sites | The key is lost in just the disasters for which the files are kept. |
| Only withhold the line, and alert | Every node that had once had an old disk would need an operator. |
| **Delete it if the cluster has all its writes. Otherwise withhold the line, and alert.** | |

A group takes a replica out of its plan by its log, and so keeps all that it has committed. Only a recovery gives one up in another way.
So `previous/` goes if it is of this cluster, no recovery has ever run, every member answers, every key has a leader, and no plan names the old ID.

**Cost.** In a cluster that has ever been recovered, the operator must move `previous/`, even if it never had the barred keys. While a member is down, the line waits too.
A barred node reads its evidence once after each start.

**Tests.** `TestBarredDataLeavesWhatANodeHasSetAside`, `TestAnOldDiskThatMayHaveTheOnlyCopyIsKeptAndNotSaidToBeErased` and `TestALeasedKeysNameLeavesTheTiesAndRecordsOfOtherGroups` run real nodes.
`TestALeasedKeysNameLeavesItsBarredSiteThoughThatRestarts` has lost its mark, and passed 6 runs of 6, and 6 of 6 in a race build.
The planted bugs are in `lab/sim/plant/erasure.go`.
