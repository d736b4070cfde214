# A late Unlock ended the next grant

**Fixed,** as far as etcd's API lets a server tell. `Unlock` and `Resign` read the key, check that their caller is still waiting, and delete on the condition that the key has not been written since.

**Who found it.** A model that read the code for lost data and wrong answers.

**How it showed.** With no fault, an `Unlock` at a node 150 ms from the leader timed out. Its client locked again, with the same lease, at the leader's node, and was granted at once, since its key was still first. The deletion then landed,
and a second client was granted. That gave two holders in 6 of 6 rounds. After the fix there were none in 30. The manual had only warned of it.

**Options.**

- *Name the grant in the key.* That would be exact, but etcd's key is `NAME/LEASE`, and clients compute it.
- *Compare `create_revision`,* as `Resign` did. A repeated `Campaign` keeps the key's place, and so its creation, so `Resign` had the same bug.
- *Compare `mod_revision`.* Every grant writes the key already. Chosen. It costs a read, which is local at a reader. If another write gets in between and the caller still waits, the call reads again.

The check of the caller is needed too: without it a slow read finds the new grant, and deletes that. `spec/lock.pml` fails without either rule. With four calls and a late `Unlock` it passed 34 million states unfinished, so that run has three.

**What is left.** A request that is held up *before* the node, on a stalled connection or in a proxy, looks like a new one, and so does one whose cancellation is held up. The request has nothing that names a grant, so no store with this API can tell. `TestAnUnlockThatIsHeldUpBeforeItsNodeLeavesTheNextGrant` is marked.
An HTTP/2 ping after the read would flush a cancellation on a direct connection. It was not built, as it adds a trip to the client and does nothing for proxies or JSON.

**Other late deletions.** A failed `Lock` already names its own write (`leave.go`). A client's own `DeleteRange` or `LeaseRevoke` that timed out has an unknown outcome, and means what it says whenever it lands.

**Tests.** `TestALateReleaseLeavesTheNextGrant`, which catches the planted `unlock-any-grant` and `unlock-without-caller`, and `TestAReleaseThatIsAwaitedOutlastsALateWriteOfItsKey`.
