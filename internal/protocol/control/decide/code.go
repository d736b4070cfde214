package decide

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

// Code implements codec.Value, for what the next leader must remember: the swings, and the last switch.
func (l *Ledger) Code(c *codec.Coder) {
	codeChoice(c, &l.current)
	codeChoice(c, &l.previous)
	observe.CodeFlows(c, &l.chosenFor)
	observe.CodeFlows(c, &l.Hysteresis.Between[0])
	observe.CodeFlows(c, &l.Hysteresis.Between[1])
	e := &l.excursion
	for _, number := range []*float64{
		&l.Hysteresis.Size, &l.Hysteresis.Length, &l.Hysteresis.Left,
		&e.credit, &e.highest, &e.latency, &e.count, &e.age, &e.peak.size, &e.peak.length, &e.peak.share,
	} {
		codec.Float(c, number)
	}
}

// Code implements codec.Value.
func (p *Partner) Code(c *codec.Coder) {
	codec.Uint(c, &p.Group)
	codeChoice(c, &p.Plan)
	codeChoice(c, &p.Preferred)
}

func codeChoice(c *codec.Coder, choice *model.Choice) {
	codec.Uint(c, &choice.Protocol)
	codec.Int(c, &choice.Leader)
	codec.Uint(c, &choice.Readers)
	c.Require(choice.Leader >= 0)
}

// Memory returns what Code would keep of the ledger.
func (l *Ledger) Memory() Ledger {
	memory := *l
	memory.accounts = nil
	return memory
}
