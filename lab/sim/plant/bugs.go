package main

// A bug replaces one piece of a file under internal/.
type bug struct{ name, file, right, wrong string }

// scripts names the test that catches each of the bugs which 3,000 seeds do not.
var scripts = map[string]string{
	"deposed-leader-answers": "TestADeposedLeadersAnswerIsNotPassedOn",
	"campaign-before-sync":   "TestNobodyWinsATermThatItCouldForget",
}

var bugs = []bug{
	// Stability and leases.
	{
		"ack-before-readers", "replica/leader.go",
		"f.match < upTo && !r.excused(reader, p)",
		"f.match < upTo && false",
	},
	{
		"echo-without-readers", "replica/direct.go",
		"upTo = min(upTo, r.echoed(reader.Node))",
		"_ = reader",
	},
	{
		"skip-lease-wait", "lease/lease.go",
		"if t.clock.Now() > holder.clearAt {",
		"if true {",
	},
	{
		"outstay-short-grant", "lease/lease.go",
		"l.Granted.Add(l.Term*heldPercent/100)",
		"l.Granted.Add(2 * MaxTerm)",
	},
	{
		"lease-never-lapses", "lease/lease.go",
		"t.clock.Now() < p.heldUntil",
		"p.heldUntil != 0",
	},
	{
		"read-after-release", "replica/read.go",
		"leases.Released(r.state.ID, me.Since)",
		"false",
	},
	{
		"read-past-tail", "replica/read.go",
		"return r.tail.newestWrite(set, upTo)",
		"return r.tail.newestWrite(set, upTo&0)",
	},
	{
		"leader-ignores-direct", "replica/read.go",
		"upTo = max(r.log.Header().Stable, r.tail.direct)",
		"upTo = r.log.Header().Stable",
	},
	{
		"read-while-removed", "replica/read.go",
		"still != me || !leases.Holds(me.Session, p.Copies)",
		"still != me && false",
	},
	{
		"quorum-read-of-minority", "serve/read.go",
		"count < voters.Majority()",
		"count < voters.Majority()-1",
	},

	// Transactions.
	{
		"apply-retry-twice", "group/ledger.go",
		"s.writes = slices.Insert(s.writes, i, written{id.Seq, outcome})",
		"s.writes = append(s.writes[i:i], written{id.Seq, outcome})",
	},
	{
		"read-ignores-locks", "serve/read.go",
		"case len(state.LocksAgainst(c.Footprint)) == 0:",
		"case true:",
	},
	{
		"skip-confirm", "txn/survey.go",
		"return seen.since > r.number",
		"return false",
	},
	{
		"leave-out-any-lock", "txn/survey.go",
		"case x.aborted || x.committedBefore(decidedBefore):",
		"case x != nil:",
	},
	{
		"deposed-leader-answers", "txn/fetch.go",
		"case failed == nil && deposed:",
		"case deposed && false:",
	},
	{
		"last-vote-ignores-others", "group/request.go",
		"vote.With(*p.Others)",
		"vote.Outcome",
	},
	{
		"timeout-means-not-applied", "txn/coordinator.go",
		"errors.Is(err, route.ErrTimeout) && job.Sent()",
		"false",
	},
	{
		"snapshot-above-floor", "serve/read.go",
		"case at > state.Revision && !state.LockedBy(own, c.Footprint.All):",
		"case false:",
	},

	// Splits and merges.
	{
		"split-drops-locks", "group/ledger.go",
		"if len(clipped.Keys) > 0 {",
		"if len(clipped.Keys) > 0 && !vote.locked() {",
	},
	{
		"frozen-group-reads", "serve/read.go",
		"if !d.holds(c) || state.Frozen() {",
		"if !d.holds(c) {",
	},

	// Disks.
	{
		"campaign-before-sync", "replica/election.go",
		"r.node.Logs.AfterSync(send)",
		"send()",
	},
	{
		"ack-before-sync", "replica/raft.go",
		"r.node.Logs.AfterSync(func() { r.respond(m.Responses) })",
		"r.node.Logs.AfterSync(func() {}); r.respond(m.Responses)",
	},
	{
		"retire-log-before-flush", "host/logkeeper.go",
		"h.background(func() { err = h.store.FlushGently() }",
		"h.background(func() {}",
	},
	{
		"no-rollback-check", "liveness/marks.go",
		"if packet.Boot.Start < peer.mark {",
		"if false {",
	},
}
