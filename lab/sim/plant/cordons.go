package main

// These bugs weaken the rules of spec/cordon.pml, and the ways in which a cordon meets other parts of the store.
func init() {
	const (
		state, steps, loads = "protocol/group/cordon.go", "protocol/group/cordonstep.go", "protocol/group/load.go"
		group, mvcc         = "./internal/protocol/group", "./internal/storage/mvcc"
	)
	for _, b := range []struct {
		in, script string // both are empty for a bug that TestRestores catches
		bug
	}{
		{"", "", bug{"cordon-over-keys", steps, "!kv.Decide(m.emptiness(), verdicts).Succeeded", "len(verdicts) == 0"}},
		{"", "", bug{"cordon-lets-writes-in", state, "_, found := c.On(f.Used())\n\treturn found", "return false"}},
		{"", "", bug{"cordon-lets-reads-in", "protocol/serve/cordon.go", "case !cordoned ||", "case true, !cordoned ||"}},
		{"", "", bug{"cordon-lets-feeds-in", "protocol/feed/resolved.go", "if !found {\n\t\treturn applied", "if !found || found {\n\t\treturn applied"}},
		{"", "", bug{"cordon-shows-the-load", state, "return p.Loaded && p.From < at", "return false && p.From < at"}},
		{"", "", bug{"cordon-shows-the-wipe", "protocol/feed/resolved.go", "if (wiped || amid) &&", "if (wiped && false || amid) &&"}},
		{"", "", bug{"cordon-takes-late-load", loads, "p.Stage != Loading || p.From", "p.From"}},
		{"", "", bug{"cordon-wipes-nothing", steps, "stage == Wiped && p.Loaded &&", "stage == Wiped && false &&"}},
		{"", "TestACordonThatArrivesAfterItsRestoreWasAbandonedIsRefused", bug{
			"cordon-leaves-no-vote", steps, "len(rest) > 0 && s.Cordons.Forgotten < id.Began", "len(rest) < 0",
		}},
		{"", "", bug{"cordon-lost-in-split", "protocol/group/state.go", "= s.Cordons.within(right.Span),", "= Cordons{},"}},
		{"", "", bug{"cordon-lost-in-merge", "protocol/group/state.go", "s.Cordons.absorb(right.Cordons)", "s.Cordons.absorb(Cordons{})"}},
		{"", "TestKeysThatAreAboutToBeWrittenAreNotCordoned", bug{"cordon-over-locks", steps, "Writes: set})) > 0:", "Writes: set})) < 0:"}},
		{"", "TestARestoreThatARecoveryHasRobbedOfALoadIsNotOpened", bug{
			"cordon-outlasts-recovery", state, "c.Standing[i].Stage = Void", "c.Standing[i].Stage = Loading",
		}},
		{"", "TestARunFromBeforeARecoveryOpensNoCordonFromAfterIt", bug{
			"cordon-ignores-base", steps, "m.Cordon.Base == 0 ||", "m.Cordon.Base >= 0 ||",
		}},
		{"", "TestAWatchThatBeginsAfterARestoreIsNotRefusedByAReplicaThatLags", bug{
			"cordon-lingers-for-feeds", "protocol/feed/resolved.go", "applied >= sub.began", "applied >= 0",
		}},
		{"", "TestAReplicaThatIsAddedAgainIsSentNoBarredLoad", bug{
			"load-in-barred-log", "protocol/replica/progress.go", "loads || group.TxnOf", "loads && false || group.TxnOf",
		}},
		{group, "TestATornCordonIsSaidToBe", bug{"cordon-opens-void", steps, " || p.Stage != Full {", " {"}},
		{group, "TestAGroupForgetsOldCordonsAndRaisesNoneOfThemAgain", bug{
			"cordon-raised-again", steps, "s.Cordons.Forgotten >= id.Began || ", "",
		}},
		{"./internal/protocol/checksum", "TestOnlyWhatMustBeTheSameIsHashed", bug{
			"cordon-is-hashed", "protocol/checksum/checksum.go", "state.Cordons.Keys()", "state.Cordons.Keys()[:0]",
		}},
		{mvcc, "TestALoadIsSeenThroughEveryCache", bug{"load-leaves-old-finding", "storage/mvcc/load.go", "s.loads.ended.Add(1)", "s.loads.ended.Add(0)"}},
		{mvcc, "TestALoadIsSeenThroughEveryCache", bug{"load-leaves-gap", "storage/mvcc/load.go", "s.gaps.forget(l.span)", "s.gaps.forget(keys.System)"}},
		{mvcc, "TestALoadLeavesNothingInKeysThatHaveBeenCleared", bug{
			"load-outlasts-clearing", "storage/mvcc/load.go", "l.cancelled = true", "l.cancelled = false",
		}},
	} {
		bugs, families[b.name] = append(bugs, b.bug), "TestRestores"
		if b.script != "" {
			scripts[b.name] = b.script
		}
		if b.in != "" {
			packages[b.name] = b.in
		}
	}
}
