# Waits for locks add up along chains of transactions

**Fixed for chains, and open for queues.** Transactions that compare or delete a hot key can still be over 2 s late whenever commits take two or three times as long as usual.

**Who found it.** `shapeshift chaos`, in [every hour](hour-of-chaos.md) that was run on six or eight cores.

**The cause.** A transaction across groups keeps its locks in one group while it queues in another. Whoever waits for those locks inherits its wait, and adds a commit and half a round trip.
In the three bursts of the hour on 87ac63d7, a write of an unshared key took 0.5 to 0.8 s, and not 0.2. A chain of four then breaks the bound. The cores were full at those times, but a cut link does the same:
with two links cut, such writes took 0.45 s, and contended ones up to 2.75 s. A failover takes the place of two links of the chain.

We traced ten of the slowest requests in the simulation, with the load of `chaos` and 50 or 90 ms added to every link, each way. They waited for such chains, for failovers and for leaders' moves.
With no delay added, the slowest of 141,000 requests through failures and cut links took 1.1 s.

**What was tried.** `failing-400` of `BenchmarkContention`, for 20 s with the 90 ms. These are the requests that were over the median of their kind by so much:

| | seeds | 1 s | 1.5 s | 2 s |
| --- | --- | --- | --- | --- |
| as it is | 1 to 12 | 798 | 140 | 21 |
| wake a transaction's last prepare at once, and not at the next tick | the same | 882 | 153 | 26 |
| any waiter has a first attempt finished, once its lock is 600 ms old | the same | 964 | 192 | 32 |
| the same at 300 ms | the same | 864 | 154 | 24 |
| a prepare that only reads passes the queue | the same | 623 | 74 | 2 |
| as it is | 101 to 148 | 3,485 | 470 | 50 |
| a prepare that only reads passes the queue | the same | 3,032 | 398 | 53 |
| it passes the locks too, which is unsafe if clocks disagree | the same | 2,949 | 361 | 35 |

None was kept. The fifth row was luck, as the seventh shows. With switches alone, the second to fifth rows all had more late requests than the first.
An abort takes about as long as the link that it saves. The last row is the most that a safe version could gain, and that would need a new format.

**What fixed a part of it.** Transactions that only overwrite a key now [hold it together](shared-locks.md). Once a writer has waited for half a second, all that can in its group do so.
The hour of `chaos` has not been run again since.

## The leaders' queries ran out

A leader whose keys are wanted asks a transaction's other groups for their records. That shortens each lock, and lets a waiting prepare commit with no lock at all. It had room for 1,024 such queries, and kept each for 5 s, though
most are done in a tenth of that. So beyond about 200 contended transactions a second it stopped asking, and each took its lock in turn, for a whole round trip. A model found this by reading, while it was fixing [the sold-out counter](bug-sold-out-counter.md).
A query is now forgotten once its transaction has left the group, and there is room for 16,384. The end of `serve/testdata/last` shows it.

## A transaction waits long only in the order of its keys

That left transactions that cannot share. The test of those has no key with more than two writers. Each transaction waits for the one before, so the delay grew with every one until they were refused.

| tried | the chain's slowest, with the link cut | why |
| --- | --- | --- |
| nothing | 2.8 s, and refusals | |
| Refuse any first attempt that is behind an old lock while its own is wanted | 2.8 s, and refusals | All were refused, and their second attempts made the same chain. |
| Once a writer has waited for 0.5 s, defer each transaction's highest prepare until it is the last. The commit is "serve: defer a transaction's highest prepare while its group is pressed". | 1.2 s | It needs no abort. But every other lock lasts a hop longer. Reverted. |
| **Refuse such an attempt only if the lock that it holds is on a higher key** | 1.4 s | Every second one gives way, and the rest commit together. |

The last is `serve/yield.go`. Long waits now lead only to higher groups, so a chain is no longer than the groups are many. It also ends a chain that needs no fault: with a transaction every 60 ms, the slowest took 2.8 s, and now 1.6 s.

It must not make hot keys worse, since the one that yields is itself late. This is `failing-400` again, with the 90 ms, and about 7,200 requests in each seed:

| | seeds | 1 s | 1.5 s | 2 s | failed |
| --- | --- | --- | --- | --- | --- |
| no yielding | 1 to 4 | 241 | 17 | 0 | 0 |
| deferring instead | the same | 402 | 74 | 24 | 6 |
| no yielding | 1 to 12, and 101 to 124 | 2,188 | 259 | 21 | 0 |
| yield after 1 s, behind any lock | the same | 2,046 | 261 | 30 | 3 |
| after 0.5 s, behind a lock that old, and only in a transaction's first 1.25 s | the same | 2,094 | 270 | 40 | 5 |
| **the same after 0.75 s** | the same | 2,253 | 270 | 27 | 1 |

So it gains nothing there, and may cost a little. Those requests wait in queues for keys that are always locked, and no order of waiting gives such a key more time.

## Tests

`TestWaitsForLocksDoNotAddUpWhileALinkIsCut` took 2.8 s before overwrites shared, and takes 0.84 s. `TestWaitsForExclusiveLocksDoNotAddUpWhileALinkIsCut`, `TestWaitsForExclusiveLocksDoNotAddUpInAFastChain` and `serve/testdata/yield`
show the yielding. `TestHotKeysHoldNobodyUpThoughCommitsAreSlow` is marked.
