package wire_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/datadriven"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// fixed has a valid value for each type whose fields depend on each other.
var fixed = []any{
	keys.Span{Start: "a", End: "c"},
	keys.Set{keys.Point("a"), {Start: "c", End: "d"}},
	&kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point("a"), Value: []byte("v")}}},
	&kv.Result{Revision: 1, Ops: []kv.OpResult{{}}},
	[]*raftpb.Entry(nil),
}

// fill gives every exported field a value that is not zero. An interface gets a sample of the first type that fits.
func fill(r *rand.Rand, v reflect.Value) {
	for _, value := range fixed {
		if v.Type() == reflect.TypeOf(value) {
			v.Set(reflect.ValueOf(value))
			return
		}
	}
	switch small := 1 + r.IntN(3); {
	case v.CanInt():
		v.SetInt(int64(small))
	case v.CanUint():
		v.SetUint(uint64(small))
	case v.CanFloat():
		v.SetFloat(float64(small))
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString(fmt.Sprint("s", r.IntN(100)))
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(r, v.Index(0))
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(r, v.Elem())
	case reflect.Interface:
		for _, example := range []any{&wire.Ping{}, &group.Write{}} {
			if reflect.TypeOf(example).Implements(v.Type()) {
				fill(r, reflect.ValueOf(example).Elem())
				v.Set(reflect.ValueOf(example))
				return
			}
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).IsExported() {
				fill(r, v.Field(i))
			}
		}
	}
}

// sample returns a value of a type that has every field set, and keeps the type's invariants.
func sample[T codec.Value](t testing.TB, of reflect.Type) T {
	r := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		v := reflect.New(of)
		fill(r, v.Elem())
		if value := v.Interface().(T); codec.Unmarshal(codec.Marshal(value), reflect.New(of).Interface().(T)) == nil {
			return value
		}
	}
	t.Fatalf("no %v decodes", of)
	panic("unreachable")
}

// everyPacket returns a packet for each type of message, and of request.
func everyPacket(t testing.TB) (packets []*wire.Packet) {
	add := func(m wire.Message) { packets = append(packets, &wire.Packet{Messages: []wire.Message{m}}) }
	for _, of := range wire.Messages.Types() {
		add(sample[wire.Message](t, of))
	}
	for _, of := range wire.Bodies.Types() {
		add(&wire.Request{Body: sample[wire.Body](t, of)})
	}
	packets[0].Detour = sample[*wire.Detour](t, reflect.TypeFor[wire.Detour]())
	return packets
}

func everyEntry(t testing.TB) (entries []*group.Entry) {
	for _, of := range group.Commands.Types() {
		entries = append(entries, &group.Entry{Stamp: 1, Direct: 2, Command: sample[group.Command](t, of)})
	}
	carried := sample[*group.Resolve](t, reflect.TypeFor[group.Resolve]())
	entries = append(entries, &group.Entry{Stamp: 1, Command: &group.Advance{}, Carried: []group.Resolve{*carried}})
	return entries
}

func survives[T any, P interface {
	*T
	codec.Value
}](t *testing.T, sent P, name any) {
	t.Helper()
	received := P(new(T))
	if err := codec.Unmarshal(codec.Marshal(sent), received); err != nil || !reflect.DeepEqual(sent, received) {
		t.Errorf("%T loses a field on the way, %v: %+v", name, err, name)
	}
}

// This fails if a field has been added to a type and not to its Code method.
func TestEveryFieldIsCoded(t *testing.T) {
	for _, packet := range everyPacket(t) {
		survives(t, packet, packet.Messages[0])
	}
	for _, entry := range everyEntry(t) {
		survives(t, entry, entry.Command)
		if _, merges := entry.Command.(*group.Merge); merges != group.IsMerge(codec.Marshal(entry)) {
			t.Errorf("IsMerge is wrong about %T", entry.Command)
		}
	}
	status := sample[*wire.ReplicaStatus](t, reflect.TypeFor[wire.ReplicaStatus]())
	survives(t, status, status)
}

// The bytes in testdata are what earlier releases send. They must go on meaning the same.
func TestFormat(t *testing.T) {
	datadriven.RunTest(t, "testdata/format", func(t *testing.T, d *datadriven.TestData) string {
		data, err := hex.DecodeString(d.Input)
		if err != nil {
			t.Fatal(err)
		}
		var got wire.Packet
		if err := codec.Unmarshal(data, &got); err != nil {
			return err.Error()
		}
		if want := commonPackets(4)[d.Cmd]; !reflect.DeepEqual(codec.Marshal(&got), codec.Marshal(want)) {
			return fmt.Sprintf("it is now coded as %x", codec.Marshal(want))
		}
		return "ok"
	})
}

func nest(field protowire.Number, inside ...[]byte) []byte {
	data := protowire.AppendTag(nil, field, protowire.StartGroupType)
	for _, part := range inside {
		data = append(data, part...)
	}
	return protowire.AppendTag(data, field, protowire.EndGroupType)
}

func TestWhatALaterReleaseAddsIsDroppedUnlessItIsACommand(t *testing.T) {
	const messages, request, pending, body, command, unknown = 10, 1, 13, 7, 3, 999
	data := nest(messages,
		nest(unknown),
		nest(request, nest(body, nest(unknown))),
		nest(pending, codec.Marshal(&wire.Pending{ID: 5}), nest(unknown)))
	var packet wire.Packet
	if err := codec.Unmarshal(data, &packet); err != nil ||
		!reflect.DeepEqual(packet.Messages, []wire.Message{&wire.Pending{ID: 5}}) {
		t.Errorf("the messages are %+v, %v", packet.Messages, err)
	}
	if codec.Unmarshal(nest(command, nest(unknown)), new(group.Entry)) == nil {
		t.Error("an entry with an unknown command decodes")
	}
}
