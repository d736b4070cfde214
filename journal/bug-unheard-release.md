# A reader whose release went unheard did not read again until the next write

**Fixed.** A replica that is released now wakes, and tells its leader again until the plan has changed.

**How it showed.** In 1 of 600 seeds of `TestOscillators`, which ended with a reader that was in the plan and did not read. Its site's reads of that group were right, but no longer local.

**The cause.** The leader put the replica in the background and asked it to stop reading. The answer was lost, and by then the leader had changed its mind, so it did not ask again. A released reader repeats
its answer at each tick. But the host takes a release without the replica, and the group was idle, so there was no tick.

**The fix.** The host has the replica ticked within half a second. It changes no format, and costs nothing when the answer arrives.

**The test.** `sim.TestAReaderWhoseReleaseWentUnheardReadsAgain`.
