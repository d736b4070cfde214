package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/lab/bench/oracle"
	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// This file is the clients of package bench, on virtual time: they load, retry, give up and judge
// answers as those do.

const (
	timeout        = 10 * time.Second // for an operation
	batchTimeout   = 2 * time.Minute  // for a batch of the rows that are loaded
	batchBytes     = 500_000
	loadersPerSite = 32
)

var errTooLate = errors.New("no answer in time")

// traffic is the clients of all sites.
type traffic struct {
	*cluster
	workload *spec.Workload
	oracle   *oracle.Oracle
	nodes    [][]*machine // by site
	loaded   int          // rows
}

// An exchange is one operation, which may take several requests.
type exchange struct {
	*traffic
	site     int
	table    *oracle.Table
	rows     []rowState
	deadline time.Duration
	done     func(error) // nil once it has been called
}

type rowState struct {
	row      spec.Row
	key      string
	floor    oracle.Floor // just before the request was sent
	revision kv.Revision  // as last read
	balance  int32        // as last read, or to be written
}

func (t *traffic) begin(site int, table *spec.Table, rows []spec.Row, limit time.Duration, done func(error)) *exchange {
	e := &exchange{traffic: t, site: site, table: t.oracle.Table(table), deadline: t.now + limit, done: done}
	for _, row := range rows {
		key := keys.User(string(table.AppendKey(nil, row)))
		e.rows = append(e.rows, rowState{row: row, key: key, balance: oracle.OpeningBalance})
	}
	return e
}

// end finishes the operation, unless it has already timed out. A wrong answer counts even then.
func (e *exchange) end(err error) {
	if errors.As(err, new(*oracle.Wrong)) {
		e.fail(WrongAnswer, "%v", err)
	}
	if done := e.done; done != nil {
		e.done = nil
		done(err)
	}
}

// send tries the site's nodes until one answers, the outcome of a write is unknown, or time runs out.
func (e *exchange) send(txn *kv.Txn, backoff time.Duration, then func(kv.Result, error)) {
	answered := func(result kv.Result, err error) {
		if err == nil || errors.Is(err, kv.ErrUnknown) && txn.Has(kv.OpPut) {
			then(result, err)
			return
		}
		next := min(max(2*backoff, 2*time.Millisecond), 250*time.Millisecond)
		if errors.Is(err, kv.ErrOverloaded) {
			next = min(max(2*backoff, 100*time.Millisecond), 2*time.Second)
		}
		e.counts["retry after: "+err.Error()]++
		if pause := e.between(next/2, next); e.now+pause < e.deadline {
			e.after(pause, func() { e.send(txn, next, then) })
		} else {
			then(result, err)
		}
	}
	for i := range e.rows {
		e.rows[i].floor = e.table.Floor(e.rows[i].row)
	}
	if p := pick(e.world, e.nodes[e.site]...).process; p != nil {
		p.submit(txn, 0, func() {}, answered)
	} else {
		answered(kv.Result{}, kv.ErrUnavailable)
	}
}

// read reads the rows, as one range or one by one.
func (e *exchange) read(ranged bool, then func(error)) {
	txn := new(kv.Txn)
	if ranged {
		txn.Then = []kv.Op{{Span: keys.Span{Start: e.rows[0].key, End: keys.Point(e.rows[len(e.rows)-1].key).End}}}
	} else {
		for _, r := range e.rows {
			txn.Then = append(txn.Then, kv.Op{Span: keys.Point(r.key)})
		}
	}
	e.send(txn, 0, func(result kv.Result, err error) {
		if err == nil {
			err = e.judgeRead(result)
		}
		then(err)
	})
}

func (e *exchange) judgeRead(result kv.Result) (err error) {
	var records []kv.Record
	for _, op := range result.Ops {
		records = append(records, op.Records...)
	}
	if len(records) != len(e.rows) {
		return e.table.Wrong(oracle.Missing, e.rows[0].row, "%d rows for %d", len(records), len(e.rows))
	}
	for i, record := range records {
		r := &e.rows[i]
		r.revision = record.Modified
		if r.balance, err = e.table.Read(r.row, r.floor, record.Value, int64(r.revision)); err != nil {
			return err
		}
	}
	return nil
}

// write gives every row a fresh value, if each that has been read still has the revision that it had.
func (e *exchange) write(then func(applied bool, err error)) {
	id, txn := e.oracle.Begin(), new(kv.Txn)
	for _, r := range e.rows {
		value := e.table.AppendValue(make([]byte, 0, e.table.ValueBytes()+8), r.row, id, r.balance)
		txn.Then = append(txn.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(r.key), Value: value})
		if r.revision != 0 {
			txn.If = append(txn.If, kv.Compare{Span: keys.Point(r.key), Target: kv.TargetModified, Number: int64(r.revision)})
		}
	}
	e.send(txn, 0, func(result kv.Result, err error) {
		applied := err == nil && result.Succeeded
		if !applied && !errors.Is(err, kv.ErrUnknown) {
			err = errors.Join(e.oracle.Refused(id, []byte(e.rows[0].key)), err)
		}
		for _, r := range e.rows {
			if applied && err == nil {
				err = e.table.Acknowledged(r.row, r.floor, id, int64(result.Revision), int64(r.revision))
			}
		}
		then(applied, err)
	})
}

// book takes one place in each row, and puts a new record for the booking.
func (e *exchange) book() {
	id := e.oracle.Begin()
	key := keys.User(string(e.table.AppendBookingKey(nil, e.workload.Sites[e.site], uint64(id))))
	txn := &kv.Txn{If: []kv.Compare{missing(key)}, Then: []kv.Op{putOp(key, string(e.table.AppendRecord(nil, id)))}}
	for _, r := range e.rows {
		e.table.Book(r.row)
		txn.Then = append(txn.Then, addOp(r.key, spec.TakeOnePlace))
	}
	txn.CompareBounds()
	e.send(txn, 0, func(result kv.Result, err error) {
		mayBeFull := false
		for _, r := range e.rows {
			if err == nil && result.Succeeded {
				err = e.table.Booked(r.row)
			}
			mayBeFull = mayBeFull || e.table.MayBeFull(r.row)
		}
		if err == nil && !result.Succeeded && !mayBeFull {
			err = e.table.Wrong(oracle.Undersold, e.rows[0].row, "a booking was refused while there was room")
		}
		e.end(err)
	})
}

// perform carries out one of a workload's operations.
func (e *exchange) perform(op spec.Op) {
	switch op {
	case spec.Get, spec.Multiget, spec.Scan:
		e.read(op == spec.Scan, e.end)
	case spec.Book:
		e.book()
	case spec.Put, spec.Batch:
		e.write(func(_ bool, err error) { e.end(err) })
	default:
		e.read(false, func(err error) {
			if err != nil || e.done == nil {
				e.end(err)
				return
			}
			for i := 1; i < len(e.rows) && op == spec.Transfer; i++ {
				e.rows[0].balance--
				e.rows[i].balance++
			}
			e.write(func(applied bool, err error) {
				if applied || err != nil || e.done == nil {
					e.end(err)
				} else {
					e.perform(op)
				}
			})
		})
	}
}

// load has a site's clients write its rows, in batches that are a share of bench's.
func (t *traffic) load(site int, share float64) {
	tables, first := t.workload.Tables, 0
	var next func()
	next = func() {
		if len(tables) == 0 {
			return
		}
		table := tables[0]
		size := int(share * float64(min(batchBytes/table.Bytes, spec.MaxTxnKeys)))
		rows := make([]spec.Row, min(max(size, 1), table.RowsPerSite-first))
		for i := range rows {
			rows[i] = table.Row(site, first+i)
		}
		if first += len(rows); first == table.RowsPerSite {
			tables, first = tables[1:], 0
		}
		t.begin(site, table, rows, batchTimeout, func(err error) {
			if err != nil {
				t.fail(Stuck, "loading %s: %v", table.AppendKey(nil, rows[0]), err)
			}
			t.loaded += len(rows)
			next()
		}).loadBatch()
	}
	for range loadersPerSite {
		next()
	}
}

// loadBatch, unlike an operation, writes again after an unknown outcome.
func (e *exchange) loadBatch() {
	e.write(func(_ bool, err error) {
		if errors.Is(err, kv.ErrUnknown) && e.now < e.deadline {
			e.counts["batch loaded again"]++
			e.after(100*time.Millisecond, e.loadBatch)
		} else {
			e.end(err)
		}
	})
}

// play starts each of the workload's operations when it is due, and reports how long it took.
func (t *traffic) play(seed uint64, record func(a spec.Arrival, latency time.Duration, err error)) {
	share := spec.Share{Shards: 1}
	for site := range t.nodes {
		share.Sites = append(share.Sites, site)
	}
	arrivals, began := t.workload.NewArrivals(share, seed), t.now
	var open []*exchange // oldest first, and perhaps finished
	var next, expire func()
	next = func() {
		a, ok := arrivals.Next(t.workload.Duration())
		if !ok {
			return
		}
		t.after(began+a.Due-t.now, func() {
			rows := a.Flow.Keys.Draw(nil, rand.New(rand.NewPCG(a.Seed, 0)))
			e := t.begin(a.Flow.Site, a.Flow.Stream.Table, rows, timeout, func(err error) {
				record(a, t.now-began-a.Due, err)
			})
			open = append(open, e)
			e.perform(a.Flow.Stream.Op)
			next()
		})
	}
	expire = func() {
		for ; len(open) > 0 && (open[0].done == nil || open[0].deadline <= t.now); open = open[1:] {
			open[0].end(errTooLate)
			open[0] = nil
		}
		t.after(10*time.Millisecond, expire)
	}
	next()
	expire()
}
