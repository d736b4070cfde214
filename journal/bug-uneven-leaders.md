# New nodes got their share of leaders only by chance

**Fixed** for idle nodes. Found by `sketch.TestNewNodesGetTheirShareOfLeaders`, once [a policy's switches were paced](many-groups.md) and so came in another order.

**How it showed.** Two nodes joined a site of three, and the five then led 4, 6, 8, 6 and 6 groups. With 145 groups in place of 150, the earlier build gave 4, 5, 8, 6 and 6.

**Cause.** The balancer evens out replicas, and only prefers those that it leads. Once the replicas were even, nothing moved.

**Fix.** An idle node that leads over two groups, and 40% of the mean, more than a neighbour passes one on, if the replicas stay even. In six such stories the widest gap between two nodes fell from four leaders to three.

**Cost.** A few more snapshots, in sites that are idle. Busy nodes go by their work, as before.
