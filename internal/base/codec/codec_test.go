package codec_test

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"runtime"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// A sample has one field of every kind.
type sample struct {
	Small  uint8
	Wide   uint64
	Signed int64
	Real   float64
	Flag   bool
	Text   string
	Data   []byte
	Words  []string
	Spans  []interval
	Next   *sample
}

func (s *sample) Code(c *codec.Coder) {
	codec.Uint(c, &s.Small)
	codec.Uint(c, &s.Wide)
	codec.Int(c, &s.Signed)
	codec.Float(c, &s.Real)
	codec.Bool(c, &s.Flag)
	codec.String(c, &s.Text)
	codec.Bytes(c, &s.Data)
	codec.Slice(c, &s.Words, codec.String)
	codec.Values(c, &s.Spans)
	codec.Optional(c, &s.Next)
}

type interval struct{ From, To int }

func (i *interval) Code(c *codec.Coder) {
	codec.Int(c, &i.From)
	codec.Int(c, &i.To)
	c.Require(i.From <= i.To)
}

func full() *sample {
	return &sample{
		Small: math.MaxUint8, Wide: math.MaxUint64, Signed: math.MinInt64, Real: -0.1, Flag: true,
		Text: "text\x00\xff", Data: []byte{1, 2, 3},
		Words: []string{"", "a", "b", "c", "d", "e", "f", "g", "more than are made room for at first"},
		Spans: []interval{{-1, 1}, {}},
		Next:  &sample{Signed: math.MaxInt64, Next: &sample{}},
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
	want := "before" + "\xc8\x01" + "\x01" + "\x03" + "\x01" + "\x01" + "\x01t" + "\x01d" + "\x01\x01w" +
		"\x01\x02\x04" + "\x00"
	if got := codec.Append([]byte("before"), s); string(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestMalformedInputIsRejected(t *testing.T) {
	deep := new(sample)
	for range 1000 {
		deep = &sample{Next: deep}
	}
	good := codec.Marshal(full())
	inputs := map[string][]byte{
		"a byte too many":    append(bytes.Clone(good), 0),
		"a number too wide":  append([]byte{0x80, 0x02}, codec.Marshal(&sample{})[1:]...),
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
	for length := range good {
		if codec.Unmarshal(good[:length], new(sample)) == nil {
			t.Errorf("the first %d of %d bytes decode", length, len(good))
		}
	}
}

func TestLengthsAreNotTrusted(t *testing.T) {
	const claimed = 1 << 20
	input := protowire.AppendVarint(make([]byte, 7), claimed) // the length of Words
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
