package sim

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
)

// A tuning is the bounds and timeouts that a cluster's nodes run with. A seed's cluster is too small to
// reach production's, so most seeds shrink some of them for as long as the faults last. Those that judge
// the two-second bound do not, and every seed must recover with production's.
type tuning struct {
	knobs    knobs.Knobs
	refusing float64 // the share of iterations in which a node has no room for new requests
	surges   int     // faults that make that a half for now
	batches  bool    // half of the clients' operations are batch work
	// dice are apart from the world's, so that a new knob changes no seed's scenario.
	dice *world
}

// shrink draws a seed's own values. Each seed leaves most alone, or it would get no work done.
func (t *tuning) shrink(seed uint64) {
	const ms = time.Millisecond
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1))}
	k, share := &t.knobs, pick(w, 0, 0.15, 0.3, 0.6)
	count := func(share float64, knob *int, among ...int) {
		if w.chance(share) {
			*knob = pick(w, among...)
		}
	}
	wait := func(knob *time.Duration, least time.Duration) {
		if w.chance(share) {
			*knob = w.between(least, w.between(least, *knob))
		}
	}

	// These refuse work, and so hide what the others would show.
	count(share/3, &k.MaxOpen, 2, 8)
	count(share/3, &k.MaxAdmissionQueue, 1, 2)
	count(share/3, &k.MaxRequests, 2, 8)
	count(share/3, &k.MaxTailEntries, 1, 4)
	count(share, &k.ShedBehind, 1, 2)
	wait(&k.ShedAfter, 20*ms)
	if t.dice = w; w.chance(2 * share) {
		t.refusing = pick(w, 0.02, 0.1, 0.3)
	}

	count(2*share, &k.Window, 2, 2, 3)
	wait(&k.ResendAfter, 30*ms)
	wait(&k.RestartAfter, 60*ms)
	wait(&k.RequestLifetime, 300*ms)
	count(share, &k.MaxHops, 1, 2)
	count(share, &k.MaxDescriptors, 1, 2)

	wait(&k.Timeout, time.Second)
	count(share/3, &k.MaxWidth, 3, 6)
	count(3*share, &k.PrepareWindow, 2, 2, 3)
	wait(&k.AbandonedAfter, 20*ms)
	wait(&k.NeglectedAfter, 50*ms)
	wait(&k.WoundAfter, 0)
	wait(&k.LostAfter, 10*ms)
	count(share, &k.MaxRecoveries, 1, 2)
	count(share, &k.MaxEarlyResolutions, 0, 1)
	wait(&k.OrphansEvery, 50*ms)

	count(share, &k.MaxRecent, 1, 2)
	wait(&k.ClosingInterval, 5*ms)

	count(share, &k.ApplyBudget, 1, 2, 8)
	count(share, &k.MaxAppendBytes, 1, 1<<10)
	count(share, &k.MaxInflightAppends, 4, 16)
	count(share, &k.MaxEarlyMessages, 0, 2)
	count(share, &k.ChunkBytes, 256, 4<<10)
	count(share, &k.MaxSnapshots, 2)

	count(share, &k.CheckSteps, 0, 20)
	count(share, &k.ShortReadSteps, 0, 20)

	count(share/3, &k.Headroom, 2, 3)
	count(2*share, &k.Headroom, 1, 8)

	if w.chance(2 * share) {
		k.AssumeThin = w.Uint64()
	}
	if k.AssumeThin&(1<<63|1<<62) != 0 { // bits of no node, so that no other draw changes
		k.MinOmittedHistory = 0
	}
	if seed%4 == 3 { // likewise
		k.MaxListings = 0
	}
	if t.batches = seed%5 == 2; t.batches { // likewise
		k.LeastBatchRate = 0.5
	}
}

// restore brings back production's values.
func (t *tuning) restore() { t.knobs, t.refusing, t.batches = knobs.Default(), 0, false }

// forIteration returns the knobs for one iteration of a node. A refusal is injected by leaving no room
// in the node's admission queue, so that it comes from the code that would give it in production.
func (t *tuning) forIteration(w *world) knobs.Knobs {
	k := t.knobs
	if t.refusing > 0 && t.dice.chance(t.refusing) || t.surges > 0 && w.chance(0.5) {
		k.MaxAdmissionQueue = 0
	}
	return k
}

// String lists what differs from production.
func (t *tuning) String() string {
	differences := []string{fmt.Sprint("refusing ", t.refusing)}
	drawn, usual := reflect.ValueOf(t.knobs), reflect.ValueOf(knobs.Default())
	for i := range drawn.NumField() {
		if !drawn.Field(i).Equal(usual.Field(i)) {
			differences = append(differences, fmt.Sprint(drawn.Type().Field(i).Name, " ", drawn.Field(i)))
		}
	}
	return strings.Join(differences, ", ")
}
