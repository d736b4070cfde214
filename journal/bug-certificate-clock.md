# With certificates, a wrong wall clock kept a node from starting

**Fixed.** A node whose clock is outside its certificate's dates now starts, reaches its peers and serves. The last section changes the first fix.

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

## A clock that is past the end

Three cases were left. Such a node did not start. It could not reconnect after a cut of 20 s, having lost the majority's time. And a clock that was within its own certificate's dates refused a peer's, even when outvoted.

**The fix.** The majority's time now comes first, if the node's own certificate is valid by it. The node remembers its last offset for when it has none.
With no time by which its own certificate is valid, it starts with a warning. Until it has compared clocks, it accepts any *node* whose certificate has been valid together with its own, on the peer port and as a dialler.
It checks clients and admins by its wall clock meanwhile. A node with no peer address still exits, and a reload still refuses an expired certificate.

**Cost.** A node whose certificate has truly expired cannot tell that from a wrong clock. It now runs, refused by its peers, where it used to exit. Meanwhile it accepts expired nodes' certificates from its own period.

**The tests.** `TestANodeWhoseClockIsPastItsCertificateStarts`, `TestANodeWhoseClockIsPastItsCertificateReconnectsAfterALongCut` and `TestANodeWhoseClockIsOutvotedAcceptsAPeerThatIsValidByTheOthersTime` were marked.
`TestANodeThatMayBePastItsCertificateAcceptsOnlyPeersUntilItHasTheTime` has what is still refused. Two cases of `TestByWhatTimeANodeChecksCertificates` required the opposite of the marked tests, and were changed.
In a build whose wall clock could be set 1,000 days ahead, one node of three served after a restart, after its peers were paused for 30 s, and after losing its disk.
