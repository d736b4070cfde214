package host

import (
	"errors"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	maxRunningReads = 8
	maxWaitingReads = 4096
)

type readWork = func(serve.Store) (wire.Reply, error)

// A readPool makes the reads that may be large, off the loop, each from the store as it was when asked.
type readPool struct {
	running int
	waiting []heavyRead
}

type heavyRead struct {
	view *mvcc.View
	work readWork
	done func(wire.Reply)
}

func (p *readPool) run(h *Host, work readWork, done func(wire.Reply)) {
	if len(p.waiting) >= maxWaitingReads {
		done(wire.Reply{Disposition: wire.Busy})
		return
	}
	p.waiting = append(p.waiting, heavyRead{h.store.View(), work, done})
	p.next(h)
}

func (p *readPool) next(h *Host) {
	if p.running == maxRunningReads || len(p.waiting) == 0 {
		return
	}
	read := p.waiting[0]
	p.waiting[0] = heavyRead{}
	p.waiting = p.waiting[1:]
	p.running++
	var reply wire.Reply
	var err error
	h.background(func() {
		defer read.view.Close()
		reply, err = read.work(read.view)
	}, func() {
		p.running--
		if err != nil {
			h.fail(err)
			return
		}
		read.done(reply)
		p.next(h)
	})
}

// Evaluate implements serve.Env.
func (c *localCopy) Evaluate(spans []keys.Span, effort serve.Effort, work readWork, done func(wire.Reply)) {
	h := c.host
	var store serve.Store = h.store.Warm()
	switch effort {
	case serve.Heavy:
		h.readers.run(h, work, done)
		return
	case serve.Urgent:
		store = h.store
	}
	switch reply, err := work(store); {
	case err == nil:
		done(reply)
	case errors.Is(err, mvcc.ErrCold):
		h.cold.add(h, spans, work, done)
	default:
		h.fail(err)
	}
}
