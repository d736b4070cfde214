package host

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// heldJobs is an Env that keeps its jobs for the test to run.
type heldJobs struct {
	Env
	jobs []func()
}

func (e *heldJobs) Go(work, done func()) { e.jobs = append(e.jobs, work, done) }

func TestAnEntryWaitsForItsKeysButNotForLong(t *testing.T) {
	h, env := hostOf(t, group.New(plan.FirstGroup, keys.Users, plan.Quorum, 1)), new(heldJobs)
	h.env = env
	rep := h.replicas.All()[0]
	arrive := func(key string) *replica.Entry {
		e := &replica.Entry{At: h.node.Clock.Now(), Footprint: kv.Footprint{All: keys.Set{keys.Point(keys.User(key))}}}
		rep.Appended(e)
		h.prefetcher.start(h)
		if !rep.Defers(e) {
			t.Fatalf("the loop would look up %s itself", key)
		}
		return e
	}

	e := arrive("a")
	rep.scheduled = false
	for _, job := range env.jobs {
		job()
	}
	if rep.Defers(e) || !rep.scheduled {
		t.Error("the entry is not taken up again once its key is cached")
	}

	e = arrive("b")
	h.Advance(e.At.Add(prefetchTimeout+1), time.Unix(2, 0))
	if rep.Defers(e) {
		t.Error("the entry waits for a prefetch that is stuck")
	}
}
