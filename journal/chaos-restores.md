# Restores and applied writes in `chaos`

**Summary.** `shapeshift chaos` never restored a backup, and never ran `doubt accept --apply`. The simulation covers the
store's half of both, but not the commands. Both are now in `chaos`. Each check caught a planted bug. Neither found a lost write or a wrong answer, but together they found
that an unfinished restore could block `doubt export`.

## The restorer

It runs the real commands, so that it can kill one as a power cut would. Each restore has a new prefix of twelve keys, half of them leased.
With one prefix for all, a deletion whose outcome was unknown could land in a later restore, and any loss would have had that excuse.
For the same reason a prefix is given up if a request fails while it is filled or deleted.

Its requests are not among the history's operations. Those checks need each value to be put once, and a restore puts it again at another revision.
So the row has rules of its own, in `lab/history/restores.go`. Its splits, merges and switches are judged like any others. Its delays are not judged.

A recovery excuses a restore only if it reported a loss of the prefix or of the leases, below the revision at which the restore had ended.
Even then, a run that began after the recovery and says that it has finished must have every key.

At first one restore in six, drawn at random, had visitors write into its empty prefix. In one run 3 of 7 restores were then refused, and none
was abandoned. Now they take turns: plain, resumed, abandoned, and visitors intrude on every other plain one.

`TestChaosDoesNotMissAPartOfARestore` builds nodes that serve reads of closed keys, and `chaos` reports a part of a restore.

## Applied writes

`--apply` writes a value a second time, even one that its client was told had failed. The checker therefore renames that value in every later read,
and adds a write by the operator. Only a read tells its revision, so one that nobody read has an unknown outcome, and might be lost unnoticed.
A check of its own covers that: each later read must show the last write that was withheld from its key, or a newer one.
The writes are those of the export, and the acknowledged ones whose keys and revisions are in the recovery's report. Keys that `--apply` leaves in doubt are exempt.

Nodes were built whose `applyWithheld` wrote nothing. After one `recover-cluster`, the export had 32 writes, and `chaos` reported 29 keys as lacking theirs.
No other row noticed. That run is not a test, since whether anything is withheld depends on timing: at 100 tasks a second, from 0 to 13 writes were.

## An export that waited for a restore

In one run a recovery put a range in doubt in which a restore had closed its keys. `doubt export` then failed as a whole for 70 s, until the restore
was run again. It reads the keys in doubt, and no read passes a cordon. It now skips closed keys, which have nothing that a client has written.

This has no test, since no simple script puts closed keys in doubt. It was checked by hand, on nodes built to export any range:
with a killed restore inside the range, the export failed before the change, and afterwards gave the keys on both sides.

## Not covered

Whole restores, backups to a directory or S3, Auth, leases that end during a restore, and restores that take more than a few seconds.
