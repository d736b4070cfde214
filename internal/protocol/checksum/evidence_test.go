package checksum

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

var barredKeys = keys.Set{keys.Prefix(keys.User("eu/"))}

func tellsBarred(row string, _ []byte) bool {
	named, _ := keys.NamedBy(row)
	return barredKeys.Contains(row) || barredKeys.Contains(named)
}

// dumpOf returns evidence that has a line for each of some rows.
func dumpOf(state *group.State, rows ...string) string {
	var dump bytes.Buffer
	encoder := json.NewEncoder(&dump)
	_ = encoder.Encode(header{"1 of term 1", codec.Marshal(state)})
	for _, row := range rows {
		_ = encoder.Encode(map[string]any{"key": keys.Quote(keys.Bare(row)), "value": []byte("value")})
	}
	return dump.String()
}

func withholding(span keys.Span, names ...string) *group.State {
	state := group.New(1, span, plan.Quorum, 1)
	for _, name := range names {
		key := keys.Point(keys.User(name))
		state.Withhold(keys.Set{key}, group.Withheld{Revision: 1, Txn: &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: key}}}})
	}
	return state
}

func TestRedactingEvidenceLeavesAllButTheBarredKeys(t *testing.T) {
	indexRow := func(name string) string { return keys.LeaseIndex + "12345678" + keys.NamedMark + keys.User(name) }
	kept, before := []string{keys.User("asia/\"\x00\xff"), keys.User("us/1"), indexRow("us/1")}, withholding(keys.Users, "eu/2", "us/2")
	after := withholding(keys.Users, "us/2")
	after.Doubt.Keys, after.Doubt.Mendable = nil, nil
	system := dumpOf(withholding(keys.System), keys.System.Start+"eu/1")
	for name, test := range map[string]struct{ dump, want string }{
		"rows":              {dumpOf(after, kept[0], keys.User("eu/1"), kept[1], indexRow("eu/1"), kept[2]), dumpOf(after, kept...)},
		"the state":         {dumpOf(before, kept...), dumpOf(after, kept...)},
		"nothing barred":    {dumpOf(after, kept...), dumpOf(after, kept...)},
		"another namespace": {system, system},
	} {
		var got strings.Builder
		redacted, err := Redact(&got, strings.NewReader(test.dump), barredKeys, tellsBarred)
		if err != nil || got.String() != test.want || redacted != (test.dump != test.want) {
			t.Errorf("%s: got %v, %v and\n%swant\n%s", name, redacted, err, &got, test.want)
		}
	}
}

func TestOnlyWholeEvidenceIsRedacted(t *testing.T) {
	whole := dumpOf(withholding(keys.Users), keys.User("eu/1"))
	for _, dump := range []string{"", "an operator's notes\n", "{}\n", whole[:len(whole)-3], whole + "< a line of diff\n"} {
		if _, err := Redact(io.Discard, strings.NewReader(dump), barredKeys, tellsBarred); err == nil {
			t.Errorf("%q was taken for evidence", dump)
		}
	}
}
