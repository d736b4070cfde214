package transport

import (
	"context"
	"fmt"
	"net"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Duplex dials a peer of this site, whose Config.Duplex is given the other end, and runs use on the connection. It has a
// lane's handshake, but nothing is queued, framed or acknowledged, so a request and its reply take one write each. The
// connection is closed when use returns, the peer is removed or the transport closes.
func (t *Transport) Duplex(to plan.NodeID, use func(net.Conn)) error {
	p := t.peer(to)
	if p == nil {
		return fmt.Errorf("node %d is not a member", to)
	}
	c, err := p.links[wire.Client].dial(p.ctx, briefDial, true, nil)
	if err != nil {
		return err
	}
	defer c.abort()
	defer context.AfterFunc(p.ctx, c.abort)()
	c.resetOnClose() // which cannot be asked for once a poller has the socket
	socket.Clients.Run(c.quiet, func() { use(duplex{c}) })
	return nil
}

type duplex struct{ *conn }

// Close does not wait, as TLS would, to say goodbye to a peer that has stopped reading.
func (d duplex) Close() error {
	d.abort()
	return nil
}
