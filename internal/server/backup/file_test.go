package backup

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

var samplePages = []page{
	{{[]byte("a"), []byte("1"), 0, 9, 0, nil}, {[]byte("b\x00"), nil, 0, 9, 0, nil}},
	{{[]byte("c"), []byte("2"), -7, 9, 10, nil}, {[]byte("d\xff"), nil, 0, 9, 0, nil}},
}

// sample returns a file, and where each of its blocks ends.
func sample(t testing.TB) (file []byte, ends []int) {
	var out bytes.Buffer
	w, err := newWriter(&out, Manifest{Cluster: "abc", Revision: 7})
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range samplePages {
		ends = append(ends, out.Len())
		w.page(p)
	}
	ends = append(ends, out.Len())
	w.end()
	return out.Bytes(), ends
}

func sound(file []byte) bool {
	_, err := scan(bytes.NewReader(file), func(page) error { return nil })
	return err == nil
}

func TestAFileReadsBack(t *testing.T) {
	file, _ := sample(t)
	var pages []page
	s, err := scan(bytes.NewReader(file), func(p page) error {
		pages = append(pages, p)
		return nil
	})
	if err != nil || s.Revision != 7 || s.Size != (Size{4, 8}) || !reflect.DeepEqual(pages, samplePages) {
		t.Errorf("got %+v, %v, %v", s, pages, err)
	}
}

func TestEveryDamageIsNoticed(t *testing.T) {
	file, ends := sample(t)
	for i := range file {
		if sound(file[:i]) {
			t.Errorf("a cut at byte %d went unnoticed", i)
		}
		for bit := range 8 {
			flipped := slices.Clone(file)
			flipped[i] ^= 1 << bit
			if sound(flipped) {
				t.Errorf("a flip of bit %d of byte %d went unnoticed", bit, i)
			}
		}
	}
	head, first, second, tail := file[:ends[0]], file[ends[0]:ends[1]], file[ends[1]:ends[2]], file[ends[2]:]
	for name, parts := range map[string][][]byte{
		"lost":     {head, first, tail},
		"repeated": {head, first, first, second, tail},
		"swapped":  {head, second, first, tail},
		"extra":    {file, first},
	} {
		if sound(slices.Concat(parts...)) {
			t.Errorf("a %s page went unnoticed", name)
		}
	}
}

func FuzzFile(f *testing.F) {
	file, _ := sample(f)
	f.Add(file)
	f.Fuzz(func(_ *testing.T, input []byte) { sound(input) })
}
