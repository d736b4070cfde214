package keys

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

func TestTheLastGroupOfAnOlderStoreHoldsTheLeases(t *testing.T) {
	var got Span
	if err := codec.Unmarshal([]byte("\x12\x01\x02\x1a\x01\x03"), &got); err != nil || got != Users {
		t.Errorf("it decodes as %v, with %v", got, err)
	}
	for _, want := range []Span{Users, Clients, Leases, System, {}} {
		var got Span
		if err := codec.Unmarshal(codec.Marshal(&want), &got); err != nil || got != want {
			t.Errorf("%v comes back as %v, with %v", want, got, err)
		}
	}
}
