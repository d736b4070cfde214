package reserve

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

const (
	// askEvery is how often a request is repeated while it is wanted, to renew the grant or because
	// there was no answer.
	askEvery = 500 * time.Millisecond
	// refusalTime is how long a refusal stands. A node that is silent for as long is taken to have refused.
	refusalTime = 2 * time.Second
	// growth is by how much an amount may outgrow its grant, so that rising traffic is not always a step ahead.
	growth = 1.25
)

// A Status is how far an amount has come.
type Status uint8

// The statuses, best first.
const (
	Granted Status = iota
	Pending
	Refused
)

// A Ticket is what a leader knows of one group's request to one node. The zero value has asked nothing.
type Ticket struct {
	asked    clock.Instant // when the last request was sent
	silent   clock.Instant // when the first that is still unanswered was; zero if none is
	answered clock.Instant
	reply    Reply
}

// Status says whether the last answer covers an amount. A refusal holds only for amounts that would not
// have fitted either, so a group can try a plan that needs less.
func (t *Ticket) Status(now clock.Instant, amount Amount) Status {
	switch {
	case t.Refusing(now) && !amount.Fits(t.reply.Amount):
		return Refused
	case t.reply.Granted && now.Sub(t.answered) < holdTime && amount.Fits(t.reply.Amount.Times(growth)):
		return Granted
	}
	return Pending
}

// Refusing reports whether a refusal stands.
func (t *Ticket) Refusing(now clock.Instant) bool {
	return t.answered != 0 && !t.reply.Granted && now.Sub(t.answered) < refusalTime
}

// Ask reports whether a request for an amount should be sent now, and if so takes it as sent.
func (t *Ticket) Ask(now clock.Instant, amount Amount) bool {
	if now.Sub(t.asked) > refusalTime { // it had stopped asking, so the silence says little
		t.silent = 0
	}
	if t.silent != 0 && now.Sub(t.silent) >= refusalTime {
		t.Hear(now, Reply{})
	}
	status := t.Status(now, amount)
	awaited := t.silent != 0 || status == Granted
	if status == Refused || awaited && now.Sub(t.asked) < askEvery {
		return false
	}
	t.asked = now
	if t.silent == 0 {
		t.silent = now
	}
	return true
}

// Hear takes in an answer.
func (t *Ticket) Hear(now clock.Instant, r Reply) { t.reply, t.answered, t.silent = r, now, 0 }
