package etcdapi

import (
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// The functions below take requests that have been checked.

// spanOf reads etcd's range: no end means one key, and an end of one zero byte means no end.
//
// A bound that is longer than any key can be is cut short, which leaves every key on the same side of it.
func spanOf(key, end []byte) keys.Span {
	key, end = key[:min(len(key), keys.MaxBytes+1)], end[:min(len(end), keys.MaxBytes+1)]
	next := keys.Users.Start + string(key) + "\x00"
	start := next[:len(next)-1]
	switch string(end) {
	case "":
		return keys.Span{Start: start, End: next}
	case "\x00":
		return keys.Span{Start: start, End: keys.Clients.End}
	default:
		// An empty range belongs to no group, so its bounds would go to the sites of any. They are dropped.
		return keys.Span{Start: start, End: keys.Users.Start + string(end)}.Intersect(keys.Users)
	}
}

// single returns the transaction of one operation, in one allocation.
func single(op kv.Op) *kv.Txn {
	both := &struct {
		txn kv.Txn
		ops [1]kv.Op
	}{ops: [1]kv.Op{op}}
	both.txn.Then = both.ops[:]
	return &both.txn
}

var sortTargets = [...]kv.Target{
	pb.RangeRequest_KEY:     kv.TargetKey,
	pb.RangeRequest_VERSION: kv.TargetVersion,
	pb.RangeRequest_CREATE:  kv.TargetCreated,
	pb.RangeRequest_MOD:     kv.TargetModified,
	pb.RangeRequest_VALUE:   kv.TargetValue,
}

func queryOf(r *pb.RangeRequest) kv.Query {
	return kv.Query{
		Revision:    kv.Revision(max(r.Revision, 0)),
		Limit:       max(r.Limit, 0),
		SortBy:      sortTargets[r.SortTarget],
		Descending:  r.SortOrder == pb.RangeRequest_DESCEND,
		KeysOnly:    r.KeysOnly,
		CountOnly:   r.CountOnly,
		MinModified: kv.Revision(r.MinModRevision),
		MaxModified: kv.Revision(r.MaxModRevision),
		MinCreated:  kv.Revision(r.MinCreateRevision),
		MaxCreated:  kv.Revision(r.MaxCreateRevision),
	}
}

func filters(r *pb.RangeRequest) bool {
	return r.MinModRevision|r.MaxModRevision|r.MinCreateRevision|r.MaxCreateRevision != 0
}

// sortsLate is true of a limited read that names what to sort by, but no order. etcd then sorts
// not the range, but only its first keys: one more than the limit.
func sortsLate(r *pb.RangeRequest) bool {
	return r.SortTarget != pb.RangeRequest_KEY && r.SortOrder == pb.RangeRequest_NONE &&
		r.Limit > 0 && r.Limit < math.MaxInt64 && !filters(r)
}

func rangeOp(r *pb.RangeRequest) kv.Op {
	op := kv.Op{Kind: kv.OpRange, Span: spanOf(r.Key, r.RangeEnd)}
	q := queryOf(r)
	if sortsLate(r) {
		q.KeysOnly = q.KeysOnly && q.SortBy != kv.TargetValue
		q.SortBy = kv.TargetKey
		q.Limit++
	}
	if q != (kv.Query{}) {
		op.Query = new(q)
	}
	return op
}

func putOp(r *pb.PutRequest) kv.Op {
	return kv.Op{
		Kind:        kv.OpPut,
		Span:        spanOf(r.Key, nil),
		Value:       r.Value,
		Lease:       r.Lease,
		IgnoreValue: r.IgnoreValue,
		MustExist:   r.IgnoreLease || r.IgnoreValue && len(r.Value) > 0, // an add keeps the key's lease
		Previous:    r.PrevKv,
	}
}

func deleteOp(r *pb.DeleteRangeRequest) kv.Op {
	return kv.Op{Kind: kv.OpDelete, Span: spanOf(r.Key, r.RangeEnd), Previous: r.PrevKv}
}

func txnOf(r *pb.TxnRequest) *kv.Txn {
	t := &kv.Txn{
		If:   make([]kv.Compare, len(r.GetCompare())),
		Then: opsOf(r.GetSuccess()),
		Else: opsOf(r.GetFailure()),
	}
	for i, c := range r.GetCompare() {
		t.If[i] = compareOf(c)
	}
	t.CompareBounds()
	return t
}

func opsOf(branch []*pb.RequestOp) []kv.Op {
	ops := make([]kv.Op, len(branch))
	for i, op := range branch {
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			ops[i] = rangeOp(op.RequestRange)
		case *pb.RequestOp_RequestPut:
			ops[i] = putOp(op.RequestPut)
		case *pb.RequestOp_RequestDeleteRange:
			ops[i] = deleteOp(op.RequestDeleteRange)
		case *pb.RequestOp_RequestTxn:
			ops[i] = kv.Op{Kind: kv.OpTxn, Txn: txnOf(op.RequestTxn)}
		}
	}
	return ops
}

// compareOf follows etcd also for numbers that are in neither enumeration: an unknown target
// compares as equal, and an unknown relation holds for every record.
func compareOf(r *pb.Compare) kv.Compare {
	c := kv.Compare{Span: spanOf(r.Key, r.RangeEnd)}
	switch r.Target {
	case pb.Compare_VERSION:
		c.Target, c.Number = kv.TargetVersion, r.GetVersion()
	case pb.Compare_CREATE:
		c.Target, c.Number = kv.TargetCreated, r.GetCreateRevision()
	case pb.Compare_MOD:
		c.Target, c.Number = kv.TargetModified, r.GetModRevision()
	case pb.Compare_VALUE:
		if c.Target = kv.TargetValue; !c.Span.Empty() { // with no key it is false, whatever the value
			c.Value = r.GetValue()
		}
	case pb.Compare_LEASE:
		c.Target, c.Number = kv.TargetLease, r.GetLease()
	}
	switch r.Result {
	case pb.Compare_EQUAL:
		c.Relation = kv.Equal
	case pb.Compare_NOT_EQUAL:
		c.Relation = kv.NotEqual
	case pb.Compare_LESS:
		c.Relation = kv.Less
	case pb.Compare_GREATER:
		c.Relation = kv.Greater
	default:
		c = kv.Compare{Span: c.Span, Target: kv.TargetVersion, Relation: kv.Greater, Number: -1}
		if r.Target == pb.Compare_VALUE {
			c.Number = 0 // a comparison of values still needs a key
		}
	}
	switch {
	case c.Target != kv.TargetKey:
		return c
	case c.Relation == kv.Equal:
		return kv.Compare{Span: c.Span, Target: kv.TargetVersion, Relation: kv.Greater, Number: -1}
	default:
		return kv.Compare{Span: c.Span, Target: kv.TargetVersion, Relation: kv.Less}
	}
}
