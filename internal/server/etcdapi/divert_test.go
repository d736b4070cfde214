package etcdapi

import (
	"log/slog"
	"net"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

// A lastMomentConn has its first bytes read just as the gateway stops.
type lastMomentConn struct {
	net.Conn
	gateway *Gateway
	closed  chan struct{}
}

func (c lastMomentConn) Read(p []byte) (int, error) {
	_ = c.gateway.diverted.Close()
	<-c.closed
	return copy(p, "PRI"), nil
}

func (c lastMomentConn) Close() error {
	select {
	case c.closed <- struct{}{}:
	default:
	}
	return nil
}

func TestAConnectionThatAStopIsClosingIsNotServed(t *testing.T) {
	t.Parallel()
	g := NewGateway(newBackend(), Options{Memory: memory.NewBudget(DefaultAnswerBytes)}, slog.New(slog.DiscardHandler))
	defer g.Close()
	if g.Divert(lastMomentConn{gateway: g, closed: make(chan struct{}, 1)}) != nil {
		t.Error("a connection that has been closed was passed on to be greeted")
	}
}
