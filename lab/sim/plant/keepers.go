package main

// These bugs weaken the rules of spec/keeper.pml, the allowance for outages, and the checks of restricted users' renewals.
func init() {
	const ttl, etcdapi = "./internal/protocol/ttl", "./internal/server/etcdapi"
	const keeper, lapse, vetting = "protocol/ttl/keeper.go", "protocol/ttl/lapse.go", "server/etcdapi/vetting.go"
	const outage, outlasts = "TestAnOutageDoesNotCountAgainstALease", "TestALeaseOutlastsItsKeeperByOneTTLAtMost"
	for _, b := range []struct {
		in, script string
		bug
	}{
		{ttl, "TestALeaseLastsWhileItsClientMovesBetweenNodes", bug{"keeper-takes-any-version", keeper, "l.timer == read &&", "l.timer != 0 &&"}},
		{ttl, "TestALeaseDoesNotEndWhileARenewalWaitsAtItsKeeper", bug{
			"keeper-ignores-waiting", keeper, "l != nil && l.waiting > 0", "l != nil && l.waiting < 0",
		}},
		{ttl, "TestOnlyTheFirstRenewalAtANodeWrites", bug{"keeper-counts-from-write", keeper, "expiry(l.heard, ttl)", "expiry(l.written, ttl)"}},
		{ttl, "TestARenewalThatOvertakesItsKeepersSealCounts", bug{
			"keeper-remembers-sealing", keeper, "\tdelete(k.leases, id)\n\treturn lapsed", "\treturn lapsed",
		}},
		{ttl, outlasts, bug{"keeper-seals-forgotten", keeper, "return forgotten, 0", "return lapsed, 0"}},
		{ttl, "TestARenewalDoesNotBringBackATimerThatWasRevokedAfterItsRead", bug{
			"keeper-rewrites-blindly", keeper, "kv.TargetCreated, Number: int64(created)", "kv.TargetCreated, Relation: kv.Less, Number: int64(created) + 1",
		}},
		{ttl, "TestARenewalWritesAPlainTimerUntilFinalizeAndForALongLease", bug{
			"keeper-before-finalize", keeper, "Active(version.RowChecksums)", "Active(version.RowChecksums-1)",
		}},
		{ttl, outlasts, bug{"keeper-not-dismissed", lapse, "dismisses: value.keeper != 0", "dismisses: false"}},
		{ttl, outage, bug{"keeper-counts-outage", keeper, "(id), l.heard, now)", "(id), now, now)"}},
		{ttl, outage, bug{"reaper-counts-outage", lapse, "(w.id), w.excused, now)", "(w.id), now, now)"}},
		{ttl, outage, bug{"marks-count-outage", "protocol/ttl/downtime.go", "return now.Add(-n.down)", "return now"}},
		{etcdapi, "TestARenewedLeaseOutlastsAnOutageOfItsChecks", bug{
			"renewal-trusts-unchecked", vetting, "v.before.passed || c.hasPass()", "true",
		}},
		{etcdapi, "TestALeaseIsScannedAgainOnlyOnceItHasGainedAConfinedKey", bug{
			"renewal-trusts-old-scan", vetting, "left.Attached == scanned", "scanned != 0",
		}},
		{etcdapi, "TestARenewalDoesNotPassByACheckThatBeganBeforeIt", bug{"renewal-joins-old-check", vetting, "if !mine {", "if !mine && false {"}},
	} {
		bugs, scripts[b.name], packages[b.name] = append(bugs, b.bug), b.script, b.in
	}
}
