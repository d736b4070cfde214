# A leader that woke from a pause proposed voters in too few sites

**Fixed.** The fault was the check's. No write was lost, and no answer was wrong.

**How it showed.** A seed found it: 6000707 of `TestUnaided`, among thousands of new ones. A leader was paused in mid-iteration for 1.9 s, while policies kept changing. As it woke, it proposed to go from voters in three sites
to voters in two. The membership on its disk asked for three.

**The cause.** The check is meant to judge a proposal by the membership that its leader has, but read the one on the node's disk. The simulated operator saves a view there before the host takes it in.
The paused host was using revision 6, which asked only to survive a node, and its disk had revision 14. The check now asks the host.

A leader that is still in office can do the same: a policy binds it only once it has heard of it. The controller then restores the voters, which the seeds check at their end.

**The test.** `sim.TestALeaderThatWakesProposesNoVotersThatItsPolicyForbids` is now a script, and failed with the seed's message under the old check. It also requires that a leader which has heard makes no such change.
