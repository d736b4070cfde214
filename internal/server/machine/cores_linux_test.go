package machine

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestOnlyTheAllowedCoresCountAndWithheldTimeIsTaken(t *testing.T) {
	var c Cores
	allowed := func(core int) bool { return core < 2 }
	if taken := c.advance(map[int64]procfs.CPUStat{0: {User: 100}, 1: {Idle: 100}, 2: {Idle: 100}}, allowed); taken != 0 {
		t.Errorf("the first reading is %v, though it covers all the time since the boot", taken)
	}
	later := map[int64]procfs.CPUStat{0: {User: 102, Steal: 2}, 1: {Idle: 101, Iowait: 1, SoftIRQ: 2}, 2: {Idle: 104}}
	if taken := c.advance(later, allowed); taken != 0.75 {
		t.Errorf("%v of the time was taken, want 0.75", taken)
	}
}
