# A leader that woke from a pause proposed voters in too few sites

**Open.** It is not known whether the fault is the store's or the check's. No write was lost, and no answer was wrong.

**How it showed.** A seed found it: 6000707 of `TestUnaided`, among thousands of new ones. A leader was paused in mid-iteration for 1.9 s, while policies kept changing. As it woke, it proposed to go from voters in three sites
to voters in two. The membership on its disk asked for three.

**What is known.** It had been deposed two terms before, so that entry could not be committed. The group's real leader had already begun the same change, and no check objected to that.
The woken node may have judged by an older membership than the check did. Whether a leader that is still in office can do the same was not traced, and no fix has been tried.

**The test.** `sim.TestALeaderThatWakesProposesNoVotersThatItsPolicyForbids` is expected to fail. It plays that seed, so a change of timing may hide the bug from it.
