package overview

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// ShiftLength is the time that one Shift covers.
const ShiftLength = 3 * time.Second

const (
	maxSwitches = 8192
	maxShifts   = 64
	// measuredAfter is how long after its end a switch's record stops changing.
	measuredAfter = 4 * time.Second
)

// A switchLog is the latest switches of the whole cluster. Nodes repeat each until it has been measured.
type switchLog struct {
	byID    map[switchID]advice.Switch
	dropped time.Time // the end of the newest one to be dropped, which must not come back as news
	news    int       // how many have been heard of since the last frame
}

type switchID struct {
	group plan.GroupID
	began kv.Revision
}

func endOf(s advice.Switch) time.Time { return clock.Time(s.Began).Add(s.Took) }

func (l *switchLog) hear(switches []advice.Switch) {
	for _, s := range switches {
		id := switchID{s.Group, s.Began}
		if _, known := l.byID[id]; !known {
			if !endOf(s).After(l.dropped) {
				continue
			}
			l.news++
		}
		l.byID[id] = s
	}
}

// trim drops the oldest switches if there are too many, and returns the rest, oldest first.
func (l *switchLog) trim() []advice.Switch {
	all := slices.SortedFunc(maps.Values(l.byID), func(a, b advice.Switch) int {
		return cmp.Or(endOf(a).Compare(endOf(b)), cmp.Compare(a.Group, b.Group))
	})
	for ; len(all) > maxSwitches; all = all[1:] {
		delete(l.byID, switchID{all[0].Group, all[0].Began})
		l.dropped = endOf(all[0])
	}
	return all
}

// shiftsOf sums up switches that are in order of their ends, and were last heard of at asOf.
func shiftsOf(switches []advice.Switch, asOf time.Time) []Shift {
	shifts := []Shift{}
	for len(switches) > 0 {
		start := endOf(switches[0]).Truncate(ShiftLength)
		end := start.Add(ShiftLength)
		byProtocol := map[string][]advice.Switch{}
		for ; len(switches) > 0 && endOf(switches[0]).Before(end); switches = switches[1:] {
			protocol, _ := parsePlan(switches[0].To)
			byProtocol[protocol] = append(byProtocol[protocol], switches[0])
		}
		for _, protocol := range slices.Sorted(maps.Keys(byProtocol)) {
			shift := sumUp(byProtocol[protocol])
			shift.Time, shift.Protocol, shift.Final = start.UnixMilli(), protocol, asOf.Sub(end) > measuredAfter
			shifts = append(shifts, shift)
		}
	}
	return newest(shifts, maxShifts)
}

func sumUp(switches []advice.Switch) Shift {
	var predicted, measured change
	var delay time.Duration
	from, leaders := map[string]int{}, map[plan.Site]int{}
	span, best := switches[0].Span, switches[0]
	for _, s := range switches {
		protocol, _ := parsePlan(s.From)
		_, leader := parsePlan(s.To)
		from[protocol]++
		leaders[leader]++
		span.Start, span.End = min(span.Start, s.Span.Start), max(span.End, s.Span.End)
		delay = max(delay, s.Delay)
		predicted.add(s.PredictedBefore, s.PredictedAfter)
		measured.add(s.MeasuredBefore, s.MeasuredAfter)
		if s.PredictedBefore-s.PredictedAfter > best.PredictedBefore-best.PredictedAfter {
			best = s
		}
	}
	shift := Shift{
		Switches: len(switches), From: commonest(from), Leaders: commonest(leaders),
		Start: spell(span.Start), End: spell(span.End), Reason: best.Reason, Delay: millis(delay),
	}
	shift.PredictedBefore, shift.PredictedAfter = predicted.means()
	shift.MeasuredBefore, shift.MeasuredAfter = measured.means()
	return shift
}

// parsePlan reads a plan's description, such as subset@genoa+newark.
func parsePlan(text string) (protocol string, leader plan.Site) {
	protocol, sites, _ := strings.Cut(strings.TrimSuffix(text, model.PledgedSuffix), "@")
	first, _, _ := strings.Cut(sites, "+")
	return protocol, plan.Site(first)
}

// A change is the sums of latencies before and after switches, where both are known.
type change struct{ before, after, count float64 }

func (c *change) add(before, after float64) {
	if before > 0 && after > 0 {
		*c = change{c.before + before, c.after + after, c.count + 1}
	}
}

func (c *change) means() (before, after float64) {
	return round(c.before / c.count), round(c.after / c.count)
}

func commonest[K ~string](counts map[K]int) []K {
	return slices.SortedFunc(maps.Keys(counts), func(a, b K) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	})
}
