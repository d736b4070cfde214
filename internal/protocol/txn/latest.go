package txn

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A read of busy keys goes to ever more trouble. It asks the nearest replicas, one round at a time; then
// the leaders, in rounds that overlap; then for a truce as well; and at last it takes locks.
const (
	// Overlapping rounds begin whenever there is news, and otherwise this far apart.
	roundsApart = 20 * time.Millisecond
	// On average they are never closer than this. Local ones take no time, and must not spin.
	roundsAtLeast = 10 * time.Millisecond
	// All of a node's reads together begin no more than one in this time, unless they have none under way.
	roundCost = 2 * time.Millisecond
	// Nor does a read begin a second while its node awaits this many answers. They are not coming quickly.
	crowdedParts = 512

	// A read asks for a truce once its client has waited this long, and again this often, unless no round
	// has ended for this long.
	truceAfter   = 150 * time.Millisecond
	truceEvery   = 150 * time.Millisecond
	stalledAfter = 1200 * time.Millisecond
	// On keys that are overloaded all writers are old enough to pass a truce, until the read says that it starves.
	starvedAfter = 1500 * time.Millisecond
	// A stall counts for no more than a slow round, since it says nothing about the keys.
	longestRound = 400 * time.Millisecond
)

// A reading is a transaction that writes nothing, on its way through the rounds of a survey. The
// first round also fetches the answers, so if nothing is in the way the second is the last.
type reading struct {
	*Coordinator
	op     *operation
	survey survey
	first  parts
	stale  keys.Set // the spans whose answers from the first round may not do

	jobs     []*route.Job // of the rounds under way
	rounds   int          // how many those are
	overlaps bool         // there may be more than one
	news     bool         // the next round would know more than the last
	waking   bool         // a timer is set
	stopped  bool

	began   clock.Instant
	roundAt clock.Instant // when the last round began,
	endedAt clock.Instant // and when one last ended
	truceAt clock.Instant // when it last asked for one
	tried   time.Duration // the time that its rounds have taken, less their stalls
}

// readHere reads the latest state of any keys, as of one instant.
func (c *Coordinator) readHere(op *operation) {
	began, firsthand := c.Clock.Now(), op.firsthand
	var r *reading // most reads need none
	body := func(span keys.Span) wire.Body { return &wire.Read{Txn: op.txn.Clip(span), Firsthand: firsthand} }
	job := c.gathering(op, op.footprint.All, body, func(got parts, err error) {
		enough := len(got) == 1 && !got[0].refused() && got[0].reply.Unproven == nil
		if r != nil && (err != nil || enough) {
			r.stop()
		}
		switch {
		case err != nil:
			c.fail(op, err)
		case enough:
			c.concludeRead(op, got, 0)
		case r != nil:
			r.endFirstRound(got)
		default:
			c.newReading(op, began).endFirstRound(got)
		}
	})
	if c.Router.Scattered(op.footprint.All) {
		// A read that is known to be of busy keys does not let a slow first round put off its truce.
		foundBusy := func() {
			op.firsthand, r = true, c.newReading(op, began)
			r.awaitFirstRound()
		}
		collect := job.Each
		job.Each = func(span keys.Span, reply *wire.Reply) {
			if r == nil && len(reply.Locks) > 0 {
				foundBusy()
			}
			collect(span, reply)
		}
		if firsthand {
			foundBusy()
		}
	}
	c.Router.Start(job)
}

func (c *Coordinator) newReading(op *operation, began clock.Instant) *reading {
	s := survey{all: op.footprint.All, kept: c.Knobs.KeptRounds}
	return &reading{Coordinator: c, op: op, survey: s, began: began, endedAt: began}
}

func (r *reading) awaitFirstRound() {
	if r.first == nil && !r.stopped {
		r.seekTruce()
		r.after(0, r.awaitFirstRound)
	}
}

func (r *reading) endFirstRound(got parts) {
	first := r.survey.begin()
	for _, p := range got {
		r.see(first, p)
	}
	r.survey.end(first)
	r.first, r.endedAt = got, r.Clock.Now()
	r.proceed()
}

func (r *reading) see(in *round, p part) {
	if (p.refused() || len(p.reply.Locks) > 0) && !slices.Contains(r.stale, p.span) {
		r.stale = keys.NewSet(append(slices.Clone(r.stale), p.span)...)
	}
	r.news = r.survey.see(in, p) || r.news
}

// proceed follows every reply and timer, and starts whatever comes next.
func (r *reading) proceed() {
	if r.stopped {
		return
	}
	if found := r.survey.find(); found != nil {
		r.stop()
		r.finish(found)
		return
	}
	if r.tried > r.Knobs.LocksAfter && len(r.survey.ended) == r.survey.kept {
		r.stop()
		r.setHeld(r.op, r.op.given)
		r.op.age = r.nextAge() // or it would be overdue before it had begun
		r.commit(r.op)
		return
	}
	if !r.overlaps && r.busy() && r.askLeaders() {
		return
	}
	r.seekTruce()
	if r.due() {
		r.confirm()
	}
	if !r.waking && (r.overlaps || r.rounds == 0) {
		r.waking = true
		r.after(0, func() {
			r.waking = false
			r.proceed()
		})
	}
}

// seekTruce asks for a truce on busy keys if the client has waited. It keeps that up through a failover,
// or the writers that had waited for it too would all go first, but not through a longer outage.
func (r *reading) seekTruce() {
	from := r.op.age.Born + clock.Revisions(truceAfter)
	due := r.truceAt == 0 || r.Clock.Since(r.truceAt) >= truceEvery
	if due && r.op.firsthand && r.Clock.Reading() >= from && r.Clock.Since(r.endedAt) < stalledAfter {
		r.truceAt = r.Clock.Now()
		r.truce(from)
	}
}

// due reports whether it is time for another round.
func (r *reading) due() bool {
	const burst = 4
	apart := r.Clock.Since(r.began) / time.Duration(max(r.survey.begun-burst, 1))
	switch {
	case r.survey.begun > burst && apart < roundsAtLeast:
		return false
	case r.rounds == 0 && !r.overlaps:
		return true
	case r.rounds > 0 && r.Router.Parts() > crowdedParts:
		return false
	case !r.overlaps || r.rounds >= r.survey.kept || (r.rounds > 0 && apart < time.Duration(r.overlapping)*roundCost):
		return false
	}
	return r.news || r.Clock.Since(r.roundAt) >= roundsApart
}

// busy reports whether the keys may change too often for any but their leaders to find them still:
// the second round has failed, or the first has met a lock.
func (r *reading) busy() bool {
	locked := func(seen sighting) bool { return len(seen.reply.Locks) > 0 }
	failed := r.survey.begun > 1 && (r.news || r.rounds == 0)
	return r.op.firsthand || failed || slices.ContainsFunc(r.survey.latest, locked)
}

// askLeaders sends all further rounds to the leaders. If those are all in one other site, it hands
// the whole read to a node there instead, and reports true.
func (r *reading) askLeaders() (delegated bool) {
	r.op.firsthand = true
	members, leader := r.Peers.Membership(), r.survey.latest[0].reply.Leader
	elsewhere := func(seen sighting) bool {
		return seen.reply.Leader == 0 || members.SiteOf(seen.reply.Leader) != members.SiteOf(leader)
	}
	together := !slices.ContainsFunc(r.survey.latest, elsewhere)
	remote := together && members.SiteOf(leader) != members.SiteOf(r.Self)
	if r.op.mayMove && remote && r.Peers.Health(leader).Well() && r.Watchlist.Inquire(leader) {
		r.stop()
		r.delegate(r.op, leader)
		return true
	}
	r.overlaps, r.news = true, true
	r.overlapping++
	return false
}

// stop ends the rounds and the truce.
func (r *reading) stop() {
	r.stopped = true
	for _, job := range r.jobs {
		job.Cancel()
	}
	if r.overlaps {
		r.overlapping--
	}
	if r.truceAt != 0 {
		r.truce(0)
	}
}

// confirm begins a round: it asks every group what has changed, and queries the suspects' prepare records.
func (r *reading) confirm() {
	s, firsthand := &r.survey, r.op.firsthand
	this := s.begin()
	suspects := slices.DeleteFunc(slices.Clone(s.inTheWay()), func(x *suspect) bool {
		return r.tooWideToQuery(x.unheard)
	})
	r.rounds, r.news, r.roundAt = r.rounds+1, false, r.Clock.Now()
	waiting := 1 + len(suspects)
	done := func(job *route.Job, err error) {
		r.jobs = slices.DeleteFunc(r.jobs, func(other *route.Job) bool { return other == job })
		waiting--
		if waiting == 0 {
			r.rounds--
		}
		if err != nil && !r.stopped {
			r.stop()
			r.fail(r.op, harmless(err))
		}
		r.proceed()
	}
	for _, x := range suspects {
		r.queryStatus(this, x, done)
	}
	job := r.job(s.all)
	job.Body = func(span keys.Span) wire.Body {
		confirm := s.confirmation(this, span)
		confirm.Firsthand = firsthand
		return confirm
	}
	job.Each = func(span keys.Span, reply *wire.Reply) {
		r.see(this, part{span, reply})
		if r.news {
			r.proceed()
		}
	}
	job.Done = func(err error) {
		if err == nil {
			s.end(this)
			r.tried += min(r.Clock.Since(r.endedAt), longestRound)
			r.endedAt = r.Clock.Now()
		}
		done(job, err)
	}
	r.Router.Start(job)
}

func (r *reading) job(set keys.Set) *route.Job {
	job := &route.Job{Keys: set, Origin: r.op.origin, Deadline: r.op.deadline}
	r.jobs = append(r.jobs, job)
	return job
}

func (r *reading) queryStatus(in *round, x *suspect, done func(*route.Job, error)) {
	set, firsthand := x.unheard, r.op.firsthand
	job := r.job(set)
	job.Body = func(span keys.Span) wire.Body {
		return &wire.StatusQuery{Request: x.id, Keys: set.Within(span), Firsthand: firsthand}
	}
	job.Each = func(span keys.Span, reply *wire.Reply) {
		if reply.Failure == 0 {
			r.news = r.survey.hear(in, x, set.Within(span), part{span, reply}) || r.news
		}
		if x.decidedIn != 0 || x.shortIn >= in.number {
			job.Cancel()
			done(job, nil)
		}
	}
	job.Done = func(err error) { done(job, err) }
	r.Router.Start(job)
}

// truce asks the leaders to hold back the writers that are born after a revision. Zero ends that.
func (r *reading) truce(from kv.Revision) {
	all, alone, starved := r.survey.all, len(r.survey.latest) == 1, r.tried > starvedAfter
	r.Router.Start(&route.Job{
		Keys: all, Origin: r.op.origin, Deadline: r.Clock.Now().Add(2 * truceEvery),
		Body: func(span keys.Span) wire.Body {
			return &wire.Truce{Reader: r.op.age, Keys: all.Within(span), From: from, Alone: alone, Starved: starved}
		},
	})
}
