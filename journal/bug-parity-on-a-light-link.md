# Packet loss costs a lightly used link over 1.7 times the bytes

**Open.** A model that checked the promises found it. Four fixes were tried, and none was kept.

**How it shows.** On real processes, 5% loss took 2.2 to 2.4 times the bytes at 300 puts of 1 KB a second, and 1.58 times at 1,500.

**The cause.** A light link makes short blocks, and each still gets whole shards of parity (`network/fec/code.go`). Each is as long as the block's longest shard, and every shard has 53 bytes of headers.

**Tried,** in the tests' rig: 5% loss and a round trip of 150 ms. Each cell is the bytes for each byte, and the mean and 99th percentile of the added delay in ms. The last three rows have even pieces too.

| messages a second | 333 of 1 KB | 100 of 1 KB | 33 of 1 KB | 10 of 1 KB | 100 of 0.1 KB |
| --- | --- | --- | --- | --- | --- |
| as it is | 1.57; 5, 34 | 1.94; 4, 37 | 2.25; 3, 37 | 3.12; 3, 37 | 2.76; 3, 37 |
| a write is cut into even pieces | 1.55; 5, 34 | 1.84; 4, 37 | 2.07; 3, 37 | 2.84; 3, 37 | the same |
| shards of at most 500 bytes | 1.43; 8, 34 | 1.62; 6, 53 | 1.82; 4, 37 | 2.04; 5, 37 | the same |
| blocks twice as long | 1.42; 22, 318 | 1.63; 7, 65 | 1.86; 5, 75 | 2.83; 5, 75 | 2.14; 6, 65 |
| a budget for parity, but at least one shard | 1.55; 5, 34 | 1.68; 4, 37 | 1.69; 6, 193 | 2.06; 5, 53 | 1.94; 18, 243 |

None reaches 1.7 for sparse or small messages, and the last two give up latency. A lone message of 0.1 KB cannot: its headers and one shard of parity are more than that.

Short shards in light blocks alone passed the marked test, at 1.63. But `TestTheStreamSurvivesAnything` then sent about a third fewer bytes as datagrams, and failed.
Even pieces alone failed `TestAFullLinkGetsNoParity`, with 1.36 bytes for each where 1.3 are allowed. Neither failure was traced.

**Test.** `fec.TestLossCostsALightLinkNoMoreThanABusyOne`, which is marked. It takes 1.9 times the bytes at 100 packets a second. At 300 its rig takes only 1.6.
