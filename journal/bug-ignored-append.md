# A replica behind a thin link ignored the entry that had silenced its leader

**Fixed.** A model that was measuring loads found it. An unrelated change to the size of replies made `sim.TestAnImportLeavesNoQueueOnABloatedLink` fail in a new way: one put of 500 kB timed out for two minutes, on a link that had nothing else to carry.

**The cause.** On a link of 1.25 MB/s with one deep queue, such an entry holds up the leader's heartbeats for 400 ms. So it arrives just after its follower has begun to suspect that leader, and just before the heartbeats.
A follower ignores a leader that it is trying to replace, since one that can send but not hear would end every campaign. The leader sent the entry again, with the same result. The follower stayed 34 entries behind.

**The fix.** An append with an entry of 64 KiB or more is heeded. Only speed rests on ignoring a leader.

| a value of, kB | 400 | 500 | 600 | 700 | 800 |
| --- | --- | --- | --- | --- | --- |
| times sent over 1 MB/s, before | 8 | 17, and never taken | 5 | 4 | 3 |
| now | 2 | 2 | 2 | 2 | 2 |

That is `sim.TestAReplicaTakesAnEntryThatSilencesItsLeader`. The second copy remains, because the leader takes the follower for down too.

**What it costs.** A leader that cannot hear, and is still sending such entries, can end a campaign with each. That was not measured.

**A wrong guess.** We first blamed a larger credit for loads, which had been committed just before, and reverted that. The test failed without it too.
