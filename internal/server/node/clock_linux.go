package node

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
)

// clockEstimate returns what the kernel says of the wall clock. It only reads, and does not wait.
func clockEstimate() pledge.Estimate {
	var timex unix.Timex
	state, err := unix.Adjtimex(&timex)
	if err != nil {
		return pledge.Estimate{}
	}
	return estimateOf(state, &timex)
}

// estimateOf reads the results of adjtimex.
//
// systemd-timesyncd steers the clock through the kernel's phase-locked loop, and reports an error of zero whatever the
// truth. ntpd uses that loop too, and cannot be told from it. chrony does not. A state other than TIME_OK and TIME_ERROR
// announces a leap second, which machines do not all take at once or in the same way.
func estimateOf(state int, timex *unix.Timex) pledge.Estimate {
	return pledge.Estimate{
		Synchronised: state != unix.TIME_ERROR,
		Unsound:      state != unix.TIME_OK || timex.Status&unix.STA_PLL != 0,
		MaxError:     time.Duration(timex.Maxerror) * time.Microsecond,
	}
}

// bootID returns the name that the running kernel drew when it started, or nothing.
func bootID() []byte {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return id
}
