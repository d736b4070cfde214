package main

// These bugs let a leader log a write that builds on damage which it is about to send to a majority.
func init() {
	for _, b := range []bug{
		{"comparison-untried-after-damage", "protocol/serve/trial.go", "!suspect && len(state.Plan.Replicas) > 1", "len(state.Plan.Replicas) > 1"},
		{"put-untried-after-damage", "protocol/serve/trial.go", "if suspect && req.OpensWork() {", "if false {"},
	} {
		bugs, scripts[b.name] = append(bugs, b), "TestNoWriteBuildsOnDamageThatASnapshotHasCopiedToAMajority"
	}
}
