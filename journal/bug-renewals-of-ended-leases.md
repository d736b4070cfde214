# Renewals of leases that do not exist ended another user's

**Fixed.** Found by a model testing as a restricted user.

**How it showed.** One stream renewed made-up leases as fast as it could. The node's loop was stuck for seconds, and another user's session lost its key, in 7 runs of 7. A client that returns from an outage with 16,000 ended leases had others' ranges refused too.

**Cause.** Renewals wait in no queue, and a stream may have 16,384 under way. That is safe only while they share transactions. The read that finds a lease ended did not share one.
And any read that had waited 0.6 s was repeated alone, so a node that had become slow was given up to 256 times the work.

**Fix.** Those reads share transactions, apart from the timers' own, since an end may have locked their rows. A group has 256 places for steps that run alone, and the others go on waiting for their shared transaction too.
At first a step kept its place to its end, and those of locked rows took them all. It now leaves after 0.3 s, so a slow group is given 850 more transactions a second at most.

Beside the same stream, the other user's slowest call now took 67 ms, in one run.

**Test.** `TestAFloodOfRenewalsOfEndedLeasesOpensFewTransactions`.

**What is left.** The places are not shared out by user. If over 850 renewals a second meet locks in one group, another that shares a transaction with one of them waits for it.
