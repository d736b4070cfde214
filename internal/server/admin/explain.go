package admin

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// A Switch is one change of a group's plan. Latencies are means, and zero if there was no traffic.
type Switch struct {
	Time            time.Time    `json:"time"` // when it was decided
	Group           plan.GroupID `json:"group"`
	Start           Key          `json:"start"`
	End             Key          `json:"end"`
	From            string       `json:"from"`
	To              string       `json:"to"`
	Reason          string       `json:"reason"`
	Took            float64      `json:"took_ms"`
	Delay           float64      `json:"delay_ms"` // how much longer than usual the unluckiest request waited
	PredictedBefore float64      `json:"predicted_before_ms"`
	PredictedAfter  float64      `json:"predicted_after_ms"`
	MeasuredBefore  float64      `json:"measured_before_ms"`
	MeasuredAfter   float64      `json:"measured_after_ms"` // from one to three seconds after it was done
	// PredictedAlike is the latencies predicted before the switch, averaged over the operations in MeasuredAfter.
	PredictedAlike float64 `json:"predicted_alike_ms"`
}

// An Explanation says why the group that holds a key has its plan.
type Explanation struct {
	Group      Group         `json:"group"`
	Plan       string        `json:"plan"`
	Decision   string        `json:"decision"`
	Sites      []SiteTraffic `json:"sites"`
	Options    []Option      `json:"options"` // the best plan under each protocol; none without traffic
	LastSwitch *Switch       `json:"last_switch,omitempty"`
}

// SiteTraffic is what one site's clients ask of a group, and their latency.
type SiteTraffic struct {
	Site           plan.Site `json:"site"`
	Reads          float64   `json:"reads_per_s"`
	Writes         float64   `json:"writes_per_s"`
	PredictedRead  float64   `json:"predicted_read_ms"`
	MeasuredRead   float64   `json:"measured_read_ms"`
	PredictedWrite float64   `json:"predicted_write_ms"`
	MeasuredWrite  float64   `json:"measured_write_ms"`
	Queue          float64   `json:"queue_ms"` // what load adds to the time for an entry to be synced there
}

// An Option is a plan that a group could have.
type Option struct {
	Plan      string  `json:"plan"`
	Predicted float64 `json:"predicted_ms"`
	Allowed   bool    `json:"allowed"` // by the policy
}

func describeSwitch(s advice.Switch) Switch {
	return Switch{
		Time: clock.Time(s.Began), Group: s.Group, Start: Bound(s.Span.Start), End: Bound(s.Span.End),
		From: s.From, To: s.To, Reason: s.Reason, Took: observe.Millis(s.Took), Delay: observe.Millis(s.Delay),
		PredictedBefore: s.PredictedBefore, PredictedAfter: s.PredictedAfter, PredictedAlike: s.PredictedAlike,
		MeasuredBefore: s.MeasuredBefore, MeasuredAfter: s.MeasuredAfter,
	}
}

func switches(ctx context.Context, l *loop.Loop) ([]Switch, error) {
	done, err := loop.Read(ctx, l, (*host.Host).Switches)
	described := make([]Switch, 0, len(done))
	for _, s := range done {
		if s.Group != plan.SystemGroup {
			described = append(described, describeSwitch(s))
		}
	}
	return described, err
}

func (s *server) explain(w http.ResponseWriter, r *http.Request) {
	s.serve(w, r, func(ctx context.Context, l *loop.Loop) (any, error) {
		key, err := Key(r.URL.Query().Get("key")).Bytes()
		if err != nil {
			return nil, err
		}
		return s.explainKey(ctx, l, keys.User(key))
	})
}

// explainKey asks the leader. If that is slow to answer it looks whether the group is down, and says why.
func (s *server) explainKey(ctx context.Context, l *loop.Loop, key string) (Explanation, error) {
	ask := func(ctx context.Context) (Explanation, error) {
		status, err := loop.Ask(ctx, l, func(h *host.Host, done func(wire.GroupStatus, error)) { h.Explain(key, done) })
		var explanation advice.Explanation
		if err == nil {
			err = codec.Unmarshal(status.Explanation, &explanation)
		}
		return describeExplanation(describe(status, l.Membership()), &explanation), err
	}
	soon, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if e, err := ask(soon); err == nil && e.Group.Waiting == nil {
		return e, nil
	}
	found, err := s.Census(l).Groups(ctx, keys.Point(key))
	if err != nil || !found[0].Down {
		return ask(ctx)
	}
	e := describeExplanation(describe(found[0].GroupStatus, l.Membership()), nil)
	e.Group.Down, e.Plan, e.Decision = true, e.Group.Protocol, "it is down: "+e.Group.Waiting.Message
	return e, nil
}

func describeExplanation(group Group, from *advice.Explanation) Explanation {
	e := Explanation{Group: group, Sites: []SiteTraffic{}, Options: []Option{}}
	if from == nil {
		return e
	}
	e.Plan, e.Decision = from.Plan, from.Decision
	for _, site := range from.Sites {
		e.Sites = append(e.Sites, SiteTraffic(site))
	}
	for _, option := range from.Options {
		e.Options = append(e.Options, Option(option))
	}
	if from.Last != nil {
		e.LastSwitch = new(describeSwitch(*from.Last))
	}
	return e
}

// PrintExplanation prints an explanation for people.
func PrintExplanation(w io.Writer, e Explanation) error {
	g := e.Group
	fmt.Fprintf(w, "Group %d holds [\"%s\", \"%s\") under %s, with voters in %s.\n",
		g.ID, g.Start, g.End, e.Plan, commas(g.Voters))
	if p := g.Pledges; p != nil {
		fmt.Fprintf(w, "Writes wait for its readers' pledges, and are stamped %d ms ahead.", p.Ahead)
		for _, site := range slices.Sorted(maps.Keys(p.Reaches)) {
			fmt.Fprintf(w, " The reach of %s is %d ms.", site, p.Reaches[site])
		}
		fmt.Fprintln(w)
	}
	if e.Decision != "" {
		fmt.Fprintf(w, "%s%s.\n", strings.ToUpper(e.Decision[:1]), e.Decision[1:])
	}
	if len(e.Options) > 0 {
		fmt.Fprintf(w, "The mean latency is predicted to be %.1f ms, and measured at %.1f ms.\n\n",
			g.Predicted, g.Measured)
		t := newTable(w, "SITE", "READS/S", "PREDICTED", "MEASURED", "WRITES/S", "PREDICTED", "MEASURED", "QUEUE")
		for _, s := range e.Sites {
			t.row(s.Site, fmt.Sprintf("%.1f", s.Reads), millis(s.PredictedRead), millis(s.MeasuredRead),
				fmt.Sprintf("%.1f", s.Writes), millis(s.PredictedWrite), millis(s.MeasuredWrite), millis(s.Queue))
		}
		t.row()
		t.row("BEST UNDER EACH PROTOCOL", "PREDICTED", "ALLOWED")
		for _, option := range e.Options {
			t.row(option.Plan, millis(option.Predicted), map[bool]string{true: "yes", false: "no"}[option.Allowed])
		}
		if err := t.Flush(); err != nil {
			return err
		}
	}
	if s := e.LastSwitch; s != nil && s.Took > 0 {
		fmt.Fprintf(w, "\nAt %s it switched from %s to %s in %.0f ms, because %s.\n",
			s.Time.Local().Format(time.TimeOnly), s.From, s.To, s.Took, s.Reason)
		if s.MeasuredAfter > 0 {
			fmt.Fprintf(w, "The latency was predicted to go from %.1f to %.1f ms, and went from %.1f to %.1f ms.\n",
				s.PredictedBefore, s.PredictedAfter, s.MeasuredBefore, s.MeasuredAfter)
		}
	}
	return nil
}
