package main

// A bug replaces one piece of a file under internal/.
type bug struct{ name, file, right, wrong string }

// scripts names the test that catches each of the bugs which 3,000 seeds do not.
var scripts = map[string]string{
	"deposed-leader-answers": "TestADeposedLeadersAnswerIsNotPassedOn",
	"campaign-before-sync":   "TestNobodyWinsATermThatItCouldForget",
	"vote-below-floor":       "TestAnOldDiskElectsNobodyWhoLacksWhatItAcknowledged",
	"forget-refusals":        "TestAnOldDiskRenewsNoLeaseThatItHelpedToEnd",
	"skip-lease-wait":        "TestAWriteWaitsOutTheLeaseOfAnEvictedReader",
}

var bugs = []bug{
	// Stability and leases.
	{
		"ack-before-readers", "protocol/replica/stability/stability.go",
		"acked < index && !readers.Excused(reader, p)",
		"acked < index && false",
	},
	{
		"echo-without-readers", "protocol/replica/stability/tally.go",
		"held = min(held, t.Of(reader.Node))",
		"_ = reader",
	},
	{
		"skip-lease-wait", "protocol/lease/lease.go",
		"if t.clock.Now() > holder.clearAt {",
		"if true {",
	},
	{
		"outstay-short-grant", "protocol/lease/lease.go",
		"l.Granted.Add(l.Term*heldPercent/100)",
		"l.Granted.Add(2 * MaxTerm)",
	},
	{
		"lease-never-lapses", "protocol/lease/lease.go",
		"t.clock.Now() < p.heldUntil",
		"p.heldUntil != 0",
	},
	{
		"read-after-release", "protocol/replica/read.go",
		"leases.Released(r.state.ID, me.Since)",
		"false",
	},
	{
		"read-past-tail", "protocol/replica/read.go",
		"r.tail.newestWrite(set, r.revealedUpTo())",
		"r.tail.newestWrite(set, 0)",
	},
	{
		"leader-ignores-direct", "protocol/replica/read.go",
		"return max(r.stable(), r.tail.direct)",
		"return r.stable()",
	},
	{
		"read-while-removed", "protocol/replica/read.go",
		"still != me || !leases.Holds(me.Session, p.Replicas)",
		"still != me && false",
	},
	{
		"quorum-read-of-minority", "protocol/serve/quorum.go",
		"count < voters.Majority()",
		"count < voters.Majority()-1",
	},

	// Transactions.
	{
		"apply-retry-twice", "protocol/group/txntable.go",
		"s.writes = slices.Insert(s.writes, i, written{id.Seq, outcome})",
		"s.writes = append(s.writes[i:i], written{id.Seq, outcome})",
	},
	{
		"read-ignores-locks", "protocol/locktable/acquire.go",
		"case len(t.state.LocksAgainst(w.Footprint)) == 0:",
		"case true:",
	},
	{
		"skip-confirm", "protocol/txn/survey.go",
		"return seen.since > r.number",
		"return false",
	},
	{
		"leave-out-any-lock", "protocol/txn/survey.go",
		"case x.aborted || x.committedBefore(decidedBefore):",
		"case x != nil:",
	},
	{
		"deposed-leader-answers", "protocol/txn/fetch.go",
		"case failed == nil && deposed:",
		"case deposed && false:",
	},
	{
		"last-vote-ignores-others", "protocol/group/request.go",
		"record.With(*p.Others)",
		"record.Outcome",
	},
	{
		"timeout-means-not-applied", "protocol/txn/coordinator.go",
		"err != nil && job.MayTakeEffect()",
		"false",
	},
	{
		"abort-on-busy", "protocol/txn/commit.go",
		"a.withdraw(harmless(err))",
		"a.decided(group.Outcome{Status: group.Refused}, kv.ErrOverloaded)",
	},
	{
		"snapshot-above-floor", "protocol/serve/past.go",
		"case at > state.Closed && !state.LockedBy(req.Txn, req.Footprint.All):",
		"case false:",
	},
	{
		"collect-early", "protocol/upkeep/gc.go",
		"c.newestAgo(c.retention)",
		"c.newestAgo(c.retention * 3 / 4)",
	},
	{
		"future-by-silence", "protocol/txn/future.go",
		"case q.answered > before:",
		"case q.answered > before || now > askAt.Add(time.Second):",
	},

	// Splits and merges.
	{
		"split-drops-locks", "protocol/group/txntable.go",
		"if len(clipped.Keys) > 0 {",
		"if len(clipped.Keys) > 0 && !record.locked() {",
	},
	{
		"frozen-group-reads", "protocol/serve/read.go",
		"if !r.owns(req) || r.replica.State().Frozen() {",
		"if !r.owns(req) {",
	},

	// Changes of voters and replicas.
	{
		"follow-any-goal", "base/plan/rule.go",
		"|| !n.KeptBy(from.Voters, to.Voters, condition) {",
		"{",
	},
	{
		"vote-without-data", "base/plan/rule.go",
		"if !readyToVote(from, to.Voters, condition) || !n.KeptBy(",
		"if !n.KeptBy(",
	},
	{
		"drop-before-replacement", "base/plan/rule.go",
		"to.Votes(id) || !replaced(id, to, condition)",
		"to.Votes(id)",
	},
	{
		"two-voters-on-three-nodes", "protocol/rebalance/place/arrange.go",
		"case sites == 2 && a.need.Sites == 1:",
		"case false:",
	},
	{
		"take-over-a-needed-name", "protocol/wire/request.go",
		"s.Plan.Works(live) && (s.Pending == nil || s.Pending.Works(live))",
		"len(live) >= 0",
	},

	// Disks.
	{
		"campaign-before-sync", "protocol/replica/election/campaign.go",
		"return AfterSync",
		"e.Synced(m); return Now",
	},
	{
		"ack-before-sync", "protocol/replica/consensus.go",
		"c.afterSync(unsynced{responses: m.Responses})",
		"c.out.AwaitSync(); c.respond(m.Responses)",
	},
	{
		"retire-log-before-flush", "protocol/upkeep/logs.go",
		"k.Effects.Go(k.Store.FlushGently,",
		"k.Effects.Go(func() error { return nil },",
	},
	{
		"no-rollback-check", "protocol/liveness/rollback.go",
		"if packet.Boot.Start < peer.syncCount {",
		"if false {",
	},
	{
		"trust-restarted-voter", "protocol/replica/rollback/rollback.go",
		"vouched || len(c.Unheard(node, k)) == 0",
		"vouched || true",
	},
	{
		"vote-below-floor", "protocol/replica/rollback/rollback.go",
		"&& last.Compare(c.best) >= 0, nil",
		"&& last.Term >= 0, nil",
	},
	{
		"forget-refusals", "protocol/lease/lease.go",
		"t.refuse(wire.Holder{Node: from, Session: l.Current})",
		"_ = l",
	},

	// Recovery from the loss of a majority. Only the seeds with a disaster reach these.
	{
		"recover-from-any-replica", "protocol/recovery/survey.go",
		"cmp.Compare(behind(a), behind(b)), b.Last().Compare(a.Last()),",
		"0*behind(a),",
	},
	{
		"recover-without-the-log", "protocol/replica/apply.go",
		"case *group.Split, *group.Merge, *group.Replan:",
		"default:",
	},
	{
		"recover-concedes-nothing", "protocol/recovery/settle.go",
		"if len(unresolved) > 0 {",
		"if false {",
	},
	{
		"recover-hides-rollbacks", "protocol/recovery/settle.go",
		"case len(t.Everywhere.Without(t.locked)) == 0:",
		"case true:",
	},
	{
		"recover-keeps-the-floor", "protocol/recovery/survivor.go",
		"state.Closed = max(state.Closed, order.Closed)",
		"_ = order.Closed",
	},
	{
		"recover-heeds-the-lost", "base/membership/fence.go",
		"return !listed || m.Standing == Removed",
		"return !listed && m.ID != 0",
	},
}
