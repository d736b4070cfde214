# A node that could send but not hear delayed a revocation for 3.8 s

**Fixed.** The author of [the design](revocations.md) knew of it, and a model testing revocations traced it.

**How it showed.** The system group's leader stopped hearing, and `user delete` took over 3.6 s, where 3.2 are promised.

**Cause.** That node repeated its unanswered query, and the voters took each repetition for a new lease. So the revocation could only wait a term from its commit, which came after the failover.
But a lease counts from when the node first asked for it.

**Fix.** A query says how long ago that was, and the voter records the earlier time. No answer counts for a question that was asked later than its query says.
A query without the field counts as new, as before.

That left one miss. The node asks once more after the last answer that it hears, and the voters cannot know that their answers to that are lost. So leases are now renewed every 0.2 s.

| three nodes 10 ms apart, on a busy machine | tries | took |
| --- | --- | --- |
| before | 12 | 3.66 to 3.91 s |
| the query says when it was first asked | 12 | 2.96 to 3.24 s |
| **and a renewal every 0.2 s, not 0.3** | 20 | 2.96 to 3.15 s |

A term of 2.7 s would have done as well, with less in hand for slow voters. It was not built.

**Cost.** With Auth on, each node sends each voter five queries a second, where it sent 3.3. Until `finalize` it reads the records as often. Nothing was measured on many nodes.

**Tests.** `TestANodeThatHearsNoAnswerSeemsToTakeNoLaterLease` and `TestAChangeWaitsNoLongerThanWasPromisedForANodeThatCannotHear`. `spec/polls.pml` has the earlier time.
