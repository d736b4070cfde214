package main

// These bugs leave a barred key's name in its site, or erase the only copy of other data.
func init() {
	const node, previous = "./internal/server/node", "TestPreviousFilesGoOnlyIfTheClusterHasAllTheirWrites"
	const census, replaced = "./internal/server/census", "TestANodeIsReplacedOnlyIfEveryGroupSaysSo"
	const sim, ties = "./lab/sim", "TestNoTieNamesALeasedKeyInASiteThatIsBarredFromIt"
	for _, b := range []struct {
		in, script string
		bug
	}{
		{node, previous, bug{"discard-after-recovery", "base/membership/membership.go", "len(r.Fenced) > 0 || r.Rebuilt != 0", "r.Rebuilt != 0"}},
		{census, replaced, bug{"discard-the-only-replica", "server/census/replaced.go", "keys.NewSet(keys.System, keys.Users)", "keys.NewSet(keys.System)"}},
		{sim, ties, bug{"tie-names-a-leased-key", "base/keys/leaserows.go", "s.Start = strings.Clone(s.Start[:leaseRowBytes])", ""}},
	} {
		bugs = append(bugs, b.bug)
		scripts[b.name], packages[b.name] = b.script, b.in
	}
}
