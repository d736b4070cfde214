# A call that had been given up deleted a holder's key

**Superseded in part:** the rule for an upgrade from v0.2.0, and its tests, were deleted when [older releases ceased to run beside new nodes](oldest-version.md).

**Fixed.** `Lock` and `Campaign` are served by `etcdapi/queue.go`, under the rules that `spec/lock.pml` checks.

**Who found it.** Three models, testing the front end, leases and etcd's clients.

**How it showed.** A waiting call timed out, and its client asked again with the same lease. The second call was granted, and then so was the next waiter: 16 of 1,758 grants with no fault, and every time after a short pause. etcd has the same bug.

**The cause.** The server ran etcd's recipes. All calls with one lease share a key. A later call adopted it without a write, and a failed call deleted it with no condition.

**The fix.** Every call writes the key. A failed call deletes it only if its own write was the last, and only if it created the key or the key is not first. The same script then had 0 of 3,535.

**What else was tried.** The testers suggested only the write and the first condition. That is not enough: the abandoned call's write may land after its retry was granted, and is then the last.
The model and a test both fail without the second condition. A key for each call would need no conditions, but clients rely on `NAME/LEASE`, and on a holder's second call being granted.

**The same design caused four more bugs,** which went with it:

- A call that was cancelled during its first write kept its place: 20 of 40. That write now runs to its end, and is then undone.
- A call that failed with `no leader` could hold the lock. Such an error is now given only once the key is gone. Otherwise the answer is `request timed out`, and the node keeps trying to delete the key.
- A clean stop failed every call under way: 24 over 19 restarts, and now 0 of 15,592 over 23. Only a call that waits for another client is ended.
- The answers of `Observe` and `Leader` were not counted. Unread ones took a node with `--memory-mib=1600` to 2,371 MiB, and now to 839. `Observe` also ended with no error when its read failed.

A model testing this fix found that the first write, which cannot be cancelled, could wait for ever for a closed connection's memory. It now takes none: `TestACallWhoseClientHasGoneWaitsForNoMemory`.

A waiter also keeps its place through an outage or a cancelled watch, unless it requires a leader.

**Cost.** A repeated call writes, so watchers of the key see one more put.
An `Unlock` of unknown outcome may likewise land after a later `Lock` with that lease, since its request has only the key.

**A call that was never granted could keep the lock.** A model testing the fix found two ways. Two calls with one lease were both given up, and each left the key for the other.
Or a call's write had no answer, so it did not know which revision to undo. Both are fixed, in `ttl/memo.go`:

- A call that fails records its write as withdrawn, in a row among its lease's. The key goes once it has as many withdrawn writes as its version.
- Each call writes a receipt with its key. After a timeout it reads that, or else voids it, which fails the write if that comes later.

Recording grants would be simpler, but it would add a second write to every call. A receipt only adds a row to the first, and the next call with that lease deletes it.
No fix is possible for a grant that is lost on its way, or whose node dies: the store cannot tell that from one which arrived.
`TestTwoCallsThatAreBothGivenUpLeaveNoKey` and `TestACallWhoseWriteHasNoAnswerLeavesNoKey` failed before.

**A late write harmed its own retry,** as a model checking a record of requests found. It was the last, so its clean-up took the waiting retry's key, and that got `session is expired`.
The clean-up now leaves a note, and the retry joins again, though at the back: `TestARetryJoinsAgainIfALateCallTakesItsPlaceAway`. Sparing the key instead would keep the place of a call whose node has died.
A late `Campaign` also replaced the leader's value. It now replaces another value only if it has read since that was written, which a cancelled call does not: `TestACampaignThatWasGivenUpReplacesNoLaterValue`.

**During an upgrade.** This and the next paragraph describe code and tests that went when [v0.2.0 ceased to run beside new nodes](oldest-version.md). A node of v0.2.0 adopts a key without writing it, so a new node cannot tell that it has a holder. At first a new node repeated its clean-up through any outage, which gave two holders after long cuts.
Then it tried once, which left the short cuts. Now it never deletes a key that is first while the members' recorded releases differ: `TestNoCleanUpTakesTheFirstKeyAmongOtherReleases`.
That key may then stay until its lease ends. Builds that know no commit are told apart only by `sourceRelease`.

**Open until then.** A call that was given up at a node of v0.2.0 can delete the key of a holder. It sends the same transaction as an `Unlock`, or a client's own deletion, so the other nodes cannot refuse it.
No fix is possible but to upgrade that node. `TestALateCleanUpByAnEarlierReleaseLeavesTheKeyOfARetry` is marked as failing.

**Tests.** `etcdapi/queue_test.go`. Three of its tests failed on the old code. `TestALateCleanUpLeavesTheKeyOfARetry`, `TestACallThatItsRetryOvertakesLeavesTheKey` and
`TestACallThatCannotGiveUpItsPlaceSaysSoAndKeepsTrying` each failed with its rule taken out.
