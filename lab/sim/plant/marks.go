package main

// This bug takes a permit's marks off in a forked step, while its old terms are still published.
func init() {
	const name, follows = "permit-unmarked-in-step", "(*group.PrepareRecord).Writes)"
	bugs = append(bugs, bug{name, "protocol/permit/permit.go", follows, follows + "; p.marker.unmark()"})
	scripts[name], packages[name] = "TestAMarkStaysUntilTheTermsAreReplaced", "./internal/protocol/permit"
}
