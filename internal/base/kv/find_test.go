package kv_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A parcel carries an encoding, as a log entry does.
type parcel struct{ data []byte }

func (p *parcel) Code(c *codec.Coder) { codec.Bytes(c, 3, &p.data) }

func parcelOfPuts() []byte {
	put := func(value string) kv.Op {
		return kv.Op{Kind: kv.OpPut, Span: keys.Point("key"), Value: []byte(value), Lease: 7}
	}
	txn := &kv.Txn{Then: []kv.Op{put("the first"), put("tiny"), {Kind: kv.OpTxn, Txn: &kv.Txn{Else: []kv.Op{put("a nested one")}}}}}
	txn.AddSums()
	txn.Else = []kv.Op{put("one without a sum")}
	return codec.Marshal(&parcel{codec.Marshal(txn)})
}

func TestTheLongValuesOfPutsAreFoundInAnEncoding(t *testing.T) {
	var found []string
	kv.FindValues(parcelOfPuts(), 5, func(_ int, value []byte, sum kv.Sum) {
		found = append(found, string(value))
		if !sum.Fits(value) {
			t.Errorf("%q comes with another's sum", value)
		}
	})
	if want := []string{"the first", "a nested one"}; !slices.Equal(found, want) {
		t.Errorf("found %q, want %q", found, want)
	}
}

func FuzzFindValues(f *testing.F) {
	whole := parcelOfPuts()
	for i := range len(whole) + 1 {
		f.Add(whole[:i])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		kv.FindValues(data, 1, func(offset int, value []byte, _ kv.Sum) {
			if !bytes.HasPrefix(data[offset:], value) {
				t.Errorf("%q is not at %d", value, offset)
			}
		})
	})
}
