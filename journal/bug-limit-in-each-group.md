# A read's limit counted once for each group towards the size of its answer

**Fixed.** The coordinator now drops the records that a limit will cut off, before it calls an answer too large.

**How it showed.** A second model found it on real processes, with no fault. Each of 100 groups had 3 MB. `put counter; get prefix, limit 16`, whose answer is 3 MB, was applied and got "request timed out", every time.
`get prefix, limit 1` was refused as too large, and so was the same as a stream.

**The cause.** Every group applies a limit to its own keys, and the coordinator held all those parts until the last had come. A write with a limit of 30 or less is not rehearsed, since its answer is surely small.

**The fix.** When the parts outgrow their room, `kv.Trim` cuts each limited read down to the first records among the parts so far. The order is total, so no later part can bring a dropped record back.
A read goes on only if that frees half of what it held, or each further part could cost a trim. Otherwise it is tried with more room, as before.

**Tests.** `sim.TestALimitOverManyGroupsCountsOnlyOnceTowardsTheAnswersRoom` failed before. `kvtest` compares every result with that of the trimmed parts. The second model's script now gets all nine answers.

**Cost.** None until an answer outgrows its room. The groups still send all those records. A limited answer that itself takes over half of the largest room can still be refused.
