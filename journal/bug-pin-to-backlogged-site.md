# A pin of the leader waited for a site that had long caught up

**Fixed.** A pin of the leader goes by the replica in its site, and no longer by the site's past.

**How it showed.** On a crowded machine, with no node down and no link capped, a pin took 36.6 s in `chaos.TestOperators`, and one timed out after 30 s in
`etcd.TestSameAsEtcdAcrossSites`. In the first, the groups took the pinned protocol within a second, and chose the pinned leader 34 s later. In the second no group chose anything,
just after the whole cluster had stalled for some seconds.

**The cause.** A site is backlogged (`control/gauge`) from when its lag and its disk's delay add up to 400 ms until they are under 40 ms. `place.Map.Bounds` gave a backlogged site no role, so
the pin was ignored meanwhile, though the replica there had every entry. The disk's delay is 1.5 times an average over some 64 syncs. So a site stayed backlogged

- for as long as its syncs averaged over 27 ms, even if every other site's did too; and
- for 15 s or so after its disk was well, if the cluster was idle and synced seldom.

The logs do not say which sites are backlogged, so that this is what happened on the real nodes is an inference. The simulation shows the same sequence of decisions.

**The fix.** `Bounds` does not count the site to which the leader is pinned as backlogged, as `control/links.go` already neither spares it nor puts it in the background. Its replica must still have
caught up or be a reader, on a node that is neither down nor degraded. Groups without a pinned leader are placed as before.

**The tests.** `sim.TestAPinDoesNotWaitForASiteThatIsNoLongerBehind`, whose three cases failed before, and two cases in `place/testdata/roles`. In the simulation a pin that took 12 s on an idle
cluster takes 0.3 s, and one that was not in force after 90 s of syncs of up to 80 ms takes 0.5 s.

**What it cost.** A pin is now carried out to a site that is still the slowest of several slow ones. With syncs of up to 600 or 900 ms there and 300 ms elsewhere, that took 3.5 to 11.5 s, and the slowest
write meanwhile 1.7 to 3.1 s. Before, the pin was not in force after 25 s, and writes took up to 0.8 s. No format or protocol changed.

A pinned leader whose disk turns slow gives way as soon as before. If that disk is only just slow enough to be avoided, the lead goes back and forth, and now does so in more cases: with syncs of up to
700 ms there and 150 ms elsewhere, it moved five times in three minutes rather than three, and the slowest write took 2.0 s rather than 0.7.

**What is left.** The site is still backlogged for as long as before, so groups that are not pinned to it give it no reader meanwhile. That costs its reads a round trip, and holds up no change.
The [false verdict on a link](bug-stuck-switch.md) comes from `control/capacity`, and is not touched: in the simulation a pin to a site whose packets are 80 ms late takes 0.9 s, before and after.
