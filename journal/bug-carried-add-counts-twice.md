# A recovery missed an add whose resolve was carried, and made it twice

**Fixed** before any release had it. A recovery looks for an add's row at the revision of any resolve in the log, whether that has an entry of its own or rides in another.

**How it showed.** A model testing faults read the code that treats resolves, and found one place that asked only for an entry's command. No seed or run of chaos had met it, and it was shown in the package's test alone.

**The cause.** A crash can leave rows in the store whose entries the survivor no longer knows to be committed. It is too late to [withhold](withheld-writes.md) those, so `findStored` looks for them.
An add across groups is stored at the revision of its resolve. When that was carried, the row was sought at the prepare's stamp and not found.
So the add was withheld although it had been made, as were the adds before it, and `doubt accept --apply` made them again. In the test, 100 plus 1 plus 10 came to 122.

Carried resolves and adds were written at the same time, and each was right without the other.

**The test.** `TestAnUnconfirmedAddIsWithheldOnceAndNeverMade` now has both kinds of resolve.
