# Lists of leases, and of their keys, were of no one moment

**Fixed.** All the reads of one answer are at the revision of the first.

**Who found it.** A model checking the record of requests.

**How it showed.** About one `LeaseTimeToLive` in ten listed no key of a lease that always had one. About one `LeaseLeases` in ten, of 10,000 leases, gave a list that never existed.

**The cause.** Each page, and each look at the keys, was read at its own revision. The check of a lease's keys under Auth had the same mistake.

**Cost.** One more read for the keys. The revision comes from the lease's rows, so if clocks differ by more than they should, a key that has just been deleted may still be listed.

A model testing this fix found that a `Compact` between the reads failed the call. They now start again.

**Tests.** `etcdapi.TestWhatIsSaidOfLeasesIsOneSnapshot` and `TestACompactionFailsNoCallAboutLeases`.
