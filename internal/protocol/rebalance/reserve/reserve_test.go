package reserve

import (
	"math"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

func at(ms int) clock.Instant { return clock.Instant(1).Add(time.Duration(ms) * time.Millisecond) }

func TestGrantsAreCountedUntilMeasurementsCouldShowThem(t *testing.T) {
	var book Book
	measured := Amount{CPU: 0.5, In: math.Inf(1), Out: 1000}
	for i, step := range []struct {
		ms      int
		group   plan.GroupID
		amount  Amount
		taken   bool
		granted bool
	}{
		{0, 1, Amount{CPU: 0.3, In: 1e9}, false, true},
		{0, 2, Amount{CPU: 0.3}, false, false},
		{0, 1, Amount{CPU: 0.4}, false, true}, // in place of its first
		{0, 3, Amount{Out: 800}, false, true},
		{0, 4, Amount{Out: 800}, false, false},
		{0, 4, Amount{Out: 800}, true, true},   // what is on its way is counted, room or not
		{0, 5, Amount{CPU: 0.05}, false, true}, // it needs nothing of the link that is overdrawn
		{1400, 2, Amount{CPU: 0.25}, false, false},
		{2300, 2, Amount{CPU: 0.25}, false, true}, // over half has faded
		{6000, 6, Amount{CPU: 0.5, Out: 1000}, false, true},
	} {
		reply := book.Decide(at(step.ms), []Request{{step.group, step.amount, step.taken, 0}}, measured)[0]
		if reply.Granted != step.granted {
			t.Errorf("step %d: %+v", i, reply)
		}
	}
}

func TestRequestsInOneMessageShareTheRoom(t *testing.T) {
	var book Book
	amount := Amount{CPU: 0.2}
	requests := []Request{{1, amount, false, 0}, {1, amount, true, 0}, {4, amount, false, 0.15}, {2, amount, false, 0}, {3, amount, false, 0}}
	replies := book.Decide(at(0), requests, Amount{CPU: 0.5})
	if !replies[1].Granted || replies[2].Granted || !replies[3].Granted || replies[4].Granted {
		t.Errorf("%+v", replies)
	}
}

func TestABookIsBounded(t *testing.T) {
	book := Book{grants: make([]grant, maxGrants)}
	if book.Decide(at(0), []Request{{Group: 1, Taken: true}}, Amount{})[0].Granted || len(book.grants) > maxGrants {
		t.Errorf("it holds %d grants", len(book.grants))
	}
}

func TestAGrantIsRenewedAndCoversALittleGrowth(t *testing.T) {
	var ticket Ticket
	amount := Amount{CPU: 0.1}
	if !ticket.Ask(at(0), amount) || ticket.Ask(at(200), amount) || ticket.Status(at(200), amount) != Pending {
		t.Fatal("it should ask once, and wait")
	}
	ticket.Hear(at(250), Reply{Granted: true, Amount: amount})
	if ticket.Status(at(300), amount.Times(1.2)) != Granted || ticket.Status(at(300), amount.Times(2)) != Pending {
		t.Error("the grant should cover a fifth more, but not twice as much")
	}
	if ticket.Ask(at(400), amount) || !ticket.Ask(at(600), amount) {
		t.Error("it should be renewed twice a second")
	}
	if ticket.Status(at(2000), amount) != Pending {
		t.Error("the grant should have lapsed")
	}
}

func TestARefusalLeavesSmallerClaimsOpenAndEnds(t *testing.T) {
	var ticket Ticket
	large, small := Amount{CPU: 0.3}, Amount{CPU: 0.1}
	ticket.Ask(at(0), large)
	ticket.Hear(at(100), Reply{Amount: Amount{CPU: 0.2}})
	if ticket.Status(at(200), large) != Refused || ticket.Ask(at(200), large) || !ticket.Ask(at(200), small) {
		t.Error("only the small claim should be asked for")
	}
	if ticket.Status(at(2200), large) != Pending {
		t.Error("the refusal should have ended")
	}
}

func TestSilenceIsARefusal(t *testing.T) {
	var ticket Ticket
	amount, asked := Amount{In: 1}, 0
	for ms := 0; ms <= 2000; ms += 100 {
		if ticket.Ask(at(ms), amount) {
			asked++
		}
	}
	if status := ticket.Status(at(2000), amount); status != Refused || asked != 4 {
		t.Errorf("status %d after %d requests", status, asked)
	}
}

func TestLoadThatIsOnItsWayIsCountedThoughItDoesNotFit(t *testing.T) {
	var book Book
	book.Decide(at(0), []Request{{Group: 1, Amount: Amount{CPU: 0.5}, Taken: true}}, Amount{})
	if room := book.Room(at(0), Amount{}); room.CPU != -0.5 {
		t.Errorf("the room is %+v", room)
	}
}
