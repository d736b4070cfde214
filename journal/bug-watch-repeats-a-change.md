# A watch that was catching up could end with "out of order"

**Fixed.** No change was missed or shown twice: the subscriber noticed, and cancelled the watch. Seeds 135 and 160 of `TestWatches` found it once polls came sooner. It did not depend on that.

**Cause.** A long scan leaves its events in [a sorted file](catching-up-a-watch.md), which covers everything from the backlog's first region to its last. A change between two regions is therefore both in the file and in a note.
Once the first region had been read, the notes up to the second were sent. The next page of the file then listed them again.

**Fix.** A backlog ignores what a scan finds before its position. `TestAScanThatGoesOnInAFileRepeatsNoChangeThatWasSentFromItsNote` fails without that.

My first guess was a change written below a resolved revision, which would have been a missed event. A trace of every note showed none.
