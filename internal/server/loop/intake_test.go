package loop

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestHeartbeatsAreTakenDuringALongRoundOfPacketsAndTheRoundEnds(t *testing.T) {
	var inboxes [wire.Lanes]chan delivery
	for lane := range inboxes {
		inboxes[lane] = make(chan delivery, 16)
	}
	arrive := func(from plan.NodeID, lane wire.Lane, messages int) {
		inboxes[lane] <- delivery{from, &wire.Packet{Messages: make([]wire.Message, messages)}}
	}
	var in intake
	iterate := func(done bool, want ...plan.NodeID) {
		t.Helper()
		var got []plan.NodeID
		in.collect(&inboxes)
		in.take(&inboxes, func(from plan.NodeID, _ *wire.Packet) { got = append(got, from) })
		if !slices.Equal(got, want) || in.done() != done {
			t.Fatalf("took packets %v, and done is %v; want %v and %v", got, in.done(), want, done)
		}
	}
	iterate(true)
	arrive(1, wire.Log, 1)
	arrive(2, wire.Log, messagesPerIteration)
	arrive(3, wire.Log, 5*messagesPerIteration)
	arrive(4, wire.Log, 1)
	arrive(5, wire.Client, 1)
	iterate(false, 5, 1, 2)
	arrive(6, wire.Control, messagesPerIteration)
	arrive(7, wire.Control, 1)
	arrive(8, wire.Log, 1)
	iterate(false, 6, 7, 3)
	iterate(true, 4)
	iterate(true, 8)
}
