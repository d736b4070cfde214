package overview

import (
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
)

const (
	maxFrames = 600

	// A larger cluster is asked less often, so that a recording costs about this much at any size.
	nodesPerSecond  = 50
	groupsPerSecond = 1000

	// grace is how much longer than an interval a node may go unheard before it counts as silent.
	grace = 1500 * time.Millisecond
)

// A recording turns the nodes' reports into frames. It does no I/O, and reads no clock.
type recording struct {
	sources     map[plan.NodeID]*source
	switches    switchLog
	leaderships []leadership // as used in the last frame
	interval    time.Duration
	// latest is replaced, never modified, as is everything that it points to.
	// Each of its frames has stripes, which it shares with the one before if they are equal.
	latest View
}

// A source is the last that was heard from a node.
type source struct {
	*NodeReport
	heard time.Time
	flow  flow // since its previous report
}

func newRecording(node string, now time.Time) *recording {
	return &recording{
		sources:  map[plan.NodeID]*source{},
		switches: switchLog{byID: map[switchID]advice.Switch{}, dropped: now},
		interval: time.Second,
		latest: View{
			Node: node, Recording: now.UnixMilli(), Interval: 1,
			Sites: []Site{}, Protocols: map[string]int{}, Bands: []Band{}, Shifts: []Shift{},
		},
	}
}

func (r *recording) hear(now time.Time, g *NodeReport) {
	s := &source{NodeReport: g, heard: now}
	if before := r.sources[g.Node]; before != nil {
		s.flow = g.Latencies.since(&before.Latencies, g.At-before.At)
	}
	r.sources[g.Node] = s
	r.switches.hear(g.Switches)
}

// advance adds a frame. The members must be in order of site.
func (r *recording) advance(now time.Time, members []membership.Member) {
	maps.DeleteFunc(r.sources, func(_ plan.NodeID, s *source) bool { return now.Sub(s.heard) > r.interval+grace })
	view := r.latest
	view.Sites, view.Protocols, view.Waiting, view.Missing = nil, map[string]int{}, 0, 0
	var all, local flow
	var leaderships []leadership
	for i, m := range members {
		if i == 0 || m.Site != members[i-1].Site {
			view.Sites = append(view.Sites, Site{Name: m.Site, Leads: map[string]int{}, RTT: map[plan.Site]float64{}})
			local = flow{}
		}
		site := &view.Sites[len(view.Sites)-1]
		site.Nodes++
		if s := r.sources[m.ID]; s != nil {
			all.add(&s.flow)
			local.add(&s.flow)
			site.Latencies = local.latencies()
			site.include(s.NodeReport)
			view.Waiting += s.Waiting
			view.Missing += s.Missing
			for _, g := range s.Groups {
				leaderships = append(leaderships, leadership{g, m.Site})
			}
		}
	}
	leaderships = settle(leaderships)
	covering := cover(leaderships, r.leaderships)
	countLeaders(&view, covering)
	view.Bands = bandsOf(covering)
	view.Shifts = shiftsOf(r.switches.trim(), now.Add(-r.interval))
	view.Frames = extend(view.Frames, Frame{
		Time: now.UnixMilli(), Latencies: all.latencies(), Switches: r.switches.news, Stripes: stripesOf(view.Bands),
	})
	seconds := 1 + max(len(members)/nodesPerSecond, len(leaderships)/groupsPerSecond)
	r.interval, view.Interval = time.Duration(seconds)*time.Second, float64(seconds)
	r.leaderships, r.switches.news, r.latest = leaderships, 0, view
}

func (s *Site) include(g *NodeReport) {
	s.Heard++
	if g.Serving {
		s.Serving++
	}
	for _, trip := range g.Trips {
		if known, ok := s.RTT[trip.To]; !ok || millis(trip.RTT) < known {
			s.RTT[trip.To] = millis(trip.RTT)
		}
	}
}

func countLeaders(view *View, leaderships []leadership) {
	for _, c := range leaderships {
		if i := slices.IndexFunc(view.Sites, func(s Site) bool { return s.Name == c.leader }); i >= 0 {
			view.Sites[i].Leads[c.Protocol.String()]++
			view.Protocols[c.Protocol.String()]++
		}
	}
}

func extend(frames []Frame, next Frame) []Frame {
	if len(frames) > 0 {
		last := frames[len(frames)-1]
		next.Time = max(next.Time, last.Time+1) // even if the wall clock steps back
		if slices.Equal(last.Stripes, next.Stripes) {
			next.Stripes = last.Stripes
		}
	}
	return newest(append(frames, next), maxFrames)
}

// view returns the present, and the frames later than after.
func (r *recording) view(after int64) View {
	view := r.latest
	view.Frames = []Frame{}
	var stripes []Stripe
	for _, f := range r.latest.Frames {
		if f.Time <= after {
			continue
		}
		if slices.Equal(f.Stripes, stripes) {
			f.Stripes = nil
		} else {
			stripes = f.Stripes
		}
		view.Frames = append(view.Frames, f)
	}
	return view
}
