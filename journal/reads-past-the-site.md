# Reads that go past the site's replica

**Summary.** Under `owner`, a get from another site went to that site's replica, which only passed it on to the reader. The coordinator now sends it there itself, for two seconds after the replica has named that reader.
That saves two messages and two waits for a loop, in two of three gets where a site has three nodes. [At the night's full rate](carried-resolves.md#measured) the gain was within the noise: 0.05 cores and 0.2 ms.

## The problem

At night the nodes sent 120,000 requests a second for 49,000 operations. Sending everything straight to the leader had been tried, and saved 4% of the CPU. But it cost a put 16 ms, because a put's
replica learns the outcome [in three hops](three-hops.md). A get has nothing to lose that way.

## Options

**Go by the directory: built, and replaced.** A site that is far behind has an old directory, so its first read went to a former reader, and took two round trips.
`TestASiteThatIsFarBehindServesInOneRoundTrip` caught that. The measurement above is of this version.

**Go where the site's replica has just sent one: chosen.** That replica hears of new readers even when it is behind. A group that is seldom read is routed just as before.
Each time that the shortcut lapses, reads go through the replica for a round trip, which is about one in fifteen.

## What it costs

The site's replica can also ask a majority, and the router cannot. So the shortcut is taken only at a first try, to a node that is healthy and already exchanges heartbeats with this one, while no node is suspected and no link is known to be thin.
If the reader's requests are blocked while its heartbeats pass, a read loses 600 ms more than before, for the two seconds until the shortcut lapses.

The reader now counts these requests for the controller, under their clients' site. That is a little more work for the busiest node.
