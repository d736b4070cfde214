package fastget

import (
	"bufio"
	"net"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
)

// Serve answers or declines a neighbour's gets, until the connection fails.
func (s *Service) Serve(from plan.NodeID, c net.Conn) {
	var (
		pass     permit.Pass
		answer   Answer
		replies  []byte
		number   uint64
		uncached []lateReply
	)
	for in := bufio.NewReaderSize(c, bufferBytes); ; {
		requests, err := receive(in, requestHeader)
		if err != nil {
			return
		}
		_, serving := s.begin(&pass)
		serving = serving && pass.Heeds(from)
		for len(requests) > 0 {
			var message []byte
			message, requests = cut(requests, requestHeader)
			number++
			r, h := parseRequest(message), reply{outcome: permit.NotServing, number: number}
			if serving {
				own, _ := pass.Find(borrow(r.key))
				h.outcome = read(&pass, own, borrow(r.key), r.at, &answer)
			}
			if s.mayFetch(h.outcome) {
				h.flags, uncached = fetching, append(uncached, lateReply{string(r.key), r.at, number})
			}
			if replies = h.append(replies, &answer); len(requests) > 0 && len(replies) < bufferBytes/2 {
				continue
			}
			if err := s.write(c, replies, uncached); err != nil {
				return
			}
			replies, uncached = replies[:0], uncached[:0]
		}
	}
}

// A lateReply is owed for a request whose key must be fetched.
type lateReply struct {
	key    string
	at     kv.Revision
	number uint64
}

// write sends some replies, and starts the fetches that they announce. Those end even if the neighbour has stopped reading.
func (s *Service) write(c net.Conn, replies []byte, uncached []lateReply) error {
	if len(uncached) > 0 {
		announced := make(chan struct{})
		defer close(announced)
		for _, r := range uncached {
			go func() {
				var answer Answer
				outcome := s.fetch(new(permit.Pass), r.key, r.at, &answer)
				<-announced
				_, _ = c.Write(reply{outcome, late, r.number}.append(nil, &answer)) // Serve finds any failure
			}()
		}
	}
	_, err := c.Write(replies)
	return err
}
