package codec_test

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"runtime"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// A sample has one field of every kind.
type sample struct {
	Small   uint8
	Wide    uint64
	Signed  int64
	Real    float64
	Flag    bool
	Text    string
	Data    []byte
	Words   []string
	Spans   []interval
	Next    *sample
	Span    interval
	Numbers []uint16
	Links   []*interval
	Shape   codec.Value
	Shapes  []codec.Value
}

func (s *sample) Code(c *codec.Coder) {
	codec.Uint(c, 1, &s.Small)
	codec.Uint(c, 2, &s.Wide)
	codec.Int(c, 3, &s.Signed)
	codec.Float(c, 4, &s.Real)
	codec.Bool(c, 5, &s.Flag)
	codec.String(c, 6, &s.Text)
	codec.Bytes(c, 7, &s.Data)
	codec.Strings(c, 8, &s.Words)
	codec.Values(c, 9, &s.Spans)
	codec.Optional(c, 10, &s.Next)
	codec.Struct(c, 11, &s.Span)
	codec.Uints(c, 12, &s.Numbers)
	codec.Pointers(c, 13, &s.Links)
	shapes.Code(c, 14, &s.Shape)
	shapes.List(c, 200, &s.Shapes)
}

var shapes = codec.NewUnion(map[codec.Number]codec.Value{1: &interval{}, 20: &sample{}})

// older is a sample as an earlier release had it, with fewer fields and fewer shapes.
type older struct {
	Signed int64
	Next   *older
	Shape  codec.Value
	Shapes []codec.Value
	known  bool
}

var olderShapes = codec.NewUnion(map[codec.Number]codec.Value{1: &interval{}})

func (o *older) Code(c *codec.Coder) {
	codec.Int(c, 3, &o.Signed)
	codec.Optional(c, 10, &o.Next)
	if known := olderShapes.Code(c, 14, &o.Shape); c.Decoding() {
		o.known = known
	}
	olderShapes.List(c, 200, &o.Shapes)
}

type interval struct{ From, To int }

func (i *interval) Code(c *codec.Coder) {
	codec.Int(c, 1, &i.From)
	codec.Int(c, 2, &i.To)
	c.Require(i.From <= i.To)
}

func full() *sample {
	return &sample{
		Small: math.MaxUint8, Wide: math.MaxUint64, Signed: math.MinInt64, Real: -0.1, Flag: true,
		Text: "text\x00\xff", Data: []byte{1, 2, 3},
		Words: []string{"", "a", "b", "c", "d", "e", "f", "g", "more than are made room for at first"},
		Spans: []interval{{-1, 1}, {}},
		Next:  &sample{Signed: math.MaxInt64, Next: &sample{}},
		Span:  interval{To: 3}, Numbers: []uint16{0, 300}, Links: []*interval{{}, {1, 2}},
		Shape: &sample{Flag: true}, Shapes: []codec.Value{&sample{}, &interval{1, 2}, &sample{Wide: 1}},
	}
}

func TestValuesSurviveCoding(t *testing.T) {
	for _, want := range []*sample{{}, full()} {
		got := new(sample)
		if err := codec.Unmarshal(codec.Marshal(want), got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

// These bytes are on disks, and other versions of the program send them.
func TestFormatIsFixed(t *testing.T) {
	s := &sample{
		Small: 200, Wide: 1, Signed: -2, Real: math.SmallestNonzeroFloat64, Flag: true,
		Text: "t", Data: []byte("d"), Words: []string{"w"}, Spans: []interval{{1, 2}},
	}
	want := "before" + "\x08\xc8\x01" + "\x10\x01" + "\x18\x03" + "\x21\x01\x00\x00\x00\x00\x00\x00\x00" + "\x28\x01" +
		"\x32\x01t" + "\x3a\x01d" + "\x42\x01w" + "\x4b\x08\x02\x10\x04\x4c"
	if got := codec.Append([]byte("before"), s); string(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestProtobufCanReadAnEncoding(t *testing.T) {
	if err := proto.Unmarshal(codec.Marshal(full()), new(emptypb.Empty)); err != nil {
		t.Error(err)
	}
}

func TestReleasesReadEachOthersValues(t *testing.T) {
	var old older
	want := older{
		Signed: math.MinInt64, Next: &older{Signed: math.MaxInt64, Next: &older{known: true}, known: true},
		Shapes: []codec.Value{&interval{1, 2}},
	}
	if err := codec.Unmarshal(codec.Marshal(full()), &old); err != nil || !reflect.DeepEqual(old, want) {
		t.Errorf("the older release read %+v, %v", old, err)
	}
	var s sample
	if err := codec.Unmarshal(codec.Marshal(&older{Signed: 5}), &s); err != nil || !reflect.DeepEqual(s, sample{Signed: 5}) {
		t.Errorf("the newer release read %+v, %v", s, err)
	}
}

type disordered struct{ a, b bool }

func (d *disordered) Code(c *codec.Coder) {
	codec.Bool(c, 1, &d.a)
	codec.Bool(c, 1, &d.b)
}

func TestANumberCannotBeUsedTwice(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it was encoded")
		}
	}()
	codec.Marshal(&disordered{})
}

func TestMalformedInputIsRejected(t *testing.T) {
	deep := new(sample)
	for range 2000 {
		deep = &sample{Next: deep}
	}
	good := codec.Marshal(full())
	inputs := map[string][]byte{
		"a byte too many":    append(bytes.Clone(good), 0),
		"a number too wide":  {0x08, 0x80, 0x02},
		"the wrong type":     {0x0a, 0x00},
		"the wrong end":      {0x4b, 0x54},
		"an end alone":       {0x4c},
		"an endless number":  bytes.Repeat([]byte{0xff}, 20),
		"not a number":       codec.Marshal(&sample{Real: math.NaN()}),
		"infinity":           codec.Marshal(&sample{Real: math.Inf(1)}),
		"a broken invariant": codec.Marshal(&sample{Spans: []interval{{2, 1}}}),
		"too deep":           codec.Marshal(deep),
	}
	for name, input := range inputs {
		if err := codec.Unmarshal(input, new(sample)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	nested := codec.Marshal(&sample{Next: full()})
	for length := 1; length < len(nested); length++ {
		if codec.Unmarshal(nested[:length], new(sample)) == nil {
			t.Errorf("the first %d of a field's %d bytes decode", length, len(nested))
		}
	}
}

func TestLengthsAreNotTrusted(t *testing.T) {
	const claimed = 1 << 20
	input := protowire.AppendVarint([]byte{0x32}, claimed+1) // the length of Text
	input = append(input, bytes.Repeat([]byte{0xff}, claimed)...)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := codec.Unmarshal(input, new(sample))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || allocated > claimed {
		t.Errorf("allocated %d bytes, and gave %v", allocated, err)
	}
}

func TestOnlyByteSlicesShareTheInput(t *testing.T) {
	input := codec.Marshal(&sample{Text: "text", Data: []byte("data"), Words: []string{"word"}})
	var s sample
	if err := codec.Unmarshal(input, &s); err != nil {
		t.Fatal(err)
	}
	if cap(s.Data) != len(s.Data) {
		t.Error("appending to a decoded slice would overwrite the input")
	}
	clear(input)
	if s.Text != "text" || s.Words[0] != "word" || s.Data[0] != 0 {
		t.Errorf("once the input is cleared, the value is %+v", s)
	}
}

// Under the race detector, this fails if encoding writes to the value.
func TestAValueCanBeEncodedTwiceAtOnce(t *testing.T) {
	s, other := full(), make(chan []byte)
	go func() { other <- codec.Marshal(s) }()
	if !bytes.Equal(codec.Marshal(s), <-other) {
		t.Error("the encodings differ")
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(codec.Marshal(full()))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second sample
		if codec.Unmarshal(input, &first) != nil {
			return
		}
		err := codec.Unmarshal(codec.Marshal(&first), &second)
		if err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v is coded as %+v, %v", first, second, err)
		}
	})
}
