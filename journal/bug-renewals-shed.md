# A flood of large writes ended its client's leases

**Partly fixed.** A node no longer sheds or refuses a connection's stream of renewals, or its login, for what its other calls hold.

**Who found it.** A model testing overload, and another checking a record of requests against the promises.

**How it showed.** Four clients each kept a lease of 5 s alive, and had 4,000 puts of 30 KiB open. Every stream of renewals was ended with "too many requests", and 10 of 12 leased keys were deleted.

**The cause.** Renewals skip the queue for admission, but the accounts of memory knew nothing of them. A connection that held too much lost its calls, newest first, and could open no more.

**The fix.** Each connection may have two small calls of `rpc.Config.Vital`. They are still counted, so its other calls get less.

**Test.** `etcdapi.TestAConnectionThatHasNoRoomStillRenewsItsLeases`, which failed before.

## What is left

A renewal still waits behind its own connection's other frames, in both directions. With that flood, its three nodes and its clients on five cores, one took up to 1.8 s, and no key was lost; the unfixed build lost one of four.
On three crowded cores all four were lost even with the fix. Each is one run. How much of the wait is in the client's own transport was not established. A second connection for the renewals lost none.
