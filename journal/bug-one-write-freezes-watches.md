# One write under many watches froze a node

**Fixed.** Found by a model testing as a restricted user.

**How it showed.** A user had 1,000 watches of different, overlapping ranges, and revoked a lease of 20,000 keys. The node answered nobody for over 30 s, and another user's session ended. With such watches in three sites, a node took no put for 70 s. No quota helped.

**Cause.** Each change was noted for each subscription as it was written, on the loop: 20 million insertions in one entry. The notes' memory was looked at only afterwards.

**Fix.** Changes that more than eight subscriptions follow share an allowance of 32,768 notes between two polls. The rest are put off, and the next poll gives each subscription that follows any of them one region to scan. Deletions of ranges go the same way.

That moved the delay. The user's scans now filled the workers, and another's watch took 6 to 12 s to resume. So a leg names its party, which is its user or else its connection, and a source's parties take turns.
At first a party whose queue had emptied came back last. Its scan was then always second in a job that had room for one. It now keeps the time of its last read.

| the others' slowest, one run each on a busy machine | before | with the allowance | and turns |
| --- | --- | --- | --- |
| 1,000 watches and the revocation: any call but a resumed watch | over 30 s | 0.25 s | 0.14 s |
| a resumed watch | | 11.9 s | 1.2 s |
| 10,000 watches and a transaction of 1,920 puts: any other call | over 30 s | 0.67 s | 0.08 s |
| a resumed watch | | 5.7 s | 0.9 s |

The same model found two more of the kind. One deletion of 100,000 keys under those watches kept others' resumed watches silent for 27 to over 45 s; with turns it is 0.7 s.
And 1,000 watches of one range, which filtered that deletion out, each copied it under the hub's lock, 256 at a time. Every watch of the node waited 3 to 5 s. A stream now lets go after 16,384 events, and the wait is 0.03 s.

**The first fix made ordinary watches slow,** as a model testing it found. Fifty watches of a million keys, with two transactions of 1,000 puts a second, ran 25 to 45 s behind, where they had been 0.3 s.

| what a subscription does about changes that were put off | behind, s |
| --- | --- |
| scans all its keys | 25 to 45 |
| reads only the keys that changed, from the store | 8 to 18 |
| **takes them from one list that all share,** and goes to the store only if that has been dropped | 0.2 |

With the list, the other user's slowest call in the first table's two cases took 0.38 and 0.15 s, on an overloaded machine.

**Tests.** `TestChangesThatArePutOffAreLookedForOnlyAtTheirOwnKeys`, `TestAStreamLetsGoOfTheHubBetweenWatchesThatFilterOutALargeRevision`, `TestAWriteUnderManyWatchesTakesNoNoteForEachPairAndLosesNoEvent` and `TestAWatchThatResumesWaitsForFewOfAnotherPartysScans`.

**Cost.** The lists take up to half as much memory again as the backlogs. Events beyond those are read from the store, and so come later. An order to open a leg is up to 6 bytes longer. Watches of one range share a feed, which takes the turns of whoever opened it.
