# A resumed restore set no policies

**Fixed.** Found by a model testing backups and restores.

**How it showed.** `restore --no-policies` was interrupted, and run again without the flag. It succeeded with no policy, and confined values reached a barred site.

**Cause.** A resumed run skips the settings, and the claim did not say how they had been made.

**Fix.** The claim records that the policies were left out, and a run that wants them is refused. To set them late would not do, since keys have been written.

**Cost.** The operator gives the flag again, or deletes the keys.

**Test.** `TestARestoreThatSkippedItsPoliciesResumesOnlyWithoutThem`, in `test/backup`.
