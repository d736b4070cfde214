# A voter that had missed a change of voters never said whom it awaited

**Fixed.** In seed 77100130 of `TestWarm` a group stayed down for good, with a majority running. One of those had restarted, and its check awaited a voter whose disk had been found old.

A node learns of that only by calling those that its replicas say they await. This replica said `no majority` instead, which was true of the voters on its disk. It now goes by the latest voters that
its check has heard of. `sim.TestAVoterThatMissedAChangeOfVotersSaysWhomItAwaits` failed before.
