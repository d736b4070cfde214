package sim

import (
	"context"
	"io"
)

// RunBorrowing is Run for a seed in which every store borrows its log's segments, as a real one does only under heavy
// writes, and most values are large enough to be left there. Odd seeds have watchers too.
func RunBorrowing(seed uint64, trace io.Writer) Report {
	played := seed | seed%2*watched
	w := newWorld(played, trace)
	s := newScenario(w)
	s.borrowing, s.padding = true, 300
	report := run(played, w, s)
	report.Seed = seed
	return report
}

// tidyStore has the store give up the segments that it no longer needs.
func (p *process) tidyStore() {
	if err := p.store.Tidy(context.Background()); err != nil {
		p.fail(Crashed, "node %d: %v", p.id, err)
	}
}
