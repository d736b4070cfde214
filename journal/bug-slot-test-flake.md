# The tests of slots failed about once in 650 runs

**Fixed.** The fault was in the tests, and the registry was right.

**How it showed.** `TestAFencedNodesSlotIsNeverGivenAgain` said "e has slot 6, want 5", and then failed 11 of 7,200 runs.

**The cause.** A new member's ID is drawn at random. If it is in use, the transaction fails, and the next attempt draws one of several free slots, as after any conflict. The tests expect the lowest.

**The fix.** While a test expects a certain slot, the fake node fails an attempt with an ID in use, and the applicant asks afresh. The assertions are the same. None of 18,000 runs then failed. It costs nothing.
