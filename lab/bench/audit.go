package bench

import (
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/inflight"
	"github.com/shapeshift-kv/shapeshift/lab/bench/oracle"
	"github.com/shapeshift-kv/shapeshift/lab/report"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

const (
	auditPageRows = 4096
	auditReaders  = 32

	// Another process, or a write whose outcome was unknown, may change rows for a while after the end.
	auditTimeout = 3 * report.FailedLatency

	// After so many rows that cannot be read back, the store is taken to be down.
	mostMisses = 256
)

// readBackBounds is for the rows that one process reads back at once. All the processes do so together, and
// large rows without a bound in bytes would overload the store.
var readBackBounds = inflight.Bounds{Least: 32, Most: 1024, Bytes: 4 << 20, Prompt: 200 * time.Millisecond}

// tally is what one pass over a table adds up to.
type tally struct {
	money     int64
	revisions uint64 // modulo 2^64
}

// audit reads tables in full once the traffic has stopped, and judges every row.
// Of several load processes, only the first shard of the first site does so.
func (b *Bench) audit(v *verdict) {
	var read, total atomic.Int64
	began := time.Now()
	defer b.showProgress(func() Progress {
		return Progress{Stage: Auditing, Elapsed: time.Since(began), Rows: read.Load(), TotalRows: total.Load()}
	})()
	if b.cfg.AuditWritten {
		b.auditWritten(v, &read, &total)
	}
	if b.share.Shard != 0 || b.share.Sites[0] != 0 {
		return
	}
	for _, t := range b.cfg.Workload.Tables {
		pass := func() (tally, error) {
			total.Add(int64(t.Rows()))
			return b.readTable(t, &read)
		}
		if t.Money {
			v.audited(t.Name, checkTotal(t, pass))
		} else if b.cfg.AuditAll || t.Places > 0 {
			_, err := pass()
			v.audited(t.Name, err)
		}
	}
}

// auditWritten reads back the rows that this process wrote. Only it knows what they should hold, and
// they may be few of a table that is too large to read.
func (b *Bench) auditWritten(v *verdict, read, total *atomic.Int64) {
	for _, t := range b.cfg.Workload.Tables {
		count := int64(0)
		for range b.written(t) {
			count++
		}
		total.Add(count)
		var reader atomic.Int32
		var missed misses
		window := inflight.New(readBackBounds)
		err := inParallel(entering(window, b.written(t)), readBackBounds.Most, func(page batch) error {
			defer window.Leave(page.bytes(), time.Now())
			_, err := b.readPage(page, &reader)
			if err == nil {
				read.Add(1)
			}
			return missed.note(err)
		})
		if err == nil {
			err = missed.err()
		}
		v.audited(fmt.Sprintf("%d written rows of %s", count, t.Name), err)
	}
}

// written yields each row of a table that this process wrote.
func (b *Bench) written(t *workload.Table) iter.Seq[batch] {
	judge := b.oracle.Table(t)
	return func(yield func(batch) bool) {
		for row := range workload.Row(t.Rows()) {
			if judge.Written(row) && !yield(batch{t, row, 1}) {
				return
			}
		}
	}
}

// misses counts the rows that could not be read back. One fails the check, but the other rows are still worth judging.
type misses struct {
	mu    sync.Mutex
	count int
	last  error
}

// note takes in the outcome of a read, and returns an error if the reading should stop.
func (m *misses) note(err error) error {
	if err == nil || asWrong(err) != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.count, m.last = m.count+1, err
	if m.count >= mostMisses {
		return fmt.Errorf("gave up after %d of them: %w", mostMisses, err)
	}
	return nil
}

// err is for when every read has ended.
func (m *misses) err() error {
	if m.count == 0 {
		return nil
	}
	return fmt.Errorf("%d of them: %w", m.count, m.last)
}

// checkTotal reads a table until two passes in a row agree. A row's revision only rises, so equal sums
// of revisions mean that no row changed, and the pages together are one consistent read. This asks
// nothing of the store but linearizable ranges, and no answer has to hold the whole table.
func checkTotal(t *workload.Table, pass func() (tally, error)) error {
	last, err := pass()
	for deadline := time.Now().Add(auditTimeout); err == nil; {
		var next tally
		switch next, err = pass(); {
		case err != nil:
		case next.revisions == last.revisions:
			if want := int64(t.Rows()) * oracle.OpeningBalance; next.money != want {
				detail := fmt.Sprintf("the balances add up to %d, not %d", next.money, want)
				return &oracle.Wrong{Kind: oracle.TotalChanged, Key: t.Name, Detail: detail}
			}
			return nil
		case time.Now().After(deadline):
			err = errors.New("it is still being written")
		}
		last = next
	}
	return err
}

func (b *Bench) readTable(t *workload.Table, read *atomic.Int64) (tally, error) {
	var (
		money     atomic.Int64
		revisions atomic.Uint64
		reader    atomic.Int32 // indexes share.Sites; it moves on from a site that a fault left down
	)
	pages := func(yield func(batch) bool) {
		for site := range b.cfg.Workload.Sites {
			for page := range batches(t, site, auditPageRows) {
				if !yield(page) {
					return
				}
			}
		}
	}
	err := inParallel(pages, auditReaders, func(page batch) error {
		e, err := b.readPage(page, &reader)
		for _, r := range e.rows {
			money.Add(int64(r.balance))
			revisions.Add(uint64(r.revision))
		}
		read.Add(int64(page.count))
		return err
	})
	return tally{money.Load(), revisions.Load()}, err
}

func (b *Bench) readPage(page batch, reader *atomic.Int32) (*exchange, error) {
	for {
		turn := reader.Load()
		e := newExchange(b.oracle, b.clients[b.share.Sites[turn]])
		e.begin(page.table, page.rows(), time.Now().Add(report.FailedLatency))
		err := e.await(workload.Scan)
		if err == nil || asWrong(err) != nil || int(turn) == len(b.share.Sites)-1 {
			return e, err
		}
		reader.CompareAndSwap(turn, turn+1)
	}
}
