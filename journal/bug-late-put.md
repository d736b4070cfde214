# A put takes 2.15 s on one seed (open)

After the redesigns, `d063fb21` ran 10,600 new seeds: 9,000 of `TestSeeds` from 27020000, 1,000 of `TestDisasters` from 27010000, 300 of `TestGivenUp` from 27030000
and 300 of `TestWatches` from 27040000. One batch, the 1,500 from 27024500, had one failure. No seed lost a write or gave a wrong answer.

That is seed 27025284, in three sites of one node. A put takes 2.152 s, where 2 s is promised. Its answer is right. The cause has not been traced.

    go test ./lab/sim -run 'TestSeeds$' -seed 27025284 -trace

`TestAPutKeepsTheBoundOnSeed27025284` is marked. It rests on a seed, so any new random draw will hide it: script it once the cause is known.
