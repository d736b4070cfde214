package node

import (
	"context"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// renewLoans keeps up the node's part of the pool of revisions. Without that it has only its slot's fixed share.
func (p *process) renewLoans(running *loop.Loop) {
	for pause := taskInterval; ; {
		select {
		case <-time.After(pause):
		case <-running.Stopped():
			return
		}
		if !running.Status().Serving {
			continue
		}
		pause = clock.LoanTerm / 6
		if err := renewLoan(running); err != nil {
			p.Logger.Debug("cannot renew the loan of revisions", "err", err)
		}
	}
}

func renewLoan(running *loop.Loop) error {
	ctx, cancel := context.WithTimeout(context.Background(), taskTimeout)
	defer cancel()
	loan, err := registry.Registry{Node: running}.Loan(ctx)
	if err != nil {
		return err
	}
	return running.Do(ctx, func(h *host.Host, done func(error)) {
		h.Borrow(loan)
		done(nil)
	})
}
