# Large values that came over a second apart were never paced

**Fixed.** Tracing [the flood of large values](bug-background-voter.md) found it.

**How it showed.** Values of 1.5 MB came every 1.5 s, at four times the rate of a voter's link. The voter fell further behind for as long as that lasted, so any failure would stop writes for as long.

**The cause.** A throttle's credits lapsed a second after the last write, and a debt lapsed with them. So each write found a fresh credit.

**The fix.** The credits last until the follower has the log up to the last write that they applied to (`flow/throttle.go`).

**Cost.** Such writes now wait, or are refused, as small ones are.

**What is left.** A failure still waits for the few values that are on their way, each of which takes 6 s there. `sim.TestAFloodOfLargeValuesLeavesNoVoterInReserveFarBehind` stays marked.
To keep the bound, so large a value would have to reach that voter before it entered the log.

**Test.** `sim.TestLargeValuesThatComeSeldomArePacedToo`.
