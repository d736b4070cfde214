package control

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

// retime returns the timing for a choice: the best if the group is switching to it, and otherwise the present one,
// until another has earned its place.
func (p *planner) retime(s *situation, c model.Choice, w window) model.Timing {
	switch {
	case !c.Pledged:
		return model.Timing{}
	case c != s.choice:
		p.tuner = decide.Tuner{}
		return s.model.Timing(c)
	case w.arrived.Sum() > 0 && s.ledFromHome():
		counts, elapsed := p.latest(w)
		if better, won := p.tuner.Record(s.model, c, s.timing, counts, elapsed); won {
			return better
		}
	}
	return s.timing
}

// timed returns a layout with a timing for its nodes, if its choice is pledged.
func timed(view *monitor.View, l plan.Layout, c model.Choice, t model.Timing) plan.Layout {
	if !c.Pledged {
		return l
	}
	duration := func(millis float64) time.Duration { return time.Duration(millis * float64(time.Millisecond)) }
	l.Timing = plan.Timing{Pledged: true, Ahead: duration(t.Ahead)}
	for _, node := range l.Readers {
		if site := view.Places.Site(node); site >= 0 && t.Reaches[site] > 0 {
			l.Timing.Reaches = append(l.Timing.Reaches, plan.Reach{Node: node, By: duration(t.Reaches[site])})
		}
	}
	return l
}

// timingOf is the inverse of timed.
func timingOf(view *monitor.View, l plan.Layout) (t model.Timing) {
	if !l.Timing.Pledged {
		return t
	}
	t = model.Timing{Ahead: observe.Millis(l.Timing.Ahead), Reaches: make([]float64, len(view.World.Names))}
	for _, reach := range l.Timing.Reaches {
		if site := view.Places.Site(reach.Node); site >= 0 {
			t.Reaches[site] = observe.Millis(reach.By)
		}
	}
	return t
}
