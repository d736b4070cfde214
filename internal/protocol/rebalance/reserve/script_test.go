package reserve_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
)

// TestScripts has groups' leaders ask one node for shares of its CPU, which are in percent. Its commands are:
//
//	start room=N         starts again, with a node whose measurements leave it so much
//	want group=G cpu=N   has a leader ask, if it should now, and prints the exchange; the request may be "lost"
//	advance by=D         lets time pass, and prints the node's room
func TestScripts(t *testing.T) {
	modeltest.RunScripts(t, func() modeltest.Script { return new(script).run })
}

type script struct {
	now      clock.Instant
	measured reserve.Amount
	book     reserve.Book
	tickets  [4]reserve.Ticket
}

func (s *script) run(c modeltest.Line, _ []modeltest.Line) string {
	switch c.Name {
	case "start":
		*s = script{now: clock.Instant(time.Hour), measured: reserve.Amount{CPU: c.Number("room")}}
		return ""
	case "want":
		group := plan.GroupID(c.Number("group"))
		return s.want(reserve.Request{Group: group, Amount: reserve.Amount{CPU: c.Number("cpu")}, Spare: c.Number("spare")}, c.Has("lost"))
	case "advance":
		s.now = s.now.Add(c.Duration("by"))
		return fmt.Sprintf("room: %.0f", s.book.Room(s.now, s.measured).CPU)
	}
	return "unknown command"
}

func (s *script) want(request reserve.Request, lost bool) string {
	var out strings.Builder
	ticket := &s.tickets[request.Group]
	if ticket.Ask(s.now, request.Amount) {
		out.WriteString("asks; ")
		if !lost {
			reply := s.book.Decide(s.now, []reserve.Request{sent(request)}, s.measured)[0]
			ticket.Hear(s.now, sent(reply))
		}
	}
	return out.String() + []string{"granted", "pending", "refused"}[ticket.Status(s.now, request.Amount)]
}

// sent returns a value as another node would decode it.
func sent[T any, P interface {
	*T
	codec.Value
}](value T) (received T) {
	if err := codec.Unmarshal(codec.Marshal(P(&value)), P(&received)); err != nil {
		panic(err)
	}
	return received
}
