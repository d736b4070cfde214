package route

import (
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The ways in which a job can fail.
var (
	ErrTimeout   = errors.New("no answer in time")
	ErrBusy      = errors.New("a group has refused the request")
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
	OnLoop   bool   // Done may use more than the router and the job's owner, so it goes to Config.Later
	Polls    bool   // it is answered Later until a change of plan is over, so a large cluster asks less often
	Window   int    // bounds its parts in flight; zero for the usual
	Caller   Caller // if it is not nil and has left, the job fails with ErrTimeout
	// NeedsReader says that it is a small read of the present, which a replica that is no reader would pass on. See reader.go.
	NeedsReader bool
	// Connection is that of wire.Request.
	Connection uint16
	// Waited is how long its request has waited for admission.
	Waited time.Duration
	// Leaders has the nodes to try first for some spans, in place of the nearest replicas. They are in no order.
	Leaders []Leader

	// Body returns the request for the keys within a span. It must have no effect.
	Body func(keys.Span) wire.Body
	// Each and Done are the job's continuations, and either may be nil. The router never calls them itself: see
	// Progress. Each gets the reply for a span. The spans are disjoint, and in the end cover Keys. Done comes last.
	Each func(keys.Span, *wire.Reply)
	Done func(error)

	waitsFrom clock.Instant // see admission.Wait
	inFlight  int
	waiting   []keys.Span // for room in the window
	unrefused int         // the requests that have been sent, less those that were answered Busy or Elsewhere
	over      bool        // nothing more is sent for it
	cancelled bool
}

// A Leader is the node that has lately led the group of a span.
type Leader struct {
	Span keys.Span
	Node plan.NodeID
}

// MayTakeEffect reports whether any request has left that was not itself refused. No error says that a job
// has had no effect; only this does. It is counted over the whole job, where each request leaves and where
// each reply arrives, so it does not depend on how parts are cut, put off or sent again.
func (j *Job) MayTakeEffect() bool { return j.unrefused > 0 }

// SentOnce reports whether there has been just one such request.
func (j *Job) SentOnce() bool { return j.unrefused == 1 }

// Cancel ends the job. Neither of its continuations runs again, even for replies that have already come.
func (j *Job) Cancel() { j.over, j.cancelled = true, true }

// Progress is a reply for one span of a job, or else the job's end.
type Progress struct {
	job   *Job
	span  keys.Span
	reply *wire.Reply // nil at the end
	err   error
}

// Continue runs the job's continuation. The host calls it from the top of its loop, so a continuation is free to
// start and cancel jobs.
func (p Progress) Continue() {
	switch job := p.job; {
	case job.cancelled:
	case p.reply != nil && job.Each != nil:
		job.Each(p.span, p.reply)
	case p.reply == nil && job.Done != nil:
		job.Done(p.err)
	}
}
