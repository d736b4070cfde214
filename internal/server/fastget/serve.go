package fastget

import (
	"bufio"
	"net"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
)

// Serve answers or declines a neighbour's gets, until the connection fails.
func (s *Service) Serve(from plan.NodeID, c net.Conn) {
	var (
		pass    permit.Pass
		answer  Answer
		replies []byte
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
			r, outcome := parseRequest(message), permit.NotServing
			if serving {
				own, _ := pass.Find(borrow(r.key))
				outcome = read(&pass, own, borrow(r.key), r.at, &answer)
			}
			if replies = appendReply(replies, outcome, &answer); len(requests) > 0 && len(replies) < bufferBytes/2 {
				continue
			}
			if _, err := c.Write(replies); err != nil {
				return
			}
			replies = replies[:0]
		}
	}
}
