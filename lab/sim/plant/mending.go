package main

// These bugs have a recovery or `doubt accept --apply` make or serve too much. Most weaken spec/doubt.pml and spec/withheld.pml.
func init() {
	const group, recovery = "./internal/protocol/group", "./internal/protocol/recovery"
	const (
		doubt, settle = "protocol/group/doubt.go", "protocol/recovery/settle.go"
		lacking       = "TestAKeyThatLacksAWriteGetsItsWithheldOnesOnceAndStaysInDoubt"
		repeated      = "TestAnAddThatMayHaveBeenRepeatedIsNotApplied"
		retried       = "TestATransactionThatMayHaveBeenRetriedIsNotWhole"
	)
	for _, b := range []struct {
		in, script string
		bug
	}{
		{"", "TestApplyingLeavesInDoubtAKeyThatHasLostItsPart", bug{
			"apply-serves-lost-parts", "protocol/host/doubt.go", "appliable.Without(g.Lacking)", "appliable",
		}},
		{"", "TestARecoveryMakesNoGrantThatMayHaveBeenRefused", bug{
			"recover-makes-grants", "protocol/recovery/exhaust.go", "dropLastGrant(all)", "",
		}},
		{group, lacking, bug{"apply-forgets-lacking", doubt, "s.Doubt.Lacking(), more.Lacking()", "more.Lacking()"}},
		{group, lacking, bug{"apply-withholds-again", doubt, "if a.Apply && w.makesAny(a.Keys) {", "if false {"}},
		{recovery, repeated, bug{"add-from-two-logs", "protocol/recovery/gather.go", "!inBestLog[l.Request]", "false"}},
		{recovery, repeated, bug{"add-beside-its-retry", "protocol/recovery/rehearsal.go", "Contested = true", "Contested = false"}},
		{recovery, retried, bug{"add-with-contested-part", settle, "return t.Contested || ", "return "}},
		{recovery, retried, bug{"add-with-lost-marker", settle, "t.Shared && lacking", "false && lacking"}},
	} {
		bugs, scripts[b.name], packages[b.name] = append(bugs, b.bug), b.script, b.in
	}
}
