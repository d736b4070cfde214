package admin

import (
	"encoding/json"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestAnExportHasTheWithheldWritesOfEveryBranch(t *testing.T) {
	put := func(key string) kv.Op {
		return kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User(key)), Value: []byte("v")}
	}
	nested := &kv.Txn{Else: []kv.Op{{Kind: kv.OpDelete, Span: keys.Prefix(keys.User("b/"))}}}
	txn := &kv.Txn{
		Then: []kv.Op{put("a\xff"), put("z"), {Span: keys.Point(keys.User("c"))}, {Kind: kv.OpTxn, Txn: nested}},
		Else: []kv.Op{put("d")},
	}
	got, _ := json.Marshal(withheldWrites(txn.Clip(keys.Span{Start: keys.Users.Start, End: keys.User("m")}), 7, ""))
	const want = `[{"kind":"withheld-put","start":"a\\xff","value":"dg==","revision":7,"branch":"then"},` +
		`{"kind":"withheld-delete","start":"b/","end":"b0","revision":7,"branch":"then.else"},` +
		`{"kind":"withheld-put","start":"d","value":"dg==","revision":7,"branch":"else"}]`
	if string(got) != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestAnExportHasWhatAWithheldPutDoesToALease(t *testing.T) {
	key := keys.Point(keys.User("k"))
	txn := &kv.Txn{
		Then: []kv.Op{{Kind: kv.OpPut, Span: key, Lease: 1<<62 + 1, IgnoreValue: true}},
		Else: []kv.Op{{Kind: kv.OpPut, Span: key, Value: []byte("v"), MustExist: true}},
	}
	got, _ := json.Marshal(withheldWrites(txn, 7, ""))
	const want = `[{"kind":"withheld-touch","start":"k","revision":7,"branch":"then","lease":"4611686018427387905"},` +
		`{"kind":"withheld-put","start":"k","value":"dg==","revision":7,"branch":"else","ignore_lease":true}]`
	if string(got) != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}
