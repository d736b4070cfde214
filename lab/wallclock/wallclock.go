// Package wallclock lets a test make the wall clock of one of its child processes wrong. The machine's clock is not touched,
// and the server needs no switch for it. test/audit/operators does the same by itself, since it imports nothing from here.
package wallclock

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// Symbols returns the addresses in a binary. There are none unless it is for Linux on amd64, and has not been stripped.
func Symbols(path string) map[string]int64 {
	f, err := elf.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	all := map[string]int64{}
	if list, _ := f.Symbols(); f.Machine == elf.EM_X86_64 {
		for _, s := range list {
			all[s.Name] = int64(s.Value)
		}
	}
	return all
}

// Skew makes the wall clock of a Go process wrong by so much until it exits. Go's runtime reads clocks through a pointer,
// which is turned to a few instructions that take the place of a function that only debuggers call.
func Skew(pid int, symbols map[string]int64, by time.Duration) error {
	pointer, stub := symbols["runtime.vdsoClockgettimeSym"], symbols["runtime.debugCallV2"]
	if pointer == 0 || stub == 0 {
		return errors.ErrUnsupported
	}
	mem, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer mem.Close()
	word, le := make([]byte, 8), binary.LittleEndian
	if _, err := mem.ReadAt(word, pointer); le.Uint64(word) == 0 {
		return errors.Join(errors.New("the process has yet to start its runtime"), err)
	}
	write := func(b []byte, at int64) {
		if err == nil {
			_, err = mem.WriteAt(b, at)
		}
	}
	write(le.AppendUint64(nil, uint64(by)), stub+128)
	if le.Uint64(word) == uint64(stub) {
		return err
	}
	write(slices.Concat(
		[]byte{0x56, 0x57, 0x57, 0x48, 0xb8}, word, []byte{0xff, 0xd0, 0x5f, 0x5f, 0x5e}, // call the real one, keeping rdi and rsi
		[]byte{0x85, 0xff, 0x74, 0x01, 0xc3},                                                             // return, unless CLOCK_REALTIME
		[]byte{0xb9, 0x00, 0xca, 0x9a, 0x3b},                                                             // rcx = 1e9
		[]byte{0x48, 0x8b, 0x06, 0x48, 0x0f, 0xaf, 0xc1, 0x48, 0x03, 0x46, 0x08},                         // rax = seconds*rcx + nanoseconds
		le.AppendUint32([]byte{0x48, 0x03, 0x04, 0x25}, uint32(stub+128)),                                // rax += the error
		[]byte{0x31, 0xd2, 0x48, 0xf7, 0xf1, 0x48, 0x89, 0x06, 0x48, 0x89, 0x56, 0x08, 0x31, 0xc0, 0xc3}, // divide, and store both
	), stub)
	write(le.AppendUint64(nil, uint64(stub)), pointer)
	return err
}
