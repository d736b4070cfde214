package node

import (
	"context"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/watch"
)

// startWatches returns the hub of the node's watches. Once ctx ends so do their streams, and clients resume elsewhere.
func startWatches(ctx context.Context, running clientLoop, bytes int, screen watch.Screen) *watch.Hub {
	hub := watch.NewHub(bytes, func(ctx context.Context, use func(watch.Feeds)) error {
		return running.Do(ctx, func(h *host.Host, done func(error)) {
			use(h.Feeds())
			done(nil)
		})
	})
	hub.Screen = screen
	go hub.Run(ctx)
	return hub
}

func (s scrape) watches(hub *watch.Hub) {
	if hub == nil {
		return
	}
	stats := hub.Stats()
	s.add("watch_streams", "Clients' open Watch streams.", float64(stats.Streams), nil)
	s.add("watches", "Watches on those streams.", float64(stats.Watches), nil)
	s.add("watch_feeds", "Feeds of changes that those watches share.", float64(stats.Feeds), nil)
	s.add("watch_events_total", "Events sent to watches.", float64(stats.Events), nil)
}
