package bench

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/lab/bench/client"
	"github.com/shapeshift-kv/shapeshift/lab/bench/oracle"
	"github.com/shapeshift-kv/shapeshift/lab/bench/unary"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// An exchange carries out one operation at a time on a set of rows, and has the oracle judge each answer. It has no
// goroutine: whichever reads an answer judges it, and sends the next request. It reuses its buffers.
type exchange struct {
	oracle *oracle.Oracle
	sender client.Sender
	ended  func(error) // is told the end of each operation, and must not block

	siteName string // needed only for bookings

	table    *oracle.Table
	deadline time.Time
	rows     []rowState
	keys     []byte // backs rows[i].key

	op        workload.Op
	amount    int32 // that a transfer pays
	conflicts int   // times that the operation has had to start again

	awaited request
	writeID oracle.WriteID

	rangeRequest pb.RangeRequest
	putRequest   pb.PutRequest
	values       []byte // of the write that is being encoded

	// The answer is in one of these.
	found       []storedRow
	putResponse pb.PutResponse
	txnResponse pb.TxnResponse
}

// A request is a kind of call that an exchange makes.
type request uint8

const (
	rangeRead request = iota // of consecutive rows, in one Range
	txnRead                  // of any rows, in one transaction
	putWrite                 // of one row, with no condition
	txnWrite
	booking
)

type rowState struct {
	row      workload.Row
	key      []byte
	floor    oracle.Floor // just before the request was sent
	revision int64        // as last read
	balance  int32        // as last read, or to be written
}

func newExchange(judge *oracle.Oracle, site *client.Site) *exchange {
	e := &exchange{oracle: judge}
	e.sender.Init(site, e)
	return e
}

// begin points the exchange at a new operation's rows.
func (e *exchange) begin(table *workload.Table, rows []workload.Row, deadline time.Time) {
	e.table, e.deadline = e.oracle.Table(table), deadline
	e.rows, e.keys = e.rows[:0], e.keys[:0]
	for _, row := range rows {
		start := len(e.keys)
		e.keys = table.AppendKey(e.keys, row)
		key := slices.Clip(e.keys[start:])
		e.rows = append(e.rows, rowState{row: row, key: key, balance: oracle.OpeningBalance})
	}
}

// start sends an operation's first request. The exchange must then be left alone until ended is called.
func (e *exchange) start(op workload.Op, amount int32) {
	e.op, e.amount, e.conflicts = op, amount, 0
	e.sendFirst()
}

// await carries out an operation that moves no money, and waits for its end.
func (e *exchange) await(op workload.Op) error {
	result := make(chan error, 1)
	e.ended = func(err error) { result <- err }
	e.start(op, 0)
	return <-result
}

// conditional reports whether the operation reads its rows, and then writes them only if none has changed.
func (e *exchange) conditional() bool { return e.op == workload.Update || e.op == workload.Transfer }

func (e *exchange) sendFirst() {
	if e.conditional() && !time.Now().Before(e.deadline) {
		e.ended(errTooLate)
		return
	}
	switch e.op {
	case workload.Get, workload.Scan, workload.Update:
		e.readRange()
	case workload.Multiget, workload.Transfer:
		e.readTxn()
	case workload.Book:
		e.book()
	default:
		e.write()
	}
}

func (e *exchange) send(kind request, method string, message proto.Message) {
	e.awaited = kind
	e.sender.Send(method, message, unary.Options{Deadline: e.deadline, ReadOnly: e.reading()})
}

func (e *exchange) reading() bool { return e.awaited == rangeRead || e.awaited == txnRead }

func (e *exchange) readRange() {
	e.rangeRequest.Key, e.rangeRequest.RangeEnd = e.rows[0].key, nil
	if len(e.rows) > 1 {
		e.rangeRequest.RangeEnd = append(e.rows[len(e.rows)-1].key, 0)
	}
	e.send(rangeRead, pb.KV_Range_FullMethodName, &e.rangeRequest)
}

func (e *exchange) readTxn() {
	txn := &pb.TxnRequest{Success: make([]*pb.RequestOp, len(e.rows))}
	for i, r := range e.rows {
		read := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: r.key}}
		txn.Success[i] = &pb.RequestOp{Request: read}
	}
	e.send(txnRead, pb.KV_Txn_FullMethodName, txn)
}

// write gives every row a fresh value, in one request.
func (e *exchange) write() {
	e.writeID, e.values = e.oracle.Begin(), e.values[:0]
	value := func(r rowState) []byte {
		start := len(e.values)
		e.values = e.table.AppendValue(e.values, r.row, e.writeID, r.balance)
		return e.values[start:]
	}
	if len(e.rows) == 1 && !e.conditional() {
		e.putRequest.Key, e.putRequest.Value = e.rows[0].key, value(e.rows[0])
		e.send(putWrite, pb.KV_Put_FullMethodName, &e.putRequest)
		return
	}
	e.values = slices.Grow(e.values, len(e.rows)*e.table.ValueBytes()+8) // a value is made eight bytes at a time
	txn := &pb.TxnRequest{Success: make([]*pb.RequestOp, len(e.rows))}
	for i, r := range e.rows {
		put := &pb.PutRequest{Key: r.key, Value: value(r)}
		txn.Success[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
		if e.conditional() {
			txn.Compare = append(txn.Compare, &pb.Compare{
				Key: r.key, Target: pb.Compare_MOD, Result: pb.Compare_EQUAL,
				TargetUnion: &pb.Compare_ModRevision{ModRevision: r.revision},
			})
		}
	}
	e.send(txnWrite, pb.KV_Txn_FullMethodName, txn)
}

// Sending implements client.Handler.
func (e *exchange) Sending() {
	for i := range e.rows {
		e.rows[i].floor = e.table.Floor(e.rows[i].row)
	}
}

// Decode implements client.Handler.
func (e *exchange) Decode(answer []byte) (err error) {
	switch e.awaited {
	case rangeRead:
		e.found, err = appendRangeRows(e.found[:0], answer)
		return err
	case putWrite:
		return proto.Unmarshal(answer, &e.putResponse)
	}
	return proto.Unmarshal(answer, &e.txnResponse)
}

// Done implements client.Handler.
func (e *exchange) Done(err error) {
	switch {
	case e.reading():
		e.afterRead(err)
	case e.awaited == booking:
		e.ended(e.judgeBooking(err))
	default:
		e.afterWrite(err)
	}
}

func (e *exchange) afterWrite(err error) {
	applied, err := e.judgeWrite(err)
	if applied || err != nil {
		e.ended(err)
		return
	}
	e.conflicts++
	e.sendFirst()
}

func (e *exchange) afterRead(err error) {
	if err == nil {
		err = e.judgeRead()
	}
	if err != nil || !e.conditional() {
		e.ended(err)
		return
	}
	if e.op == workload.Transfer {
		e.moveMoney(e.amount)
	}
	e.write()
}

func (e *exchange) judgeRead() error {
	if e.awaited == rangeRead {
		return e.judgeRows(e.rows, e.found)
	}
	responses := e.txnResponse.Responses
	if len(responses) != len(e.rows) {
		return e.table.Wrong(oracle.Malformed, e.rows[0].row, "%d answers to %d reads", len(responses), len(e.rows))
	}
	for i, response := range responses {
		e.found = e.found[:0]
		for _, kv := range response.GetResponseRange().GetKvs() {
			e.found = append(e.found, storedRow{kv.Key, kv.Value, kv.ModRevision})
		}
		if err := e.judgeRows(e.rows[i:i+1], e.found); err != nil {
			return err
		}
	}
	return nil
}

// judgeRows requires exactly the rows asked for: all were loaded, and none is ever deleted.
func (e *exchange) judgeRows(rows []rowState, found []storedRow) (err error) {
	for i := range rows {
		r := &rows[i]
		if i >= len(found) || !bytes.Equal(found[i].key, r.key) {
			return e.table.Wrong(oracle.Missing, r.row, "the row is not in the answer")
		}
		r.revision = found[i].revision
		r.balance, err = e.table.Read(r.row, r.floor, found[i].value, r.revision)
		if err != nil {
			return err
		}
	}
	if len(found) > len(rows) {
		return e.table.Wrong(oracle.NeverWritten, rows[0].row, "the answer also has %q", found[len(rows)].key)
	}
	return nil
}

// judgeWrite takes the error with which a write has ended. If it returns false and no error, a comparison failed.
func (e *exchange) judgeWrite(err error) (applied bool, _ error) {
	applied, revision := err == nil, e.putResponse.GetHeader().GetRevision()
	if e.awaited == txnWrite {
		applied, revision = applied && e.txnResponse.Succeeded, e.txnResponse.GetHeader().GetRevision()
	}
	switch {
	case errors.Is(err, client.ErrUnknownOutcome):
		return false, err
	case err == nil && !applied && !e.conditional():
		return false, e.table.Wrong(oracle.Malformed, e.rows[0].row, "a transaction with no comparison failed")
	case !applied:
		return false, errors.Join(e.oracle.Refused(e.writeID, e.rows[0].key), err)
	}
	for _, r := range e.rows {
		if err := e.table.Acknowledged(r.row, r.floor, e.writeID, revision, r.revision); err != nil {
			return false, err
		}
	}
	return true, nil
}

// moveMoney makes the first row pay each of the others. Overdrafts are allowed, overflow is not.
func (e *exchange) moveMoney(amount int32) {
	payer := &e.rows[0]
	for i := 1; i < len(e.rows); i++ {
		if payee := &e.rows[i]; payer.balance > math.MinInt32+amount && payee.balance < math.MaxInt32-amount {
			payer.balance -= amount
			payee.balance += amount
		}
	}
}
