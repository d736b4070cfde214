# A restore revives a large lease that was half deleted

**Open.** Found by a model testing backups and restores, by reading.

**How it shows.** A lease with over 20,000 keys, or 2 MiB of their names, loses them in several transactions. A restore of a moment between two of those has the keys that were left, as it should.
But their lease is alive again, so its holder can renew it without knowing that some keys have gone.

**Cause.** A backup counts a lease as alive until its header is deleted, which is with its last keys.

**Options.** Neither was built. To count it as ended once it is sealed would give another ID to every lease that is restored from just before its keys went, which is the moment that an operator chooses.
To do so only for large leases needs a mark that the first transaction leaves, and that backups record.

**Test.** `TestAMomentAmidTheEndOfALargeLeaseDoesNotReviveIt`, in `test/backup`, is marked.
