# Leases in a group that was down cost a client its healthy ones

**Superseded:** the divided checks were deleted when [renewals became reads](lease-keepers.md).

**Fixed.** Found by a model testing leases.

**How it showed.** Under Auth, one client of a restricted user had 300 leases on confined keys whose group was down, and 300 of 5 s on keys that were served. Of the latter, 112 to 179 ended.

**The cause.** Both kinds were checked in one batch, which waited for the scan for confined keys. The healthy leases waited 0.5 s for each level of its division.
Meanwhile a failed check ended the stream, which cancelled the other checks, and dropped the answers that were being held for their order.

**The fix.** A first check scans nothing. Leases that need a scan are checked again, beside only those that need the same spans. A stream that fails first sends every answer that it has.

**Measured.** Five nodes were 60 ms apart, and two were killed. Before, 199 of the 300 healthy keys were lost. After, none was in two runs, and answers were at most 3.1 s apart.

**Cost.** A renewal that needs a scan reads the index twice.

**Tests.** `etcdapi.TestALeaseWhoseConfinedKeysAreDownDelaysNoOtherRenewal` and `TestAStreamThatFailsFirstSendsTheAnswersThatItHeld`. Each failed without the fix.
`TestARenewalIsDeniedJustWhileItsLeaseHasAForbiddenConfinedKey` checks that the second check still decides.
