package main

func init() {
	bugs = append(bugs, oldDiskBugs...)
	scripts["grant-of-any-boot"] = "TestADiskOlderThanItsGroupRenewsNoLeaseThatItEnded"
	scripts["sure-of-any-group"] = "TestADiskOlderThanItsGroupLetsNoWriteInBelowARead"
	scripts["ceiling-beyond-slack"] = "TestALeaderSaysWhoseWordOnCeilingsItAwaits"
	scripts["incoming-voter-unheard"] = "TestAnOldDiskLosesNoWriteOfANewVoterThatLeads"
	scripts["renumber-at-once"] = "TestAHigherNumberAppliesNoWriteTwice"
}

// oldDiskBugs weaken the rules for what an old disk has forgotten, such as those of spec/refusals.pml and spec/forgotten.pml.
var oldDiskBugs = []bug{
	{"grant-of-any-boot", "protocol/readlease/held.go", " && (session > p.metIn || p.spell.met <= by)", ""},
	{"sure-of-any-group", "protocol/readlease/ceiling.go", "len(r.Consulted) == 0 ||", "true ||"},
	{"ceiling-beyond-slack", "protocol/replica/predecessor.go", "len(down) <= plan.Slack(", "len(down) <= 1+plan.Slack("},
	{"incoming-voter-unheard", "protocol/replica/rollback/rollback.go", "= r.Last, r.Incoming", "= r.Last, nil"},
	{"renumber-at-once", "protocol/txn/tickets.go", "\tcase c.Clock.Now() > op.deadline:", "\tcase op != nil:\n" +
		"\t\tt.boot = rollback.IncarnationAbove(t.outranked, c.Clock.Reading())\n\t\treturn false\n\tcase c.Clock.Now() > op.deadline:"},
}
