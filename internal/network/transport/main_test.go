package transport

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
)

func TestMain(m *testing.M) {
	socket.StartPollers()
	m.Run()
}
