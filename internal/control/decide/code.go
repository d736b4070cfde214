package decide

import (
	"github.com/shapeshift-kv/shapeshift/internal/codec"
	"github.com/shapeshift-kv/shapeshift/internal/model"
)

// Code implements codec.Value, for what the next leader must remember: the swings, and the last switch.
func (l *Ledger) Code(c *codec.Coder) {
	codeChoice(c, &l.current)
	codeChoice(c, &l.previous)
	codec.Slice(c, &l.chosenFor, func(c *codec.Coder, rates *model.Mix) {
		codec.Float(c, &rates.Reads)
		codec.Float(c, &rates.Writes)
		codec.Float(c, &rates.Shared)
	})
	e := &l.excursion
	for _, number := range []*float64{
		&l.Doubt.Size, &l.Doubt.Length, &l.Doubt.Left,
		&e.credit, &e.highest, &e.waited, &e.count, &e.age, &e.peak.size, &e.peak.length, &e.peak.share,
	} {
		codec.Float(c, number)
	}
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
	memory.leads = nil
	return memory
}
