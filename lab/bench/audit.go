package bench

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/bench/oracle"
	"github.com/shapeshift-kv/shapeshift/lab/report"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

const (
	auditPageRows = 4096
	auditReaders  = 32

	// Another process, or a write whose outcome was unknown, may change rows for a while after the end.
	auditTimeout = 3 * report.FailedLatency
)

// tally is what one pass over a table adds up to.
type tally struct {
	money     int64
	revisions uint64 // modulo 2^64
}

// audit reads tables in full once the traffic has stopped, and judges every row.
// Of several load processes, only the first shard of the first site does so.
func (b *Bench) audit(v *verdict) {
	if b.cfg.AuditWritten {
		b.auditWritten(v)
	}
	if b.share.Shard != 0 || b.share.Sites[0] != 0 {
		return
	}
	var read, total atomic.Int64
	began := time.Now()
	defer b.showProgress(func() Progress {
		return Progress{Stage: Auditing, Elapsed: time.Since(began), Rows: read.Load(), TotalRows: total.Load()}
	})()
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
func (b *Bench) auditWritten(v *verdict) {
	const readers = 256
	for _, t := range b.cfg.Workload.Tables {
		count, judge := 0, b.oracle.Table(t)
		written := func(yield func(batch) bool) {
			for row := range workload.Row(t.Rows()) {
				if !judge.Written(row) {
					continue
				}
				count++
				if !yield(batch{t, row, 1}) {
					return
				}
			}
		}
		var reader atomic.Int32
		err := inParallel(written, readers, func(page batch) error {
			_, err := b.readPage(page, &reader)
			return err
		})
		v.audited(fmt.Sprintf("%d written rows of %s", count, t.Name), err)
	}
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
