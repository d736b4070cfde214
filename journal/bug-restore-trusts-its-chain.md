# A chain could not be restored, or brought deleted keys back

**Fixed.** Found by a model testing backups.

**How it showed.** One transaction deleted a key and put it again. The next incremental backup passed `--check` with a wrong count. Its restore blamed "another client", or exited with 0 and had a key that was deleted later.

**Cause.** The backup said that the key had not existed. The restore relied on that to drop deletions, to count keys and leases, and to know its own writes. To record it rightly does not help the backups that users already have.

**Fix.** A restore no longer reads what a change replaced. It [selects each key's last record](restore-protocol.md) from the keys alone, and `--check` counts by the same code.

**Cost.** Some pieces are read once more.

**Test.** `TestAChainThatMisstatesWhatItReplacedIsRestored`, in `test/backup`, restores such a chain that 74f1ac49 wrote.
