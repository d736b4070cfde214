# A restricted user's lease ended if its client moved while its check could not be made

**Fixed, but for three narrower cases.** Found by a model testing leases.

**How it showed.** Five sites have one node each, and `--sites` confines `/eu/` to three. A user who may write only `/eu/app/` renews five leases of 10 s, each with a key there, at one of those three. That node and another of them are killed for 20 s,
and the client renews at a fourth. Every renewal failed. When the nodes were back, all five leases had ended, in two runs of two. With the same faults, a client that had renewed at the fourth node from the start lost none.

**The cause.** A renewal needs a right to all the lease's keys, and the confined ones are found by a scan of their group. If a check cannot be made, [the last one stands](lease-keepers.md), but that was only in the memory of the node that made it.
The timer's group is up, so no outage was excused.

**Options.** Only the chosen one was built.

| option | |
| --- | --- |
| Put the user who passed in the timer | A dismissal must keep it, and a refusal must remove it. It leaves out a first renewal. |
| Renew without answering when a check fails | etcd's Go client gives up all the same. A short lease ends before the check has failed. |
| Renew when a check is slow | A user could then keep another's lease alive. |
| Seal no lease while a group that its end needs is down | Its keys cannot go then anyway, but the client still gets no answer. |
| A row that says "the last check passed", which a refusal deletes | This was the plan. It would stay when a forbidden key was attached, until some check noticed. |
| A mark in the user's row of the lease's claim | It ends with the claim. But each change to a claim fails the puts that are under way, so a new user would fail them twice. |
| **A pass beside the claim, which counts only if it is no older than the user's place there** | Chosen. Whoever attaches a forbidden key already deletes the claim in the same transaction, and so do a restore and the nodes of version 14. So a pass is true whenever it counts, and need not wait for `finalize`. |

A put of a confined key already joins the claim, so it writes the pass with no further round trip. A renewal's check that had to look beyond the index writes a missing pass after it has been answered. That costs one more read of the index for each
such check, in the background. A renewal reads the pass only once its check is late or has failed. Memos are dropped after a day, so the pass is written again after half of that. [`spec/pass.pml`](../spec/pass.pml) has the rules.

**The index's own group.** With that down, no pass can be read. So its outage no longer counts against a lease, as the timer's does not. We did not make that depend on Auth, since no lease can lose its keys then anyway.

**What is left.** A pass is for one set of rights. If nothing has shown, before the outage, that the lease has only keys that the user may now write, the renewal fails rather than guess. That is so when:

- the user's rights change during the outage, or just before it;
- only others have attached the keys, and the user has yet to renew;
- a put has ended the claim for another claimant's sake, and the user has not renewed since. A node that remembers the last check still answers then.

**Tests.** `TestARenewedLeaseOutlastsAnOutageOfItsChecksThoughItsClientMoves`, `TestAUsersOwnPutLetsItRenewInAnOutageThatComesBeforeItsFirstRenewal`, `TestNoPassOutlastsTheAttachingOfAForbiddenKey` and `TestAnOutageOfItsIndexAloneDoesNotCountAgainstALease`.
`TestARenewedLeaseOutlastsAnOutageOfItsChecksThoughItsUserGainsARight` shows the first case that is left, and is marked as failing.
