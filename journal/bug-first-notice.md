# A quiet watch's first progress notice came after 10 s

**Fixed.** A notice that is due before the watch's feed has reported is sent as soon as it has.

**Who found it.** A model checking a record of requests against the promises.

**The cause.** An idle feed reports every 5 s, and notices are due every 5 s. The first was due just before the first report, and was skipped.

**Test.** `watch.TestAQuietWatchGetsItsFirstNotice`, which failed before.

**Cost.** One more request for progress for each such feed.
