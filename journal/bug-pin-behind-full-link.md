# A pin of the leader waits for as long as writes fill its site's downlink

**Fixed in part:** see [link-scheduler](link-scheduler.md). The pin is now carried out, and limits are learned down to 0.25 Mbit/s. A pinned leader still stays behind a full link. The rest of this entry is from before.

**How it showed.** In the simulation, with three sites, a group led from A took 240 KB of writes a second, and C's downlink carried 200. A pin to rowaa, led from C, was not in force
after 25 s. It was 4.3 s after the writes ended. Pins to quorum waited too, as did links of 50 KB a second, and writes at twice the link's rate. It is the same without
[the fix for backlogged sites](bug-pin-to-backlogged-site.md). Nothing was run on real nodes.

Meanwhile 240 writes failed, but 235 did with no pin. That is the [pacing of writes](bug-background-voter.md) to a voter's link, which refuses the excess after 3 s.

**The cause.** `place.Map.Bounds` lets a site lead only if its replica reads or has caught up, which is to lag by at most 200 ms more than its round trip. Pacing lets in
as much as the link carries, so the replica stays a steady 1.0 s behind. Nothing slows the writes further for a pin.

**The test.** `sim.TestALeaderIsPinnedToASiteWhoseLinkSetsTheRateOfWrites` is expected to fail.

**A design, not tried.** Give writes only half of the link while a pin waits for a replica behind it, as while a change of voters does. That is not enough by itself, since a
pinned leader stays whatever its link carries. When the downlink of one fell to 70 KB a second under writes of 100, a quarter of them failed, and they took up to 8 s rather than 3. When
its uplink did, most failed. With 30% of its packets lost none failed, but they took up to 7 s.

`sim.TestAPinnedLeaderBehindAFullLinkFailsNoWrite` has that downlink, with five sites, and is expected to fail: 283 of 750 writes fail if the leader is pinned, and none if it is not.
With three sites about as many fail either way, as the writes are paced to that voter.

**Under 1 Mbit/s a leader stays with no pin either.** So the failures behind that uplink were not the pin's. No link is believed to carry less than 128 KiB a second (`leastCapacity` in `control/capacity`).
Under writes of 1.4 times its uplink, a leader left one of 150 KB a second and no write failed. It stayed behind one of 120, and 390 of some 640 failed.
`sim.TestALeaderLeavesAnUplinkOfUnderOneMegabit` is expected to fail. With a floor of 32 KiB none failed at 120, but many still did at 70 and 100. That was not kept, since the floor guards against [false verdicts](bug-stuck-switch.md).
With values of 400 bytes rather than 4,000, a leader that left an uplink of 150 or 200 KB a second still failed a tenth of the writes or more. That has not been traced.

**[One patience](patience.md) does not help the pinned leader.** 288 of its 750 writes are still refused, since the link carries only 70% of them. To fail none, the leader would have to leave in spite of its pin.
