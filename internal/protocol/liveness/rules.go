package liveness

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file has the membership lease's poll serve for the lease on the users and roles too, which package auth calls the rules.
// spec/polls.pml checks it.
//
// Each voter reports the last change of the rules that it has applied, and whether its log has another.
// So a majority shows whether a node's copy is current, with no leader. Each voter also remembers when each node last asked
// it for a lease. So a majority that has applied a change shows when a silent node's lease on older rules began at the
// latest: some voter of that majority gave it, and has given none since.

// rulesResend is how long an unanswered question first waits to be sent again.
const rulesResend = 3 * Interval

// A RulesQuestion is what a node asks the voters about the rules.
type RulesQuestion struct {
	Word    wire.RulesWord // of this node; its Reading is filled in at each sending
	Applied kv.Revision    // only the voters count that have applied the change with this revision
	Missing plan.Nodes     // the nodes whose last polls are wanted
	Timeout time.Duration
}

// A RulesAnswer is what a majority of the voters has said since a question was asked. Earlier releases say nothing of the rules.
type RulesAnswer struct {
	// No change of the rules after the revision Rules had been committed when the question was asked, unless Pending is set.
	Rules   kv.Revision
	Pending bool
	// Each of those voters had heard the cluster time Asked from this node, and had itself reached the cluster time Reached.
	Asked, Reached kv.Revision
	Present        kv.Revision     // this node's, as it has the answer
	LastPolls      []wire.LastPoll // one for each of the question's Missing
}

// rulesPolls is a MemberLease's part in that.
type rulesPolls struct {
	// This node as it asks.
	questions    []*openQuestion // oldest first
	word         wire.RulesWord
	rulesRepeats backoff

	// This node as a voter. It has a record of every query that it has answered since recordsBegan, when it heard of
	// the voters in recordedFor.
	records      map[plan.NodeID]pollRecord
	recordsBegan pollRecord
	recordedFor  wire.System
}

type openQuestion struct {
	RulesQuestion
	askedAt clock.Instant
	reading kv.Revision                        // then
	reports map[plan.NodeID]*wire.MemberReport // that count
	done    func(RulesAnswer, error)
}

type pollRecord struct {
	at    clock.Instant
	asked kv.Revision
	word  wire.RulesWord
}

// AskRules has PollRules put a question to the voters. done is called once, from that or from Hear.
func (l *MemberLease) AskRules(q RulesQuestion, done func(RulesAnswer, error)) {
	c := l.peers.clock
	l.questions = append(l.questions, &openQuestion{q, c.Now(), c.Earliest(), make(map[plan.NodeID]*wire.MemberReport), done})
	l.word, l.rulesRepeats = l.word.Merge(q.Word), backoff{}
}

// PollRules is Poll for the questions that are open.
func (l *MemberLease) PollRules() (*wire.MemberQuery, plan.Nodes) {
	p, now := l.peers, l.peers.clock.Now()
	l.questions = slices.DeleteFunc(l.questions, func(q *openQuestion) bool {
		late := now.Sub(q.askedAt) > q.Timeout
		if late {
			q.done(RulesAnswer{}, kv.ErrUnavailable)
		}
		return late
	})
	if len(l.questions) == 0 || now < l.rulesRepeats.dueAt {
		return nil, nil
	}
	l.rulesRepeats.note(now, rulesResend, p.members)
	l.queriedAt = now
	var missing []plan.NodeID
	for _, q := range l.questions {
		missing = append(missing, q.Missing...)
	}
	query := &wire.MemberQuery{Nonce: p.Boot().Nonce, Sent: now, Wall: p.clock.Wall(), Word: l.word, Missing: plan.NewNodes(missing...)}
	query.Word.Reading = max(p.clock.Earliest(), 1) // which is all that a packet tells of the clock
	newest := l.questions[len(l.questions)-1]
	query.Asked, query.Waited = min(newest.reading, query.Word.Reading), now.Sub(newest.askedAt)
	return query, slices.DeleteFunc(plan.NewNodes(l.grantors(l.questions[0].askedAt)...), p.members.Ignores)
}

// AnswerRules records the query of a Current report, and completes the report. The caller sets Rules and RulesPending.
func (l *MemberLease) AnswerRules(from plan.NodeID, report *wire.MemberReport) {
	c := l.peers.clock
	if l.records == nil || !sameVoters(l.recordedFor, l.system) {
		// An earlier boot, or the earlier voters, may have answered anybody until now. This node has since heard their clocks.
		l.records, l.recordsBegan = make(map[plan.NodeID]pollRecord), pollRecord{at: c.Now(), asked: c.Reading()}
		l.recordedFor = l.system
	}
	// A node that can send but not hear repeats its query. That does not make its lease any later.
	old, askedAt := l.records[from], c.Now().Add(-report.Query.Waited)
	l.records[from] = pollRecord{max(old.at, askedAt), max(old.asked, report.Query.Asked), old.word.Merge(report.Query.Word)}
	for _, id := range report.Query.Missing {
		r := l.records[id]
		report.LastPolls = append(report.LastPolls, wire.LastPoll{
			Ago: c.Since(max(r.at, l.recordsBegan.at)), Highest: max(r.asked, l.recordsBegan.asked), Word: r.word,
		})
	}
}

func sameVoters(a, b wire.System) bool {
	return a.Generation == b.Generation && slices.Equal(a.Voters, b.Voters) && slices.Equal(a.Outgoing, b.Outgoing)
}

// hearRules takes in a report to this boot, and answers the questions that it gives a majority.
func (l *MemberLease) hearRules(from plan.NodeID, report *wire.MemberReport) {
	l.questions = slices.DeleteFunc(l.questions, func(q *openQuestion) bool {
		if q.answeredBy(report) {
			q.reports[from] = report
		}
		// The records of a voter that has yet to hear of the newest voters lack what the earlier ones answered.
		maps.DeleteFunc(q.reports, func(id plan.NodeID, r *wire.MemberReport) bool {
			return !l.voters().Has(id) || len(q.Missing) > 0 && !sameVoters(r.System, l.system)
		})
		newest := plan.Plan{Voters: l.system.Voters, Outgoing: l.system.Outgoing}
		if !newest.Quorate(func(id plan.NodeID) bool { return q.reports[id] != nil }) {
			return false
		}
		q.done(q.answer(l.peers.clock.Reading()), nil)
		return true
	})
}

func (q *openQuestion) answeredBy(r *wire.MemberReport) bool {
	if !r.Current || r.Query.Sent.Add(-r.Query.Waited) < q.askedAt || r.Rules < q.Applied {
		return false
	}
	if len(q.Missing) == 0 {
		return r.Query.Word.Reading != 0 || r.Reading == 0 // only an earlier release sends neither
	}
	unasked := slices.ContainsFunc(q.Missing, func(id plan.NodeID) bool { return !r.Query.Missing.Has(id) })
	return !unasked && len(r.LastPolls) == len(r.Query.Missing)
}

func (q *openQuestion) answer(present kv.Revision) RulesAnswer {
	a := RulesAnswer{Asked: q.reading, Reached: present, Present: present}
	for range q.Missing {
		a.LastPolls = append(a.LastPolls, wire.LastPoll{Ago: math.MaxInt64})
	}
	for _, r := range q.reports {
		a.Rules, a.Pending = max(a.Rules, r.Rules), a.Pending || r.RulesPending
		a.Asked, a.Reached = min(a.Asked, cmp.Or(r.Query.Asked, a.Asked)), min(a.Reached, r.Reading)
		for i, id := range q.Missing {
			known, told := a.LastPolls[i], r.LastPolls[slices.Index(r.Query.Missing, id)]
			a.LastPolls[i] = wire.LastPoll{Ago: min(known.Ago, told.Ago), Highest: max(known.Highest, told.Highest), Word: known.Word.Merge(told.Word)}
		}
	}
	return a
}
