package kv_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
)

// The store here does not check its rows, as a prepare record that a read looks past does not.
func TestAnAddHidesNoDamage(t *testing.T) {
	key := keys.Point(keys.User("n"))
	for _, damaged := range []string{"nothing", "the row", "the add"} {
		store, row := new(kvtest.Memory), kv.Record{Key: key.Start, Value: []byte("10"), Created: 1, Modified: 1, Version: 1}
		add := txnOf(kv.Op{Kind: kv.OpPut, Span: key, Value: []byte("add 2"), IgnoreValue: true, MustExist: true})
		add.AddSums()
		row.Sum = row.MakeSum()
		switch damaged {
		case "the row":
			row.Value[0] = '3'
		case "the add":
			add.Then[0].Value[4] = '3'
		}
		must(0, store.Put(row))
		verdicts := must(kv.CheckEntry(store, add, 1))
		err := kv.Apply(store, add, add.AllFound(), 2)
		got, _, _ := store.Get(key.Start, 2)
		sound := got.Modified == 2 && got.Intact()
		if sound != (damaged == "nothing") || sound && string(got.Value) != "12" || verdicts.Damaged() != (damaged == "the add") {
			t.Errorf("with %s damaged, the add has the verdicts %v, and leaves %+v (%v)", damaged, verdicts, got, err)
		}
	}
}
