package node

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

// DefaultRunDir is where a member keeps its restart token, unless --run-dir says otherwise.
const DefaultRunDir = "/dev/shm"

// keepToken gives the log its restart token, and reports whether this is a warm restart. A node that can have no token
// only waits longer at each boot, as it would after a power cut. A store of one node needs none.
func (m *localMember) keepToken(log *wal.Log) (warm bool, release func(), err error) {
	if m.self.Peer == "" {
		return false, func() {}, nil
	}
	name := fmt.Sprintf("shapeshift-%s-%d", clusterName(m.cluster.Load()), m.self.ID)
	token, err := datadir.OpenToken(cmp.Or(m.RunDir, DefaultRunDir), name)
	if err != nil {
		m.Logger.Warn("cannot keep a restart token, so a restart while another voter is down can stop this node's groups",
			"error", err, "hint", "give --run-dir a directory on a tmpfs that outlives the process")
		return false, func() {}, nil
	}
	warm, err = log.KeepToken(token)
	stop := make(chan struct{})
	var renewing sync.WaitGroup
	renewing.Go(func() { m.renewToken(token, stop) })
	return warm, func() {
		close(stop)
		renewing.Wait()
		_ = token.Close()
	}, err
}

func (p *process) renewToken(token *datadir.TokenFile, stop <-chan struct{}) {
	failing := false
	for range ticks(time.Second, stop) {
		err := token.Renew()
		if err != nil && !failing {
			p.Logger.Warn("the restart token is gone, so the next restart will count as a reboot", "error", err)
		}
		failing = err != nil
	}
}
