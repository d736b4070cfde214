# With certificates, a wrong wall clock kept a node from starting

**Fixed in part.** A node whose clock is before the start of its certificate now starts, reaches its peers and serves; one whose clock is past its end does not start.

**How it showed.** Such a node, as after a reset of its clock, exited with the advice to make a new certificate. A running one could make no new connection.

**The cause.** `network/certs` checked dates by the wall clock alone.

**The fix.** While a node's own certificate is valid by its wall clock, it checks every certificate by that, exactly as before. Otherwise it goes by the time of the majority that has outvoted its clock. If there is
none, and the clock is early, it goes by when its own certificate was made, and logs a warning. The checking itself is still all the standard library's.

**The tests.** `operating.TestAWrongWallClockDoesNotKeepANodeWithCertificatesFromServing` failed before. `certs.TestByWhatTimeANodeChecksCertificates` has what is accepted and refused in each case.
Both move the certificates' dates, and not the clock.

**Later certificates.** Such a node still refused a certificate that was made over an hour after its own, and if most of its peers' were, it could never learn the time. That one has been made shows that its date has passed, just as for its own.
So it now checks a node that it dials by that node's date, if its own certificate is valid then, and goes by that from then on. This holds only until it has the majority's time. Package `tls` cannot do that, so the dialler of a node that
*starts* with an early clock calls `x509.Verify` itself. `certs.TestANodeWhoseClockIsBehindAcceptsAPeerWithALaterCertificate` failed before, and `TestANodeWhoseClockIsBehindTakesTheTimeOnlyFromANodeOfItsCluster` has what it still refuses.
One case of `TestByWhatTimeANodeChecksCertificates` required the refusal, and now requires the opposite. Two new cases keep it where it is right.
In a build whose wall clock could be set back, one node of three served with a clock 30 days or 56 years early, with its disk and without, and so did two at once.

Since [certificates are reloaded](operators-faults.md#certificates), every dialler does its own checking. So this also holds for a clock that goes back while the node runs:
`certs.TestANodeWhoseClockGoesBackAcceptsAPeerWithALaterCertificate`.

**Cost.** Such a node accepts a node's certificate that its authority has dated in the future, or that was made after its own and has since expired. Whoever shows it such a certificate, even without the key,
moves its time to that date, and it refuses those that end earlier until it has the majority's time or restarts. A node cannot tell a slow clock from a certificate of its own that is dated in the future. Given one, which `shapeshift certs` makes only on a machine whose clock is fast, it checks by that date.
Peers and clients whose clocks are right refuse that node in any case.

**What failed.** Dating all certificates from long ago would make them last over 825 days, which Apple's systems refuse. Checking by the cluster time would let `/api/advance` expire them all.

**What is left.** Each of these could be closed only by accepting certificates that the node's own clock calls invalid. `TestByWhatTimeANodeChecksCertificates` requires the refusal in states that
are the same as the first and the third: a certificate that has truly expired, and a right clock that is outvoted.

- A node that *starts* with a clock past the end of its certificate exits, and its message now names the clock too. It is exactly as if the certificate had expired, and that must be refused.
  `certs.TestANodeWhoseClockIsPastItsCertificateStarts` is expected to fail. To pass it a node would have to start, and accept nobody but a peer, until it had the time.
- A running node whose clock is past that end goes by the majority's time only while it has a target. After a cut of over 20 s it has none, and so can make no connection until its clock is mended.
  `certs.TestANodeWhoseClockIsPastItsCertificateReconnectsAfterALongCut` is expected to fail. To keep the last offset would let a machine that was suspended until its certificate ran out accept expired ones.
- A clock that is within its own certificate's dates, but outside a peer's, refuses that peer even when it has been outvoted.
  `certs.TestANodeWhoseClockIsOutvotedAcceptsAPeerThatIsValidByTheOthersTime` is expected to fail.
