// Package route gets requests from the node that a client called to the groups that hold their keys.
//
// A Job is cut into one part for each group, by a directory that may be out of date. Each part goes to the nearest
// replica, which is normally in this site (but see reader.go). The router sends a part again, or cuts it again, until it is
// answered. That is safe because a command takes effect once, however often it arrives.
//
// The router calls nobody back. It queues the Progress of its jobs, and the host takes that with Next.
package route

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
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
	// firstQueue is how long a large request waits for a node that may be queueing, unless its link is known to be thin.
	firstQueue = 750 * time.Millisecond
	// longestPartner is the bytes of a key that are enough to tell its group, unless an operator has cut deeper.
	longestPartner = 256
)

// A part is a span of a job that awaits a reply, or its turn to be sent again.
type part struct {
	job      *Job
	span     keys.Span
	partner  string // see wire.Request
	history  history
	to       plan.NodeID // zero while it is not in flight
	nonce    uint32      // of that node's boot
	well     bool        // that node was not degraded when it was sent
	directed bool        // to that node, by a reply of Elsewhere
	call     uint64
	earlier  []uint64 // sendings that may yet be served, and would be as good
	size     int
	waited   time.Duration // when it was sent
	sentAt   clock.Instant
	retryAt  clock.Instant
	over     bool
}

// history is what a part passes on to the parts that it is cut into. It affects only speed.
type history struct {
	tries int
	sent  int
	avoid plan.Nodes // have said that they do not hold it, or have not answered
}

// A Router is used from one goroutine at a time.
type Router struct {
	Directory directory.Directory

	Config

	parts     []*part // includes some that are over, until the next sweep
	sweep     admission.Sweep
	progress  []Progress // from taken on, it has yet to be given to the host
	taken     int
	learned   []plan.Descriptor
	search    search
	held      held
	shortcuts map[plan.GroupID]shortcut
	pairing   int // counts the spans that have been cut into parts
}

// Peers is what requests need to know of the other nodes.
type Peers interface {
	liveness.View
	Connected() bool
	AnySuspected() bool
	SilentVoter(plan.NodeID) bool
	Watched(plan.NodeID) bool
	Linked() plan.Nodes
}

// A Watchlist starts heartbeats with the nodes that requests depend on. See liveness.Watchlist.
type Watchlist interface {
	Await(id plan.NodeID, since clock.Instant)
	Inquire(id plan.NodeID) bool
	AllLate() bool
}

// Links is the part of env.Links that a router uses.
type Links interface{ ThinUplink(plan.NodeID) bool }

// Config is what a router needs of its node.
type Config struct {
	Self      plan.NodeID
	Clock     *clock.Clock
	Peers     Peers
	Watchlist Watchlist
	Links     Links
	Out       *outbox.Outbox
	Admission *admission.Controller
	Knobs     *knobs.Knobs
	// Later has a function called from the top of the loop, in this iteration or the next.
	Later func(func())
}

// New returns a router with an empty directory.
func New(config Config) *Router {
	return &Router{Config: config, shortcuts: make(map[plan.GroupID]shortcut)}
}

// Parts returns about how many parts await a reply.
func (r *Router) Parts() int { return len(r.parts) }

// Start sends a job on its way.
func (r *Router) Start(job *Job) {
	if done := job.Done; job.OnLoop {
		job.Done = func(err error) { r.Later(func() { done(err) }) }
	}
	job.waitsFrom = r.Clock.Now().Add(-job.Waited)
	r.dispatch(job, job.Keys.Bounds(), history{})
}

// Waiting returns how much progress has yet to be taken.
func (r *Router) Waiting() int { return len(r.progress) - r.taken }

// Next returns the oldest progress that has not been taken yet, if there is any.
func (r *Router) Next() (p Progress, ok bool) {
	if r.taken == len(r.progress) {
		clear(r.progress)
		r.progress, r.taken = r.progress[:0], 0
		return Progress{}, false
	}
	r.taken++
	return r.progress[r.taken-1], true
}

// TakeLearned returns the descriptors that replies have brought since it was last called. They are already in the
// directory, but may also show that one of this node's replicas is obsolete.
func (r *Router) TakeLearned() []plan.Descriptor {
	learned := r.learned
	r.learned = nil
	return learned
}

func (r *Router) learn(groups []plan.Descriptor) {
	for _, d := range groups {
		r.Directory.Learn(d)
	}
	r.learned = append(r.learned, groups...)
}

func (r *Router) finish(job *Job, err error) {
	if !job.over {
		job.over = true
		r.progress = append(r.progress, Progress{job: job, err: err})
	}
}

// Scattered reports whether set is believed to reach past its first group, be the others known or not.
func (r *Router) Scattered(set keys.Set) bool {
	d, known := r.Directory.Lookup(set[0].Start)
	return known && d.Span.End < set.Bounds().End
}

// Groups returns the groups that are believed to hold set, up to a limit, or nil if some are unknown.
func (r *Router) Groups(set keys.Set, limit int) []plan.Descriptor {
	var groups []plan.Descriptor
	if r.visitGroups(set, limit, func(d plan.Descriptor) { groups = append(groups, d) }) == 0 {
		return nil
	}
	return groups
}

// Width returns how many Groups there are.
func (r *Router) Width(set keys.Set, limit int) int {
	return r.visitGroups(set, limit, func(plan.Descriptor) {})
}

func (r *Router) visitGroups(set keys.Set, limit int, visit func(plan.Descriptor)) (groups int) {
	for from := ""; len(set) > 0 && groups < limit; groups++ {
		d, known := r.Directory.Lookup(max(from, set[0].Start))
		if !known {
			return 0
		}
		visit(d)
		for from = d.Span.End; len(set) > 0 && set[0].End <= from; {
			set = set[1:]
		}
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
		r.finish(job, ErrScattered)
		return
	}
	job.inFlight += len(cuts)
	invariant.Check(job.inFlight <= r.window(job), "a job keeps within its window")
	r.pairing++
	for i, c := range cuts {
		p := &part{job: job, span: c.span, history: h}
		if others := len(cuts) - 1; others > 0 { // in turn, so that over many jobs a group hears of all the others
			other := cuts[(i+1+r.pairing%others)%len(cuts)]
			key := other.span.Start
			if zone, confined := r.Peers.Membership().Policies.Zone(key); confined && !zone.Covers(c.span) {
				key = max(zone.Start, other.group.Span.Start) // this part may go to a site that the key is barred from
			}
			p.partner = key[:min(len(key), longestPartner)]
		}
		r.parts = append(r.parts, p)
		r.send(p, c.group)
	}
}

func (r *Router) send(p *part, group plan.Descriptor) {
	if to := r.leaderOf(p); group.Replicas.Has(to) {
		r.sendTo(p, group, to)
		return
	}
	to := r.choose(group, p.history.avoid)
	if to == 0 {
		p.history.avoid, p.retryAt = nil, r.Clock.Now().Add(pause)
		r.Locate(p.span.Start)
		return
	}
	if reader := r.shortcutFor(p, group, to); reader != 0 {
		r.sendTo(p, group, reader)
		p.retryAt = p.sentAt.Add(r.Knobs.RestartAfter) // as long as the site's replica would have waited
		return
	}
	r.sendTo(p, group, to)
}

// leaderOf returns the node that a part's job names for its first sending, or zero.
func (r *Router) leaderOf(p *part) plan.NodeID {
	for _, leader := range p.job.Leaders {
		if p.history.tries == 0 && leader.Span.Contains(p.span.Start) && r.Peers.Health(leader.Node).Well() {
			return leader.Node
		}
	}
	return 0
}

func (r *Router) sendTo(p *part, group plan.Descriptor, to plan.NodeID) {
	p.to, p.nonce, p.well, p.sentAt = to, r.Peers.Nonce(to), r.Peers.Health(to) != liveness.Degraded, r.Clock.Now()
	p.directed = false
	p.history.sent++
	p.job.unrefused++
	request := wire.Request{Origin: p.job.Origin, Connection: p.job.Connection, Width: uint16(p.job.inFlight), Body: p.job.Body(p.span)}
	request.Epoch, request.Partner, p.size = group.Epoch, p.partner, request.Size()
	p.waited = r.Clock.Since(p.job.waitsFrom)
	request.Waited = wire.NewWaited(p.waited)
	p.retryAt = r.Clock.Now().Add(request.Timeout(r.Knobs.ResendAfter) << min(p.history.tries/2, 2))
	tries := p.history.tries
	r.call(&heldRequest{p, request, func(reply *wire.Reply) {
		if reply.Disposition == wire.Busy || reply.Disposition == wire.Elsewhere {
			p.job.unrefused--
			invariant.Check(p.job.unrefused >= 0, "a request is refused at most once")
		}
		if tries == p.history.tries || reply.Disposition == wire.Served {
			r.receive(p, reply)
		}
	}})
}

// choose returns the replica to send to: a reader in this site, or else the nearest replica of any kind.
// One on a degraded node is the last resort.
func (r *Router) choose(group plan.Descriptor, avoid plan.Nodes) plan.NodeID {
	usable := func(id plan.NodeID) bool {
		return !avoid.Has(id) && r.health(id).Well() && !(group.Group == plan.SystemGroup && r.silentVoter(id))
	}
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
	lastResort := func(id plan.NodeID) bool { return !avoid.Has(id) && r.health(id).Usable() }
	return liveness.Nearest(r.Peers, group.Replicas, lastResort)
}

// await has a part's node watched if its answer is late, unless the part is for the system group. Every member asks that
// group's few voters, which would have heartbeats with them all just when they are late.
func (r *Router) await(p *part) {
	if !p.system() {
		r.Watchlist.Await(p.to, p.sentAt)
	}
}

func (p *part) system() bool { return p.span.Start < keys.Users.Start }

// silentVoter reports whether only the polls for the membership lease tell of a node, and it has stopped answering those.
func (r *Router) silentVoter(id plan.NodeID) bool {
	return r.Peers.Health(id) == liveness.Unknown && r.Peers.SilentVoter(id)
}

// health is a node's, except that a removed one is Down. It would otherwise take a second of silence to find that out.
func (r *Router) health(id plan.NodeID) liveness.Health {
	health := r.Peers.Health(id)
	if health == liveness.Unknown && r.Peers.Membership().Removed(id) {
		return liveness.Down
	}
	return health
}

// receive takes in the reply to a part.
func (r *Router) receive(p *part, reply *wire.Reply) {
	job, from := p.job, p.to
	p.to = 0
	if job.over {
		return
	}
	switch reply.Disposition {
	case wire.Served:
		if reply.Reader != 0 && job.NeedsReader {
			r.noteShortcut(p, from, reply.Reader)
		}
		r.end(p)
		job.inFlight--
		r.progress = append(r.progress, Progress{job: job, span: p.span, reply: reply})
		r.proceed(job)
	case wire.Moved:
		before, _ := r.Directory.Lookup(p.span.Start)
		r.learn(reply.Groups)
		if after, _ := r.Directory.Lookup(p.span.Start); after.Epoch == before.Epoch && after.Span.Covers(p.span) {
			p.history.avoid = p.history.avoid.With(from)
		}
		r.retry(p)
	case wire.Elsewhere:
		p.history.sent--
		r.learn(reply.Groups)
		if group, _ := r.Directory.Lookup(p.span.Start); r.mayFollow(p, reply.Leader) {
			r.sendTo(p, group, reply.Leader)
			p.directed = true
		} else {
			p.history.avoid = p.history.avoid.With(from)
			r.retry(p)
		}
	case wire.Busy, wire.Doubtful:
		// An earlier sending may be nearly done, which is worth waiting for unless a disk is full or the time is up.
		exhausted := r.Admission.Gate().Exhausted(r.Clock.Since(job.waitsFrom))
		if job.Yields && (p.history.sent == 1 || reply.Failure == kv.NoSpace || exhausted) {
			r.finish(job, errors.Join(ErrBusy, reply.Failure.Err()))
		}
		p.retryAt = r.Clock.Now().Add(5 * pause)
	default:
		wait := pause
		if job.Polls {
			wait = r.Peers.Membership().Spaced(pause)
		}
		p.retryAt = r.Clock.Now().Add(wait)
	}
}

// mayFollow reports whether a part may go where a node of this site has directed it. That must be in another
// site, which directs it no further.
func (r *Router) mayFollow(p *part, to plan.NodeID) bool {
	return !r.inSite(to) && !p.history.avoid.Has(to) && r.Peers.Health(to).Usable()
}

// lost reports whether there is no use in waiting for a part's node.
func (r *Router) lost(p *part) bool {
	if !r.Peers.Lost(p.to, p.sentAt) {
		return false
	}
	queued := outbox.IsLarge(p.size) && r.Peers.MayBeQueueing(p.to) && !r.inSite(p.to)
	return !queued || r.Peers.DownFor(p.to) > firstQueue && !r.Out.Slow(p.to, wire.Client)
}

func (r *Router) inSite(id plan.NodeID) bool {
	members := r.Peers.Membership()
	return members.SiteOf(id) == members.SiteOf(r.Self)
}

// unreached reports whether a part's node has had time to be dialled, and has answered no heartbeat. If the link is cut,
// no detour is sought until its first answer is a second late, whereas the group's other replicas may have one already.
func (r *Router) unreached(p *part) bool {
	unheard := r.Peers.Watched(p.to) && r.Peers.Health(p.to) == liveness.Unknown
	return unheard && r.Clock.Since(p.sentAt) > 3*r.Peers.RTT(p.to)+2*liveness.Interval
}

// proceed sends more of a job once half of its window is free, and ends it when nothing is left.
func (r *Router) proceed(job *Job) {
	for !job.over && len(job.waiting) > 0 && job.inFlight <= r.window(job)/2 {
		span := job.waiting[0]
		job.waiting = job.waiting[1:]
		r.dispatch(job, span, history{})
	}
	if job.inFlight == 0 {
		r.finish(job, nil)
	}
}

// retry sends a part again. It is cut afresh unless one group is still known to hold it.
func (r *Router) retry(p *part) {
	p.history.tries++
	if p.to != 0 && r.Out.CancelUnsent(p.call) {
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
	r.expireShortcuts()
	for _, p := range r.parts {
		if p.to != 0 && !p.over && !p.job.over {
			r.await(p)
		}
		switch job := p.job; {
		case p.over || job.over:
		case job.Caller != nil && job.Caller.Err() != nil:
			r.finish(job, ErrTimeout)
		case !r.Peers.Connected() && keys.Users.Contains(p.span.Start):
			r.finish(job, ErrTimeout)
		case now > job.Deadline:
			r.finish(job, r.whyLate(p))
		case p.to != 0 && (r.lost(p) || (p.nonce != 0 && r.Peers.Nonce(p.to) != p.nonce)):
			job.waitsFrom = max(job.waitsFrom, now.Add(-p.waited)) // it has waited for a failure, and not for room
			r.retry(p)
		case p.to != 0 && p.well && r.Peers.Health(p.to) == liveness.Degraded:
			r.retry(p)
		case p.to != 0 && p.directed && r.unreached(p):
			p.history.avoid = p.history.avoid.With(p.to)
			r.retry(p)
		case p.to == 0 && now >= p.retryAt:
			r.retry(p)
		case p.to != 0 && r.Out.Chase(p.call, p.retryAt) && r.Admission.Gate().MayRetry(p.size):
			if p.system() && r.Peers.Health(p.to) == liveness.Unknown {
				p.history.avoid = p.history.avoid.With(p.to) // no heartbeat will show that it is down
			} else if p.history.tries%2 == 1 && !r.Watchlist.AllLate() {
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
