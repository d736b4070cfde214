# A refill of small replicas keeps rewriting the store

**Open.** It is one reason why a refill can fill the cores, and so [make contended requests late](bug-lock-backlog.md).

**Who found it.** A model profiling refills under `chaos`, [with 600 groups](hour-of-chaos.md#short-runs-on-an-aged-store).

**How it showed.** Pebble's flushes and compactions took 13% and 20% of the nodes' CPU in the busiest seconds of two runs. Each store was only a few MB.

**The cause.** The store has no log, so each installed snapshot is flushed. Pebble compacts after every second flush, however small, and a flush spans nearly all the keys, since it has groups' states and versions.

**What was tried.** One run of each. The share of the nodes' CPU:

| | the whole run | its busiest 18 s | reads and other calls of the store, in the whole run |
| --- | --- | --- | --- |
| as it is | 9.9% | 20% | 2.8% |
| a compaction waits for eight flushes while small installs keep coming | 7.1% | 16% | 3.5% |
| compact at six sublevels, and not two | 6.3% | 17% | 4.1% |

Neither was kept. They save 2% of the CPU, and give reads more tables to ask. With the first that was 16, and at 24 the store counts as behind.

Compactions [now wait for four sublevels](store-tuning.md), which halves the test's count, to 14.

**Left to try.** Make a small snapshot durable in the node's log, so that it needs no flush.

**The test.** `mvcc.TestARefillOfSmallReplicasDoesNotKeepRewritingTheStore` is expected to fail: 60 empty replicas have the store rewritten 29 times. It shows this cause, and not the delay, which needs full cores.
