package overview

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

var (
	dawn = time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)
	pair = []membership.Member{{ID: 1, Site: "genoa"}, {ID: 2, Site: "newark"}}
)

func at(second int) time.Time { return dawn.Add(time.Duration(second) * time.Second) }

// group holds the keys from start to end, either of which may be "" for no bound.
func group(start, end string, epoch plan.Epoch, protocol plan.Protocol) Group {
	g := Group{Span: keys.Span{Start: keys.User(start), End: keys.User(end)}, Epoch: epoch, Protocol: protocol}
	if end == "" {
		g.Span.End = keys.Users.End
	}
	return g
}

func TestLatenciesOfSeveralNodesAddUp(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var meters [2]Meter
	var latencies []float64
	var sum float64
	r := newRecording("", dawn)
	for i, m := range pair {
		r.hear(at(0), &NodeReport{Node: m.ID})
		// The second node is a twentieth as busy and far slower, so the p99 is neither's own.
		for range []int{20000, 1000}[i] {
			ms := rng.ExpFloat64() * []float64{1, 100}[i]
			meters[i].Answered(1, time.Duration(ms*float64(time.Millisecond)))
			latencies, sum = append(latencies, ms), sum+ms
		}
		meters[i].Failed()
		r.hear(at(2), &NodeReport{Node: m.ID, At: 2 * time.Second, Latencies: meters[i].Read()})
	}
	r.advance(at(2), pair)

	slices.Sort(latencies)
	got := r.view(0).Frames[0].Latencies
	want := Latencies{Rate: 10500, Mean: sum / 21000, P99: latencies[len(latencies)*99/100], Failed: 1}
	near := func(a, b float64) bool { return math.Abs(a-b) < 0.03*b }
	if got.Rate != want.Rate || got.Failed != want.Failed || !near(got.Mean, want.Mean) || !near(got.P99, want.P99) {
		t.Errorf("got %+v, want %+v", got, want)
	}

	// A restart shows as no traffic, not as a counter that wrapped.
	r.hear(at(3), &NodeReport{Node: 1, At: 5 * time.Second})
	r.advance(at(3), pair)
	if got := r.view(0).Sites[0].Latencies; got != (Latencies{}) {
		t.Errorf("after a restart: %+v", got)
	}
}

func TestStripesFollowTheLeaders(t *testing.T) {
	left, right := group("", "m", 2, plan.Rowaa), group("m", "", 2, plan.Owner)
	r := newRecording("", dawn)
	for second, step := range []struct {
		name          string
		genoa, newark []Group
		want          string
	}{
		{"a deposed leader is outranked", []Group{group("", "", 1, plan.Rowaa)}, []Group{left, right},
			"[{ rowaa newark} {m owner newark}]"},
		{"a handover leaves no gap", nil, []Group{left}, "[{ rowaa newark} {m owner newark}]"},
		{"unless it lasts", nil, []Group{left}, "[{ rowaa newark} {m  }]"},
		{"neighbours alike are one stripe", []Group{left, group("m", "", 3, plan.Rowaa)}, nil, "[{ rowaa genoa}]"},
	} {
		r.hear(at(second), &NodeReport{Node: 1, Groups: step.genoa})
		r.hear(at(second), &NodeReport{Node: 2, Groups: step.newark})
		r.advance(at(second), pair)
		if got := fmt.Sprint(r.view(at(second - 1).UnixMilli()).Frames[0].Stripes); got != step.want {
			t.Errorf("%s: got %s, want %s", step.name, got, step.want)
		}
	}
}

func TestSwitchesAreCountedOnceAndSummedUp(t *testing.T) {
	r := newRecording("", dawn)
	var switches []advice.Switch
	for i, to := range []string{"owner@genoa", "owner@newark", "owner@newark", "subset@genoa+newark"} {
		switches = append(switches, advice.Switch{
			Group: plan.GroupID(i), Began: clock.FromTime(at(0)), Took: time.Second, From: "rowaa@genoa", To: to,
			Span: group(fmt.Sprint(i), fmt.Sprint(i+1), 0, 0).Span, MeasuredBefore: 100,
		})
	}
	r.hear(at(1), &NodeReport{Node: 1, Switches: slices.Clone(switches)})
	r.advance(at(2), pair)
	switches[0].MeasuredAfter = 40
	r.hear(at(9), &NodeReport{Node: 1, Switches: switches})
	r.advance(at(10), pair)

	view := r.view(0)
	if view.Frames[0].Switches != 4 || view.Frames[1].Switches != 0 || len(view.Shifts) != 2 {
		t.Fatalf("got %+v", view)
	}
	s := view.Shifts[0]
	got := fmt.Sprintln(s.Switches, s.From, s.Protocol, s.Leaders, s.Start, s.End, s.MeasuredAfter, s.Final)
	if want := "3 [rowaa] owner [newark genoa] 0 3 40 true\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// churn gives 10,000 groups new plans at random, and reports a thousand switches.
func churn(r *recording, rng *rand.Rand, now time.Time) {
	reports := []*NodeReport{{Node: 1}, {Node: 2}}
	for i := range 10_000 {
		start, end := fmt.Sprintf("ship/genoa/%09d", i), fmt.Sprintf("ship/genoa/%09d", i+1)
		g := group(start, end, 1, plan.Protocols[rng.IntN(len(plan.Protocols))])
		g.Latencies = wire.Latencies{Predicted: 10, Measured: 11, Rate: rng.ExpFloat64()}
		from := reports[rng.IntN(2)]
		from.Groups = append(from.Groups, g)
		if i%10 == 0 {
			from.Switches = append(from.Switches, advice.Switch{Group: plan.GroupID(i), Began: clock.FromTime(now)})
		}
	}
	for _, g := range reports {
		r.hear(now, g)
	}
}

func TestALargeClusterStaysSmall(t *testing.T) {
	r, rng := newRecording("", dawn), rand.New(rand.NewPCG(1, 2))
	for second := 1; second <= 12; second++ {
		churn(r, rng, at(second))
		r.advance(at(second), pair)
	}
	view, groups := r.view(at(11).UnixMilli()), 0
	for _, band := range view.Bands {
		groups += band.Groups
	}
	text, err := json.Marshal(view)
	if err != nil || len(text) > 64<<10 || len(view.Bands) > maxBands || groups != 10_000 {
		t.Errorf("%d groups in %d bands and %d bytes: %v", groups, len(view.Bands), len(text), err)
	}
	if view.Interval < 10 || len(r.switches.byID) > maxSwitches || view.Frames[0].Switches != 1000 {
		t.Errorf("every %v s, %d switches of which %d new", view.Interval, len(r.switches.byID), view.Frames[0].Switches)
	}
}

func BenchmarkFrameOf10000Groups(b *testing.B) {
	r := newRecording("", dawn)
	churn(r, rand.New(rand.NewPCG(1, 2)), at(1))
	for b.Loop() {
		r.advance(at(1), pair)
	}
	one, _ := json.Marshal(r.view(r.latest.Frames[len(r.latest.Frames)-1].Time - 1))
	b.ReportMetric(float64(len(one)), "B/poll")
}

func TestRecordsOnlyWhileWatched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		recorder := NewRecorder(t.Context(), Config{
			Members: func() []membership.Member { return pair },
			Ask: func(ctx context.Context, m membership.Member, _ time.Duration) (*NodeReport, error) {
				calls.Add(1)
				if m.Site == "newark" {
					<-ctx.Done()
					return nil, errors.New("cut off")
				}
				return &NodeReport{Node: m.ID, Serving: true}, nil
			},
		})
		callsIn := func(d time.Duration) int64 {
			before := calls.Load()
			time.Sleep(d)
			return calls.Load() - before
		}
		if n := callsIn(time.Minute); n > 0 {
			t.Fatalf("%d calls before anybody looked", n)
		}
		var view View
		for range 15 {
			view = recorder.View(0)
			time.Sleep(time.Minute)
		}
		if len(view.Frames) != maxFrames || view.Sites[0].Serving != 1 || view.Sites[1].Heard != 0 {
			t.Errorf("with one site silent: %d frames, and %+v", len(view.Frames), view.Sites)
		}
		time.Sleep(linger)
		if n := callsIn(time.Minute); n > 0 || len(recorder.View(0).Frames) > 0 {
			t.Errorf("%d calls, or an old recording, long after anybody looked", n)
		}
	})
}

// FuzzNodeReport checks that nothing a peer says can crash the node, or spoil the JSON.
func FuzzNodeReport(f *testing.F) {
	odd := Group{Span: keys.Span{Start: "z"}, Protocol: 99, Latencies: wire.Latencies{Rate: math.MaxFloat64, Measured: 9}}
	f.Add(codec.Marshal(&NodeReport{Node: 1, Groups: []Group{odd}}))
	f.Add(codec.Marshal(&NodeReport{
		Node: 1, Trips: []Trip{{"newark", time.Second}}, Groups: []Group{group("a", "b", 1, plan.Owner)},
		Switches: []advice.Switch{{Began: clock.FromTime(at(1)), To: "owner@genoa"}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var g NodeReport
		if codec.Unmarshal(data, &g) != nil {
			return
		}
		r := newRecording("", dawn)
		for second := range 2 {
			r.hear(at(second), &g)
			r.advance(at(second), pair)
		}
		if _, err := json.Marshal(r.view(0)); err != nil {
			t.Fatal(err)
		}
	})
}
