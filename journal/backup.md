# Backups

**Superseded in part:** a backup's pin is now [a hold](holds.md), and a restore [loads into a cordon](restore-into-a-cordon.md).

**Summary.** No node holds all the data, so there is no disk to copy, and old versions are collected after five minutes.
A long backup could fail and ask for a longer retention, or copy current data and patch it up, or pin its revision
against garbage collection. We chose the pin, which lapses unless it is renewed. A backup is then an ordinary client
that reads everything at one revision. No measurement decided this. On a busy machine, 303 MB in five regions took 3.5 s
to back up and 6.4 s to restore. Nothing larger was tried.

## The problem

Groups split, move and switch, and no node has them all, so there is no one disk to copy. But a read at a
revision is a snapshot of every group, and so a backup can be an ordinary client. Three things stood in
the way, all found by reading the code before writing any.

## Which revision

No node knows the store's current revision: a write through another node can take 200 ms to be heard of.
A backup at one node's newest could miss a write that had been acknowledged. A read of one key in each
group could too, as it does not wait for writes to the others. One read of all the keys would be right,
but under load it ends by locking them all.

So each group is asked separately, with a comparison over its whole span that fails at the first key. The
backup takes the highest header.

## Old versions go after five minutes

| Option | |
| --- | --- |
| Fail, and tell the user to raise `--retention` | It takes a restart of every node, and keeps hours of garbage all day. |
| Copy at whatever revision is current, then patch up | Finding the deletions takes another pass over every key, which must itself fit in the retention. |
| **A hold in the roster** | About 100 lines. Every node has the roster already, and the sweep looks at it. |

Only the last was built. A hold runs out after ten minutes unless renewed, so a backup that is killed
does not fill the disks. Nothing safe rests on it: a read below a copy's horizon is refused, never wrong.
With the hold switched off, the test that stalls a backup fails with "compacted", as it should.

*[Since changed](retention.md):* Snapshots ignore holds. Hours of a hot group's history would slow the rebuilding of a copy, and that
matters more than a backup. The backup tries the other nodes when one lacks its revision, and fails only
if every copy of some group has been replaced since it began.

## Every page counts its whole range

etcd's `Range` returns the count of the range whatever the limit, so paging through all the keys is
quadratic. Pages stay within one group and aim at 16 MiB, so the largest group is counted a dozen times.

## Restoring

Batches are retried when their outcome is unknown, and the first attempt may then land after the restore
has ended and a client has written. So each batch is conditional on its first key being absent. A value
within a few bytes of the size limit has no room for the condition, and is put without it.
*[Since changed](bug-backup-of-another-store.md):* every batch is also conditional on a key that the restore deletes at its end.

Keeping revisions would need a way to write below a group's floor, which every read at a revision relies
on there not being. They are not kept. At first that was left at "revisions follow the clock, so they are
higher", which hid two faults:

- A cluster follows its fastest clock for ever. One node that was once a year fast leaves the old cluster's
  revisions a year ahead of the new one's. So a restore now moves the new cluster's clock to the backup's
  revision, plus the time since. A compaction there makes that durable in every group.
- A read at one of the old cluster's revisions succeeded, and found nothing. So a restore ends with a
  second compaction, and such a read is refused.

## Measured

200,000 keys and 303 MB; one run each, at the lowest priority on a machine with a load of 55 on 32 cores.

| | |
| --- | --- |
| Backup of one node | 2.6 s |
| Restore into five regions, one node each, with the check and the count | 6.4 s |
| Backup of those five regions | 3.5 s |

Nothing larger has been tried. It all goes through one node and one file, and at these rates 2 TB would take
about six hours to save and twelve to restore.
