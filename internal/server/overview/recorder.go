// Package overview gives any one node a picture of the whole cluster over time, for the dashboard.
//
// While somebody is watching, the node asks every other for a NodeReport at intervals, and folds the
// answers into frames. Otherwise it costs two atomic additions for each request, and keeps nothing.
// The picture is only advice: it needs no majority, and whoever does not answer leaves a blank.
//
// Everything is bounded at any size of cluster: the rate of asking, the frames, the bands of keys
// in a frame, and the switches.
package overview

import (
	"context"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const (
	// linger is how long a recording outlasts its last viewer.
	linger = 10 * time.Minute
	// timeout bounds one call, which with TLS takes four round trips.
	timeout = 3 * time.Second
	// stagger spreads the calls over the first half of an interval.
	stagger = time.Second / nodesPerSecond / 2
)

// Config is what a Recorder is made from.
type Config struct {
	Node string // the name of this one
	// Members returns the cluster's nodes in order of site, or none while they are unknown.
	Members func() []membership.Member
	// Ask returns a node's report, with the switches that ended in the last while.
	Ask func(ctx context.Context, m membership.Member, last time.Duration) (*NodeReport, error)
}

// A Recorder is safe for concurrent use.
type Recorder struct {
	ctx    context.Context
	config Config

	mu        sync.Mutex
	recording *recording // nil while nobody watches
	viewed    time.Time
	asking    map[plan.NodeID]bool // each node has one call at a time
}

// NewRecorder returns an idle recorder. Its goroutines end with ctx.
func NewRecorder(ctx context.Context, config Config) *Recorder {
	return &Recorder{ctx: ctx, config: config, asking: map[plan.NodeID]bool{}}
}

// View returns at once with the present, and the frames later than after. The first starts a recording.
func (r *Recorder) View(after int64) View {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.viewed = time.Now()
	if r.recording == nil {
		r.recording = newRecording(r.config.Node, r.viewed)
		go r.run()
	}
	return r.recording.view(after)
}

func (r *Recorder) run() {
	// A rate needs two reports, so there is nothing to show until two rounds have been answered.
	for rounds := 0; ; rounds++ {
		interval, watched := r.round(r.config.Members(), rounds >= 2)
		if !watched || !r.sleep(interval) {
			return
		}
	}
}

func (r *Recorder) round(members []membership.Member, show bool) (interval time.Duration, watched bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.viewed) > linger {
		r.recording = nil
		return 0, false
	}
	if show && len(members) > 0 {
		r.recording.advance(time.Now(), members)
	}
	interval = r.recording.interval
	for i, m := range members {
		if !r.asking[m.ID] {
			r.asking[m.ID] = true
			go r.ask(m, time.Duration(i)*stagger, measuredAfter+2*interval)
		}
	}
	return interval, true
}

func (r *Recorder) ask(m membership.Member, delay, last time.Duration) {
	r.sleep(delay)
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	g, err := r.config.Ask(ctx, m, last)

	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.asking, m.ID)
	if err == nil && g.Node == m.ID && r.recording != nil {
		r.recording.hear(time.Now(), g)
	}
}

// sleep reports false if the recorder has been stopped.
func (r *Recorder) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-r.ctx.Done():
		return false
	}
}
