# A backup silently ended another destination's history

**Superseded:** backups' pins were deleted, and are now [holds](holds.md).

**How it showed.** A model testing restores gave 16 destinations a `--keep-history` of an hour, and made one more backup. The first destination's next incremental backup failed.

**The cause.** There was room for 16 pins of all kinds, and the oldest destination's gave way. Two S3 stores with one path also shared a pin.

**The fix.** No pin takes another's place. There is room for 16 running backups, and for 256 destinations. A 257th gets its backup, and an error that says that its history is not kept.
An S3 destination's pin is named by its endpoint too.

**Cost.** The membership may hold 256 more small records. An S3 destination's pin from the last release stays until its `--keep-history` has passed.

**The tests.** `registry.TestNoPinTakesAnothersPlace` and `bucket.TestOnePathInTwoStoresIsTwoBuckets`.
