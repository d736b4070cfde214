# A wrong clock won a tie while a site was down

**Who found it.** Seed 3100044 of `TestPermits`.

**How it showed.** Of three sites, one had a wall clock 0.3 s behind, and had been outvoted. A second was down, and the third restarted. Its headers were then a trip behind the first's, for as long as the second stayed away.
That breaks the order of unrelated keys' revisions. In one site, both nodes went over to the wrong clock.

**The cause.** The later half loses a tie. The node that had restarted knew of only two clocks, so it gave up its own good one. The other still had the silent site's last word, and kept the true time.

**The fix.** An outvoted node speaks for the voters that outvoted it. So the later clock wins a tie if such a node keeps its time. That cannot take the cluster too far, since it is there already.
If both nodes restart, they agree on the earlier clock, as before. It costs nothing.

**Test.** `sim.TestANodeThatBootsBesideAnOutvotedOneKeepsItsGoodClock`, which had a skew of 48 ms before.
