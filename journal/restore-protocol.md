# A restore that knows what is its own

**Superseded:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Summary.** Two models testing backups found 16 bugs, and half had one cause: a restore could not tell its own keys, users and leases from anybody else's.
It now finds each key's last version before it writes, and only ever creates keys. The rules open `internal/server/backup/restore.go`, and `spec/restore.pml` checks them.

## The problem

A chain was replayed in rounds, so a restore had to overwrite and delete what it had written. It knew those keys by a hash of the value that each change said it replaced.
A client could write the same value, and the backup could be wrong about it. The claim was put late, with no condition. Users and leases were made outside it, and nothing recorded them.

## Options

| for | option | |
| --- | --- | --- |
| own keys | Compare the version and lease too | A client that deletes a key and puts it again has version 1. Old chains would stay wrong. Not built. |
| | Write the newest changes first, with a marker for each key | Doubles the rows that watchers see. Hidden markers would all be in one group. Not built. |
| | **Merge digests of the keys at the command, and write each key once** | Nothing is overwritten, so ownership is not needed. `--check` counts exactly. |
| clients' deletions | **A receipt for each batch, beside its guard** | One more visible key for each 512 keys or 256 KiB. All guards are laid first, so a range deletion that takes the receipts is noticed. |
| two restores | One transaction that compares the whole prefix | It can span too many groups. Not built. |
| | **Stake, then count, and withdraw** | The loser's claim shows for a moment. |
| what is left behind | Record it in the claim | To give up is to delete the claim. |
| | **Notes among the leases' rows** | No client reaches them, and earlier releases ignore them, so no new cluster version is needed. |
| leases that end meanwhile | Start them all by one write | Every expiry would compare that row, and a live lease can still be revoked. Not built. |
| | **Write their keys again** | A receipt says by when its leases were granted. So it is always safe to start a lease too soon. |

## Cost

- A piece with superseded keys is read three times in place of two. A key that changed often is written once in place of once for each piece.
- The command holds a digest of each changed key, for 256 MiB of changes at a time, or for all that overlap. It keeps up to a bit for each record.
- Every restore needs the group that holds the notes, even if its backup has no leases.
- The command and the nodes that it uses must be of one release.

One node and the command, on three cores of a busy machine, restored 202 MB of 1 kB rows from a directory in 3.4 and 3.3 s. Before, they took 3.2 and 3.3 s. Chains and far sites were not timed.

## What is not covered

- Confined keys of a lease that ends meanwhile, or any before `finalize`, are left out if [the history has gone](bug-restore-rewrites-deleted-key.md).
- The model has one key and one prefix. Nested prefixes are only tested.

## Tests

`TestRandomRestoresAgreeWithTheHistory` writes 30 random histories to real nodes, and restores a random moment of each. Requests are lost, repeated late or interrupted, while a client puts, deletes or revokes.
In its first form, twelve of the 30 failed before the change. `TestOnlyTheLastVersionOfEachKeyIsSelected` merges 500 random chains.
