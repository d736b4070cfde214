# `restore` and `merge` put keys in sites that their policy bars

**Fixed in part.** A restore waits until the policies are in force, and a group is not merged onto a site that is barred to any of its keys; a client's transaction can still name its keys there.

**How it showed.** With `customs/` limited to three sites of five, all 500 restored values were in the logs of the other two. `merge customs/`
copied its values there too. The group then split again, so `groups` showed nothing wrong.

**Cause.** Setting a policy returns before any group has split or moved, and the restore began to write 0.8 s later. A merge first moves a group onto its
left neighbour's nodes, and compared only what the two policies survive.

**Fix.** Before its first write, a restore waits until groups have split wherever the permitted sites change, and each confined group has replicas only in
those and is not switching. It goes by the cluster's policies, so this holds with `--no-policies` too.

Each prefix that is confined has a [guard](bug-backup-of-another-store.md) of its own, and no batch crosses from one such prefix to another.
Every group in a transaction logs the keys of all its parts, though not their values. With one guard for the whole restore, the names of all 500 keys
still reached both barred sites.

A leader takes no step towards a merge while the neighbour's policy permits a site that is barred to its keys, or the neighbour still has a replica in one.
The neighbour's leader declines the merge if its replicas or its goal include one. That covers the controller's merges too. The `merge` command refuses at once
in the first case, and waits in the others. Each node goes by the policies that it has heard of, as for any other bound.

**Tests.** `TestARestoreWritesNoKeyToASiteThatItsPolicyBars` and `TestAMergeThatWouldLeaveThePermittedSitesIsRefused` in `test/backup`;
`TestABatchAndItsGuardArePermittedInTheSameSites` in `backup`;
`TestAMergeCopiesNoKeyToASiteThatItsPolicyBars` in `lab/sim`, and the script `split_merge` in `replica`. The seeds already drew such policies and merges, and now check each merge's sites.

**Cost.** A restore waits for the moves, and after two minutes fails with no key written. No format changes.

**Tried.** Refusing only in the node that takes the order. That misses a neighbour whose policy is right but whose replicas have yet to move.

**What is left.** A client's own transaction across prefixes with different `--sites` logs the names of all its keys in the sites of each, and always has. The values stay where they
should. `TestATransactionNamesNoKeyToASiteThatItsPolicyBars` is expected to fail.
