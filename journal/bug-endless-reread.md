# A write could wait for ever for its answer's memory

**Fixed.** The wait ends after ten minutes, with the error that says that the write was applied.

**Who found it.** A model testing locks, whose calls outlived their connections.

**The cause.** `reread` bounded its failed reads, but not its failed reservations. Only the end of the call stopped those.

**What else was considered.** Counting failed reservations too. Those fail at once while many wait, so a write could have lost its answer after two seconds.

**Cost.** One timer for each answer that is read again.

**Test.** `etcdapi.TestAWriteWhoseAnswerNeverGetsMemoryEndsAndSaysThatItWasApplied`.
