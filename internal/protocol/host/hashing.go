package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/checksum"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file is every replica's part in a consistency check. consistency.go is the leader's.

const (
	// hashRate is the most bytes a second that a node hashes, for all leaders together. A node whose loop
	// never rests takes hashSlowdown times as long.
	hashRate, hashSlowdown = 32 << 20, 8
	// hashStep is how much one background job hashes. It keeps a worker for a millisecond or two.
	hashStep = 256 << 10
	// maxHashes bounds the checksums in hand, each of which pins a view of the store. Any more are skipped.
	maxHashes = 32
	// reportEvery is how often a replica tells the leader that it is still hashing.
	reportEvery = checkSilence / 5
)

// A hashQueue works out a node's checksums off the loop, a step of each in turn, so that a large group holds
// up no small one.
type hashQueue struct {
	host      *Host
	jobs      []*hashJob
	working   bool          // on jobs[0]
	paidUntil clock.Instant // when what has been hashed would be finished at the permitted rate
}

type hashJob struct {
	leader     plan.NodeID
	report     wire.Checksum
	reportedAt clock.Instant
	view       *mvcc.View
	hasher     *checksum.Hasher
	cancelled  bool
}

// add starts on the checksum of a replica that has just applied a Check.
func (q *hashQueue) add(state *group.State, check *group.Check) {
	h := q.host
	q.cancel(state.ID)
	if !h.heartbeater.begun() || h.node.Clock.Age(check.At) > 2*checkSilence {
		return // the replica is replaying its log or catching up, and the leader has stopped waiting
	}
	job := &hashJob{leader: check.Leader, report: wire.Checksum{Group: state.ID, Entry: state.Applied}}
	if state.Diverged || state.Frozen() || len(q.jobs) >= maxHashes {
		q.report(job, wire.Skipped)
		return
	}
	job.view, job.reportedAt, job.report.Secondhand = h.store.View(), h.node.Clock.Now(), state.Secondhand
	job.hasher = checksum.Of(state, job.view).Hasher()
	q.jobs = append(q.jobs, job)
	q.step()
}

// cancel gives up any checksum of a group, whose check is over.
func (q *hashQueue) cancel(id plan.GroupID) {
	for _, job := range q.jobs {
		job.cancelled = job.cancelled || job.report.Group == id
	}
}

func (q *hashQueue) report(job *hashJob, progress wire.Progress) {
	report := job.report
	report.Progress, job.reportedAt = progress, q.host.node.Clock.Now()
	q.host.node.Out.Send(job.leader, wire.Client, &report)
}

func (q *hashQueue) tick() {
	for _, job := range q.jobs {
		if !job.cancelled && q.host.node.Clock.Since(job.reportedAt) > reportEvery {
			q.report(job, wire.Hashing)
		}
	}
	q.step()
}

func (q *hashQueue) step() {
	h := q.host
	if q.working {
		return
	}
	q.jobs = slices.DeleteFunc(q.jobs, func(job *hashJob) bool {
		if job.cancelled {
			job.view.Close()
		}
		return job.cancelled
	})
	// A step may start up to a tick early, or the rate would be one step a tick at most.
	if len(q.jobs) == 0 || q.paidUntil.Sub(h.node.Clock.Now()) > TickInterval {
		return
	}
	job := q.jobs[0]
	var cost int
	var err error
	q.working = true
	h.background(func() { cost, err = job.hasher.Step(hashStep) }, func() {
		q.working = false
		if err != nil {
			h.fail(err)
			return
		}
		q.stepped(job, cost)
	})
}

func (q *hashQueue) stepped(job *hashJob, cost int) {
	h := q.host
	slowdown := 1 + (hashSlowdown-1)*h.controller.Meter().Busy()
	takes := time.Duration(float64(cost) / hashRate * slowdown * float64(time.Second))
	q.paidUntil = max(q.paidUntil, h.node.Clock.Now()).Add(takes)
	h.heartbeater.counts.Hashed += cost
	job.report.Bytes += int64(cost)
	if sum, done := job.hasher.Sum(); done {
		job.report.Sum, job.cancelled = sum, true
		q.report(job, wire.Hashed)
	}
	q.jobs = append(q.jobs[1:], job)
	q.step()
}
