# A group's failure makes keys unavailable that have lost nothing

**Open.** It costs availability only. A model that listed the known bugs found both cases in the journal, with no test.

## A group that is down holds keys in healthy groups

A transaction commits once every group has logged its prepare. If its coordinator and one of its groups then fail, its locks stay in the others until that group is back. So do the watches and leases that touch those keys.

No rule for the healthy group can help. In one run the other group logged its prepare, and the client was told of the commit. In another it refused, and the client was told that. The healthy group has the same log in both.
Deciding in a third group would only move the wait, and add a round trip to each commit.

Over 12 groups, [the home group's failure is enough](one-key-list.md#what-it-costs), even if another knows the outcome. That part is a choice: lists in every group made wide transactions four times slower.

`sim.TestAKeyIsNotHeldByATransactionWithAGroupThatIsDown` is marked.

## `recover` puts keys in doubt that no transaction used

A group remembers its forgotten transactions as a few [ties](keys-in-doubt.md), each a span of other groups' keys. Joined ties cover the keys in between, so under spread transactions nearly all of a rebuilt group is in doubt until `doubt accept`.

More ties would not do, since evenly spread keys fill any fixed number. A group would have to keep each exact record until the other groups' resolves are in a majority of the sites.
That changes when records are forgotten, which commits rest on, and needs a bound for when a site is away. It has not been built.

Keeping only the last transactions exact, beside the 32 ties, needs none of that. It was tried on `Ties` alone. One group shared 30,000 transactions with 200,000 keys, of which 40,000 were in groups that lost the last 100.
Then it went on with the other keys, as it would until an operator came. These are the keys in doubt:

| exact ties | bytes in each group's state | at once | 6,000 transactions later | 60,000 later |
| --- | --- | --- | --- | --- |
| none | 1,568 | 37,877 | 37,877 | 37,877 |
| 1,024 | 29,216 | 21 | 37,877 | 37,877 |
| 16,384 | 443,936 | 21 | 21 | 37,877 |

So that helps only if the traffic stops with the loss, and it was dropped. The exact ties that matter must be kept from the moment that a group stalls, which no node outside it now knows.

`sim.TestARecoveryPutsNoKeyInDoubtThatNoTransactionUsed` is marked.
