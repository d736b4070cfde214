package decide

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

// Code implements codec.Value, for what the next leader must remember: the swings, and the last switch.
func (l *Ledger) Code(c *codec.Coder) {
	codec.Struct(c, 1, (*codedChoice)(&l.current))
	codec.Struct(c, 2, (*codedChoice)(&l.previous))
	observe.CodeFlows(c, 3, &l.chosenFor)
	observe.CodeFlows(c, 4, &l.Hysteresis.Between[0])
	observe.CodeFlows(c, 5, &l.Hysteresis.Between[1])
	e := &l.excursion
	codec.Float(c, 6, &l.Hysteresis.Size)
	codec.Float(c, 7, &l.Hysteresis.Length)
	codec.Float(c, 8, &l.Hysteresis.Left)
	codec.Float(c, 9, &e.credit)
	codec.Float(c, 10, &e.highest)
	codec.Float(c, 11, &e.latency)
	codec.Float(c, 12, &e.count)
	codec.Float(c, 13, &e.age)
	codec.Float(c, 14, &e.peak.size)
	codec.Float(c, 15, &e.peak.length)
	codec.Float(c, 16, &e.peak.share)
	codec.Float(c, 17, &l.Hysteresis.Regrets)
}

// Code implements codec.Value.
func (p *Partner) Code(c *codec.Coder) {
	codec.Uint(c, 1, &p.Group)
	codec.Struct(c, 2, (*codedChoice)(&p.Plan))
	codec.Struct(c, 3, (*codedChoice)(&p.Preferred))
}

type codedChoice model.Choice

func (choice *codedChoice) Code(c *codec.Coder) {
	codec.Uint(c, 1, &choice.Protocol)
	codec.Int(c, 2, &choice.Leader)
	codec.Uint(c, 3, &choice.Readers)
	codec.Bool(c, 215, &choice.Pledged)
	c.Require(choice.Leader >= 0)
}

// Memory returns what Code would keep of the ledger.
func (l *Ledger) Memory() Ledger {
	memory := *l
	memory.accounts = nil
	return memory
}
