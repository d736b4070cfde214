package observe

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const window = 200 * time.Millisecond

var everything = keys.Span{Start: "", End: "z"}

// report returns a window with reads of keys under "r", and a tenth as many writes under "w".
func report(t *testing.T, reads int, random *rand.Rand) Report {
	tally := NewTally(1)
	for i := range reads + reads/10 {
		op, prefix := Op{Groups: 1}, "r"
		if i >= reads {
			op.Write, prefix = true, "w"
		}
		tally.Arrive(op)
		if sample := tally.Finish(op, time.Millisecond, random); sample != nil {
			sample.Describe(fmt.Sprint(prefix, i), 100)
		}
	}
	sent, due := tally.Close(clock.Instant(1).Add(window))
	if _, again := tally.Close(clock.Instant(1).Add(time.Hour)); !due || again {
		t.Fatalf("a full tally is due: %v; an empty one: %v", due, again)
	}
	var received Report
	if err := codec.Unmarshal(codec.Marshal(&sent), &received); err != nil {
		t.Fatal(err)
	}
	return received
}

func TestRatesAreExactAndSurviveASplit(t *testing.T) {
	random, world := rand.New(rand.NewPCG(1, 1)), model.NewWorld([]plan.Site{"a", "b"})
	var traffic Traffic
	now := clock.Instant(1)
	for range 50 {
		traffic.Add(now, "a", report(t, 1000, random), everything)
		traffic.Add(now.Add(window/3), "b", report(t, 100, random), everything)
		now = now.Add(window)
		traffic.Step(now, world)
	}
	expect := func(traffic Traffic, site int, want model.Mix) {
		t.Helper()
		got := traffic.Recent(world)[site].Arrived
		if math.Abs(got.Reads-want.Reads) > 1 || math.Abs(got.Writes-want.Writes) > 1 {
			t.Errorf("site %d has %+v, want %+v", site, got, want)
		}
	}
	expect(traffic, 0, model.Mix{Reads: 5000, Writes: 500})
	expect(traffic, 1, model.Mix{Reads: 500, Writes: 50})

	left, right := traffic.Within(keys.Span{End: "s"}), traffic.Within(keys.Span{Start: "s", End: "z"})
	expect(left, 0, model.Mix{Reads: 5000})
	expect(right, 0, model.Mix{Writes: 500})
	left.Absorb(now, right)
	expect(left, 0, model.Mix{Reads: 5000, Writes: 500})

	traffic.Step(now.Add(time.Minute), world)
	if !traffic.Idle() || traffic.Samples != nil {
		t.Error("an idle group keeps its samples")
	}
}

func TestContentionIsTheWritesToTheKeysThatAreRead(t *testing.T) {
	contention := Contention([]Sample{
		{Key: "hot", Weight: 30}, {Key: "cold", Weight: 70},
		{Key: "hot", Write: true, Weight: 2}, {Key: "unread", Write: true, Weight: 8},
	})
	if contention != (model.Contention{Reads: 0.3, Writes: 0.2}) {
		t.Errorf("the contention is %+v", contention)
	}
}

func TestARampIsCarriedOnAndAStepIsNot(t *testing.T) {
	world := model.NewWorld([]plan.Site{"a"})
	// excess returns the most by which the writes are ever expected to rise in the next second.
	excess := func(writes func(second float64) float64) (most float64) {
		var traffic Traffic
		for now := clock.Instant(1); now < clock.Instant(8*time.Second); now = now.Add(window) {
			arrived := model.Mix{Reads: 1000, Writes: writes(time.Duration(now).Seconds())}
			counts := Counts{}.Plus(window.Seconds(), Counts{Arrived: arrived})
			traffic.Step(now, world)
			traffic.Add(now, "a", Report{Window: window, Counts: counts}, everything)
			present := Arrivals(traffic.Recent(world))
			most = max(most, traffic.Ahead(time.Second, present, 1)[0].Writes-present[0].Writes)
		}
		return most
	}
	if got := excess(func(second float64) float64 { return 200 * second }); math.Abs(got-200) > 20 {
		t.Errorf("a rise of 200 a second is carried on as %.0f", got)
	}
	if got := excess(func(second float64) float64 { return 1000 * math.Floor(second/4.1) }); got > 100 {
		t.Errorf("a step of 1000 is carried on as %.0f", got)
	}
}

// Forty requests show a change as plainly when each counts for an eighth as when each is whole.
func TestAChangeShowsInPartsOfRequests(t *testing.T) {
	random, world := rand.New(rand.NewPCG(1, 1)), model.NewWorld([]plan.Site{"a", "b"})
	var traffic Traffic
	now := clock.Instant(1)
	step := func(site plan.Site) {
		tally := NewTally(now)
		for range 40 {
			tally.Arrive(Op{Groups: 8, Partner: "p"})
		}
		sent, _ := tally.Close(now.Add(window))
		traffic.Add(now, site, sent, everything)
		traffic.Offer(sent, random)
		now = now.Add(window)
		traffic.Step(now, world)
	}
	for range 50 {
		step("a")
	}
	if partner := traffic.TakePartner(); traffic.Changed() || partner != "p" {
		t.Errorf("steady traffic has changed: %v; its partner is %q", traffic.Changed(), partner)
	}
	if step("b"); !traffic.Changed() {
		t.Error("the traffic moved to another site unnoticed")
	}
}
