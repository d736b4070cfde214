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

// session sends one request at a time about a set of rows, and has the oracle judge each answer.
// It reuses its buffers: a request has been encoded by the time that the call returns.
type session struct {
	oracle *oracle.Oracle
	site   *client.Site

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

// begin points the session at a new operation.
func (s *session) begin(table *workload.Table, rows []workload.Row, deadline time.Time) {
	s.table, s.deadline = s.oracle.Table(table), deadline
	s.rows, s.keys = s.rows[:0], s.keys[:0]
	for _, row := range rows {
		start := len(s.keys)
		s.keys = table.AppendKey(s.keys, row)
		key := slices.Clip(s.keys[start:])
		s.rows = append(s.rows, rowState{row: row, key: key, balance: oracle.OpeningBalance})
	}
}

func (s *session) noteFloors() {
	for i := range s.rows {
		s.rows[i].floor = s.table.Floor(s.rows[i].row)
	}
}

// readRange reads the rows, which must be consecutive, in one Range.
func (s *session) readRange() error {
	request := &pb.RangeRequest{Key: s.rows[0].key}
	if len(s.rows) > 1 {
		request.RangeEnd = append(s.rows[len(s.rows)-1].key, 0)
	}
	var reply *pb.RangeResponse
	err := s.site.Read(s.deadline, func(kv client.KV) (err error) {
		s.noteFloors()
		reply, err = kv.Range(request)
		return err
	})
	if err != nil {
		return err
	}
	return s.judgeRead(s.rows, reply.Kvs)
}

// readTxn reads the rows in one transaction.
func (s *session) readTxn() error {
	request := &pb.TxnRequest{Success: make([]*pb.RequestOp, len(s.rows))}
	for i, r := range s.rows {
		read := &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: r.key}}
		request.Success[i] = &pb.RequestOp{Request: read}
	}
	var reply *pb.TxnResponse
	err := s.site.Read(s.deadline, func(kv client.KV) (err error) {
		s.noteFloors()
		reply, err = kv.Txn(request)
		return err
	})
	if err != nil {
		return err
	}
	if n := len(reply.Responses); n != len(s.rows) {
		return s.table.Wrong(oracle.Malformed, s.rows[0].row, "%d answers to %d reads", n, len(s.rows))
	}
	for i, response := range reply.Responses {
		if err := s.judgeRead(s.rows[i:i+1], response.GetResponseRange().GetKvs()); err != nil {
			return err
		}
	}
	return nil
}

// judgeRead requires exactly the rows asked for: all were loaded, and none is ever deleted.
func (s *session) judgeRead(rows []rowState, kvs []*mvccpb.KeyValue) (err error) {
	for i := range rows {
		r := &rows[i]
		if i >= len(kvs) || !bytes.Equal(kvs[i].Key, r.key) {
			return s.table.Wrong(oracle.Missing, r.row, "the row is not in the answer")
		}
		r.revision = kvs[i].ModRevision
		if r.balance, err = s.table.Read(r.row, r.floor, kvs[i].Value, r.revision); err != nil {
			return err
		}
	}
	if len(kvs) > len(rows) {
		return s.table.Wrong(oracle.NeverWritten, rows[0].row, "the answer also has %q", kvs[len(rows)].Key)
	}
	return nil
}

// write gives every row a fresh value, in one request. If conditional, it does so only if each row
// still has the revision last read.
func (s *session) write(conditional bool) (applied bool, err error) {
	id := s.oracle.Begin()
	values := make([]byte, 0, len(s.rows)*s.table.ValueBytes()+8)
	puts := make([]pb.PutRequest, len(s.rows))
	for i, r := range s.rows {
		start := len(values)
		values = s.table.AppendValue(values, r.row, id, r.balance)
		puts[i].Key, puts[i].Value = r.key, values[start:]
	}
	var revision int64
	err = s.site.Write(s.deadline, func(kv client.KV) error {
		s.noteFloors()
		if len(puts) == 1 && !conditional {
			reply, err := kv.Put(&puts[0])
			applied, revision = err == nil, reply.GetHeader().GetRevision()
			return err
		}
		reply, err := kv.Txn(s.writeTxn(puts, conditional))
		applied, revision = err == nil && reply.Succeeded, reply.GetHeader().GetRevision()
		return err
	})
	switch {
	case errors.Is(err, client.ErrUnknownOutcome):
		return false, err
	case err == nil && !applied && !conditional:
		return false, s.table.Wrong(oracle.Malformed, s.rows[0].row, "a transaction with no comparison failed")
	case !applied:
		return false, errors.Join(s.oracle.Refused(id, s.rows[0].key), err)
	}
	for _, r := range s.rows {
		if err := s.table.Acknowledged(r.row, r.floor, id, revision, r.revision); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (s *session) writeTxn(puts []pb.PutRequest, conditional bool) *pb.TxnRequest {
	txn := &pb.TxnRequest{Success: make([]*pb.RequestOp, len(puts))}
	for i, r := range s.rows {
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
func (s *session) perform(op workload.Op, amount int32) (conflicts int, err error) {
	switch op {
	case workload.Get, workload.Scan:
		return 0, s.readRange()
	case workload.Multiget:
		return 0, s.readTxn()
	case workload.Put, workload.Batch:
		_, err := s.write(false)
		return 0, err
	}
	for ; time.Now().Before(s.deadline); conflicts++ {
		if op == workload.Update {
			err = s.readRange()
		} else if err = s.readTxn(); err == nil {
			s.moveMoney(amount)
		}
		if err != nil {
			return conflicts, err
		}
		if applied, err := s.write(true); applied || err != nil {
			return conflicts, err
		}
	}
	return conflicts, errTooLate
}

// moveMoney makes the first row pay each of the others. Overdrafts are allowed, overflow is not.
func (s *session) moveMoney(amount int32) {
	payer := &s.rows[0]
	for i := 1; i < len(s.rows); i++ {
		if payee := &s.rows[i]; payer.balance > math.MinInt32+amount && payee.balance < math.MaxInt32-amount {
			payer.balance -= amount
			payee.balance += amount
		}
	}
}
