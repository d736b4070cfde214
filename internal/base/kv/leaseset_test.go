package kv_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
)

func TestAQueryFindsTheKeysOfSomeLeasesInOnePage(t *testing.T) {
	store, puts := kvtest.NewStore(1, "k3", "k7"), new(kv.Txn)
	for i := range int64(100) {
		puts.Then = append(puts.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User(fmt.Sprintf("k%02d", i))), Lease: i - 50})
	}
	if _, err := store.Do(t.Context(), puts); err != nil {
		t.Fatal(err)
	}
	sent, query := kv.Query{Leases: kv.NewLeaseSet([]int64{49, -50, 7, 7, 1000}), Limit: 4, Uncounted: true}, new(kv.Query)
	if err := codec.Unmarshal(codec.Marshal(&sent), query); err != nil {
		t.Fatal(err)
	}
	result, err := store.Do(t.Context(), &kv.Txn{Then: []kv.Op{{Span: keys.Clients, Query: query}}})
	if err != nil {
		t.Fatal(err)
	}
	var found []int64
	for _, r := range result.Ops[0].Records {
		found = append(found, r.Lease)
	}
	if fmt.Sprint(found) != "[-50 7 49]" || result.Ops[0].More {
		t.Errorf("it found the keys of %v (more: %v)", found, result.Ops[0].More)
	}
}
