# A barred site could not hand over history that a snapshot had left below a gap

**Superseded:** the mechanism below was deleted when [every voter came to have all retained history](whole-voters.md).

**Fixed.** The policy was not met for a whole retention. New writes went on reaching that site, and the history stayed on its one disk.

**How it showed.** A second model found it on real processes, in two runs of two, with no fault. A node behind a thin link had the only copy of some history, and `policy set --sites` left out its site.
Writes outran its link, so it was sent a snapshot without history, and [kept its own](bug-kept-history.md) below a gap. Nothing more was fetched, even once the link was fast, and `groups` said `history`.

**Cause.** A replica gave only the history above its GC threshold, so it had to fill its own gap first. But one in a barred site is given no history.

**Fix.** A replica also gives from an interval that it has kept, if the asker's history begins within that (`group.ReadableFrom`). A page depends on nothing above the asker's threshold, so the gap does not affect it.
Letting the barred replica fill its gap was not tried: that would put more keys in its site, and send them over its thin link.

**Tests.** `sim.TestHistoryBelowAGapIsFetchedFromABarredSite` fails without the fix, and checks that the barred node is sent no history. `snapshot.TestHistoryIsGivenFromBelowAGapButNotAcrossOne` covers the bounds.
`mvcc.TestABackfillFromBelowAGapRestoresHistory` compares such fetches with a store that missed nothing. In the second model's case the group now leaves the site 4 to 5 s after the link is made fast.
It also leaves when the gap comes from the snapshot of a merge that the node missed. Until it has left, the barred replica is still sent new writes and snapshots, as before.

**Cost.** None, and no format changed. History that ends before that of every other replica begins can still be read but not fetched. Its replica stays, in a barred site too, until that has expired or been compacted.
A barred replica with a gap is also taken to have all the history, so it stays for as long as the others lack some that nobody has.

**Still open.** `sim.TestABarredSiteHandsOverHistoryThatEndsBeforeTheOthersBegins` shows that wait, and is marked as expected to fail. The revisions between the barred replica's older history and the others' are lost with two disks.
