# One client stalls the others for 2 to 25 s

**Open.** There are three ways. In each a bystander, on a connection of its own and with other keys, should wait at most 1 s.

| how | it waited | the cause | a fix | test, in `test/limits` |
| --- | --- | --- | --- | --- |
| 2,000 `Compact`s at once, over 300 groups | 9 to 11.5 s | Each logs an entry in every group, and passes neither `admitWidth` nor the throttle (`txn/write.go`). | Queue it with the wide requests. In a trial the wait was 0.33 s. | `TestAFloodOfCompactionsHoldsUpNobody` |
| 8,000 requests at once, of 60 parts each | 2 to 6 s | They are light at the door, and not wide (`txn/wide.go`). So 480,000 parts meet a queue of 32,768, and the shared throttle refuses the bystander. Reads at a revision are a job each, and are not counted. | Not tried: a second queue, of about 8,192 parts, for requests of 4 to 63, whose refusals leave the throttle alone. Check that `harbourline`'s night fits in it. | `TestAFloodOfRequestsThatAreNotQuiteWideHoldsUpNobody` |
| Four connections that read large answers steadily, at 1.6 MB/s | 20 s for a get of 400 KB; 25 s for a range of 10 MB, behind 100 such | Two connections can fill a pool, each is sure of only 256 KiB (`memory/budget.go`), and one that reads 256 KiB a second is not stuck for 20 s. | Not tried: keep a quarter of each pool for connections that hold nothing. If one of those has waited 0.5 s, close the largest debtor, stuck or not. | `TestSlowReadersHoldUpNoOtherClientsGet`, `TestSlowReadersOfLargeRangesHoldUpNoOtherClientsRange` |

By reading, behind slow readers a put with a `prev_kv` of over 256 KB is applied, and answered `Unavailable`.
