package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
)

// portsEvery is far less than a recovery takes, so cluster.json has the new addresses by the time that one returns.
const portsEvery = 250 * time.Millisecond

// tendPorts does the operator's part after a recovery that founds a new store, whoever ran it: each node that is in that
// store gets a new client port. The others keep theirs, which still lead to the old store.
func (l *Lab) tendPorts() {
	untold := map[*node]bool{} // their processes may have been started with the old port
	for ; ; time.Sleep(portsEvery) {
		nodes, err := l.find(All)
		if err != nil {
			return // the lab has stopped
		}
		for _, n := range nodes {
			if datadir.PeekOrigin(n.data).Refuses(membership.Ports(n.Client)...) { // only this goroutine changes n.Client
				if err := l.reseat(n); err != nil && !errors.Is(err, errClosed) {
					l.opts.Logger.Error("cannot give a node a new client port", "node", n.Name, "err", err)
				}
				untold[n] = true
			}
			if p, paused := l.processOf(n); untold[n] && p != nil && !paused {
				ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
				request := admin.ListenRequest{Port: membership.Ports(n.Client)[0]}
				untold[n] = admin.Client{Addr: n.Admin}.Post(ctx, "/api/listen", request) != nil
				cancel()
			}
		}
	}
}

// reseat gives a node a new client address. The old one stays reserved.
func (l *Lab) reseat(n *node) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return errClosed
	}
	address, err := l.ports.Take()
	if err != nil {
		return err
	}
	l.opts.Logger.Info("a node is in a new store", "node", n.Name, "client", address)
	n.Client, l.layout.Seats[slices.Index(l.nodes, n)].Client = address, address
	return errors.Join(l.layout.save(l.opts.Dir), l.publishLocked())
}
