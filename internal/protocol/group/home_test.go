package group_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

func TestACoverIsSmallAndHasEveryListedKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	key := func() string {
		key := keys.User(strings.Repeat("p", 70*random.IntN(2)))
		for range random.IntN(5) {
			key += [...]string{"\x00", "a", "b", "\xff"}[random.IntN(4)]
		}
		return key
	}
	for seq := range uint64(5000) {
		spans := []keys.Span{keys.Point(key()), {Start: key(), End: key()}}
		for range random.IntN(12) {
			spans = append(spans, keys.Point(key()))
		}
		list := keys.NewSet(spans...)
		home := kvtest.Send(group.NewHome(group.RequestID{Seq: seq}, list))
		small := len(home.Cover) <= 4 && len(codec.Marshal(&home.Cover)) < 600 && keys.Users.Covers(home.Cover.Bounds())
		if !small || !list.Contains(home.Key) || len(list.Without(home.Cover)) > 0 {
			t.Fatalf("the home of %v is %+v", list, home)
		}
	}
}

func TestACoverKeepsTablesApart(t *testing.T) {
	var list []keys.Span
	for i := range 100 {
		list = append(list, keys.Point(keys.User(fmt.Sprint("acct/", i))), keys.Point(keys.User(fmt.Sprint("tariff/", i))))
	}
	if cover := group.NewHome(group.RequestID{}, keys.NewSet(list...)).Cover; cover.Touches(keys.Prefix(keys.User("ship/"))) {
		t.Errorf("the cover is %v", cover)
	}
}

func TestRunsOfVerdictsAreCodedShort(t *testing.T) {
	lone := append(make([]byte, 999), 3)
	for most, verdicts := range map[int][]byte{5: {1, 0, 1}, 20: lone, 1003: bytes.Repeat([]byte{0, 1}, 500)} {
		outcome, resolve := &group.Outcome{Verdicts: verdicts}, &group.Resolve{Verdicts: verdicts}
		if !bytes.Equal(kvtest.Send(outcome).Verdicts, verdicts) || !bytes.Equal(kvtest.Send(resolve).Verdicts, verdicts) {
			t.Errorf("%v did not survive coding", verdicts)
		}
		if size := max(len(codec.Marshal(outcome)), len(codec.Marshal(resolve))); size > most {
			t.Errorf("%d verdicts take %d bytes, want at most %d", len(verdicts), size, most)
		}
	}
}
