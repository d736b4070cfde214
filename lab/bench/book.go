package bench

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/bench/oracle"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// book takes one place in each row, and puts a new record for the booking, in one transaction. To find a row full is no failure.
func (e *exchange) book() {
	put := func(r *pb.PutRequest) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
	}
	id := e.oracle.Begin()
	key := e.table.AppendBookingKey(nil, e.siteName, uint64(id))
	txn := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VERSION}},
		Success: []*pb.RequestOp{put(&pb.PutRequest{Key: key, Value: e.table.AppendRecord(nil, id)})},
	}
	for _, r := range e.rows {
		e.table.Book(r.row)
		txn.Success = append(txn.Success, put(&pb.PutRequest{Key: r.key, Value: []byte(workload.TakeOnePlace), IgnoreValue: true}))
	}
	e.send(booking, pb.KV_Txn_FullMethodName, txn)
}

// judgeBooking takes the error with which a booking has ended.
func (e *exchange) judgeBooking(err error) error {
	switch {
	case err != nil:
		return err
	case e.txnResponse.Succeeded:
		for i := 0; i < len(e.rows) && err == nil; i++ {
			err = e.table.Booked(e.rows[i].row)
		}
		return err
	case slices.ContainsFunc(e.rows, func(r rowState) bool { return e.table.MayBeFull(r.row) }):
		return nil
	}
	return e.table.Wrong(oracle.Undersold, e.rows[0].row, "a booking was refused while there was room")
}
