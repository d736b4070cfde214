package main

// These bugs let a replica act on a comparison, a deletion or an outcome that has been damaged since its leader logged it.
func init() {
	for test, b := range map[string]bug{
		"TestAComparisonOrADeletionThatIsDamagedInOneReplicasLogIsNotActedOn": {"digest-unchecked", "protocol/group/state.go", "if !e.intact() {", "if false {"},
		"TestAnOutcomeThatIsDamagedInOneReplicasLogIsNotActedOn":              {"outcome-unchecked", "protocol/group/state.go", "if !e.ResolvesIntact() {", "if false {"},
	} {
		bugs, scripts[b.name] = append(bugs, b), test
	}
}
