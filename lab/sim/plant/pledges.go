package main

func init() {
	bugs = append(bugs, pledgeBugs...)
	// In no seed is a node a reader again within a horizon of its last boot's pledges.
	scripts["pledge-of-any-session"] = "TestAPledgeIsForTheSessionsOfItsBoot"
	packages["pledge-of-any-session"] = "./internal/protocol/pledge"
	scripts["pledge-of-the-leader"] = "TestALeadersPledgeStandsInForNothing" // no simulated packet leaves in mid-iteration
	scripts["pledge-no-horizon"], packages["pledge-no-horizon"] = "TestHowFarAPledgeTrailsTheClock", "./internal/protocol/pledge"
	scripts["pledge-ungated-status"] = "TestAStatusQueryKeepsItsNodesPledges"
	for _, name := range []string{"pledge-own-error-only", "pledge-low-estimate"} {
		scripts[name], packages[name] = "TestHonestEstimatesNeverCoverTooMuch", "./internal/protocol/pledge"
	}
	for _, name := range []string{"pledge-old-estimate", "pledge-unsound-estimate"} {
		scripts[name], packages[name] = "TestWhichEstimatesAreTrusted", "./internal/protocol/pledge"
	}
	for _, name := range []string{"pledge-covers-new-term", "pledge-covers-old-term"} {
		scripts[name], packages[name] = "TestNoPledgeReachesAcrossTheStartOfATerm", "./internal/protocol/replica"
	}
}

// pledgeBugs weaken the rules of spec/pledge.pml and spec/flight.pml. TestPledgedReads hunts them.
var pledgeBugs = []bug{
	{
		"pledge-no-gate", "protocol/serve/read.go",
		"if r.replica.Closed(pledged) >= pledged {",
		"if true {",
	},
	{
		"pledge-barrier-first", "protocol/serve/read.go",
		"\t} else {\n\t\tr.awaitClosing(",
		"\t} else if e := r.replica.Barrier(req.Footprint.All); e != nil {\n" +
			"\t\tr.await(req, e.Position, func() { r.keepPledges(req, pledged) })\n\t} else {\n\t\tr.awaitClosing(",
	},
	{
		"pledge-barrier-first", "protocol/serve/snapshot.go",
		"r.readLeased(w.request)",
		"r.readCurrent(w.request)",
	},
	{
		"pledge-ungated-status", "protocol/serve/read.go",
		"if r.replica.Closed(pledged) >= pledged {",
		"if r.replica.Closed(pledged) >= pledged || !req.readsLatest() {",
	},
	{
		"pledge-ungated-permit", "protocol/permit/pass.go",
		"if g.Gate.Pledged &&",
		"if false &&",
	},
	{
		"pledge-line-is-clock", "protocol/pledge/line.go",
		"l.newer = ramp{max(l.newer.offset, offset), latest.Add(Horizon)}",
		"*l = Line{newer: ramp{offset, latest.Add(Horizon)}}",
	},
	{
		"pledge-no-drift-margin", "protocol/pledge/pledge.go",
		"pacePercent = 95",
		"pacePercent = 100",
	},
	{
		"pledge-no-horizon", "protocol/pledge/pledge.go",
		"min(passed, Horizon)",
		"passed",
	},
	{
		"pledge-way-too-long", "protocol/pledge/pledge.go",
		"(p.oneWay + since)",
		"(p.oneWay + 5*time.Millisecond + since)",
	},
	{
		"pledge-ignores-route", "protocol/pledge/pledge.go",
		"min(byWalls, byRoute)",
		"min(byWalls, byRoute+time.Hour)",
	},
	{
		"pledge-ignores-error", "protocol/pledge/pledge.go",
		" + max(h.wallError, clock.Revisions(t.clockError))",
		"",
	},
	{
		"pledge-own-error-only", "protocol/pledge/pledge.go",
		"max(h.wallError, clock.Revisions(t.clockError))",
		"clock.Revisions(t.clockError)",
	},
	{
		"pledge-low-estimate", "protocol/pledge/kernel.go",
		"2*max(s.highest, s.lastPeriod)",
		"max(s.highest, s.lastPeriod)",
	},
	{
		"pledge-old-estimate", "protocol/pledge/kernel.go",
		" || now.Sub(s.latestAt) > estimateLasts",
		"",
	},
	{
		"pledge-unsound-estimate", "protocol/pledge/kernel.go",
		" || e.Unsound",
		"",
	},
	{
		"pledge-of-any-session", "protocol/pledge/pledge.go",
		"session <= p.held.boot.Start || session > p.held.syncCount",
		"session == 0",
	},
	{
		"pledge-newest-reach", "protocol/replica/pledged.go",
		"stability.Shortfall(e.Index, e.Stamp, inForce, readers)",
		"stability.Shortfall(e.Index, e.Stamp, &plan.Plan{Goal: h.Newest().Goal, Readers: inForce.Readers, Replicas: inForce.Replicas}, readers)",
	},
	{
		"pledge-applied-reach", "protocol/replica/read.go",
		"if p.Pledged() && !r.lead",
		"if p == r.state.Plan && p.Pledged() && !r.lead",
	},
	{
		"pledge-covers-new-term", "protocol/replica/pledged.go",
		"case *group.Write, ",
		"case nil, *group.Lead, *group.Write, ",
	},
	{
		"pledge-covers-old-term", "protocol/replica/pledged.go",
		"return e.Term == h.Term()",
		"return true",
	},
	{
		"pledge-covers-plans", "protocol/replica/pledged.go",
		"case *group.Write, ",
		"case *group.Replan, *group.Write, ",
	},
	{
		"pledge-of-the-leader", "protocol/replica/directack.go",
		"if reader.Node == d.leader {",
		"if false {",
	},
	{
		"pledge-under-any-plan", "protocol/replica/pledged.go",
		"if !inForce.Pledged() {",
		"if false {",
	},
}
