package event

import (
	"log/slog"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// At most maxLines events of one kind are logged in each period. When a node fails, thousands of groups
// hold elections at once, and writing a line for each would delay the event loop when it is busiest.
const maxLines, period = 20, 10 * time.Second

// Counts has the number of events of each kind since the node booted, by reason.
type Counts [numKinds][]Tally

// A Tally is the number of events of one kind that had one reason.
type Tally struct {
	Reason string
	Count  int
}

// Total returns the number of events of a kind, whatever their reasons.
func (c Counts) Total(kind Kind) (total int) {
	for _, tally := range c[kind] {
		total += tally.Count
	}
	return total
}

// Of returns the number of events of a kind that had some reason.
func (c Counts) Of(kind Kind, reason string) int {
	if i := slices.IndexFunc(c[kind], func(t Tally) bool { return t.Reason == reason }); i >= 0 {
		return c[kind][i].Count
	}
	return 0
}

// A Recorder counts and logs a node's events.
type Recorder struct {
	logger *slog.Logger
	counts Counts

	periodEnds clock.Instant
	inPeriod   [numKinds]int
}

// NewRecorder returns a recorder that has counted nothing.
func NewRecorder(logger *slog.Logger) *Recorder { return &Recorder{logger: logger} }

// Record counts an event, and logs it unless there have lately been too many of its kind.
// members supplies the name of its peer.
func (r *Recorder) Record(e Event, members *membership.View) {
	tallies := &r.counts[e.Kind]
	i := slices.IndexFunc(*tallies, func(t Tally) bool { return t.Reason == e.Reason })
	if i < 0 {
		i, *tallies = len(*tallies), append(*tallies, Tally{Reason: e.Reason})
	}
	(*tallies)[i].Count += max(e.Count, 1)

	if r.inPeriod[e.Kind]++; r.inPeriod[e.Kind] > maxLines {
		return
	}
	var args []any
	if e.Group != 0 {
		args = append(args, "group", e.Group)
	}
	if e.Peer != 0 {
		args = append(args, "peer", members.Names(plan.Nodes{e.Peer})[0])
	}
	if e.Reason != "" {
		args = append(args, "reason", e.Reason)
	}
	if e.Count != 0 {
		args = append(args, "count", e.Count)
	}
	r.log(e.Kind, append(args, e.Details...)...)
}

func (r *Recorder) log(kind Kind, args ...any) {
	switch kinds[kind].level {
	case slog.LevelDebug:
		r.logger.Debug(kind.String(), args...)
	case slog.LevelInfo:
		r.logger.Info(kind.String(), args...)
	case slog.LevelWarn:
		r.logger.Warn(kind.String(), args...)
	default:
		r.logger.Error(kind.String(), args...)
	}
}

// Tick ends the period when that is due, with one line for each kind of which some were not logged.
func (r *Recorder) Tick(now clock.Instant) {
	if now < r.periodEnds {
		return
	}
	for kind, seen := range r.inPeriod {
		if seen > maxLines {
			r.log(Kind(kind), "more_like_this", seen-maxLines)
		}
	}
	r.periodEnds, r.inPeriod = now.Add(period), [numKinds]int{}
}

// Counts returns a copy of the counts, which any goroutine may read.
func (r *Recorder) Counts() (counts Counts) {
	for kind, tallies := range r.counts {
		counts[kind] = slices.Clone(tallies)
	}
	return counts
}
