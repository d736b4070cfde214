# A lone member that was killed during a sync restarted as if its machine had rebooted

**Fixed.**

**How it showed.** `operating.TestARestartIsWarmThoughItsTokenWasOnceDeleted` failed once in the full suite: after a SIGKILL the node logged `warm=false`. No data was at risk. A cluster's last member would have waited for `recover`.

**The cause.** A token may be one batch behind its log, since a process can die between a write and the token's store. But a node without peers writes a blank batch before it looks at its token, which used up that allowance.
So any kill during a sync made the next restart cold, and busy disks make syncs long. The failed run's files were not kept; the cause was found by reading, and then shown by the test below.

**The fix.** The token is compared with the log as it was opened.

Looking at the token before the blank batch would have been wrong. That batch would then store a token for a cold boot that had recorded nothing else yet, and a crash would make an old disk warm. The test covers that too.

**Test.** `wal.TestABatchFromAfterTheOpeningDoesNotDecideWhetherALogMatches`.
