# A call's waits added up to more than its timeout

**Fixed,** but for the cases at the end. Found twice, each time by a model recording clients' requests.

**How it showed.** With one site behind a link of 1 to 2 Mbit/s, requests there had no answer in 12 s, where 8 are promised.
With Auth on they were `RangeStream`, `LeaseTimeToLive`, `LeaseGrant`, and gets and puts of a user whose rights had just changed. Without it, a few `Txn` and `DeleteRange` took 10.7 s.

**Cause.** Each wait had a timeout of its own: 7 s for the rules, at the gate and again in the handler, and 8 s for each transaction. A write that is rehearsed is two transactions.

**The first fix** gave the four unary calls of KV one deadline, and only if the node had no lease on the rules as they arrived.

**Fix.** The gate gives every call one timer, unless its method is marked as patient. Those are the streams of many answers, `Lock` and `Campaign`, and changes to users and roles.
The timer is stopped when a call turns out to be long by nature: its answer needs more memory, or it is paging through a lease or has sealed one. It never cuts short the sending of an answer.
A call that it cuts short gets "request timed out", whatever its step has said, since an earlier step may have written.

The timer runs 250 ms over if the node holds the rules on arrival. Otherwise it would beat the transaction's own timeout by microseconds, and turn every "no leader", which is safe to resend, into an unknown outcome.
Handing the deadline to the coordinator would need no such margin, but every step that cleans up after a cancelled call would have to shed it again.

**That was not all.** With that timer alone, the case still had 11 of 26,518 requests over 10 s. The eight that were printed were plain transactions across groups, which do not pass the gate.
When a busy group turned a prepare away, the coordinator gave the refusals that withdraw the attempt 4 s of their own. They now keep to the transaction's deadline, as those of a write in one group did. The attempt is then recovered with no client waiting.
The case then had no request over 10 s, the checker's limit, in two runs. Both were less congested than the one before, so they prove little by themselves.

**Cost.** A request that would have succeeded late now times out, and a late "too many requests" becomes an unknown outcome. Plain gets and writes, which a session answers by itself, run no new code. Other calls have a timer and two contexts more; that was not measured.

**Tests,** in `etcdapi`: `TestTheStepsOfACallHaveOneTimeoutBetweenThem`, `TestAWaitForTheRulesAddsNothingToARequestsTimeout` and `TestAWaitForTheRulesAddsNothingToAStreamsTimeout`.
`TestACallThatIsLongByNatureOutlastsTheTimeout` and `TestATransactionThatRunsOutOfTimeStillSaysThatItWasNotApplied` fail if the timer does too much. The withdrawal has `txn/testdata/withdraw-late`.

**What is left,** by reading.

- With Auth on, a model testing this fix still saw 17 of 95,000 transactions end after 10.1 to 11.7 s, behind 3 Mbit/s. That was not traced.
- A plain transaction that commits late gets up to 2 s more to read its answer (`txn.allowForAnswer`).
- A change to a hold goes on for up to 30 s once it has passed the gate.
- The steps of `Lock` and `Campaign` before they wait for a holder still add up.
