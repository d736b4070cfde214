package main

func init() {
	bugs = append(bugs, holdBugs...)
	for _, b := range holdBugs {
		families[b.name] = "TestHolds"
	}
	for name, test := range map[string]string{
		"hold-below-compact":    "TestACompactAndAHoldThatRaceAreOrdered",
		"hold-misses-compact":   "TestACompactAndAHoldThatRaceAreOrdered",
		"compact-misses-hold":   "TestACompactAndAHoldThatRaceAreOrdered",
		"renewal-mends-a-break": "TestARenewalThatRacesABreachMendsNothing",
	} {
		delete(families, name)
		scripts[name], packages[name] = test, "./internal/server/registry"
	}
	for name, catcher := range map[string]struct{ in, test string }{
		"snapshot-lacks-held":  {"snapshot", "TestScripts"},
		"sweep-drops-held":     {"upkeep", "TestScripts"},
		"breach-is-silent":     {"upkeep", "TestScripts"},
		"gap-closes-over-hold": {"upkeep", "TestAGapStaysOpenWhileAHoldNeedsWhatItLacks"},
		"merge-drops-held":     {"group", "TestAMergeKeepsWhatEitherHalfHasHeld"},
	} {
		delete(families, name)
		scripts[name], packages[name] = catcher.test, "./internal/protocol/"+catcher.in
	}
}

// holdBugs weaken the rules of spec/holds.pml, and what a replica does with the history that it keeps for some keys.
var holdBugs = []bug{
	{"collect-unconfirmed", "protocol/upkeep/gc.go", "expired = c.beyondNewHolds(expired)", "_ = expired"},
	{"hold-counts-late", "base/membership/holds.go", "h.By != 0 && at > h.By", "false"},
	{"hold-below-compact", "base/membership/holds.go", " || h.Revision < at.Compacted", ""},
	{"hold-misses-compact", "server/registry/holds.go", "conditions = append(noNewHold(r, writes), notNewer(r, keys.Point(compactedKey)))", "conditions = noNewHold(r, writes)"},
	{"compact-misses-hold", "server/registry/holds.go", "return append(noNewerHolds(r), notNewer(", "return append(notRecovered(r), notNewer("},
	{"renewal-mends-a-break", "server/registry/holds.go", "conditions = sameHold(r, h)", "conditions = nil"},
	{"snapshot-lacks-held", "protocol/snapshot/send.go", ", state.Kept...)", ")"},
	{"sweep-drops-held", "protocol/upkeep/gc.go", "sweep(span, threshold, kept...)", "sweep(span, threshold, kept[:0]...)"},
	{"merge-drops-held", "protocol/group/history.go", "s.setThresholds(parts)", "s.setThresholds(parts[:0])"},
	{"gap-closes-over-hold", "protocol/upkeep/holds.go", "limit.From < state.ThresholdOf(limit.Span)", "false"},
	{"breach-is-silent", "protocol/upkeep/holds.go", "lacks(threshold, membership.Collected)", ""},
}
