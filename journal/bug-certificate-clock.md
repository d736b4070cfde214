# With certificates, a wrong wall clock kept a node from starting

**Fixed in part.** A node whose clock is before the start of its certificate now starts and serves; it still cannot connect to a peer whose certificate is much later than its own, until another has told it the time.

**How it showed.** Such a node, as after a reset of its clock, exited with the advice to make a new certificate. A running one could make no new connection.

**The cause.** `network/certs` checked dates by the wall clock alone.

**The fix.** While a node's own certificate is valid by its wall clock, it checks every certificate by that, exactly as before. Otherwise it goes by the time of the majority that has outvoted its clock. If there is
none, and the clock is early, it goes by when its own certificate was made, and logs a warning. The checking itself is still all the standard library's.

**The tests.** `operating.TestAWrongWallClockDoesNotKeepANodeWithCertificatesFromServing` failed before. `certs.TestByWhatTimeANodeChecksCertificates` has what is accepted and refused in each case.
Both move the certificates' dates, and not the clock.

**Cost.** A node cannot tell a slow clock from a certificate of its own that is dated in the future. Given one, which `shapeshift certs` makes only on a machine whose clock is fast, it checks by that date.
Peers and clients whose clocks are right refuse that node in any case.

**What failed.** Dating all certificates from long ago would make them last over 825 days, which Apple's systems refuse. Checking by the cluster time would let `/api/advance` expire them all.

**What is left.**

- Until it has the majority's time, such a node refuses a certificate that was made more than an hour after its own. If most of its peers' are, it cannot get that time.
  `certs.TestANodeWhoseClockIsBehindAcceptsAPeerWithALaterCertificate` is expected to fail. Accepting them would mean ignoring start dates.
- A node that *starts* with a clock past the end of its certificate exits, and its message now names the clock too. It is exactly as if the certificate had expired, and that must be refused.
- A running node whose clock is past that end goes by the majority's time only while it has a target. After a cut of over 20 s it has none, and so can make no connection until its clock is mended.
- A clock that is within its own certificate's dates, but outside a peer's, refuses that peer even when it has been outvoted. These two are known from the code alone.
