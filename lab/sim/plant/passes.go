package main

func init() {
	bugs = append(bugs, passBugs...)
	for name, test := range map[string]string{
		"pass-of-any-claim":    "TestNoPassOutlastsTheAttachingOfAForbiddenKey",
		"pass-ignores-index":   "TestACheckThatAForbiddenKeyOvertakesStoresNoPass",
		"pass-outlasts-check":  "TestARefusalDeletesAPassThatIsWrong",
		"pass-of-wider-rights": "TestAPassIsOnlyForTheRightsThatEarnedIt",
	} {
		scripts[name], packages[name] = test, "./internal/server/etcdapi"
	}
	scripts["ttl-ignores-index-down"] = "TestAnOutageOfItsIndexAloneDoesNotCountAgainstALease"
	packages["ttl-ignores-index-down"] = "./internal/protocol/ttl"
}

// passBugs weaken the rules of spec/pass.pml, and what makes up for a pass that cannot be read.
var passBugs = []bug{
	{"pass-of-any-claim", "protocol/ttl/pass.go", ">= joined", ">= min(joined, 1)"},
	{"pass-ignores-index", "protocol/ttl/pass.go", "checked.cleared.hashed, ", ""},
	{"pass-outlasts-check", "protocol/ttl/pass.go", "remove(row)", "get(row)"},
	{"pass-of-wider-rights", "protocol/ttl/pass.go", "theirs.Without(mine)", "mine.Without(theirs)"},
	{"ttl-ignores-index-down", "protocol/ttl/downtime.go", "indexOf(id), ", ""},
}
