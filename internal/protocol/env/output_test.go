package env_test

import (
	"errors"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestEveryRequestIsNoticedAndThenReset(t *testing.T) {
	for name, ask := range map[string]func(*env.Output){
		"message":       func(o *env.Output) { o.Send(2, wire.Control, &wire.Marker{}) },
		"room":          func(o *env.Output) { o.AwaitRoom(2, wire.Log) },
		"sync":          func(o *env.Output) { o.AwaitSync() },
		"watch":         func(o *env.Output) { o.Watch(2) },
		"eviction":      func(o *env.Output) { o.Evict(plan.Reader{Node: 2}) },
		"event":         func(o *env.Output) { o.Report(event.Event{}) },
		"release":       func(o *env.Output) { o.Released = 1 },
		"snapshot":      func(o *env.Output) { o.Snapshots = append(o.Snapshots, 2) },
		"leader change": func(o *env.Output) { o.LeaderChanged = true },
		"wake":          func(o *env.Output) { o.Wake = true },
	} {
		var o env.Output
		if ask(&o); o.Empty() {
			t.Errorf("%s: the output is empty", name)
		}
		if o.Reset(); !o.Empty() {
			t.Errorf("%s: it outlasts a reset", name)
		}
	}
}

func TestTicketsAndErrorsOutlastAReset(t *testing.T) {
	o := env.Output{Err: errors.New("the disk is damaged")}
	first := o.AwaitSync()
	o.Reset()
	if second := o.AwaitSync(); second <= first || o.Err == nil {
		t.Errorf("ticket %d follows %d, and the error is %v", second, first, o.Err)
	}
}

// lanes have room for 100 bytes each.
type lanes struct{ env.Lanes }

func (lanes) Room(plan.NodeID, wire.Lane) int { return 100 }

func TestEntriesThatAreStillInTheOutputCountAgainstTheirLane(t *testing.T) {
	var o env.Output
	if o.SendPaced(2, wire.Log, &wire.Chunk{}, 99); !o.HasRoom(lanes{}, 2, wire.Log) {
		t.Error("one byte of room is not enough for a message")
	}
	if o.SendPaced(2, wire.Log, &wire.Chunk{}, 1); o.HasRoom(lanes{}, 2, wire.Log) {
		t.Error("a full lane has room")
	}
	if !o.HasRoom(lanes{}, 3, wire.Log) || !o.HasRoom(lanes{}, 2, wire.Bulk) {
		t.Error("another lane has no room")
	}
}
