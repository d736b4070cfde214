// Package demo shows the store at work: it starts five regions on this machine, plays Harbourline's
// day against them, and tells what the groups do about it.
//
// The nodes are ordinary ones in a lab, and the dashboard is their own. Only the controls that close
// a port or cut off a site are served from here, so that the server holds no fault injection.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/bench"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/report"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
	"github.com/shapeshift-kv/shapeshift/topologies"
	"github.com/shapeshift-kv/shapeshift/workloads"
)

// DefaultPort is the dashboard's, unless it is taken.
const DefaultPort = 2390

// Options says how to run the demo.
type Options struct {
	Scale        float64 // of Harbourline's rates and rows alike, so that each row is as busy as ever
	TimeScale    float64
	NodesPerSite int
	Days         int       // 0 goes on until the context ends
	Port         int       // of the dashboard, on loopback; if 0, DefaultPort or any other
	Program      string    // how the visitor can run this program again
	Out          io.Writer // receives the story
}

// ScaleFor returns a scale that leaves room for a browser even at night, when most operations are
// writes with five replicas. The latencies are then those of the network, and not of the scheduler.
func ScaleFor(cores int) float64 { return min(float64(cores+1)/400, 0.03) }

// Run returns once the days are over or ctx has ended, and leaves no process or file behind.
func Run(ctx context.Context, opts Options) (err error) {
	day, err := workload.ParseWith(workloads.Harbourline,
		workload.Scale{Rate: opts.Scale, Rows: opts.Scale, Time: opts.TimeScale},
		func(string) (*topology.Topology, error) { return topology.Parse(topologies.FiveRegions) })
	if err != nil {
		return err
	}
	listener, err := listen(opts.Port)
	if err != nil {
		return err
	}
	defer listener.Close()

	story := newStory(opts.Out, day)
	story.open(opts.NodesPerSite)
	lab, err := startLab(ctx, day, opts.NodesPerSite)
	if err == nil {
		err = play(ctx, opts, day, lab, listener, story)
		err = cmp.Or(err, stopLab(lab))
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func listen(port int) (net.Listener, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(cmp.Or(port, DefaultPort))))
	switch {
	case err == nil:
		return listener, nil
	case port == 0:
		return net.Listen("tcp", "127.0.0.1:0")
	default:
		return nil, fmt.Errorf("%w; choose another --port", err)
	}
}

func startLab(ctx context.Context, day *workload.Workload, nodesPerSite int) (*bench.Lab, error) {
	messages := new(tail)
	lab, err := bench.StartLab(ctx, day, bench.LabOptions{
		Flags: []string{"--nodes-per-site=" + strconv.Itoa(nodesPerSite), "--node-flag=--cache-mib=64"},
		Log:   messages,
	})
	if err != nil {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w:\n%s", err, messages.text))
	}
	return lab, nil
}

// stopLab kills the nodes: their data is about to be deleted, so a graceful stop would only be slower.
func stopLab(lab *bench.Lab) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	_, _ = cluster.Send(ctx, lab.Dir(), cluster.Command{Verb: "kill", Target: cluster.All}) // Close makes sure
	return lab.Close()
}

// A tail keeps the end of what is written to it.
type tail struct{ text []byte }

func (t *tail) Write(p []byte) (int, error) {
	const keep = 4 << 10
	t.text = append(t.text[max(len(t.text)-keep, 0):], p...)
	return len(p), nil
}

func play(ctx context.Context, opts Options, day *workload.Workload, lab *bench.Lab, listener net.Listener,
	story *story,
) error {
	stage := newStage(day, lab, story)
	config := bench.Config{
		Workload: day, Seed: 1, ProgressInterval: time.Second,
		OnProgress: func(p bench.Progress) { stage.advance(ctx, p) },
	}
	for _, n := range lab.Nodes {
		n.Admin = "" // the benchmark need not watch the nodes as well
		config.Nodes = append(config.Nodes, n)
	}
	defer bench.TuneRuntime(config)()
	clients, err := bench.New(ctx, config)
	if err != nil {
		return err
	}
	defer clients.Close()
	stage.force = clients.Force

	server := &http.Server{Handler: stage.handler(), ReadHeaderTimeout: 10 * time.Second}
	go server.Serve(listener) // until Close
	defer server.Close()
	story.printAddresses(listener.Addr().String(), opts.Program, lab.Nodes[0])
	if err := clients.Load(); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	for played := 0; ctx.Err() == nil && (opts.Days == 0 || played < opts.Days); played++ {
		stage.beginDay()
		var run *report.Run
		if run, err = clients.Play(ctx); err != nil {
			return err
		}
		stage.endDay(run)
		if run.Checks.WrongAnswers() > 0 {
			return run.Err()
		}
	}
	return nil
}
