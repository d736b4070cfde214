# A barred site keeps the names of some keys

**Fixed.** No value stayed, and nothing that was written after the policy.

**How it showed.** A model that read the code of [ties](keys-in-doubt.md) found a key's name in a barred site's store, 50 s after `policy set --sites`.

**The cause.** When a group forgets a transaction, it keeps a tie, whose bounds are the starts of that transaction's other keys. Ties are part of the state of a group
that stays in the site, so [the erasure](erasing.md) does not touch them.

**The fix.** Each node widens such ties to the bounds of their groups, as a coordinator does for a transaction after the policy. No entry's effect depends on ties, so that needs no log entry.
A barred site does it for all its replicas just before it erases. Every node also does it for 64 replicas each 5 s, since snapshots carry ties.

**Cost.** A node that does not know a group's bounds widens to the whole prefix, so a recovery may hold more of that prefix in doubt.

**Prepare records.** A group forgets a transaction only when the same node next writes to it. Until then the prepare record has the names, and that is replicated state.

| option | |
| --- | --- |
| Have every node write to every group at each change of sites | 800,000 writes for 100 nodes and 8,000 groups. Not built. |
| A log entry that drops a record's list of keys | A new format, and a new case in `recover`. Built later, for coordinators that are down. |
| **Have the barred node ask for only the writes that it needs** | Each 5 s it looks for such records in its replicas. Their coordinators then make a write that changes nothing. |

The erasure of values does not wait for that. The node erases once more when the records have gone, and only then logs `erased the barred keys`.

## A coordinator that is down

Its records stayed until it was back or removed. A model reviewing the fix listed that as a bug.

| option | |
| --- | --- |
| Raise the coordinator's low-water mark for it | One that was only paused would be told that a committed transaction had been refused, and would apply it twice. Not built. |
| Widen the list on each replica, as for ties | Checksums cover it, and `recover` uses it. Not built. |
| **Have `Forget` leave only the outcome of a request that is still open** | The coordinator can still learn that. The other keys go into the ties, as when the whole record is forgotten. |

A leader does that for finished transactions that are over 5 s old and cross the bounds of a confined prefix, if their coordinator is not known to be alive.
First it has every group resolve them, as for any orphan. `spec/doubt.pml` checks recoveries with such records.

**Cost.** Earlier builds ignore such a `Forget`, so it waits for `finalize` to cluster version 14. No node runs v0.2.0 by then, which ignored the barred node's request.
With `--sites` set, a node's failure costs a round of resolves and an entry for each such record. The names stay while another group of the transaction is down.

**How we know.** With every finished record treated so at once, `TestSeeds` passed 200 seeds and `TestDisasters` 500.
Two of the latter failed at first, because [the checker](test-changes.md#with-cluster-version-14) wanted `recover` to name a transaction by a record that has no keys. Its keys had been held.

**The tests.** `operating.TestABarredKeysNameLeavesEveryFileOfItsSite`, `TestABarredKeysNameLeavesAGroupThatHasBeenIdleSince` and `TestABarredKeysNameLeavesWhileItsCoordinatorIsDown`;
`sim.TestAGroupForgetsTheConfinedKeysOfACoordinatorThatIsDown`; `group.TestAllPartiesAgreeOnTransactionsThatAreForgottenEarly`.
