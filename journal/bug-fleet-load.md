# A load into 15,000 groups starved two batches, learned false limits, and ended uneven

**Fixed in part.** 236 GB were loaded into 100 nodes in five sites. Two of the 90 loaders gave up on a batch after 120 s.

## The batches

Singapore had wrongly learned a limit for its link, so its replicas were fed in the background. One of its nodes fell behind, and took about two snapshots
a second for minutes. Until its snapshot comes, a group holds back batches of new keys (`admission.Gate.Import`). So that none starves, each batch is admitted
for 3 s in every 45, at a time that its first key decides.

The first guess was the throttle in `replica/flow`, but that does not pace a load for a learner in the background. One batch had rows 524430 to 524439, and a group
began at 524434. Each group went by the first key of its own part. Unless the two turns happened to meet, one part was always refused, which withdrew the other.

| What decides a prepare's turn | Verdict |
| --- | --- |
| The first of the transaction's keys, which the prepare already lists | Chosen. Nothing new is sent. |
| The attempt's ID | Not built. It differs at each try, so the wait would have no bound. |
| Nothing: all prepares share one turn | Not built. Every batch of a load at random would flood the link in the same 3 s. |

In `sim.TestABatchAcrossGroupsGetsItsTurnWhileAThinSiteIsBehind` the batch was refused 12 times in 50 s and never loaded. Now it is loaded at its first turn.
Only batches that were being held are affected. A leader with an older build still goes by its own part.

**What is left.**

- Over more than 12 groups, only one prepare lists the keys. Such a batch can still wait until the replicas have caught up, if several of its parts have 16 KiB.
  `sim.TestAWideBatchGetsItsTurnWhileAThinSiteIsBehind` was marked. **Since fixed:** from version 16 the other prepares name the turn, in five bytes.
- The other batch lay within one group, and **is not explained**. It should have had two turns. Nodes were refusing requests for overload meanwhile, so it may have missed both.
- A batch can still wait 45 s behind a limit that is false.

## The false limits

The rule below has been [replaced](bug-late-nodes-fill-a-link.md), and its marked test passes.

Sites took links that carry over 5 Gbit/s to be full at as little as 33 Mbit/s. In the benchmark that followed, 4,200 of 8,900 logged switches were to relieve them.
The delay between two sites was a mean over bytes. So a burst to one node of twenty, such as a snapshot, decided it, while the others saw 1 to 5 ms.

| A queue counts as far as it is seen by | Result |
| --- | --- |
| a third of the bytes | No help, since the burst is most of them. |
| a third of the nodes, if there are four or more | Sites of four and of six no longer learned a real link of 1 MB/s that one group filled. |
| **a third of the nodes, if there are seven or more** | They do. In 28 readings recorded from the 100 nodes, the mean showed a queue of 100 ms in all, and this rule in none. |

`capacity.TestAQueueAtAFewNodesOfALargeSiteIsNotOnItsLink` has the rule. With the second form, five of the 100 nodes that we watched for two minutes learned no limit. With the third, false limits still caused [859 of 7,000 switches](real-size.md#what-broke).

**What it costs.** A site of seven or more misses a link that a few connections fill, if that serves connections in turn. It then spares no replica and paces no background traffic.
With eight nodes, and 1.5 MB/s offered to 1 MB/s for 15 s, 209 writes failed against 211, and the voter lagged by 0.6 s either way. Reads were not measured.
A link with one deep queue is learned as before. `sim.TestALinkThatOneGroupFillsIsLearnedByEightNodes` is marked.

## The unevenness

Nodes ended with 290 to 1,046 replicas. The logs point to repair, more than to the balancer:

- Only two nodes had fewer than 618. Their peers often took them for down, for a reason that is not known. A third node had crashed.
  1,321 replicas were moved as lost, all but ten of them in the two sites of those nodes. The other three sites had 656 to 879 a node.
- Over 10,000 of the 19,500 snapshots were of empty groups, nine in ten of them during or just after the splits that preceded the load.

Keeping a load's groups where they were dealt came after this run. It does not touch repair, so it should change neither. [A second load](real-size.md#100-nodes-of-4-cores) was as uneven, and no script reproduces it.
