// Package route gets requests from the node that a client called to the groups that hold their keys.
//
// A Job is cut into one part for each group, and each part goes to the nearest replica, which is
// normally in this site. The router sends a part again, or cuts it again, until it is answered.
package route

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/directory"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// pause is the wait before asking again when there is no better place to ask.
	pause = 20 * time.Millisecond
	// strangersAsked is how many nodes a search asks besides this one's peers.
	strangersAsked = 4
	// longestPartner is the bytes of a key that are enough to tell its group, unless an operator has cut deeper.
	longestPartner = 256
)

// The ways in which a job can fail.
var (
	ErrTimeout   = errors.New("no answer in time")
	ErrBusy      = errors.New("a group has turned the request away")
	ErrScattered = errors.New("the keys are not all in one group")
)

// A Caller is whoever waits for a job. Like the clock, it is an input: Err is not nil once it has left.
type Caller interface{ Err() error }

// A Job asks something of every group that holds some of Keys.
type Job struct {
	Keys     keys.Set // not empty
	Origin   plan.NodeID
	Deadline clock.Instant
	Whole    bool   // fail with ErrScattered, rather than be cut into parts
	Yields   bool   // fail with ErrBusy if a group is overloaded or full, rather than keep trying
	Window   int    // bounds its parts in flight; zero for the usual
	Caller   Caller // if it is not nil and has left, the job fails with ErrTimeout

	// Body returns the request for the keys within a span.
	Body func(keys.Span) wire.Body
	// Each gets the reply for a span. The spans are disjoint, and in the end cover Keys.
	Each func(keys.Span, *wire.Reply)
	// Done is called once, unless the job is cancelled.
	Done func(error)

	inFlight  int
	waiting   []keys.Span // for room in the window
	unrefused int         // the requests that have been sent, less those that were answered Busy or Elsewhere
	over      bool
}

// MayTakeEffect reports whether any request has left that was not itself turned away. No error says
// that a job has had no effect; only this does. It is counted over the whole job, where each request leaves
// and where each reply arrives, so it does not depend on how parts are cut, put off or sent again.
func (j *Job) MayTakeEffect() bool { return j.unrefused > 0 }

// Cancel ends the job without calling Done.
func (j *Job) Cancel() { j.over = true }

func (j *Job) finish(err error) {
	if !j.over {
		j.over = true
		j.Done(err)
	}
}

// A part is a span of a job that awaits a reply, or its turn to be sent again.
type part struct {
	job     *Job
	span    keys.Span
	partner string // see wire.Request
	history history
	to      plan.NodeID // zero while it is not in flight
	nonce   uint32
	well    bool // that node was, when it was sent
	call    uint64
	earlier []uint64 // sendings that may yet be served, and would be as good
	size    int
	sentAt  clock.Instant
	retryAt clock.Instant
	over    bool
}

// history is what a part passes on to the parts that it is cut into. It affects only speed.
type history struct {
	tries int
	sent  int
	avoid plan.Nodes // have said that they do not hold it, or have not answered
}

// A Router is used from one goroutine.
type Router struct {
	Directory directory.Directory

	Config

	parts     []*part // includes some that are over, until the next sweep
	sweep     admission.Sweep
	locatedAt clock.Instant
	sought    string // the key of the last search
	turn      int    // counts the strangers asked
	pairing   int    // counts the spans that have been cut into parts
}

// Config is what a router needs of its node.
type Config struct {
	Self      plan.NodeID
	Clock     *clock.Clock
	Peers     *liveness.Peers
	Out       *outbox.Outbox
	Admission *admission.Controller
	Knobs     *knobs.Knobs
	// Learn is given the descriptors that corrections bring, and must put them in the Directory.
	Learn func([]plan.Descriptor)
}

// New returns a router with an empty directory.
func New(config Config) *Router { return &Router{Config: config} }

// Parts returns about how many parts await a reply.
func (r *Router) Parts() int { return len(r.parts) }

// Start sends a job on its way.
func (r *Router) Start(job *Job) { r.dispatch(job, job.Keys.Bounds(), history{}) }

// Scattered reports whether set is believed to reach past its first group, be the others known or not.
func (r *Router) Scattered(set keys.Set) bool {
	d, known := r.Directory.Lookup(set[0].Start)
	return known && d.Span.End < set.Bounds().End
}

// Groups returns the groups that are believed to hold set, up to a limit, or nil if some are unknown.
func (r *Router) Groups(set keys.Set, limit int) []plan.Descriptor {
	var groups []plan.Descriptor
	for end := set.Bounds().End; len(set) > 0 && len(groups) < limit; {
		d, known := r.Directory.Lookup(set[0].Start)
		if !known {
			return nil
		}
		groups = append(groups, d)
		set = set.Within(keys.Span{Start: d.Span.End, End: end})
	}
	return groups
}

func (r *Router) window(job *Job) int { return cmp.Or(job.Window, r.Knobs.Window) }

// dispatch cuts what a job wants of span into parts, and sends them.
func (r *Router) dispatch(job *Job, span keys.Span, h history) {
	type cut struct {
		span  keys.Span
		group plan.Descriptor
	}
	cuts := make([]cut, 0, 4)
	for rest := job.Keys.Within(span); len(rest) > 0; {
		d, known := r.Directory.Lookup(rest[0].Start)
		next := keys.Span{Start: rest[0].Start, End: span.End}
		if job.inFlight+len(cuts) >= r.window(job) {
			job.waiting = append(job.waiting, next)
			break
		}
		if known {
			next.End = min(next.End, d.Span.End)
		}
		cuts = append(cuts, cut{next, d})
		if next.End == span.End {
			break
		}
		rest = rest.Within(keys.Span{Start: next.End, End: span.End})
	}
	if job.Whole && len(cuts) > 1 {
		job.finish(ErrScattered)
		return
	}
	job.inFlight += len(cuts)
	r.pairing++
	for i, c := range cuts {
		p := &part{job: job, span: c.span, history: h}
		if others := len(cuts) - 1; others > 0 { // in turn, so that over many jobs a group hears of all the others
			key := cuts[(i+1+r.pairing%others)%len(cuts)].span.Start
			p.partner = key[:min(len(key), longestPartner)]
		}
		r.parts = append(r.parts, p)
		r.send(p, c.group)
	}
}

func (r *Router) send(p *part, group plan.Descriptor) {
	to := r.choose(group, p.history.avoid)
	if to == 0 {
		p.history.avoid, p.retryAt = nil, r.Clock.Now().Add(pause)
		r.Locate(p.span.Start)
		return
	}
	r.sendTo(p, group, to)
}

func (r *Router) sendTo(p *part, group plan.Descriptor, to plan.NodeID) {
	p.to, p.nonce, p.well, p.sentAt = to, r.Peers.Nonce(to), r.Peers.Health(to) != liveness.Degraded, r.Clock.Now()
	r.Peers.Watchlist.Await(to, p.sentAt)
	p.history.sent++
	p.job.unrefused++
	request := wire.Request{Origin: p.job.Origin, Width: uint16(p.job.inFlight), Body: p.job.Body(p.span)}
	request.Epoch, request.Partner, p.size = group.Epoch, p.partner, request.Size()
	p.retryAt = r.Clock.Now().Add(request.Timeout(r.Knobs.ResendAfter) << min(p.history.tries/2, 2))
	tries := p.history.tries
	p.call = r.Out.Call(to, request, func(reply *wire.Reply) {
		if reply.Disposition == wire.Busy || reply.Disposition == wire.Elsewhere {
			p.job.unrefused--
		}
		if tries == p.history.tries || reply.Disposition == wire.Served {
			r.receive(p, reply)
		}
	})
}

// choose returns the replica to send to: a reader in this site, or else the nearest replica of any kind.
// One on a degraded node is the last resort.
func (r *Router) choose(group plan.Descriptor, avoid plan.Nodes) plan.NodeID {
	usable := func(id plan.NodeID) bool { return !avoid.Has(id) && r.Peers.Health(id).Well() }
	members := r.Peers.Membership()
	home := members.SiteOf(r.Self)
	local := func(id plan.NodeID) bool { return members.SiteOf(id) == home && usable(id) }
	for _, candidates := range [...]plan.Nodes{group.Readers, group.Replicas} {
		if i := slices.IndexFunc(candidates, local); i >= 0 {
			if candidates.Has(r.Self) && usable(r.Self) {
				return r.Self
			}
			return candidates[i]
		}
	}
	if nearest := liveness.Nearest(r.Peers, group.Replicas, usable); nearest != 0 {
		return nearest
	}
	lastResort := func(id plan.NodeID) bool { return !avoid.Has(id) && r.Peers.Health(id).Usable() }
	return liveness.Nearest(r.Peers, group.Replicas, lastResort)
}

func (r *Router) receive(p *part, reply *wire.Reply) {
	job, from := p.job, p.to
	p.to = 0
	if job.over {
		return
	}
	switch reply.Disposition {
	case wire.Served:
		r.end(p)
		job.inFlight--
		job.Each(p.span, reply)
		r.proceed(job)
	case wire.Moved:
		before, _ := r.Directory.Lookup(p.span.Start)
		r.Learn(reply.Groups)
		if after, _ := r.Directory.Lookup(p.span.Start); after.Epoch == before.Epoch && after.Span.Covers(p.span) {
			p.history.avoid = p.history.avoid.With(from)
		}
		r.retry(p)
	case wire.Elsewhere:
		p.history.sent--
		r.Learn(reply.Groups)
		if group, _ := r.Directory.Lookup(p.span.Start); r.mayFollow(p, reply.Leader) {
			r.sendTo(p, group, reply.Leader)
		} else {
			p.history.avoid = p.history.avoid.With(from)
			r.retry(p)
		}
	case wire.Busy, wire.Doubtful:
		// An earlier sending may be nearly done, which is worth waiting for unless a disk is full.
		if job.Yields && (p.history.sent == 1 || reply.Failure == kv.NoSpace) {
			job.finish(errors.Join(ErrBusy, reply.Failure.Err()))
		}
		p.retryAt = r.Clock.Now().Add(5 * pause)
	default:
		p.retryAt = r.Clock.Now().Add(pause)
	}
}

// mayFollow reports whether a part may go where a node of this site has directed it. That must be in another
// site, which directs it no further.
func (r *Router) mayFollow(p *part, to plan.NodeID) bool {
	members := r.Peers.Membership()
	return members.SiteOf(to) != members.SiteOf(r.Self) && !p.history.avoid.Has(to) && r.Peers.Health(to).Usable()
}

func (r *Router) proceed(job *Job) {
	for !job.over && len(job.waiting) > 0 && job.inFlight <= r.window(job)/2 {
		span := job.waiting[0]
		job.waiting = job.waiting[1:]
		r.dispatch(job, span, history{})
	}
	if job.inFlight == 0 {
		job.finish(nil)
	}
}

func (r *Router) retry(p *part) {
	p.history.tries++
	if p.to != 0 && r.Out.Recall(p.call) {
		p.history.sent--
		p.job.unrefused--
	}
	if group, known := r.Directory.Lookup(p.span.Start); p.to != 0 && known && group.Span.Covers(p.span) {
		p.earlier, p.to = append(p.earlier, p.call), 0
		r.send(p, group)
		return
	}
	r.end(p)
	p.job.inFlight--
	r.dispatch(p.job, p.span, p.history)
}

func (r *Router) end(p *part) {
	p.over = true
	r.Out.Cancel(p.call)
	for _, call := range p.earlier {
		r.Out.Cancel(call)
	}
}

// Tick sends again what is overdue, and fails what is out of time.
func (r *Router) Tick() {
	now := r.Clock.Now()
	if !r.sweep.Due(r.Admission, len(r.parts)) {
		return
	}
	for _, p := range r.parts {
		if p.to != 0 && !p.over && !p.job.over {
			r.Peers.Watchlist.Await(p.to, p.sentAt)
		}
		switch job := p.job; {
		case p.over || job.over:
		case job.Caller != nil && job.Caller.Err() != nil:
			job.finish(ErrTimeout)
		case now > job.Deadline || (!r.Peers.Connected() && keys.Users.Contains(p.span.Start)):
			job.finish(ErrTimeout)
		case p.to != 0 && (r.Peers.Lost(p.to, p.sentAt) || (p.nonce != 0 && r.Peers.Nonce(p.to) != p.nonce)):
			r.retry(p)
		case p.to != 0 && p.well && r.Peers.Health(p.to) == liveness.Degraded:
			r.retry(p)
		case p.to == 0 && now >= p.retryAt:
			r.retry(p)
		case p.to != 0 && r.Out.Chase(p.call, p.retryAt) && r.Admission.Gate().MayRetry(p.size):
			if p.history.tries%2 == 1 && !r.Peers.Watchlist.AllLate() {
				p.history.avoid = plan.Nodes{p.to} // it may be cut off from the rest of its group
			}
			r.retry(p)
		}
	}
	r.parts = slices.DeleteFunc(r.parts, func(p *part) bool {
		if p.job.over && !p.over {
			r.end(p)
		}
		return p.over || p.job.over
	})
}

// Locate asks where a key is: of this node's peers in its site, of one in each other site, and of a
// few more of its own site. Those are taken in turn, so that asking on must reach the holder.
//
// Only a node that knows nothing of the key is told of the groups after it too. One that has lost its
// leaders asks all the time, and such answers would keep full the very link that lost them.
func (r *Router) Locate(key string) {
	if r.Clock.Since(r.locatedAt) < pause {
		return
	}
	r.locatedAt = r.Clock.Now()
	members := r.Peers.Membership()
	linked := r.Peers.Linked()
	_, known := r.Directory.Lookup(key)
	question, asked := &wire.Locate{Key: key, Known: known}, make(map[plan.Site]bool)
	for i := range linked {
		id := linked[(i+int(r.locatedAt/1e6))%len(linked)] // not the same ones each time
		site := members.SiteOf(id)
		if r.Peers.Health(id).Alive() && (!asked[site] || site == members.SiteOf(r.Self)) {
			asked[site] = true
			r.Out.Send(id, wire.Client, question)
		}
	}
	if !known || key == r.sought {
		others := slices.DeleteFunc(members.In(members.SiteOf(r.Self)).Without(r.Self), linked.Has)
		for range min(strangersAsked, len(others)) {
			r.turn++
			r.Out.Send(others[(r.turn+int(r.Self))%len(others)], wire.Client, question)
		}
	}
	r.sought = key
}
