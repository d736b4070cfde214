package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	keepLettersFor = 500 * time.Millisecond
)

// earlyMail is the messages for groups that this node does not have, kept briefly in case it is
// about to apply the split that makes them.
type earlyMail struct{ letters []letter }

type letter struct {
	from    plan.NodeID
	message wire.ToGroup
	at      clock.Instant
}

func (e *earlyMail) keep(l letter, most int) {
	if len(e.letters) < most {
		e.letters = append(e.letters, l)
	}
}

func (e *earlyMail) take(id plan.GroupID) (taken []letter) {
	e.letters = slices.DeleteFunc(e.letters, func(l letter) bool {
		if l.message.GroupID() == id {
			taken = append(taken, l)
		}
		return l.message.GroupID() == id
	})
	return taken
}

func (e *earlyMail) expire(now clock.Instant) {
	e.letters = slices.DeleteFunc(e.letters, func(l letter) bool { return now.Sub(l.at) > keepLettersFor })
}
