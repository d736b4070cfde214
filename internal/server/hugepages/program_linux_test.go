package hugepages

import (
	"os"
	"strings"
	"testing"
)

func TestOnlyTheProgramsCodeAndConstantsAreChosen(t *testing.T) {
	const (
		header    = "00400000-00402000 r--p 00000000 fe:00 7 /bin/a b\n"
		code      = "00402000-01973000 r-xp 00002000 fe:00 7 /bin/a b\n"
		constants = "01973000-030e6000 r--p 01573000 fe:00 7 /bin/a b\n"
		data      = "030e6000-035a4000 rw-p 02ce6000 fe:00 7 /bin/a b\n"
	)
	for _, test := range []struct {
		name, maps string
		all, code  span
	}{
		{"linked by C's linker", header + code + constants + data, span{0x400000, 0x3000000}, span{0x400000, 0x1a00000}},
		{"no header", code + constants, span{0x600000, 0x3000000}, span{0x600000, 0x1a00000}},
		{"data after the code", header + code + strings.Replace(constants, "r--p", "rw-p", 1), span{0x400000, 0x1800000}, span{0x400000, 0x1800000}},
		{"another file after it", header + code + strings.Replace(constants, " 7 ", " 8 ", 1), span{0x400000, 0x1800000}, span{0x400000, 0x1800000}},
		{"a gap after it", header + code + strings.Replace(constants, "01973", "01974", 1), span{0x400000, 0x1800000}, span{0x400000, 0x1800000}},
		{"nonsense", "no\n\n", span{}, span{}},
	} {
		if all, code := programSpans(parseMappings(test.maps), 0x500000); all != test.all || code != test.code {
			t.Errorf("%s: got %x and %x", test.name, all, code)
		}
	}
}

func TestNoMemoryIsLeftWritableAndExecutable(t *testing.T) {
	useForProgram()
	maps, err := os.ReadFile("/proc/self/maps")
	mappings := parseMappings(string(maps))
	if err != nil || len(mappings) == 0 {
		t.Fatal("no mappings were found:", err)
	}
	for _, m := range mappings {
		if strings.Contains(m.permissions, "wx") {
			t.Errorf("%+v", m)
		}
	}
}
