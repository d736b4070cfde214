# A restore revives a large lease that was half deleted

**Fixed.** Found by a model testing backups and restores, by reading.

**How it shows.** A lease with over 20,000 keys, or 2 MiB of their names, loses them in several transactions. A restore of a moment between two of those has the keys that were left, as it should.
But their lease is alive again, so its holder can renew it without knowing that some keys have gone.

**Cause.** A backup counts a lease as alive until its header is deleted, which is with its last keys.

**Options.** To count it as ended once it is sealed would give another ID to every lease that is restored from just before its keys went, which is the moment that an operator chooses.

**Fix.** The first transaction that deletes only some of the keys adds a byte to the lease's header. Earlier releases ignore it. Backups record it, in their lists of leases and in their history.
A restore gives the keys of such a lease a new one, as for any that has ended, and says so.

**Cost.** The finisher starts again after that transaction, so a large lease takes about one more to end. It was not timed.

**What is left.** There is no mark if a node of an earlier release ended the lease, or made the backup.

**Test.** `TestAMomentAmidTheEndOfALargeLeaseDoesNotReviveIt`, in `test/backup`.
