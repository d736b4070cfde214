package route_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route/routetest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// TestScripts adds these commands to those of package routetest:
//
//	start keys=(a,m-z) [whole] [yields] [window=N] [leader=N] [cancel-at-first]    starts a job that has 5 s
//	leave                                                                          its caller leaves
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		rig, leave := routetest.New(), func() {}
		rig.Describe = func(body wire.Body) string { return routetest.Names(body.Footprint().All) }
		rig.Settle = func() {
			for _, d := range rig.Router.TakeLearned() {
				rig.Printf("learned of group %c", d.Group)
			}
		}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			switch d.Cmd {
			case "start":
				var caller context.Context
				caller, leave = context.WithCancel(context.Background())
				start(t, d, rig, caller)
			case "leave":
				leave()
			default:
				return rig.Run(t, d, false)
			}
			return rig.Run(t, d, true)
		})
	})
}

func start(t *testing.T, d *datadriven.TestData, rig *routetest.Rig, caller route.Caller) {
	var names []string
	d.ScanArgs(t, "keys", &names)
	job := &route.Job{
		Keys: routetest.Keys(names...), Deadline: rig.Router.Clock.Now().Add(5 * time.Second), Caller: caller,
		Whole: d.HasArg("whole"), Yields: d.HasArg("yields"),
	}
	d.MaybeScanArgs(t, "window", &job.Window)
	var leader int
	if d.MaybeScanArgs(t, "leader", &leader) { // of the first key
		job.Leaders = []route.Leader{{Span: job.Keys[0], Node: plan.NodeID(leader)}}
	}
	cancels := d.HasArg("cancel-at-first")
	job.Body = func(span keys.Span) wire.Body { return &wire.Ping{Keys: job.Keys.Within(span)} }
	job.Each = func(span keys.Span, _ *wire.Reply) {
		if rig.Printf("served: %s", routetest.Names(job.Keys.Within(span))); cancels {
			job.Cancel()
		}
	}
	job.Done = func(err error) {
		if err == nil {
			rig.Printf("done")
		} else {
			rig.Printf("failed: %q; may take effect: %t", err, job.MayTakeEffect())
		}
	}
	rig.Router.Start(job)
}
