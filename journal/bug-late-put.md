# A new group had two voters for 2 s

After the redesigns, `d063fb21` ran 10,600 new seeds: 9,000 of `TestSeeds` from 27020000, 1,000 of `TestDisasters` from 27010000, 300 of `TestGivenUp` from 27030000
and 300 of `TestWatches` from 27040000. One batch, the 1,500 from 27024500, had one failure. No seed lost a write or gave a wrong answer.

That is seed 27025284, in three sites of one node. A put takes 2.152 s, where 2 s is promised. Its answer is right.

    go test ./lab/sim -run 'TestSeeds$' -seed 27025284 -trace

The trace shows that the cluster was under three seconds old. At 0.46 s the controller gave the first data group a goal of two voters, though all three nodes were up,
and it added the third only at 2.7 s. One of the two was then paused for 1.98 s, in the joint configuration, whose old half had no majority without it.

Changes of timing hid that seed, and seed 89 of `TestLagging` then showed the same. The first guess was that the third replica had been left out for being behind. Keeping such replicas in the goal changed nothing.

**The cause.** A node that joins is heard before it has a membership lease, and is degraded until then. Placement took that for an outage, after which a node gets no vote for 2 s.

**The fix.** Nothing counts as an outage until a node has first been well. `monitor/testdata/conditions` has the case, in place of the marked seed.
