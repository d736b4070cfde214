package auth

import (
	"context"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

// Operators must be able to see and mend an outage, when no node can get a lease on the rules. Their calls go by the newest copy
// that any member within reach has. So a revocation is missed only by a node that reaches nobody who knows of it.
const (
	// A survey of those copies counts for surveyLasts from its beginning, which is less than a revocation waits for the node.
	surveyLasts = guardedTerm - guardedRenewal
	// Calls wait for the first surveyWait of it. They wait for less if Auth seems to be off, as it is for good in most clusters.
	surveyWait, openSurveyWait = time.Second, 250 * time.Millisecond
)

type survey struct {
	mu    sync.Mutex
	began time.Time
	done  chan struct{}
}

// CheckLastKnown is Check for the calls by which operators see and mend an outage.
func (g *Guard) CheckLastKnown(ctx context.Context, caller Caller, right Right) error {
	_, err := g.passingLastKnown(ctx, func(x *index) error { return x.judge(&g.tokens, caller, right) })
	return g.logRefusal(caller, err)
}

func (g *Guard) passingLastKnown(ctx context.Context, test func(*index) error) (*index, error) {
	if g.node != nil && !g.lease.Load().valid(g.node) {
		g.consultMembers(ctx)
	}
	if x := g.newest(); x == lostRules || test(x) != nil {
		_, _ = g.refresh(ctx) // if it fails, the refusal stands
	}
	x := g.newest()
	if x == lostRules {
		return nil, ErrLostCopy
	}
	return x, test(x)
}

func (g *Guard) consultMembers(ctx context.Context) {
	s, own, wait := &g.survey, g.newest(), openSurveyWait
	if own.Enabled {
		wait = surveyWait
	}
	s.mu.Lock()
	if time.Since(s.began) > surveyLasts {
		s.began, s.done = time.Now(), make(chan struct{})
		go g.surveyMembers(own.Changes, s.done)
	}
	done, wait := s.done, wait-time.Since(s.began)
	s.mu.Unlock()
	select {
	case <-done:
	case <-time.After(wait):
	case <-ctx.Done():
	}
}

func (g *Guard) surveyMembers(changes uint64, done chan<- struct{}) {
	defer close(done)
	ctx, cancel := context.WithTimeout(context.Background(), surveyLasts)
	defer cancel()
	var calls sync.WaitGroup
	for _, m := range g.node.Membership().Members {
		if m.ID != g.node.Self() && m.Standing != membership.Removed {
			calls.Go(func() {
				if data, err := g.node.CopyAfter(ctx, m, changes); err == nil && len(data) > 0 {
					_ = g.Adopt(data) // keepSaved reports a disk that fails
				}
			})
		}
	}
	calls.Wait()
}

// CopyAfter is Copy, but returns nothing unless the copy has had more than so many changes.
func (g *Guard) CopyAfter(changes uint64) ([]byte, error) {
	if g.newest().Changes <= changes {
		return nil, nil
	}
	return g.Copy()
}
