# A moment between two backups had the wrong leases

**How it showed.** A model testing backups restored a moment just before a mistaken revocation. A lease of 30 days came back with 60 s, and its keys vanished a minute later.
An ID that was granted twice also got the wrong TTL, and a lease that had ended came back.

**The cause.** A backup listed only the leases at its own revision. For any other, the restore guessed, and did not say so.

**The fix.** An incremental backup also holds every grant and end since its parent, in pieces that the manifest lists under `history`. The last release ignores those.
A backup's revision is now also at or above every acknowledged grant and revocation. Nobody has shown one being missed.

Older chains lack the history. There a lease that no backup lists gets the longest TTL, and the command names it on a `CHECK:` line. A short guess loses keys, and a long one can be revoked.

**Cost.** Each incremental backup reads a feed of the leases' rows, renewals included, and stores only grants and ends. Its time was not measured.

**The test.** `backup.TestAMomentBetweenBackupsHasItsOwnLeases`.
