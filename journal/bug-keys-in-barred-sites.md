# `restore` and `merge` put keys in sites that their policy bars

**Superseded in part:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Fixed.** A restore waits until the policies are in force, a group is not merged onto a site that is barred to any of its keys, and a transaction logs only the bounds of their groups there.

**How it showed.** With `customs/` limited to three sites of five, all 500 restored values were in the logs of the other two. `merge customs/`
copied its values there too. The group then split again, so `groups` showed nothing wrong.

**Cause.** Setting a policy returns before any group has split or moved, and the restore began to write 0.8 s later. A merge first moves a group onto its
left neighbour's nodes, and compared only what the two policies survive.

**Fix.** Before its first write, a restore waits until groups have split wherever the permitted sites change, and each confined group has replicas only in
those and is not switching. It goes by the cluster's policies, so this holds with `--no-policies` too.

Each prefix that is confined has a [guard](bug-backup-of-another-store.md) of its own, and no batch crosses from one such prefix to another.
Every group in a transaction then logged the keys of all its parts, though not their values. With one guard for the whole restore, the names of all 500 keys
still reached both barred sites.

A leader takes no step towards a merge while the neighbour's policy permits a site that is barred to its keys, or the neighbour still has a replica in one.
The neighbour's leader declines the merge if its replicas or its goal include one. That covers the controller's merges too. The `merge` command refuses at once
in the first case, and waits in the others. Each node goes by the policies that it has heard of, as for any other bound.

**Tests.** `TestARestoreWritesNoKeyToASiteThatItsPolicyBars` and `TestAMergeThatWouldLeaveThePermittedSitesIsRefused` in `test/backup`;
`TestABatchAndItsGuardArePermittedInTheSameSites` in `backup`;
`TestAMergeCopiesNoKeyToASiteThatItsPolicyBars` in `lab/sim`, and the script `split_merge` in `replica`. The seeds already drew such policies and merges, and now check each merge's sites.

**Cost.** A restore waits for the moves, and after two minutes fails with no key written. No format changes.

**Tried.** Refusing only in the node that takes the order. That misses a neighbour whose policy is right but whose replicas have yet to move.

## A client's transaction

**Cause.** Every prepare record lists all the keys of its transaction, so that anybody can find the other records. So a transaction across prefixes with
different `--sites` logged the names of all its keys in the sites of each. And an empty range belongs to no group, so its bounds, and any value that it was compared with, went to all.

**Fix.** The coordinator pads each confined key out to the bounds of its group, unless all the keys are under one list of sites (`txn/padding.go`). The padding is prepared like
a key that is only read. So the records still cover the list exactly, and split, merge and are recovered as before, whatever the padding is. It conflicts with no lock.
An empty range loses its bounds and its value in `etcdapi`.

**Tests.** `TestATransactionNamesNoKeyToASiteThatItsPolicyBars` in `test/backup`; `TestAllPartiesAgreeOnPaddedTransactions` and `padding_test.go` in `group`; the script `padding` in `txn`.
The seeds that draw policies now pad.

**Cost.** `recover` names such a transaction by its revision and by those bounds, where it gave the keys. If a group has split since the coordinator last heard, both halves take part.
A prepare has a new field. An earlier release cannot decode a padded prepare, on purpose, since it would diverge: it stops if it finds one in its log. So the wire format is now 9, and the two releases refuse each other.

**Padding first brought in groups that were down.** A coordinator that had not heard of a split padded over both halves. If the other half had moved and was down, a transaction with no
key there hung, and kept its keys locked in the healthy groups. While any node is suspected, a padded transaction now first pings its groups for their whole padding, which corrects the bounds.
That costs it a round to the nearest replicas. The test is `sim.TestPaddingBringsInNoGroupThatIsDown`.

**Reads named the key too.** Each part of a request across groups carries a key of another part, so that their groups can agree on a plan. That took confined keys to barred sites,
though not to their disks. It is now the group's bound. The test is `sim.TestNoPartOfATransactionCarriesAKeyToASiteThatItsPolicyBars`.

**Tried.** On paper: padding with a plain read needs no new field, but makes the transaction wait for every lock in the group. Padding to the policy's prefix involves every group under it.
Naming a group by one bound loses track of a half that splits off.

**What it does not hide.** The bounds of a confined prefix's groups reach the other sites, as they do in `groups` and in every node's directory. A bound is the key given to `split`, or the
shortest prefix that parts two keys, which may be all of one. No bound between two keys can hide what they have in common. A node that does not know where a key is asks nodes of every site, by its name,
and may send a request to one that used to hold it; neither is logged. And a coordinator goes by the policies that it has heard of: a record that was logged under earlier ones keeps its list until it is forgotten.
