package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
)

// etcd's clients do not check the cluster ID. So a store that a recovery has founded must not answer where the old one's
// clients call. Names, proxies and balancers hide which hosts those are, so it goes by port: a node takes no client while
// it would listen on, or advertise, a client port of the old store. It holds replicas and votes meanwhile.

// A clientPort is the listener for clients. While it is shut, nothing is bound, and Accept waits.
type clientPort struct {
	*localMember
	notes *noteKeeper

	mu                sync.Mutex
	bound             net.Listener  // nil while it is shut
	address, announce string        // that it listens on, and that it advertises
	settled           chan struct{} // closed once it is open, or has been closed
	closed            bool
}

// openClientPort takes over the listener of --listen-client, once the node knows which store it is in.
func (l *incarnation) openClientPort(configured net.Listener) (*clientPort, error) {
	c := &clientPort{localMember: l.localMember, notes: l.notes, address: l.ListenClient, announce: l.self.Client, settled: make(chan struct{})}
	defer l.port.Store(c)
	if !l.origin().Refuses(c.numbers()...) {
		c.open(configured, c.address, c.announce)
		return c, nil
	}
	configured.Close()
	moved := l.identity.Load().ClientPort
	if moved == 0 || l.origin().Refuses(moved) {
		l.Logger.Warn("taking no clients", "because", c.errOldPort())
		return c, nil
	}
	return c, c.bind(moved, func() error { return nil })
}

// bind opens c on another port, if that can be bound and save then succeeds.
func (c *clientPort) bind(port uint16, save func() error) error {
	address := withPort(c.address, port)
	listener, err := c.listen("listen-client", &address)
	if err != nil {
		return registry.Refusal(err.Error())
	}
	if err := save(); err != nil {
		listener.Close()
		return err
	}
	c.open(listener, address, withPort(c.announce, port))
	c.Logger.Info("listening for clients on a new port", "client", address, "instead_of", c.ListenClient)
	return nil
}

// publish waits, while the node serves, until every member that answers lists its client address. If this node
// is then lost, a store that they found refuses that port too.
func (c *clientPort) publish(running *loop.Loop) {
	ctx, cancel := context.WithTimeout(context.Background(), taskTimeout)
	defer cancel()
	self := c.member()
	var peers sync.WaitGroup
	for _, address := range registry.Addresses(running.Membership(), self) {
		peers.Go(func() {
			for running.Status().Serving && sleep(ctx, taskInterval) {
				theirs := c.caller(aboutMembership).Inquire(ctx, c.clusterID(), []string{address}).Membership
				if theirs == nil {
					return
				}
				if listed, _ := theirs.Member(self.ID); listed.Client == self.Client {
					return
				}
			}
		})
	}
	peers.Wait()
}

// take opens a port and saves it. It stands in for an old one at every later start.
func (c *clientPort) take(port uint16) (admin.Listening, error) {
	origin := c.origin()
	c.mu.Lock()
	defer c.mu.Unlock()
	var err error
	switch {
	case c.closed:
		err = errStarting
	case origin.Unfinished():
		err = errUnfinished
	case port == 0 || origin.Refuses(port):
		err = registry.Refusal(fmt.Sprintf("give a --port that the old store did not use; it had %v", origin.OldPorts))
	case c.bound == nil:
		err = c.bind(port, func() error {
			return c.notes.updateIdentity(func(id *datadir.Identity) { id.ClientPort = port })
		})
	case c.address != withPort(c.address, port):
		err = registry.Refusal(fmt.Sprintf("%s already takes clients at %s; to change that, restart it with another "+
			"--listen-client", c.Name, c.address))
	}
	return admin.Listening{Name: c.Name, Client: c.announce}, err
}

// check returns why the node takes no clients in its new store, if it takes none. The port may be nil.
func (c *clientPort) check() error {
	switch {
	case c == nil:
	case c.origin().Unfinished():
		return errUnfinished
	case c.origin().Refuses(c.numbers()...):
		return c.errOldPort()
	}
	return nil
}

func (c *clientPort) errOldPort() error {
	return fmt.Errorf("this node is in a new store, and takes no clients on a port of the old one; run "+
		"`shapeshift listen --admin %s --port PORT`, or restart it with new ports in --listen-client and --advertise-client",
		cmp.Or(c.self.Admin, "ADDRESS"))
}

// member returns the node as the membership should have it.
func (c *clientPort) member() membership.Member {
	m := c.self
	_, m.Client = c.addresses()
	return m
}

func withPort(address string, port uint16) string {
	host, _, _ := net.SplitHostPort(address)
	return net.JoinHostPort(host, fmt.Sprint(port))
}

// open is called once at most, with c.mu held if c is shared.
func (c *clientPort) open(bound net.Listener, listen, announce string) {
	c.bound, c.address, c.announce = bound, listen, announce
	close(c.settled)
}

func (c *clientPort) addresses() (listen, announce string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.address, c.announce
}

func (c *clientPort) numbers() []uint16 { return membership.Ports(c.addresses()) }

// Accept implements net.Listener, as do Close and Addr.
func (c *clientPort) Accept() (net.Conn, error) {
	<-c.settled
	if c.bound == nil {
		return nil, net.ErrClosed
	}
	return c.bound.Accept()
}

func (c *clientPort) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer func() { c.closed = true }()
	if c.bound != nil {
		return c.bound.Close()
	}
	if !c.closed {
		close(c.settled)
	}
	return nil
}

func (c *clientPort) Addr() net.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bound == nil {
		return new(net.TCPAddr)
	}
	return c.bound.Addr()
}
