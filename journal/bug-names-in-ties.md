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
| A log entry that drops a record's list of keys | A new format, and a new case in the commit protocol and in `recover`. Not built. |
| **Have the barred node ask for only the writes that it needs** | Each 5 s it looks for such records in its replicas. Their coordinators then make a write that changes nothing. |

The erasure of values does not wait for that. If a coordinator is down, or runs an earlier release, its records stay until it is back, upgraded or removed. The node then erases once more, and only then logs `erased the barred keys`.

**The tests.** `operating.TestABarredKeysNameLeavesEveryFileOfItsSite` and `TestABarredKeysNameLeavesAGroupThatHasBeenIdleSince` failed before. `TestABarredKeysNameLeavesOnceItsCoordinatorIsBack` covers the second erasure.
