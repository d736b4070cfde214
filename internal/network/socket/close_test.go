package socket

import (
	"io"
	"log/slog"
	"net"
	"testing"
	"time"
)

func TestAFirstRequestThatIsOnItsWayOutlivesTheListener(t *testing.T) {
	t.Parallel()
	raw, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := LimitIdle(raw, 8, slog.New(slog.DiscardHandler))
	connect := func() (client, server net.Conn) {
		client, err := net.Dial("tcp", raw.Addr().String())
		if err == nil {
			server, err = listener.Accept()
		}
		if err != nil {
			t.Fatal(err)
		}
		client.SetDeadline(time.Now().Add(time.Minute))
		t.Cleanup(func() { client.Close(); server.Close() })
		return client, server
	}
	client, server := connect()
	silent, _ := connect()
	listener.Close()
	Trust(server.LocalAddr())
	if _, err := silent.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("a silent stranger is not closed: %v", err)
	}
	server.Write([]byte("!"))
	if _, err := client.Read(make([]byte, 1)); err != nil {
		t.Errorf("the request gets no answer: %v", err)
	}
}
