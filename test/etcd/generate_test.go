package etcd

import (
	"math"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// allKeys has close neighbours, prefixes of each other, and the ends of the key space.
var allKeys = []string{
	"\x00", "\x00\x00", "\x01", "\x02a", "a", "a\x00", "a\x00\x00", "a\x01", "a/1", "a/2", "a/3", "a0", "aa", "b",
	"b/", "b/x", "b/y", "b\xff", "c", "cc", "ccc", "d", "é", "\xfe", "\xff", "\xff\x00", "\xff\xff",
}

// keysAtOnce keeps ranges short enough that etcd's sort, which is not stable, leaves ties in key order.
const keysAtOnce = 12

// future is a revision that etcd never reaches here.
const future = 1 << 40

// A generator makes requests, with etcd's revisions in them. A few are bad in each possible way.
type generator struct {
	*rand.Rand
	keys    []string // the keys that may be put
	last    []byte   // repeated often, so that the operations of a transaction meet
	newest  int64
	fragile []int64 // revisions that etcd may not survive being compacted at
}

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func pick[T any](g *generator, from ...T) T { return from[g.IntN(len(from))] }

func (g *generator) chooseKeys() {
	g.keys = slices.Clone(allKeys)
	g.Shuffle(len(g.keys), func(i, j int) { g.keys[i], g.keys[j] = g.keys[j], g.keys[i] })
	g.keys, g.last = g.keys[:keysAtOnce], nil
}

// enum returns a number below n, or rarely one that names nothing.
func (g *generator) enum(n int32) int32 {
	if g.oneIn(150) {
		return pick(g, -1, n)
	}
	return g.Int32N(n)
}

func (g *generator) key() []byte {
	if g.oneIn(300) {
		return nil
	}
	if g.last == nil || !g.oneIn(4) {
		g.last = []byte(pick(g, g.keys...))
	}
	return g.last
}

func (g *generator) span() (key, end []byte) {
	switch n := g.IntN(20); {
	case n < 8:
		return g.key(), nil
	case n < 10:
		return g.key(), []byte{0}
	case n < 12:
		return []byte{0}, []byte{0}
	case n < 13:
		return g.key(), g.key()
	default:
		a, b := pick(g, allKeys...), pick(g, allKeys...)
		return []byte(min(a, b)), []byte(max(a, b))
	}
}

func (g *generator) value() []byte { return []byte(pick(g, "", "\x00", "x", "xx", "y", "z")) }

func (g *generator) revision() int64 {
	if g.oneIn(15) {
		return future
	}
	return max(1, g.newest-g.Int64N(pick[int64](g, 3, 15, 60)))
}

// sometimes returns a revision, or more often none.
func (g *generator) sometimes(n int) int64 {
	switch {
	case !g.oneIn(n):
		return 0
	case g.oneIn(20):
		return -1
	default:
		return g.revision()
	}
}

func (g *generator) request() proto.Message {
	switch n := g.IntN(100); {
	case n < 25:
		return g.rangeRequest()
	case n < 50:
		return g.put()
	case n < 55:
		return g.deleteRange()
	case n < 57:
		return &pb.CompactionRequest{Revision: g.revision(), Physical: g.oneIn(2)}
	case n < 58:
		return g.wideTxn()
	default:
		return g.txn(3)
	}
}

func (g *generator) rangeRequest() *pb.RangeRequest {
	r := &pb.RangeRequest{
		Limit:             pick[int64](g, 0, 0, 0, 1, 1, 2, 3, 5, -1, math.MaxInt64),
		Revision:          g.sometimes(5),
		Serializable:      g.oneIn(4),
		KeysOnly:          g.oneIn(4),
		CountOnly:         g.oneIn(10),
		MinModRevision:    g.sometimes(10),
		MaxModRevision:    g.sometimes(10),
		MinCreateRevision: g.sometimes(10),
		MaxCreateRevision: g.sometimes(10),
	}
	r.Key, r.RangeEnd = g.span()
	if g.oneIn(2) {
		r.SortOrder = pb.RangeRequest_SortOrder(g.enum(3))
		r.SortTarget = pb.RangeRequest_SortTarget(g.enum(5))
	}
	return r
}

func (g *generator) put() *pb.PutRequest {
	r := &pb.PutRequest{Key: g.key(), PrevKv: g.oneIn(3), IgnoreValue: g.oneIn(12), IgnoreLease: g.oneIn(15)}
	if !r.IgnoreValue || g.oneIn(15) {
		r.Value = g.value()
	}
	if g.oneIn(40) {
		r.Lease = 7
	}
	return r
}

func (g *generator) deleteRange() *pb.DeleteRangeRequest {
	r := &pb.DeleteRangeRequest{Key: g.key(), PrevKv: g.oneIn(2)}
	if g.oneIn(2) {
		r.Key, r.RangeEnd = g.span()
	}
	return r
}

func (g *generator) compare() *pb.Compare {
	c := &pb.Compare{Result: pb.Compare_CompareResult(g.enum(4)), Target: pb.Compare_CompareTarget(g.enum(5))}
	c.Key, c.RangeEnd = g.span()
	operand := c.Target
	if g.oneIn(30) {
		operand = pb.Compare_CompareTarget(g.enum(6))
	}
	switch operand {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: g.Int64N(5) - 1}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: pick(g, g.revision(), g.sometimes(2))}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: pick(g, g.revision(), g.sometimes(2))}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: g.value()}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: g.Int64N(3) - 1}
	}
	return c
}

func (g *generator) txn(depth int) *pb.TxnRequest {
	t := new(pb.TxnRequest)
	for range pick(g, 0, 1, 1, 1, 2, 3) {
		t.Compare = append(t.Compare, g.compare())
	}
	readOnly := g.oneIn(5)
	for _, branch := range []*[]*pb.RequestOp{&t.Success, &t.Failure} {
		for range g.IntN(5) {
			*branch = append(*branch, g.op(depth, readOnly))
		}
	}
	return t
}

func (g *generator) op(depth int, readOnly bool) *pb.RequestOp {
	switch n := g.IntN(20); {
	case g.oneIn(500):
		return new(pb.RequestOp)
	case n < 3 && depth > 0:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: g.txn(depth - 1)}}
	case n < 12 || readOnly:
		r := g.rangeRequest()
		r.Revision = max(r.Revision, 0) // inside a transaction, etcd takes -1 for compacted
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
	case n < 17:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: g.put()}}
	default:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.deleteRange()}}
	}
}

// wideTxn has about as many operations as are allowed, shared between two levels.
func (g *generator) wideTxn() *pb.TxnRequest {
	reads := func(n int) (ops []*pb.RequestOp) {
		for range n {
			r := &pb.RangeRequest{Key: []byte(pick(g, g.keys...))}
			ops = append(ops, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}})
		}
		return ops
	}
	outer := g.IntN(128)
	inner := &pb.TxnRequest{Success: reads(127 - outer + g.IntN(2))}
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}
	return &pb.TxnRequest{Success: append(reads(outer), nested)}
}

// recreation deletes from some key to the end, puts that key and some others, and reads them all.
func (g *generator) recreation() *pb.TxnRequest {
	first := pick(g, g.keys...)
	deletion := &pb.DeleteRangeRequest{Key: []byte(first), RangeEnd: []byte{0}, PrevKv: g.oneIn(2)}
	ops := []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}}
	for _, key := range g.keys {
		if key == first || g.oneIn(2) {
			put := &pb.PutRequest{Key: []byte(key), Value: g.value(), PrevKv: g.oneIn(2)}
			ops = append(ops, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
	}
	read := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}
	return &pb.TxnRequest{Success: append(ops, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}})}
}

// spareEtcd changes what would crash etcd 3.7. Its checks let a transaction put a key that it has
// deleted, if the delete runs to the end of the keys. It then dies if the put keeps the key's value
// or lease, or if the key is read after a compaction at exactly that transaction's revision.
func (g *generator) spareEtcd(request proto.Message) {
	endless := false
	walk(request, func(m proto.Message) {
		if r, ok := m.(*pb.DeleteRangeRequest); ok && string(r.RangeEnd) == "\x00" {
			endless = true
		}
	})
	walk(request, func(m proto.Message) {
		if r, ok := m.(*pb.PutRequest); ok && endless {
			r.IgnoreValue, r.IgnoreLease = false, false
			g.fragile = append(g.fragile, g.newest+1)
		}
	})
	for r, ok := request.(*pb.CompactionRequest); ok && slices.Contains(g.fragile, r.Revision); {
		r.Revision--
	}
}
