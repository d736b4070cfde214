package node

import (
	"net"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
	"github.com/shapeshift-kv/shapeshift/internal/server/fastget"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

func (s *services) newGets(running clientLoop) *fastget.Service {
	return fastget.New(fastget.Config{
		Permits: running.Permits(), Clocks: loop.Clocks, Duplex: s.peers.Duplex, Answered: s.metrics.noteGets,
		Serving: running.mayAnswer,
	})
}

func (s *services) serveGets(from plan.NodeID, c net.Conn) {
	if s.loop.Load() != nil {
		s.gets.Serve(from, c)
	}
}

func (s scrape) gets(counts fastget.Counts) {
	for outcome, n := range counts {
		s.add("fast_gets_total", "Clients' gets that were answered without the event loop, or why they were not.",
			float64(n), prometheus.Labels{"outcome": permit.Outcome(outcome).String()})
	}
}
