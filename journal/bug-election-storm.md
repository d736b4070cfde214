# The failover of many groups feeds on itself when processors are short

**Open.** With thousands of groups and too little CPU, groups stay leaderless for over a minute after one node fails. No answer is wrong.

**How it shows.** In the simulation 1,000 groups fail over in 1.9 s, and at a quarter of the speed are not done after 60 s. With 4,000 groups the knee
is at a third to a half of a core for each node. On real processes 4,000 groups took 1.2 s on idle cores and 3.5 s on crowded ones, and splitting to
8,000 with no fault left 218 leaderless. 2 TB is over 10,000 groups. The collapse of a starved cluster in [scale.md](scale.md) may be the same.

**The cause.** Every repeat runs on a fixed timer, whatever the queues: campaigns (`replica/election/campaign.go`), asks (`replica/follower.go`), nudges and
releases. 384 replicas are ticked every 25 ms (`host/replicaset.go`). Once a hop takes longer than a round, the repeats are the whole load, and
votes older than 1.35 s are thrown away.

**A fix.** Let the number of replicas in a tick follow the loop's lateness. In a trial of 20 lines, over 60 s became 3.4 s, and 8,000 real groups were built
and failed over in 4.0 s. It is not merged, because its floor of 4 replicas a tick would starve learners and timeouts on a node that clients
saturate: replicas that have requests must be exempt, or go first. Longer rounds were not enough, nor was no retry while saturated (48 s), nor
rationing campaigns alone (32 s).

**Tests.** `sim.TestElectionsTakeNoLongerThanTheirWork`, which checks a ratio and not the 2 s; and on real processes
`limits.TestEveryKeyIsServedInTimeWhenANodeWithThousandsOfGroupsFails`, which passes unless the machine is very crowded.
