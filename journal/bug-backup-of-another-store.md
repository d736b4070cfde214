# `backup` saved another store's keys, and `restore` could write to one

**Superseded in part:** a restore's guards, receipts, graves and rewriting of keys were deleted when it began to [load into a cordon](restore-into-a-cordon.md).

**Fixed.** Both commands make sure of the cluster before every call, and a restore's late write can no longer take effect.

**How it showed.**

- Both dial the client addresses that the nodes advertise, by default `127.0.0.1:2379`. Through a tunnel to the admin port, that is whatever store
  runs locally. Revisions are times, so the reads succeeded: `backup` printed the right cluster's ID, exited with 0, and replaced the good file.
- A restore whose address came to lead elsewhere wrote 9,936 of its 10,000 keys there, and its policies likewise.
- A batch is sent again when its outcome is unknown, and the first attempt may arrive after the restore. It was conditional on its first key being
  absent. So once a client had deleted that key, it brought the key back and overwrote up to 126 others. A value near the size limit had no condition at all.
- A second partial backup replaced `FILE.partial`.

**Cause.** Nothing compared clusters' IDs. And no condition on a batch's own keys can tell a deleted key from one that was never written.

**Fix.**

- Each gRPC client dials once only, and is asked for its cluster by `Status` before it carries anything. A lost connection is replaced by
  another that is checked in turn. That needs nothing of the other store, which may be etcd. Each answer's header is checked too.
- Each admin call names its cluster in a header, and a node of another refuses it with 421. A read of the status comes first, for nodes of earlier releases.
- An address that leads elsewhere counts as a failed node. The command fails once all do.
- A restore first writes a *guard*, a key with a random name. Every batch is conditional on that too, and it is deleted after the last. Its own put is
  never repeated while in doubt. A node measures a restore's single put without its conditions, so the largest value fits.
  Any client can ask for that, so the request may have no other operation (`TestARestoreHasExtraRoomOnlyForItsConditions`).
- Being transactions across groups, batches hold locks. When one's group lost its majority for 15 s, the next attempt was refused as locked and the restore
  gave up. Both commands now try again after that refusal, as they do when the group itself is down.
- A partial backup takes the first free name of `FILE`, `FILE.partial`, `FILE.partial.2` and so on.

**Tests.** In `test/backup`: `TestNoBackupIsOfAnotherStore`, `TestARestoreWritesNothingToAnotherStore`, `TestARestoreChangesNoPolicyOfAnotherStore`,
`TestALateWriteOfARestoreUndoesNothing`, `TestAGuardThatIsInDoubtIsNotPutAgain`, `TestABackupAndARestoreWaitForLockedKeys`,
and a step in `TestOperatorsSeeAndSaveWhatIsLeftInAnOutage`. The simulation does not run these commands.

**Cost.** A round trip for each connection and each admin call. A batch in another group than the guard is a transaction across groups: 100 MB into three sites took 3.9 and 4.2 s,
against 3.0 and 3.4 s, on a busy machine. A restore
that fails may leave its guard behind, and one fails if the guard's put is in doubt for 10 s. The admin API has a new header, and gRPC a new key of metadata;
nodes of an earlier release refuse a value within about 100 bytes, and its key's length, of their limit. gRPC's `HTTPS_PROXY` is no longer obeyed, as the admin calls' never was.
A proxy that spreads one connection's calls over several stores is noticed only from an answer, but the guard is missing from the wrong store, so no batch is applied there.

**Tried.** Checking only the answers, which lets one write reach the wrong store. A read at a revision that the restore later compacts does not do as a
guard: the coordinator makes that read before it sends the write, and may be paused between the two.
