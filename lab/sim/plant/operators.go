package main

// These bugs weaken the rules of spec/orphans.pml, spec/rewrite.pml, spec/revive.pml and spec/confine.pml.
func init() {
	const ttl, admin, backup = "./internal/protocol/ttl", "./internal/server/admin", "./test/backup"
	const (
		orphans = "TestARevocationLeavesNoKeyInAGroupThatTheRepairFoundDown"
		remade  = "TestARestoreUndoesNoDeletionOfAKeyThatWasMadeAnew"
		tended  = "TestAGraveCountsOnlyIfAllTheHistorySinceShowsNoDeletion"
		oldLock = "TestALockFromAnOldBackupGetsNoSecondHolder"
		voters  = "TestAGroupIsNotConfinedUntilMostOfItsVotersHaveThePolicy"
	)
	for _, b := range []struct {
		in, script string
		bug
	}{
		{ttl, orphans, bug{"ttl-suspects-nothing", "protocol/ttl/repair.go", "spans := slices.Clone(r.unread)", "spans := keys.Set{}"}},
		{ttl, orphans, bug{"ttl-warns-too-late", "protocol/ttl/repair.go", "SuspectsTerm + SuspectsTerm/16", "0"}},
		{ttl, orphans, bug{"ttl-leaves-no-tombstone", "protocol/ttl/repair.go", "if s.checked.partial &&", "if !s.checked.partial &&"}},
		{ttl, "TestTheRepairDeletesOrphansAndNoKeyOfALaterLease", bug{
			"ttl-revives-for-orphan", "protocol/ttl/repair.go", "append(ops, either)", "append(ops, mend)",
		}},
		{"./internal/server/etcdapi", "TestNoRequestSeesAKeyWhoseLeaseEndedWhileItsGroupWasDown", bug{
			"ttl-shows-orphans", "server/lessor/screen.go", "len(among) > 0", "len(among) < 0",
		}},
		{"./internal/server/etcdapi", "TestALostLeaseComesBackOnlyIfNobodyWasToldOfItsEnd", bug{
			"ttl-disowns-nothing", "protocol/ttl/lost.go", "if !p.partial {", "if p.partial {",
		}},
		{"./internal/server/backup", "TestARestoreLeavesOutTheKeysThatHadOutlastedTheirLeases", bug{
			"restore-revives-orphans", "server/backup/selection.go", " || s.Tombstones.orphans(r)", "",
		}},
		{backup, "TestARestoreBringsBackNoValueThatAClientReplaced", bug{
			"restore-ignores-versions", "server/backup/deletions.go", "r.Version > 1", "r.Version < 1",
		}},
		{backup, remade, bug{"restore-ignores-remaking", "server/backup/deletions.go", "r.Created == r.Modified", "r.Created == 0"}},
		{backup, "TestARestoreUndoesNoDeletionWhoseHistoryHasGone", bug{
			"restore-trusts-no-history", "server/backup/deletions.go", "r.lacking.Store(true)", "r.lacking.Store(false)",
		}},
		{backup, remade, bug{"restore-buries-any-key", "protocol/ttl/index.go", "put.Created != 0", "put.Created >= 0"}},
		{backup, "TestTheEndOfAKeysFirstLeaseExcusesNoLaterDeletion", bug{
			"restore-takes-old-grave", "server/backup/ingest.go", "<= writtenAsOf[i] {", "== 0 {",
		}},
		{ttl, tended, bug{"ttl-grave-ignores-deletion", "protocol/ttl/graves.go", "at > known[row]", "at < 0"}},
		{ttl, tended, bug{"ttl-grave-needs-no-history", "protocol/ttl/graves.go", "unseen > upTo", "unseen < -upTo"}},
		{backup, "TestAMomentAmidTheEndOfALargeLeaseDoesNotReviveIt", bug{
			"restore-revives-ending", "server/backup/leases.go", "= lease.Ending", "= false",
		}},
		{backup, oldLock, bug{"restore-revives-rivals", "server/backup/leases.go", "b.Known || rivals", "b.Known && rivals"}},
		{backup, oldLock, bug{"restore-ties-old-keys", "server/backup/order.go", "r.lease | math.MinInt64", "math.MinInt64"}},
		{"./internal/server/backup", "TestWithoutAnOrderNoTwoKeysOfALockShareABatch", bug{
			"restore-batches-a-queue", "server/backup/ingest.go", "in.Order.Base == 0", "in.Order.Base < 0",
		}},
		{backup, "TestAResumedRestoreAddsAgainTheRolesThatAnotherTookBack", bug{
			"restore-regains-no-role", "server/backup/settings.go", "len(gone) == 0", "len(gone) >= 0",
		}},
		{admin, "TestAPausedNodeCompactsNothingAfterItsRestore", bug{
			"restore-compacts-late", "server/admin/backups.go", "\tif err := check(); err != nil {\n\t\treturn err\n\t}\n\terr := h", "\terr := h",
		}},
		{admin, voters, bug{"policy-awaits-no-leader", "server/admin/confined.go", "informed(g.Leader) && ", ""}},
		{admin, voters, bug{
			"policy-awaits-no-voter", "server/admin/confined.go", " && g.Plan.Quorate(informed) && g.Electing().Quorate(informed)", "",
		}},
		{admin, "TestASwitchingGroupIsConfinedUnlessItIsAddingABarredSite", bug{
			"policy-ignores-incoming", "server/admin/confined.go", "g.Replicas, g.Incoming", "g.Replicas",
		}},
		{"", "TestALeaderThatHasNotHeardOfAPolicyAddsNoSite", bug{
			"policy-not-in-votes", "protocol/replica/consensus.go", "out.Membership = known.Revision", "out.Membership = 0",
		}},
	} {
		bugs, scripts[b.name], packages[b.name] = append(bugs, b.bug), b.script, b.in
	}
}
