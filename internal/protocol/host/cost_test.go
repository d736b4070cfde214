package host_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// BenchmarkRequest measures one request at a time at the leader of three hosts, with all their iterations meanwhile.
func BenchmarkRequest(b *testing.B) {
	get := &kv.Txn{Then: []kv.Op{{Span: keys.Point(keys.User("k"))}}}
	for name, txn := range map[string]*kv.Txn{"put": putOf(100, "k"), "get": get} {
		b.Run(name, func(b *testing.B) {
			n := startThree(b).nodes[0]
			n.mustSubmit(putOf(100, "k"))
			b.ReportAllocs()
			for b.Loop() {
				n.mustSubmit(txn)
			}
		})
	}
}
