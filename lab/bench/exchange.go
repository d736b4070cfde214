package bench

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/shapeshift-kv/shapeshift/lab/bench/client"
	"github.com/shapeshift-kv/shapeshift/lab/bench/oracle"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// An exchange sends one request at a time about a set of rows, and has the oracle judge each answer.
// It reuses its buffers: a request has been encoded by the time that the call returns.
type exchange struct {
	oracle   *oracle.Oracle
	site     *client.Site
	siteName string // needed only for bookings

	table    *oracle.Table
	deadline time.Time
	rows     []rowState
	keys     []byte // backs rows[i].key
}

type rowState struct {
	row      workload.Row
	key      []byte
	floor    oracle.Floor // just before the request was sent
	revision int64        // as last read
	balance  int32        // as last read, or to be written
}

// begin points the exchange at a new operation.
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

func (e *exchange) noteFloors() {
	for i := range e.rows {
		e.rows[i].floor = e.table.Floor(e.rows[i].row)
	}
}

// readRange reads the rows, which must be consecutive, in one Range.
func (e *exchange) readRange() error {
	request := &pb.RangeRequest{Key: e.rows[0].key}
	if len(e.rows) > 1 {
		request.RangeEnd = append(e.rows[len(e.rows)-1].key, 0)
	}
	var reply *pb.RangeResponse
	err := e.site.Read(e.deadline, func(kv client.KV) (err error) {
		e.noteFloors()
		reply, err = kv.Range(request)
		return err
	})
	if err != nil {
		return err
	}
	return e.judgeRead(e.rows, reply.Kvs)
}

// readTxn reads the rows in one transaction.
func (e *exchange) readTxn() error {
	request := &pb.TxnRequest{Success: make([]*pb.RequestOp, len(e.rows))}
	for i, r := range e.rows {
		read := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: r.key}}
		request.Success[i] = &pb.RequestOp{Request: read}
	}
	var reply *pb.TxnResponse
	err := e.site.Read(e.deadline, func(kv client.KV) (err error) {
		e.noteFloors()
		reply, err = kv.Txn(request)
		return err
	})
	if err != nil {
		return err
	}
	if n := len(reply.Responses); n != len(e.rows) {
		return e.table.Wrong(oracle.Malformed, e.rows[0].row, "%d answers to %d reads", n, len(e.rows))
	}
	for i, response := range reply.Responses {
		if err := e.judgeRead(e.rows[i:i+1], response.GetResponseRange().GetKvs()); err != nil {
			return err
		}
	}
	return nil
}

// judgeRead requires exactly the rows asked for: all were loaded, and none is ever deleted.
func (e *exchange) judgeRead(rows []rowState, kvs []*mvccpb.KeyValue) (err error) {
	for i := range rows {
		r := &rows[i]
		if i >= len(kvs) || !bytes.Equal(kvs[i].Key, r.key) {
			return e.table.Wrong(oracle.Missing, r.row, "the row is not in the answer")
		}
		r.revision = kvs[i].ModRevision
		if r.balance, err = e.table.Read(r.row, r.floor, kvs[i].Value, r.revision); err != nil {
			return err
		}
	}
	if len(kvs) > len(rows) {
		return e.table.Wrong(oracle.NeverWritten, rows[0].row, "the answer also has %q", kvs[len(rows)].Key)
	}
	return nil
}

// write gives every row a fresh value, in one request. If conditional, it does so only if each row
// still has the revision last read.
func (e *exchange) write(conditional bool) (applied bool, err error) {
	id := e.oracle.Begin()
	values := make([]byte, 0, len(e.rows)*e.table.ValueBytes()+8)
	puts := make([]pb.PutRequest, len(e.rows))
	for i, r := range e.rows {
		start := len(values)
		values = e.table.AppendValue(values, r.row, id, r.balance)
		puts[i].Key, puts[i].Value = r.key, values[start:]
	}
	var revision int64
	err = e.site.Write(e.deadline, func(kv client.KV) error {
		e.noteFloors()
		if len(puts) == 1 && !conditional {
			reply, err := kv.Put(&puts[0])
			applied, revision = err == nil, reply.GetHeader().GetRevision()
			return err
		}
		reply, err := kv.Txn(e.writeTxn(puts, conditional))
		applied, revision = err == nil && reply.Succeeded, reply.GetHeader().GetRevision()
		return err
	})
	switch {
	case errors.Is(err, client.ErrUnknownOutcome):
		return false, err
	case err == nil && !applied && !conditional:
		return false, e.table.Wrong(oracle.Malformed, e.rows[0].row, "a transaction with no comparison failed")
	case !applied:
		return false, errors.Join(e.oracle.Refused(id, e.rows[0].key), err)
	}
	for _, r := range e.rows {
		if err := e.table.Acknowledged(r.row, r.floor, id, revision, r.revision); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (e *exchange) writeTxn(puts []pb.PutRequest, conditional bool) *pb.TxnRequest {
	txn := &pb.TxnRequest{Success: make([]*pb.RequestOp, len(puts))}
	for i, r := range e.rows {
		txn.Success[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &puts[i]}}
		if conditional {
			txn.Compare = append(txn.Compare, &pb.Compare{
				Key: r.key, Target: pb.Compare_MOD, Result: pb.Compare_EQUAL,
				TargetUnion: &pb.Compare_ModRevision{ModRevision: r.revision},
			})
		}
	}
	return txn
}

// perform carries out a workload's operation. It returns how often a conflict made it start again.
func (e *exchange) perform(op workload.Op, amount int32) (conflicts int, err error) {
	switch op {
	case workload.Get, workload.Scan:
		return 0, e.readRange()
	case workload.Multiget:
		return 0, e.readTxn()
	case workload.Book:
		return 0, e.book()
	case workload.Put, workload.Batch:
		_, err := e.write(false)
		return 0, err
	}
	for ; time.Now().Before(e.deadline); conflicts++ {
		if op == workload.Update {
			err = e.readRange()
		} else if err = e.readTxn(); err == nil {
			e.moveMoney(amount)
		}
		if err != nil {
			return conflicts, err
		}
		if applied, err := e.write(true); applied || err != nil {
			return conflicts, err
		}
	}
	return conflicts, errTooLate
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
