package wan

import (
	"net"
	"os"
	"strconv"
	"sync"
	"time"
)

// This file holds what BenchmarkRelay compares the event loop with.

func envInt(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

// altSleep relays with two goroutines for each direction, and time.Sleep. It has no caps or cuts.
func altSleep(client, server net.Conn, out, back *path) bool {
	if envInt("WAN_SLEEP", 0) == 0 {
		return false
	}
	go sleepRelay(server, client, back)
	sleepRelay(client, server, out)
	return true
}

func sleepRelay(from, to net.Conn, p *path) {
	var mu sync.Mutex
	s := stream{path: p}
	dues := make(chan instant, 1<<12)
	go func() {
		defer close(dues)
		scratch := make([]byte, 64<<10)
		for {
			n, err := from.Read(scratch)
			if err != nil {
				return
			}
			mu.Lock()
			at := now()
			s.send(at, scratch[:n])
			mu.Unlock()
			dues <- at + p.delay
		}
	}()
	for due := range dues {
		time.Sleep(due - now())
		mu.Lock()
		if data, _ := s.arrived(now()); len(data) > 0 {
			n, _ := to.Write(data)
			s.delivered(n)
		}
		mu.Unlock()
	}
}
