# A deleted restart token made the next restart cold, with no warning

**Fixed.**

**Who found it.** A model that checked what the code assumes about the system.

**How it showed.** logind deletes an ordinary user's files in `/dev/shm` at its last logout. The node's next restart then counted as a reboot, which stops its groups if another voter is down. The test deletes the file itself; logind was not run.

**The cause.** The node went on writing to the unlinked file.

**The fix.** It looks every second, and makes the file again with its present token. It never replaces another process's file, and warns if it cannot make its own.

**Cost.** An uncontended lock at each sync. A token that is deleted while the node is down, or in its last second, is still lost. The shipped unit keeps it elsewhere.

**Test.** `operating.TestARestartIsWarmThoughItsTokenWasOnceDeleted`.
