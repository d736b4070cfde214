package node

import (
	"context"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/machine"
	"github.com/shapeshift-kv/shapeshift/internal/server/threads"
)

// reportCoreWaits tells the host how long the node's threads wait for cores, while some node is pacing batch work by that.
// The loop cannot see it: a packet reaches its inbox only once a thread has had a core.
func reportCoreWaits(running *loop.Loop) {
	const interval, idleInterval = 100 * time.Millisecond, 500 * time.Millisecond
	var queue threads.RunQueue
	for pause := idleInterval; ; {
		select {
		case <-time.After(pause):
		case <-running.Stopped():
			return
		}
		wasIdle := pause == idleInterval
		if !running.Status().DelayWanted {
			pause = idleInterval
			continue
		}
		pause = interval
		if wait := queue.TakeMean(); !wasIdle {
			_ = running.Do(context.Background(), func(h *host.Host, done func(error)) { // it fails only if the loop has stopped
				h.WaitedForCores(wait)
				done(nil)
			})
		}
	}
}

// reportCoresTaken tells the host how busy its machine is, so that it does not take a shortage of cores for a full link.
func reportCoresTaken(running *loop.Loop) {
	var cores machine.Cores
	for tick := time.Tick(500 * time.Millisecond); ; {
		select {
		case <-tick:
		case <-running.Stopped():
			return
		}
		share := cores.Taken()
		_ = running.Do(context.Background(), func(h *host.Host, done func(error)) { // it fails only if the loop has stopped
			h.CoresTaken(share)
			done(nil)
		})
	}
}
