# Testers' leads about leases, locks and watches

Models that tested these left leads which they had no time for. This is what became of each that could mean a loss or a wrong answer.

## Five early ends of leases

One run under faults flagged five, and its record was not kept. Its checker trusted a renewal that followed a revocation of unknown outcome, which may still land. That explained all three flags in two more runs.
With that mended, one run had 31 faults and 3,514 leases, and another, during an upgrade from v0.2.0, had 32 and 3,480. Neither flagged anything, and nor did another model's runs, of 63 faults and 6,907 leases.
At the first run's rate those would have had about 16. So it was very probably the checker, though the five themselves cannot be traced.

## Leads that were bugs

Each is fixed. None changes a format.

| lead | cause and fix | test |
| --- | --- | --- |
| A `Txn` got "lease not found" for a lease in the branch that it did not take. | A check that was overtaken failed with the same code. It now has its own. | `TestAnOvertakenCheckDoesNotBlameALeaseOfTheOtherBranch` |
| A renewal passed by a check of rights that had begun before it was sent. | It now waits for the next. | `TestARenewalDoesNotPassByACheckThatBeganBeforeIt` |
| `LeaseLeases` could miss a grant. | It took its revision from its first page's groups. It now reads across them all first. | `TestAListMissesNoGrantBeyondItsFirstPage` |
| After a leap of the clocks, `LeaseTimeToLive` said 0 of a live lease. | It went by revisions. The node's marks now bound a timer's age. | `TestALeapOfTheClocksAgesNoTimer` |
| After nine nodes restarted, leases of 30 s ended 4 to 12 s late. | A node kept only its own marks, nine seconds apart. Staggering the saves gained nothing. One node of each team now makes one every second: 4 to 5 s late. | `TestTheStoredMarksOfManyNodesTellAgesToASecondOrTwo` |
| A restricted user's `Txn` with 128 leases "spans too many groups". | It made 32 comparisons for each. [They are now bounded in all](bug-revoke-unchecked.md). | the tester's script |
| A late `Lock` or `Campaign` took its retry's place, or value. | [See there](bug-two-holders.md). | |
| A full disk refused renewals. | [See there](bug-renewals-shed.md). | |

## Leads that had been fixed already

- A fast clock ended a long lease early: [journal](bug-lease-ends-early.md).
- A waiter failed as "compacted" at a restart: [journal](bug-standby-compacted.md).
- A cancelled `Lock` kept its key, a quick retry gave two holders, and `Observe` ended with no error: [journal](bug-two-holders.md).
- One failing renewal, or one slow check of rights, starved a stream's others: `TestOneFailingGroupStopsNoOtherRenewalsOfAStream`.
- Each put read its lease's whole index: `TestVettingReadsFewRowsOfAllowedKeys`.
- A restore that was given up left leases with no timers: `ttl/abandoned.go`.

## Leads that were only read, and lose nothing

- A `Compact` while a write's answer waits for memory can drop that answer, if it reads the past. The error says that the write was applied. That is [a known issue](bug-answer-of-a-write.md).
- Answers that have outgrown a group's are read one at a time, so a failing group can delay the others.
- An overloaded connection can have its watch ended with `too many requests`. Its client is told, and misses nothing unawares.
- On a lone node that restarts every few seconds, leases end late. Only time that a running node has measured and stored counts, since wall clocks may be wrong.
