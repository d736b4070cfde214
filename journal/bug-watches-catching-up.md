# Watches that are catching up delayed those that are current

**Fixed.** No event was lost or out of order.

On one node and three cores, 2,000 slow streams each watched a range of its own from the past, with 300 values of 30 KB in it. Another
client's watch with `prev_kv` then got its events 0.9 to 2.4 s after their puts, in place of 0.1 ms. No put took over 0.1 s, and the node stayed under 1.2 GB.

A delete, or an event with `prev_kv`, is read from the store. A page of under 256 changes counted as small however large its values were, so
those that were catching up shared its two workers. `sim.TestAFeedThatIsCurrentDoesNotQueueBehindThoseThatAreCatchingUp` shows that. It was not the main cause.

That was the one queue for polls. A look at a subscription with 300 changes listed counts for 37 replicas, though no worker may be free to read them. So a poll
reached 55 subscriptions and rested 33 ms, and a round of 2,000 took 1.2 s. `sim.TestAFeedThatIsCurrentIsPolledBeforeThoseWithLongHistories` shows that.

A subscription is now *behind* if its backlog comes from scans and begins over a second ago. Each row below adds to the one above, but for the second, which was undone.
The others are one run each of 12 s, on one node and six cores. Each slow stream read one response a second.

| | the current watch's delay: median, most | old events delivered | peak memory |
| --- | --- | --- | --- |
| before | 1.19 s, 2.42 s | 28,000 | 765 MiB |
| a page is large if it begins over a second ago | no event for 30 s: once late, it probably joined the long queue | | |
| those behind use the large fetches' workers, and leave room in the session | 1.19 s, 1.20 s | 25,000 | 758 MiB |
| **and are polled after the others, with an eighth of the effort** | 3.3 ms, 18 ms | 164,000 | 959 MiB |

Catching up is faster too, since a poll starts only two large fetches, and the polls are now shorter.

While the current subscriptions fill every poll, those behind get a ninth of the effort. A session may queue five pages where it had two.
A current watch whose range delete is resolved over a second late waits with those behind until that has been sent.

## Those behind could then starve

A second model found that the ninth is a share of looks, and not of reads. While current subscriptions kept over two pages in a session, one that was behind started no read.
`sim.TestAFeedThatIsBehindAdvancesBesideBusyCurrentOnes` has pages of 100 bytes, and 11 feeds of a key that is written faster than they can follow. A feed of two old events got them after 10 s, once the others had drained. Before this change it took 23 ms.
It was not tried with real pages, of 1 MiB. By reading, a wait that outlasts the retention can end the watch as compacted.

**Fixed.** Once in 100 ms, one read that is behind may start in a session that holds twice what current ones are allowed. A current one must have had a read since the last such turn, or a session that drains slowly would starve those instead.
The test has lost its mark, and nothing else.

The first fix lacked that condition. In `sim.TestACurrentFeedFromAFarSourceAdvancesBesideThoseThatAreBehind`, whose round trip is 200 ms, it delayed a current feed's event by 36.7 s. That took 0.64 s before, and does again.
