# Voters whose disks were all slow elected nobody

**Fixed in part.** They now elect a leader, but take 4 to 15 s with syncs of 400 to 900 ms, and up to a minute or more with slower ones.

**How it showed.** With 160 nodes starting at once on one disk, groups that had just been split off had no leader for over 20 s, although their voters heard each other. That slow
syncs were the cause there is an inference. In the simulation, with every sync about 400 ms long a failover took 57 s, and at 600 ms it had not ended after a minute.

**The cause.** After eight attempts a campaign's rounds grow, by up to 800 ms. But only the round that begins with the pre-vote did. The candidate's own sync used that up, and the
wait for the voters' syncs had the usual length, both at the candidate and at the voters. So a new campaign outdated each vote before it came.

**The fix.** The wait for votes grows in the same way (`replica/election/campaign.go`).

**Cost.** After eight failed attempts, a split vote is tried again up to 1.2 s later. No format or protocol has changed.

**Limits.** A vote counts for only 1.35 s (`votesLast`), which safety rests on. So voters all of whose syncs take longer than that cannot elect anybody.

**The test.** `sim.TestVotersWhoseDisksAreAllSlowElectALeader`.
