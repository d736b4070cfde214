# A put takes 2.15 s on one seed (open)

After the redesigns, `d063fb21` ran 10,600 new seeds: 9,000 of `TestSeeds` from 27020000, 1,000 of `TestDisasters` from 27010000, 300 of `TestGivenUp` from 27030000
and 300 of `TestWatches` from 27040000. One batch, the 1,500 from 27024500, had one failure. No seed lost a write or gave a wrong answer.

That is seed 27025284, in three sites of one node. A put takes 2.152 s, where 2 s is promised. Its answer is right.

    go test ./lab/sim -run 'TestSeeds$' -seed 27025284 -trace

The trace shows that the cluster was under three seconds old. At 0.46 s the controller gave the first data group a goal of two voters, though all three nodes were up,
and it added the third only at 2.7 s. One of the two was then paused for 1.98 s, in the joint configuration, whose old half had no majority without it.
Why the controller left out the third site has not been traced. The seed has clocks that start far apart.

`TestAPutKeepsTheBoundOnSeed27025284` is marked. It rests on a seed, so any new random draw will hide it: script it once the cause is known.
